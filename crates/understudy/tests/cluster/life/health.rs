//! Whether programs are found healthy, with checks and without.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;

use control::health::State;
use control::status::ProgramHealth::{self, Healthy, Unhealthy};

use super::{three_nodes, with_a_failover};
use crate::harness::{TestCluster, await_value};

pub const AILING: &str = "--copy ailing:/ailing -- python3 -S /ailing";

pub fn cluster_with(lines: &str) -> TestCluster {
    let cluster = three_nodes();
    fs::write(cluster.scratch("ailing"), include_str!("../../../../../tests/programs/ailing.py")).unwrap();
    fs::write(cluster.scratch("fleet"), lines).unwrap();
    cluster.ok("apply -f fleet");
    cluster
}

pub fn tell(cluster: &TestCluster, name: &str, text: &str) -> TcpStream {
    let mut client = cluster.connect(name, 7);
    client.write_all(text.as_bytes()).unwrap();
    client
}

pub fn count(mut client: &TcpStream) -> u32 {
    client.write_all(b"\n").unwrap();
    BufReader::new(client).lines().next().unwrap().unwrap().parse().unwrap()
}

/// Gives the reason.
#[track_caller]
pub fn await_health(cluster: &TestCluster, name: &str, health: ProgramHealth) -> String {
    await_value(|| cluster.status(name), |it| it.health == health).health_reason.unwrap_or_default()
}

#[test]
fn with_no_setting_only_programs_that_fail_their_clients_are_unhealthy() {
    let threaded = ["idle", "polling", "deadlocked"].map(|name| format!("{name} {AILING} threads\n"));
    let single = ["flooding", "sipping", "occupied", "deaf", "looping --cpus 0.1"]
        .map(|it| format!("{it} {AILING}\n"));
    let others = "batch -- sleep 600\ncrashing --restart always --label sort=bad -- sleep 2\n";
    let cluster = cluster_with(&(threaded.concat() + &single.concat() + others));
    let upload = format!("sip\n{}", "x".repeat(20_000));
    // The sound ones come first, and so have waited longest when the others are judged.
    let _clients = [
        ("idle", "\n"),
        ("polling", "wait\n"),
        ("polling", "wait\n"),
        ("flooding", "flood\nunread\n"),
        ("flooding", "\n"),
        ("sipping", &upload),
        ("sipping", "\n"),
        ("occupied", "\n"),
        ("occupied", "\n"),
        ("deaf", "deafen\n"),
        ("looping", "loop\n"),
        ("looping", "\n"),
        ("deadlocked", "deadlock\n"),
    ]
    .map(|(name, text)| tell(&cluster, name, text));

    for (name, reason) in [
        ("crashing", "keeps restarting"),
        ("deaf", "has stopped listening at port 7"),
        ("looping", "leaves requests unread"),
        ("deadlocked", "is deadlocked"),
    ] {
        assert!(await_health(&cluster, name, Unhealthy).starts_with(reason), "{name}");
        await_value(|| cluster.ok(&format!("events {name}")), |events| events.contains(reason));
    }
    for name in ["idle", "polling", "flooding", "sipping", "occupied", "batch"] {
        await_health(&cluster, name, Healthy);
        assert!(!cluster.ok(&format!("logs {name}")).contains("unhealthy"), "{name}");
    }
    for command in ["status -l sort=bad", "top -l sort=bad"] {
        assert!(!await_value(|| cluster.ok(command), |table| table.contains("unhealthy")).contains("batch"));
    }

    with_a_failover(&cluster, "deadlocked", |kill| kill());
    await_health(&cluster, "deadlocked", Unhealthy);
    assert_eq!(count(&cluster.connect("deadlocked", 7)), 1);
    await_health(&cluster, "deadlocked", Healthy);
}

#[test]
fn checks_follow_the_program_and_only_its_own_failure_restarts_it() {
    const BRISK: &str = "--health-interval 200ms --health-retries 2";
    let cluster = cluster_with(&format!(
        "web {BRISK} --health http:80/ok --copy ailing:/srv/ok -w /srv -- python3 -m http.server 80
         job {BRISK} --health-timeout 1s --health-cmd 'cat /tmp/ok' --copy ailing:/tmp/ok -- sleep 600
         kv {BRISK} --health 'tcp:7,send=PING\\n,expect=PONG' --health-timeout 2s --health-start-period 1m \\
            --on-unhealthy restart {AILING} threads"
    ));
    ["web", "job", "kv"].into_iter().for_each(|name| drop(await_health(&cluster, name, Healthy)));
    cluster.ok("exec web -- rm /srv/ok");
    cluster.ok("exec job -- sh -c 'mkfifo /tmp/new; mv /tmp/new /tmp/ok'");
    // A stopped program answers no check.
    cluster.ok("kill -s STOP kv");
    assert!(await_health(&cluster, "web", Unhealthy).contains("status 404"));
    assert!(await_health(&cluster, "job", Unhealthy).contains("did not end in time"));
    await_value(|| cluster.ok("exec job -- sh -c 'pgrep -c -x cat; true'"), |count| count == "1\n");
    cluster.ok("exec web -- touch /srv/ok");
    cluster.ok("update job --health-cmd 'exit 0'");
    await_value(|| cluster.status("kv").restarts, |restarts| *restarts > 0);
    cluster.ok("update kv --health-retries 5");
    ["web", "job", "kv"].into_iter().for_each(|name| drop(await_health(&cluster, name, Healthy)));

    let client = cluster.connect("kv", 7);
    assert_eq!(count(&client), 1);
    with_a_failover(&cluster, "kv", |kill| kill());
    let backups =
        Vec::from_iter(cluster.await_state("kv", State::Protected).backups.iter().map(|it| it.to_string()));
    cluster.ok(&format!("dev fault pause {}", backups.join(" ")));
    (&client).write_all(b"held").unwrap();
    assert_eq!(cluster.await_state("kv", State::Holding).health, ProgramHealth::Unknown);
    cluster.ok(&format!("dev fault resume {}", backups.join(" ")));
    await_health(&cluster, "kv", Healthy);
    assert_eq!(count(&client), 2);
}
