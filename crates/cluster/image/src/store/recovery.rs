//! Reading a folder back: its checkpoint, and then its log up to the last whole batch.

use std::collections::{BTreeMap, HashSet};
use std::fs;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread;

use bytes::Bytes;

use super::batch::{Record, Salt};
use super::chain::{self, Chain};
use super::disk::{BLOCK, Disk};
use super::loader::open_pages;
use super::log::{End, Log, SEGMENT_PREFIX, Segment, segment_name};
use super::mending::{self, Mended};
use super::reader::Reader;
use super::{EpochIn, Mark, Progress, Recovered, StoreError, Wake};
use crate::envelope::{self, Envelope};
use crate::files::PageFile;
use crate::{Error, Image, is_unreadable};

/// This file holds the folder's version and salt, and never changes.
pub const FORMAT_NAME: &str = "format";
/// No batch can be found without the salt. Only salvage reads this.
pub const FORMAT_COPY: &str = "format.copy";
const UNFINISHED_FORMAT: &str = "format.new";
const FORMAT: Envelope<1> = Envelope(b'F');
/// Threads that read the log while the checkpoint loads. It may be larger, and costs more for each byte.
const SCANNERS: usize = 3;
/// A replay waits for the disk only when this much of files does, so that a disk that is full can still be loaded.
const MOST_UNWRITTEN: u64 = 256 << 20;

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
    let Found { recovered, segments, end, damage, checkpoint, left_over } =
        read(disk, (&names, salt), (epoch_in, Extent::WholeLog), |image| open_pages(disk, image, wake))?;
    if let Some(damage) = damage {
        return Err(damage);
    }
    progress.log_size.store(segments.iter().map(|segment| segment.used).sum(), Ordering::Relaxed);
    progress.had_broken_write.store(end.is_broken, Ordering::Relaxed);
    let mut log = Log::resume(Arc::clone(disk), salt, end, segments)?;
    log.remove_files(left_over)?;
    if !read_format(disk, FORMAT_COPY).is_ok_and(|copy| copy == sealed(salt)) {
        // Neither a full nor a slow disk may hold up the start, so it is not synced. The next start looks again.
        let _ = fs::write(disk.path(FORMAT_COPY), sealed(salt));
    }
    Ok((log, checkpoint, recovered))
}

pub enum Checkpoint {
    Loaded(Option<Chain>),
    /// The image is empty so far.
    PutOff(Box<chain::Found>),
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
    WholeLog,
    /// The same, but the entries before each increment must reach what it rests on.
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
    let mut scan = Scan::new(disk, salt, header.first_batch);
    let is_large = disk.options.puts_off_image_from.is_some_and(|least| chain::size(disk, names) >= least);
    let mut chain = thread::scope(|scope| {
        let start = |files| {
            let part = Scan::new(disk, salt, header.first_batch);
            thread::Builder::new().name("store-scan".into()).spawn_scoped(scope, move || part.through(files))
        };
        let parts =
            files.chunks(files.len().div_ceil(SCANNERS).max(1)).map(start).collect::<io::Result<Vec<_>>>()?;
        let chain = (!is_large).then(|| checkpoint.load(disk, &mut image)).transpose()?;
        parts.into_iter().try_for_each(|part| scan.merge(part.join().expect("scanning doesn't panic")?))?;
        Ok::<_, StoreError>(chain)
    })?;

    // An increment in the log can't be replayed without the image.
    let is_increment = |it: &Record| matches!(it, Record::Installed(mark) if mark.index > header.mark.index);
    if chain.is_none() && scan.batches.values().flat_map(|it| &it.records).any(is_increment) {
        chain = Some(checkpoint.load(disk, &mut image)?);
    }
    if chain.is_some() {
        after_checkpoint(&image)?;
    }
    let recovered = Recovered { meta: header.meta, image, mark: header.mark, entries: Vec::new() };
    let mut replay = Replay { pages: &disk.pages, recovered, epoch_in, extent, since: 0, chunks: Vec::new() };
    let (mut next_batch, mut is_exposed, mut wants_follower) = (header.first_batch, false, false);
    while let Some(Batch { records, body, whole_copies }) = scan.batches.remove(&next_batch) {
        if extent == Extent::BeforeIncrements && records.iter().any(|it| matches!(it, Record::Installed(_))) {
            break;
        }
        let replayed = records.into_iter().try_for_each(|record| replay.take(record));
        replayed.map_err(|error| match error {
            Error::Io(error) => error.into(),
            Error::Version(version) => StoreError::Version(version),
            Error::Unread(cause) => StoreError::Unread(cause),
            error => corrupt(disk, "", &format!("an increment in the log: {error}")),
        })?;
        (next_batch, is_exposed) = (next_batch + 1, whole_copies < 2);
        wants_follower = Salt::room(body.len()) > BLOCK;
    }
    let mut recovered = replay.recovered;
    if next_batch < header.next_batch {
        // These may have been replaced before the checkpoint was taken.
        recovered.entries.clear();
    }
    let missing = (next_batch < scan.begun.unwrap_or(0).max(header.next_batch))
        .then(|| corrupt(disk, "", &format!("batch {next_batch} of the log was synced, but is not there")));
    let is_broken = scan.begun == Some(next_batch);
    let end = End { next_batch, is_exposed, wants_follower, is_broken };
    let damage = scan.unreadable.or(missing);
    let left_over = std::mem::take(&mut checkpoint.left_over);
    let checkpoint = chain.map_or_else(|| Checkpoint::PutOff(checkpoint.into()), Checkpoint::Loaded);
    Ok(Found { recovered, segments: scan.segments, end, damage, checkpoint, left_over })
}

struct Replay<'a> {
    pages: &'a PageFile,
    recovered: Recovered,
    epoch_in: EpochIn,
    extent: Extent,
    /// The increment that was begun last.
    since: u64,
    chunks: Vec<Bytes>,
}

impl Replay<'_> {
    fn take(&mut self, record: Record) -> Result<(), Error> {
        let Recovered { meta, mark, entries, .. } = &mut self.recovered;
        match record {
            Record::Meta(bytes) => *meta = Some(bytes),
            Record::Entry(entry) => {
                entries.truncate(entries.partition_point(|kept| kept.index < entry.index));
                if entry.index > mark.index {
                    entries.push(entry);
                }
            }
            Record::Increment(since) => (self.since, self.chunks) = (since, Vec::new()),
            Record::Chunk(chunk) => self.chunks.push(chunk),
            // The checkpoint was made later, and the increment's beginning may be gone.
            Record::Installed(installed) if installed.index <= mark.index => entries.clear(),
            Record::Installed(installed) => self.install(installed)?,
            Record::Padding(_) => {}
        }
        Ok(())
    }

    fn install(&mut self, installed: Mark) -> Result<(), Error> {
        let Recovered { image, mark, entries, .. } = &mut self.recovered;
        let unbroken = entries.iter().zip(mark.index + 1..).take_while(|(entry, next)| entry.index == *next);
        if self.extent == Extent::UnbrokenLog && mark.index + (unbroken.count() as u64) < self.since {
            return Err(Error::Damaged("what it rests on is lost"));
        }
        let await_disk =
            || if self.pages.dirty_bytes() > MOST_UNWRITTEN { self.pages.await_room() } else { Ok(()) };
        for entry in entries.drain(..).take_while(|entry| entry.index <= self.since) {
            let index = entry.index;
            (self.epoch_in)(entry).map_or(Ok(()), |epoch| image.apply(index, &epoch))?;
            await_disk()?;
        }
        image.skip_to(self.since);
        let reached = self
            .chunks
            .drain(..)
            .try_fold(None, |_, chunk| await_disk().and_then(|()| image.import(&chunk)))?;
        *mark = installed;
        reached.map(drop).ok_or(Error::Damaged("it ends too soon"))
    }
}

struct Batch {
    records: Vec<Record>,
    body: Bytes,
    /// None, if it has been mended.
    whole_copies: usize,
}

/// A search of every block for batches, since there may be good ones after a damaged one.
struct Scan<'a> {
    disk: &'a Disk,
    salt: Salt,
    /// Batches before this are left over from a segment's earlier use.
    first: u64,
    /// The highest batch of which even a part was found. All before it were synced.
    begun: Option<u64>,
    batches: BTreeMap<u64, Batch>,
    segments: Vec<Segment>,
    /// Nothing tells what was in a block that can't be read.
    unreadable: Option<StoreError>,
}

impl<'a> Scan<'a> {
    fn new(disk: &'a Disk, salt: Salt, first: u64) -> Self {
        Self {
            disk,
            salt,
            first,
            begun: None,
            batches: BTreeMap::new(),
            segments: Vec::new(),
            unreadable: None,
        }
    }

    fn through(mut self, files: &[u64]) -> Result<Self, StoreError> {
        let mut buffer = Bytes::new();
        files.iter().try_for_each(|file| self.segment(*file, &mut buffer)).map(|()| self)
    }

    fn merge(&mut self, part: Self) -> Result<(), StoreError> {
        self.begun = self.begun.max(part.begun);
        self.segments.extend(part.segments);
        self.unreadable = self.unreadable.take().or(part.unreadable);
        part.batches.into_iter().try_for_each(|(number, batch)| self.add(number, batch))
    }

    fn add(&mut self, number: u64, batch: Batch) -> Result<(), StoreError> {
        match self.batches.get_mut(&number) {
            None => drop(self.batches.insert(number, batch)),
            // A write that was torn, and then made again.
            Some(first) if first.whole_copies > 0 && batch.whole_copies == 0 => {}
            Some(first) if first.whole_copies == 0 && batch.whole_copies > 0 => *first = batch,
            Some(first) if first.body == batch.body => first.whole_copies += batch.whole_copies,
            Some(_) => {
                return Err(corrupt(self.disk, "", &format!("the log has two batches numbered {number}")));
            }
        }
        Ok(())
    }

    fn segment(&mut self, file: u64, buffer: &mut Bytes) -> Result<(), StoreError> {
        let name = segment_name(file);
        let read = Reader::open(self.disk, &name).and_then(|reader| reader.read_all(buffer));
        let path = self.disk.path(&name);
        let (bytes, is_whole) = match read {
            Err(error) if is_unreadable(&error) => {
                self.unreadable = Some(StoreError::of_reading(&path, error));
                return Ok(());
            }
            read => read?,
        };
        if !is_whole {
            self.unreadable =
                Some(StoreError::Unread(format!("{}: part of it can't be read", path.display())));
        }

        let size = bytes.len().next_multiple_of(BLOCK) as u64;
        let mut segment = Segment { file, size, first_batch: u64::MAX, ..Segment::default() };
        let (mut placed, mut whole) = (Vec::new(), HashSet::new());
        for offset in (0..bytes.len()).step_by(BLOCK) {
            let batch = self.salt.unseal(&bytes[offset..]).filter(|(number, _)| *number >= self.first);
            let Some((number, body)) = batch else { continue };
            self.begun = self.begun.max(Some(number));
            let Some(body) = body else { continue };
            let blocks = offset / BLOCK..(offset + Salt::room(body.len())) / BLOCK;
            placed.push((blocks, number, bytes.slice_ref(body), 1));
            whole.insert(number);
        }
        let is_wanted = |number| number >= self.first && !whole.contains(&number);
        let mended = mending::search(self.salt, bytes.as_chunks().0, is_wanted);
        placed.extend(mended.into_iter().map(|Mended { number, body, blocks }| (blocks, number, body, 0)));
        placed.sort_by_key(|(blocks, ..)| blocks.start);

        let mut end = 0;
        for (blocks, number, body, whole_copies) in placed {
            let records = Record::all_in(&body, &body);
            let records = records.map_err(|error| corrupt(self.disk, &name, &error.to_string()))?;
            let [start, next] = [blocks.start, blocks.end].map(|block| (block * BLOCK) as u64);
            segment.note_gap(end..start);
            end = next.max(end);
            segment.used += next - start;
            segment.first_batch = segment.first_batch.min(number);
            segment.note_entries(&records);
            self.begun = self.begun.max(Some(number));
            self.add(number, Batch { records, body, whole_copies })?;
        }
        segment.note_gap(end..size);
        self.segments.push(segment);
        Ok(())
    }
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

fn corrupt(disk: &Disk, name: &str, what: &str) -> StoreError {
    StoreError::Corrupt(format!("{}: {what}", disk.path(name).display()))
}
