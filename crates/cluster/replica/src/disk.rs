//! What has been handed to the disk, and how much of it is durable.
//!
//! The disk follows the log at its own pace. One that falls behind the log's base gets the image instead.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use state::Moment;
use wire::{Durability, NodeId, Term};

use crate::entry::{Summary, encode};
use crate::evidence::Evidence;
use crate::log::Log;
use crate::membership::StoreIdentity;
use crate::{Action, Config, Entry, Malformed, Marker, Position, ReplicaId, Saved, SyncId, compat};

/// How a saved term and vote begin. None of state version 1 does.
const BALLOT: [u8; 2] = [0, 2];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct HardState {
    pub term: Term,
    pub vote: Option<ReplicaId>,
    pub store: StoreIdentity,
    /// The last entry of a term that it led, if it [left](crate::leaving) with no successor. It is saved after the
    /// evidence, where a release that knows nothing of it doesn't look.
    #[serde(skip)]
    pub end_of_own_term: Option<Position>,
}

impl HardState {
    pub fn encode(self, evidence: &Evidence) -> Vec<u8> {
        let end = self.end_of_own_term.map(|end| encode(&end)).unwrap_or_default();
        [&BALLOT[..], &encode(&(self, evidence)), &end].concat()
    }

    fn decode(bytes: &[u8]) -> postcard::Result<(Self, Evidence)> {
        let ((ballot, evidence), rest) = postcard::take_from_bytes(bytes)?;
        let end_of_own_term = (!rest.is_empty()).then(|| postcard::from_bytes(rest)).transpose()?;
        Ok((Self { end_of_own_term, ..ballot }, evidence))
    }

    pub fn read(saved: &mut Saved, node: NodeId) -> Result<(Self, Evidence), Malformed> {
        let Some(meta) = &saved.meta else { return Ok(Default::default()) };
        let read = match meta.strip_prefix(&BALLOT) {
            Some(rest) => Self::decode(rest).ok(),
            None => compat::v1::open_version_1(saved, node),
        };
        let (hard_state, evidence) = read.ok_or(Malformed("term and vote"))?;
        compat::v1::drop_entry_of_trial(saved, |term, _| hard_state.term < term);
        Ok((hard_state, evidence))
    }
}

struct PendingSync {
    id: SyncId,
    asked: Moment,
    through: u64,
    /// The last entry on the disk after it, unless the disk is waiting for an image.
    last: Option<Position>,
    bytes: u64,
    hard_state: HardState,
}

pub(crate) struct Disk {
    durability: Durability,
    backlog_limit: u64,
    pub image_size: u64,
    pub room: u64,
    written: u64,
    durable: u64,
    written_hard_state: HardState,
    /// What was read at the start may never have been synced.
    durable_hard_state: Option<HardState>,
    has_failed: bool,
    written_evidence: Evidence,
    wants_evidence: bool,
    marker: Marker,
    /// The marker's vote is no older than that of this sync.
    marked_ahead_of: SyncId,
    /// Whether it began with no marker and no log, and has stored neither an entry nor a vote since. It then leaves
    /// no marker, which would disprove the true disk if that is only mounted late.
    is_blank: bool,
    /// Whether the marker names less than the host was last told.
    is_marker_lowered: bool,
    /// The first and last entry that wait for the disk although the service's durability is `memory`.
    demanded: Option<(u64, u64)>,
    /// Set while the disk needs the image. Up to this index, it has that image's past.
    basis: Option<u64>,
    needs_sync: bool,
    is_to_be_tried: bool,
    /// Written since the last sync was asked for.
    loose_bytes: u64,
    backlog: u64,
    syncs: VecDeque<PendingSync>,
    last_sync: SyncId,
    pub last_sync_took: Duration,
}

impl Disk {
    /// The log and the vote count only after a sync, which covers the log's base files too. That writes nothing.
    pub fn new(
        config: &Config,
        (hard_state, evidence): (HardState, &Evidence),
        last: u64,
        marker: Marker,
        is_blank: bool,
    ) -> Self {
        Self {
            marker,
            marked_ahead_of: SyncId::default(),
            is_blank,
            durability: config.durability,
            backlog_limit: config.limits.disk_backlog,
            image_size: u64::MAX,
            room: u64::MAX,
            written: last,
            durable: 0,
            written_hard_state: hard_state,
            durable_hard_state: None,
            has_failed: false,
            written_evidence: evidence.clone(),
            wants_evidence: false,
            is_marker_lowered: false,
            demanded: (last > 0).then_some((1, last)),
            basis: None,
            needs_sync: true,
            is_to_be_tried: false,
            loose_bytes: 0,
            backlog: 0,
            syncs: VecDeque::new(),
            last_sync: SyncId::default(),
            last_sync_took: Duration::ZERO,
        }
    }

    /// How far a log that ends at `last` may be acknowledged.
    pub fn stored(&self, last: u64) -> u64 {
        match (self.durability, self.demanded) {
            (Durability::Disk, _) => self.durable,
            (Durability::Memory, Some((first, _))) => self.durable.max(first - 1),
            (Durability::Memory, None) => last,
        }
    }

    pub fn marker(&self) -> Option<Marker> {
        (self.durability == Durability::Disk && !self.is_blank).then_some(self.marker)
    }

    /// Puts a vote in the marker that the disk has yet to take.
    pub fn mark_ahead(&mut self, HardState { term, vote, .. }: HardState) {
        (self.marker.term, self.marker.vote, self.marked_ahead_of) = (term, vote, self.last_sync);
    }

    pub fn holds(&self, hard_state: HardState) -> bool {
        self.durable_hard_state == Some(hard_state)
    }

    /// How far the disk's log goes, unless it has to be replaced.
    pub fn written(&self) -> Option<u64> {
        self.basis.is_none().then_some(self.written)
    }

    pub fn is_stuck(&self, now: Moment, timeout: Duration) -> bool {
        self.waits_since().is_some_and(|since| now >= since + timeout)
    }

    pub fn waits_since(&self) -> Option<Moment> {
        self.syncs.front().map(|sync| sync.asked)
    }

    /// With durability `memory` nothing may ask for a sync, and a disk that hangs or fails would go unnoticed.
    pub fn try_out(&mut self) {
        self.is_to_be_tried = self.durability == Durability::Memory && self.syncs.is_empty();
    }

    pub fn note_failure(&mut self) {
        self.has_failed = true;
        self.try_out();
    }

    /// Whether it has given an error, and has finished no sync since the start.
    pub fn has_only_failed(&self) -> bool {
        self.has_failed && self.durable_hard_state.is_none()
    }

    /// How many bytes of entries it should be given before the next checkpoint.
    pub fn room_for_entries(&self) -> u64 {
        self.room.max(self.backlog_limit / 16)
    }

    pub fn note_entry(&mut self, entry: &Entry) {
        if entry.needs_disk() {
            self.demanded = Some((self.demanded.map_or(entry.index, |(first, _)| first), entry.index));
        }
    }

    /// From now on nothing up to `index` counts as stored until it is durable.
    pub fn demand_through(&mut self, index: u64) {
        (self.demanded, self.needs_sync) = (Some((1, index)), true);
    }

    /// Entries after `kept` that a later primary replaces can never commit, so the marker may let them go.
    pub fn note_dropped_after(&mut self, kept: Position) {
        self.lower_marker(kept);
        self.forget_after(kept.index);
    }

    /// The disk's log may soon end here, and must not be taken for an old copy then.
    fn lower_marker(&mut self, to: Position) {
        self.is_marker_lowered |= to < self.marker.stored;
        let pending = self.syncs.iter_mut().filter_map(|sync| sync.last.as_mut());
        pending.chain([&mut self.marker.stored]).for_each(|last| *last = to.min(*last));
    }

    fn forget_after(&mut self, index: u64) {
        self.written = self.written.min(index);
        self.durable = self.durable.min(index);
        self.syncs
            .iter_mut()
            .rev()
            .take_while(|sync| sync.through > index)
            .for_each(|sync| sync.through = index);
        self.demanded =
            self.demanded.filter(|(first, _)| *first <= index).map(|(first, last)| (first, last.min(index)));
    }

    /// The log was replaced by an image at `position`, which grew from the log's entries up to `kept`.
    pub fn note_replaced(&mut self, position: Position, kept: u64) {
        let index = position.index;
        self.lower_marker(position);
        self.basis = Some(self.basis.unwrap_or(self.written).min(kept));
        self.forget_after(0);
        self.demanded = (index > 0).then_some((1, index));
    }

    /// It goes ahead of the next write.
    pub fn want_evidence(&mut self) {
        self.wants_evidence = true;
    }

    pub fn lacks_latest_term_of(&self, evidence: &Evidence) -> bool {
        evidence.tells_of_later_term_than(&self.written_evidence)
    }

    pub fn note_synced(&mut self, now: Moment, id: SyncId) {
        while let Some(sync) = self.syncs.pop_front_if(|sync| sync.id <= id) {
            self.durable = self.durable.max(sync.through);
            self.durable_hard_state = Some(sync.hard_state);
            self.backlog -= sync.bytes;
            self.last_sync_took = now - sync.asked;
            if sync.id > self.marked_ahead_of {
                (self.marker.term, self.marker.vote) = (sync.hard_state.term, sync.hard_state.vote);
            }
            self.marker.stored = sync.last.unwrap_or(self.marker.stored);
            self.is_blank &= self.marker.stored.index == 0 && self.marker.vote.is_none();
        }
        self.demanded.take_if(|(_, last)| *last <= self.durable);
    }

    /// Hands over what the disk has room for. `image` is what the image holds, if it is whole.
    pub fn write(
        &mut self,
        now: Moment,
        (hard_state, evidence): (HardState, &Evidence),
        log: &Log,
        image: Option<&Summary>,
        actions: &mut VecDeque<Action>,
    ) {
        if std::mem::take(&mut self.is_marker_lowered) {
            actions.push_back(Action::SetMarker(self.marker()));
        }
        // How far the others are is not worth a write of its own, or it could put off an image for ever.
        let image_waits = self.basis.is_some() && !self.syncs.is_empty();
        let is_worth_writing = std::mem::take(&mut self.wants_evidence)
            || (self.written < log.last().index && !image_waits && *evidence != self.written_evidence);
        if std::mem::take(&mut self.is_to_be_tried)
            || hard_state != self.written_hard_state
            || is_worth_writing
        {
            actions.push_back(Action::SetMeta(hard_state.encode(evidence)));
            (self.written_hard_state, self.written_evidence) = (hard_state, evidence.clone());
            self.needs_sync = true;
        }
        // A checkpoint would come only after all of these entries.
        let lacks_room = |image: &Summary| {
            self.written < image.position.index
                && log.bytes_between(self.written, image.position.index) > self.room_for_entries()
        };
        let needs_image = self.written < log.base().index || image.is_some_and(lacks_room);
        self.basis = self.basis.or(needs_image.then_some(self.written));
        if let Some((image, basis)) = image.zip(self.basis).filter(|_| self.syncs.is_empty()) {
            actions.push_back(Action::Install { mark: image.to_mark(), basis });
            (self.written, self.basis, self.needs_sync) = (image.position.index, None, true);
        }
        // A checkpoint waits behind the backlog, so this bounds the log on the disk too.
        let most_backlog =
            self.image_size.clamp(self.backlog_limit / 8, self.backlog_limit).min(self.room_for_entries());
        while let Some(entry) = log.get(self.written + 1) {
            if self.basis.is_some() || self.backlog >= most_backlog {
                break;
            }
            let bytes = log.bytes_between(self.written, entry.index);
            actions.push_back(Action::Append(entry.clone()));
            self.written = entry.index;
            self.backlog += bytes;
            self.loose_bytes += bytes;
            self.needs_sync |= self.durability == Durability::Disk
                || self.demanded.is_some()
                || self.loose_bytes >= self.backlog_limit / 16;
        }
        if std::mem::take(&mut self.needs_sync) {
            self.last_sync.0 += 1;
            let (id, bytes) = (self.last_sync, std::mem::take(&mut self.loose_bytes));
            let last = self.written().and_then(|index| Some(Position { term: log.term(index)?, index }));
            self.syncs.push_back(PendingSync {
                id,
                asked: now,
                through: self.written,
                last,
                bytes,
                hard_state,
            });
            actions.push_back(Action::Sync(id));
        }
    }
}
