//! Secrets and copies that change under a running program.

use std::fs;

use super::{three_nodes, through_a_failover};
use crate::harness::{TestCluster, await_value};

/// Says what its files have at its start, and at each signal. It has written a file, so the rule of updates applies.
const SERVER: &str = "
import signal
def show(): print('has', open('/etc/app/key').read(), open('/etc/app/conf').read(), flush=True)
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGHUP])
open('/tmp/data', 'w').close()
while True: show(); signal.sigwait([signal.SIGHUP])
";
const SAID: [&str; 5] = ["sesame1 c1", "sesame2 c1", "sesame2 c2", "sesame2 c1", "sesame3 c1"];

fn write(cluster: &TestCluster, name: &str, text: &str) {
    fs::write(cluster.scratch(name), text).unwrap();
}

/// Waits until the program has said just this, and so has been neither restarted nor told twice.
#[track_caller]
fn assert_has_had(cluster: &TestCluster, name: &str, expected: &[&str]) {
    let said = || {
        Vec::from_iter(
            cluster
                .ok(&format!("logs {name}"))
                .lines()
                .filter_map(|it| Some(it.strip_prefix("has ")?.to_owned())),
        )
    };
    assert_eq!(await_value(said, |said| said.len() >= expected.len()), expected);
    assert_eq!(cluster.ok(&format!("exec {name} -- cat /proc/2/comm")), "python3\n");
}

#[test]
fn a_secret_and_a_copy_change_with_one_signal_and_no_restart_and_only_where_the_rule_lets_them() {
    let cluster = three_nodes();
    for (name, text) in [("server", SERVER), ("conf", "c1"), ("key", "sesame1")] {
        write(&cluster, name, text);
    }
    let line = "web --secret tls:/etc/app/key --copy conf:/etc/app/conf --copy server:/server --reload HUP -- /usr/bin/python3 /server";
    cluster.refused(&format!("run {line}"), "there is no secret tls");
    cluster.ok("secret set tls key");
    cluster.ok(&format!("run {line}"));
    assert_has_had(&cluster, "web", &SAID[..1]);

    write(&cluster, "key", "sesame2");
    through_a_failover(&cluster, "web", "secret set tls key --healthy-for 1ms");
    assert_has_had(&cluster, "web", &SAID[..2]);
    write(&cluster, "fleet", &cluster.ok("spec"));
    assert_eq!(cluster.ok("apply -f fleet"), "0 started, 1 unchanged\n");
    for command in ["spec --show-env", "secret ls --json", "status web --json", "events"] {
        assert!(!cluster.ok(command).contains("sesame"), "{command}");
    }
    cluster.refused("secret rm tls", "is used by web");

    write(&cluster, "conf", "c2");
    cluster.refused("apply -f fleet", "takes --release /etc/app/conf");
    cluster.ok("apply -f fleet --release /etc/app/conf --healthy-for 1ms");
    assert_has_had(&cluster, "web", &SAID[..3]);
    cluster.ok("update web --undo");
    assert_has_had(&cluster, "web", &SAID[..4]);
    cluster.refused("update web --copy /usr/bin/true:/etc/app/conf", "--allow-restart");
    // This one passes its rehearsal, and would have killed the program.
    cluster.refused("update web --copy conf:/etc/app/conf --reload USR1", "does not handle SIGUSR1");
    cluster.ok("exec web -- sh -c 'printf own > /etc/app/key'");
    write(&cluster, "key", "sesame3");
    cluster.refused("secret set tls key", "the program has written it");
    cluster.ok("secret set tls key --overwrite /etc/app/key --healthy-for 1ms");
    assert_has_had(&cluster, "web", &SAID);
}
