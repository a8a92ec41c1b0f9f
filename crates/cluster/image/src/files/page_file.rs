//! The file on the replica's disk that holds the blocks of all file objects, and the cache in front of it.
//!
//! A block is *dirty*, and in memory, until it is written to a free *place*. After that only the host's own
//! page cache may keep it. A place is never written while a block has it, and every read is checked.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, OnceLock, Weak};
use std::time::Duration;

use rustix::fs::Advice;

use super::doubt::{Doubt, is_damage};
use super::space::Space;
use crate::checksum;
use crate::store::{DirectWrites, Writes};
use crate::{BlobStore, Error, OpenBlobs, PAGE, Page};

/// This many dirty blocks stay in memory: most of them will be overwritten or deleted soon.
pub(super) const CACHED: u64 = (16 << 20) / PAGE;
/// With more than this many, whoever makes them should wait.
pub(super) const BACKLOG: u64 = 3 * CACHED;
/// In a block's location, this marks the serial number of a dirty block, as opposed to a place.
const DIRTY: u64 = 1 << 63;

/// Where a page file is written. Offsets and lengths are of whole pages.
pub trait Medium: Send {
    /// A handle for cached reads.
    fn reader(&mut self) -> io::Result<File>;
    /// Returns once the runs are as durable as this medium gets.
    fn save(&mut self, runs: &[(u64, &[u8])]) -> io::Result<()>;
    /// Reads from the disk itself.
    fn read_back(&mut self, offset: u64, into: &mut [u8]) -> io::Result<()>;
    fn punch(&mut self, bytes: Range<u64>);
    /// It is about to count as damaged for nothing but failed reads, which may yet pass.
    fn note_unread(&mut self) {}
}

/// One version of one page of a file.
pub struct Block {
    file: Arc<PageFile>,
    pub(super) checksum: u64,
    location: AtomicU64,
}

#[derive(Default)]
pub struct PageFile {
    state: Mutex<State>,
    /// Told whenever blocks have been written, or can't be.
    pub(super) progress: Condvar,
    pub(super) medium: Mutex<Option<Box<dyn Medium>>>,
    pub(super) reader: OnceLock<File>,
    /// A store's reads go through this.
    device: Option<Box<dyn Writes>>,
    /// How many blocks are dirty, how many the image itself has, and how many have places. These are asked for at every turn.
    dirty: AtomicU64,
    live: AtomicU64,
    stored: AtomicU64,
    /// How many have ever been written.
    pub(super) saved: AtomicU64,
    failure: OnceLock<String>,
    pub(super) has_doubt: AtomicBool,
    blobs: Mutex<Option<Arc<OpenBlobs>>>,
    pub(super) wake: OnceLock<Box<dyn Fn() + Send + Sync>>,
}

/// No block may be dropped while this is locked.
#[derive(Default)]
pub(super) struct State {
    /// By serial number, so the oldest are first.
    pub dirty: BTreeMap<u64, (Weak<Block>, Arc<Page>)>,
    next_serial: u64,
    /// Blocks with lower serial numbers are written, however young.
    pub wanted: u64,
    /// Whether the log is waiting for those.
    pub is_awaited: bool,
    pub space: Space,
    pub to_verify: Vec<Weak<Block>>,
    /// The first read that has failed, and has not succeeded since.
    pub doubt: Option<Doubt>,
    pub garbage: Vec<Box<dyn Send>>,
    pub phase: Phase,
    pub is_working: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Phase {
    /// A checkpoint's blocks are claiming their places.
    #[default]
    Loading,
    Open,
    Closed,
}

impl PageFile {
    /// One that a checkpoint may refer to, if there is a file. It writes nothing until it is opened.
    pub fn load(existing: Option<File>, device: Box<dyn Writes>) -> io::Result<Arc<Self>> {
        let pages = Self { device: Some(device), ..Self::default() };
        if let Some(file) = existing {
            pages.state().space = Space::with_places(file.metadata()?.len() / PAGE);
            pages.reader.get_or_init(|| file);
        }
        Ok(Arc::new(pages))
    }

    /// `wake` is called, on any thread, when a backlog has ended or something has failed.
    pub fn open(self: &Arc<Self>, medium: impl Medium + 'static, wake: impl Fn() + Send + Sync + 'static) {
        *lock(&self.medium) = Some(Box::new(medium));
        self.wake.get_or_init(|| Box::new(wake));
        let mut state = self.state();
        state.phase = Phase::Open;
        self.start_work(&mut state);
    }

    /// Once this returns, nothing more is written.
    pub fn close(&self) {
        self.state().phase = Phase::Closed;
        self.progress.notify_all();
        lock(&self.medium).take();
    }

    pub fn use_blobs(&self, store: BlobStore) {
        *lock(&self.blobs) = Some(Arc::new(OpenBlobs::new(store)));
    }

    pub(super) fn blobs(&self) -> io::Result<Arc<OpenBlobs>> {
        lock(&self.blobs).clone().ok_or(io::ErrorKind::NotFound.into())
    }

    pub fn add(self: &Arc<Self>, bytes: Arc<Page>) -> Arc<Block> {
        let checksum = checksum::of(&*bytes);
        let mut state = self.state();
        let serial = state.next_serial;
        let block = Arc::new(Block { file: Arc::clone(self), checksum, location: (DIRTY | serial).into() });
        state.next_serial += 1;
        state.dirty.insert(serial, (Arc::downgrade(&block), bytes));
        self.note_changes(&mut state);
        block
    }

    /// The block that a checkpoint says is at a place. Nothing else may say so, and not twice.
    pub(super) fn claim(self: &Arc<Self>, place: u64, checksum: u64) -> Option<Arc<Block>> {
        let mut state = self.state();
        let is_claimed = state.phase == Phase::Loading && state.space.claim(place);
        is_claimed.then(|| Arc::new(Block { file: Arc::clone(self), checksum, location: place.into() }))
    }

    pub fn dirty_bytes(&self) -> u64 {
        self.dirty.load(Ordering::Relaxed) * PAGE
    }

    pub fn saved_bytes(&self) -> u64 {
        self.saved.load(Ordering::Relaxed) * PAGE
    }

    pub fn is_backlogged(&self) -> bool {
        self.dirty.load(Ordering::Relaxed) > BACKLOG
    }

    pub fn note_live(&self, blocks: u64) {
        self.live.store(blocks, Ordering::Relaxed);
    }

    /// Whether much of the file is blocks that the image no longer has, as the last checkpoint may.
    pub fn is_wasteful(&self) -> bool {
        let live = self.live.load(Ordering::Relaxed);
        self.stored.load(Ordering::Relaxed) > live + live / 4 + BACKLOG
    }

    /// The first block that could not be read as it was written, or not be written. It is for good.
    pub fn failure(&self) -> Option<&str> {
        self.failure.get().map(String::as_str)
    }

    /// Why reads fail just now, if that is not known to be damage.
    pub fn trouble(&self) -> Option<String> {
        self.has_doubt.load(Ordering::Acquire).then(|| Some(self.state().doubt.as_ref()?.cause.clone()))?
    }

    pub fn check(&self) -> Result<(), Error> {
        self.failure().map_or(Ok(()), |why| Err(Error::Disk(why.to_owned())))
    }

    pub(super) fn note_damage(&self, what: String) -> Error {
        self.failure.get_or_init(|| what.clone());
        self.progress.notify_all();
        self.wake.get().inspect(|wake| wake());
        Error::Disk(what)
    }

    pub(super) fn note_failed_read(self: &Arc<Self>, places: Range<u64>, error: &io::Error) -> Error {
        if is_damage(error) {
            return self.note_damage(format!("the page file, from page {}: {error}", places.start));
        }
        let (doubt, mut state) = (Doubt::new(places, error), self.state());
        if state.doubt.is_none() {
            self.set_doubt(&mut state, Some(doubt.clone()));
        }
        self.start_work(&mut state);
        self.check().err().unwrap_or(Error::Unread(doubt.cause))
    }

    /// Waits until there is no backlog.
    pub fn await_room(&self) -> Result<(), Error> {
        self.await_state(|state| state.dirty.len() as u64 <= BACKLOG, || false).map(drop)
    }

    /// Writes every block that there is now. Says whether it did, and didn't give up.
    pub fn write_all(self: &Arc<Self>, is_awaited: bool, gives_up: impl Fn() -> bool) -> Result<bool, Error> {
        let mut state = self.state();
        let wanted = state.next_serial;
        (state.wanted, state.is_awaited) = (wanted, is_awaited);
        self.start_work(&mut state);
        drop(state);
        self.await_state(|state| state.dirty.range(..wanted).next().is_none(), gives_up)
    }

    /// Has blocks read back from the disk in the background, unless there are many waiting for that.
    pub fn verify<'a>(self: &Arc<Self>, blocks: impl Iterator<Item = &'a Arc<Block>>) {
        let mut state = self.state();
        if state.phase == Phase::Open && (state.to_verify.len() as u64) < BACKLOG {
            state.to_verify.extend(blocks.filter(|it| it.place_in(self).is_some()).map(Arc::downgrade));
            self.start_work(&mut state);
        }
    }

    /// Drops something large in the background.
    pub fn dispose(self: &Arc<Self>, garbage: impl Send + 'static) {
        let mut state = self.state();
        if state.phase == Phase::Open {
            state.garbage.push(Box::new(garbage));
            self.start_work(&mut state);
        }
    }

    pub(super) fn state(&self) -> MutexGuard<'_, State> {
        lock(&self.state)
    }

    pub(super) fn note_changes(self: &Arc<Self>, state: &mut State) {
        let dirty = state.dirty.len() as u64;
        self.stored.store(state.space.taken(), Ordering::Relaxed);
        if self.dirty.swap(dirty, Ordering::Relaxed) > BACKLOG && dirty <= BACKLOG {
            self.wake.get().inspect(|wake| wake());
        }
        self.start_work(state);
    }

    fn await_state(
        &self,
        is_done: impl Fn(&State) -> bool,
        gives_up: impl Fn() -> bool,
    ) -> Result<bool, Error> {
        let mut state = self.state();
        while !is_done(&state) {
            self.check()?;
            if state.phase != Phase::Open || gives_up() {
                return Ok(false);
            }
            state = self.progress.wait_timeout(state, Duration::from_millis(10)).expect(POISONED).0;
        }
        Ok(true)
    }

    /// Reads blocks that lie one after another.
    fn read_stored(self: &Arc<Self>, first: u64, blocks: &[&Block], into: &mut [Page]) -> Result<(), Error> {
        let plain = DirectWrites::default();
        let device = self.device.as_deref().unwrap_or(&plain);
        let read = |file: &File, into: &mut [Page]| {
            device.read_at(file, first * PAGE, into.as_flattened_mut())?;
            Block::require_intact(blocks, into)
        };
        let outcome = self.reader.get().ok_or(io::ErrorKind::NotFound.into()).and_then(|file| {
            read(file, into).or_else(|_| {
                // The host may have read ahead into a place just as that was being written, past its cache.
                rustix::fs::fadvise(file, 0, None, Advice::DontNeed)?;
                read(file, into)
            })
        });
        outcome.map_err(|cause| self.note_failed_read(first..first + blocks.len() as u64, &cause))
    }
}

impl Block {
    pub fn checksum(&self) -> u64 {
        self.checksum
    }

    pub fn is_in(&self, file: &Arc<PageFile>) -> bool {
        Arc::ptr_eq(&self.file, file)
    }

    pub(super) fn place_in(&self, file: &Arc<PageFile>) -> Option<u64> {
        self.place().filter(|_| self.is_in(file))
    }

    pub fn place(&self) -> Option<u64> {
        Some(self.location.load(Ordering::Acquire)).filter(|location| location & DIRTY == 0)
    }

    /// Call with the state locked, and remove the block from the dirty ones.
    pub(super) fn settle_at(&self, place: u64) {
        self.location.store(place, Ordering::Release);
    }

    /// Its bytes, if it is dirty.
    pub fn cached(&self) -> Option<Arc<Page>> {
        let location =
            Some(self.location.load(Ordering::Acquire)).filter(|location| location & DIRTY != 0)?;
        self.file.state().dirty.get(&(location & !DIRTY)).map(|(_, bytes)| Arc::clone(bytes))
    }

    pub fn read(blocks: &[&Block], into: &mut [Page]) -> Result<(), Error> {
        let mut done = 0;
        while let Some(block) = blocks.get(done) {
            if let Some(bytes) = block.cached() {
                into[done] = *bytes;
                done += 1;
                continue;
            }
            let first = block.place().expect("a block that isn't dirty has a place");
            let follows = |(next, place): &(&&Block, u64)| next.place_in(&block.file) == Some(*place);
            let run = done..done + blocks[done..].iter().zip(first..).take_while(follows).count();
            done = run.end;
            block.file.read_stored(first, &blocks[run.clone()], &mut into[run])?;
        }
        Ok(())
    }

    pub(super) fn require_intact(blocks: &[&Block], pages: &[Page]) -> io::Result<()> {
        let is_intact = blocks.iter().zip(pages).all(|(block, bytes)| block.checksum == checksum::of(bytes));
        is_intact.then_some(()).ok_or_else(|| io::Error::other("it is not what was written"))
    }
}

impl Drop for Block {
    fn drop(&mut self) {
        let mut state = self.file.state();
        match self.place() {
            Some(place) => state.space.free(place),
            None => drop(state.dirty.remove(&(*self.location.get_mut() & !DIRTY))),
        }
        self.file.note_changes(&mut state);
    }
}

const POISONED: &str = "nothing panics with a page file locked";

pub(super) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect(POISONED)
}
