//! Sound programs that seem to fail: in an outage, or by what runs beside them.

use std::io::{BufRead, BufReader};
use std::net::TcpListener;
use std::process::Stdio;

use control::health::State;
use control::status::ProgramHealth::Healthy;
use control::status::ServiceDescription;
use lab::dev::Machine;

use super::health::{AILING, await_health, cluster_with, count, tell};
use crate::harness::{TestCluster, await_value, machine};
use crate::operating::Companion;

const PING: &str = r"--health 'tcp:7,send=PING\n,expect=PONG'";
const STRICT: &str = "--on-unhealthy restart --health-retries 1 --health-start-period 0";

/// `reader` serves one client, and so no check. The check of `caller` needs a server outside, and soon gives up.
fn is_waited_out(outage: impl FnOnce(&TestCluster)) {
    let cluster = cluster_with(&format!("reader {AILING}\ncaller -- sleep 600"));
    let outside = Machine::Clients.address();
    let _server = cluster.among_clients(|| TcpListener::bind((outside, 7001)).unwrap());
    let client = cluster.connect("reader", 7);
    assert_eq!(count(&client), 1);

    let call = "import socket, sys; socket.create_connection((sys.argv[1], 7001), 0.4)";
    outage(&cluster);
    cluster.ok(&format!("update reader {STRICT} {PING}"));
    cluster.ok(&format!(
        "update caller {STRICT} --health-timeout 1m --health-cmd \"python3 -Sc '{call}' {outside}\""
    ));
    for name in ["reader", "caller"] {
        let log = await_value(|| cluster.ok(&format!("logs {name}")), |log| log.contains("restarted"));
        assert!(log.contains("is not restarted while") && !log.contains("it is restarted"), "{name}: {log}");
    }
    // On a busy machine, so brief a check could really fail.
    cluster.ok("update caller --on-unhealthy report");
    cluster.lab.heal_all().unwrap();
    assert_eq!(count(&client), 2);
    drop(client);
    for name in ["reader", "caller"] {
        await_health(&cluster, name, Healthy);
        assert_eq!(cluster.status(name).restarts, 0, "{name}");
    }
}

#[test]
fn a_program_that_waits_for_a_peer_outlasts_an_outage_of_the_gateways() {
    is_waited_out(|cluster| drop(cluster.ok("dev fault isolate gateways")));
}

#[test]
fn a_program_that_waits_for_a_peer_outlasts_an_outage_beyond_the_gateways() {
    let gateways = [1, 2].map(|number| Machine::Gateway(number).into());
    is_waited_out(|cluster| cluster.lab.partition(&[Machine::Clients.into()], &gateways).unwrap());
}

#[test]
fn a_program_that_waits_for_a_peer_outlasts_the_loss_of_that_ones_gateway() {
    is_waited_out(|cluster| {
        cluster.lab.partition(&[Machine::Clients.into()], &[Machine::Gateway(2).into()]).unwrap();
        cluster.ok("dev fault isolate g1");
    });
}

#[test]
fn a_failing_program_is_restarted_if_its_clients_still_have_a_way_to_it() {
    let cluster = cluster_with(&format!("kv {AILING} threads"));
    let client = cluster.connect("kv", 7);
    cluster.ok("dev fault kill g1");
    cluster.await_route_via(&[2]);
    // Its backups must relay.
    let primary = machine(cluster.await_state("kv", State::Protected).primary.unwrap());
    cluster.lab.partition(&[primary.into()], &[Machine::Gateway(2).into()]).unwrap();
    assert_eq!(count(&client), 1);
    cluster.ok("update kv --health-cmd 'test ! -e /tmp/ill' --on-unhealthy restart");
    await_health(&cluster, "kv", Healthy);
    cluster.ok("exec kv -- touch /tmp/ill");
    await_value(|| cluster.status("kv").restarts, |restarts| *restarts > 0);
}

#[test]
fn ports_of_exec_are_not_the_programs_and_no_process_outlives_its_check() {
    let cluster = cluster_with(
        "worker -- sleep 600
         checked --health-interval 200ms --health-timeout 1s \\
             --health-cmd \"setsid -fw sh -c 'echo >>/tmp/checks; exec sleep 999'\" -- sleep 600",
    );
    let listen = "import signal, socket; it = socket.create_server((\"\", 8)); print(); signal.pause()";
    let mut command = cluster.command(&format!("exec worker -- python3 -Suc '{listen}'"));
    let mut command = Companion(command.stdout(Stdio::piped()).spawn().unwrap());
    BufReader::new(command.0.stdout.as_mut().unwrap()).lines().next().unwrap().unwrap();
    let describe = || serde_json::from_str::<ServiceDescription>(&cluster.ok("status worker --json"));
    let ports = await_value(|| describe().unwrap().ports, Option::is_some);

    let number = |line| cluster.ok(&format!("exec checked -- sh -c '{line}; true'")).trim().parse().unwrap();
    await_value(|| number("cat /tmp/checks | wc -l"), |checks: &u32| *checks >= 4);
    // The last check's may still be dying.
    assert_eq!((ports, number("pgrep -c -x -f sleep.999").max(2)), (Some(Vec::new()), 2));
}

#[test]
fn a_server_that_exec_starts_again_stands_in_at_the_programs_port() {
    let cluster = cluster_with(&format!("kv {AILING}"));
    let describe = || serde_json::from_str::<ServiceDescription>(&cluster.ok("status kv --json")).unwrap();
    let await_ports = |wanted: &[u16]| await_value(|| describe().ports, |it| it.as_deref() == Some(wanted));
    await_ports(&[7]);
    let _client = tell(&cluster, "kv", "deafen\n");
    await_ports(&[]);
    let _server = Companion(cluster.command("exec kv -- python3 -S /ailing").spawn().unwrap());
    assert_eq!(count(&cluster.connect("kv", 7)), 1);
    await_ports(&[7]);
}

#[test]
fn a_program_waits_for_its_server_though_it_polls_or_gives_up_at_once() {
    let cluster = cluster_with("idle -- sleep 600");
    let outside = Machine::Clients.address();
    let _server = cluster.among_clients(|| TcpListener::bind((outside, 7001)).unwrap());
    let programs = [
        ("polling", "it.send(bytes(1))"),
        (
            "hasty",
            "it.close(); it = socket.socket(); it.settimeout(0.05); it.connect_ex((host, 7002)); it.close()",
        ),
    ];
    for (name, step) in programs {
        let program = format!(
            "import socket, time\nhost = '{outside}'\nit = socket.create_connection((host, 7001))\n\
             print('connected')\nwhile True: {step}; time.sleep(0.2)\n"
        );
        std::fs::write(cluster.scratch(name), program).unwrap();
        cluster.ok(&format!("run {name} --copy {name}:/app -- python3 -Su /app"));
        await_value(|| cluster.ok(&format!("logs {name}")), |log| log.contains("connected"));
    }
    let gateways = [1, 2].map(|number| Machine::Gateway(number).into());
    cluster.lab.partition(&[Machine::Clients.into()], &gateways).unwrap();
    for (name, _) in programs {
        cluster.ok(&format!("update {name} {STRICT} {PING}"));
    }
    let logs = programs.map(|(name, _)| {
        await_value(|| cluster.ok(&format!("logs {name}")), |log| log.contains("restarted"))
    });
    assert!(logs.iter().all(|log| !log.contains("it is restarted")), "{logs:?}");
}
