//! Who has saved which record, and so for whom a step must still wait.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::str::FromStr;

use model::{Fence, GatewayId, NodeId, Recovery};

use crate::{Digest, Record};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Machine {
    Gateway(GatewayId),
    Node(NodeId),
}

impl Machine {
    pub fn node(self) -> Option<NodeId> {
        if let Self::Node(node) = self { Some(node) } else { None }
    }
}

impl FromStr for Machine {
    type Err = ();

    fn from_str(text: &str) -> Result<Self, ()> {
        match text.split_once(' ') {
            Some(("gateway", name)) => name.parse().map(Self::Gateway).map_err(drop),
            Some(("node", name)) => name.parse().map(Self::Node).map_err(drop),
            _ => Err(()),
        }
    }
}

/// As `understudy forget` takes it.
impl fmt::Display for Machine {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Gateway(name) => write!(out, "gateway {name}"),
            Self::Node(name) => write!(out, "node {name}"),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Acknowledgements {
    /// All that may forward: those that etcd lists, and those that nodes remember, until they are forgotten by name.
    pub gateways: BTreeSet<GatewayId>,
    /// The records that each machine has on its disk, and obeys. A later one is no acknowledgement of an earlier.
    pub saved: BTreeMap<Machine, BTreeSet<Digest>>,
}

impl Acknowledgements {
    pub fn has_saved(&self, machine: Machine, record: Digest) -> bool {
        self.saved.get(&machine).is_some_and(|saved| saved.contains(&record))
    }

    /// Those of a set who have yet to save a record. An address is given out again only once no gateway is
    /// awaited for its tombstone.
    pub fn awaited(&self, fence: &Fence, record: Digest) -> BTreeSet<Machine> {
        let mut all: BTreeSet<_> = match fence {
            Fence::Gateways => self.gateways.iter().copied().map(Machine::Gateway).collect(),
            Fence::Holders(holders) => holders.iter().copied().map(Machine::Node).collect(),
        };
        all.retain(|machine| !self.has_saved(*machine, record));
        all
    }

    /// The gateways that may still announce the address of a staged service. Another machine may have it once there are none.
    pub fn may_announce(&self, staged: &Record) -> BTreeSet<Machine> {
        if staged.is_withdrawal() { self.awaited(&Fence::Gateways, staged.digest()) } else { BTreeSet::new() }
    }

    /// For the old service's suspension before a copy is taken, and for the suspended successor before it goes live.
    /// The node whose copy is used is always among them: it then gives that copy to no second successor.
    pub fn awaited_in(&self, recovery: &Recovery, record: Digest) -> BTreeSet<Machine> {
        let mut awaited = self.awaited(&recovery.fence, record);
        awaited.extend(recovery.source.map(Machine::Node).filter(|it| !self.has_saved(*it, record)));
        awaited
    }
}
