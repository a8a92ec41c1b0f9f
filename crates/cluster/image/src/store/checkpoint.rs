//! The checkpoint file: a header, and a full export of the image, in which files' pages are only named.
//!
//! A new one is written over the one before last, and then the two files swap names.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::disk::{Disk, DiskFile, gently};
use super::reader::Reader;
use super::{Mark, StoreError};
use crate::envelope::{self, Envelope};
use crate::files::Files;
use crate::{Error, Export, Image, snapshot};

pub const NAME: &str = "checkpoint";
const SPARE: &str = "checkpoint.spare";
const HEADER: Envelope<0> = Envelope(b'C');
/// The most that the log's flush can find ahead of it, when there is no hurry.
const GENTLE_STEP: usize = 256 << 10;
const PAUSE: Duration = Duration::from_millis(10);
const HURRIED_STEP: usize = 4 << 20;
/// On a busy disk each flush waits for others' writes, so the fewer the better.
const AWAITED_STEP: usize = 16 << 20;
/// A smaller checkpoint gains too little from being written over an old one to pay for keeping that.
const WORTH_A_SPARE: u64 = 16 << 20;
/// A restart can't wait for gigabytes to be read. Pages of files beyond these are checked as they are used.
const CHECKED_AT_ONCE: usize = 4096;

#[derive(Default, Serialize, Deserialize)]
pub struct Header {
    pub mark: Mark,
    pub meta: Option<Vec<u8>>,
    /// The log goes on from this batch.
    pub first_batch: u64,
    /// Every batch before this one was durable.
    pub next_batch: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Pace {
    Wait,
    Gentle,
    Hurried,
    /// The log can't go on until it is written, and a failover may be waiting for that.
    Awaited,
    Abandon,
}

/// Writes a checkpoint, asking at every step for the pace after so many bytes. Returns its size, or none if it was abandoned.
pub fn write(
    disk: &Arc<Disk>,
    header: &Header,
    mut export: Export,
    pace: impl Fn(u64) -> Pace,
) -> io::Result<Option<u64>> {
    let files = export.refer_to(&disk.pages).map_err(io::Error::other)?;
    let is_awaited = pace(0) == Pace::Awaited;
    if !disk.pages.write_all(is_awaited, || pace(0) == Pace::Abandon).map_err(io::Error::other)? {
        return Ok(None);
    }
    let file = disk.retries.until_done(|| disk.create(SPARE))?;
    let mut out = Output { disk, file, offset: 0, waiting: Vec::new() };
    let mut sealed = HEADER.begin(0);
    envelope::push(&mut sealed, header);
    for piece in std::iter::once(HEADER.seal(sealed, [])).chain(&mut export) {
        snapshot::write_sized(&mut out.waiting, &piece)?;
        while out.waiting.len() >= GENTLE_STEP {
            match pace(out.offset) {
                Pace::Wait => std::thread::sleep(PAUSE),
                Pace::Gentle => gently(|| out.flush(GENTLE_STEP))?,
                Pace::Hurried if out.waiting.len() >= HURRIED_STEP => out.flush(HURRIED_STEP)?,
                Pace::Awaited if out.waiting.len() >= AWAITED_STEP => out.flush(AWAITED_STEP)?,
                Pace::Hurried | Pace::Awaited => break,
                Pace::Abandon => return Ok(None),
            }
        }
    }
    export.finish().map_err(io::Error::other)?;
    out.flush(out.waiting.len())?;
    let size = out.offset;
    out.file.trim(size)?;
    keep_places(disk, files.clone(), false);
    disk.publish(SPARE, NAME)?;
    keep_places(disk, files, true);
    if size < WORTH_A_SPARE && disk.path(SPARE).exists() {
        disk.remove(SPARE)?;
    }
    Ok(Some(size))
}

/// Keeps a checkpoint's places in the page file, and frees those of all others if it is the `only` one.
fn keep_places(disk: &Disk, files: Files, only: bool) {
    let mut kept = disk.checkpointed.lock().expect("nothing panics with this lock");
    kept.retain(|_| !only);
    kept.push(files);
}

struct Output<'a> {
    disk: &'a Disk,
    file: DiskFile,
    offset: u64,
    waiting: Vec<u8>,
}

impl Output<'_> {
    fn flush(&mut self, len: usize) -> io::Result<()> {
        self.disk.retries.until_done(|| self.file.save(self.offset, &self.waiting[..len]))?;
        self.offset += len as u64;
        self.waiting.drain(..len);
        Ok(())
    }
}

/// The checkpoint's header, and the rest of it, if there is one.
pub fn open(disk: &Disk) -> Result<(Header, Option<Reader>), StoreError> {
    let mut reader = match Reader::open(disk, NAME) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok((Header::default(), None)),
        reader => reader.map_err(|error| unreadable(disk, error.into()))?,
    };
    let header = snapshot::read_sized(&mut reader).and_then(|sealed| {
        let (_, body) = HEADER.unseal(&sealed)?;
        envelope::items(body).next().unwrap_or(Err(Error::Damaged("it has no header")))
    });
    Ok((header.map_err(|error| unreadable(disk, error))?, Some(reader)))
}

/// Loads that rest into an empty image, and returns the checkpoint's size.
pub fn load(disk: &Disk, mut rest: Reader, image: &mut Image) -> Result<u64, StoreError> {
    snapshot::read_chunks(&mut rest, image)
        .and_then(|()| image.settled_files().check_first(CHECKED_AT_ONCE))
        .map_err(|error| unreadable(disk, error))?;
    keep_places(disk, image.settled_files(), true);
    Ok(rest.size())
}

fn unreadable(disk: &Disk, error: Error) -> StoreError {
    match error {
        Error::Io(error) => StoreError::of_reading(&disk.path(NAME), error),
        error => StoreError::Corrupt(format!("{}: {error}", disk.path(NAME).display())),
    }
}
