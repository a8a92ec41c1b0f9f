//! Looks at the fleet every two seconds: the control plane's picture, and the nodes' own counts of what they copied.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result};
use control::client::Cluster;
use control::fleet::{COPIES, Fleet, Scope};
use control::health::State;
use tokio::time::{MissedTickBehavior, interval, timeout};
use wire::{NodeId, ServiceId};

use super::unix_seconds;
use crate::dev::{Lab, Machine};

const EVERY: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, Default)]
pub struct Sample {
    pub unix_seconds: f64,
    pub unprotected: usize,
    /// These three count from the start.
    pub new_primaries: u64,
    pub moves: u64,
    pub copied_bytes: u64,
}

pub struct Observer {
    stop: Arc<AtomicBool>,
    thread: JoinHandle<Result<Vec<Sample>>>,
}

impl Observer {
    pub fn start(lab: &Lab) -> Result<Self> {
        let (cluster, network) = (Cluster::open(lab.home())?, lab.network(Machine::Clients)?);
        let stop = Arc::new(AtomicBool::new(false));
        let stopped = stop.clone();
        let thread = thread::spawn(move || network.block_on(async { Ok(observe(&cluster, &stopped).await) }));
        Ok(Self { stop, thread })
    }

    pub fn finish(self) -> Result<Vec<Sample>> {
        self.stop.store(true, Ordering::Relaxed);
        self.thread.join().ok().context("the observer failed")?
    }
}

async fn observe(cluster: &Cluster, stop: &AtomicBool) -> Vec<Sample> {
    let (mut tracker, mut samples, mut ticks) = (Tracker::default(), Vec::new(), interval(EVERY));
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    while !stop.load(Ordering::Relaxed) {
        ticks.tick().await;
        // While etcd elects a leader there is no picture, and the plot has a gap.
        let Ok(Ok(fleet)) = timeout(EVERY, cluster.fleet(Scope::All)).await else { continue };
        tracker.note_fleet(&fleet);
        for (node, usage) in cluster.usages(&fleet).await {
            for (service, counters) in usage.replicas {
                tracker.note_copied((node, service), counters.copied_bytes);
            }
        }
        samples.push(tracker.sample);
    }
    samples
}

#[derive(Default)]
struct Tracker {
    sample: Sample,
    members: BTreeMap<ServiceId, [NodeId; COPIES]>,
    primaries: BTreeMap<ServiceId, NodeId>,
    copied: BTreeMap<(NodeId, ServiceId), u64>,
}

impl Tracker {
    fn note_fleet(&mut self, fleet: &Fleet) {
        (self.sample.unix_seconds, self.sample.unprotected) = (unix_seconds(), 0);
        for service in fleet.services.values() {
            let (health, members) = (fleet.health(service), service.placement.members);
            self.sample.unprotected += usize::from(health.state(service.started) != State::Protected);
            let before = self.members.insert(service.id, members).unwrap_or(members);
            self.sample.moves += members.iter().filter(|member| !before.contains(member)).count() as u64;
            if let Some(primary) = health.primary() {
                let before = self.primaries.insert(service.id, primary).unwrap_or(primary);
                self.sample.new_primaries += u64::from(before != primary);
            }
        }
    }

    /// A counter that has fallen belongs to a new process.
    fn note_copied(&mut self, replica: (NodeId, ServiceId), bytes: u64) {
        let before = self.copied.insert(replica, bytes).unwrap_or(0);
        self.sample.copied_bytes += bytes.checked_sub(before).unwrap_or(bytes);
    }
}
