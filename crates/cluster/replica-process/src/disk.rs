//! The replica's log and checkpoints, in the terms of [`replica`].

use std::collections::{BTreeSet, VecDeque};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Result, anyhow, bail, ensure};
use budget::settings::window::{FLUSH_STEP, SLOW_FLUSH, SLOWEST_FLUSH};
use bytes::Bytes;
use hosting::damage::{self, blobs_added, entry, epoch_in, lost_blobs, mark_of, set_aside, stored_mark};
use hosting::earlier::Earlier;
use hosting::folder;
use hosting::marker::MarkerFile;
use hosting::second_chance::{self, SecondChance};
use hosting::trace::{Event, Trace};
use image::store::{self, Loaded, Loader, Need, Recovered, Store, StoreError, Ticket, Urgency};
use image::{BlobStore, Image};
use mio::Waker;
use model::{Assignment, RecordState};
use primary::records;
use replica::{Entry, Input, Mark, Position, Role, Saved, SyncId};
use state::ContentHash;
use wire::{Durability, Term};

use super::base_files::BaseFiles;
use super::checkpoint_turns::CheckpointTurns;
use super::service::Service;
use super::timed_replica::TimedReplica;

/// The program is paused meanwhile, and a handover must still fit in the promised stall.
const LONGEST_BACKLOG: Duration = Duration::from_secs(1);
/// A primary whose disk finishes no sync for this long hands over. As a backup it is seen to be behind, and is replaced.
const LONGEST_SYNC: Duration = Duration::from_secs(10);
/// The daemon's pings bring a turn every second. After a longer gap than this, the disk's thread may have stood still too.
const LONGEST_GAP: Duration = Duration::from_secs(2);
/// Time enough to ask each of the other nodes for a base file.
const LONGEST_WAIT_FOR_BLOB: Duration = Duration::from_secs(3);
/// More room than this makes no difference to the replica.
const AMPLE_ROOM: u64 = 1 << 30;

pub(super) struct Disk {
    folder: PathBuf,
    store: Store,
    /// Until that has a seat.
    second_chance: Option<SecondChance>,
    turns: CheckpointTurns,
    pub marker: MarkerFile,
    pub base_files: BaseFiles,
    /// A checkpoint of this index or a later one is wanted, however short the log is.
    wanted_checkpoint: u64,
    lacks_files_since: Option<Instant>,
    /// Whether the program has failed here while the disk gave no reads, and it still gives none.
    awaits_reads: bool,
    told_of_lack: bool,
    /// The last entry that was handed to the store.
    written: Position,
    /// The index of the last that a sync has been asked for.
    asked_to_sync: u64,
    syncs: VecDeque<(Ticket, SyncId, Position)>,
    /// For how long one of those has waited with none finishing, and as of when.
    sync_wait: Option<(Duration, Instant)>,
    was_hanging: bool,
    was_failing: bool,
    /// What the replica was last told.
    image_size: u64,
    room: u64,
    /// Whether files wait for a disk that takes no writes, or takes them too slowly.
    is_hampered: bool,
    is_backlogged: bool,
    backlogged_since: Option<Instant>,
    awaits_blob_since: Option<Instant>,
}

impl Disk {
    pub fn had_broken_write(&self) -> bool {
        self.store.had_broken_write()
    }

    /// Loads what was saved. If that is damaged, it is set aside and this fails: the next process starts
    /// empty, and is repaired from the other replicas. With a loader, the image is empty so far.
    pub fn open(
        folder: &Path,
        marker: MarkerFile,
        (options, turns): (store::Options, CheckpointTurns),
        blobs: &BlobStore,
        waker: Arc<Waker>,
    ) -> Result<(Self, (Option<Loader>, Image), Saved)> {
        let for_store = waker.clone();
        let wake = move || drop(for_store.wake());
        second_chance::put_back(folder)?;
        Earlier::left_over(folder).into_iter().for_each(Earlier::delete_later);
        let (mut store, Recovered { meta, mut image, mut mark, entries }) =
            match Store::open(folder, options.clone(), epoch_in, wake.clone()) {
                Err(damage @ StoreError::Corrupt(_)) => return Err(set_aside(folder, damage.into())),
                opened => opened?,
            };
        if store.had_broken_write() {
            tracing::warn!(
                "the log ends in a write that a power cut has torn, or that is damaged: starting without it"
            );
        }
        import(folder, &mut store, &mut image, &mut mark)?;
        let second_chance = SecondChance::watch(folder, options, wake)?;
        let logged = blobs_added(&entries).map_err(|damage| set_aside(folder, damage))?;
        let needed = BTreeSet::from_iter(image.blobs().chain(logged.iter().map(|(_, blob)| *blob)));
        let lost = lost_blobs(blobs, &needed, || {})?;
        let entries = Vec::from_iter(entries.into_iter().map(entry));
        // No other replica need have what only an uncommitted entry names, and none could then follow this log.
        let committed = entries.iter().map(Entry::committed_before).max().unwrap_or(0);
        if logged.iter().any(|(index, blob)| *index > committed && lost.contains(blob)) {
            return Err(set_aside(
                folder,
                anyhow!("the log ends with a base file that is damaged or missing"),
            ));
        }
        if !lost.is_empty() {
            tracing::warn!("starting without {} base files that are damaged or missing", lost.len());
        }
        // The last process may have fetched one again, and not synced it.
        store.need_blobs(needed.difference(&lost).copied().collect());
        let saved = Saved { meta, mark: mark_of(mark), entries, marker: marker.get() };
        let loader = store.take_loader();
        Ok((
            Self {
                folder: folder.to_owned(),
                store,
                second_chance,
                marker,
                base_files: BaseFiles::new(blobs.clone(), waker, logged, lost),
                wanted_checkpoint: 0,
                lacks_files_since: None,
                awaits_reads: false,
                told_of_lack: false,
                written: Position::default(),
                asked_to_sync: u64::MAX,
                turns,
                syncs: VecDeque::new(),
                sync_wait: None,
                was_hanging: false,
                was_failing: false,
                image_size: 0,
                room: u64::MAX,
                is_hampered: false,
                is_backlogged: false,
                backlogged_since: None,
                awaits_blob_since: None,
            },
            (loader, image),
            saved,
        ))
    }

    /// `lost` are those of the image's base files that are damaged or missing.
    pub fn take_loaded(&mut self, loaded: Loaded, lost: BTreeSet<ContentHash>) -> Image {
        let image = self.store.take_loaded(loaded);
        if !lost.is_empty() {
            tracing::warn!("starting without {} base files that are damaged or missing", lost.len());
        }
        self.store.need_blobs(image.blobs().filter(|it| !lost.contains(it)).collect());
        self.base_files.note_lost(lost);
        image
    }

    pub fn append(&mut self, entry: Entry, trace: &mut Trace) -> Result<()> {
        self.store.forgo_blobs(self.base_files.drop_entries(entry.index));
        if let Some(epoch) = entry.epoch() {
            let blobs = image::blobs_needed(&epoch)?;
            self.base_files.note_entry(entry.index, &blobs);
            if !blobs.is_empty() {
                let names = || blobs.iter().map(ToString::to_string).collect();
                trace.write(|| Event::NeedsBaseFiles { index: entry.index, names: names() })?;
            }
            self.store.need_blobs(blobs);
        }
        self.written = Position { term: entry.term, index: entry.index };
        self.store.append(store::Entry { index: entry.index, term: entry.term.0, bytes: entry.bytes });
        Ok(())
    }

    pub fn set_meta(&mut self, meta: &[u8]) {
        self.store.set_meta(meta);
    }

    pub fn install(&mut self, mark: Mark, basis: u64, image: &Image) {
        self.written = Position { term: mark.term, index: mark.index };
        self.store.forgo_blobs(self.base_files.drop_entries(0));
        self.store.install(stored_mark(mark), basis, image);
    }

    pub fn save_imported(&mut self, chunk: Bytes, size: u64, image: &Image) {
        self.store.save_imported(chunk, size, image);
    }

    pub fn has_room_for_imported(&mut self) -> bool {
        self.store.has_room_for_imported()
    }

    pub fn set_urgency(&self, urgency: Urgency) {
        self.store.set_urgency(urgency);
    }

    /// `rank` is this replica's place in an order that all agree on.
    pub fn checkpoint_if_due(
        &mut self,
        now: Instant,
        (image, replica): (&Image, &TimedReplica),
        peer_is_writing: bool,
        rank: usize,
    ) {
        self.store.note_time(now);
        self.store.note_image(image);
        let need = match self.store.checkpoint_need() {
            Need::None if self.store.checkpointed() < self.wanted_checkpoint => Need::Due,
            need => need,
        };
        if !self.turns.has_come(now, need == Need::Due, peer_is_writing, rank) && need != Need::Overdue {
            return;
        }
        if let Some(mark) = replica.checkpoint_mark() {
            self.turns.note_begun(now);
            self.store.checkpoint(stored_mark(mark), image);
        } else if let Some(mark) = replica.mark().filter(|_| need == Need::Overdue) {
            self.store.checkpoint_ahead(stored_mark(mark), image);
        }
    }

    /// Whether one of this settled index or a later one is saved. If not, one becomes due.
    pub fn has_checkpoint_from(&mut self, index: u64) -> bool {
        self.wanted_checkpoint = index;
        self.store.checkpointed() >= index
    }

    pub fn note_blobs_go(&mut self, blobs: Vec<ContentHash>) {
        self.store.note_blobs_go(blobs);
    }

    pub fn flush_time(&self) -> Duration {
        self.store.flush_time()
    }

    /// See [`budget::Path::slow_flush`].
    pub fn slow_flush(&self) -> Duration {
        flush_to_tell(self.store.flush_time(), self.store.least_flush())
    }

    pub fn is_checkpointing(&self) -> bool {
        self.store.is_checkpointing()
    }

    /// The replica has its vote again.
    pub fn repaired(&self) {
        damage::discard(&self.folder);
        self.take_earlier().into_iter().for_each(Earlier::delete_later);
    }

    pub fn take_earlier(&self) -> Option<Earlier> {
        Earlier::take(&self.folder)
    }

    /// If the replica can wait, the sync may be finished on return, and nothing will wake the caller for that.
    pub fn sync(&mut self, id: SyncId, replica: &TimedReplica) {
        // As on the backup that is spared: the others have committed part of what this sync is for.
        let asked_before = std::mem::replace(&mut self.asked_to_sync, self.written.index);
        self.store.set_unhurried(replica.heard_committed() > Some(asked_before));
        let ticket = if replica.is_idle_while_syncing() { self.store.sync_here() } else { self.store.sync() };
        self.syncs.push_back((ticket, id, self.written));
    }

    /// Says whether to be woken when a sync finishes. Returns `true` if so, and one has finished already.
    pub fn wake_for_syncs(&self, wanted: bool) -> bool {
        self.store.hush(!wanted);
        let is_done =
            |(ticket, ..): &(Ticket, _, _)| self.store.durable().is_ok_and(|durable| *ticket <= durable);
        wanted && self.syncs.front().is_some_and(is_done)
    }

    /// For a process that is ending. If a file could not be read back, the next process must not meet it again.
    pub fn set_aside_if_damaged(&self, error: anyhow::Error) -> anyhow::Error {
        match self.store.durable() {
            Err(StoreError::Corrupt(_)) => set_aside(&self.folder, error),
            _ => error,
        }
    }

    /// If the disk is why, another try here would only fail too, and be counted against the program.
    pub fn note_program_failure(&mut self) {
        self.awaits_reads = self.store.fails_reads();
    }

    /// Why what is on the disk does not count as a copy just now. One that takes no writes is only slow to the replica.
    pub fn trouble(&self) -> Option<String> {
        let lost = self.base_files.lost();
        match lost.first() {
            None => self.store.trouble().map(|error| error.to_string()),
            Some(first) => Some(format!("{} base files are damaged or missing, such as {first}", lost.len())),
        }
    }

    /// Tells the replica whether its image can take more.
    pub fn tell_backlog(&mut self, image: &Image, replica: &mut TimedReplica) {
        let is_backlogged = image.is_backlogged();
        if std::mem::replace(&mut self.is_backlogged, is_backlogged) != is_backlogged {
            replica.tell(Input::Backlogged(is_backlogged));
        }
    }

    fn tell_size(&mut self, image: &Image, replica: &mut TimedReplica) {
        let size = (image.touched_bytes() + image.metadata_bytes() + image.file_bytes()).next_power_of_two();
        if std::mem::replace(&mut self.image_size, size) != size {
            replica.tell(Input::ImageSize(size));
        }
    }

    /// In steps, so that the replica is seldom told.
    fn tell_room(&mut self, replica: &mut TimedReplica) {
        let room = match self.store.room_for_log() {
            AMPLE_ROOM.. => u64::MAX,
            bytes => bytes.checked_ilog2().map_or(0, |bits| 1 << bits),
        };
        if std::mem::replace(&mut self.room, room) != room {
            replica.tell(Input::DiskRoom(room));
        }
    }

    /// Tells the replica whether the disk hampers it, and of the latest sync that has finished. An error ends the replica.
    pub fn tell_progress(
        &mut self,
        now: Instant,
        service: &Service,
        replica: &mut TimedReplica,
        trace: &mut Trace,
    ) -> Result<()> {
        self.lacks_files_since =
            self.lacks_files_since.or(Some(now)).filter(|_| !self.base_files.lost().is_empty());
        self.awaits_reads = self.awaits_reads && self.store.fails_reads();
        let lacks_files = self.lacks_files_since.is_some() || self.awaits_reads;
        if std::mem::replace(&mut self.told_of_lack, lacks_files) != lacks_files {
            replica.tell(Input::LacksFiles(lacks_files));
        }
        if let Some(image) = service.loaded_image() {
            self.tell_backlog(image, replica);
            self.tell_size(image, replica);
        }
        self.tell_room(replica);
        self.backlogged_since = self.backlogged_since.or(Some(now)).filter(|_| self.is_backlogged);
        let is_hampered = self
            .backlogged_since
            .is_some_and(|since| now >= since + LONGEST_BACKLOG || self.store.trouble().is_some())
            || service.missing_files.should_make_way(now);
        if std::mem::replace(&mut self.is_hampered, is_hampered) != is_hampered {
            replica.tell(Input::Hampered(is_hampered));
        }
        let hangs = self.hangs();
        if std::mem::replace(&mut self.was_hanging, hangs) != hangs {
            replica.tell(Input::DiskHangs(hangs));
        }
        let fails = self.store.trouble().is_some();
        if !std::mem::replace(&mut self.was_failing, fails) && fails {
            replica.tell(Input::DiskFails);
        }
        self.check_wait_for_blob(now, service, replica)?;
        self.check_second_chance(service, replica)?;
        let durable = self.store.durable()?;
        let finished = std::iter::from_fn(|| self.syncs.pop_front_if(|(ticket, ..)| *ticket <= durable));
        if let Some((_, sync, Position { term, index })) = finished.last() {
            trace.write(|| Event::Saved { term, index })?;
            replica.tell(Input::Synced(sync));
            self.sync_wait = None;
        }
        self.store.await_vote(!replica.is_vote_saved());
        let (waited, as_of) = self.sync_wait.unwrap_or((Duration::ZERO, now));
        self.sync_wait = (!self.syncs.is_empty()).then(|| (waited + (now - as_of).min(LONGEST_GAP), now));
        Ok(())
    }

    /// With a primary that has a majority, a seat is on its way. A suspended service's recovery counts on the files
    /// where they are.
    fn check_second_chance(&mut self, service: &Service, replica: &TimedReplica) -> Result<()> {
        self.second_chance.take_if(|_| replica.has_seated_store());
        if self.second_chance.as_ref().is_some_and(SecondChance::has_come)
            && service.assignment.placement.standing.state == RecordState::Live
            && replica.status().primary.is_none()
        {
            // It is the new store's, and would have the old one taken for a copy from the past.
            self.marker.set(None);
            second_chance::make_way(&self.folder, replica.last().index > 0)?;
            bail!("the data that was set aside can be read again");
        }
        Ok(())
    }

    /// One that gives errors is reported as it is.
    fn hangs(&self) -> bool {
        self.sync_wait.is_some_and(|(waited, _)| waited >= LONGEST_SYNC) && self.store.trouble().is_none()
    }

    /// Whether it needs a base file that no other node has given, though the log may have been saved with it.
    pub fn has_waited_in_vain(&self, now: Instant) -> bool {
        is_in_vain(self.awaits_blob_since, now) || is_in_vain(self.lacks_files_since, now)
    }

    /// For a replica that may not end, and whose own machine no longer has such a file either.
    pub fn give_up_on_lost_files(&mut self, replica: &mut TimedReplica) {
        if self.base_files.is_any_still_lost()
            && let Some(kept) = replica.take_back_uncommitted()
        {
            tracing::warn!(kept, "dropping uncommitted epochs, since a base file of the log is nowhere");
            self.store.forgo_blobs(self.base_files.drop_entries(kept + 1));
        }
    }

    /// An entry whose base file no node has would block the log for good, and with it the vote that the replica must
    /// save before that entry can be replaced. The next process starts from what the disk has, which is before it.
    fn check_wait_for_blob(&mut self, now: Instant, service: &Service, replica: &TimedReplica) -> Result<()> {
        self.awaits_blob_since = self.awaits_blob_since.or(Some(now)).filter(|_| self.store.awaits_blob());
        if is_in_vain(self.awaits_blob_since, now) {
            let status = replica.status();
            let is_led = status.primary.is_some() && status.role != Role::Primary;
            let may_be_needed = service.assignment.spec.durability == Durability::Memory && !is_led;
            ensure!(may_be_needed, "the log can't be saved without a base file that is damaged or missing");
        }
        Ok(())
    }
}

fn is_in_vain(waits_since: Option<Instant>, now: Instant) -> bool {
    waits_since.is_some_and(|since| now >= since + LONGEST_WAIT_FOR_BLOB)
}

/// Unless the disk is very slow, the time that its bytes take doesn't count: a larger window would only add to that.
/// It changes in steps, so that the peers are seldom told.
fn flush_to_tell(lately: Duration, least: Duration) -> Duration {
    let flush = lately.min(if lately >= SLOW_FLUSH { SLOWEST_FLUSH } else { least });
    FLUSH_STEP * flush.div_duration_f64(FLUSH_STEP) as u32
}

/// If the daemon has left a snapshot beside a new store, that becomes its first checkpoint.
fn import(folder: &Path, store: &mut Store, image: &mut Image, mark: &mut store::Mark) -> Result<()> {
    let snapshot = folder.with_file_name(folder::IMPORT);
    if !snapshot.try_exists()? {
        return Ok(());
    }
    if mark.index == 0 {
        let assignment: Assignment = folder::load(&folder.with_file_name("assignment"))?;
        image::snapshot::load_into(image, &snapshot)?;
        let Assignment { service, placement, .. } = assignment;
        let mut term = Term(1);
        if let Some(recovery) = placement.standing.recovery_from_copy() {
            let (first, index) = (records::identity(image, recovery.of), image.index() + 1);
            records::set_identity(image, service, first);
            records::set_kept_failing(image, recovery.copy.keeps_failing);
            image.cut(index);
            image.settle(index);
            term = recovery.copy.term;
        }
        let founders = Mark::of_import(image.index(), term, placement.members.iter().map(|it| it.node));
        *mark = store::Mark { index: founders.index, term: founders.term.0, note: founders.note.clone() };
        store.install(stored_mark(founders), 0, image);
        let ticket = store.sync();
        while store.durable()? < ticket {
            thread::sleep(Duration::from_millis(10));
        }
    }
    Ok(fs::remove_file(snapshot)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn peers_are_told_of_a_disk_that_is_somewhat_slow_unless_that_is_for_its_bytes() {
        let told = [(3, 1), (60, 52), (60, 1), (410, 1), (900, 900)].map(|(lately, least)| {
            flush_to_tell(Duration::from_millis(lately), Duration::from_millis(least)).as_millis()
        });
        assert_eq!(told, [0, 50, 0, 400, 500]);
    }
}
