//! Removals and maintenance that run out. Their records have lengths, which the controller counts from when it first
//! sees them, since a time of day means something only on the machine that chose it.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use model::{Intent, ProgramState};
use wire::{NodeId, ServiceId, Term};

use crate::fleet::{Fleet, Maintenance, Service};
use crate::health::Health;
use crate::time::Time;

/// Beyond its grace, a program that is being removed has this long to be killed, with a failover on the way.
pub const TIME_TO_KILL: Duration = Duration::from_secs(5);
/// And this much more while it has a primary, which may have lost etcd, and must then be relieved first.
const TIME_TO_RELIEVE: Duration = Duration::from_secs(10);

/// A record that changes is counted anew.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Subject {
    Removal(ServiceId, u64),
    /// The part of a removal in which one primary has had its majority. Each begins the grace anew.
    Grace(ServiceId, u64, Term),
    Maintenance(NodeId, Time, Option<Duration>),
}

#[derive(Debug, Default)]
pub struct Countdowns {
    passed: BTreeMap<Subject, Duration>,
    last_look: Option<Instant>,
}

impl Countdowns {
    pub(super) fn observe(&mut self, fleet: &Fleet, now: Instant) {
        let step = self.last_look.replace(now).map_or(Duration::ZERO, |last| now - last);
        let removals = fleet.services.values().filter(|it| it.history.remove_by.is_some());
        let removals = removals.filter(|it| it.intent.grace.is_zero() || !fleet.health(it).awaits_gateway());
        let removals = removals.flat_map(|it| {
            grace_of(it, &fleet.health(it)).into_iter().chain([Subject::Removal(it.id, it.intent.revision)])
        });
        let absences =
            fleet.maintained.iter().map(|(&node, it)| Subject::Maintenance(node, it.until, it.left));
        let count = |subject| (subject, self.passed.get(&subject).map_or(Duration::ZERO, |it| *it + step));
        self.passed = removals.chain(absences).map(count).collect();
    }

    pub(super) fn passed_of(&self, node: NodeId, Maintenance { until, left, .. }: Maintenance) -> Duration {
        self.passed.get(&Subject::Maintenance(node, until, left)).copied().unwrap_or_default()
    }

    /// Whether a service is being removed, and its clients have been told, or can't be. If its program had to be
    /// killed, the command gets time to see that, and removes it itself.
    pub fn may_go(&self, fleet: &Fleet, service: &Service) -> bool {
        let intent = service.intent;
        self.passed.get(&Subject::Removal(service.id, intent.revision)).is_some_and(|&passed| {
            let health = fleet.health(service);
            let extra = if health.followers().next().is_some() { TIME_TO_RELIEVE } else { Duration::ZERO };
            let has_had =
                |time: Duration, grace: Duration| time >= grace.saturating_add(TIME_TO_KILL + extra);
            if health.revision() >= intent.revision && health.killed_by() != Some(intent.revision) {
                true
            } else if intent.grace.is_zero() || matches!(health.program(), ProgramState::Exited(_)) {
                has_had(passed, intent.grace)
            } else {
                // Only its primary knows how much of the grace is left, so this is the most that there can be.
                let served = grace_of(service, &health).and_then(|it| self.passed.get(&it));
                served.is_some_and(|it| has_had(*it, intent.grace.saturating_mul(Intent::MOST_STRETCH)))
            }
        })
    }
}

/// A primary that has lost etcd is known only by its followers.
fn grace_of(service: &Service, health: &Health) -> Option<Subject> {
    let is_led =
        health.primary().is_none() && service.placement.members.is_majority(health.followers().count() + 1);
    (health.is_serving() || is_led)
        .then(|| Subject::Grace(service.id, service.intent.revision, health.term()))
}
