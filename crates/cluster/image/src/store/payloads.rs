//! A log may be far longer than its image. So a restart holds only some of its payloads in memory. Of the others it
//! notes where they lie, and reads them again when it needs them.

use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;

use super::batch::Record;
use super::disk::Disk;
use super::log::segment_name;
use super::reader::Reader;
use super::{Entry, Settling};
use crate::{Error, checksum};

const SHORT_LOG: u64 = 4 << 20;
const PART_OF_CHECKPOINT: u64 = 8;

/// How much of a log is held beside a checkpoint of this size.
pub fn most_held(checkpoint_size: u64) -> u64 {
    SHORT_LOG.max(checkpoint_size / PART_OF_CHECKPOINT)
}

pub enum Payload {
    Held(Bytes),
    Left { file: u64, offset: usize, len: usize, checksum: u64, outline: Bytes },
}

impl Payload {
    pub fn len(&self) -> usize {
        match self {
            Self::Held(bytes) => bytes.len(),
            Self::Left { len, .. } => *len,
        }
    }

    /// The payload or its outline, which serve alike for [`Settling::settle`].
    pub fn at_hand(&self) -> Bytes {
        let (Self::Held(bytes) | Self::Left { outline: bytes, .. }) = self;
        bytes.clone()
    }
}

/// How many more bytes may be held, by all that scan a log together.
pub struct Allowance(Option<(Settling, AtomicU64)>);

impl Allowance {
    pub fn new(settling: Option<Settling>, checkpoint_size: u64) -> Self {
        Self(settling.map(|it| (it, most_held(checkpoint_size).into())))
    }

    /// For one who wants only to know which batches there are.
    pub fn none() -> Self {
        Self(Some((Settling { outline: |_| Bytes::new(), settle: |_, _, _| None }, 0.into())))
    }

    /// The result shares no memory with `record`. `place` is the segment that it lies in, unless it has been mended.
    pub fn keep(&self, record: Record, place: Option<(u64, &[u8])>) -> Record<Payload> {
        let keep = |bytes: &Bytes, entry: Option<&Entry>| {
            let take = |left: u64| left.checked_sub(bytes.len() as u64);
            match self.0.as_ref().zip(place).filter(|_| !bytes.is_empty()) {
                Some(((settling, left), (file, segment)))
                    if left.fetch_update(Ordering::Relaxed, Ordering::Relaxed, take).is_err() =>
                {
                    Payload::Left {
                        file,
                        offset: bytes.as_ptr().addr() - segment.as_ptr().addr(),
                        len: bytes.len(),
                        checksum: checksum::of(bytes),
                        outline: Bytes::copy_from_slice(&entry.map(settling.outline).unwrap_or_default()),
                    }
                }
                _ => Payload::Held(Bytes::copy_from_slice(bytes)),
            }
        };
        match record {
            Record::Entry(it) => {
                Record::Entry(Entry { index: it.index, term: it.term, bytes: keep(&it.bytes, Some(&it)) })
            }
            Record::Chunk(chunk) => Record::Chunk(keep(&chunk, None)),
            Record::Padding(_) => Record::Padding(Payload::Held(Bytes::new())),
            Record::Meta(meta) => Record::Meta(meta),
            Record::Increment(since) => Record::Increment(since),
            Record::Installed(mark) => Record::Installed(mark),
        }
    }
}

/// Reads payloads in the log's order, with one segment in memory.
#[derive(Default)]
pub struct Rereader {
    segment: Option<(u64, Bytes)>,
    buffer: Bytes,
}

impl Rereader {
    /// The result may share that segment's memory.
    pub fn read(&mut self, disk: &Disk, payload: Payload) -> Result<Bytes, Error> {
        let (file, range, sum) = match payload {
            Payload::Held(bytes) => return Ok(bytes),
            Payload::Left { file, offset, len, checksum, .. } => (file, offset..offset + len, checksum),
        };
        let name = || segment_name(file);
        let segment = match self.segment.take().filter(|(held, _)| *held == file) {
            Some((_, segment)) => segment,
            None => Reader::open(disk, &name())?.read_all(&mut self.buffer)?.0,
        };
        let (_, segment) = self.segment.insert((file, segment));
        match segment.get(range).filter(|bytes| checksum::of(bytes) == sum) {
            Some(bytes) => Ok(segment.slice_ref(bytes)),
            None => Err(Error::Unread(format!(
                "{}: part of it can't be read again",
                disk.path(&name()).display()
            ))),
        }
    }

    pub fn entry(
        &mut self,
        disk: &Disk,
        Entry { index, term, bytes }: Entry<Payload>,
    ) -> Result<Entry, Error> {
        Ok(Entry { index, term, bytes: self.read(disk, bytes)? })
    }
}
