//! What one machine holds: each service's latest record, with at most one in force at each address.

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;

use model::{RecordState, ServiceId};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Claim, Digest, Record, Verdict, merge};

/// A whole record, or only its claim.
pub trait Claims: Clone {
    fn claim(&self) -> Claim;
    /// A tombstone for this service, up to that generation.
    fn removed_at(&self, generation: u64) -> Self;
}

impl Claims for Claim {
    fn claim(&self) -> Claim {
        self.clone()
    }

    fn removed_at(&self, generation: u64) -> Self {
        let replaces =
            if self.state == RecordState::Pending { BTreeMap::new() } else { self.replaces.clone() };
        Self {
            generation,
            state: RecordState::Removed,
            replaces,
            copied_from: None,
            digest: Digest::of_tombstone(self.id, generation),
            ..*self
        }
    }
}

impl Claims for Record {
    fn claim(&self) -> Claim {
        Record::claim(self)
    }

    fn removed_at(&self, generation: u64) -> Self {
        let mut tombstone = self.tombstone();
        tombstone.placement.generation = generation;
        tombstone
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Taken,
    /// It is held already.
    Known,
    /// By the record of this service, which may be its own.
    Beaten(ServiceId),
    Conflict(ServiceId),
}

/// A tombstone stays until a record at its address replaces it. Two services with one name and two addresses are
/// both held, since packets can tell them apart.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Table<T> {
    held: BTreeMap<ServiceId, (Claim, T)>,
    addresses: BTreeSet<(Ipv4Addr, ServiceId)>,
    /// Each service that a held record names in `replaces`, with that record's.
    successors: BTreeSet<(ServiceId, ServiceId)>,
}

impl<T> Default for Table<T> {
    fn default() -> Self {
        Self { held: BTreeMap::new(), addresses: BTreeSet::new(), successors: BTreeSet::new() }
    }
}

impl<T: Claims> Table<T> {
    pub fn get(&self, id: ServiceId) -> Option<&T> {
        self.held.get(&id).map(|(_, it)| it)
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.held.values().map(|(_, it)| it)
    }

    pub fn count(&self) -> usize {
        self.held.len()
    }

    pub fn claims(&self) -> impl Iterator<Item = &Claim> {
        self.held.values().map(|(claim, _)| claim)
    }

    pub fn at(&self, address: Ipv4Addr) -> impl Iterator<Item = &Claim> {
        under(&self.addresses, address).map(|id| &self.held[&id].0)
    }

    /// The held records that name this service in `replaces`.
    pub fn successors(&self, id: ServiceId) -> impl Iterator<Item = &Claim> {
        under(&self.successors, id).map(|id| &self.held[&id].0)
    }

    /// Whether no generation of a service is in force here, and none up to this one ever will be.
    pub fn has_removed(&self, id: ServiceId, up_to: u64) -> bool {
        match self.held.get(&id) {
            Some((held, _)) => held.state == RecordState::Removed && held.generation >= up_to,
            None => {
                self.successors(id).any(|it| it.state != RecordState::Pending && it.replaces[&id] >= up_to)
            }
        }
    }

    /// Whether a record would bring back into use an address that is held to be free, and may be older than that fact.
    pub fn has_released_address_of(&self, new: &Claim) -> bool {
        let is_unexplained = |it: &Claim| it.id == new.id || merge(it, new) != Verdict::Take;
        !self.at(new.address).any(Claim::is_in_force) && self.at(new.address).any(is_unexplained)
    }

    /// What [`Self::merge`] would do.
    pub fn judge(&self, new: &Claim) -> Outcome {
        let own = self.held.get(&new.id).map(|(claim, _)| claim);
        let mut outcome = Outcome::Taken;
        for held in own.into_iter().chain(self.successors(new.id)).chain(self.at(new.address)) {
            match merge(held, new) {
                Verdict::Keep
                    if (held.id, held.generation, held.state) == (new.id, new.generation, new.state) =>
                {
                    return Outcome::Known;
                }
                Verdict::Keep => return Outcome::Beaten(held.id),
                Verdict::Conflict => outcome = Outcome::Conflict(held.id),
                Verdict::Take | Verdict::Unrelated => {}
            }
        }
        outcome
    }

    /// Only [`Outcome::Taken`] changes anything.
    pub fn merge(&mut self, new: T) -> Outcome {
        let claim = new.claim();
        let outcome = self.judge(&claim);
        if outcome == Outcome::Taken {
            for (id, &up_to) in &claim.replaces {
                match self.held.get(id).filter(|(held, _)| merge(held, &claim) == Verdict::Take) {
                    Some((held, _)) if held.address == claim.address => self.forget(*id),
                    Some(_) => _ = self.remove(*id, up_to),
                    None => {}
                }
            }
            self.insert(claim, new);
        }
        outcome
    }

    /// For records that are heard together, so that none is here first. Those in conflict, with a held one or with each
    /// other, go to `waiting`. Returns whether any was taken.
    pub fn merge_all(&mut self, records: impl IntoIterator<Item = T>, waiting: &mut Vec<T>) -> bool {
        let mut by_address = BTreeMap::<_, Vec<_>>::new();
        for (claim, record) in records.into_iter().map(|it| (it.claim(), it)) {
            if !matches!(self.judge(&claim), Outcome::Known | Outcome::Beaten(_)) {
                by_address.entry(claim.address).or_default().push((claim, record));
            }
        }
        let mut has_changed = false;
        for all in by_address.values() {
            let is_unbeaten =
                |(own, _): &&(Claim, T)| all.iter().all(|(it, _)| merge(own, it) != Verdict::Take);
            let mut best = Vec::from_iter(all.iter().filter(is_unbeaten));
            best.sort_by_key(|(claim, _)| claim.is_in_force());
            for (claim, record) in &best {
                let has_rival = !self.held.get(&claim.id).is_some_and(|(held, _)| held.is_in_force())
                    && best.iter().any(|(it, _)| it.id != claim.id && merge(claim, it) == Verdict::Conflict);
                match (!has_rival).then(|| self.merge(record.clone())) {
                    None | Some(Outcome::Conflict(_)) => waiting.push(record.clone()),
                    Some(outcome) => has_changed |= outcome == Outcome::Taken,
                }
            }
        }
        has_changed
    }

    /// Takes another copy of a record that is held, as for its newer signature. Returns whether it did.
    pub fn renew(&mut self, copy: T) -> bool
    where
        T: PartialEq,
    {
        let claim = copy.claim();
        let same = self.held.get_mut(&claim.id).filter(|(held, it)| *held == claim && *it != copy);
        same.map(|(_, it)| *it = copy).is_some()
    }

    /// Merges a tombstone of which only the id and the generation are known. Returns whether that was news.
    pub fn remove(&mut self, id: ServiceId, up_to: u64) -> bool {
        let tombstone = self.get(id).map(|it| it.removed_at(up_to));
        tombstone.is_some_and(|it| self.merge(it) == Outcome::Taken)
    }

    /// Leaves no tombstone.
    pub fn forget(&mut self, id: ServiceId) {
        if let Some((claim, _)) = self.held.remove(&id) {
            self.addresses.remove(&(claim.address, id));
            claim.replaces.keys().for_each(|earlier| _ = self.successors.remove(&(*earlier, id)));
        }
    }

    fn insert(&mut self, claim: Claim, record: T) {
        self.forget(claim.id);
        self.addresses.insert((claim.address, claim.id));
        self.successors.extend(claim.replaces.keys().map(|earlier| (*earlier, claim.id)));
        self.held.insert(claim.id, (claim, record));
    }
}

fn under<K: Copy + Ord>(index: &BTreeSet<(K, ServiceId)>, key: K) -> impl Iterator<Item = ServiceId> {
    index.range((key, ServiceId(0))..=(key, ServiceId(u64::MAX))).map(|(_, id)| *id)
}

impl<T: Claims> FromIterator<T> for Table<T> {
    fn from_iter<I: IntoIterator<Item = T>>(records: I) -> Self {
        let mut table = Self::default();
        records.into_iter().for_each(|record| _ = table.merge(record));
        table
    }
}

impl<T: Claims + Serialize> Serialize for Table<T> {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        out.collect_seq(self.iter())
    }
}

impl<'de, T: Claims + Deserialize<'de>> Deserialize<'de> for Table<T> {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        Vec::deserialize(input).map(Self::from_iter)
    }
}
