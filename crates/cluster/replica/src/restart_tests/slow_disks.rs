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

#[test]
fn a_replica_repeats_no_vote_from_its_disk_before_that_has_synced() {
    let mut group = Group::of_three();
    group.full = Some(1);
    group.restart_process(1);
    group.wait(Duration::from_secs(2));
    assert!(!group.replicas[1].as_ref().unwrap().is_vote_saved());
}

#[test]
fn a_disk_that_has_only_failed_says_so_in_its_first_hello() {
    let mut group = Group::of_three();
    group.restart_process(1);
    let replica = group.replicas[1].as_mut().unwrap();
    replica.handle(group.now, Input::DiskFails);
    assert!(replica.local.peer_state().cannot_save);
    group.wait(Duration::from_secs(1));
    assert!(!group.replicas[1].as_ref().unwrap().local.peer_state().cannot_save);
}

/// The primary keeps all of these entries, as it would for a backup that is catching up.
#[test]
fn a_disk_with_no_room_for_its_backlog_gets_the_image_instead() {
    let mut group = Group { is_in_memory: true, ..Group::default() }.start_from(vec![Saved::default(); 3]);
    group.replicas[0].as_mut().unwrap().create(group.now).unwrap();
    group.wait(Duration::from_secs(2));
    let primary = group.replicas[0].as_mut().unwrap();
    primary.local.config.limits.log = u64::MAX / 2;
    primary.handle(group.now, Input::DiskRoom(0));
    group.sync_times[0] = Duration::from_secs(10);
    for _ in 0..60 {
        let epoch =
            Epoch { payload: vec![7; 1 << 20], synced: false, is_reported: false, output: Vec::new() };
        group.replicas[0].as_mut().unwrap().propose(epoch);
        group.wait(Duration::from_millis(50));
    }
    group.sync_times[0] = Duration::ZERO;
    group.wait(Duration::from_secs(30));
    let primary = group.replicas[0].as_ref().unwrap();
    assert_eq!(primary.local.disk.written(), Some(primary.last().index));
    assert!(group.disks[0].entries.len() < 20, "it was given {} entries", group.disks[0].entries.len());
}
