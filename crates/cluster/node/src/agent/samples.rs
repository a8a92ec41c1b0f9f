//! The recent past of this node's primaries, for the graphs of their pages and for placement.

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::time::Duration;

use control::overview::{Activity, Sample};
use control::time::Time;
use model::{Counters, ReplicaRole, ServiceId};
use parking_lot::Mutex;

use super::Agent;

const SAMPLE_EVERY: Duration = Duration::from_secs(5);
/// A quarter of an hour.
const KEPT: usize = 180;
/// A minute.
const SUSTAINED: usize = 12;

#[derive(Default)]
pub struct Samples(Mutex<BTreeMap<ServiceId, VecDeque<Sample>>>);

impl Samples {
    /// The median of the latest samples, so that a burst is no reason to move a service.
    pub fn millicores(&self, service: ServiceId) -> Option<u64> {
        let samples = self.0.lock();
        let mut latest = Vec::from_iter(
            samples.get(&service)?.iter().rev().take(SUSTAINED).map(|it| (it.activity.cores * 1e3) as u64),
        );
        latest.sort();
        (latest.len() == SUSTAINED).then(|| latest[SUSTAINED / 2])
    }

    pub fn of(&self, service: ServiceId) -> Vec<Sample> {
        self.0.lock().get(&service).into_iter().flatten().copied().collect()
    }
}

/// At each sample the node also compares its replicas' memory with what it has `offered`.
pub async fn keep(agent: &Agent, offered: u64) -> Infallible {
    let mut earlier = BTreeMap::<ServiceId, Counters>::new();
    loop {
        let look = move |node: &crate::Node| {
            node.review_memory(offered);
            Ok((node.reports(), node.usage_with_cpu()))
        };
        if let Ok((reports, usage)) = agent.ask(look).await {
            let (later, mut samples) = (BTreeMap::from_iter(usage.replicas), agent.samples.0.lock());
            samples.retain(|service, _| later.contains_key(service));
            for service in reports.iter().filter(|it| it.role == ReplicaRole::Primary).map(|it| it.service) {
                let both = earlier.get(&service).zip(later.get(&service));
                if let Some(activity) = both.and_then(|(earlier, later)| Activity::between(earlier, later)) {
                    let kept = samples.entry(service).or_default();
                    kept.push_back(Sample { time: Time::now(), activity });
                    kept.drain(..kept.len().saturating_sub(KEPT));
                }
            }
            earlier = later;
        }
        tokio::time::sleep(SAMPLE_EVERY).await;
    }
}
