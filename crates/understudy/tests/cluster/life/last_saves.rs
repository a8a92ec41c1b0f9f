//! Nothing but its own grace cuts a program's last save short, and the operator learns when that has.

use std::process::Command;
use std::time::Duration;

use lab::dev::{Layout, Machine};
use rustix::process::{Signal, kill_process};

use super::overlapping::SLOW_TO_END;
use super::{three_nodes, with_a_failover};
use crate::harness::{TestCluster, assert_went_well, await_value};

const HOUR_MS: i64 = 3_600_000;

fn await_line(cluster: &TestCluster, line: &str, times: usize) -> String {
    await_value(|| cluster.ok("logs app"), |log| log.matches(line).count() >= times)
}

fn with_movable_clocks() -> TestCluster {
    TestCluster::with(Layout { nodes: 3, instrumented: true, ..Layout::default() })
}

/// A command on a machine of its own, whose clock is wrong.
fn with_clock_error(cluster: &TestCluster, arguments: &str, millis: i64) -> Command {
    let (mut command, machine) = (cluster.command(arguments), Machine::Gateway(1));
    cluster.lab.give_movable_clock(machine, &mut command).unwrap();
    cluster.lab.set_clock_error(machine, millis).unwrap();
    command
}

#[test]
fn clocks_that_are_ahead_do_not_hurry_a_removal() {
    let cluster = with_movable_clocks();
    cluster.ok(&format!("run app -- sh -c '{SLOW_TO_END}'"));
    await_line(&cluster, "ready", 1);
    let backup = cluster.status("app").backups[0];
    let mut removal = with_clock_error(&cluster, "rm app --grace 30m", HOUR_MS).spawn().unwrap();
    await_line(&cluster, "got TERM", 1);
    [1, 2].into_iter().for_each(|it| cluster.lab.set_clock_error(Machine::Control(it), HOUR_MS).unwrap());

    // The controller has looked by the time that it has ended this.
    cluster.ok(&format!("maintain {backup} --for 2s"));
    await_value(|| cluster.fleet().maintained.len(), |count| *count == 0);
    cluster.ok("exec app -- true");
    cluster.command("exec app -- touch /tmp/go").output().unwrap();
    assert!(removal.wait().unwrap().success());
}

#[test]
fn a_daemon_that_exec_has_started_gets_the_signal_and_the_grace_and_a_running_command_delays_nothing() {
    let cluster = three_nodes();
    let daemon =
        "trap 'sleep 0.3; echo saved >> /tmp/saves; exit' TERM; touch /tmp/up; while :; do sleep 0.1; done";
    std::fs::write(cluster.scratch("daemon"), daemon).unwrap();
    let programs = [
        ("foreground", "-- sleep 600"),
        ("background", "--stop-cmd true -- sh -c 'sleep 600 &'"),
        ("staged", "--staged -- sleep 600"),
    ];
    for (name, program) in programs {
        cluster.ok(&format!("run {name} --copy daemon:/daemon {program}"));
        cluster.ok(&format!("exec {name} -- sh -c 'setsid sh /daemon > /dev/null 2>&1 &'"));
        let shell = "trap \"\" TERM; setsid sleep 600 > /dev/null 2>&1 &";
        cluster.ok(&format!("exec {name} -- sh -c '{shell}'"));
        let deaf = format!("exec {name} -- sh -c 'trap \"\" TERM; touch /tmp/open; sleep 600'");
        let mut deaf = cluster.command(&deaf).spawn().unwrap();
        cluster
            .ok(&format!("exec {name} -- sh -c 'until [ -e /tmp/up -a -e /tmp/open ]; do sleep 0.1; done'"));
        cluster.ok(&format!("restart {name} --grace 1m"));
        assert!(!cluster.status(name).last_stop_killed, "{name}");
        // What was only tried must not save over the data that has been moved in.
        let saves = cluster.ok(&format!("exec {name} -- sh -c 'touch /tmp/saves; cat /tmp/saves'"));
        assert_eq!(saves, if name == "staged" { "" } else { "saved\n" }, "{name}");
        deaf.wait().unwrap();
    }
}

#[test]
fn a_token_lasts_for_its_length_among_wrong_clocks() {
    let cluster = with_movable_clocks();
    let token = |options: &str, error| {
        assert_went_well(with_clock_error(&cluster, &format!("token {options}"), error).output().unwrap())
    };
    let (lasting, brief) = (token("viewer ann --ttl 30m", -HOUR_MS), token("viewer bob --ttl 1ms", HOUR_MS));
    cluster.lab.set_clock_error(Machine::Control(1), HOUR_MS).unwrap();
    cluster.lab.set_clock_error(Machine::Control(2), -HOUR_MS).unwrap();
    let [lasting, brief] = [(lasting, "ann"), (brief, "bob")].map(|(token, folder)| {
        cluster.among_clients(|| {
            cluster.command(&format!("join {} --out {folder}", token.trim())).output().unwrap()
        })
    });
    assert_went_well(lasting);
    assert!(String::from_utf8_lossy(&brief.stderr).contains("has expired"), "{brief:?}");
}

#[test]
fn a_stop_during_a_restart_for_health_sends_no_second_signal_even_after_a_failover() {
    let cluster = three_nodes();
    let health = "--health-cmd 'test ! -e /tmp/sick' --on-unhealthy restart";
    cluster.ok(&format!("run app {health} -- sh -c '{SLOW_TO_END}'"));
    await_value(|| cluster.status("app").health.to_string(), |health| health == "healthy");
    cluster.ok("exec app -- touch /tmp/sick");
    await_line(&cluster, "got TERM", 1);
    let mut stop = with_a_failover(&cluster, "app", |kill| {
        kill();
        cluster.command("stop app --grace 1h").spawn().unwrap()
    });
    let has_heard =
        |it: &control::fleet::Reports| it.values().all(|it| it.held.is_some_and(|it| it.revision == 1));
    await_value(|| cluster.fleet().reports.values().all(has_heard), |all| *all);
    cluster.command("exec app -- sh -c 'sleep 0.5; touch /tmp/go'").output().unwrap();
    assert!(stop.wait().unwrap().success());
    let log = cluster.ok("logs app");
    assert_eq!(log.matches("got TERM").count(), log.matches("ready\n").count(), "{log}");
}

#[test]
fn time_without_a_core_is_not_taken_from_the_grace() {
    let cluster = three_nodes();
    let program = "import signal, time; signal.pthread_sigmask(0, [15]); print('ready', flush=True); \
                   signal.sigwait([15]); end = time.process_time() + 1; \
                   all(sum(range(99999)) for _ in iter(lambda: time.process_time() < end, False))";
    cluster.ok(&format!("run app -- /usr/bin/python3 -c \"{program}\""));
    await_line(&cluster, "ready", 1);
    let processes = cluster.program_processes("app", cluster.status("app").primary.unwrap());
    let mut stop = cluster.command("stop app --grace 3s").spawn().unwrap();
    // It gets a fifth of a core.
    while stop.try_wait().unwrap().is_none() {
        for (signal, millis) in [(Signal::STOP, 80), (Signal::CONT, 20)] {
            processes.iter().for_each(|process| _ = kill_process(*process, signal));
            std::thread::sleep(Duration::from_millis(millis));
        }
    }
    assert_eq!(await_value(|| cluster.status("app").exit_status, Option::is_some), Some(0));
}

#[test]
fn a_command_that_ends_in_sigkill_finishes_and_fails_and_status_says_so() {
    let cluster = three_nodes();
    cluster.ok(&format!("run app --grace 200ms -- sh -c '{SLOW_TO_END}; rm /tmp/go'"));
    let kills = |arguments: &str, done: &str| {
        let output = cluster.command(arguments).output().unwrap();
        let [said, complaint] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
        assert!(
            !output.status.success() && said.contains(done) && complaint.contains("SIGKILL"),
            "{output:?}"
        );
    };
    let status_tells = || cluster.ok("status app").contains("SIGKILL");
    let commands = [
        ("restart app", "restarted"),
        ("update app --allow-restart -e A=b", "updated"),
        ("stop app", "stopped"),
    ];
    for (starts, (command, done)) in (1..).zip(commands) {
        await_line(&cluster, "ready", starts);
        kills(command, done);
    }
    cluster.ok("start app");
    with_a_failover(&cluster, "app", |kill| kill());
    assert!(status_tells());
    await_line(&cluster, "ready", 4);
    cluster.ok("exec app -- touch /tmp/go");
    cluster.ok("restart app --grace 1h");
    await_value(status_tells, |tells| !tells);
    await_line(&cluster, "ready", 5);
    kills("rm app", "removed");
}

#[test]
fn a_grace_is_saved_and_a_stop_that_went_wrong_ends_its_rollout() {
    let cluster = three_nodes();
    let write = |options: &str| {
        let lines = ["app", "next"]
            .map(|name| format!("{name} {options} --health none --stop-cmd false -- sleep 600\n"));
        std::fs::write(cluster.scratch("fleet"), lines.concat()).unwrap();
    };
    let intent_of = |name: &str| cluster.fleet().service_named(name.parse().unwrap()).unwrap().intent;
    write("");
    cluster.ok("apply -f fleet");
    cluster.ok("update app --grace 1h");
    cluster.ok("update app --grace 1s --label hurried=yes");
    assert!(cluster.ok("spec app").contains("--grace 1h"));
    write("-e A=b");
    cluster.refused(
        "apply -f fleet --allow-restart --healthy-for 0",
        "the --stop-cmd of app ended with status 1",
    );
    assert_eq!((intent_of("app").run, intent_of("app").grace), (1, Duration::from_secs(3600)));
    assert_eq!(intent_of("next").run, 0);
    assert!(cluster.ok("spec app").contains("--grace 1h"));
}
