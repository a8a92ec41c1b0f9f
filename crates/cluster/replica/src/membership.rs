//! Who votes.

use std::num::NonZeroU64;

use serde::{Deserialize, Serialize};
use wire::NodeId;

/// A voter. A replica that restarts, and may have forgotten something, comes back with another id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ReplicaId(NonZeroU64);

impl ReplicaId {
    pub fn new(random: u64) -> Self {
        Self(NonZeroU64::new(random | 1 << 63).expect("a bit is set"))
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
}

impl Membership {
    pub const MAX_VOTERS: usize = 7;

    pub fn is_joint(&self) -> bool {
        !self.outgoing.is_empty()
    }

    /// One or two sets of voters, or none if there is no group.
    pub fn sets(&self) -> impl Iterator<Item = &[Member]> {
        [&self.voters[..], &self.outgoing[..]].into_iter().filter(|set| !set.is_empty())
    }

    pub fn members(&self) -> impl Iterator<Item = &Member> {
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
        Self { voters, outgoing, generation: self.generation }
    }

    /// Each set has two machines or more, so that every quorum does.
    pub fn is_valid(&self) -> bool {
        let is_valid = |set: &[Member]| {
            let clashes = |a: &Member| set.iter().filter(|b| a.node == b.node || a.id == b.id).count() > 1;
            (2..=Self::MAX_VOTERS).contains(&set.len()) && !set.iter().any(clashes)
        };
        !self.voters.is_empty() && self.sets().all(is_valid)
    }
}
