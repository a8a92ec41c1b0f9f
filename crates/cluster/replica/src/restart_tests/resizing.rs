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
    voters_when_placed_on(group, 2, &[0, 5, 2, 3, 4])
}

fn nodes(numbers: &[usize]) -> BTreeSet<NodeId> {
    numbers.iter().copied().map(node).collect()
}

fn voters_when_placed_on(group: &mut Group, generation: u64, members: &[usize]) -> BTreeSet<NodeId> {
    let members = members.iter().copied().map(node).collect();
    let desired = Desired { generation, members, preferred_primary: None };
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
fn a_drained_voter_that_falls_silent_gives_no_seat_of_three_to_a_fourth_copy() {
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

/// Only the controller knows racks, and it has vetted no mix of the old voters and the new.
#[test]
fn voters_that_work_give_up_their_seats_together() {
    for seats in [3, 5] {
        let (mut group, old, new) = with_two_to_replace(seats);
        assert_eq!(voters_when_placed_on(&mut group, 3, &new), nodes(&old));
        group.restart_process(seats + 1);
        assert_eq!(voters_when_placed_on(&mut group, 3, &new), nodes(&new));
        for membership in group.disks[0].entries.iter().filter_map(Entry::membership) {
            let voters = BTreeSet::from_iter(membership.voters.iter().map(|it| it.node));
            assert!(voters == nodes(&old) || voters == nodes(&new), "the voters were {voters:?}");
        }
    }
}

#[test]
fn a_lost_voters_seat_waits_for_no_second_newcomer() {
    let (mut group, _, new) = with_two_to_replace(5);
    group.cut_power(4);
    group.work(1);
    assert_eq!(voters_when_placed_on(&mut group, 3, &new), nodes(&[0, 1, 2, 3, 5]));
}

/// Also returns its voters, and a placement without the last two of them. The second newcomer is off.
fn with_two_to_replace(seats: usize) -> (Group, Vec<usize>, Vec<usize>) {
    let old = Vec::from_iter(0..seats);
    let mut disks = vec![disk_with(&[membership(1, 1, &old, &[])]); seats];
    disks.resize(seats + 2, Saved::default());
    let mut group =
        Group { copies_live_image: true, seats: Some(seats), ..Group::default() }.start_from(disks);
    group.cut_power(seats + 1);
    assert_eq!(voters_when_placed_on(&mut group, 2, &old), nodes(&old));
    (group, old, Vec::from_iter((0..seats - 2).chain(seats..seats + 2)))
}
