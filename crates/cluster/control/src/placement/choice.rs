//! The best node for a replica: one that is not known to fail, in a rack of its own, with a kept copy, lightly loaded, and among the right partners.
//!
//! Any two nodes that share a service stop it by failing together. But a node's failovers and rebuilds should fall on
//! many others. So it takes new partners until it has [`PARTNERS`], and then keeps to those: its services gather in
//! a few sets of three nodes, its copysets.

use wire::NodeId;

use super::load::Load;
use super::{MOST_REPLICAS, Need, Planner};

/// Two for each of eight copysets.
const PARTNERS: usize = 16;
/// What a further one counts as, in replicas. More leaves nodes uneven, and evening them out makes new partners too.
const FURTHER_PARTNER: i32 = 2;

/// So many bytes of copies that a node has yet to receive count as one more replica.
const BYTES_FOR_A_REPLICA: u64 = 512 << 20;

/// What it counts as, in replicas, that the copy would be slow to arrive: behind others, or on a node that is short of
/// cores. A lost rack is protected again only when the busiest receiver is done.
fn cost_of_copy(load: &Load, need: Need) -> i32 {
    let own = if load.is_hot() || load.node.is_slow { need.demand.copied } else { 0 };
    (load.incoming.saturating_add(own) / BYTES_FOR_A_REPLICA).min(MOST_REPLICAS as u64) as i32
}

fn has_enough_partners(load: &Load) -> bool {
    load.partners().len() >= PARTNERS
}

/// What it counts as, in replicas, that two nodes get one more service in common.
fn cost_of_pair(one: &Load, other: &Load) -> i32 {
    match (one.shared_with(&[other.id]), has_enough_partners(one) || has_enough_partners(other)) {
        (0, true) => FURTHER_PARTNER,
        (_, true) => 0,
        (shared, false) => shared,
    }
}

impl Planner<'_> {
    pub(super) fn choose(&self, need: Need, allowed: impl Fn(&Load) -> bool) -> Option<NodeId> {
        self.searches.set(self.searches.get() + 1);
        let beside = Vec::from_iter(need.beside.iter().filter_map(|node| self.loads.get(node)));
        let rack_mates = |load: &Load| beside.iter().filter(|it| it.rack == load.rack).count();
        let first = |load: &Load| (load.is_doubted, rack_mates(load), !load.keeps(need.service));
        let weight = |load: &Load| load.replicas + cost_of_copy(load, need);
        let rank = |load: &Load| {
            let pairs: i32 = beside.iter().map(|it| cost_of_pair(it, load)).sum();
            let merit = (first(load), weight(load) + pairs, load.shared_with(need.beside), load.memory);
            ((merit, load.lot(need.service)), load.id)
        };
        let is_possible = |load: &Load| allowed(load) && load.obstacle(need).is_none();
        let partners = beside.iter().flat_map(|it| it.partners()).filter_map(|node| self.loads.get(node));
        let mut best = partners.filter(|load| is_possible(load)).map(rank).min();

        // This is the controller's inner loop, and most nodes lose even if all else about them is at its best.
        let least_pairs = FURTHER_PARTNER * beside.iter().filter(|it| has_enough_partners(it)).count() as i32;
        for load in self.loads.values() {
            let at_best = (first(load), weight(load) + least_pairs, 0, load.memory);
            let loses = |((merit, lot), _): &((_, u64), _)| {
                at_best.cmp(merit).then_with(|| load.lot(need.service).cmp(lot)).is_gt()
            };
            if !best.as_ref().is_some_and(loses) && is_possible(load) {
                best = best.into_iter().chain([rank(load)]).min();
            }
        }
        best.map(|(_, node)| node)
    }
}
