//! Programs that dirty far more than the link can carry are slowed, and harm nobody.

use control::health::State;
use lab::dev::{Layout, Machine};
use lab::load::Plan;

use crate::harness::{TestCluster, assert_unharmed, await_value, light_load};

const OFFENDERS: usize = 3;
/// An offender's 8 MiB, the allowance of 32 MiB, and as much again for the process and its buffers.
const MEMORY_OF_A_REPLICA: u64 = 72 << 20;

fn peak_memory(pid: u32) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    peak.trim().trim_end_matches(" kB").parse::<u64>().unwrap() << 10
}

#[test]
fn offenders_are_throttled_and_nothing_stalls_grows_or_fails_over() {
    let cluster = TestCluster::with(Layout { nodes: 3, link_mbit: Some(100), ..Layout::default() });
    let offenders: Vec<_> = (0..OFFENDERS).map(|number| format!("offender-{number}")).collect();
    let flags = "--heap 1M --dirty-rate 400M --dirty-pattern random --dirty-region 7M";
    let mut targets = vec![cluster.run_dispatch("neighbour", "", "--heap 1M")];
    targets.extend(offenders.iter().map(|name| cluster.run_dispatch(name, "", flags)));
    let terms = || cluster.services().iter().map(|service| service.term).collect::<Vec<_>>();
    let terms_before = terms();

    let load = cluster.load(&targets, Plan { rate: 20, connections: 2, ..light_load() });
    for name in &offenders {
        let blames_link = |why: &String| why.contains("link");
        await_value(|| cluster.status(name).throttled, |why| why.as_ref().is_some_and(blames_link));
    }
    assert!(cluster.ok("status").contains("throttled"));
    load.wait_for_answers(150).unwrap();
    await_value(|| cluster.status("neighbour").throttled, Option::is_none);
    assert_unharmed(load);

    assert_eq!(terms(), terms_before);
    for name in &offenders {
        cluster.await_state(name, State::Protected);
        for node in 1..=3 {
            let replica = cluster.lab.supervisor(Machine::Node(node), name.parse().unwrap()).unwrap();
            let peak = peak_memory(replica.as_raw_pid() as u32);
            assert!(peak < MEMORY_OF_A_REPLICA, "{name} on n{node} has held {peak} bytes");
        }
    }
}
