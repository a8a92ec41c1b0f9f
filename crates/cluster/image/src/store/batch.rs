//! The bytes of one batch of the [`log`](super::log): a header, and records.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::disk::BLOCK;
use super::{Entry, Mark, mending};
use crate::{Error, checksum, envelope};

/// Copying an entry of this size takes longer than the two more writes for its ends do.
const WORTH_LENDING: usize = 1536 << 10;
/// With at least this many zeros, a padding's kind and length always take three bytes.
const LEAST_PADDING: usize = 128;
const PADDING_HEADER: usize = 3;
static ZEROS: [u8; LEAST_PADDING + BLOCK] = [0; _];

/// Stored logs depend on the order of these.
#[derive(Serialize, Deserialize)]
pub enum Record<Payload = Bytes> {
    Entry(Entry<Payload>),
    Meta(Vec<u8>),
    /// Begins an export of what changed after this index. One that is not followed by `Installed` is void.
    Increment(u64),
    Chunk(Payload),
    /// The increment is whole. It takes the place of all the entries before it.
    Installed(Mark),
    Padding(Payload),
}

impl Record {
    /// Those of a body that lies in `segment`, whose memory they share.
    pub fn all_in(body: &[u8], segment: &Bytes) -> Result<Vec<Self>, Error> {
        let share = |record: Record<&[u8]>| match record {
            Record::Entry(Entry { index, term, bytes }) => {
                Self::Entry(Entry { index, term, bytes: segment.slice_ref(bytes) })
            }
            Record::Meta(meta) => Self::Meta(meta),
            Record::Increment(since) => Self::Increment(since),
            Record::Chunk(chunk) => Self::Chunk(segment.slice_ref(chunk)),
            Record::Installed(mark) => Self::Installed(mark),
            Record::Padding(zeros) => Self::Padding(segment.slice_ref(zeros)),
        };
        envelope::items(body).map(|record| record.map(share)).collect()
    }

    /// Roughly.
    pub fn size(&self) -> u64 {
        16 + match self {
            Record::Entry(entry) => entry.bytes.len() as u64,
            Record::Meta(bytes) | Record::Installed(Mark { note: bytes, .. }) => bytes.len() as u64,
            Record::Chunk(bytes) | Record::Padding(bytes) => bytes.len() as u64,
            Record::Increment(_) => 0,
        }
    }

    pub fn index(&self) -> Option<u64> {
        match self {
            Record::Entry(entry) => Some(entry.index),
            _ => None,
        }
    }
}

/// A secret of the folder that goes into its checksums, so that no program's data can pass for a batch.
#[derive(Clone, Copy)]
pub struct Salt(pub u64);

impl Salt {
    /// The batch's number, the body's length and checksum, and a checksum of those three.
    pub const HEADER: usize = 32;

    /// There is capacity for its guard, up to `largest_guarded`.
    pub fn seal(self, number: u64, records: &[Record], largest_guarded: usize) -> Batch<'_> {
        let is_lent = |entry: &Entry| entry.bytes.len() >= WORTH_LENDING.max(largest_guarded);
        let own_size = |record: &Record| match record {
            Record::Entry(entry) if is_lent(entry) => 4 * BLOCK,
            record => record.size() as usize,
        };
        let size: usize = records.iter().map(own_size).sum();
        let mut buffer = Vec::<u8>::with_capacity(5 * BLOCK + size + size.min(largest_guarded));
        let start = buffer.as_ptr().align_offset(BLOCK);
        buffer.resize(start + Self::HEADER, 0);
        let mut batch = Batch { buffer, start, lent: Vec::new() };
        for record in records {
            match record {
                Record::Entry(entry) if is_lent(entry) => batch.lend(entry),
                record => envelope::push(&mut batch.buffer, record),
            }
        }
        let mut body = Vec::from_iter(batch.pieces());
        body[0] = &body[0][Self::HEADER..];
        let len = body.iter().map(|piece| piece.len() as u64).sum();
        let fields = [number, len, checksum::seeded_in_pieces(&body, self.0)].map(u64::to_le_bytes);
        let header = [fields[0], fields[1], fields[2], self.checksum(fields.as_flattened()).to_le_bytes()];
        batch.buffer[start..][..Self::HEADER].copy_from_slice(header.as_flattened());
        batch
    }

    /// The number of the batch that starts here, if one does, and its body, if that is whole.
    pub fn unseal(self, bytes: &[u8]) -> Option<(u64, Option<&[u8]>)> {
        let header @ [number, len, of_body, _] = Self::fields(bytes)?;
        let body = || bytes[Self::HEADER..].get(..len as usize).filter(|body| self.checksum(body) == of_body);
        self.is_sound(header).then(|| (number, body()))
    }

    /// Those of the header, if one is here.
    pub fn fields(bytes: &[u8]) -> Option<[u64; 4]> {
        let (fields, _) = bytes.get(..Self::HEADER)?.as_chunks();
        Some(std::array::from_fn(|field| u64::from_le_bytes(fields[field])))
    }

    pub fn is_sound(self, [fields @ .., of_header]: [u64; 4]) -> bool {
        self.checksum(fields.map(u64::to_le_bytes).as_flattened()) == of_header
    }

    /// The room that a batch with such a body takes.
    pub fn room(body: usize) -> usize {
        (Self::HEADER + body).next_multiple_of(BLOCK)
    }

    fn checksum(self, bytes: &[u8]) -> u64 {
        checksum::seeded(bytes, self.0)
    }
}

/// The disk can take all of it from where it lies.
pub struct Batch<'a> {
    /// The batch begins at `start`, which is that of a block in memory.
    buffer: Vec<u8>,
    start: usize,
    /// Whole blocks of large entries, each with the place in the buffer at which it is left out.
    lent: Vec<(usize, &'a [u8])>,
}

impl<'a> Batch<'a> {
    pub fn room(&self) -> usize {
        self.pieces().map(<[u8]>::len).sum::<usize>().next_multiple_of(BLOCK)
    }

    /// Has another copy follow it, with or without the [`mending::parity`] in between.
    pub fn guard(&mut self, has_parity: bool) {
        assert!(self.lent.is_empty(), "only an entry that is too large to guard is lent");
        let copy = self.start..self.start + self.room();
        self.buffer.resize(copy.end, 0);
        if has_parity {
            let parity = mending::parity(self.buffer[copy.clone()].as_chunks().0);
            self.buffer.extend_from_slice(&parity);
        }
        self.buffer.extend_from_within(copy);
    }

    /// What to write, and where.
    pub fn runs_from(&self, mut offset: u64) -> Vec<(u64, &[u8])> {
        let place = |piece: &[u8]| {
            offset += piece.len() as u64;
            offset - piece.len() as u64
        };
        self.pieces().map(place).zip(self.pieces()).collect()
    }

    fn pieces(&self) -> impl Iterator<Item = &[u8]> {
        let (mut from, last) = (self.start, self.lent.last().map_or(self.start, |(at, _)| *at));
        let with_own = move |&(at, blocks)| [&self.buffer[std::mem::replace(&mut from, at)..at], blocks];
        self.lent.iter().flat_map(with_own).chain([&self.buffer[last..]])
    }

    /// Adds an entry after so much padding that its blocks in memory are blocks of the batch.
    fn lend(&mut self, entry: &'a Entry) {
        let mut header = Vec::new();
        envelope::push(&mut header, &Record::Entry(Entry { bytes: Bytes::new(), ..*entry }));
        header.pop();
        envelope::push(&mut header, &entry.bytes.len());
        let (first, rest) = entry.bytes.split_at(entry.bytes.as_ptr().align_offset(BLOCK));
        let (blocks, last) = rest.as_chunks::<BLOCK>();

        let end =
            self.buffer.len() - self.start + PADDING_HEADER + LEAST_PADDING + header.len() + first.len();
        let padding = Bytes::from_static(&ZEROS[..LEAST_PADDING + end.next_multiple_of(BLOCK) - end]);
        envelope::push(&mut self.buffer, &Record::Padding(padding));
        self.buffer.extend(header.iter().chain(first));
        self.lent.push((self.buffer.len(), blocks.as_flattened()));
        self.buffer.extend_from_slice(last);
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn large_entries_are_written_from_where_they_lie_and_read_back_at_any_alignment() {
        let (mut random, salt, mut noise) = (StdRng::seed_from_u64(1), Salt(7), vec![0; 2 * WORTH_LENDING]);
        random.fill_bytes(&mut noise);
        let noise = Bytes::from(noise);
        for round in 0..100 {
            let entries = [WORTH_LENDING, 9, WORTH_LENDING + round * 41, WORTH_LENDING].map(|len| {
                let from = noise.as_ptr().align_offset(BLOCK) + round % 2 * random.random_range(0..BLOCK);
                Entry { index: 1 << (round % 64), term: 1, bytes: noise.slice(from..from + len) }
            });
            let records = entries.clone().map(Record::Entry);
            let (batch, mut written) = (salt.seal(5, &records, 256 << 10), Vec::new());
            assert!(batch.buffer.len() < 12 * BLOCK);
            for (offset, piece) in batch.runs_from(0) {
                assert!(
                    offset == written.len() as u64 && (piece.as_ptr().addr() | written.len()) % BLOCK == 0
                );
                written.extend_from_slice(piece);
            }
            let Some((5, Some(body))) = salt.unseal(&written) else { panic!("it is not whole") };
            assert_eq!(Salt::room(body.len()), batch.room());
            let entry = |record: Result<Record, _>| {
                if let Ok(Record::Entry(entry)) = record { Some(entry) } else { None }
            };
            assert!(envelope::items(body).filter_map(entry).eq(entries));
        }
    }
}
