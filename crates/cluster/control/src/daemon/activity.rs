//! What the replicas are doing, worked out from the nodes' counters while somebody is looking.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use model::Counters;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};
use wire::{Credentials, NodeId, ServiceId};

use crate::overview::{Activities, Activity};
use crate::usages::Usages;

/// However many are looking, the nodes are asked no more often than this.
const SHORTEST_SPAN: Duration = Duration::from_secs(1);
/// Counts that are older than this say too little about the present.
const LONGEST_SPAN: Duration = Duration::from_secs(15);

pub struct Meter(Mutex<Readings>);

struct Readings {
    usages: Usages,
    taken_at: Option<Instant>,
    counters: BTreeMap<(NodeId, ServiceId), Counters>,
    activities: Activities,
}

impl Meter {
    pub fn new(credentials: Credentials) -> Self {
        let (taken_at, counters, activities) = Default::default();
        Self(Mutex::new(Readings { usages: Usages::new(credentials), taken_at, counters, activities }))
    }

    pub async fn activities(&self, agents: &[(NodeId, SocketAddr)]) -> Activities {
        let mut readings = self.0.lock().await;
        if readings.taken_at.is_none_or(|at| at.elapsed() > LONGEST_SPAN) {
            readings.take(agents).await;
            sleep(SHORTEST_SPAN).await;
        }
        if readings.taken_at.is_none_or(|at| at.elapsed() >= SHORTEST_SPAN) {
            readings.take(agents).await;
        }
        readings.activities.clone()
    }
}

impl Readings {
    async fn take(&mut self, agents: &[(NodeId, SocketAddr)]) {
        let usages = self.usages.read(agents).await;
        let earlier = std::mem::take(&mut self.counters);
        self.activities.clear();
        for (node, usage) in usages {
            for (service, counters) in usage.replicas {
                let key = (node, service);
                let activity = earlier.get(&key).and_then(|before| Activity::between(before, &counters));
                self.activities.extend(activity.map(|activity| (key, activity)));
                self.counters.insert(key, counters);
            }
        }
        self.taken_at = Some(Instant::now());
    }
}
