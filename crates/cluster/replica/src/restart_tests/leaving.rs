//! Machines that stop in order, with durability `memory`.

use super::*;

fn in_memory() -> Group {
    let mut group = Group { is_in_memory: true, ..Group::default() }.start_from(vec![Saved::default(); 3]);
    group.replicas[0].as_mut().unwrap().create(group.now).unwrap();
    group.wait(Duration::from_secs(2));
    group.work(10);
    group
}

fn leave(group: &mut Group, index: usize) -> bool {
    group.replicas[index].as_mut().unwrap().handle(group.now, Input::Leave);
    group.wait(Duration::ZERO);
    group.replicas[index].as_ref().unwrap().status().has_left
}

#[test]
fn a_primary_that_has_left_with_no_successor_rallies_the_others_when_it_is_back() {
    for machines in [&[0, 1][..], &[0, 1, 2]] {
        let mut group = in_memory();
        group.lacks_links = true;
        assert!(machines.iter().all(|index| leave(&mut group, *index)) && !group.has_primary());
        group.reboot(machines);
        group.lacks_links = false;
        group.reboot(machines);
        assert!(group.is_serving());

        group.work(10);
        group.reboot(&[0, 1, 2]);
        assert_eq!(group.holding(0), Some(Holding::MemoryLost));
    }
}

#[test]
fn a_primary_has_not_left_until_its_disk_has_all_and_a_shorter_log_does_not_count() {
    let mut group = in_memory();
    (group.lacks_links, group.full) = (true, Some(0));
    assert!(!leave(&mut group, 0));
    group.disks.iter_mut().for_each(|disk| drop(disk.entries.pop()));
    (group.lacks_links, group.full) = (false, None);
    group.reboot(&[0, 1, 2]);
    assert_eq!(group.holding(0), Some(Holding::MemoryLost));
}

#[test]
fn its_word_counts_for_nothing_once_the_others_have_gone_on() {
    let mut group = in_memory();
    assert!(leave(&mut group, 0));
    group.cut_power(0);
    group.wait(Duration::from_secs(2));
    group.work(10);
    group.reboot(&[0, 1, 2]);
    assert_eq!(group.holding(0), Some(Holding::MemoryLost));
}
