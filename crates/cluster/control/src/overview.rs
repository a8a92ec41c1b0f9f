//! What `top` and the web page show: the whole fleet, and how hard each service is working.

use std::collections::BTreeMap;

use model::Counters;
use serde::{Deserialize, Serialize};
use wire::{NodeId, ServiceId};

use crate::events::Event;
use crate::fleet::{Fleet, Service};
use crate::order::natural_order;
use crate::status::{NodeStatus, ServiceStatus};

#[derive(Debug, Serialize, Deserialize)]
pub struct Overview {
    pub nodes: Vec<NodeStatus>,
    pub services: Vec<ServiceOverview>,
    /// How many replicas each draining node had to move.
    pub drains: BTreeMap<NodeId, usize>,
    /// The latest, oldest first.
    pub events: Vec<Event>,
    pub parts: crate::fleet::parts::Parts,
    /// What is amiss with those, in words.
    pub troubles: Vec<String>,
    /// Whether the fleet could lose a rack, and that in words.
    pub headroom: Option<(bool, String)>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ServiceOverview {
    #[serde(flatten)]
    pub status: ServiceStatus,
    /// Set while a replica is being made or moved.
    pub copied_percent: Option<u8>,
    /// `None` if its primary is new, or has not answered.
    pub activity: Option<Activity>,
}

impl ServiceOverview {
    pub(crate) fn all(fleet: &Fleet, activities: &Activities) -> Vec<Self> {
        let overview = |service: &Service| {
            let (status, health) = (ServiceStatus::of(fleet, service), fleet.health(service));
            let is_copied_to =
                |node: &NodeId| health.member(*node).is_some_and(|it| it.copied_percent.is_some());
            let is_rebuilding = !status.leaving.is_empty() || status.members.iter().any(is_copied_to);
            let activity = status.primary.and_then(|primary| activities.get(&(primary, service.id)).copied());
            Self { status, copied_percent: is_rebuilding.then(|| fleet.copied_percent(service)), activity }
        };
        let mut all: Vec<_> = fleet.services.values().map(overview).collect();
        all.sort_by_cached_key(|service| natural_order(service.status.name.as_str()));
        all
    }
}

pub(crate) type Activities = BTreeMap<(NodeId, ServiceId), Activity>;

/// A primary's work over the last second or two.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Activity {
    pub packets_per_second: f64,
    pub epochs_per_second: f64,
    /// What goes to each backup.
    pub bytes_per_second: f64,
    /// How long clients have lately waited for their answers, in seconds. `None` if none has had one.
    #[serde(default)]
    pub wait_p50: Option<f64>,
    #[serde(default)]
    pub wait_p99: Option<f64>,
    /// What the slowest of them have mostly waited for.
    #[serde(default)]
    pub wait_cause: Option<model::Cause>,
    /// The age of the oldest request that has no answer yet.
    #[serde(default)]
    pub oldest: Option<f64>,
    /// How long output waited for its epoch to commit, in seconds. `None` if there was none.
    pub hold_p50: Option<f64>,
    pub hold_p99: Option<f64>,
    /// The share of the time for which cuts stopped the program.
    pub paused: f64,
    /// How many epochs the slowest backup is behind.
    pub lag: u64,
    /// The CPU time of the replica and its program, for each second.
    pub cores: f64,
    /// In bytes, at the end.
    pub memory: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Sample {
    pub time: crate::time::Time,
    #[serde(flatten)]
    pub activity: Activity,
}

impl Activity {
    pub fn between(earlier: &Counters, later: &Counters) -> Option<Self> {
        let seconds = later.age.checked_sub(earlier.age).filter(|span| !span.is_zero())?.as_secs_f64();
        let rate = |count: fn(&Counters) -> u64| count(later).saturating_sub(count(earlier)) as f64 / seconds;
        let hold = later.hold.since(&earlier.hold);
        let waits = later.waits.as_deref();
        let (recent, waiting) = (waits.and_then(|it| it.current()), waits.and_then(|it| it.waiting.as_ref()));
        let both = recent.map(|it| &it.slowest).into_iter().chain(waiting.map(|it| &it.oldest));
        Some(Self {
            wait_p50: recent.map(|it| it.p50.as_secs_f64()),
            wait_p99: recent.map(|it| it.p99.as_secs_f64()),
            wait_cause: both.max_by_key(|it| it.whole()).map(|it| it.main_cause()),
            oldest: waiting.map(|it| it.oldest.whole().as_secs_f64()),
            packets_per_second: rate(|it| it.packets_in + it.packets_out),
            epochs_per_second: rate(|it| it.epochs),
            bytes_per_second: rate(|it| it.epoch_bytes),
            hold_p50: hold.quantile(0.5),
            hold_p99: hold.quantile(0.99),
            paused: later.pause.since(&earlier.pause).total.as_secs_f64() / seconds,
            lag: later.lag,
            cores: later
                .cpu
                .zip(earlier.cpu)
                .and_then(|(later, earlier)| later.since(earlier))
                .unwrap_or(0.0),
            memory: later.memory_bytes,
        })
    }
}
