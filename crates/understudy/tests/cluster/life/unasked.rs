//! No command restarts, overwrites or deletes what it was not asked to, or hands out old data as new.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::process::{Child, Stdio};
use std::time::Duration;

use control::client::Launch;
use control::fleet::Reports;
use control::health::{Report, State};
use image::BlobStore;
use model::{NodeId, ProgramState, ServiceSpec};
use rustix::process::{Pid, Signal, kill_process};

use super::three_nodes;
use crate::harness::{TestCluster, await_value};
use crate::moves::prepare;

/// Saves each line in `/tmp/saved` before it repeats it, and fails when it is told to.
const SCRIBE: &str = "import contextlib, os, socket
door = socket.create_server(('', 9))
saved = os.open('/tmp/saved', os.O_RDWR | os.O_CREAT)
while True:
    client = door.accept()[0]
    with contextlib.suppress(ConnectionError):
        for line in client.makefile('rb'):
            if line.strip() == b'fail': os._exit(3)
            os.pwrite(saved, line, 0); os.fsync(saved); client.sendall(line)
";
const RUN_SCRIBE: &str = "scribe --copy scribe.py:/scribe.py -- /usr/bin/python3 /scribe.py";

fn with_scribe() -> TestCluster {
    let cluster = three_nodes();
    fs::write(cluster.scratch("scribe.py"), SCRIBE).unwrap();
    cluster
}

#[track_caller]
fn save(mut client: &TcpStream, text: &str) {
    client.write_all(format!("{text}\n").as_bytes()).unwrap();
    assert_eq!(BufReader::new(client).lines().next().unwrap().unwrap(), text);
}

#[test]
fn files_with_only_new_times_restart_nothing() {
    let cluster = with_scribe();
    fs::write(cluster.scratch("fleet"), RUN_SCRIBE).unwrap();
    cluster.ok("apply -f fleet");
    let client = cluster.connect("scribe", 9);
    prepare(&cluster, "touch -d yesterday scribe.py");
    assert_eq!(cluster.ok("apply -f fleet"), "0 started, 1 unchanged\n");
    assert_eq!(
        cluster.ok("update scribe --allow-restart --copy scribe.py:/scribe.py --memory 3G"),
        "scribe is updated\n"
    );
    assert_eq!(cluster.ok("apply -f fleet"), "0 started, 1 updated, 0 unchanged\n");
    save(&client, "still connected");

    prepare(&cluster, "echo '# new' >> scribe.py");
    assert_eq!(
        cluster.ok("apply -f fleet --allow-restart --healthy-for 0 --release /scribe.py"),
        "0 started, 1 updated, 0 unchanged\n"
    );
    assert_eq!(cluster.ok("exec scribe -- tail -n 1 /scribe.py"), "# new\n");
}

#[test]
fn an_update_leaves_files_that_were_renamed_linked_or_copied_in() {
    let cluster = three_nodes();
    let fill = |version: u32| {
        let script = format!(
            "mkdir -p seed; echo dumped > dump; cd seed; echo orders > orders; echo linked > other
             for name in copied renamed linked read; do echo seed-{version} > $name; done
             ln -sfn seed-{version} pointed; ln -sfn seed-{version} left"
        );
        prepare(&cluster, &script);
    };
    let shell = |line: &str| cluster.ok(&format!("exec app -- sh -c '{line}'"));
    fill(1);
    cluster.ok("run app --copy seed:/data --workdir /data -- sleep 600");
    cluster.ok("cp dump app:/data/copied");
    shell("cat read; mv orders renamed; ln -f other linked; ln -sfn mine pointed");
    fill(2);
    let mut update =
        "update app --allow-restart --copy seed:/data --overwrite /data/read --overwrite /data/left"
            .to_owned();
    for name in ["copied", "renamed", "linked", "pointed"] {
        cluster.refused(&update, &format!("/data/{name}: the program has written it"));
        update += &format!(" --keep /data/{name}");
    }
    cluster.ok(&update);
    let seen = shell("echo $(cat copied renamed linked read; readlink pointed left)");
    assert_eq!(seen, "dumped orders linked seed-2 mine seed-2\n");
    assert_eq!(cluster.ok("logs app").matches("is not updated").count(), 4);
}

#[test]
fn an_update_keeps_the_modes_and_owners_that_the_program_has_set() {
    let cluster = three_nodes();
    let fill = |version: u32, mode: &str| {
        let script = "mkdir -p seed; cd seed; for name in hidden given plain; do echo $v > $name; done";
        prepare(&cluster, &format!("v={version}; {script}; chmod {mode} *"));
    };
    let shell = |line: &str| cluster.ok(&format!("exec app -- sh -c '{line}'"));
    fill(1, "644");
    cluster.ok("run app --copy seed:/data --workdir /data -- sleep 600");
    shell("chmod 600 hidden; chown 7:8 given");
    fill(2, "664");
    cluster.ok("update app --allow-restart --copy seed:/data");
    let seen = shell("echo $(cat hidden given plain; stat -c %a:%u:%g hidden given plain)");
    assert_eq!(seen, "2 2 2 600:0:0 664:7:8 664:0:0\n");
}

#[test]
fn an_update_replaces_the_list_of_hosts_unless_the_program_has_added_to_it() {
    let cluster = three_nodes();
    cluster.ok("run app --address 10.200.7.7 -- sleep 600");
    let update = |line: &str| {
        fs::write(cluster.scratch("hosts"), line).unwrap();
        cluster.ok("update app --allow-restart --copy hosts:/etc/hosts");
        cluster.ok("exec app -- cat /etc/hosts")
    };
    assert_eq!(update("10.1.1.1 db"), "10.1.1.1 db\n10.200.7.7\tapp\n");
    assert_eq!(update("10.1.1.2 db"), "10.1.1.2 db\n10.200.7.7\tapp\n");
    cluster.ok("exec app -- sh -c 'echo mine >> /etc/hosts'");
    fs::write(cluster.scratch("hosts"), "10.1.1.3 db").unwrap();
    cluster.refused(
        "update app --allow-restart --copy hosts:/etc/hosts",
        "/etc/hosts: the program has written it",
    );
    assert_eq!(cluster.ok("exec app -- cat /etc/hosts"), "10.1.1.2 db\n10.200.7.7\tapp\nmine\n");
}

/// The command has uploaded its files, and sees nothing more until it gets `SIGCONT`.
fn run_and_stand_still(cluster: &TestCluster) -> Child {
    cut_off_a_backup(cluster);
    let run = cluster.command(&format!("run {RUN_SCRIBE}")).stderr(Stdio::piped()).spawn().unwrap();
    await_value(
        || cluster.fleet(),
        |it| it.services.values().any(|new| it.health(new).waiting_leader().is_some()),
    );
    kill_process(Pid::from_child(&run), Signal::STOP).unwrap();
    cluster.lab.heal_all().unwrap();
    run
}

#[test]
fn run_keeps_a_service_that_has_served_and_then_failed() {
    let cluster = with_scribe();
    let run = run_and_stand_still(&cluster);
    cluster.await_state("scribe", State::Protected);
    let mut client = cluster.connect("scribe", 9);
    save(&client, "confirmed");
    client.write_all(b"fail\n").unwrap();
    cluster.await_state("scribe", State::Exited);
    kill_process(Pid::from_child(&run), Signal::CONT).unwrap();

    let said = String::from_utf8(run.wait_with_output().unwrap().stderr).unwrap();
    assert!(said.contains("exited with status 3"), "{said}");
    cluster.ok("cp scribe:/tmp/saved saved");
    assert_eq!(fs::read_to_string(cluster.scratch("saved")).unwrap(), "confirmed\n");
}

#[test]
fn run_does_not_take_a_stale_replicas_word_that_a_program_never_served() {
    let cluster = with_scribe();
    let run = run_and_stand_still(&cluster);
    let status = cluster.await_state("scribe", State::Protected);
    let primary = status.primary.unwrap();
    let backups = Vec::from_iter(status.members.into_iter().filter(|node| *node != primary).map(target));
    cluster.lab.partition(&backups[..1], &[target(primary), backups[1]]).unwrap();
    let mut client = cluster.connect("scribe", 9);
    save(&client, "confirmed");
    client.write_all(b"fail\n").unwrap();
    let has_exited = |it: &&Report| matches!(it.replica.program, ProgramState::Exited(_));
    let exits = || cluster.survey().reports.values().flat_map(Reports::values).filter(has_exited).count();
    await_value(exits, |count| *count == 2);
    cluster.ok(&format!("dev fault kill {primary}"));
    kill_process(Pid::from_child(&run), Signal::CONT).unwrap();

    let said = String::from_utf8(run.wait_with_output().unwrap().stderr).unwrap();
    assert!(said.contains("It is kept"), "{said}");
    assert_eq!(cluster.services().len(), 1);
}

#[test]
fn a_launch_that_runs_out_of_patience_leaves_nothing_of_a_service_that_has_never_run() {
    let cluster = three_nodes();
    cut_off_a_backup(&cluster);
    let mut spec = ServiceSpec::default();
    (spec.program.command, spec.program.memory) = (vec!["/usr/bin/sleep".into(), "600".into()], 1 << 30);
    let blobs = BlobStore::open(&cluster.scratch("blobs")).unwrap();
    let launch = Launch { name: "short".parse().unwrap(), spec: &spec, reserve: 0, address: None };
    let outcomes = cluster.as_operator(async |mut operator| {
        let mut outcomes = Vec::new();
        operator.patience = Duration::from_secs(1);
        operator.launch(&[launch], &blobs, |(_, outcome)| outcomes.push(outcome)).await.map(|()| outcomes)
    });
    assert!(
        matches!(&outcomes[..], [Err(error)] if error.to_string().contains("no three copies")),
        "{outcomes:?}"
    );
    assert_eq!(cluster.services(), []);
}

/// Leaves n3 up, and out of reach of the other nodes. A cluster's first service is founded on n1.
pub(super) fn cut_off_a_backup(cluster: &TestCluster) {
    let [n1, n2, n3] = ["n1", "n2", "n3"].map(|node| node.parse().unwrap());
    cluster.lab.partition(&[n3], &[n1, n2]).unwrap();
}

#[test]
fn cp_and_export_of_a_holding_service_have_all_that_it_confirmed() {
    let cluster = with_scribe();
    cluster.ok(&format!("run {RUN_SCRIBE}"));
    let client = cluster.connect("scribe", 9);
    let status = cluster.await_state("scribe", State::Protected);
    save(&client, "old");
    let (stale, all) = (status.members[0], status.members.map(|it| it.to_string()).join(" "));
    cluster.ok(&format!("dev fault kill {stale}"));
    save(&client, "mid");
    save(&client, "new");
    let degraded = cluster.await_state("scribe", State::Degraded);
    let primary = degraded.primary.unwrap();
    let backup = status.members.into_iter().find(|node| ![stale, primary].contains(node)).unwrap();
    cluster.ok(&format!("dev fault kill {all}"));
    // Apart, neither can bring the other up to date.
    cluster.lab.partition(&[target(stale)], &[target(backup)]).unwrap();
    cluster.ok(&format!("dev fault restart {stale} {backup}"));
    await_value(
        || cluster.command("recover scribe").output().unwrap(),
        |it| String::from_utf8_lossy(&it.stdout).matches(", epoch ").count() == 2,
    );

    cluster.refused("cp scribe:/tmp/saved saved", "--accept-loss");
    let copied = cluster.command("cp --accept-loss scribe:/tmp/saved saved").output().unwrap();
    assert_eq!(fs::read_to_string(cluster.scratch("saved")).unwrap(), "new\n", "{copied:?}");
    assert!(String::from_utf8_lossy(&copied.stderr).contains("has no majority"), "{copied:?}");
    cluster.refused("export scribe scribe.export", "--accept-loss");
    cluster.ok("export --accept-loss scribe scribe.export");
    cluster.lab.heal_all().unwrap();
    cluster.ok(&format!("dev fault restart {primary}"));
    // What it reported before it was killed may only now be lapsing.
    let is_new = |it: &&Report| it.replica.term > degraded.term;
    await_value(
        || cluster.fleet().reports.values().flat_map(Reports::values).filter(is_new).count(),
        |it| *it == 3,
    );
    cluster.ok("import twin scribe.export");
    assert_eq!(cluster.ok("exec twin -- cat /tmp/saved"), "new\n");
}

fn target(node: NodeId) -> lab::dev::Target {
    node.as_str().parse().unwrap()
}

/// Runs `app` with a copied folder of more names than its memory would hold, and of a file called `version`.
fn with_a_crowded_folder() -> TestCluster {
    let cluster = three_nodes();
    fs::create_dir(cluster.scratch("app")).unwrap();
    (0..14_000).for_each(|number| fs::write(cluster.scratch(&format!("app/{number:0250}")), "").unwrap());
    fs::write(cluster.scratch("app/version"), "1").unwrap();
    cluster.ok("run app --memory 16M --copy app:/app -- sleep 600");
    fs::write(cluster.scratch("app/version"), "2").unwrap();
    cluster
}

fn version(cluster: &TestCluster) -> String {
    cluster.ok("cp app:/app/version found");
    fs::read_to_string(cluster.scratch("found")).unwrap()
}

#[test]
fn a_copy_near_the_memory_limit_is_made_whole_or_not_at_all() {
    let cluster = with_a_crowded_folder();
    cluster.ok("cp app/version app:/app/version");
    assert_eq!(version(&cluster), "2");
    cluster.refused("cp app app:/tmp/", "raise its --memory");
    assert_eq!(cluster.ok("exec app -- ls /tmp"), "");
}

#[test]
fn an_update_that_lacks_memory_changes_no_file_and_is_made_once_it_has_that() {
    let cluster = with_a_crowded_folder();
    cluster.refused("update app --allow-restart --copy app:/app", "raise its --memory");
    assert_eq!(version(&cluster), "1");
    cluster.refused("update app --memory 17M", "raise its --memory");
    fs::write(cluster.scratch("services"), "app --memory 17M --copy app:/app -- sleep 600").unwrap();
    cluster.refused("apply -f services", "raise its --memory");
    cluster.ok("update app --memory 64M");
    cluster.await_state("app", State::Protected);
    assert_eq!(version(&cluster), "2");
}

#[test]
fn an_update_gives_a_folder_its_new_rights_unless_the_program_has_set_them() {
    let cluster = three_nodes();
    prepare(&cluster, "mkdir -p app/keys app/own; chmod 755 app/*");
    cluster.ok("run app --copy app:/app -- sleep 600");
    cluster.ok("exec app -- chmod 711 /app/own");
    prepare(&cluster, "chmod 700 app/*");
    cluster.ok("update app --allow-restart --user 33 --copy app:/app");
    assert_eq!(cluster.ok("exec app -- stat -c %a,%u /app/keys /app/own"), "700,33\n711,33\n");
}
