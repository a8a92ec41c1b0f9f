//! Whether nodes may go away for a while and keep their seats, and when they have kept them for long enough.

use std::collections::BTreeSet;
use std::time::Duration;

use model::RecordState;
use wire::{NodeId, Role};

use super::Timers;
use crate::fleet::parts::{Part, Parts};
use crate::fleet::{Fleet, Maintenance, NodeState, Service};
use crate::time::Time;

/// How often what is left of a maintenance is written down. A new controller adds no more than this to it.
const BETWEEN_NOTES: Duration = Duration::from_secs(60);

/// Says what would stop if the machines of `nodes` went away, together with those in maintenance already.
pub fn check_maintenance(fleet: &Fleet, parts: &Parts, nodes: &BTreeSet<NodeId>) -> Result<(), String> {
    let away = BTreeSet::from_iter(nodes.iter().chain(fleet.maintained.keys()).copied());
    let advice = match Vec::from_iter(away.difference(nodes).map(NodeId::as_str)).join(", ") {
        others if others.is_empty() => "see `understudy status`".to_owned(),
        others => format!("in maintenance already: {others}"),
    };
    let is_concerned =
        |it: &&Service| it.state() == RecordState::Live && it.holders().any(|node| nodes.contains(&node));
    let mut concerned = fleet.services.values().filter(is_concerned);
    if let Some(service) = concerned.find(|it| !fleet.can_do_without(it, &away)) {
        return Err(format!("{} would have no majority of current copies ({advice})", service.name));
    }

    let is_on = |part: &Part, nodes: &BTreeSet<NodeId>| {
        nodes.iter().filter_map(|node| fleet.nodes.get(node)).any(|it| it.address.ip() == part.address.ip())
    };
    let needs = [
        (Role::Etcd, parts.of(Role::Etcd).count() / 2 + 1, "etcd would have no majority"),
        (Role::Gateway, 1, "no gateway would be left"),
    ];
    for (role, needed, loss) in needs {
        let left = parts.of(role).filter(|part| part.state == NodeState::Up && !is_on(part, &away));
        if let Some(part) = parts.of(role).find(|part| is_on(part, nodes))
            && left.count() < needed
        {
            return Err(format!("{} is on the same machine, and {loss} ({advice})", part.name));
        }
    }
    Ok(())
}

/// The maintenance that is over, and that which a further loss cuts short.
pub fn review_maintenance(fleet: &Fleet, timers: &Timers, now: Time) -> Vec<(NodeId, Option<Maintenance>)> {
    let has_lost_a_member = |service: &Service| {
        service.placement.members.into_iter().any(|node| {
            timers.is_gone(node)
                && !fleet.maintained.contains_key(&node)
                && !fleet.health(service).is_vouched_for(node)
        })
    };
    let is_further_loss = fleet.maintained.values().any(|it| !it.is_cut_short)
        && fleet.services.values().filter(|it| it.state() == RecordState::Live).any(has_lost_a_member);
    let review = |(&node, &maintenance): (&NodeId, &Maintenance)| {
        let passed = timers.countdowns.passed_of(node, maintenance);
        if maintenance.left.map_or(now >= maintenance.until, |left| passed >= left) {
            return Some((node, None));
        }
        let (left, is_cut_short) =
            (maintenance.left.map(|left| left - passed), maintenance.is_cut_short || is_further_loss);
        (is_cut_short != maintenance.is_cut_short || left.is_some() && passed >= BETWEEN_NOTES)
            .then_some((node, Some(Maintenance { left, is_cut_short, ..maintenance })))
    };
    fleet.maintained.iter().filter_map(review).collect()
}
