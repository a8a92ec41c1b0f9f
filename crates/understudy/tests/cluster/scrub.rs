//! The scrub finds a change that missed an epoch, while nothing fails. Every other test shows that it raises no
//! false alarm: the harness looks for one.

use sabotage::Bug;

use crate::harness::{TestCluster, assert_unharmed, await_value, light_load};

#[track_caller]
fn assert_found_with_no_failover(bug: Bug, by_primary: bool) {
    let cluster = TestCluster::sabotaged(bug);
    let load = cluster.load(&[cluster.run_redis("kv", "")], light_load());
    let before = cluster.status("kv");
    let finder = if by_primary { before.primary.unwrap() } else { before.backups[0] };
    let after = await_value(|| cluster.status("kv"), |status| status.differences.contains_key(&finder));
    await_value(
        || cluster.ok("events kv"),
        |events| events.contains(&format!("the copy on {finder} was wrong")),
    );
    assert_eq!((after.term, after.state), (before.term, before.state));
    assert_unharmed(load);
}

#[test]
fn a_dirty_page_left_out_of_an_epoch_is_found_by_the_backups() {
    assert_found_with_no_failover(Bug::SkipDirtyPage, false);
}

#[test]
fn a_write_that_tracking_missed_is_found_by_the_primary() {
    assert_found_with_no_failover(Bug::MissWrite, true);
}
