//! A service is the same machine to its program, wherever it runs.

use super::{three_nodes, with_a_failover};
use crate::harness::await_value;

#[test]
fn a_machines_identity_outlasts_a_failover_and_an_import_and_follows_an_update() {
    let cluster = three_nodes();
    let files = "/proc/sys/kernel/hostname /sys/class/net/eth0/address /proc/sys/kernel/msgmax /proc/sys/kernel/msgmni";
    let identity_of = |name: &str| cluster.ok(&format!("exec {name} -- cat {files}"));
    cluster.ok("run old --hostname Disp01.corp --mac-address 00:1a:2b:3c:4d:5e --sysctl kernel.msgmax=9000 -- sleep 600");
    cluster.ok("exec old -- sysctl -w kernel.msgmni=7");
    cluster.ok("exec old -- sysctl -w vm.swappiness=3");
    // A replica's jail must let it ask its host.
    cluster.ok(
        "exec old -- python3 -c 'import ctypes; exit(ctypes.CDLL(None).adjtimex(bytes(bytearray(208))) < 0)'",
    );
    with_a_failover(&cluster, "old", |kill| kill());
    await_value(|| cluster.ok("status old"), |status| status.contains("No effect    vm.swappiness=3"));
    cluster.ok("export old old.export");
    cluster.ok("import twin old.export");
    for name in ["old", "twin"] {
        assert_eq!(identity_of(name), "Disp01.corp\n00:1a:2b:3c:4d:5e\n9000\n7\n");
    }
    cluster.ok("update old --allow-restart --hostname Disp02.corp");
    assert_eq!(identity_of("old"), "Disp02.corp\n00:1a:2b:3c:4d:5e\n9000\n4096\n");
    assert_eq!(cluster.ok("exec old -- hostname --fqdn"), "Disp02.corp\n");
}
