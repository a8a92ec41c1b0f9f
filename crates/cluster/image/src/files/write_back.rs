//! The page file's own thread, which runs only while it has work: writing old blocks, reading stored ones
//! back for the scrub, and giving room back to the disk.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};

use rustix::fs::FallocateFlags;
use sabotage::Bug;

use super::doubt::Doubt;
use super::page_file::{BACKLOG, Block, CACHED, Medium, PageFile, Phase, State, lock};
use crate::{PAGE, Page, ZERO_PAGE};

/// The most that the log's flush finds ahead of it, unless blocks come faster than that takes them.
const BATCH: usize = 256;
const HURRIED_BATCH: usize = 1024;
const AWAITED_BATCH: usize = 4096;

enum Work {
    Write(Vec<Outgoing>),
    TryAgain(Doubt),
    Verify(Vec<Weak<Block>>),
    Punch(Range<u64>),
    Drop(Vec<Box<dyn Send>>),
}

struct Outgoing {
    serial: u64,
    block: Weak<Block>,
    bytes: Arc<Page>,
    place: u64,
}

impl State {
    fn has_wanted(&self) -> bool {
        self.dirty.first_key_value().is_some_and(|(serial, _)| *serial < self.wanted)
    }

    fn must_write(&self) -> bool {
        self.has_wanted() || self.dirty.len() as u64 > CACHED
    }

    fn has_work(&self) -> bool {
        self.must_write()
            || self.doubt.is_some()
            || !self.garbage.is_empty()
            || !self.to_verify.is_empty()
            || self.space.has_excess()
    }

    fn take_work(&mut self, may_use_disk: bool) -> Option<Work> {
        if !self.garbage.is_empty() {
            Some(Work::Drop(std::mem::take(&mut self.garbage)))
        } else if !may_use_disk || self.phase != Phase::Open {
            None
        } else if self.must_write() {
            let count = match self.dirty.len() as u64 {
                _ if self.is_awaited && self.has_wanted() => AWAITED_BATCH,
                dirty if dirty > (CACHED + BACKLOG) / 2 => HURRIED_BATCH,
                _ => BATCH,
            };
            let oldest = self.dirty.iter().take(count).map(|(&serial, (block, bytes))| Outgoing {
                serial,
                block: Weak::clone(block),
                bytes: Arc::clone(bytes),
                place: self.space.allocate(),
            });
            Some(Work::Write(oldest.collect()))
        } else if let Some(doubt) = self.doubt.clone() {
            Some(Work::TryAgain(doubt))
        } else if !self.to_verify.is_empty() {
            Some(Work::Verify(self.to_verify.split_off(self.to_verify.len().saturating_sub(BATCH))))
        } else {
            self.space.take_excess().map(Work::Punch)
        }
    }
}

impl PageFile {
    /// One in a nameless temporary file, which is made when it is first needed.
    pub fn scratch() -> Arc<Self> {
        let pages = Arc::<Self>::default();
        pages.open(Scratch(None), || {});
        pages
    }

    pub(super) fn start_work(self: &Arc<Self>, state: &mut State) {
        if !state.is_working && state.phase == Phase::Open && state.has_work() && self.failure().is_none() {
            let (pages, thread) = (Arc::clone(self), std::thread::Builder::new().name("write-back".into()));
            // If there is no thread to be had, the next change tries again.
            state.is_working = thread.spawn(move || while pages.work() {}).is_ok();
        }
    }

    /// Does one piece of work, and says whether there was any.
    fn work(self: &Arc<Self>) -> bool {
        let mut state = self.state();
        let Some(work) = state.take_work(self.failure().is_none()) else {
            state.is_working = false;
            return false;
        };
        drop(state);
        let done = match (work, lock(&self.medium).as_deref_mut()) {
            (Work::Drop(garbage), _) => {
                drop(garbage);
                Ok(())
            }
            (_, None) => Ok(()),
            (Work::Write(batch), Some(medium)) => self.write(medium, batch),
            (Work::Verify(blocks), Some(medium)) => {
                self.read_back(medium, &blocks);
                Ok(())
            }
            (Work::TryAgain(doubt), Some(medium)) => self.try_again(medium, doubt),
            (Work::Punch(places), Some(medium)) => {
                medium.punch(places.start * PAGE..places.end * PAGE);
                Ok(())
            }
        };
        if let Err(cause) = done {
            self.note_damage(format!("the page file: {cause}"));
        }
        true
    }

    fn write(self: &Arc<Self>, medium: &mut dyn Medium, batch: Vec<Outgoing>) -> io::Result<()> {
        if self.reader.get().is_none() {
            let reader = medium.reader()?;
            self.reader.get_or_init(|| reader);
        }
        let join = |run: &[Outgoing]| {
            let is_lost = || sabotage::strikes_now_and_then(Bug::LoseFilePage);
            let pages = run.iter().map(|it| if is_lost() { &ZERO_PAGE[..] } else { &it.bytes[..] });
            (run[0].place * PAGE, Vec::from_iter(pages).concat())
        };
        let runs = Vec::from_iter(batch.chunk_by(|one, next| one.place + 1 == next.place).map(join));
        medium.save(&Vec::from_iter(runs.iter().map(|(offset, bytes)| (*offset, &bytes[..]))))?;

        self.saved.fetch_add(batch.len() as u64, Ordering::Relaxed);
        let blocks = Vec::from_iter(batch.iter().map(|it| it.block.upgrade()));
        let mut state = self.state();
        for (Outgoing { serial, place, .. }, block) in batch.iter().zip(&blocks) {
            match block {
                Some(block) => block.settle_at(*place),
                None => state.space.free(*place),
            }
            state.dirty.remove(serial);
        }
        self.note_changes(&mut state);
        drop(state);
        self.progress.notify_all();
        Ok(())
    }

    fn read_back(self: &Arc<Self>, medium: &mut dyn Medium, blocks: &[Weak<Block>]) {
        let alive = Vec::from_iter(blocks.iter().filter_map(Weak::upgrade));
        let (blocks, place) =
            (Vec::from_iter(alive.iter().map(|it| &**it)), |it: &Block| it.place().unwrap_or(0));
        for run in blocks.chunk_by(|one, next| place(one) + 1 == place(next)) {
            let (first, mut pages) = (place(run[0]), vec![ZERO_PAGE; run.len()]);
            let read = medium.read_back(first * PAGE, pages.as_flattened_mut());
            if let Err(error) = read.and_then(|()| Block::require_intact(run, &pages)) {
                self.note_failed_read(first..first + run.len() as u64, &error);
                return;
            }
        }
    }
}

/// Gives back the room of some bytes. If the file system can't, it is used again anyway.
pub fn punch(file: &File, bytes: Range<u64>) {
    let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
    let _ = rustix::fs::fallocate(file, flags, bytes.start, bytes.end - bytes.start);
}

struct Scratch(Option<File>);

impl Scratch {
    fn file(&mut self) -> io::Result<&File> {
        let file = self.0.take().map_or_else(tempfile::tempfile, Ok)?;
        Ok(self.0.insert(file))
    }
}

impl Medium for Scratch {
    fn reader(&mut self) -> io::Result<File> {
        self.file()?.try_clone()
    }

    fn save(&mut self, runs: &[(u64, &[u8])]) -> io::Result<()> {
        runs.iter().try_for_each(|(offset, bytes)| self.file()?.write_all_at(bytes, *offset))
    }

    fn read_back(&mut self, offset: u64, into: &mut [u8]) -> io::Result<()> {
        self.file()?.read_exact_at(into, offset)
    }

    fn punch(&mut self, bytes: Range<u64>) {
        self.0.iter().for_each(|file| punch(file, bytes.clone()));
    }
}
