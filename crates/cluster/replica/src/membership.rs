//! Who votes.

use std::num::NonZeroU64;

use serde::{Deserialize, Serialize};
use wire::witness::Gap;
use wire::{GatewayId, NodeId};

use crate::Secret;
use crate::entry::{decode_with_tail, encode};

/// A voter. A replica that restarts, and may have forgotten something, comes back with another id.
/// The upper half is the name of the store that it runs on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ReplicaId(NonZeroU64);

/// Random, and kept until the store is lost or proved to be an old copy of itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StoreName(u32);

/// Which seats a store has held.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StoreIdentity {
    pub name: Option<StoreName>,
    /// It was shown to be an old copy of itself, and has not been seated since. To be fed doesn't mend that: the primary
    /// that feeds it may have missed what it has forgotten.
    pub has_gone_back: bool,
}

impl StoreIdentity {
    /// Whether the replica of that id, on this store's node, ran on this store.
    pub fn was_of(self, id: ReplicaId) -> bool {
        id.store().is_some_and(|name| self.name == Some(name))
    }
}

impl ReplicaId {
    /// The highest bit of every id that has a store's name.
    const NAMED: u64 = 1 << 62;

    pub fn new(random: u64) -> Self {
        Self(NonZeroU64::new(random & (Self::NAMED - 1) | Self::NAMED).expect("a bit is set"))
    }

    /// The same process, on that store.
    pub(crate) fn on(self, store: StoreName) -> Self {
        Self::new(u64::from(store.0) << 32 | self.number() & u64::from(u32::MAX))
    }

    /// `None` for a vacant seat.
    pub(crate) fn store(self) -> Option<StoreName> {
        (self.number() / Self::NAMED == 1).then_some(StoreName((self.number() >> 32) as u32))
    }

    pub(crate) fn is_vacant(self) -> bool {
        self.number() < Self::NAMED
    }

    /// Holds a seat for a node that hasn't been heard from. No replica has such an id.
    pub(crate) fn vacant(seat: usize) -> Self {
        Self(NonZeroU64::MIN.saturating_add(seat as u64))
    }

    pub(crate) fn from_number(number: u64) -> Option<Self> {
        NonZeroU64::new(number).map(Self)
    }

    pub(crate) fn number(self) -> u64 {
        self.0.get()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Member {
    pub node: NodeId,
    pub id: ReplicaId,
}

/// The voters. A membership counts from the moment it is in a log. The default is that of no group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Membership {
    pub voters: Vec<Member>,
    /// During a change, the voters before it. A quorum then needs a majority of each set.
    pub outgoing: Vec<Member>,
    /// Placements older than this have been overtaken.
    pub generation: u64,
    /// The witnesses: no other gateway lets anything out. With none, any may, and none can vouch for a rally.
    /// They are stored as a tail.
    #[serde(skip)]
    pub gateways: Vec<GatewayId>,
    /// In the tail too. Once it is committed it never changes, or an old disk would take the truth for a lie.
    #[serde(skip)]
    pub secret: Option<Secret>,
    /// In the tail too: those of the latest rallies that the gateways did not vouch for.
    #[serde(skip)]
    pub gaps: Vec<Gap>,
    /// At the tail's end, unless it is empty.
    #[serde(skip)]
    pub dropped: Dropped,
}

/// Witnesses that fell silent while some voters were absent. Such a gateway lets nothing out. Its record still commits
/// what all the other voters have stored, so a rally needs its word unless one of those has kept its vote.
///
/// With no gateways it is only the record that those voters were away, so that the others' disks alone had each commit.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Dropped {
    pub gateways: Vec<GatewayId>,
    pub absent: Vec<NodeId>,
}

impl Membership {
    pub const MAX_VOTERS: usize = 7;
    /// So many fit in a message to a gateway.
    const MAX_GAPS: usize = 32;

    pub fn encode(&self) -> Vec<u8> {
        [encode(self), self.tail()].concat()
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (membership, tail) = postcard::take_from_bytes::<Self>(bytes).ok()?;
        membership.with_tail(tail)
    }

    pub fn tail(&self) -> Vec<u8> {
        let dropped = if self.dropped == Dropped::default() { Vec::new() } else { encode(&self.dropped) };
        [encode(&(&self.gateways, self.secret, &self.gaps)), dropped].concat()
    }

    /// In state version 1 it may be missing.
    pub fn with_tail(self, tail: &[u8]) -> Option<Self> {
        let ((gateways, secret, gaps), dropped) =
            if tail.is_empty() { Default::default() } else { decode_with_tail(tail)? };
        Some(Self { gateways, secret, gaps, dropped, ..self })
    }

    pub fn all_gateways(&self) -> impl Iterator<Item = &GatewayId> {
        self.gateways.iter().chain(&self.dropped.gateways)
    }

    /// The voters that were there when its gateways were dropped.
    pub fn present(&self) -> impl Iterator<Item = &Member> {
        self.members().filter(|voter| !self.dropped.absent.contains(&voter.node))
    }

    pub fn add_gap(&mut self, gap: Gap) {
        self.gaps.push(gap);
        self.gaps.drain(..self.gaps.len().saturating_sub(Self::MAX_GAPS));
    }

    pub fn is_joint(&self) -> bool {
        !self.outgoing.is_empty()
    }

    /// One or two sets of voters, or none if there is no group.
    pub fn sets(&self) -> impl Iterator<Item = &[Member]> {
        [&self.voters[..], &self.outgoing[..]].into_iter().filter(|set| !set.is_empty())
    }

    pub fn members(&self) -> impl Iterator<Item = &Member> + Clone {
        self.voters.iter().chain(self.outgoing.iter().filter(|member| !self.voters.contains(member)))
    }

    pub fn nodes(&self) -> Vec<NodeId> {
        let mut nodes: Vec<_> = self.members().map(|member| member.node).collect();
        nodes.sort();
        nodes.dedup();
        nodes
    }

    pub fn has(&self, id: ReplicaId) -> bool {
        self.sets().flatten().any(|member| member.id == id)
    }

    /// Whether it can stand in for a lost voter. One that is coming in can't, until the others have let it in.
    pub fn has_seated(&self, id: ReplicaId) -> bool {
        self.sets().last().is_some_and(|set| set.iter().any(|member| member.id == id))
    }

    pub fn has_node(&self, node: NodeId) -> bool {
        self.sets().flatten().any(|member| member.node == node)
    }

    pub fn is_quorum(&self, counts: impl Fn(&Member) -> bool) -> bool {
        let is_majority = |set: &[Member]| 2 * set.iter().filter(|member| counts(member)).count() > set.len();
        !self.voters.is_empty() && self.sets().all(is_majority)
    }

    /// The greatest value that a whole quorum has reached.
    pub fn quorum_reached(&self, value: impl Fn(&Member) -> u64) -> u64 {
        let reached = |bar: &u64| self.is_quorum(|member| value(member) >= *bar);
        self.sets().flatten().map(&value).filter(reached).max().unwrap_or(0)
    }

    /// The same nodes, with the replicas that run on them now.
    pub fn renamed(&self, id_now: impl Fn(&Member) -> ReplicaId) -> Self {
        let rename = |set: &[Member]| -> Vec<Member> {
            set.iter().map(|member| Member { node: member.node, id: id_now(member) }).collect()
        };
        let (voters, outgoing) = (rename(&self.voters), rename(&self.outgoing));
        let outgoing = if outgoing == voters { Vec::new() } else { outgoing };
        Self { voters, outgoing, ..self.clone() }
    }

    /// Each set has two machines or more, so that every quorum does.
    pub fn is_valid(&self) -> bool {
        let is_valid = |set: &[Member]| {
            let clashes = |a: &Member| set.iter().filter(|b| a.node == b.node || a.id == b.id).count() > 1;
            (2..=Self::MAX_VOTERS).contains(&set.len()) && !set.iter().any(clashes)
        };
        !self.voters.is_empty() && self.sets().all(is_valid) && self.gaps.len() <= Self::MAX_GAPS
    }
}
