//! A program that goes through a large mapped file is not held up by its faults.

use std::time::Duration;

use crate::excuses::in_time;
use crate::harness::TestCluster;
use crate::open_bugs::{on_one_primary, three_nodes};

/// The seconds that a Python program prints.
pub fn time_in_python(cluster: &TestCluster, program: &str) -> Duration {
    let printed = cluster.ok(&format!("exec box -- /usr/bin/python3 -BSc \"{program}\""));
    println!("it took {} s", printed.trim());
    Duration::from_secs_f64(printed.trim().parse().unwrap())
}

#[test]
fn a_scan_of_a_mapped_file_with_many_holes_ends_in_time() {
    let cluster = three_nodes();
    cluster.ok("run box -- sleep infinity");
    let scan = "import mmap, os, time; file = os.open('/tmp/table', os.O_CREAT | os.O_RDWR); \
                [os.posix_fallocate(file, page << 13, 4096) for page in range(60000)]; table = mmap.mmap(file, 0); \
                assert not any(table[::4096]); began = time.monotonic(); table[::4096]; print(time.monotonic() - began)";
    let judge = || in_time("a second scan", time_in_python(&cluster, scan), Duration::from_secs(30));
    assert_eq!(on_one_primary(&cluster, "box", judge), Ok(()));
}
