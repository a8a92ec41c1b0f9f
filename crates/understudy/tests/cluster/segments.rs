//! A 32-bit server whose threads have segments of `modify_ldt`, which its replicas' jails must allow.

use std::io::{Read, Write};

use control::health::State;

use crate::harness::{TestCluster, await_value};
use crate::moves::{Steady, crash_and_drain, four_nodes, prepare};

pub const SETTING: &str = "--sysctl kernel.modify_ldt=1";

/// Builds it, and gives the option that puts it at `/segmented`.
pub fn copy_of_server(cluster: &TestCluster) -> &'static str {
    prepare(cluster, "cc -m32 -O2 -pthread -o segmented $PROGRAMS/segmented.c");
    "--copy segmented:/segmented"
}

/// Each exchange has a new thread check its own segment, and the first thread's.
pub fn checking_client(cluster: &TestCluster, name: &str) -> Steady {
    let mut connection = cluster.connect(name, 7000);
    Steady::start(move |_| {
        let mut answer = [0];
        connection.write_all(b"?").and_then(|()| connection.read_exact(&mut answer)).unwrap();
        assert_eq!(&answer, b"y");
    })
}

#[test]
fn a_service_gets_local_segments_by_an_update_and_keeps_them_through_a_crash_and_a_drain() {
    let cluster = TestCluster::with(four_nodes());
    prepare(&cluster, "echo 'echo 1 > /proc/sys/kernel/modify_ldt; /segmented 7000; exec sleep 600' > start");
    cluster.ok(&format!("run old {} --copy start:/start -- sh /start", copy_of_server(&cluster)));
    // Root's own setting doesn't widen the jail.
    await_value(|| cluster.status("old").unsupported_calls.concat(), |it| it.contains("--allow-modify-ldt"));

    cluster.ok(&format!("update old --allow-restart {SETTING}"));
    let client = checking_client(&cluster, "old");
    cluster.await_state("old", State::Protected);
    crash_and_drain(&cluster, "old", || client.await_more());
    client.assert_unharmed();
}
