//! Reading a folder back: its checkpoint, and then its log up to the last whole batch.

use std::fs;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread;

use super::batch::{Record, Salt};
use super::chain::{self, Chain};
use super::disk::{BLOCK, Disk};
use super::loader::open_pages;
use super::log::{End, Log, SEGMENT_PREFIX, Segment};
use super::payloads::Allowance;
use super::replay::{Committed, Replay};
use super::scan::{Batch, Scan, lost_batch};
use super::{EpochIn, Progress, Recovered, StoreError, Wake};
use crate::envelope::{self, Envelope};
use crate::{Error, Image};

/// This file holds the folder's version and salt, and never changes.
pub const FORMAT_NAME: &str = "format";
/// No batch can be found without the salt. Only salvage reads this.
pub const FORMAT_COPY: &str = "format.copy";
const UNFINISHED_FORMAT: &str = "format.new";
const FORMAT: Envelope<1> = Envelope(b'F');
/// Threads that read the log while the checkpoint loads. It may be larger, and costs more for each byte.
const MOST_SCANNERS: u64 = 3;
/// Each has a segment in memory, so there is one more only for so many bytes of checkpoint.
const BYTES_FOR_A_SCANNER: u64 = 64 << 20;

pub fn recover(
    disk: &Arc<Disk>,
    progress: &Progress,
    epoch_in: EpochIn,
    wake: &Wake,
) -> Result<(Log, Checkpoint, Recovered), StoreError> {
    let names = disk.names()?;
    let has = |name: &str| names.iter().any(|found| found == name);
    let salt = match has(FORMAT_NAME) {
        true => read_format(disk, FORMAT_NAME).and_then(|bytes| salt_in(disk, &bytes))?,
        false if is_new(&names) => write_format(disk)?,
        false => return Err(corrupt(disk, FORMAT_NAME, "it is missing")),
    };
    let Found { recovered, segments, end, checkpoint, left_over, .. } =
        read(disk, (&names, salt), (epoch_in, Extent::WholeLog), |image| open_pages(disk, image, wake))?;
    progress.log_size.store(segments.iter().map(|segment| segment.used).sum(), Ordering::Relaxed);
    progress.had_broken_write.store(end.is_broken, Ordering::Relaxed);
    if let Checkpoint::PutOff(..) = checkpoint {
        progress.checkpoint_size.store(chain::size(disk, &names), Ordering::Relaxed);
    }
    let log = Log::resume(Arc::clone(disk), salt, end, segments, left_over);
    if !read_format(disk, FORMAT_COPY).is_ok_and(|copy| copy == sealed(salt)) {
        // Neither a full nor a slow disk may hold up the start, so it is not synced. The next start looks again.
        let _ = fs::write(disk.path(FORMAT_COPY), sealed(salt));
    }
    Ok((log, checkpoint, recovered))
}

pub enum Checkpoint {
    Loaded(Option<Chain>),
    /// The image is empty so far. The recovered mark is that of the checkpoint with these entries applied.
    PutOff(Box<chain::Found>, Committed),
}

pub struct Found {
    pub recovered: Recovered,
    segments: Vec<Segment>,
    end: End,
    /// Why the log may lack a batch that was synced.
    pub damage: Option<StoreError>,
    checkpoint: Checkpoint,
    left_over: Vec<String>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Extent {
    /// Damage to it is an error.
    WholeLog,
    /// As far as any damage. The entries before each increment must reach what it rests on.
    UnbrokenLog,
    /// One that fails leaves no image.
    BeforeIncrements,
}

fn is_new(names: &[String]) -> bool {
    segments_among(names).is_empty() && !names.iter().any(|it| it == FORMAT_NAME || it == chain::WHOLE)
}

/// True only if it is known that no store has ever been opened in this folder. No file is read for that.
pub fn was_never_opened(folder: &Path) -> bool {
    let name = |entry: io::Result<fs::DirEntry>| Ok(entry?.file_name().to_string_lossy().into_owned());
    match fs::read_dir(folder).and_then(|entries| entries.map(name).collect::<io::Result<Vec<_>>>()) {
        Ok(names) => is_new(&names),
        Err(error) => error.kind() == io::ErrorKind::NotFound,
    }
}

fn segments_among(names: &[String]) -> Vec<u64> {
    names.iter().filter_map(|name| name.strip_prefix(SEGMENT_PREFIX)?.parse().ok()).collect()
}

/// Reads the files with these `names`. `after_checkpoint` is shown the image before the log is replayed.
pub fn read(
    disk: &Arc<Disk>,
    (names, salt): (&[String], Salt),
    (epoch_in, extent): (EpochIn, Extent),
    after_checkpoint: impl FnOnce(&Image) -> Result<(), StoreError>,
) -> Result<Found, StoreError> {
    let files = segments_among(names);
    let mut image = Image::with_page_file(Arc::clone(&disk.pages))?;
    let mut checkpoint = chain::find(disk, names)?;
    let header = std::mem::take(&mut checkpoint.header);
    let size = chain::size(disk, names);
    let allowance = Allowance::new(disk.options.settling, size);
    let mut scan = Scan::new(disk, salt, header.first_batch, &allowance);
    let is_large = disk.options.puts_off_image_from.is_some_and(|least| size >= least);
    let mut chain = thread::scope(|scope| {
        let start = |files| {
            let part = Scan::new(disk, salt, header.first_batch, &allowance);
            thread::Builder::new().name("store-scan".into()).spawn_scoped(scope, move || part.through(files))
        };
        let scanners = MOST_SCANNERS.min(1 + size / BYTES_FOR_A_SCANNER) as usize;
        let parts =
            files.chunks(files.len().div_ceil(scanners).max(1)).map(start).collect::<io::Result<Vec<_>>>()?;
        let chain = (!is_large).then(|| checkpoint.load(disk, &mut image)).transpose()?;
        parts.into_iter().try_for_each(|part| scan.merge(part.join().expect("scanning doesn't panic")?))?;
        Ok::<_, StoreError>(chain)
    })?;

    // An increment in the log can't be replayed without the image.
    let is_increment =
        |it: &Record<_>| matches!(it, Record::Installed(mark) if mark.index > header.mark.index);
    if chain.is_none() && scan.batches.values().flat_map(|it| &it.records).any(is_increment) {
        chain = Some(checkpoint.load(disk, &mut image)?);
    }
    if chain.is_some() {
        after_checkpoint(&image)?;
    }
    let recovered = Recovered { meta: header.meta, image, mark: header.mark, entries: Vec::new() };
    let mut replay = Replay::new(disk, recovered, epoch_in, extent);
    let (mut next_batch, mut is_exposed, mut wants_follower) = (header.first_batch, false, false);
    while let Some(Batch { records, body, whole_copies }) = scan.batches.remove(&next_batch) {
        if extent == Extent::BeforeIncrements && records.iter().any(|it| matches!(it, Record::Installed(_))) {
            break;
        }
        let replayed = records.into_iter().try_for_each(|record| replay.take(record));
        replayed.map_err(|error| of_replay(disk, "an increment", error))?;
        (next_batch, is_exposed) = (next_batch + 1, whole_copies < 2);
        wants_follower = Salt::room(body.0) > BLOCK;
    }
    if next_batch < header.next_batch {
        // These may have been replaced before the checkpoint was taken.
        replay.entries.clear();
    }
    let missing =
        (next_batch < scan.begun.unwrap_or(0).max(header.next_batch)).then(|| lost_batch(disk, next_batch));
    let is_broken = scan.begun == Some(next_batch);
    let end = End { next_batch, is_exposed, wants_follower, is_broken };
    let damage = scan.unreadable.or(missing);
    if let Some(damage) = damage.as_ref().filter(|_| extent == Extent::WholeLog) {
        return Err(damage.clone());
    }
    let left_over = std::mem::take(&mut checkpoint.left_over);
    let (recovered, committed) = replay.finish(size, chain.is_some())?;
    let checkpoint =
        chain.map_or_else(|| Checkpoint::PutOff(checkpoint.into(), committed), Checkpoint::Loaded);
    Ok(Found { recovered, segments: scan.segments, end, damage, checkpoint, left_over })
}

/// Without its padding.
pub fn read_format(disk: &Disk, name: &str) -> Result<Vec<u8>, StoreError> {
    let path = disk.path(name);
    let mut bytes = fs::read(&path).map_err(|error| StoreError::of_reading(&path, error))?;
    bytes.truncate(FORMAT.header_len() + envelope::CHECKSUM);
    Ok(bytes)
}

fn sealed(Salt(salt): Salt) -> Vec<u8> {
    FORMAT.seal(FORMAT.begin(0), [salt])
}

pub fn salt_in(disk: &Disk, format: &[u8]) -> Result<Salt, StoreError> {
    match FORMAT.unseal(format) {
        Ok(([salt], _)) => Ok(Salt(salt)),
        Err(Error::Version(version)) => Err(StoreError::Version(version)),
        Err(error) => Err(corrupt(disk, FORMAT_NAME, &error.to_string())),
    }
}

fn write_format(disk: &Arc<Disk>) -> io::Result<Salt> {
    let salt = Salt(rand::random());
    let mut file = disk.create(UNFINISHED_FORMAT)?;
    file.save(0, &sealed(salt))?;
    disk.publish(UNFINISHED_FORMAT, FORMAT_NAME)?;
    Ok(salt)
}

pub fn of_replay(disk: &Disk, what: &str, error: Error) -> StoreError {
    match error {
        Error::Io(error) => error.into(),
        Error::Version(version) => StoreError::Version(version),
        Error::Unread(cause) => StoreError::Unread(cause),
        error => corrupt(disk, "", &format!("{what} in the log: {error}")),
    }
}

pub fn corrupt(disk: &Disk, name: &str, what: &str) -> StoreError {
    StoreError::Corrupt(format!("{}: {what}", disk.path(name).display()))
}
