//! What has happened, found by comparing the fleet with how it last looked.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};
use wire::{NodeId, ServiceId, Term};

use crate::fleet::{Fleet, NodeState, SpecDigest};
use crate::health::State;
use crate::status::{NodeStatus, ProgramHealth, ServiceStatus};
use crate::time::Time;

/// During a failover, and until its reports have all come, a service seems to hold.
const LONGEST_ELECTION_MS: u64 = 1500;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Event {
    pub time: Time,
    pub kind: Kind,
    /// The name of a service, a node or another daemon.
    pub subject: String,
    pub detail: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Kind {
    Created,
    Removed,
    Failover,
    Handover,
    Moving,
    Restarted,
    Throttled,
    /// Its program runs and does not work, and then works again.
    Unhealthy,
    Healthy,
    /// The scrub found copies that differed.
    Repaired,
    /// Its files are near their limit.
    #[serde(rename = "low-disk")]
    LowDisk,
    Forgotten,
    Updated,
    /// No gateway is up, and one is again.
    Unreachable,
    Reachable,
    #[serde(untagged)]
    Service(State),
    #[serde(untagged)]
    Node(NodeState),
}

impl fmt::Display for Kind {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        self.serialize(out)
    }
}

/// What was last seen and said.
pub struct EventTracker {
    services: BTreeMap<ServiceId, Seen>,
    nodes: BTreeMap<NodeId, NodeState>,
    /// How many replicas each draining node had at its fullest.
    drains: BTreeMap<NodeId, usize>,
}

struct Seen {
    created: Time,
    status: ServiceStatus,
    /// A state is announced at the second look that finds it: a handover passes through others for a moment.
    announced: State,
    state_since: Time,
    last_primary: Option<(NodeId, Term)>,
    /// Only a primary knows the count, so it dips at a failover.
    disk_warnings: u32,
    /// As last known.
    is_unhealthy: bool,
    spec: SpecDigest,
    run: u64,
}

impl EventTracker {
    /// How things are at first is no news.
    pub fn begin(fleet: &Fleet) -> Self {
        let mut tracker = Self { services: BTreeMap::new(), nodes: BTreeMap::new(), drains: BTreeMap::new() };
        tracker.observe(fleet, Time::default());
        tracker
    }

    /// Whether another look at the same fleet would find nothing.
    pub fn is_settled(&self) -> bool {
        self.services.values().all(|seen| seen.announced == seen.status.state)
    }

    pub fn drains(&self) -> &BTreeMap<NodeId, usize> {
        &self.drains
    }

    pub fn observe(&mut self, fleet: &Fleet, time: Time) -> Vec<Event> {
        let mut events = Vec::new();
        let mut tell =
            |subject: &str, kind, detail| events.push(Event { time, kind, subject: subject.into(), detail });

        for node in NodeStatus::all(fleet) {
            // A node that joins is on record a moment before it is alive.
            if self.nodes.insert(node.name, node.state).unwrap_or(NodeState::Down) != node.state {
                let detail = format!("rack {}, replicas: {}", node.rack, node.replicas);
                tell(node.name.as_str(), Kind::Node(node.state), detail);
            }
            if node.draining {
                let fullest = self.drains.entry(node.name).or_default();
                *fullest = node.replicas.max(*fullest);
            }
        }
        self.drains.retain(|node, _| fleet.draining.contains(node));
        for (node, _) in self.nodes.extract_if(.., |node, _| !fleet.nodes.contains_key(node)) {
            tell(node.as_str(), Kind::Forgotten, String::new());
        }

        for (id, service) in fleet.services.iter().filter(|(_, it)| it.predecessor().is_none()) {
            if !self.services.contains_key(id) {
                let is_same = |id: &_, seen: &mut Seen| {
                    (seen.status.name, seen.created) == (service.name, service.history.created)
                        && !fleet.services.contains_key(id)
                };
                let under_earlier_id = self.services.extract_if(.., is_same).next();
                self.services.extend(under_earlier_id.map(|(_, seen)| (*id, seen)));
            }
            let status = ServiceStatus::of(fleet, service);
            let mut tell = |kind, detail| tell(service.name.as_str(), kind, detail);
            let seen = self.services.entry(*id).or_insert_with(|| {
                tell(Kind::Created, format!("at {}, on {}", status.address, list(&status.members)));
                let (spec, run) = (service.spec.clone(), service.intent.run);
                Seen {
                    created: service.history.created,
                    announced: status.state,
                    state_since: time,
                    last_primary: None,
                    disk_warnings: 0,
                    is_unhealthy: false,
                    status: status.clone(),
                    spec,
                    run,
                }
            });
            let is_started_afresh = std::mem::replace(&mut seen.run, service.intent.run) < service.intent.run;
            if seen.spec != service.spec {
                seen.spec = service.spec.clone();
                tell(
                    Kind::Updated,
                    if is_started_afresh { "its program restarts" } else { "with no restart" }.to_owned(),
                );
            } else if is_started_afresh {
                tell(Kind::Restarted, "by an operator".to_owned());
            }
            seen.compare(status, time, fleet.health(service).was_handed_over(), tell);
        }
        for (_, seen) in self.services.extract_if(.., |id, _| !fleet.services.contains_key(id)) {
            tell(seen.status.name.as_str(), Kind::Removed, String::new());
        }
        events
    }
}

impl Seen {
    fn compare(
        &mut self,
        status: ServiceStatus,
        time: Time,
        handed_over: bool,
        mut tell: impl FnMut(Kind, String),
    ) {
        let before = std::mem::replace(&mut self.status, status);
        let now = &self.status;
        if now.members.iter().any(|node| !before.members.contains(node)) {
            let only_in = |one: &ServiceStatus, other: &ServiceStatus| {
                list(one.members.iter().filter(|node| !other.members.contains(node)))
            };
            tell(
                Kind::Moving,
                format!("a replica from {} to {}", only_in(&before, now), only_in(now, &before)),
            );
        }
        if let Some(primary) = now.primary
            && let Some((old, term)) = self.last_primary.replace((primary, now.term))
            && term < now.term
        {
            let kind = if handed_over { Kind::Handover } else { Kind::Failover };
            let change = if old == primary {
                format!("{primary} took over again")
            } else {
                format!("from {old} to {primary}")
            };
            let cause = now.left.map_or(String::new(), |flight| format!(": {flight}"));
            tell(kind, format!("{change}, term {}{cause}", now.term));
        }
        if now.state != before.state {
            self.state_since = time;
        }
        let may_be_election =
            now.state == State::Holding && time.0 < self.state_since.0 + LONGEST_ELECTION_MS;
        if now.state == before.state
            && !may_be_election
            && std::mem::replace(&mut self.announced, now.state) != now.state
        {
            let copies = || format!("on {}", list(now.primary.iter().chain(&now.backups)));
            tell(Kind::Service(now.state), now.reason.clone().unwrap_or_else(copies));
        }
        // An exit is an event already.
        match (now.health, self.is_unhealthy) {
            (ProgramHealth::Unhealthy, false) if now.state != State::Exited => {
                self.is_unhealthy = true;
                tell(Kind::Unhealthy, now.health_reason.clone().unwrap_or_default());
            }
            (ProgramHealth::Healthy, true) => {
                self.is_unhealthy = false;
                tell(Kind::Healthy, String::new());
            }
            _ => {}
        }
        // With no primary, nobody may know the count.
        if now.restarts > before.restarts && before.primary.is_some() {
            tell(Kind::Restarted, format!("restarts: {}", now.restarts));
        }
        for (node, count) in
            now.differences.iter().filter(|(node, it)| before.differences.get(node) < Some(it))
        {
            tell(Kind::Repaired, format!("the copy on {node} was wrong (differences found so far: {count})"));
        }
        if now.disk_warnings > self.disk_warnings {
            self.disk_warnings = now.disk_warnings;
            tell(
                Kind::LowDisk,
                "its files have passed 80% of --disk, and at 100% writes fail with ENOSPC".into(),
            );
        }
        if let (None, Some(why)) = (before.throttled, &now.throttled) {
            tell(Kind::Throttled, why.clone());
        }
    }
}

fn list<'a>(nodes: impl IntoIterator<Item = &'a NodeId>) -> String {
    Vec::from_iter(nodes.into_iter().map(NodeId::as_str)).join(", ")
}
