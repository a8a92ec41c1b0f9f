//! Three voters become five, and five three.

use super::*;

#[test]
fn a_group_never_has_four_voters_of_which_one_rack_could_take_half() {
    let mut disks = vec![disk_with(&[membership(1, 1, &[0, 1, 2], &[])]); 3];
    disks.resize(5, Saved::default());
    let mut group = Group::start(disks);
    let desired = Desired { generation: 2, members: (0..3).map(node).collect(), preferred_primary: None };
    group.replicas.iter_mut().flatten().for_each(|it| it.handle(group.now, Input::Desired(desired.clone())));
    group.wait(Duration::from_secs(3));
    let log = group.disks[0].entries.iter().filter_map(Entry::membership);
    let mut sizes = Vec::from_iter(log.map(|membership| membership.voters.len()));
    sizes.dedup();
    assert_eq!(sizes, [3, 5, 3]);
}

fn of_six_nodes() -> Group {
    let mut disks = vec![disk_with(&[membership(1, 1, &[0, 1, 2], &[])]); 3];
    disks.resize(6, Saved::default());
    let mut group = Group { copies_live_image: true, ..Group::start(disks) };
    group.cut_power(5);
    group
}

/// n3 and n4 are added, and n5 replaces n1.
fn voters_after_a_while(group: &mut Group) -> BTreeSet<NodeId> {
    let desired =
        Desired { generation: 2, members: [0, 5, 2, 3, 4].map(node).into(), preferred_primary: None };
    group.replicas.iter_mut().flatten().for_each(|it| it.handle(group.now, Input::Desired(desired.clone())));
    group.wait(Duration::from_secs(3));
    let last = group.disks[0].entries.iter().rev().find_map(Entry::membership).unwrap();
    last.voters.iter().map(|it| it.node).collect()
}

#[test]
fn a_drain_during_growth_gives_no_seat_of_three_to_a_fourth_copy() {
    let mut group = of_six_nodes();
    assert_eq!(voters_after_a_while(&mut group), [0, 1, 2].map(node).into());
    group.restart_process(5);
    assert_eq!(voters_after_a_while(&mut group), [0, 2, 3, 4, 5].map(node).into());
}

#[test]
fn nor_does_a_drained_voter_that_falls_silent() {
    let mut group = of_six_nodes();
    group.cut_power(1);
    group.work(1);
    let voters = voters_after_a_while(&mut group);
    let is_fair = !voters.contains(&node(3)) && !voters.contains(&node(4));
    assert!(is_fair, "the voters are {voters:?}");
}

#[test]
fn a_drained_voter_gives_its_seat_to_its_own_successor_though_the_growth_cannot_end() {
    let mut group = of_six_nodes();
    group.cut_power(4);
    group.restart_process(5);
    assert_eq!(voters_after_a_while(&mut group), [0, 5, 2].map(node).into());
}
