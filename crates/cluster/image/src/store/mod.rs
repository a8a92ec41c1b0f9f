//! A replica's folder: its log, a little metadata, a checkpoint of its image, and the `pages` of its files.
//!
//! The event loop holds a [`Store`], whose calls only queue work; none but `open` and `sync_here` blocks.
//! One thread (`writer`) appends to the `log`, as many entries to a flush as have gathered. Once the log
//! has grown, another writes a `checkpoint`, and the log before that is reused. Most checkpoints only add what
//! has changed to a `chain` of files. All writes go through `disk`.
//! An image that was copied from a peer goes into the log too, as an *increment*, unless most of it is new.
//! A whole copy is saved while it is `arriving`. Now and then a `scrub` reads the checkpoint and the log back.
//!
//! The folder levels off at a whole image, a chain and a log of about half that size each, and the files. It has a
//! second whole image while that is written.
//! However slow a checkpoint is, the log can't outrun it, or take its `room`.

mod arriving;
mod batch;
mod chain;
mod checkpoint;
mod deleting;
mod disk;
mod loader;
mod log;
mod lull;
mod mending;
mod pages;
mod payloads;
mod reader;
mod recovery;
mod replay;
mod retry;
mod room;
mod salvage;
mod scan;
mod scrub;
mod unread;
mod writer;

use std::cell::Cell;
use std::collections::HashSet;
use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, mpsc};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use state::ContentHash;

use self::arriving::Inlet;
pub use self::arriving::Urgency;
use self::batch::Record;
use self::chain::Chain;
pub use self::chain::may_have_checkpoint;
pub use self::deleting::{delete_at_once, delete_gently};
use self::disk::Disk;
pub use self::disk::{BLOCK, Device, DirectWrites, Writes};
pub(crate) use self::disk::{blocks_for, bypass_cache};
pub use self::loader::{Loaded, Loader};
use self::log::Log;
use self::lull::Lull;
use self::recovery::Checkpoint;
pub use self::recovery::was_never_opened;
use self::retry::Retries;
pub use self::salvage::{read_if_sound, salvage};
pub use self::unread::{await_readable, is_readable_again};
use self::writer::{Job, Writer};
use crate::image::Unsaved;
use crate::{BlobStore, Image, export};

/// Entries that nobody waits for are written once there are this many bytes of them.
const LAZY_BYTES: u64 = 256 << 10;
/// A log is left alone until it is half the size of the last checkpoint, and this long.
const SHORT_LOG: u64 = 1 << 20;
/// A small and busy service is checkpointed only this often, unless its log gets long.
const CHECKPOINT_GAP: Duration = Duration::from_secs(10);
const LONG_LOG: u64 = 64 << 20;
/// Within this time of a checkpoint, it must get this long. Each would write all of a heavy writer's image again.
const BRIEF_GAP: Duration = Duration::from_secs(1);
const FAST_LOG: u64 = 256 << 20;
/// A restart would be slow to apply more than this in small epochs. So a large image is checkpointed sooner, by up to
/// this factor. With a higher one, its chain would fill up, and it would be written whole too often.
const SLOW_TO_APPLY: u64 = 128 << 20;
const MOST_SOONER: u64 = 8;
/// A short log can stand for much of files, which a restart has to write again. This much counts as a byte of log.
const FILES_PER_LOG: u64 = 4;
/// A primary's image grows before its log does, by at most this.
const AHEAD_OF_LOG: u64 = 32 << 20;
/// A restart reads a long log twice, so no more of it than this is excused as growth.
const MOST_GROWTH: u64 = 256 << 20;
/// A smaller copy is written in less time than the further flushes for saving it as it arrives may take.
const LARGE_COPY: u64 = 32 << 20;
/// A fill makes the image at least this much larger, and is over once it has stopped growing in such steps.
const LARGE_FILL: u64 = 32 << 20;
const FILL_STEP: u64 = 4 << 20;

type Wake = Arc<dyn Fn() + Send + Sync>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry<Payload = Bytes> {
    pub index: u64,
    pub term: u64,
    pub bytes: Payload,
}

/// Finds the epoch in an entry, if it has one.
pub type EpochIn = fn(Entry) -> Option<Bytes>;

/// What a store must know of entries to apply most of a long log as it opens, and so not hold it all in memory.
#[derive(Clone, Copy)]
pub struct Settling {
    /// The few bytes that `settle` needs of an entry.
    pub outline: fn(&Entry) -> Bytes,
    /// Of outlines that follow a mark, takes those that they show to be committed, up to so many. Returns their mark.
    pub settle: fn(&Mark, Vec<Entry>, usize) -> Option<Mark>,
}

/// The place in the log that a checkpoint stands for, and whatever else the caller keeps with it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    pub index: u64,
    pub term: u64,
    pub note: Vec<u8>,
}

/// Is told how long a large write has taken, with its flush, and says when that file may have the next.
pub type NextTurn = Arc<dyn Fn(Duration) -> Instant + Send + Sync>;

#[derive(Clone, Default)]
pub struct Options {
    /// Made durable before entries and installed images that need them.
    pub blobs: Option<BlobStore>,
    /// Stands in for [`DirectWrites`].
    pub device: Option<Device>,
    /// For a disk that is shared.
    pub next_turn: Option<NextTurn>,
    /// Is called before each read while the store is opened, and may hold that up.
    pub before_read: Option<Arc<dyn Fn() + Send + Sync>>,
    /// A checkpoint of so many bytes is left to a [`Loader`], if the log can be read without it.
    pub puts_off_image_from: Option<u64>,
    pub settling: Option<Settling>,
}

/// What a folder held. An old copy of the folder can't be told from a current one: only the other replicas know
/// whether this is all.
pub struct Recovered {
    /// The last `set_meta`.
    pub meta: Option<Vec<u8>>,
    /// The checkpoint, or the last image that was installed: an empty one and a zero mark if there is none.
    /// With [`Options::settling`], committed entries may have been applied to it, and the mark is then the last one's.
    /// It is empty if the store has a [loader](Store::take_loader).
    pub image: Image,
    pub mark: Mark,
    /// The entries after the mark, not applied.
    pub entries: Vec<Entry>,
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum StoreError {
    #[error("saved data is damaged: {0}")]
    Corrupt(String),
    /// Only within this module. It becomes `Corrupt` or `Disk`.
    #[error("{0}")]
    Unread(String),
    /// Only within this module. The log is then held in memory.
    #[error("{0}")]
    Unapplied(String),
    #[error("saved data has format {0}, from a release that this one can't read: install that release again")]
    Version(u8),
    #[error("the disk failed: {0}")]
    Disk(String),
    #[error("the disk is full")]
    Full,
    #[error("the machine is short of memory")]
    NoMemory,
}

impl From<io::Error> for StoreError {
    fn from(error: io::Error) -> Self {
        Self::from(&error)
    }
}

impl From<&io::Error> for StoreError {
    fn from(error: &io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Self::Full,
            _ if shortage::is_cause_of(error) => Self::NoMemory,
            _ => Self::Disk(error.to_string()),
        }
    }
}

impl StoreError {
    /// For an error from reading a file.
    fn of_reading(path: &Path, error: io::Error) -> Self {
        let cause = format!("{}: {error}", path.display());
        match crate::error::is_unreadable(&error) {
            true if Errno::from_io_error(&error) == Some(Errno::IO) => Self::Unread(cause),
            // The file system has found wrong bytes in its own records.
            true => Self::Corrupt(cause),
            false => error.into(),
        }
    }
}

/// Whether the log has grown enough for a checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    None,
    Due,
    /// It has grown by half again, and should wait no longer.
    Overdue,
    BeingMet,
}

/// Names a call of `sync`. Later ones are greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket(pub u64);

/// What the writer tells the event loop.
#[derive(Default)]
struct Progress {
    durable: AtomicU64,
    /// Whether the event loop would rather not be woken when `durable` grows.
    hushed: AtomicBool,
    failure: OnceLock<StoreError>,
    had_broken_write: AtomicBool,
    /// Jobs of the event loop that the writer has yet to take.
    queued: AtomicU64,
    /// Bytes of records written since the store was opened.
    written: AtomicU64,
    /// Bytes of log since the last checkpoint began.
    log_size: AtomicU64,
    /// How much of that has gone to make the image larger. A checkpoint would only write it again.
    growth: AtomicU64,
    /// The excess of the log that the last checkpoint ended.
    last_excess: AtomicU64,
    checkpoint_size: AtomicU64,
    checkpointed: AtomicU64,
    /// About what the checkpoint that is being written will take.
    planned_size: AtomicU64,
    /// How much longer the log may get, and leave room for a whole checkpoint.
    room: AtomicU64,
    /// In microseconds, of the quicker of the log's last two flushes.
    flush_time: AtomicU64,
    /// The same for its small batches alone.
    least_flush: AtomicU64,
    checkpointing: AtomicBool,
    urgency: Mutex<Urgency>,
    awaits_vote: AtomicBool,
    is_unhurried: AtomicBool,
    awaits_blob: AtomicBool,
    forgone: Mutex<HashSet<ContentHash>>,
    /// What the scrub has found, until a checkpoint has replaced it.
    damage: Mutex<Option<StoreError>>,
}

impl Progress {
    fn urgency(&self) -> Urgency {
        *self.urgency.lock().expect("nothing panics with this lock")
    }

    fn forgone(&self) -> MutexGuard<'_, HashSet<ContentHash>> {
        self.forgone.lock().expect("nothing panics with this lock")
    }

    fn damage(&self) -> Option<StoreError> {
        self.damage.lock().expect("nothing panics with this lock").clone()
    }

    fn set_damage(&self, damage: Option<StoreError>) {
        *self.damage.lock().expect("nothing panics with this lock") = damage;
    }

    /// `whole_size` is what the image would take in one file.
    fn note_checkpoint(&self, chain: &Chain, whole_size: u64) {
        self.checkpoint_size.store(chain.bytes.min(whole_size), Ordering::Relaxed);
    }

    /// About what a whole checkpoint would take.
    fn whole_size(&self) -> u64 {
        self.checkpoint_size.load(Ordering::Relaxed) + self.growth.load(Ordering::Relaxed)
    }

    /// What a checkpoint would save.
    fn excess(&self) -> u64 {
        self.log_size.load(Ordering::Relaxed).saturating_sub(self.growth.load(Ordering::Relaxed))
    }

    /// The excess that is worth a checkpoint.
    fn worthwhile(&self, least: u64) -> u64 {
        least.max(self.whole_size() / 2)
    }

    /// The excess at which a checkpoint should wait no longer.
    fn overdue(&self, least: u64) -> u64 {
        self.worthwhile(least) * 3 / 2
    }

    fn log_exceeds(&self, least: u64) -> bool {
        self.excess() > self.worthwhile(least)
    }

    /// The excess at which one is due, unless the last has only just been written.
    fn usual(&self) -> u64 {
        let enough = self.worthwhile(SHORT_LOG);
        SLOW_TO_APPLY.clamp(enough / MOST_SOONER, enough)
    }

    /// About how long the log will get before the next checkpoint.
    fn expected(&self) -> u64 {
        self.usual().max(self.last_excess.load(Ordering::Relaxed))
    }

    /// Whether a checkpoint would spare a restart much, and take little from a fill.
    fn is_worth_saving_fill(&self) -> bool {
        self.growth.load(Ordering::Relaxed) >= LARGE_FILL
            && self.log_size.load(Ordering::Relaxed) > self.usual()
    }

    /// `gap` gives the time since the last checkpoint began.
    fn need(&self, gap: impl Fn() -> Duration, are_files_wasteful: bool) -> Need {
        let excess = self.excess();
        let is_just_saved = || self.checkpoint_size.load(Ordering::Relaxed) > 0 && gap() < BRIEF_GAP;
        let long = if excess > LONG_LOG && is_just_saved() { FAST_LOG } else { LONG_LOG };
        let is_of_use = are_files_wasteful || excess > self.usual();
        if excess > self.overdue(long) || self.damage().is_some() {
            Need::Overdue
        } else if is_of_use && (self.log_exceeds(long) || gap() > CHECKPOINT_GAP) {
            Need::Due
        } else {
            Need::None
        }
    }
}

/// Dropping it waits for the syncs that were asked for, and abandons the rest.
pub struct Store {
    disk: Arc<Disk>,
    jobs: mpsc::Sender<Job>,
    /// Its thread lets go of it only to wait for jobs.
    writer: Arc<Mutex<Writer>>,
    thread: Option<JoinHandle<()>>,
    progress: Arc<Progress>,
    wake: Wake,
    loader: Option<Loader>,
    arriving: Option<Inlet>,
    /// A checkpoint that begins once the log has come to its mark.
    ahead: Option<(Mark, Unsaved)>,
    unsent: Vec<Record>,
    /// Bytes of records taken from the caller, and passed on to the writer.
    taken: u64,
    sent: u64,
    lull_in_writes: Lull,
    lull_in_growth: Lull,
    ticket: Ticket,
    /// What `durable` last said.
    reported: Cell<Ticket>,
    last_checkpoint: Instant,
    next_scrub: Instant,
    /// How much had been written to the page file by then.
    files_checkpointed: u64,
    image_size: u64,
}

impl Store {
    /// Creates the folder if need be. `wake` is called, on another thread, when `durable` or `trouble` has news.
    /// What is recovered may not be durable before the first `sync` is done.
    pub fn open(
        folder: &Path,
        options: Options,
        epoch_in: EpochIn,
        wake: impl Fn() + Send + Sync + 'static,
    ) -> Result<(Self, Recovered), StoreError> {
        let wake: Wake = Arc::new(wake);
        let open = |options| Self::try_to_open(folder, options, epoch_in, wake.clone());
        unread::judge_at_once(folder, &options, || match open(options.clone()) {
            // An epoch may need a base file from a peer, or a disk that takes writes.
            Err(StoreError::Unapplied(_)) => open(Options { settling: None, ..options.clone() }),
            opened => opened,
        })
    }

    fn try_to_open(
        folder: &Path,
        options: Options,
        epoch_in: EpochIn,
        wake: Wake,
    ) -> Result<(Self, Recovered), StoreError> {
        let retries = Retries::new({
            let wake = Arc::clone(&wake);
            move || wake()
        });
        let disk = Disk::open(folder, options.clone(), retries)?;
        options.blobs.iter().for_each(|blobs| disk.pages.use_blobs(blobs.clone()));
        let progress = Arc::new(Progress { room: u64::MAX.into(), ..Progress::default() });
        let (log, checkpoint, recovered) =
            recovery::recover(&disk, &progress, epoch_in, &wake).inspect_err(|_| {
                disk.retries.give_up();
                disk.pages.close();
            })?;
        let (chain, loader) = match checkpoint {
            Checkpoint::Loaded(chain) => (chain, None),
            Checkpoint::PutOff(found, committed) => {
                (None, Some(Loader::new(disk.clone(), *found, committed, wake.clone())))
            }
        };
        chain.iter().for_each(|chain| progress.note_checkpoint(chain, recovered.image.checkpoint_size()));
        let (mut store, queue) = Self::new(disk, (log, chain), loader, &recovered, progress, wake.clone());
        let (writer, thread) =
            (Arc::clone(&store.writer), std::thread::Builder::new().name("store-log".into()));
        store.thread = Some(thread.spawn(move || Writer::run(&writer, &queue, &*wake))?);
        Ok((store, recovered))
    }

    /// With the jobs for its writer, which has no thread yet.
    fn new(
        disk: Arc<Disk>,
        files: (Log, Option<Chain>),
        loader: Option<Loader>,
        recovered: &Recovered,
        progress: Arc<Progress>,
        wake: Wake,
    ) -> (Self, mpsc::Receiver<Job>) {
        let (jobs, queue) = mpsc::channel();
        let writer = Writer::new(
            disk.clone(),
            files,
            recovered.meta.clone(),
            disk.options.blobs.clone(),
            &progress,
            jobs.clone(),
        );
        let store = Self {
            disk,
            jobs,
            wake,
            loader,
            arriving: None,
            ahead: None,
            writer: Arc::new(Mutex::new(writer)),
            thread: None,
            progress,
            unsent: Vec::new(),
            taken: 0,
            sent: 0,
            lull_in_writes: Lull::new(1),
            lull_in_growth: Lull::new(FILL_STEP),
            ticket: Ticket::default(),
            reported: Cell::default(),
            last_checkpoint: Instant::now(),
            next_scrub: Instant::now() + scrub::time_until_next(),
            files_checkpointed: 0,
            image_size: recovered.image.touched_bytes(),
        };
        (store, queue)
    }

    /// Whether the log was found to end in part of a write. A power cut has torn that, or else it had been synced, and is
    /// damaged beyond mending. Nothing on this disk tells which.
    pub fn had_broken_write(&self) -> bool {
        self.progress.had_broken_write.load(Ordering::Relaxed)
    }

    /// There is one if the image has been [put off](Options::puts_off_image_from).
    pub fn take_loader(&mut self) -> Option<Loader> {
        self.loader.take()
    }

    pub fn take_loaded(&mut self, Loaded { image, chain }: Loaded) -> Image {
        if let Some(chain) = chain {
            self.progress.note_checkpoint(&chain, image.checkpoint_size());
            self.send(Job::Loaded(chain));
        }
        (self.image_size, self.last_checkpoint) = (image.touched_bytes(), Instant::now());
        image
    }

    /// Replaces any entries from `entry.index` on.
    pub fn append(&mut self, entry: Entry) {
        let reached = self.ahead.take_if(|(mark, _)| (mark.index, mark.term) == (entry.index, entry.term));
        self.ahead.take_if(|(mark, _)| mark.index <= entry.index);
        self.push(Record::Entry(entry));
        reached.into_iter().for_each(|(mark, unsaved)| self.begin_checkpoint(mark, unsaved));
    }

    pub fn set_meta(&mut self, meta: &[u8]) {
        self.push(Record::Meta(meta.to_vec()));
    }

    /// Makes the blobs durable before anything that is appended after this call. One that is missing is waited for.
    pub fn need_blobs(&mut self, blobs: Vec<ContentHash>) {
        if !blobs.is_empty() {
            blobs.iter().for_each(|blob| _ = self.progress.forgone().remove(blob));
            self.send(Job::Blobs(blobs));
        }
    }

    /// Comes before the blobs are deleted, so that one which is needed again is made durable again.
    pub fn note_blobs_go(&mut self, blobs: Vec<ContentHash>) {
        self.send(Job::BlobsGo(blobs));
    }

    /// The index of the last checkpoint that this process has saved. A restart reads nothing from before it.
    pub fn checkpointed(&self) -> u64 {
        self.progress.checkpointed.load(Ordering::Acquire)
    }

    /// These are no longer waited for, since the entries that need them are being replaced.
    pub fn forgo_blobs(&mut self, blobs: impl Iterator<Item = ContentHash>) {
        self.progress.forgone().extend(blobs);
    }

    /// Whether a missing blob holds up all that was handed over after it, be it metadata or an image.
    pub fn awaits_blob(&self) -> bool {
        self.progress.awaits_blob.load(Ordering::Relaxed)
    }

    /// Asks for everything so far to be made durable. Without it, writes go out lazily.
    pub fn sync(&mut self) -> Ticket {
        self.ticket.0 += 1;
        self.send_records(Some(self.ticket));
        self.ticket
    }

    /// As `sync`, but waits for the disk on this thread if that promises to be brief, which saves two
    /// wake-ups. There is then no call of `wake`: ask `durable`.
    pub fn sync_here(&mut self) -> Ticket {
        let is_free = |writer: &MutexGuard<Writer>| {
            self.progress.queued.load(Ordering::Relaxed) == 0 && writer.is_quick_with(self.taken - self.sent)
        };
        let shared = Arc::clone(&self.writer);
        let Some(mut writer) = shared.try_lock().ok().filter(is_free) else { return self.sync() };
        (self.ticket.0, self.sent) = (self.ticket.0 + 1, self.taken);
        if !writer.write_now(std::mem::take(&mut self.unsent), self.ticket) {
            // The writer's thread tries again.
            self.send_records(None);
        }
        self.ticket
    }

    /// While hushed, only a failure calls `wake`. On ending that, ask `durable` what was missed.
    pub fn hush(&self, hushed: bool) {
        self.progress.hushed.store(hushed, Ordering::SeqCst);
    }

    /// Why the disk takes no writes or gives no reads just now. They are tried again, and syncs finish when it does.
    /// Or else the damage that the next checkpoint will repair.
    pub fn trouble(&self) -> Option<StoreError> {
        let of_pages = || self.disk.pages.trouble().map(StoreError::Disk);
        self.disk.retries.error().or_else(of_pages).or_else(|| self.progress.damage())
    }

    /// How much longer the log may get, and still leave the disk room for the next whole checkpoint.
    pub fn room_for_log(&self) -> u64 {
        let is_full = matches!(self.disk.retries.error(), Some(StoreError::Full));
        if is_full { 0 } else { self.progress.room.load(Ordering::Relaxed) }
    }

    /// Whether a page of a file can't be read just now.
    pub fn fails_reads(&self) -> bool {
        self.disk.pages.trouble().is_some()
    }

    /// What a flush of the log has lately taken, but for a single hiccup.
    pub fn flush_time(&self) -> Duration {
        Duration::from_micros(self.progress.flush_time.load(Ordering::Relaxed))
    }

    /// The part of that which any flush takes, however few its bytes.
    pub fn least_flush(&self) -> Duration {
        Duration::from_micros(self.progress.least_flush.load(Ordering::Relaxed))
    }

    /// The latest sync that is done. An error is for good, as when the store's files have been taken away.
    ///
    /// While files wait to be written back, no more syncs count as done. So the disk seems as slow as it is
    /// for all that it has to take, and whatever holds back entries for a slow disk bounds those files too.
    pub fn durable(&self) -> Result<Ticket, StoreError> {
        if let Some(damage) = self.disk.pages.failure() {
            return Err(StoreError::Corrupt(damage.to_owned()));
        }
        if let Some(failure) = self.progress.failure.get() {
            return Err(failure.clone());
        }
        if !self.disk.pages.is_backlogged() {
            self.reported.set(Ticket(self.progress.durable.load(Ordering::SeqCst)));
        }
        Ok(self.reported.get())
    }

    /// Bytes handed over and not yet written.
    pub fn backlog(&self) -> u64 {
        self.taken - self.progress.written.load(Ordering::Relaxed)
    }

    /// Call it every second or more often.
    pub fn note_time(&mut self, now: Instant) {
        self.lull_in_growth.note(now, self.progress.growth.load(Ordering::Relaxed));
        if self.lull_in_writes.note(now, self.sent) {
            self.send(Job::Lull);
        }
        if now >= self.next_scrub {
            self.next_scrub = now + scrub::time_until_next();
            self.send(Job::Scrub);
        }
    }

    /// Call it before `checkpoint_need`.
    pub fn note_image(&mut self, image: &Image) {
        self.arriving.take_if(|_| !image.is_torn());
        let Progress { growth, log_size, .. } = &*self.progress;
        let (before, now) = (self.image_size, image.touched_bytes());
        let most = MOST_GROWTH.min(log_size.load(Ordering::Relaxed) + AHEAD_OF_LOG);
        growth.store(
            (growth.load(Ordering::Relaxed) + now).saturating_sub(before).min(most),
            Ordering::Relaxed,
        );
        self.image_size = now;
    }

    /// Cheap: ask after every apply or settle.
    pub fn checkpoint_need(&self) -> Need {
        if self.is_checkpointing() || self.ahead.is_some() {
            return Need::BeingMet;
        }
        let files_to_replay = self.disk.pages.saved_bytes() - self.files_checkpointed;
        match self.progress.need(|| self.last_checkpoint.elapsed(), self.disk.pages.is_wasteful()) {
            Need::None if files_to_replay > FILES_PER_LOG * self.progress.worthwhile(LONG_LOG) => Need::Due,
            Need::None if self.lull_in_growth.has_come && self.progress.is_worth_saving_fill() => Need::Due,
            need => need,
        }
    }

    pub fn is_checkpointing(&self) -> bool {
        self.progress.checkpointing.load(Ordering::Acquire)
    }

    /// Saves the image's settled state, which is that of `mark`, in the background, and then frees the
    /// log before it. Does nothing while an earlier checkpoint is being saved.
    pub fn checkpoint(&mut self, mark: Mark, image: &Image) {
        if !self.is_checkpointing() {
            self.begin_checkpoint(mark, image.export_for_disk(0));
        }
    }

    /// As `checkpoint`, for a log that is behind the image, and may stay so. The present state is saved once the mark's
    /// entry has been appended, unless another image comes first.
    pub fn checkpoint_ahead(&mut self, mark: Mark, image: &Image) {
        if !self.is_checkpointing() && self.ahead.is_none() {
            self.ahead = Some((mark, image.export_for_disk(0)));
        }
    }

    fn begin_checkpoint(&mut self, mark: Mark, unsaved: Unsaved) {
        self.progress.checkpointing.store(true, Ordering::Release);
        (self.last_checkpoint, self.files_checkpointed) = (Instant::now(), self.disk.pages.saved_bytes());
        self.end_round();
        (self.arriving, self.ahead) = (None, None);
        self.send_records(None);
        self.send(Job::Checkpoint(mark, Box::new(unsaved)));
    }

    /// For each chunk that the image has just imported, of about `size` bytes in all. The next `install` then has
    /// little left to write.
    pub fn save_imported(&mut self, chunk: Bytes, size: u64, image: &Image) {
        if let Some(is_whole) = export::begins_whole(&chunk) {
            (self.arriving, self.ahead) = (None, None);
            if is_whole && size >= LARGE_COPY {
                let (inlet, outlet) = arriving::channel(self.wake.clone());
                self.send(Job::SaveCopy(outlet));
                self.arriving = Some(inlet);
            }
        }
        self.arriving.iter().for_each(|inlet| inlet.send(chunk.clone()));
        self.arriving.take_if(|_| !image.is_torn()).into_iter().for_each(|inlet| inlet.end(image.horizon()));
    }

    /// If not, the next chunk should wait for `wake`, or be asked about again in a second.
    pub fn has_room_for_imported(&mut self) -> bool {
        let has_room = self.arriving.as_mut().and_then(Inlet::has_room);
        self.arriving.take_if(|_| has_room.is_none());
        has_room.unwrap_or(true)
    }

    /// Ends the log with an image that it doesn't lead to. Later syncs wait for it. The entries up to `basis`
    /// are part of that image's past, so it costs what changed after them.
    pub fn install(&mut self, mark: Mark, basis: u64, image: &Image) {
        (self.arriving, self.ahead) = (None, None);
        self.send_records(None);
        self.progress.forgone().retain(|blob| !image.needs_blob(*blob));
        let changes = Box::new(image.export_for_disk(image.since_for(basis)));
        self.send(Job::Install(mark, changes));
        self.end_round();
        self.image_size = image.touched_bytes();
    }

    fn end_round(&mut self) {
        self.progress.last_excess.store(self.progress.excess(), Ordering::Relaxed);
        self.progress.growth.store(0, Ordering::Relaxed);
        self.lull_in_growth = Lull::new(FILL_STEP);
    }

    /// How far a whole image that is installed, or is being, should leave the disk to other stores' logs.
    pub fn set_urgency(&self, urgency: Urgency) {
        *self.progress.urgency.lock().expect("nothing panics with this lock") = urgency;
    }

    /// Whether a vote waits behind the backlog, whose own syncs are then of use to nobody.
    pub fn await_vote(&self, awaits: bool) {
        self.progress.awaits_vote.store(awaits, Ordering::Relaxed);
    }

    /// Whether commits go on without this log, whose syncs may then take a second flush to save bytes.
    pub fn set_unhurried(&self, is_unhurried: bool) {
        self.progress.is_unhurried.store(is_unhurried, Ordering::Relaxed);
    }

    fn push(&mut self, record: Record) {
        self.taken += record.size();
        self.unsent.push(record);
        if self.taken - self.sent >= LAZY_BYTES {
            self.send_records(None);
        }
    }

    fn send_records(&mut self, ticket: Option<Ticket>) {
        self.sent = self.taken;
        let records = std::mem::take(&mut self.unsent);
        self.send(Job::Write(records, ticket));
    }

    /// The writer is gone only after a failure, which `durable` reports.
    fn send(&self, job: Job) {
        self.progress.queued.fetch_add(1, Ordering::Relaxed);
        let _ = self.jobs.send(job);
    }
}

impl Drop for Store {
    fn drop(&mut self) {
        self.disk.retries.give_up();
        self.arriving = None;
        self.send(Job::Stop);
        if let Some(thread) = self.thread.take() {
            let _ = thread.join();
        }
        self.disk.pages.close();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn need(image_mib: u64, log_mib: u64, gap_ms: u64) -> Need {
        let [checkpoint_size, log_size] = [image_mib << 20, log_mib << 20].map(AtomicU64::new);
        Progress { checkpoint_size, log_size, ..Progress::default() }
            .need(|| Duration::from_millis(gap_ms), false)
    }

    #[test]
    fn a_large_image_keeps_a_short_log_but_its_replicas_may_take_long_turns() {
        let needs = [100, 200, 1000, 2000].map(|log| need(2048, log, 60_000));
        assert_eq!(needs, [Need::None, Need::Due, Need::Due, Need::Overdue]);
        assert_eq!([need(2048, 200, 2000), need(16384, 200, 60_000)], [Need::None; 2]);
    }

    #[test]
    fn a_small_image_is_saved_once_a_second_unless_its_log_gets_very_long() {
        let needs = [(80, 500), (80, 1500), (300, 500)].map(|(log, gap)| need(16, log, gap));
        assert_eq!(needs, [Need::None, Need::Due, Need::Due]);
    }
}
