//! `understudy dump`.

#[path = "../sandbox/debugger.rs"]
mod debugger;

use control::health::State;

use crate::harness::{TestCluster, await_value};
use crate::moves::{four_nodes, prepare};

#[test]
fn a_living_process_is_dumped_and_a_crashs_core_outlasts_a_restart_and_its_machine() {
    let cluster = TestCluster::with(four_nodes());
    prepare(&cluster, "cc -g -pthread -o doomed $PROGRAMS/doomed.c");
    cluster.ok("run doomed --restart on-failure --copy doomed:/doomed -- /doomed 8 later");
    let await_starts =
        |count| await_value(|| cluster.ok("logs doomed"), |log| log.matches("ready").count() == count);
    let dump = |options: &str| {
        cluster.ok(&format!("dump doomed core {options}"));
        let shown = debugger::assert_core_shows_doomed(&cluster.scratch("doomed"), &cluster.scratch("core"));
        assert!(shown.contains("marks 11 22 33 0"), "{shown}");
        shown
    };
    await_starts(1);
    assert!(!dump("").contains("write_astray"));
    let (before, report) = (cluster.await_state("doomed", State::Protected), cluster.ok("dump doomed core"));
    let is_from_a_backup = before.backups.iter().any(|backup| report.contains(&format!("from {backup}")));
    assert!(is_from_a_backup || cluster.status("doomed").term > before.term, "{report}");
    cluster.refused("dump doomed core --crashed", "no core");
    cluster.refused("dump doomed core --pid 99", "no process 99");

    cluster.ok("kill doomed --signal USR1");
    await_starts(2);
    let primary = cluster.await_state("doomed", State::Protected).primary.unwrap();
    cluster.ok(&format!("dev fault kill {primary}"));
    assert!(dump("--crashed").contains("write_astray"));
}

#[test]
fn a_core_that_is_slow_to_write_is_cut_short_for_the_restart() {
    let cluster = TestCluster::with(four_nodes());
    prepare(&cluster, "cc -g -pthread -o doomed $PROGRAMS/doomed.c");
    cluster.ok("run doomed --copy doomed:/doomed -- /doomed 250 later");
    await_value(|| cluster.ok("logs doomed"), |log| log.contains("ready"));
    cluster.ok("update doomed --cpus 0.1");
    cluster.ok("kill doomed --signal USR1");
    let began = std::time::Instant::now();
    cluster.await_state("doomed", State::Exited);
    println!("it ended after {:?}", began.elapsed());
    cluster.ok("dump doomed core --crashed");
    let shown = debugger::assert_core_shows_doomed(&cluster.scratch("doomed"), &cluster.scratch("core"));
    let size = cluster.scratch("core").metadata().unwrap().len();
    assert!(shown.contains("write_astray") && size < 250 << 20, "it has {size} bytes: {shown}");
}
