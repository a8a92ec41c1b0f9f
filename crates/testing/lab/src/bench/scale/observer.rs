//! Looks at the fleet every two seconds: what `status` says and how soon, and the nodes' own counts of what they copied.

use std::collections::BTreeMap;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use control::client::Cluster;
use control::fleet::{Members, Scope};
use control::health::State;
use control::status::ServiceStatus;
use control::usages::Usages;
use tokio::time::{MissedTickBehavior, interval};
use wire::{NodeId, Role, ServiceId, ServiceName};

use super::unix_seconds;
use crate::bench::fleet::Fleet;
use crate::dev::Machine;

const EVERY: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, Default)]
pub struct Sample {
    pub unix_seconds: f64,
    pub status_ms: f64,
    pub unprotected: usize,
    /// These count from the start.
    pub new_primaries: u64,
    pub failovers: u64,
    pub moves: u64,
    pub copied_bytes: u64,
}

pub struct Observer {
    stop: Arc<AtomicBool>,
    thread: JoinHandle<Result<Vec<Sample>>>,
}

impl Observer {
    pub fn start(fleet: &Fleet) -> Result<Self> {
        let (cluster, network) = (Cluster::open(fleet.home())?, fleet.network(Machine::Clients)?);
        let (usages, mut status) = (Usages::new(fleet.home().credentials(Role::Admin)?), fleet.command());
        status.args(["status", "--json"]);
        let stop = Arc::new(AtomicBool::new(false));
        let stopped = stop.clone();
        let thread = thread::spawn(move || network.block_on(observe(&cluster, usages, status, &stopped)));
        Ok(Self { stop, thread })
    }

    pub fn finish(self) -> Result<Vec<Sample>> {
        self.stop.store(true, Ordering::Relaxed);
        self.thread.join().ok().context("the observer failed")?
    }
}

async fn observe(
    cluster: &Cluster,
    mut usages: Usages,
    mut status: Command,
    stop: &AtomicBool,
) -> Result<Vec<Sample>> {
    let nodes = cluster.fleet(Scope::All).await?.nodes;
    let agents: Vec<_> = nodes.iter().map(|(name, node)| (*name, node.agent)).collect();
    let (mut tracker, mut samples, mut ticks) = (Tracker::default(), Vec::new(), interval(EVERY));
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    while !stop.load(Ordering::Relaxed) {
        ticks.tick().await;
        let asked = Instant::now();
        let answer = status.output()?.stdout;
        (tracker.sample.unix_seconds, tracker.sample.status_ms) =
            (unix_seconds(), asked.elapsed().as_secs_f64() * 1e3);
        // If it failed, the plot has a gap.
        let Ok(services) = serde_json::from_slice::<Vec<_>>(&answer) else { continue };
        tracker.note_services(&services);
        for (node, usage) in usages.read(&agents).await {
            for (service, counters) in usage.replicas {
                tracker.note_counters((node, service), [counters.copied_bytes, counters.failovers]);
            }
        }
        samples.push(tracker.sample);
    }
    Ok(samples)
}

#[derive(Default)]
struct Tracker {
    sample: Sample,
    members: BTreeMap<ServiceName, Members>,
    primaries: BTreeMap<ServiceName, NodeId>,
    counters: BTreeMap<(NodeId, ServiceId), [u64; 2]>,
}

impl Tracker {
    fn note_services(&mut self, services: &[ServiceStatus]) {
        self.sample.unprotected = services.iter().filter(|service| service.state != State::Protected).count();
        for &ServiceStatus { name, members, primary, .. } in services {
            let before = self.members.insert(name, members).unwrap_or(members);
            self.sample.moves += members.iter().filter(|member| !before.contains(member)).count() as u64;
            if let Some(primary) = primary {
                let before = self.primaries.insert(name, primary).unwrap_or(primary);
                self.sample.new_primaries += u64::from(before != primary);
            }
        }
    }

    /// A counter that has fallen belongs to a new process.
    fn note_counters(&mut self, replica: (NodeId, ServiceId), now: [u64; 2]) {
        let before = self.counters.insert(replica, now).unwrap_or_default();
        let growth = |index: usize| now[index].checked_sub(before[index]).unwrap_or(now[index]);
        self.sample.copied_bytes += growth(0);
        self.sample.failovers += growth(1);
    }
}
