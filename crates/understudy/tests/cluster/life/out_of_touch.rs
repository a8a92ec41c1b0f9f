//! Commands do what they say while a node is out of touch with etcd, or with the operator.

use std::io::Read;
use std::process::Stdio;
use std::time::Duration;
use std::{fs, thread};

use control::fleet::{Fleet, NodeState};
use control::health::State;
use lab::dev::{DiskFault, Layout, Machine, Target};
use wire::NodeId;

use super::overlapping::{SLOW_TO_END, interrupt_after_sigterm};
use super::three_nodes;
use crate::harness::{TestCluster, await_value, machine, uninterrupted};

fn cut_from_etcd(cluster: &TestCluster, nodes: &[NodeId]) {
    let nodes = Vec::from_iter(nodes.iter().map(|node| machine(*node).into()));
    cluster.lab.partition(&nodes, &[Target::Etcd]).unwrap();
}

#[test]
fn a_primary_without_etcd_is_shown_as_down_and_rm_still_ends_its_program() {
    let cluster = three_nodes();
    cluster.run_redis("kv", "");
    let (mut client, primary) = (cluster.connect("kv", 6379), cluster.status("kv").primary.unwrap());
    cut_from_etcd(&cluster, &[primary]);
    await_value(|| cluster.fleet().is_alive(primary), |is_alive| !is_alive);
    assert_eq!(cluster.node(primary).state, NodeState::Down);
    cluster.await_state("kv", State::Protected);

    cluster.ok("rm kv");
    client.set_nonblocking(true).unwrap();
    assert_eq!(uninterrupted(|| client.read(&mut [0])).map_err(|error| error.kind()), Ok(0));
}

/// The new primary waits for the dead gateway's replay.
#[test]
fn a_removal_that_comes_with_a_handover_follows_the_replay() {
    let cluster = three_nodes();
    cluster.ok("dev fault kill g2");
    cluster.await_route_via(&[1]);
    let server = "import signal, socket
signal.pthread_sigmask(signal.SIG_BLOCK, [15])
listener = socket.create_server(('', 6379))
signal.sigwait([15]), listener.setblocking(False), listener.accept()";
    fs::write(cluster.scratch("server.py"), server).unwrap();
    cluster.ok("run kv --copy server.py:/server.py -- /usr/bin/python3 -BS /server.py");
    let (mut client, primary) = (cluster.connect("kv", 6379), cluster.status("kv").primary.unwrap());
    cut_from_etcd(&cluster, &[primary]);
    await_value(|| cluster.fleet().is_alive(primary), |is_alive| !is_alive);
    cluster.ok("rm kv");
    assert_eq!(uninterrupted(|| client.read(&mut [0])).map_err(|error| error.kind()), Ok(0));
}

#[test]
fn an_accepted_client_that_has_sent_nothing_gets_an_end_from_a_stop_after_a_crash_without_a_replay() {
    let cluster = three_nodes();
    let server = "import signal, socket
listener = socket.create_server(('', 6379))
listener.accept(), signal.pause()";
    fs::write(cluster.scratch("server.py"), server).unwrap();
    cluster.ok("run kv --copy server.py:/server.py -- /usr/bin/python3 -BS /server.py");
    let (mut client, primary) = (cluster.connect("kv", 6379), cluster.status("kv").primary.unwrap());
    cluster.ok("dev fault kill g1 g2");
    await_value(|| cluster.status("kv"), |it| !it.reachable);
    cluster.ok(&format!("dev fault kill {primary}"));
    let mut stop = cluster.command("stop kv").spawn().unwrap();
    await_value(|| cluster.fleet(), |fleet| fleet.services.values().all(|it| it.intent.stopped));
    cluster.ok("dev fault restart g1 g2");
    assert_eq!(uninterrupted(|| client.read(&mut [0])).map_err(|error| error.kind()), Ok(0));
    assert!(stop.wait().unwrap().success());
}

#[test]
fn start_starts_a_program_whose_exit_has_not_reached_etcd() {
    let cluster = three_nodes();
    cluster.ok("run app -- sleep 600");
    cut_from_etcd(&cluster, &cluster.status("app").members);
    cluster.ok("kill app");
    cluster.await_state("app", State::Exited);
    let mut start = cluster.command("start app").spawn().unwrap();
    let is_recorded = || cluster.fleet().services.values().any(|service| service.intent.run > 0);
    await_value(|| is_recorded() || start.try_wait().unwrap().is_some(), |is_over| *is_over);
    cluster.lab.heal_all().unwrap();
    assert!(start.wait().unwrap().success());
    assert_eq!(cluster.status("app").exit_status, None);
}

#[test]
fn apply_does_not_repeat_an_update_whose_failure_has_not_reached_etcd() {
    let cluster = three_nodes();
    let write = |command| fs::write(cluster.scratch("fleet"), format!("a -- {command}\nb -- {command}\n"));
    write("sleep 600").unwrap();
    cluster.ok("apply -f fleet");
    cluster.ok("update a --allow-restart -- sleep 601");
    let is_updated = |fleet: &Fleet| fleet.services.values().any(|it| fleet.health(it).revision() == 1);
    await_value(|| cluster.fleet(), is_updated);
    cut_from_etcd(&cluster, &cluster.status("a").members);
    cluster.ok("kill a");
    cluster.await_state("a", State::Exited);
    write("sleep 601").unwrap();
    cluster.refused("apply -f fleet --allow-restart", "a has failed since its update");
}

#[test]
fn an_update_that_has_begun_is_finished_by_a_primary_that_has_not_heard_of_it() {
    let cluster = three_nodes();
    cluster.ok(&format!("run app --restart always -e V=old -- sh -c 'echo is $V; {SLOW_TO_END}'"));
    let status = cluster.status("app");
    cut_from_etcd(&cluster, &status.backups);
    interrupt_after_sigterm(&cluster, "update app --allow-restart --grace 1h -e V=new");
    cluster.ok(&format!("dev fault kill {}", status.primary.unwrap()));

    // The program may end before this has.
    let own_lines = || {
        cluster.command("exec app -- touch /tmp/go").output().unwrap();
        let log = String::from_utf8(cluster.command("logs app").output().unwrap().stdout).unwrap();
        Vec::from_iter(log.lines().filter(|it| !it.contains(':')).map(str::to_owned))
    };
    let lines = await_value(own_lines, |lines| lines.len() >= 5);
    assert_eq!(lines, ["is old", "ready", "got TERM", "is new", "ready"]);
}

#[test]
fn a_service_whose_primary_only_the_operator_cannot_reach_is_not_said_to_hold() {
    let cluster = three_nodes();
    cluster.ok("run app -- sleep 600");
    let primary = cluster.await_state("app", State::Protected).primary.unwrap();
    cluster.lab.partition(&[Machine::Clients.into()], &[machine(primary).into()]).unwrap();
    let status = cluster.status("app");
    assert!(status.state != State::Holding && status.primary.is_some(), "{status:?}");
    assert_eq!(cluster.ok("recover --all --json").trim(), "[]");
}

#[test]
fn cp_and_update_reach_a_primary_that_missed_their_files() {
    let cluster = three_nodes();
    cluster.ok("run app -- sleep 600");
    let primary = [machine(cluster.status("app").primary.unwrap()).into()];
    fs::write(cluster.scratch("note"), "noted").unwrap();
    fs::write(cluster.scratch("version"), "second").unwrap();

    // The operator is among the clients. The command has given up on the primary by the time that a backup is asked to copy.
    cluster.lab.partition(&[Machine::Clients.into()], &primary).unwrap();
    let mut copy = cluster.command("cp note app:/tmp/").spawn().unwrap();
    let logs = || {
        String::from_iter(
            (1..=3).map(|node| fs::read_to_string(cluster.lab.log(Machine::Node(node))).unwrap()),
        )
    };
    await_value(|| logs().contains("CopyIn"), |is_asked| *is_asked);
    cluster.lab.heal_all().unwrap();
    assert!(copy.wait().unwrap().success());
    assert_eq!(cluster.ok("exec app -- cat /tmp/note"), "noted");

    cluster.lab.partition(&[Machine::Clients.into()], &primary).unwrap();
    let mut update = cluster
        .command("update app --allow-restart --copy version:/version --release /version")
        .stderr(Stdio::null())
        .spawn()
        .unwrap();
    await_value(|| cluster.fleet(), |fleet| fleet.services.values().any(|service| service.intent.run > 0));
    update.kill().and_then(|()| update.wait()).unwrap();
    cluster.lab.heal_all().unwrap();
    await_value(
        || cluster.command("exec app -- cat /version").output().unwrap(),
        |it| it.stdout == b"second",
    );
}

#[test]
fn a_follower_of_the_log_outlasts_the_silence_of_all_who_know_the_service() {
    let cluster = TestCluster::with(Layout { nodes: 4, ..Layout::default() });
    cluster.ok("run app -- sh -c 'echo first; until [ -e /tmp/go ]; do sleep 0.1; done; echo last'");
    let members = cluster.status("app").members.map(|node| node.to_string()).join(" ");
    let mut follower = cluster.command("logs -f app").stdout(Stdio::piped()).spawn().unwrap();
    let mut output = follower.stdout.take().unwrap();
    output.read_exact(&mut [0; 6]).unwrap();

    cluster.ok("dev fault kill control");
    cluster.ok(&format!("dev fault pause {members}"));
    // Each of these takes as long as one of the follower's looks.
    (0..4).for_each(|_| assert!(!cluster.command("logs app").output().unwrap().status.success()));
    cluster.ok(&format!("dev fault resume {members}"));
    cluster.ok("dev fault restart control");
    await_value(
        || cluster.command("exec app -- touch /tmp/go").output().unwrap(),
        |_| cluster.ok("logs app").contains("last"),
    );
    assert!(std::io::read_to_string(output).unwrap().contains("last"));
    assert!(follower.wait().unwrap().success());
}

#[test]
fn a_follower_of_the_log_ends_with_a_removal_and_not_because_etcd_has_lost_the_service() {
    let cluster = three_nodes();
    cluster.ok("run app -- sh -c 'echo first; sleep 600'");
    let mut follower = cluster.command("logs -f app").stdout(Stdio::piped()).spawn().unwrap();
    follower.stdout.as_mut().unwrap().read_exact(&mut [0; 6]).unwrap();

    cluster.ok("dev fault kill nodes");
    cluster.ok("dev fault wipe etcd control");
    let answer = || cluster.command("status app").output().unwrap().stderr;
    await_value(answer, |it| String::from_utf8_lossy(it).contains("there is no service named app"));
    // The follower looks once a second.
    thread::sleep(Duration::from_secs(4));
    assert_eq!(follower.try_wait().unwrap(), None);

    cluster.ok("dev fault restart nodes");
    await_value(|| cluster.command("reclaim").status().unwrap(), |_| cluster.fleet().services.len() == 1);
    await_value(|| cluster.command("rm app").status().unwrap(), |status| status.success());
    assert!(await_value(|| follower.try_wait().unwrap(), Option::is_some).unwrap().success());
}

#[test]
fn cp_out_goes_on_when_the_primary_loses_power_before_it_answers() {
    let cluster = three_nodes();
    cluster.ok("run app -- sleep 600");
    cluster.ok("exec app -- sh -c 'echo noted > /tmp/note'");
    let status = cluster.status("app");
    let primary = status.primary.unwrap();
    // The request waits for a commit, which takes a disk.
    let set_disks = |fault| {
        status.members.iter().for_each(|node| cluster.lab.set_disk_fault(machine(*node), fault).unwrap())
    };
    set_disks(Some(DiskFault::Slow(800)));
    let mut copy = cluster.command("cp app:/tmp/note note").spawn().unwrap();
    await_value(
        || fs::read_to_string(cluster.lab.log(machine(primary))).unwrap().contains("/files"),
        |is_asked| *is_asked,
    );
    cluster.ok(&format!("dev fault kill {primary}"));
    set_disks(None);
    assert!(await_value(|| copy.try_wait().unwrap(), Option::is_some).unwrap().success());
    assert_eq!(fs::read_to_string(cluster.scratch("note")).unwrap(), "noted\n");
}

#[test]
fn commands_outlast_the_loss_of_etcds_leader_or_of_a_control_daemon() {
    let cluster = TestCluster::with(Layout { nodes: 4, ..Layout::default() });
    cluster.ok("run app -- sleep 600");
    let faults = [("pause", "resume"), ("kill", "restart"), ("isolate", "heal")];
    for (gigabytes, (fault, cure)) in (5..).zip(faults) {
        let leader = await_value(|| cluster.lab.etcds_leader(), Result::is_ok).unwrap();
        let drained = cluster.await_state("app", State::Protected).backups[0];
        // Commands turn to the first daemon first.
        for (number, action) in [fault, cure].into_iter().enumerate() {
            let all = [
                format!("cp /usr/bin/bash app:/tmp/{action}"),
                "cp app:/tmp -".to_owned(),
                "exec app -- true".to_owned(),
                format!("export app {action}"),
                format!("update app --memory {}M", gigabytes * 1000 + number),
                format!("dev fault {action} {leader} c1"),
            ];
            let run = |words| {
                let output = cluster.command(words).stdout(Stdio::null()).output().unwrap();
                assert!(output.status.success(), "`{words}` beside `{action}`: {output:?}");
            };
            thread::scope(|scope| all.iter().for_each(|words| drop(scope.spawn(move || run(words)))));
            let node = [drained];
            cluster.as_operator(async |it| it.drain(&node).await.and(it.undrain(&node).await));
        }
    }
}
