//! A node's record in etcd.

use std::collections::BTreeMap;
use std::fmt;
use std::net::SocketAddr;

use model::bounds::{Bounded, Cuts};
use serde::{Deserialize, Serialize};
use wire::{GatewayId, ServiceId};

use super::cpu::{CpuFeatures, ZMM_LAYOUT};
use crate::time::Time;
use crate::versions::Versions;

const MOST_LETTERS_OF_FEATURES: usize = 4096;
/// So many kept copies fit into a node's record.
pub const MOST_KEPT: usize = 200;

/// What a node says of itself when it starts.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Node {
    pub rack: String,
    /// Where other nodes and the gateways reach it.
    pub address: SocketAddr,
    /// Where its agent answers the operator's commands.
    pub agent: SocketAddr,
    /// The bytes that replicas may use.
    pub memory: u64,
    /// The same of its disk, if it could tell.
    #[serde(default)]
    pub disk: Option<u64>,
    /// Those that can be counted on: fewer while its host withholds time.
    #[serde(default)]
    pub cores: u32,
    pub cpu: CpuFeatures,
    /// Whether it can show a program fewer features than it has.
    pub hides_cpu: bool,
    /// Where it saves the AVX-512 registers, as the name of a feature. One that doesn't say passes for any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub zmm_layout: Option<String>,
    pub versions: Versions,
    /// One of the gateways that it remembers, and that etcd neither lists nor says are forgotten.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unlisted_gateway: Option<GatewayId>,
    /// Its daemon waits for its disk, so it can neither start a replica nor delete one.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub disk_hangs: bool,
    /// Whatever has filled it, a new replica could not start there.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub disk_is_full: bool,
    /// A primary has left it for want of cores, and it has had no room since.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_slow: bool,
    /// Its daemon has been told to stop, and stays only for its handovers.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_stopping: bool,
    /// When its certificate runs out. Release 0.2 doesn't say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expires: Option<Time>,
    /// By its own clock. It then keeps the connections that it has, and gets no new one.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_expired: bool,
    /// The copies that it has given up and still keeps, with their bytes. They only make a move there cheaper.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub kept: BTreeMap<ServiceId, u64>,
}

impl Node {
    /// Certificates that were issued together expire together, and moving between those helps nobody.
    pub fn outlasts(&self, other: &Node) -> bool {
        const AN_HOUR: u64 = 60 * 60 * 1000;
        !self.has_expired
            && self.expires.zip(other.expires).is_some_and(|(own, its)| own.0.saturating_sub(its.0) > AN_HOUR)
    }

    /// Whether a program here would see these features and no more. One that saw more could not move on.
    pub fn can_show(&self, cpu: &CpuFeatures) -> bool {
        self.has_all(cpu) && (self.hides_cpu || self.cpu.looks_like(cpu))
    }

    pub fn has_all(&self, cpu: &CpuFeatures) -> bool {
        let (instructions, layout) = cpu.parts();
        self.cpu.includes(instructions) && layout.is_none_or(|layout| self.has(layout))
    }

    pub fn has(&self, feature: &str) -> bool {
        match feature.starts_with(ZMM_LAYOUT) {
            true => self.zmm_layout.as_deref().is_none_or(|own| own == feature),
            false => self.cpu.has(feature),
        }
    }
}

impl Bounded for Node {
    fn bound(&mut self, cuts: &mut Cuts) {
        let Self {
            rack,
            memory,
            disk,
            cpu,
            zmm_layout,
            versions,
            address: _,
            agent: _,
            cores: _,
            hides_cpu: _,
            unlisted_gateway: _,
            disk_hangs: _,
            disk_is_full: _,
            is_slow: _,
            is_stopping: _,
            expires: _,
            has_expired: _,
            kept,
        } = self;
        if kept.len() > MOST_KEPT {
            let mut all = Vec::from_iter(std::mem::take(kept));
            cuts.list(&mut all, MOST_KEPT);
            kept.extend(all);
        }
        kept.values_mut().for_each(|bytes| cuts.figure(bytes));
        [rack, &mut versions.release].into_iter().for_each(|text| text.bound(cuts));
        [memory].into_iter().chain(disk).for_each(|figure| cuts.figure(figure));
        cuts.text(&mut cpu.0, MOST_LETTERS_OF_FEATURES);
        zmm_layout.iter_mut().for_each(|name| name.bound(cuts));
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum NodeState {
    Up,
    Down,
    Draining,
    Drained,
    Cordoned,
    Maintenance,
}

impl fmt::Display for NodeState {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        self.serialize(out)
    }
}

/// A node's leave to be away for a while. It leads no service, and takes no new replica.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Maintenance {
    /// For showing. Only release 0.2's records, which have no length, end by it.
    pub until: Time,
    /// As of when this was written.
    #[serde(default)]
    pub left: Option<std::time::Duration>,
    /// Another node has been lost meanwhile, so this one's seats are no longer kept for it.
    pub is_cut_short: bool,
}
