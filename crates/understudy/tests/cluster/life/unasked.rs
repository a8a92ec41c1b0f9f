//! No command restarts, overwrites or deletes what it was not asked to, or hands out old data as new.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::process::Stdio;
use std::time::Duration;

use control::client::Launch;
use control::health::State;
use image::BlobStore;
use model::{NodeId, ServiceSpec};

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
    assert_eq!(cluster.ok("update scribe --copy scribe.py:/scribe.py --memory 3G"), "scribe is updated\n");
    assert_eq!(cluster.ok("apply -f fleet"), "0 started, 1 updated, 0 unchanged\n");
    save(&client, "still connected");

    prepare(&cluster, "echo '# new' >> scribe.py");
    assert_eq!(cluster.ok("apply -f fleet"), "0 started, 1 updated, 0 unchanged\n");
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
    cluster.ok("update app --copy seed:/data");
    let seen = shell("echo $(cat copied renamed linked read; readlink pointed left)");
    assert_eq!(seen, "dumped orders linked seed-2 mine seed-2\n");
    assert_eq!(cluster.ok("logs app").matches("is not updated").count(), 4);
}

#[test]
fn run_keeps_a_service_that_has_served_and_then_failed() {
    let cluster = with_scribe();
    cut_off_a_backup(&cluster);
    let run = cluster.command(&format!("run {RUN_SCRIBE}")).stderr(Stdio::piped()).spawn().unwrap();
    await_value(|| cluster.services(), |all| all.iter().any(|it| it.state == State::Degraded));
    let mut client = cluster.connect("scribe", 9);
    save(&client, "confirmed");
    client.write_all(b"fail\n").unwrap();

    let said = String::from_utf8(run.wait_with_output().unwrap().stderr).unwrap();
    assert!(said.contains("exited with status 3"), "{said}");
    cluster.ok("cp scribe:/tmp/saved saved");
    assert_eq!(fs::read_to_string(cluster.scratch("saved")).unwrap(), "confirmed\n");
}

#[test]
fn a_launch_that_runs_out_of_patience_keeps_its_service() {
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
        matches!(&outcomes[..], [Err(error)] if error.to_string().contains("not protected")),
        "{outcomes:?}"
    );
    assert_eq!(cluster.services().len(), 1);
    cluster.await_state("short", State::Degraded);
}

/// Leaves n3 up, and out of reach of the other nodes. A cluster's first service is founded on n1.
fn cut_off_a_backup(cluster: &TestCluster) {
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
    let ([stale, ..], all) = (status.members, status.members.map(|it| it.to_string()).join(" "));
    cluster.ok(&format!("dev fault kill {stale}"));
    save(&client, "mid");
    save(&client, "new");
    let primary = cluster.await_state("scribe", State::Degraded).primary.unwrap();
    let backup = status.members.into_iter().find(|node| ![stale, primary].contains(node)).unwrap();
    cluster.ok(&format!("dev fault kill {all}"));
    // Apart, neither can bring the other up to date.
    cluster.lab.partition(&[target(stale)], &[target(backup)]).unwrap();
    cluster.ok(&format!("dev fault restart {stale} {backup}"));
    await_value(
        || cluster.command("recover scribe").output().unwrap(),
        |it| String::from_utf8_lossy(&it.stdout).matches(", epoch ").count() == 2,
    );

    let copied = cluster.command("cp scribe:/tmp/saved saved").output().unwrap();
    assert_eq!(fs::read_to_string(cluster.scratch("saved")).unwrap(), "new\n", "{copied:?}");
    assert!(String::from_utf8_lossy(&copied.stderr).contains("has no majority"), "{copied:?}");
    cluster.ok("export scribe scribe.export");
    cluster.lab.heal_all().unwrap();
    cluster.ok(&format!("dev fault restart {primary}"));
    await_value(|| cluster.fleet().reports.len(), |alive| *alive == 3);
    cluster.ok("import twin scribe.export");
    assert_eq!(cluster.ok("exec twin -- cat /tmp/saved"), "new\n");
}

fn target(node: NodeId) -> lab::dev::Target {
    node.as_str().parse().unwrap()
}
