//! What control knows: etcd's records, and those that machines hold although etcd lacks them.
//!
//! etcd may have been wiped or restored, so it is only one more holder of records, and is judged by the same [`merge`].

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;

use model::{RecordState, ServiceId, ServiceName};
use serde::{Deserialize, Serialize};

use crate::{Claim, Machine, Record, Verdict, merge};

/// A new record names at most so many earlier services. Against one that it leaves out, it is in conflict.
const MOST_REPLACED: usize = 32;

/// What a removal leaves in etcd for good.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Tombstone {
    /// A recovery has gone on from the copy `chosen`. Release 0.2 reads it as `UpTo`.
    Recovered { generation: u64, chosen: model::Surviving },
    /// An operator has given up all that it had. Release 0.2 reads it as `UpTo`.
    GivenUp { generation: u64, is_given_up: bool },
    /// Why is not known: etcd had lost it, or release 0.2 wrote it.
    UpTo { generation: u64 },
    /// An older form, which release 0.2's etcd may still hold. It covers every generation.
    Named(ServiceName),
}

impl Tombstone {
    /// It takes a service off the nodes' rosters, and removes no replica and no route.
    pub const OF_ADDRESS: Self = Self::UpTo { generation: 0 };

    /// Whether a replica or a route of this generation is to go.
    pub fn covers(self, held: u64) -> bool {
        held <= self.generation()
    }

    pub fn generation(self) -> u64 {
        match self {
            Self::Recovered { generation, .. }
            | Self::GivenUp { generation, .. }
            | Self::UpTo { generation } => generation,
            Self::Named(_) => u64::MAX,
        }
    }

    /// The least that a recovery may have gone on from, for a node that has `held` its replica by that record. There is
    /// none if the service is known to have ended otherwise.
    pub fn chosen(self, held: Option<&model::Placement>) -> Option<model::Surviving> {
        match self {
            Self::Recovered { chosen, .. } => Some(chosen),
            Self::GivenUp { .. } | Self::Named(_) => None,
            Self::UpTo { generation } => {
                // A recovery removes only a record that it has suspended.
                let last = held.filter(|it| it.generation == generation);
                last.is_none_or(|it| it.standing.state == RecordState::Suspended).then(Default::default)
            }
        }
    }
}

/// What etcd has.
#[derive(Clone, Debug, Default)]
pub struct Listing {
    pub claims: BTreeMap<ServiceId, Claim>,
    pub removed: BTreeMap<ServiceId, Tombstone>,
}

impl Listing {
    pub fn has_removed(&self, id: ServiceId, generation: u64) -> bool {
        self.removed.get(&id).is_some_and(|it| it.covers(generation))
    }

    /// Whether a record is news to etcd, which has then lost it.
    pub fn lacks(&self, claim: &Claim) -> bool {
        !self.has_removed(claim.id, claim.generation)
            && self.claims.get(&claim.id).is_none_or(|listed| merge(listed, claim) != Verdict::Keep)
    }
}

/// Who holds a record that etcd lacks.
#[derive(Clone, Debug, Default)]
pub struct Support {
    /// Those who have its claim.
    pub remembering: BTreeSet<Machine>,
    /// Those who have shown all of it.
    pub offering: BTreeSet<Machine>,
    /// Set once one of those has shown a signature that holds.
    pub proof: Option<Record>,
}

impl Support {
    pub fn machines(&self) -> impl Iterator<Item = Machine> {
        self.remembering.union(&self.offering).copied()
    }

    /// One machine's bare word would let any stolen key stop `run`, or a repair.
    pub fn is_believed(&self) -> bool {
        self.proof.is_some() || self.machines().nth(1).is_some()
    }
}

/// Why a record may not be the authority, the weakest reason first.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Dispute {
    /// Another service has its name or address, and neither replaces the other.
    Rival(Claim),
    /// It has a later record, or another of the same generation.
    Overtaken(Claim),
    /// By this tombstone or successor.
    Removed(Claim),
}

impl Dispute {
    pub fn between(own: &Claim, other: &Claim) -> Option<Self> {
        let reason = match merge(own, other) {
            Verdict::Keep | Verdict::Unrelated => return None,
            _ if own.id == other.id && other.state != RecordState::Removed => Self::Overtaken,
            Verdict::Take => Self::Removed,
            Verdict::Conflict => Self::Rival,
        };
        Some(reason(other.clone()))
    }

    /// A new generation could hide a later record, or bring a removed service back.
    pub fn forbids_change(&self) -> bool {
        !matches!(self, Self::Rival(_))
    }
}

#[derive(Clone, Debug, Default)]
pub struct Registry {
    pub listing: Listing,
    lost: BTreeMap<Claim, Support>,
}

impl Registry {
    /// Takes the place of what that machine remembered before.
    pub fn hear_claims(&mut self, from: Machine, claims: impl IntoIterator<Item = Claim>) {
        self.lost.values_mut().for_each(|support| _ = support.remembering.remove(&from));
        claims.into_iter().for_each(|claim| _ = self.lost.entry(claim).or_default().remembering.insert(from));
    }

    /// Takes the place of what that machine offered before.
    pub fn hear_records(&mut self, from: Machine, records: Vec<Record>, is_signed: impl Fn(&Record) -> bool) {
        self.lost.values_mut().for_each(|support| _ = support.offering.remove(&from));
        for record in records.into_iter().filter(|it| self.listing.lacks(&it.claim())) {
            let support = self.lost.entry(record.claim()).or_default();
            support.offering.insert(from);
            support.proof = support.proof.take().or_else(|| Some(record).filter(&is_signed));
        }
    }

    /// Drops what etcd has caught up with, or nobody holds any more. Call it after each change.
    pub fn review(&mut self) {
        self.lost.retain(|claim, support| {
            let is_struck_off = self.listing.removed.contains_key(&claim.id);
            let counts = |it: Machine| {
                !is_struck_off || matches!(it, Machine::Gateway(_)) || support.offering.contains(&it)
            };
            self.listing.lacks(claim) && support.machines().any(counts)
        });
    }

    /// All that etcd lacks, tombstones too, believed or not.
    pub fn lost(&self) -> impl Iterator<Item = (&Claim, &Support)> {
        self.lost.iter()
    }

    pub fn believed(&self) -> impl Iterator<Item = &Claim> {
        self.lost().filter(|(_, support)| support.is_believed()).map(|(claim, _)| claim)
    }

    pub fn known(&self) -> impl Iterator<Item = &Claim> {
        self.listing.claims.values().chain(self.believed())
    }

    /// The services that were removed or replaced although etcd has lost that, each up to a generation.
    pub fn lost_removals(&self) -> impl Iterator<Item = (ServiceId, u64)> {
        self.believed().filter(|it| it.state != RecordState::Pending).flat_map(|it| {
            it.replaces
                .clone()
                .into_iter()
                .chain((it.state == RecordState::Removed).then_some((it.id, it.generation)))
        })
    }

    pub fn proof_of(&self, claim: &Claim) -> Option<&Record> {
        self.lost.get(claim)?.proof.as_ref()
    }

    /// What speaks against each service's record: etcd's, or else the latest that machines hold.
    pub fn disputes(&self) -> BTreeMap<ServiceId, Dispute> {
        if self.believed().next().is_none() {
            return BTreeMap::new();
        }
        let (mut by_name, mut by_address) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, Vec<_>>::new());
        for claim in self.known() {
            by_name.entry(claim.name).or_default().push(claim);
            by_address.entry(claim.address).or_default().push(claim);
        }
        let mut records = BTreeMap::from_iter(self.believed().map(|it| (it.id, it)));
        let listed = self.listing.claims.values().filter(|it| it.state != RecordState::Removed);
        records.extend(listed.map(|it| (it.id, it)));
        let dispute = |own: &Claim| {
            let others = by_name[&own.name].iter().chain(&by_address[&own.address]);
            let own_removal = (own.state == RecordState::Removed).then(|| Dispute::Removed(own.clone()));
            Some((own.id, own_removal.or(others.filter_map(|other| Dispute::between(own, other)).max())?))
        };
        records.into_values().filter_map(dispute).collect()
    }

    /// What a new service names in `replaces`: those that were removed from its name or address, and what they replaced.
    /// A restore also takes the place of an `old` one.
    pub fn replaced_by_new(
        &self,
        old: Option<ServiceId>,
        name: ServiceName,
        address: Ipv4Addr,
    ) -> BTreeMap<ServiceId, u64> {
        let is_earlier = |it: &&Claim| {
            Some(it.id) == old
                || it.state == RecordState::Removed && (it.name == name || it.address == address)
        };
        let mut earlier = Vec::from_iter(self.known().filter(is_earlier));
        let inherited = Vec::from_iter(earlier.iter().flat_map(|it| it.replaces.clone()));
        earlier.sort_by_cached_key(|claim| inherited.iter().filter(|(id, _)| *id == claim.id).count());
        let mut replaces = BTreeMap::new();
        for (id, generation) in earlier.iter().map(|it| (it.id, it.generation)).chain(inherited) {
            if replaces.len() < MOST_REPLACED {
                let up_to = replaces.entry(id).or_default();
                *up_to = generation.max(*up_to);
            }
        }
        replaces
    }
}
