//! How primaries and replicas leave a node that is drained, cordoned or in maintenance.

use wire::Role;

use super::*;
use crate::fleet::parts::{Part, Parts};
use crate::fleet::{Maintenance, NodeState};

const KEPT: Maintenance = Maintenance { until: Time(1000), left: None, is_cut_short: false };

impl World {
    fn primaries_on(&self, node: NodeId) -> usize {
        self.fleet.services.values().filter(|it| self.fleet.health(it).primary() == Some(node)).count()
    }

    /// A pass whose decisions no replica follows.
    fn pass_in_vain(&mut self, length: Duration) -> Placement {
        self.now += length;
        let decided = self.decide();
        self.fleet.services.extend(decided.into_iter().map(|it| (it.id, it)));
        self.decide();
        self.fleet.services[&ServiceId(0)].placement.clone()
    }

    fn may_maintain(&self, parts: &Parts, nodes: &[NodeId]) -> Result<(), String> {
        check_maintenance(&self.fleet, parts, &nodes.iter().copied().collect())
    }
}

#[test]
fn a_drain_hands_its_primaries_to_their_backups_one_at_a_time_and_copies_afterwards() {
    let mut world = World::new(12, 4).with_services(96);
    world.pass(60);
    world.copies_made = 0;
    world.fleet.draining.insert(node(1));
    for left in (1..=8).rev() {
        world.pass(1);
        let heirs = world
            .fleet
            .services
            .values()
            .filter(|it| it.is_held_by(node(1)) && it.placement.hand_to.is_some());
        assert_eq!((world.primaries_on(node(1)), heirs.count(), world.copies_made), (left, 1, 0));
    }
    world.pass(15);
    assert!(world.fleet.replicas_on(node(1)) == 0 && world.all_are_protected_in(3));
}

#[test]
fn a_handover_that_fails_holds_up_a_drain_only_briefly() {
    let mut world = World::new(6, 3).with_services(1);
    let members @ [primary, ..] = world.members();
    world.fleet.draining.insert(primary);
    let first = world.pass_in_vain(Duration::ZERO);
    assert!(*first.members == members && first.hand_to.is_some());
    assert_eq!(world.pass_in_vain(Timeouts::default().handover / 2), first);
    assert_eq!(world.pass_in_vain(Timeouts::default().handover / 2).leaving, [primary].into());
}

#[test]
fn a_primary_whose_backups_nodes_lack_the_cores_is_drained_to_the_newcomer() {
    let mut world = World::new(6, 3).with_services(1);
    let members @ [primary, ..] = world.members();
    members[1..].iter().for_each(|backup| world.fleet.nodes.get_mut(backup).unwrap().cores = 1);
    world.millicores.insert(ServiceId(0), 2000);
    world.obey();
    world.fleet.draining.insert(primary);
    assert!(world.pass_in_vain(Duration::ZERO).hand_to.is_some_and(|heir| !members.contains(&heir)));
}

#[test]
fn maintenance_tries_each_backup_in_turn() {
    let mut world = World::new(6, 3).with_services(1);
    let members @ [primary, ..] = world.members();
    world.fleet.maintained.insert(primary, KEPT);
    let tries = [(); 2].map(|()| world.pass_in_vain(Timeouts::default().handover).hand_to.unwrap());
    assert_eq!(BTreeSet::from(tries), members[1..].iter().copied().collect());
}

#[test]
fn a_rack_in_maintenance_leads_nothing_and_keeps_its_seats_until_its_time_is_over() {
    let mut world = World::new(12, 4).with_services(48);
    world.pass(60);
    world.copies_made = 0;
    let rack = [1, 5, 9].map(node);
    assert_eq!(world.may_maintain(&Parts::default(), &rack), Ok(()));
    world.fleet.maintained.extend(rack.map(|node| (node, KEPT)));
    world.pass(15);
    assert_eq!(rack.map(|node| world.primaries_on(node)), [0; 3]);
    world.set_rack("r1", false);
    world.pass(300);
    assert_eq!((world.copies_made, review_maintenance(&world.fleet, &world.timers, Time(999))), (0, vec![]));

    assert_eq!(review_maintenance(&world.fleet, &world.timers, KEPT.until), rack.map(|node| (node, None)));
    world.fleet.maintained.clear();
    world.pass(1);
    assert!(world.copies_made > 0);
}

#[test]
fn a_further_loss_has_the_seats_of_a_node_in_maintenance_repaired() {
    let mut world = World::new(6, 6).with_services(2);
    let away = world.members()[1];
    let other = world.fleet.services[&ServiceId(1)].placement.members[1];
    world.fleet.maintained.insert(away, KEPT);
    world.fleet.reports.retain(|node, _| ![away, other].contains(node));
    world.obey();
    world.decide();
    assert_eq!(review_maintenance(&world.fleet, &world.timers, Time(0)), []);
    world.now += Timeouts::default().grace;
    world.decide();
    let cut_short = Maintenance { is_cut_short: true, ..KEPT };
    assert_eq!(review_maintenance(&world.fleet, &world.timers, Time(0)), [(away, Some(cut_short))]);
    world.fleet.maintained.insert(away, cut_short);
    world.pass(1);
    assert!(!world.members().contains(&away));
}

#[test]
fn maintenance_is_refused_if_a_service_would_lose_its_majority() {
    let mut world = World::new(6, 3).with_services(1);
    let ([one, other, _], parts) = (world.members(), &Parts::default());
    assert!(world.may_maintain(parts, &[one, other]).unwrap_err().contains("s0 would have no majority"));
    world.fleet.maintained.insert(other, KEPT);
    assert!(world.may_maintain(parts, &[one]).unwrap_err().contains(&format!("already: {other}")));
    assert_eq!(world.may_maintain(parts, &[other]), Ok(()));

    world.fleet.maintained.clear();
    world.fleet.reports.get_mut(&other).unwrap().clear();
    assert!(world.may_maintain(parts, &[one]).is_err());
}

#[test]
fn maintenance_is_refused_if_it_would_stop_etcd_or_the_last_gateway() {
    let mut world = World::new(6, 3);
    let address = |number: usize| (Ipv4Addr::new(10, 0, 0, number as u8), 1).into();
    (1..=6).for_each(|number| world.fleet.nodes.get_mut(&node(number)).unwrap().address = address(number));
    let part = |(role, number): (Role, usize)| Part {
        name: format!("{role}-{number}"),
        role,
        address: address(number),
        state: NodeState::Up,
        alarms: Vec::new(),
        is_unready: false,
        rank: Default::default(),
        path: None,
        warnings: Vec::new(),
        knows_staging: None,
    };
    let places = [(Role::Etcd, 1), (Role::Etcd, 2), (Role::Etcd, 3), (Role::Gateway, 4), (Role::Gateway, 5)];
    let mut parts = Parts(places.map(part).into());
    assert_eq!(world.may_maintain(&parts, &[1, 4, 6].map(node)), Ok(()));
    assert!(world.may_maintain(&parts, &[4, 5].map(node)).unwrap_err().contains("no gateway"));
    parts.0[0].state = NodeState::Down;
    assert!(world.may_maintain(&parts, &[node(2)]).unwrap_err().contains("etcd would have no majority"));
    assert_eq!(world.may_maintain(&parts, &[1, 6].map(node)), Ok(()));
}

#[test]
fn a_cordoned_node_keeps_its_replicas_and_gets_no_more() {
    let mut world = World::new(4, 4).with_services(4);
    world.fleet.cordoned.insert(node(1));
    world = world.with_services(8);
    world.pass(120);
    assert_eq!((world.fleet.replicas_on(node(1)), world.primaries_on(node(1))), (3, 1));
    world.fleet.cordoned.clear();
    world.pass(60);
    assert!(world.fleet.replicas_on(node(1)) >= 8);
}

#[test]
fn maintenance_lasts_for_its_length_whatever_the_clock_says_and_whoever_counts() {
    let mut world = World::new(3, 3);
    let with = |seconds| Maintenance { left: Some(Duration::from_secs(seconds)), ..KEPT };
    world.fleet.maintained.insert(node(1), with(100));
    world.pass(60);
    assert_eq!(review_maintenance(&world.fleet, &world.timers, Time(u64::MAX)), []);
    world.pass(1);
    assert_eq!(review_maintenance(&world.fleet, &world.timers, Time(0)), [(node(1), Some(with(40)))]);

    world.fleet.maintained.insert(node(1), with(40));
    world.timers = Timers::new(Timeouts::default(), world.now);
    world.pass(41);
    assert_eq!(review_maintenance(&world.fleet, &world.timers, Time(0)), [(node(1), None)]);
}

#[test]
fn a_removal_that_is_never_confirmed_waits_for_its_grace_whatever_the_clock_says() {
    for remove_by in [Time(0), Time(u64::MAX)] {
        let mut world = World::new(3, 3).with_services(1);
        let mut service = world.fleet.services.values().next().unwrap().clone();
        (service.history.remove_by, service.intent.revision) = (Some(remove_by), 1);
        service.intent.grace = Duration::from_secs(60);
        world.fleet.services.insert(service.id, service.clone());
        world.pass(60 * u64::from(model::Intent::MOST_STRETCH) + 5);
        assert!(!world.timers.countdowns.may_go(&world.fleet, &service));
        world.pass(11);
        assert!(world.timers.countdowns.may_go(&world.fleet, &service));
    }
}

#[test]
fn a_removal_waits_for_as_long_as_its_service_holds_unless_it_is_forced() {
    for (grace, may_go) in [(1, false), (0, true)] {
        let mut world = World::new(3, 3).with_services(1);
        let mut service = world.fleet.services.values().next().unwrap().clone();
        (service.history.remove_by, service.intent.revision) = (Some(Time(0)), 1);
        service.intent.grace = Duration::from_secs(grace);
        world.fleet.services.insert(service.id, service.clone());
        world.fleet.reports.clear();
        for seconds in [0, 1000] {
            world.timers.observe(&world.fleet, world.now + Duration::from_secs(seconds));
        }
        assert_eq!(world.timers.countdowns.may_go(&world.fleet, &service), may_go);
    }
}
