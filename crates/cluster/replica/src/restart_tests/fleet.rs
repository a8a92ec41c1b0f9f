//! Groups in a cluster of hundreds of gateways.

use super::*;

const SECOND: Duration = Duration::from_secs(1);

fn in_a_fleet(size: usize) -> Group {
    let fleet = Vec::from_iter((0..300).map(|number| format!("g{number}").parse().unwrap()));
    let disk = disk_with(&[membership(1, 1, &Vec::from_iter(0..size), &[])]);
    let mut group = Group { fleet, ..Group::default() }.start_from(vec![disk; size]);
    group.work(10);
    group
}

impl Group {
    fn witnesses(&self) -> Vec<GatewayId> {
        self.replicas[0].as_ref().unwrap().local.membership().gateways.clone()
    }

    fn reboot_beside_the_dead(&mut self, index: usize) {
        self.reboot(&[index]);
        for dead in Vec::from_iter((0..self.replicas.len()).filter(|it| self.replicas[*it].is_none())) {
            self.replicas
                .iter_mut()
                .flatten()
                .for_each(|it| it.handle(self.now, Input::Suspected(node(dead))));
        }
        self.wait(3 * SECOND);
    }

    fn hear_from(&mut self, from: GatewayId, body: InboundBody) {
        let Input::Gateway { message, .. } = witness(from, Term(0), None, Record::default()) else {
            unreachable!()
        };
        self.replicas[0]
            .as_mut()
            .unwrap()
            .handle(self.now, Input::Gateway { from, message: Inbound { body, ..message } });
        self.wait(SECOND / 100);
    }
}

#[test]
fn a_group_enrols_a_few_spares_and_those_that_it_uses_and_speaks_to_no_other() {
    let mut group = in_a_fleet(3);
    let spares = group.witnesses();
    assert_eq!(spares.len(), 8);
    let others = Vec::from_iter(group.fleet.iter().copied().filter(|it| !spares.contains(it)));
    group.hear_from(others[0], InboundBody::Claim(Vec::new()));
    assert_eq!(group.witnesses(), spares);
    others[..100].iter().for_each(|it| group.hear_from(*it, InboundBody::Ask));
    assert_eq!(group.witnesses().len(), 108);

    group.spoken_to.clear();
    group.wait(20 * SECOND);
    group.work(10);
    assert_eq!(Vec::from_iter(group.spoken_to.clone()), group.witnesses());
}

#[test]
fn a_reboot_after_the_loss_of_a_rack_needs_no_gateway_of_that_rack() {
    for (size, lost) in [(3, 2..3), (5, 3..5)] {
        let mut group = in_a_fleet(size);
        let spares = group.witnesses();
        group.dead_gateways = group.fleet.iter().copied().filter(|it| !spares[3..].contains(it)).collect();
        lost.for_each(|index| group.cut_power(index));
        group.work(100);
        assert_eq!(group.witnesses(), spares[3..]);
        group.reboot_beside_the_dead(1);
        assert!(group.is_serving());

        group.dead_gateways.clear();
        group.wait(SECOND);
        assert_eq!(group.witnesses(), spares);
    }
}

#[test]
fn a_long_repair_costs_the_gateways_few_calls_and_one_that_dies_meanwhile_is_still_dropped() {
    // Answering ones are called by the roll. Dead ones are also asked in vain to record that the voter is away.
    for (are_dead, most_each) in [(false, 20), (true, 110)] {
        let mut group = in_a_fleet(3);
        let spares = group.witnesses();
        group.dead_gateways = if are_dead { spares.clone() } else { Vec::new() };
        group.cut_power(2);
        group.work(10);
        group.wait(10 * SECOND);
        group.messages_to_gateways = 0;
        group.wait(30 * SECOND);
        let each = group.messages_to_gateways / spares.len();
        assert!(each <= most_each, "each got {each} messages in 30 s");

        group.dead_gateways = vec![spares[0]];
        group.wait(6 * SECOND);
        assert_eq!(group.witnesses(), spares[1..]);
    }
}

#[test]
fn a_group_that_hears_none_of_its_witnesses_drops_none() {
    let mut group = in_a_fleet(3);
    let spares = group.witnesses();
    group.dead_gateways = spares.clone();
    group.cut_power(2);
    group.work(100);
    assert_eq!(group.witnesses(), spares);
    group.reboot_beside_the_dead(1);
    assert_eq!(group.replicas[0].as_ref().unwrap().status().awaited_witnesses, spares);
}

#[test]
fn gateways_that_welcome_calls_are_missed_as_soon_in_a_long_repair_as_at_its_start() {
    for tenths in 0..30 {
        let mut group = Group { welcomes_calls: true, ..in_a_fleet(3) };
        let spares = group.witnesses();
        group.cut_power(2);
        group.work(10);
        group.wait(20 * SECOND + tenths * SECOND / 10);
        group.dead_gateways = vec![spares[0]];
        group.wait(SECOND * 17 / 10);
        assert_eq!(group.witnesses(), spares[1..]);
    }
}
