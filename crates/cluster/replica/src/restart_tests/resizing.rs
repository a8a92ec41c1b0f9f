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

#[test]
fn a_drain_during_growth_gives_no_seat_of_three_to_a_fourth_copy() {
    let mut disks = vec![disk_with(&[membership(1, 1, &[0, 1, 2], &[])]); 3];
    disks.resize(6, Saved::default());
    let mut group = Group { copies_live_image: true, ..Group::start(disks) };
    let mut voters_with = |late: bool| {
        if late {
            group.restart_process(5)
        } else {
            group.cut_power(5)
        }
        let desired =
            Desired { generation: 2, members: [0, 2, 3, 4, 5].map(node).into(), preferred_primary: None };
        group
            .replicas
            .iter_mut()
            .flatten()
            .for_each(|it| it.handle(group.now, Input::Desired(desired.clone())));
        group.wait(Duration::from_secs(3));
        let last = group.disks[0].entries.iter().rev().find_map(Entry::membership).unwrap();
        BTreeSet::from_iter(last.voters.iter().map(|it| it.node))
    };
    assert_eq!(voters_with(false), [0, 1, 2].map(node).into());
    assert_eq!(voters_with(true), [0, 2, 3, 4, 5].map(node).into());
}
