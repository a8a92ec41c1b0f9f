//! A busy group loses its primary beside two disks whose syncs take seconds.

use std::ops::Range;

use super::*;

/// n1 reboots, and until it is seated the primary cuts an epoch in each tenth of a second. In some, all messages are
/// `lost`, so that its log is the longest. Gives the seconds until the group serves with n1.
fn seconds_to_seat(millis: [u64; 4], lost: Range<u64>) -> Option<u64> {
    let mut group = Group { sync_times: millis.map(Duration::from_millis), ..Group::with_gateway() };
    group.cut_power(1);
    group.restart_process(1);
    let is_seated = |group: &Group| {
        matches!(group.replicas[1].as_ref().unwrap().status().role, Role::Backup | Role::Primary)
    };
    let serves = |tenth: &u64| {
        group.lacks_links = lost.contains(tenth);
        if !is_seated(&group)
            && let Some(primary) = group.replicas.iter_mut().flatten().find(|it| it.next_epoch().is_some())
        {
            primary.propose(Epoch {
                payload: vec![7],
                synced: false,
                is_reported: false,
                output: Vec::new(),
            });
        }
        group.wait(Duration::from_millis(100));
        group.is_serving() && is_seated(&group)
    };
    (0..1500).find(serves).map(|tenths| tenths / 10)
}

#[test]
fn a_quick_disk_does_not_outbid_two_slow_ones_that_take_turns_at_saving() {
    let cases = [([3699, 53, 3988, 0], 0..17), ([3770, 78, 3224, 0], 0..29), ([3889, 2, 2989, 0], 0..27)];
    let seconds = cases.map(|(millis, lost)| seconds_to_seat(millis, lost));
    assert!(seconds.iter().all(|it| it.is_some_and(|it| it < 60)), "{seconds:?}");
}
