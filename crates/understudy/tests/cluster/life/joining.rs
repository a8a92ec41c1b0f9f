//! Join tokens, and images from a registry: what comes to a cluster from outside.

use std::fs;
use std::process::Command;

use control::home::Home;
use lab::dev::Machine;
use wire::Role;

use super::three_nodes;
use crate::harness::await_value;
use crate::moves::prepare;
use crate::operating::Companion;

#[test]
fn a_token_gives_one_machine_its_folder_until_it_expires() {
    let cluster = three_nodes();
    let token = |options: &str| cluster.ok(&format!("token {options}")).trim().to_owned();
    let join = |token: &str, folder: &str| {
        let output = cluster
            .among_clients(|| cluster.command(&format!("join {token} --out {folder}")).output().unwrap());
        output.status.success().then_some(()).ok_or(String::from_utf8(output.stderr).unwrap())
    };
    let (node, brief) = (token("node n9 --address 192.0.2.9 --rack r7"), token("admin bob --ttl 1ms"));
    assert!(join(&node[..node.len() - 8], "n9").unwrap_err().contains("not a whole token"));
    join(&node, "n9").unwrap();
    let home = Home::new(cluster.scratch("n9")).unwrap();
    assert_eq!(home.credentials(Role::Node).unwrap().identity().name(), "n9");
    assert_eq!(home.machine().unwrap().rack.unwrap(), "r7");
    for (token, words) in [(&node, ["n9", "has been used"]), (&brief, ["bob", "has expired"])] {
        let refusal = join(token, "again").unwrap_err();
        assert!(words.iter().all(|word| refusal.contains(word)), "{refusal}");
    }

    join(&token("admin alice"), "alice").unwrap();
    let nodes = cluster.among_clients(|| cluster.command("nodes --home alice").output().unwrap());
    assert!(nodes.status.success(), "{nodes:?}");
}

#[test]
fn an_image_is_pulled_from_a_registry() {
    let cluster = three_nodes();
    let settings = "version: 0.1\nlog: {level: error, accesslog: {disabled: true}}\n\
                    storage: {filesystem: {rootdirectory: stored}}\nhttp: {addr: '127.0.0.1:5000'}";
    fs::write(cluster.scratch("registry.yml"), settings).unwrap();
    let in_scratch = |program: &str, arguments: &[&str]| {
        let mut command = Command::new(program);
        command.args(arguments).current_dir(cluster.lab.scratch());
        command
    };
    let clients = cluster.lab.network(Machine::Clients).unwrap();
    let _registry = Companion(
        clients.within(|| Ok(in_scratch("docker-registry", &["serve", "registry.yml"]).spawn()?)).unwrap(),
    );
    prepare(
        &cluster,
        r#"mkdir -p root/bin; cp /bin/busybox root/bin; echo pulled > root/motto
           $PROGRAMS/make-image root '{"os": "linux", "architecture": "amd64", "config": {"Cmd": ["busybox", "sleep", "600"]}}' image"#,
    );
    let push = crate::moves::source("push-image.py");
    let mut push =
        in_scratch("python3", &[push.to_str().unwrap(), "image", "http://127.0.0.1:5000/v2/team/app", "v1"]);
    await_value(|| cluster.among_clients(|| push.output().unwrap()), |output| output.status.success());

    cluster.among_clients(|| {
        cluster.ok("run app --image localhost:5000/team/app:v1");
        cluster.refused("run other --image localhost:5000/team/app:v2", "team/app:v2 can't be pulled");
    });
    assert_eq!(cluster.ok("exec app -- busybox cat /motto"), "pulled\n");
}
