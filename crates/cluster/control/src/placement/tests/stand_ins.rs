//! Repairs that begin on the word of a silent machine's peers.

use super::*;

impl World {
    pub fn silence(&mut self, rack: &str) {
        self.silent.extend(self.fleet.nodes.iter().filter(|(_, it)| it.rack == rack).map(|(id, _)| *id));
    }

    fn seats(&self) -> Vec<Vec<NodeId>> {
        self.fleet.services.values().map(|it| it.holders().collect()).collect()
    }

    fn silent_replicas(&self) -> usize {
        self.silent.iter().map(|node| self.fleet.replicas_on(*node)).sum()
    }
}

fn settled(nodes: usize, racks: usize, services: usize) -> World {
    let mut world = World::new(nodes, racks).with_services(services);
    world.pass(60);
    world.copies_made = 0;
    world
}

#[test]
fn a_silent_rack_is_made_good_in_one_wave_and_has_its_seats_back_if_it_returns() {
    let mut world = settled(64, 8, 512);
    let seats = world.seats();
    world.silence("r1");
    let lost = world.silent_replicas();
    world.pass(1);
    assert_eq!(world.copies_made, lost);
    world.pass(5);
    assert!(world.all_are_protected_in(3));
    assert_eq!(world.copies_made, lost, "the silent nodes look empty");

    world.silent.clear();
    world.pass(2);
    assert_eq!(world.seats(), seats);
}

#[test]
fn stand_ins_stay_once_the_grace_has_ended() {
    let mut world = settled(16, 4, 32);
    world.silence("r1");
    let lost = world.silent_replicas();
    world.pass(5);
    world.set_rack("r1", false);
    world.pass(Timeouts::default().grace.as_secs());
    assert_eq!((world.silent_replicas(), world.copies_made), (lost, lost));
    world.pass(2);
    assert_eq!(world.silent_replicas(), 0);
    assert!(world.fleet.services.values().all(|it| it.stand_in.is_none()));
}

#[test]
fn a_rack_that_keeps_falling_silent_gets_stand_ins_ever_more_seldom() {
    let mut world = settled(12, 4, 24);
    let mut flap = |calm| {
        world.pass(calm);
        world.copies_made = 0;
        world.silence("r1");
        world.pass(4);
        world.silent.clear();
        world.copies_made > 0
    };
    assert_eq!([0, 8, 40, 40, 300].map(&mut flap), [true, false, false, false, true]);
}

#[test]
fn a_stand_in_needs_a_rack_of_its_own_and_a_member_that_is_not_expected_back() {
    let copies = |racks, prepare: fn(&mut Fleet, NodeId)| {
        let mut world = settled(12, racks, 1);
        let member = world.members()[1];
        prepare(&mut world.fleet, member);
        world.silent.insert(member);
        world.pass(5);
        world.copies_made
    };
    let stop = |fleet: &mut Fleet, node| fleet.nodes.get_mut(&node).unwrap().is_stopping = true;
    let maintain = |fleet: &mut Fleet, node| {
        fleet.maintained.insert(
            node,
            crate::fleet::Maintenance { until: Time(u64::MAX), left: None, is_cut_short: false },
        );
    };
    assert_eq!(
        [copies(4, |_, _| ()), copies(3, |_, _| ()), copies(4, stop), copies(4, maintain)],
        [1, 0, 0, 0]
    );
}

#[test]
fn one_nodes_word_brings_no_stand_in() {
    let mut world = settled(4, 4, 1);
    let [_, backup, member] = world.members();
    world.silent.insert(member);
    world.obey();
    assert_eq!(world.decide().len(), 1);
    world.fleet.reports.get_mut(&backup).unwrap().values_mut().for_each(|it| it.absent.clear());
    assert_eq!(world.decide(), []);
}

#[test]
fn a_replica_that_returns_empty_does_not_get_its_seat_back() {
    let mut world = settled(4, 4, 1);
    let member = world.members()[2];
    world.silent.insert(member);
    world.pass(3);
    world.silent.clear();
    world.obey();
    let reports = world.fleet.reports.get_mut(&member).unwrap();
    reports.values_mut().for_each(|it| it.replica.program = model::ProgramState::Starting);
    let decided = world.decide().remove(0);
    assert!(!decided.is_held_by(member) && decided.stand_in.is_none());
}

#[test]
fn a_drain_waits_for_an_absent_node_that_is_its_only_place() {
    let mut world = settled(4, 4, 4);
    world.silent.insert(node(1));
    world.pass(2);
    assert_eq!(Planner::new(&world.fleet).check_drain(&[node(2)]), Ok(()));
    world.fleet.draining.insert(node(2));
    world.pass(2);
    world.silent.clear();
    world.pass(10);
    assert!(world.fleet.replicas_on(node(2)) == 0 && world.all_are_protected_in(3));
}
