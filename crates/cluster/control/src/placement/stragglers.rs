//! A new service need not wait for one machine's slow copy of its system files or the program's, while others have theirs.

use wire::NodeId;

use super::Planner;
use crate::fleet::{Placement, Service};
use crate::health::Health;

fn awaits_files(report: &model::Report) -> bool {
    report.system_files_percent.is_some() || report.first_files == Some(model::FirstFiles::Coming)
}

/// The members that are still copying, if most have started and are not.
pub fn stragglers(service: &Service, health: &Health) -> Vec<NodeId> {
    let (members, is_copying) = (service.placement.members, |node| health.of(node).map(awaits_files));
    let are_most_done = members.are_most(|node| is_copying(node) == Some(false));
    members.into_iter().filter(|node| are_most_done && is_copying(*node) == Some(true)).collect()
}

impl Planner<'_> {
    /// `None` unless all of them can give way to nodes that are not copying too.
    pub fn place_without_stragglers(&self, service: &Service) -> Option<Placement> {
        let stragglers = stragglers(service, &self.fleet.health(service));
        let (members, reports) = (service.placement.members, &self.fleet.reports);
        let is_copying = |node| match members.contains(&node) {
            true => stragglers.contains(&node),
            false => reports.get(&node).is_some_and(|all| all.values().any(|it| awaits_files(&it.replica))),
        };
        let placement = self.place_anew(service, members, is_copying);
        (placement.members != members && !placement.members.into_iter().any(is_copying)).then_some(placement)
    }
}
