//! The store's own thread. It does jobs in order, and goes on to the next only when the disk has taken one.

use std::collections::HashSet;
use std::io;
use std::ops::ControlFlow;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::mpsc::{Receiver, Sender};
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use state::ContentHash;

use super::arriving::{Outlet, Saver};
use super::batch::Record;
use super::chain::{Chain, Header};
use super::checkpoint::{self, Basis, Pace};
use super::disk::Disk;
use super::log::Log;
use super::scrub::{self, Findings};
use super::{LONG_LOG, Mark, Progress, StoreError, Ticket, Urgency};
use crate::BlobStore;
use crate::image::Unsaved;

/// A backlog is written in batches of about this size, so that its first syncs needn't wait for all of it.
const LARGE_BATCH: u64 = 4 << 20;
/// An increment counts only once it is whole, and a backlog before a vote only once that is saved. A failover may be
/// waiting for either. So they are flushed seldom.
const AWAITED_BATCH: u64 = 32 << 20;
/// A checkpoint is written this many times as fast as the log grows, and no faster, so that its cost is spread
/// thin. A service's three then take turns in three quarters of the time until the next is due.
const CHECKPOINT_SPEED: u64 = 8;
/// For a quiet service: bytes a second, and bytes that need not wait at all.
const LEAST_RATE: f64 = 16e6;
/// However quiet it has become, it writes in this time as many bytes as the log had.
const LOG_TIME: Duration = Duration::from_secs(4);
const HEAD_START: u64 = 4 << 20;
/// A log that is overdue for the next checkpoint grows by at most this many bytes for each that the present one writes.
const MOST_LEAD: u64 = 2;
const GLANCE: Duration = Duration::from_millis(1);
/// The disk is asked for its room again after so many bytes of log.
const UNMEASURED: u64 = 1 << 20;
/// An image that is installed for much longer than this would have its replica replaced as one that lags.
const GENTLE_FOR: Duration = Duration::from_secs(15);
/// The event loop may write a small batch itself, once several flushes in a row have been quick.
const SMALL_BATCH: u64 = 256 << 10;
const QUICK: Duration = Duration::from_millis(10);
const TRUSTED_AFTER: u32 = 16;
/// Each commit draws the next requests, which would just miss a flush that began at once, and so wait for two.
/// So a slow disk rests between flushes, for one part in this many of their time.
const REST: u32 = 8;
const LONGEST_REST: Duration = Duration::from_millis(60);

pub enum Job {
    Write(Vec<Record>, Option<Ticket>),
    Blobs(Vec<ContentHash>),
    /// If one of them comes again, it is another file.
    BlobsGo(Vec<ContentHash>),
    Checkpoint(Mark, Box<Unsaved>),
    Install(Mark, Box<Unsaved>),
    SaveCopy(Outlet),
    Lull,
    /// The checkpoint that the store was opened without.
    Loaded(Chain),
    /// From the thread that wrote the checkpoint with this number.
    CheckpointEnded(u64),
    Scrub,
    /// From the thread that made that pass.
    ScrubEnded(Box<Findings>),
    Stop,
}

/// A checkpoint that another thread is writing.
struct Background {
    number: u64,
    abandon: Arc<AtomicBool>,
    written: Arc<AtomicU64>,
    /// Whether the log waits for it.
    is_awaited: Arc<AtomicBool>,
    thread: JoinHandle<io::Result<Option<Saved>>>,
}

/// A checkpoint that a restart would find.
struct Saved {
    chain: Chain,
    index: u64,
    whole_size: u64,
    first_batch: u64,
    old_spare: Option<String>,
}

pub struct Writer {
    disk: Arc<Disk>,
    log: Log,
    chain: Option<Chain>,
    meta: Option<Vec<u8>>,
    blobs: Option<BlobStore>,
    durable_blobs: HashSet<ContentHash>,
    progress: Arc<Progress>,
    jobs: Sender<Job>,
    /// What the next batch will hold, and the last sync that it will complete.
    gathered: Vec<Record>,
    gathered_size: u64,
    ticket: Option<Ticket>,
    is_unhurried: bool,
    /// How many bytes of records had been taken when the disk was last asked for its room.
    measured_at: u64,
    quick_flushes: u32,
    last_flush: Duration,
    checkpoints: u64,
    is_scrubbing: bool,
    /// These two write the same file, so there is at most one.
    background: Option<Background>,
    copy: Option<Saver>,
}

impl Writer {
    pub fn new(
        disk: Arc<Disk>,
        (log, chain): (Log, Option<Chain>),
        meta: Option<Vec<u8>>,
        blobs: Option<BlobStore>,
        progress: &Arc<Progress>,
        jobs: Sender<Job>,
    ) -> Self {
        Self {
            disk,
            log,
            chain,
            meta,
            blobs,
            durable_blobs: HashSet::new(),
            progress: Arc::clone(progress),
            jobs,
            gathered: Vec::new(),
            gathered_size: 0,
            ticket: None,
            is_unhurried: false,
            measured_at: 0,
            quick_flushes: 0,
            last_flush: Duration::ZERO,
            checkpoints: 0,
            is_scrubbing: false,
            background: None,
            copy: None,
        }
    }

    pub fn run(shared: &Mutex<Self>, queue: &Receiver<Job>, wake: &dyn Fn()) {
        let lock = || shared.lock().expect("writing doesn't panic");
        let is_confirmed = lock().confirm_log();
        while is_confirmed && let Ok(first) = queue.recv() {
            let mut writer = lock();
            let batch = writer.log.next_batch();
            let served = writer.serve(std::iter::once(first).chain(queue.try_iter()), wake);
            if served.map_err(|error| writer.fail(error)) != Ok(ControlFlow::Continue(())) {
                break;
            }
            if let Some(flush) = writer.log.slow_flush().filter(|_| writer.log.next_batch() > batch) {
                std::thread::sleep(LONGEST_REST.min(flush / REST));
            }
        }
        wake();
        // Nobody is left to hear of a failure here, and the last checkpoint still stands.
        let _ = lock().abandon_checkpoint();
        lock().copy.take().into_iter().for_each(Saver::abandon);
    }

    fn confirm_log(&mut self) -> bool {
        self.log.confirm().unwrap_or_else(|error| self.fail(error));
        self.measure_room();
        !self.has_failed()
    }

    fn measure_room(&mut self) {
        self.measured_at = self.progress.written.load(Ordering::Relaxed) + self.gathered_size;
        self.progress.room.store(self.disk.room_for_log(self.progress.whole_size()), Ordering::Relaxed);
    }

    /// Holds back records that would take the room of the checkpoint that is being written, since only that can free the
    /// log. It is hurried meanwhile. A vote waits too, or the disk could stay full for good.
    fn await_room(&mut self, records: &[Record]) {
        let bytes = self.gathered_size + records.iter().map(Record::size).sum::<u64>();
        if self.progress.written.load(Ordering::Relaxed) + bytes < self.measured_at + UNMEASURED {
            return;
        }
        while let Some(Background { thread, is_awaited, .. }) = &self.background
            && !thread.is_finished()
            && !self.log.has_room(bytes)
            && self.disk.room_for_log(self.progress.planned_size.load(Ordering::Relaxed)) < bytes
        {
            is_awaited.store(true, Ordering::Relaxed);
            self.progress.room.store(0, Ordering::Relaxed);
            std::thread::sleep(10 * GLANCE);
        }
        self.measure_room();
    }

    /// Whether writing this much is likely to take no more than one fast flush.
    pub fn is_quick_with(&self, bytes: u64) -> bool {
        !self.has_failed()
            && self.quick_flushes >= TRUSTED_AFTER
            && bytes <= SMALL_BATCH
            && self.log.has_room(bytes)
            && !self.outruns_checkpoint()
    }

    /// Whether the log must wait. The disk then seems as slow as it is for both, and that is what bounds the folder.
    /// A vote doesn't wait: the backlog before it is bounded too.
    fn outruns_checkpoint(&self) -> bool {
        self.background.as_ref().is_some_and(|Background { written, thread, .. }| {
            let allowed = self.progress.overdue(LONG_LOG) + MOST_LEAD * written.load(Ordering::Relaxed);
            self.progress.excess() > allowed
                && !thread.is_finished()
                && !self.progress.awaits_vote.load(Ordering::Relaxed)
        })
    }

    /// For the event loop, while the writer's thread has nothing to do. If this fails, that thread must be woken.
    pub fn write_now(&mut self, records: Vec<Record>, ticket: Ticket) -> bool {
        self.gather(records, Some(ticket));
        let is_written = self.write_gathered().is_ok() && !self.log.is_exposed();
        if is_written {
            self.flush(&|| {}).unwrap_or_else(|error| self.fail(error));
        }
        is_written
    }

    fn fail(&self, error: io::Error) {
        self.progress.failure.get_or_init(|| error.into());
    }

    fn has_failed(&self) -> bool {
        self.progress.failure.get().is_some()
    }

    fn serve(&mut self, jobs: impl Iterator<Item = Job>, wake: &dyn Fn()) -> io::Result<ControlFlow<()>> {
        if self.has_failed() {
            return Ok(ControlFlow::Break(()));
        }
        // What the event loop failed to write goes first, and as it is.
        if !self.gathered.is_empty() {
            self.flush(wake)?;
        }
        for job in jobs {
            if !matches!(job, Job::CheckpointEnded(_) | Job::ScrubEnded(_)) {
                self.progress.queued.fetch_sub(1, Ordering::Relaxed);
            }
            let awaits_vote = self.progress.awaits_vote.load(Ordering::Relaxed);
            let largest = if awaits_vote { AWAITED_BATCH } else { LARGE_BATCH };
            if self.gathered_size >= largest || !matches!(job, Job::Write(..) | Job::Blobs(_)) {
                self.flush(wake)?;
            }
            match job {
                Job::Write(records, ticket) => {
                    while !records.is_empty() && self.outruns_checkpoint() {
                        std::thread::sleep(GLANCE);
                    }
                    self.await_room(&records);
                    // Its own job is behind the backlog, which could use the segments that it frees.
                    if let Some(background) = self.background.take_if(|it| it.thread.is_finished()) {
                        self.flush(wake)?;
                        self.end_checkpoint(background)?;
                    }
                    self.gather(records, ticket);
                    // A large entry sets out ahead of its sync, which must not then wait for the next batch too.
                    if self.gathered.is_empty() {
                        self.flush(wake)?;
                    }
                }
                Job::Blobs(blobs) => self.make_durable(blobs)?,
                Job::BlobsGo(blobs) => blobs.iter().for_each(|blob| _ = self.durable_blobs.remove(blob)),
                Job::Checkpoint(mark, unsaved) => self.start_checkpoint(mark, *unsaved)?,
                Job::Install(mark, unsaved) => self.install(mark, *unsaved, wake)?,
                Job::SaveCopy(outlet) => self.save_copy(outlet)?,
                Job::Loaded(chain) => self.chain = Some(chain),
                Job::Lull => self.prepare_for_lull()?,
                Job::CheckpointEnded(number) => {
                    if let Some(background) = self.background.take_if(|running| running.number == number) {
                        self.end_checkpoint(background)?;
                    }
                }
                Job::Scrub => self.start_scrub(),
                Job::ScrubEnded(findings) => self.end_scrub(*findings, wake),
                Job::Stop => return Ok(ControlFlow::Break(())),
            }
        }
        self.flush(wake).map(ControlFlow::Continue)
    }

    fn gather(&mut self, records: Vec<Record>, ticket: Option<Ticket>) {
        for record in records {
            if let Record::Meta(meta) = &record {
                self.meta = Some(meta.clone());
            }
            self.gathered_size += record.size();
            self.gathered.push(record);
        }
        self.ticket = self.ticket.max(ticket);
        self.is_unhurried = self.progress.is_unhurried.load(Ordering::Relaxed);
    }

    fn write_gathered(&mut self) -> io::Result<()> {
        if !self.gathered.is_empty() {
            let (began, quick_flushes) = (Instant::now(), std::mem::take(&mut self.quick_flushes));
            let room = self.log.write(&self.gathered, self.is_unhurried)?;
            let took = began.elapsed();
            let lately = took.min(std::mem::replace(&mut self.last_flush, took));
            self.progress.flush_time.store(lately.as_micros() as u64, Ordering::Relaxed);
            self.progress.least_flush.store(self.log.least_flush().as_micros() as u64, Ordering::Relaxed);
            self.quick_flushes = if took < QUICK { quick_flushes.saturating_add(1) } else { 0 };
            self.progress.log_size.fetch_add(room, Ordering::Relaxed);
            self.progress.written.fetch_add(std::mem::take(&mut self.gathered_size), Ordering::Relaxed);
            self.gathered.clear();
        }
        Ok(())
    }

    fn flush(&mut self, wake: &dyn Fn()) -> io::Result<()> {
        Arc::clone(&self.disk).persist(|| self.write_gathered())?;
        if let Some(Ticket(ticket)) = self.ticket.take() {
            if self.log.is_exposed() {
                self.disk.persist(|| self.log.write(&[], false))?;
            }
            self.progress.durable.store(ticket, Ordering::SeqCst);
            if !self.progress.hushed.load(Ordering::SeqCst) {
                wake();
            }
        }
        self.log.look_ahead()
    }

    /// The last batch may stay the last for long, so any damage to it should be noticed.
    fn prepare_for_lull(&mut self) -> io::Result<()> {
        if self.log.wants_follower() {
            self.disk.persist(|| self.log.write(&[], false))?;
        }
        self.measure_room();
        let is_spare_free = self.background.is_none() && self.copy.is_none();
        self.log.remove_files(Vec::from_iter(
            is_spare_free.then(|| checkpoint::retire_spare(&self.disk)).flatten(),
        ))
    }

    /// If there is no thread to be had, the next pass is tried all the same.
    fn start_scrub(&mut self) {
        let Ok(disk) = self.disk.reading_with(scrub::slowly(&self.disk.options)) else { return };
        let (pass, jobs) = (self.log.to_scrub(self.chain), self.jobs.clone());
        let thread = std::thread::Builder::new().name("store-scrub".into());
        let scrub = move || _ = jobs.send(Job::ScrubEnded(pass.run(&disk).into()));
        self.is_scrubbing = self.is_scrubbing || thread.spawn(scrub).is_ok();
    }

    /// A checkpoint that is under way may have replaced what was read. If not, the next pass finds the damage again.
    fn end_scrub(&mut self, findings: Findings, wake: &dyn Fn()) {
        self.is_scrubbing = false;
        let damage = findings.that_bear_on(&self.log.to_scrub(self.chain));
        if let Some(damage) = damage.filter(|_| self.background.is_none()) {
            self.progress.set_damage(Some(match damage {
                StoreError::Unread(cause) => StoreError::Corrupt(cause),
                damage => damage,
            }));
            wake();
        }
    }

    fn make_durable(&mut self, mut blobs: Vec<ContentHash>) -> io::Result<()> {
        let Some(store) = self.blobs.as_ref().filter(|_| !blobs.is_empty()) else { return Ok(()) };
        self.disk.persist(|| {
            let outcome = store.make_durable(&blobs);
            let is_missing = outcome.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::NotFound);
            self.progress.awaits_blob.store(is_missing, Ordering::Relaxed);
            if !is_missing {
                return outcome;
            }
            // Unlike the store's own files, a blob can come back.
            let forgone = self.progress.forgone();
            blobs.retain(|blob| !forgone.contains(blob));
            Err(io::Error::other("a base file is missing or damaged"))
        })?;
        self.durable_blobs.extend(blobs);
        Ok(())
    }

    /// Returns the work of saving a checkpoint after which the log goes on from `first_batch`. Its blobs are durable.
    fn plan_checkpoint<P: Fn(u64) -> Pace>(
        &mut self,
        mark: Mark,
        (unsaved, copy): (Unsaved, Option<Chain>),
        first_batch: u64,
        pace: P,
    ) -> impl FnOnce() -> io::Result<Option<Saved>> + use<P> {
        let header = Header { mark, meta: self.meta.clone(), first_batch, next_batch: self.log.next_batch() };
        let (disk, whole_size) = (Arc::clone(&self.disk), unsaved.whole_size);
        let progress = Arc::clone(&self.progress);
        progress.planned_size.store(0, Ordering::Relaxed);
        let before = self.chain.filter(|_| self.progress.damage().is_none());
        let basis = copy.map(Basis::Copy).or(before.map(Basis::Chain));
        self.progress.log_size.store(0, Ordering::Relaxed);
        move || {
            let Some(chain) =
                checkpoint::write(&disk, &header, (unsaved, basis), &progress.planned_size, pace)?
            else {
                return Ok(None);
            };
            let keeps_spare = checkpoint::is_spare_of_use(before, chain);
            let old_spare = if keeps_spare { None } else { checkpoint::retire_spare(&disk) };
            Ok(Some(Saved { chain, index: header.mark.index, whole_size, first_batch, old_spare }))
        }
    }

    fn start_checkpoint(&mut self, mark: Mark, unsaved: Unsaved) -> io::Result<()> {
        self.copy.take().into_iter().for_each(Saver::abandon);
        let abandon = Arc::new(AtomicBool::new(false));
        let (abandoned, progress) = (Arc::clone(&abandon), Arc::clone(&self.progress));
        let (began, is_awaited) = (Instant::now(), Arc::new(AtomicBool::new(false)));
        let awaited = Arc::clone(&is_awaited);
        let rate = LEAST_RATE.max(progress.log_size.load(Ordering::Relaxed) as f64 / LOG_TIME.as_secs_f64());
        let allowed =
            move |log: u64| (log * CHECKPOINT_SPEED).max((began.elapsed().as_secs_f64() * rate) as u64);
        let pace_after = move |written| match abandoned.load(Ordering::Relaxed) {
            true => Pace::Abandon,
            false if awaited.load(Ordering::Relaxed) => Pace::Hurried,
            false if written > HEAD_START + allowed(progress.log_size.load(Ordering::Relaxed)) => Pace::Wait,
            false if progress.log_exceeds(LONG_LOG) => Pace::Hurried,
            false => Pace::Gentle,
        };
        let written = Arc::new(AtomicU64::new(0));
        let shown = Arc::clone(&written);
        let pace = move |written| {
            shown.fetch_max(written, Ordering::Relaxed);
            pace_after(written)
        };
        let first_batch = self.log.first_batch_after(mark.index);
        let work = self.plan_checkpoint(mark, (unsaved, None), first_batch, pace);

        self.checkpoints += 1;
        let (number, jobs) = (self.checkpoints, self.jobs.clone());
        let thread = shortage::spawn("store-checkpoint", move || {
            let outcome = work();
            let _ = jobs.send(Job::CheckpointEnded(number));
            outcome
        })?;
        self.background = Some(Background { number, abandon, written, is_awaited, thread });
        Ok(())
    }

    fn end_checkpoint(&mut self, background: Background) -> io::Result<()> {
        let saved = background.thread.join().expect("writing a checkpoint doesn't panic")?;
        self.adopt_checkpoint(saved)?;
        self.progress.checkpointing.store(false, Ordering::Release);
        Ok(())
    }

    fn abandon_checkpoint(&mut self) -> io::Result<()> {
        let Some(background) = self.background.take() else { return Ok(()) };
        background.abandon.store(true, Ordering::Relaxed);
        self.end_checkpoint(background)
    }

    /// Nothing else is written meanwhile, since later entries make sense only on top of this image.
    fn install(&mut self, mark: Mark, unsaved: Unsaved, wake: &dyn Fn()) -> io::Result<()> {
        let mut blobs = unsaved.export.blobs();
        blobs.retain(|blob| !self.durable_blobs.contains(blob));
        self.make_durable(blobs)?;
        let copy = self.copy.take().and_then(Saver::finish).filter(|copy| copy.leads_to(&unsaved));
        // In the log, an increment could take the room of the checkpoint that has to follow it.
        let whole = unsaved.whole_size;
        let is_last_room = || self.disk.room() >= whole && self.disk.room_for_log(whole) < whole / 2;
        if copy.is_some() || unsaved.export.is_mostly_changed() || is_last_room() {
            return self.install_checkpoint(mark, unsaved, copy);
        }
        if self.background.is_none() {
            self.disk.spares.use_only(&[]);
        }
        let (mut changes, disk) = (unsaved.export, Arc::clone(&self.disk));
        changes.wait_for_reads(move || disk.retries.pause());
        self.gather(vec![Record::Increment(changes.since())], None);
        for chunk in &mut changes {
            self.gather(vec![Record::Chunk(chunk.into())], None);
            if self.gathered_size >= AWAITED_BATCH {
                self.flush(wake)?;
            }
        }
        changes.finish().map_err(io::Error::other)?;
        self.gather(vec![Record::Installed(mark)], None);
        Ok(())
    }

    fn save_copy(&mut self, outlet: Outlet) -> io::Result<()> {
        self.abandon_checkpoint()?;
        self.copy.take().into_iter().for_each(Saver::abandon);
        let (progress, otherwise) = (Arc::clone(&self.progress), self.pace_of_install());
        let pace = move |waiting| match progress.urgency() {
            Urgency::Exposed => Pace::Behind(waiting),
            _ => otherwise(),
        };
        self.copy = Saver::start(Arc::clone(&self.disk), outlet, pace).ok();
        Ok(())
    }

    fn pace_of_install(&self) -> impl Fn() -> Pace + use<> {
        let (progress, began) = (Arc::clone(&self.progress), Instant::now());
        move || match progress.urgency() {
            _ if began.elapsed() >= GENTLE_FOR => Pace::Awaited,
            Urgency::Protected => Pace::Gentle,
            Urgency::Exposed => Pace::Hurried,
            Urgency::Awaited => Pace::Awaited,
        }
    }

    fn install_checkpoint(&mut self, mark: Mark, unsaved: Unsaved, copy: Option<Chain>) -> io::Result<()> {
        self.abandon_checkpoint()?;
        let (first_batch, pace) = (self.log.next_batch(), self.pace_of_install());
        let saved = self.plan_checkpoint(mark, (unsaved, copy), first_batch, move |_| pace())()?;
        self.adopt_checkpoint(saved)
    }

    fn adopt_checkpoint(&mut self, saved: Option<Saved>) -> io::Result<()> {
        let Some(Saved { chain, index, whole_size, first_batch, old_spare }) = saved else { return Ok(()) };
        self.progress.note_checkpoint(&chain, whole_size);
        self.progress.checkpointed.store(index, Ordering::Release);
        let replaced = self.chain.replace(chain).filter(|earlier| !earlier.is_of_one_series_with(&chain));
        let obsolete = replaced.into_iter().flat_map(Chain::increments).chain(old_spare);
        // After damage no segment is kept, since a bad block may be in any.
        let expected = self.progress.damage().is_none().then(|| self.progress.expected());
        self.progress.set_damage(None);
        self.log.free_before(first_batch, expected, obsolete)?;
        self.measure_room();
        Ok(())
    }
}
