//! How long nodes and replicas have been as they are, which is all that the controller remembers.
//!
//! A new controller starts with none of it, and so does one that lost sight of etcd. Forgetting only
//! delays a move: no node is blamed for a time during which nobody could have heard from it.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use wire::{NodeId, ServiceId};

use crate::fleet::Fleet;

/// A node that was lost this many times or more waits the longest before it is trusted again.
const MAX_DOUBLINGS: u32 = 6;

#[derive(Clone, Copy, Debug)]
pub struct Timeouts {
    /// How long after a node is seen to be down its replicas are replaced. A node that is back
    /// sooner catches up by what changed, which costs far less than a copy.
    pub grace: Duration,
    /// How long a node must have been up before load is moved to it for balance alone. This doubles
    /// each time that the node is lost, so a rack that flaps is left alone.
    pub settle: Duration,
    /// How long a replica on a live node may be neither current nor receiving a copy.
    pub lag: Duration,
}

impl Default for Timeouts {
    fn default() -> Self {
        Self { grace: Duration::from_secs(8), settle: Duration::from_secs(30), lag: Duration::from_secs(45) }
    }
}

#[derive(Debug)]
pub struct Timers {
    timeouts: Timeouts,
    now: Instant,
    nodes: BTreeMap<NodeId, NodePeriod>,
    lagging_since: BTreeMap<(ServiceId, NodeId), Instant>,
}

/// A stretch of time in which a node's state has not changed.
#[derive(Debug)]
struct NodePeriod {
    alive: bool,
    draining: bool,
    since: Instant,
    losses: u32,
}

impl Timers {
    pub fn new(timeouts: Timeouts, now: Instant) -> Self {
        Self { timeouts, now, nodes: BTreeMap::new(), lagging_since: BTreeMap::new() }
    }

    pub fn observe(&mut self, fleet: &Fleet, now: Instant) {
        self.now = now;
        for node in fleet.nodes.keys() {
            let (alive, draining) = (fleet.is_alive(*node), fleet.draining.contains(node));
            let period =
                self.nodes.entry(*node).or_insert(NodePeriod { alive, draining, since: now, losses: 0 });
            let lasted = now - period.since;
            if (period.alive, period.draining) != (alive, draining) {
                let losses = period.losses + u32::from(!period.alive && lasted >= self.timeouts.grace);
                *period = NodePeriod { alive, draining, since: now, losses };
            } else if alive && lasted >= self.timeouts.settle * (2 << MAX_DOUBLINGS) {
                period.losses = 0;
            }
        }

        let earlier = std::mem::take(&mut self.lagging_since);
        for service in fleet.services.values() {
            let health = fleet.health(service);
            for member in service.placement.members {
                let progressing =
                    health.member(member).is_some_and(|it| it.current || it.copied_percent.is_some());
                if (!progressing || health.has_disk_error(member))
                    && health.primary().is_some()
                    && fleet.is_alive(member)
                {
                    let replica = (service.id, member);
                    self.lagging_since.insert(replica, earlier.get(&replica).copied().unwrap_or(now));
                }
            }
        }
    }

    /// Whether it is time to give up on a service's replica on `node`.
    pub(super) fn is_lost(&self, service: ServiceId, node: NodeId) -> bool {
        let gone = |period: &NodePeriod| !period.alive && self.now - period.since >= self.timeouts.grace;
        let stuck = |since: &Instant| self.now - *since >= self.timeouts.lag;
        self.nodes.get(&node).is_some_and(gone) || self.lagging_since.get(&(service, node)).is_some_and(stuck)
    }

    pub(super) fn has_settled(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|period| {
            let doublings = period.losses.saturating_sub(1).min(MAX_DOUBLINGS);
            period.alive && self.now - period.since >= self.timeouts.settle * (1 << doublings)
        })
    }
}
