//! A service's record, and the part of it by which records are ordered.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;

use model::{Assignment, Placement, RecordState, ServiceId, ServiceName, Standing};
use serde::{Deserialize, Serialize, Serializer};

/// All that a control daemon signs. The generation, the state and the signature are in the placement.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Record {
    pub id: ServiceId,
    pub name: ServiceName,
    pub address: Ipv4Addr,
    pub placement: Placement,
}

/// Names a record by its contents, whoever signed it. A restored etcd can give one generation to two records.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Digest(pub u64);

/// As much of a record as [`merge`](crate::merge) needs. It is small enough for every node to keep each service's.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Deserialize)]
pub struct Claim {
    pub id: ServiceId,
    pub generation: u64,
    pub name: ServiceName,
    pub address: Ipv4Addr,
    pub state: RecordState,
    pub replaces: BTreeMap<ServiceId, u64>,
    /// The service that a recovery has copied it from, until it is live.
    pub copied_from: Option<ServiceId>,
    pub digest: Digest,
}

/// Without the names of its fields, which would double the size of a whole fleet's claims.
impl Serialize for Claim {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        let Self { id, generation, name, address, state, replaces, copied_from, digest } = self;
        (id, generation, name, address, state, replaces, copied_from, digest).serialize(out)
    }
}

impl Digest {
    /// A tombstone says only which generations of a service have ended.
    pub fn of_tombstone(id: ServiceId, up_to: u64) -> Self {
        Self::of(&(id, up_to))
    }

    fn of(contents: &impl Serialize) -> Self {
        let hash = blake3::hash(&postcard::to_stdvec(contents).expect("plain data serializes"));
        Self(u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is longer")))
    }
}

impl Record {
    /// For a tombstone of which only the claim is known.
    pub fn without_nodes(Claim { id, generation, name, address, state, replaces, .. }: Claim) -> Self {
        let standing = Standing { state, replaces, ..Standing::default() };
        Self { id, name, address, placement: Placement { generation, standing, ..Placement::default() } }
    }

    pub fn of(assignment: &Assignment) -> Self {
        let Assignment { service: id, name, address, .. } = *assignment;
        Self { id, name, address, placement: assignment.placement.clone() }
    }

    pub fn generation(&self) -> u64 {
        self.placement.generation
    }

    pub fn state(&self) -> RecordState {
        self.placement.standing.state
    }

    pub fn digest(&self) -> Digest {
        let Placement {
            generation,
            members,
            leaving,
            preferred_primary,
            state_version,
            standing,
            signature: _,
        } = &self.placement;
        let placement = (generation, members, leaving, preferred_primary, state_version, standing);
        match standing.state {
            RecordState::Removed => Digest::of_tombstone(self.id, *generation),
            _ => Digest::of(&(self.id, self.name, self.address, placement)),
        }
    }

    pub fn claim(&self) -> Claim {
        let Self { id, name, address, .. } = *self;
        let (generation, replaces) = (self.generation(), self.placement.standing.replaces.clone());
        let copied_from = self.placement.standing.recovery.as_ref().map(|recovery| recovery.of);
        Claim {
            id,
            name,
            address,
            generation,
            state: self.state(),
            replaces,
            copied_from,
            digest: self.digest(),
        }
    }

    /// The next generation, in that state, and not signed yet.
    pub fn next(&self, state: RecordState) -> Self {
        let mut next = self.clone();
        next.placement.generation = self.generation().saturating_add(1);
        (next.placement.standing.state, next.placement.signature) = (state, None);
        next
    }

    /// The next generation, which gives the address back or takes it.
    pub fn staged(&self, is_staged: bool) -> Self {
        let mut next = self.next(self.state());
        next.placement.standing.is_staged = is_staged;
        next
    }

    /// Whether a gateway that holds it draws the address's packets to itself.
    pub fn is_announced(&self) -> bool {
        matches!(self.state(), RecordState::Live | RecordState::Suspended)
            && !self.placement.standing.is_staged
    }

    /// Whether it is staged, and an earlier generation may not have been. Gateways acknowledge such a record. The
    /// first generation is pending, so a fleet that is staged from its founding costs them nothing.
    pub fn is_withdrawal(&self) -> bool {
        self.placement.standing.is_staged && self.generation() > 2
    }

    /// It keeps the generation, so a service that has moved on out of touch outlives the removal of an old record.
    pub fn tombstone(&self) -> Self {
        let mut tombstone = self.clone();
        let standing = &mut tombstone.placement.standing;
        if standing.state == RecordState::Pending {
            standing.replaces.clear();
        }
        (standing.state, standing.recovery, standing.is_staged) = (RecordState::Removed, None, false);
        tombstone.placement.signature = None;
        tombstone
    }
}

impl Claim {
    /// Whether it has its name and address.
    pub fn is_in_force(&self) -> bool {
        matches!(self.state, RecordState::Live | RecordState::Suspended)
    }

    pub fn clashes_with(&self, other: &Self) -> bool {
        self.id != other.id && (self.name == other.name || self.address == other.address)
    }
}
