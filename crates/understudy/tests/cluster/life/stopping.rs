//! Which processes a stop tells, and with which signal.

use std::fs;
use std::process::Stdio;

use super::{three_nodes, with_a_failover};
use crate::harness::await_value;

/// Counts the signals that it gets in half a second, and says so before it saves.
const SERVER: &str = "
import signal, time
got = []
for number in signal.SIGTERM, signal.SIGUSR1: signal.signal(number, lambda number, _: got.append(number))
print('up', flush=True)
while not got: time.sleep(0.01)
time.sleep(0.5)
print('saving', flush=True)
open('/tmp/state', 'w').write(str(got))
";

#[test]
fn a_server_is_told_once_whatever_has_started_it() {
    let cluster = three_nodes();
    fs::write(cluster.scratch("server"), SERVER).unwrap();
    let cases = [
        ("quits", "", "trap 'exit 0' TERM; python3 /server & wait", "[15]"),
        ("passes", "", "trap 'kill $!; sleep 0.1; exit 1' TERM; python3 /server & wait", "[15]"),
        ("defers", "", "(trap : TERM; python3 /server; exit); exit", "[15]"),
        ("piped", "", "python3 /server | cat | cat", "[15]"),
        ("left", "", "(while kill -0 2; do sleep 0.05; done; exec python3 /server) | cat &", "[15]"),
        ("other", "--stop-signal USR1", "python3 /server; exit", "[10]"),
        (
            "named",
            "--pid-file /tmp/pid",
            "trap : TERM; sh -c 'echo $$ > /tmp/pid; exec python3 /server'; exit",
            "[15]",
        ),
    ];
    let lines = cases.map(|(name, options, script, _)| {
        fs::write(cluster.scratch(name), script).unwrap();
        format!("{name} {options} --copy server:/server --copy {name}:/start -- sh /start\n")
    });
    fs::write(cluster.scratch("fleet"), lines.concat()).unwrap();
    cluster.ok("apply -f fleet");
    for (name, .., signals) in cases {
        await_value(|| cluster.ok(&format!("logs {name}")), |log| log.contains("up\n"));
        // With such a grace, this ends only if no process is left waiting for it.
        cluster.ok(&format!("stop {name} --grace 1h"));
        cluster.ok(&format!("cp {name}:/tmp/state state"));
        assert_eq!(fs::read_to_string(cluster.scratch("state")).unwrap(), signals, "{name}");
        assert!(cluster.ok(&format!("logs {name}")).contains("saving\n"), "{name}");
    }
}

#[test]
fn a_paused_server_behind_a_shell_that_puts_off_its_trap_is_told_within_the_grace() {
    let cluster = three_nodes();
    fs::write(cluster.scratch("server"), SERVER).unwrap();
    cluster.ok("run app --copy server:/server -- sh -c 'trap : TERM; /usr/bin/python3 /server; exit'");
    await_value(|| cluster.ok("logs app"), |log| log.contains("up\n"));
    cluster.ok("exec app -- sh -c 'kill -STOP 3'");
    cluster.ok("stop app");
    cluster.ok("cp app:/tmp/state state");
    assert_eq!(fs::read_to_string(cluster.scratch("state")).unwrap(), "[15]");
}

#[test]
fn a_stop_command_runs_once_through_a_failover_and_the_signal_follows_whatever_becomes_of_it() {
    let cluster = three_nodes();
    fs::write(cluster.scratch("server"), SERVER).unwrap();
    let tell = "kill -USR1 2; while kill -0 2; do sleep 0.05; done";
    // Each with its grace, what the server then has got, and the warning.
    let cases = [
        (
            "outlives",
            format!("echo begun; until test -e /tmp/go; do sleep 0.05; done; {tell}; sleep 0.2; echo ended"),
            "1h",
            "[10]",
            "",
        ),
        ("hasty", "kill 2".into(), "1h", "[15]", ""),
        ("fails", "echo no; exit 3".into(), "1h", "[15]", "ended with status 3"),
        ("missing", "/no/such stop".into(), "1h", "[15]", "ended with status 127"),
        ("hangs", "sleep 1000".into(), "6s", "[15]", "took over half of the grace"),
    ];
    let lines = cases.each_ref().map(|(name, script, ..)| {
        format!("{name} --stop-cmd '{script}' --copy server:/server -- /usr/bin/python3 /server\n")
    });
    fs::write(cluster.scratch("fleet"), lines.concat()).unwrap();
    cluster.ok("apply -f fleet");
    let log = |name: &str| cluster.ok(&format!("logs {name}"));
    cases.iter().for_each(|(name, ..)| drop(await_value(|| log(name), |log| log.contains("up\n"))));
    let stops = cases.each_ref().map(|(name, _, grace, ..)| {
        let mut stop = cluster.command(&format!("stop {name} --grace {grace}"));
        stop.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap()
    });
    await_value(|| log("outlives"), |log| log.contains("begun\n"));
    with_a_failover(&cluster, "outlives", |kill| kill());
    cluster.ok("cp server outlives:/tmp/go");
    for ((name, _, _, signals, warning), stop) in cases.iter().zip(stops) {
        let output = stop.wait_with_output().unwrap();
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert!(
            output.status.success() == warning.is_empty() && stderr.contains(warning),
            "{name}: {stderr}"
        );
        assert_eq!(cluster.status(name).stop_command_failure.unwrap_or_default(), *warning, "{name}");
        cluster.ok(&format!("cp {name}:/tmp/state state"));
        assert_eq!(fs::read_to_string(cluster.scratch("state")).unwrap(), *signals, "{name}");
    }
    let log = log("outlives");
    assert_eq!(["begun\n", "ended\n"].map(|word| log.matches(word).count()), [1, 1], "{log}");
}
