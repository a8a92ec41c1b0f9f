//! A voter whose disk doesn't keep up is away, whatever its role and the service's durability.

use super::*;

const SECOND: Duration = Duration::from_secs(1);

/// Led by n0, with two witnesses.
fn with_two_gateways(is_in_memory: bool) -> Group {
    let fleet = ["g1", "g2"].map(|name| name.parse().unwrap()).to_vec();
    let mut group = Group { fleet, is_in_memory, ..Group::default() }.start_from(vec![Saved::default(); 3]);
    group.replicas[0].as_mut().unwrap().create(group.now).unwrap();
    group.wait(2 * SECOND);
    group.work(10);
    group
}

fn on_record_as_away(group: &Group) -> Vec<NodeId> {
    let latest = group.disks[1].entries.iter().rfind(|entry| entry.voters().is_some());
    latest.and_then(Entry::absence).map_or_else(Vec::new, |(away, _)| away)
}

#[test]
fn a_disk_that_has_stopped_goes_on_record_though_the_service_falls_idle() {
    for full in [0, 2] {
        let mut group = Group { full: Some(full), ..with_two_gateways(false) };
        group.work(1);
        group.wait(SECOND * 8 / 5);
        assert_eq!(on_record_as_away(&group), [node(full)]);
    }
}

#[test]
fn a_slow_disk_is_on_record_until_it_has_caught_up() {
    for slow in [0, 2] {
        let mut group = with_two_gateways(false);
        group.sync_times[slow] = 2 * SECOND;
        group.work(100);
        assert_eq!(on_record_as_away(&group), [node(slow)]);
        group.wait(20 * SECOND);
        let entries = group.disks[1].entries.len();
        group.wait(20 * SECOND);
        assert_eq!((on_record_as_away(&group), group.disks[1].entries.len()), (vec![], entries));
    }
}

#[test]
fn a_reboot_beside_a_full_disk_needs_no_gateway_that_has_long_been_dead() {
    for (is_in_memory, full) in [(false, 0), (false, 1), (true, 0), (true, 1)] {
        let mut group = with_two_gateways(is_in_memory);
        (group.full, group.dead_gateways) = (Some(full), group.fleet[1..].to_vec());
        group.work(1);
        group.replicas[full].as_mut().unwrap().handle(group.now, Input::DiskFails);
        group.wait(5 * SECOND);
        let primary = group.replicas[0].as_ref().unwrap();
        assert_eq!(primary.status().dropped_witnesses, group.dead_gateways, "n{full}, {is_in_memory}");
        group.reboot(&[2]);
        group.wait(10 * SECOND);
        // In memory, only their author has the last epochs for sure, and its disk must save the new term.
        assert!(group.is_serving() || is_in_memory && full == 0, "n{full}: {:?}", group.holding(0));
    }
}

#[test]
fn a_full_disk_stays_on_record_while_another_stalls_and_the_witnesses_are_still_awaited() {
    for full in [0, 2] {
        let mut group = Group { full: Some(full), ..with_two_gateways(false) };
        group.work(60);
        group.sync_times[2 - full] = 20 * SECOND;
        for _ in 0..100 {
            group.work(1);
            assert!(on_record_as_away(&group).contains(&node(full)), "n{full}");
        }

        (group.full, group.sync_times, group.dead_gateways) = (None, Default::default(), group.fleet.clone());
        group.syncs.clear();
        group.reboot(&[0, 1, 2]);
        assert!(matches!(group.holding(1), Some(Holding::AwaitingWitnesses(_))), "{:?}", group.holding(1));
    }
}

#[test]
fn a_service_in_memory_waits_for_no_membership_when_its_disks_fill_beside_a_dead_gateway() {
    let mut group = with_two_gateways(true);
    (group.sync_times, group.dead_gateways) = ([1000 * SECOND; 4], group.fleet[1..].to_vec());
    group.replicas.iter_mut().flatten().for_each(|it| it.handle(group.now, Input::DiskFails));
    group.work(200);
    assert_eq!(group.replicas[0].as_ref().unwrap().uncommitted_bytes(), 0);
}
