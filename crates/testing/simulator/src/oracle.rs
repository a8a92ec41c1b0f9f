//! Knows every epoch that was ever cut, and checks the safety promises against what really happened.

use std::collections::{BTreeMap, BTreeSet};

use replica::Start;
use wire::{Durability, ServiceId, Term};

use crate::Replicas;

use crate::Failure;
use crate::clients::MOST_CLIENTS;
use crate::program::Step;
use crate::requests::{RequestId, Requests};
use crate::sandbox::{Changes, Image};

/// An epoch's payload is just its id. The first stands for the empty image.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct EpochId(pub u32);

impl EpochId {
    pub fn of(payload: &[u8]) -> Self {
        Self(payload.first_chunk().copied().map_or(0, u32::from_le_bytes))
    }
}

/// A term of the service with that id. Each of a successor's comes after all of the old service's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Reign(pub u64, pub Term);

#[derive(Default)]
struct Epoch {
    parent: EpochId,
    term: Reign,
    changes: Changes,
    /// For each client, the newest request that has been carried out up to this epoch.
    newest: [Option<RequestId>; MOST_CLIENTS],
    /// The first one up to this epoch that was carried out too late. No client may learn of that history.
    disorder: Option<String>,
    /// The latest epoch up to this one that followed an `fsync`.
    synced: EpochId,
    /// The machines that have had it, one bit each.
    memories: u8,
    disks: u8,
}

pub struct Oracle {
    replicas: Replicas,
    durability: Durability,
    epochs: Vec<Epoch>,
    /// The latest epoch whose output a client may have seen.
    visible: EpochId,
    /// For each successor that has yet to start: whether an earlier service has answered since its copy was taken.
    is_outdated: BTreeMap<u64, bool>,
    /// Epochs that an operator sees as soon as any replica takes them for committed.
    pub reported: BTreeSet<EpochId>,
    /// Each term's first index.
    opened: BTreeMap<Reign, u64>,
    /// Terms that began without something that was seen by then.
    opened_after_loss: BTreeSet<Reign>,
    promoted: BTreeSet<Reign>,
    /// Those of them in which nothing could show that, each with the epoch that it began with.
    excused: Vec<(Reign, EpochId)>,
    pub has_undetectable_loss: bool,
    /// The latest term in which a primary has released output.
    pub releasing: Reign,
    /// Set once more disks were destroyed than anything can survive.
    pub saved_data_may_be_lost: bool,
    pub failure: Option<Failure>,
}

impl Oracle {
    pub fn new(durability: Durability, replicas: Replicas) -> Self {
        Self {
            replicas,
            durability,
            epochs: vec![Epoch::default()],
            visible: EpochId::default(),
            is_outdated: BTreeMap::new(),
            reported: BTreeSet::new(),
            opened: BTreeMap::new(),
            opened_after_loss: BTreeSet::new(),
            promoted: BTreeSet::new(),
            excused: Vec::new(),
            has_undetectable_loss: false,
            releasing: Reign::default(),
            saved_data_may_be_lost: false,
            failure: None,
        }
    }

    pub fn fail(&mut self, what: impl Into<String>) {
        self.failure.get_or_insert(Failure(what.into()));
    }

    pub fn require(&mut self, holds: bool, otherwise: &str) {
        if !holds {
            self.fail(otherwise);
        }
    }

    /// The changes that make up the state as of an epoch, the latest first.
    fn lineage(&self, id: EpochId) -> impl Iterator<Item = &Changes> {
        let earlier = |id: &EpochId| (id.0 > 0).then(|| self.epoch(*id).changes.basis);
        std::iter::successors(Some(id), earlier).map(|id| &self.epoch(id).changes)
    }

    pub fn changes(&self, id: EpochId) -> &Changes {
        &self.epoch(id).changes
    }

    pub fn image(&self, id: EpochId) -> Image {
        let basis = Some(id).filter(|id| *id < self.next_id()).unwrap_or_default();
        let (mut records, changed) = Default::default();
        Vec::from_iter(self.lineage(basis))
            .into_iter()
            .rev()
            .for_each(|it| it.records.apply_to(&mut records));
        Image { basis, heap: self.changes(basis).heap.clone(), records, changed }
    }

    /// In the history that clients have seen, the latest first.
    pub fn carried_out(&self) -> impl Iterator<Item = RequestId> {
        self.lineage(self.visible)
            .flat_map(|it| it.deeds.carried_out.iter().rev().map(|(request, _)| *request))
    }

    /// The program's [phase](crate::program::Heap::phase) in that history.
    pub fn phase(&self) -> u32 {
        self.changes(self.visible).heap.phase
    }

    pub fn steps_until(&self, id: EpochId) -> Vec<Step> {
        let mut steps = Vec::from_iter(self.lineage(id).flat_map(|it| it.deeds.steps.iter().rev().copied()));
        steps.reverse();
        steps
    }

    /// Of an epoch that has just been cut.
    pub fn check_order(&mut self, id: EpochId, requests: &Requests) {
        let Epoch { newest, disorder, .. } = self.epoch(self.changes(id).basis);
        let (mut newest, mut disorder) = (*newest, disorder.clone());
        for &(request, client) in &self.changes(id).deeds.carried_out {
            disorder = disorder
                .or_else(|| newest.iter().flatten().find_map(|it| requests.check_order(request, *it).err()));
            newest[client] = newest[client].max(Some(request));
        }
        let epoch = &mut self.epochs[id.0 as usize];
        (epoch.newest, epoch.disorder) = (newest, disorder);
    }

    fn next_id(&self) -> EpochId {
        EpochId(self.epochs.len() as u32)
    }

    pub fn cut(
        &mut self,
        machine: usize,
        term: Reign,
        parent: EpochId,
        changes: Changes,
        synced: bool,
    ) -> EpochId {
        let id = self.next_id();
        // A garbled message can leave an image that names an epoch yet to come, which would be its own ancestor.
        let parent = if parent.0 < id.0 { parent } else { EpochId::default() };
        let synced = if synced { id } else { self.epoch(parent).synced };
        self.epochs.push(Epoch { parent, term, changes, synced, memories: 1 << machine, ..Epoch::default() });
        id
    }

    pub fn note_in_memory(&mut self, id: EpochId, machine: usize) {
        if let Some(epoch) = self.epochs.get_mut(id.0 as usize) {
            epoch.memories |= 1 << machine;
        }
    }

    /// An epoch on a disk stands for all before it: they are in that log, or in its checkpoint.
    pub fn note_on_disk(&mut self, mut id: EpochId, machine: usize) {
        while let Some(epoch) =
            self.epochs.get_mut(id.0 as usize).filter(|epoch| epoch.disks & 1 << machine == 0)
        {
            epoch.disks |= 1 << machine;
            id = epoch.parent;
        }
    }

    pub fn descends(&self, mut id: EpochId, ancestor: EpochId) -> bool {
        while id.0 > ancestor.0 {
            id = self.epoch(id).parent;
        }
        id == ancestor
    }

    pub fn has_all_that_was_seen(&self, id: EpochId) -> bool {
        self.descends(id, self.visible)
    }

    pub fn check_apply(&mut self, image: Option<EpochId>, epoch: EpochId) {
        self.require(image.is_some(), "a half-copied replica was treated as whole");
        self.require(image == Some(self.epoch(epoch).parent), "an epoch was applied to the wrong image");
    }

    /// Whether an entry of this term is the first that any replica writes. Old disks may begin a term again, earlier.
    pub fn is_opening(&mut self, term: Reign, index: u64) -> bool {
        let first = self.opened.entry(term).or_insert(u64::MAX);
        let is_opening = index < *first;
        *first = index.min(*first);
        is_opening
    }

    /// That entry follows the epoch `tip`. `is_undetectable` is whether nothing could show that more was seen.
    pub fn note_opening(&mut self, term: Reign, tip: EpochId, is_undetectable: bool) {
        if !self.descends(tip, self.visible) {
            self.opened_after_loss.insert(term);
            self.excused.extend(is_undetectable.then_some((term, tip)));
        }
    }

    pub fn excuse_repeated_term(&mut self, term: Reign) {
        if self.promoted.contains(&term) {
            self.end_in_undetectable_loss();
        }
    }

    fn end_in_undetectable_loss(&mut self) {
        self.has_undetectable_loss |= self.failure.is_none();
        self.fail("two old disks passed for sound ones");
    }

    pub fn note_copy_for(&mut self, successor: ServiceId) {
        self.is_outdated.entry(successor.0).or_insert(false);
    }

    pub fn term_of(&self, id: EpochId) -> Reign {
        self.epoch(id).term
    }

    /// `image` is `None` if it is torn.
    pub fn check_promotion(&mut self, term: Reign, start: Start, image: Option<EpochId>) {
        let is_excused =
            |(opened, tip): &(Reign, EpochId)| *opened <= term && opened.0 == term.0 && image == Some(*tip);
        if start != Start::Recovered && self.excused.iter().any(is_excused) {
            return self.end_in_undetectable_loss();
        }
        // A deposed primary may learn late that it had been elected. Its image is that of its own time.
        let is_latest = self.promoted.last().is_none_or(|latest| term > *latest);
        let has_gone_on = self.is_outdated.remove(&term.0) == Some(true);
        self.require(!has_gone_on, "a recovery struck after the old service had gone on");
        let is_first = self.promoted.insert(term);
        self.require(is_first, "two primaries in one term");
        let Some(image) = image else { return self.fail("a half-copied replica was promoted") };
        // A service that a recovery has replaced may run on out of touch. Nothing of it may get out.
        if self.promoted.last().is_some_and(|latest| term.0 < latest.0) {
            return;
        } else if !is_latest && start == Start::Resume && self.opened_after_loss.contains(&term) {
            return self.fail("a stale replica was promoted, in a term that was long past");
        } else if !is_latest {
            return;
        }
        if start == Start::Resume || (start == Start::Fresh && !self.saved_data_may_be_lost) {
            return self.require(self.descends(image, self.visible), "a stale replica was promoted");
        }
        let saved = self.must_be_on_disk(self.visible);
        self.require(self.saved_data_may_be_lost || self.descends(image, saved), "recovery lost saved data");
        while !self.descends(image, self.visible) {
            self.visible = self.epoch(self.visible).parent;
        }
    }

    /// A packet of this epoch leaves a replica.
    pub fn check_release(&mut self, id: EpochId) {
        self.releasing = self.releasing.max(self.epoch(id).term);
        let majority = self.replicas.fewest() as u32 / 2 + 1;
        self.require(
            self.epoch(id).memories.count_ones() >= majority,
            "output was released before a majority had it",
        );
        let saved = self.must_be_on_disk(id);
        let is_saved = saved == EpochId::default() || self.epoch(saved).disks.count_ones() >= majority;
        self.require(is_saved, "output was released before most disks had it");
    }

    /// A packet of this epoch passes a gateway.
    pub fn check_admission(&mut self, id: EpochId) {
        let Reign(service, _) = self.term_of(id);
        self.is_outdated.range_mut(service..).for_each(|(_, is_outdated)| *is_outdated = true);
        self.require(self.epoch(id).term >= self.releasing, "a gateway admitted zombie output");
        self.show(id, "clients saw two histories");
        self.epoch(id).disorder.clone().into_iter().for_each(|wrong| self.fail(wrong));
    }

    /// A replica takes this epoch for committed.
    pub fn check_report(&mut self, id: EpochId) {
        // A recovery, or a loss that nothing could notice, is judged at its promotion.
        let serving = self.promoted.last().map_or(0, |latest| latest.0);
        if self.excused.iter().any(|(_, tip)| self.descends(*tip, id) && !self.descends(id, self.visible)) {
            return;
        }
        if self.durability == Durability::Disk
            && self.reported.remove(&id)
            && self.epoch(id).term.0 == serving
        {
            self.show(id, "an operator saw another history than clients");
        }
    }

    fn show(&mut self, id: EpochId, otherwise: &str) {
        if self.descends(id, self.visible) {
            self.visible = id;
        }
        self.require(self.descends(self.visible, id), otherwise);
    }

    fn must_be_on_disk(&self, id: EpochId) -> EpochId {
        if self.durability == Durability::Disk { id } else { self.epoch(id).synced }
    }

    /// An id from a garbled message stands for the empty image.
    fn epoch(&self, id: EpochId) -> &Epoch {
        self.epochs.get(id.0 as usize).unwrap_or(&self.epochs[0])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A replica that takes a half-made copy for whole is caught before it can be promoted, so no seed gets here.
    #[test]
    fn promotion_of_a_half_copied_replica_is_caught() {
        let mut oracle = Oracle::new(Durability::Memory, Replicas::Three);
        oracle.check_promotion(Reign(1, Term(1)), Start::Resume, Some(EpochId::default()));
        assert!(oracle.failure.is_none());
        oracle.check_promotion(Reign(1, Term(2)), Start::Resume, None);
        assert_eq!(oracle.failure.unwrap().0, "a half-copied replica was promoted");
    }
}
