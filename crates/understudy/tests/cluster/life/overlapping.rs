//! Commands that overlap each other, or a move.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::{Child, Stdio};
use std::time::{Duration, Instant};

use control::health::State;
use lab::dev::{DiskFault, Layout, Machine};
use rustix::process::{Signal, kill_process};

use super::three_nodes;
use crate::harness::{TestCluster, await_value, machine, uninterrupted};

/// After its `SIGTERM`, it ends when `/tmp/go` is there.
pub(super) const SLOW_TO_END: &str =
    "trap \"echo got TERM; told=1\" TERM; echo ready; until [ $told ] && [ -e /tmp/go ]; do sleep 0.1; done";

/// Starts a command, and ends it once the program has said that it got its `SIGTERM`.
pub(super) fn interrupt_after_sigterm(cluster: &TestCluster, arguments: &str) {
    await_value(|| cluster.ok("logs app"), |log| log.contains("ready"));
    let mut command: Child = cluster.command(arguments).spawn().unwrap();
    await_value(|| cluster.ok("logs app"), |log| log.contains("got TERM"));
    command.kill().and_then(|()| command.wait()).unwrap();
}

#[test]
fn an_interrupted_update_is_finished_by_a_primary_that_joined_after_it() {
    let cluster = TestCluster::with(Layout { nodes: 6, ..Layout::default() });
    fs::write(cluster.scratch("version"), "1").unwrap();
    cluster.ok(&format!("run app --copy version:/version --release /version -- sh -c '{SLOW_TO_END}'"));
    fs::write(cluster.scratch("version"), "2").unwrap();
    interrupt_after_sigterm(&cluster, "update app --allow-restart --grace 1h --copy version:/version");

    cluster.ok(&format!("drain {}", cluster.status("app").members.map(|node| node.to_string()).join(" ")));
    // The program may end before this has.
    cluster.command("exec app -- touch /tmp/go").output().unwrap();
    await_value(|| cluster.command("exec app -- cat /version").output().unwrap(), |it| it.stdout == b"2");
}

#[test]
fn a_shorter_grace_hurries_a_stop_and_a_new_limit_does_not() {
    let cluster = three_nodes();
    let program = "import signal, socket, time; signal.signal(15, lambda *_: print('got TERM', flush=True)); \
                   door = socket.create_server(('', 9)); print('ready', flush=True); time.sleep(600)";
    cluster.ok(&format!("run app -- /usr/bin/python3 -c \"{program}\""));
    let mut client = cluster.connect("app", 9);
    interrupt_after_sigterm(&cluster, "stop app --grace 1h");

    let mut update = cluster.command("update app --grace 0 --memory 3G").spawn().unwrap();
    let intent = || cluster.fleet().services.into_values().next().unwrap().intent;
    assert_eq!(await_value(intent, |intent| intent.revision == 2).grace, Duration::from_secs(3600));
    update.kill().and_then(|()| update.wait()).unwrap();

    cluster.ok("rm app --force");
    client.set_nonblocking(true).unwrap();
    assert_eq!(
        uninterrupted(|| client.read(&mut [0])).map_err(|error| error.kind()),
        Err(std::io::ErrorKind::ConnectionReset)
    );
}

#[test]
fn a_command_that_names_no_grace_does_not_hurry_a_stop() {
    let cluster = three_nodes();
    cluster.ok(&format!("run app -- sh -c '{SLOW_TO_END}'"));
    interrupt_after_sigterm(&cluster, "stop app --grace 1h");

    let intent = || cluster.fleet().services.into_values().next().unwrap().intent;
    for (revision, command) in
        (2..).zip(["start app", "stop app", "restart app", "update app --allow-restart -e A=b", "rm app"])
    {
        let mut child = cluster.command(command).spawn().unwrap();
        let grace = await_value(intent, |intent| intent.revision == revision).grace;
        child.kill().and_then(|()| child.wait()).unwrap();
        assert_eq!(grace, Duration::from_secs(3600), "{command}");
    }
}

#[test]
fn time_without_a_majority_is_not_taken_from_the_grace() {
    let cluster = three_nodes();
    let program =
        "trap \"echo got TERM\" TERM; echo ready; until [ -e /tmp/go ]; do echo; sleep 0.1; done; exit 5";
    cluster.ok(&format!("run app -- sh -c '{program}'"));
    let backups = String::from_iter(cluster.status("app").backups.iter().map(|node| format!(" {node}")));
    interrupt_after_sigterm(&cluster, "stop app --grace 10s");
    cluster.ok(&format!("dev fault pause{backups}"));
    std::thread::sleep(Duration::from_secs(11));
    cluster.ok(&format!("dev fault resume{backups}"));
    std::thread::sleep(Duration::from_secs(3));
    let end =
        || cluster.command("exec app -- touch /tmp/go").output().map(|_| cluster.status("app").exit_status);
    assert_eq!(await_value(|| end().unwrap(), Option::is_some), Some(5));
}

#[test]
fn a_removal_ends_its_connections_though_the_program_is_held_back() {
    let cluster = three_nodes();
    let program = "import signal, socket, time; signal.signal(15, lambda *_: print('got TERM', flush=True)); \
                   door = socket.create_server(('', 9)); print('ready', flush=True); \
                   [(print(flush=True), time.sleep(0.1)) for _ in range(6000)]";
    cluster.ok(&format!("run app -- /usr/bin/python3 -c \"{program}\""));
    let mut client = cluster.connect("app", 9);
    // No commit then comes in time, as for a program that writes more than its links can take.
    let members = cluster.status("app").members;
    interrupt_after_sigterm(&cluster, "rm app --grace 10s");
    members
        .iter()
        .for_each(|node| cluster.lab.set_disk_fault(machine(*node), Some(DiskFault::Slow(1200))).unwrap());
    client.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    assert_eq!(
        uninterrupted(|| client.read(&mut [0])).map_err(|error| error.kind()),
        Err(std::io::ErrorKind::ConnectionReset)
    );
}

#[test]
fn a_stop_that_waits_for_a_reboot_takes_no_grace_from_a_finished_command() {
    let cluster = three_nodes();
    cluster.ok("run app -- sleep 600");
    cluster.ok("restart app --grace 1h");
    cluster.ok("dev fault kill nodes");
    await_value(|| cluster.fleet().reports.len(), |alive| *alive == 0);
    let mut stop = cluster.command("stop app").spawn().unwrap();
    await_value(|| cluster.status("app").state, |state| *state == State::Holding);
    cluster.ok("dev fault restart nodes");
    assert!(stop.wait().unwrap().success());
    assert_eq!(cluster.fleet().services.into_values().next().unwrap().intent.grace, Duration::from_secs(10));
}

#[test]
fn a_node_takes_a_new_replica_at_once_after_many_were_removed_behind_its_back() {
    let cluster = three_nodes();
    let names = Vec::from_iter((0..16).map(|number| format!("s{number}")));
    fs::write(
        cluster.scratch("many"),
        String::from_iter(names.iter().map(|name| format!("{name} -- sleep 600\n"))),
    )
    .unwrap();
    cluster.ok("apply -f many");
    // It then finds a new revision of each, whose spec nobody gives out any more.
    let daemon = cluster.processes(Machine::Node(3), "understudy")[0];
    kill_process(daemon, Signal::STOP).unwrap();
    let fleet = cluster.fleet();
    cluster.as_operator(async |operator| {
        operator
            .retire(&fleet, &Vec::from_iter(fleet.services.values()), Some(Duration::ZERO))
            .await?
            .1
            .require_none()
    });
    kill_process(daemon, Signal::CONT).unwrap();

    await_value(|| cluster.fleet().reports.len(), |alive| *alive == 3);
    let began = Instant::now();
    cluster.ok("run next -- sleep 600");
    await_value(|| cluster.node("n3".parse().unwrap()).replicas, |replicas| *replicas == 1);
    assert!(began.elapsed() < Duration::from_secs(20), "{:?}", began.elapsed());
}

/// A client of a server that, once it has its `SIGTERM`, answers one more byte and ends.
fn client_with_a_last_request(cluster: &TestCluster) -> TcpStream {
    let program = "import select, signal, socket
signal.pthread_sigmask(signal.SIG_BLOCK, [15])
door = socket.create_server(('', 9))
client = door.accept()[0]
print('ready', flush=True)
signal.sigwait([15])
while not select.select([client], [], [], 0.1)[0]:
    print('got TERM', flush=True)
client.send(client.recv(1))";
    fs::write(cluster.scratch("server.py"), program).unwrap();
    cluster.ok("run app --copy server.py:/server.py -- /usr/bin/python3 /server.py");
    let client = cluster.connect("app", 9);
    await_value(|| cluster.ok("logs app"), |log| log.contains("ready"));
    client
}

fn assert_last_answer(mut client: TcpStream) {
    client.write_all(b"!").unwrap();
    client.read_exact(&mut [0]).unwrap();
}

#[test]
fn time_without_a_majority_is_not_taken_from_a_removal() {
    let cluster = three_nodes();
    let client = client_with_a_last_request(&cluster);
    let backups = String::from_iter(cluster.status("app").backups.iter().map(|node| format!(" {node}")));
    interrupt_after_sigterm(&cluster, "rm app --grace 10s");
    cluster.ok(&format!("dev fault pause{backups}"));
    std::thread::sleep(Duration::from_secs(17));
    cluster.ok(&format!("dev fault resume{backups}"));
    assert_last_answer(client);
    await_value(|| cluster.fleet().services.len(), |left| *left == 0);
}

#[test]
fn a_removal_that_finds_no_primary_waits_for_the_election() {
    let cluster = three_nodes();
    let client = client_with_a_last_request(&cluster);
    let [first, second, third] = [1, 2, 3].map(|it| Machine::Node(it).into());
    cluster.lab.partition(&[first], &[second, third]).unwrap();
    cluster.lab.partition(&[second], &[third]).unwrap();
    await_value(|| cluster.fleet(), |fleet| fleet.services.values().all(|it| !fleet.health(it).is_serving()));
    let mut removal = cluster.command("rm app").stderr(Stdio::piped()).spawn().unwrap();
    // It says that it waits.
    let _ = removal.stderr.as_mut().unwrap().read_exact(&mut [0]);
    cluster.lab.heal_all().unwrap();
    assert_last_answer(client);
    assert!(removal.wait().unwrap().success());
}

#[test]
fn a_command_that_waits_goes_on_through_a_recovery() {
    let cluster = three_nodes();
    cluster.ok(&format!("run app -- sh -c '{SLOW_TO_END}'"));
    await_value(|| cluster.ok("logs app"), |log| log.contains("ready"));
    let mut stop = cluster.command("stop app --grace 1h").spawn().unwrap();
    await_value(|| cluster.ok("logs app"), |log| log.contains("got TERM"));
    let backups = String::from_iter(cluster.status("app").backups.iter().map(|node| format!(" {node}")));
    cluster.ok("dev fault kill nodes");
    cluster.ok(&format!("dev fault wipe{backups}"));
    cluster.ok("dev fault restart nodes");
    cluster.await_state("app", State::Holding);
    cluster.ok("recover app --accept-loss");
    let end = || cluster.command("exec app -- touch /tmp/go").output().and_then(|_| stop.try_wait()).unwrap();
    await_value(end, Option::is_some);
    assert!(stop.wait().unwrap().success());
}
