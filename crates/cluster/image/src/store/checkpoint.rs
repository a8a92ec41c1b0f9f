//! Writing the next file of a [`chain`](super::chain).
//!
//! A whole image is written to the *spare* file, which then swaps names with the one before. That is kept to be written
//! over only while each checkpoint is whole.

use std::fs;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use super::chain::{Chain, Header, Link, WHOLE};
use super::disk::{BLOCK, Disk, DiskFile, gently};
use crate::image::Unsaved;

pub const SPARE: &str = "checkpoint.spare";
pub const UNFINISHED_INCREMENT: &str = "increment.new";
/// The most that the log's flush can find ahead of it, when there is no hurry.
const GENTLE_STEP: usize = 256 << 10;
const PAUSE: Duration = Duration::from_millis(10);
const HURRIED_STEP: usize = 4 << 20;
/// On a busy disk each flush waits for others' writes, so the fewer the better.
const AWAITED_STEP: usize = 16 << 20;
/// A smaller checkpoint gains too little from being written over an old one to pay for keeping that.
const WORTH_A_SPARE: u64 = 16 << 20;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Pace {
    Wait,
    Gentle,
    /// Gently, but so many bytes wait that it takes larger steps. With very many it takes no rest either.
    Behind(u64),
    Hurried,
    /// The log can't go on until it is written, and a failover may be waiting for that.
    Awaited,
    Abandon,
}

/// What an increment may be added to.
#[derive(Clone, Copy)]
pub enum Basis {
    /// The folder's checkpoint.
    Chain(Chain),
    /// The spare file, which holds a copy that has [arrived](super::arriving).
    Copy(Chain),
}

impl Basis {
    /// The size of the increment, if that is better than a whole image. A copy's is small, and is not measured.
    fn increment_for(self, unsaved: &Unsaved) -> Option<u64> {
        match self {
            Self::Chain(chain) => chain.increment_for(unsaved),
            Self::Copy(_) => Some(0),
        }
    }
}

/// Writes an increment to the chain, or else a whole image, asking at every step for the pace after so many bytes.
/// It first sets `size` to about what that will take. Returns the chain as it then is, or none if this was abandoned.
pub fn write(
    disk: &Arc<Disk>,
    header: &Header,
    (unsaved, basis): (Unsaved, Option<Basis>),
    size: &AtomicU64,
    pace: impl Fn(u64) -> Pace,
) -> io::Result<Option<Chain>> {
    let basis = basis.filter(|(Basis::Chain(chain) | Basis::Copy(chain))| chain.leads_to(&unsaved));
    let (basis, name, bytes) = match basis.map(|basis| (basis, basis.increment_for(&unsaved))) {
        Some((basis, Some(bytes))) => (Some(basis), UNFINISHED_INCREMENT, bytes),
        _ => (None, SPARE, unsaved.whole_size),
    };
    size.store(bytes, Ordering::Relaxed);
    disk.spares.use_only(&[name, if matches!(basis, Some(Basis::Copy(_))) { SPARE } else { name }]);
    let chain = write_file(disk, (name, header), unsaved, basis, pace)?;
    disk.spares.use_only(&[]);
    Ok(chain)
}

fn write_file(
    disk: &Arc<Disk>,
    (name, header): (&str, &Header),
    unsaved: Unsaved,
    basis: Option<Basis>,
    pace: impl Fn(u64) -> Pace,
) -> io::Result<Option<Chain>> {
    let chain = basis.map(|(Basis::Chain(chain) | Basis::Copy(chain))| chain);
    let (link, mut export) = match chain {
        Some(chain) => (chain.last.next(), unsaved.export.in_lines(chain.reaches.index)),
        None => (Link::first_of_new_series(), unsaved.export.whole()),
    };
    let files = export.refer_to(&disk.pages).map_err(io::Error::other)?;
    let is_awaited = pace(0) == Pace::Awaited;
    if !disk.pages.write_all(is_awaited, || pace(0) == Pace::Abandon).map_err(io::Error::other)? {
        return Ok(None);
    }
    let file = disk.persist(|| disk.create(name))?;
    let mut out = Output::new(file, |file, offset, bytes| disk.persist(|| file.save(offset, bytes)));
    for piece in std::iter::once(link.seal(header, false)).chain(&mut export) {
        if !out.push(&piece, &pace)? {
            return Ok(None);
        }
    }
    export.finish().map_err(io::Error::other)?;
    let bytes = out.finish(|| pace(0) == Pace::Hurried)? + chain.map_or(0, |chain| chain.bytes);
    disk.keep_places(files.clone(), false);
    disk.publish(name, &link.name())?;
    if !link.is_whole() && matches!(basis, Some(Basis::Copy(_))) {
        disk.publish(SPARE, WHOLE)?;
    }
    disk.keep_places(files, true);
    Ok(Some(Chain { last: link, bytes, reaches: unsaved.reaches }))
}

/// The step with this backlog. It settles at the smallest that keeps up, however long the disk takes over a flush.
fn catching_up(backlog: u64) -> usize {
    (backlog as usize / 4).clamp(GENTLE_STEP, HURRIED_STEP) / BLOCK * BLOCK
}

/// Whether the checkpoint after these two is likely to be written over the spare file.
pub fn is_spare_of_use(before: Option<Chain>, last: Chain) -> bool {
    before.is_some_and(|before| before.last.is_whole()) && last.last.is_whole() && last.bytes >= WORTH_A_SPARE
}

/// Moves the spare file out of the next checkpoint's way, and returns the name under which to remove it. That is a
/// left-over increment's, so a restart removes it too. If this fails, the next checkpoint tries again.
pub fn retire_spare(disk: &Disk) -> Option<String> {
    let (spare, name) = (disk.path(SPARE), Link::first_of_new_series().next().name());
    (spare.is_file() && fs::rename(spare, disk.path(&name)).is_ok()).then_some(name)
}

/// A file that is written from its start, in steps. Each step is durable.
pub struct Output<Save> {
    file: DiskFile,
    save: Save,
    offset: u64,
    /// What waits for the next step begins at `start`, which is that of a block, so that the disk can take it from here.
    buffer: Vec<u8>,
    start: usize,
}

impl<Save: Fn(&mut DiskFile, u64, &[u8]) -> io::Result<()>> Output<Save> {
    pub fn new(file: DiskFile, save: Save) -> Self {
        Self { file, save, offset: 0, buffer: Vec::new(), start: 0 }
    }

    /// Adds a piece, after its length. Returns false if the pace is to abandon it all.
    pub fn push(&mut self, piece: &[u8], pace: impl Fn(u64) -> Pace) -> io::Result<bool> {
        self.reserve(size_of::<u32>() + piece.len());
        crate::snapshot::write_sized(&mut self.buffer, piece)?;
        while self.waiting() >= GENTLE_STEP {
            match pace(self.offset) {
                Pace::Wait => std::thread::sleep(PAUSE),
                Pace::Gentle => gently(|| self.flush(GENTLE_STEP))?,
                Pace::Behind(bytes) => match catching_up(bytes) {
                    step if self.waiting() < step => break,
                    HURRIED_STEP => self.flush(HURRIED_STEP)?,
                    step => gently(|| self.flush(step))?,
                },
                Pace::Hurried if self.waiting() >= HURRIED_STEP => self.flush(HURRIED_STEP)?,
                Pace::Awaited if self.waiting() >= AWAITED_STEP => self.flush(AWAITED_STEP)?,
                Pace::Hurried | Pace::Awaited => break,
                Pace::Abandon => return Ok(false),
            }
        }
        Ok(true)
    }

    /// Returns the file's size.
    pub fn finish(mut self, is_hurried: impl Fn() -> bool) -> io::Result<u64> {
        self.flush(self.waiting())?;
        self.file.trim(self.offset, is_hurried)?;
        Ok(self.offset)
    }

    fn waiting(&self) -> usize {
        self.buffer.len() - self.start
    }

    /// Moves what waits to the buffer's first block, and makes room for more.
    fn reserve(&mut self, more: usize) {
        let waiting = self.waiting();
        if self.buffer.capacity() < BLOCK + waiting + more {
            let mut larger = Vec::<u8>::with_capacity(BLOCK + 2 * (waiting + more));
            let start = larger.as_ptr().align_offset(BLOCK);
            larger.resize(start, 0);
            larger.extend_from_slice(&self.buffer[self.start..]);
            (self.buffer, self.start) = (larger, start);
        }
        let first = self.buffer.as_ptr().align_offset(BLOCK);
        self.buffer.drain(first..self.start);
        self.start = first;
    }

    fn flush(&mut self, len: usize) -> io::Result<()> {
        (self.save)(&mut self.file, self.offset, &self.buffer[self.start..][..len])?;
        (self.offset, self.start) = (self.offset + len as u64, self.start + len);
        Ok(())
    }
}
