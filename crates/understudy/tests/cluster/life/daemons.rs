//! The end of a program that has gone into the background.

use std::fs;
use std::io::Write;

use control::health::State;

use super::{three_nodes, with_a_failover};
use crate::harness::{TestCluster, await_value};

/// Goes into the background, and does what its first client says.
const DAEMON: &str = "
import os, socket, sys
door = socket.create_server(('', int(sys.argv[1])))
os.fork() and os._exit(0)
open('/tmp/%s.pid' % sys.argv[1], 'w').write('%d\\n' % os.getpid())
client = door.accept()[0]
exec(client.recv(200))
";
const CRASH: &str = "os.kill(os.getpid(), 11)";

/// Returns once each script has ended.
fn cluster_with(services: &[(&str, &str, &str)]) -> TestCluster {
    let cluster = three_nodes();
    fs::write(cluster.scratch("daemon"), DAEMON).unwrap();
    let line =
        |(name, options, script): &_| format!("{name} {options} --copy daemon:/daemon -- sh -c '{script}'\n");
    fs::write(cluster.scratch("fleet"), String::from_iter(services.iter().map(line))).unwrap();
    cluster.ok("apply -f fleet");
    services.iter().for_each(|(name, ..)| await_end(&cluster, name, "2"));
    cluster
}

fn await_end(cluster: &TestCluster, name: &str, pid: &str) {
    cluster.ok(&format!("exec {name} -- sh -c 'while kill -0 {pid}; do sleep 0.05; done'"));
}

fn tell(cluster: &TestCluster, name: &str, port: u16, order: &str) {
    cluster.connect(name, port).write_all(order.as_bytes()).unwrap();
}

#[test]
fn the_crash_of_the_daemon_that_listens_is_the_programs() {
    let cluster = cluster_with(&[
        ("alone", "--restart on-failure", "python3 /daemon 7"),
        ("beside", "", "sleep 600 & python3 /daemon 7"),
        ("two", "", "python3 /daemon 7; python3 /daemon 8"),
    ]);
    ["alone", "beside", "two"].into_iter().for_each(|name| tell(&cluster, name, 7, CRASH));
    await_value(|| cluster.ok("logs alone"), |log| log.contains("was killed by SIGSEGV, and restarts"));
    assert_eq!(cluster.await_state("beside", State::Exited).exit_status, Some(139));

    // Another server keeps its memory, and its success does not hide the crash.
    await_end(&cluster, "two", "$(cat /tmp/7.pid)");
    tell(&cluster, "two", 8, "pass");
    assert_eq!(cluster.await_state("two", State::Exited).exit_status, Some(139));
}

#[test]
fn a_pid_file_names_the_only_process_whose_end_matters() {
    let script = "sleep 600 & python3 /daemon 7; python3 /daemon 8";
    let cluster = cluster_with(&[("crashes", "", script), ("ends", "--pid-file /tmp/7.pid", script)]);
    assert_eq!(cluster.ok("update crashes --pid-file /tmp/7.pid"), "crashes is updated\n");
    with_a_failover(&cluster, "crashes", |kill| kill());
    tell(&cluster, "crashes", 7, CRASH);
    assert_eq!(cluster.await_state("crashes", State::Exited).exit_status, Some(139));

    tell(&cluster, "ends", 8, CRASH);
    await_end(&cluster, "ends", "$(cat /tmp/8.pid)");
    tell(&cluster, "ends", 7, "os.remove('/tmp/7.pid')");
    assert_eq!(cluster.await_state("ends", State::Exited).exit_status, Some(0));

    // One of these gets the id in the file that the last run has left.
    cluster
        .ok("update crashes --allow-restart -- sh -c 'for it in $(seq 30); do /bin/false; done; echo survived; sleep 600'");
    await_value(|| cluster.ok("logs crashes"), |log| log.contains("survived"));
}

#[test]
fn a_pid_file_that_a_killed_run_has_left_names_no_process_of_the_next() {
    let cluster = three_nodes();
    let script = "read old </pid && kill -0 $old && echo already running && exit 1; \
        trap \"echo stopped; exit\" TERM; echo $$ >/pid; echo serving; while true; do sleep 0.1; done";
    cluster.ok(&format!("run server --restart on-failure -- sh -c '{script}'"));
    await_value(|| cluster.ok("logs server"), |log| log.contains("serving"));
    cluster.ok("kill server");
    let log = await_value(
        || cluster.ok("logs server"),
        |log| log.contains("already running") || log.matches("serving").count() == 2,
    );
    assert!(!log.contains("already running"), "{log}");

    with_a_failover(&cluster, "server", |kill| kill());
    cluster.ok("stop server");
    assert!(cluster.ok("logs server").lines().any(|line| line == "stopped"));
}
