//! Finding the batches of a log in its segments.

use std::collections::{BTreeMap, HashSet};
use std::ops::Range;

use bytes::Bytes;

use super::StoreError;
use super::batch::{Record, Salt};
use super::disk::{BLOCK, Disk};
use super::log::{Segment, segment_name};
use super::mending::{self, Mended};
use super::payloads::{Allowance, Payload};
use super::reader::Reader;
use super::recovery::corrupt;
use crate::{checksum, is_unreadable};

/// Whether all of these segments can be read, and have these batches.
pub fn check(disk: &Disk, salt: Salt, files: &[u64], mut batches: Range<u64>) -> Result<(), StoreError> {
    let allowance = Allowance::none();
    let scan = Scan::new(disk, salt, batches.start, &allowance).through(files)?;
    let missing = batches.find(|number| !scan.batches.contains_key(number));
    scan.unreadable.or(missing.map(|number| lost_batch(disk, number))).map_or(Ok(()), Err)
}

pub fn lost_batch(disk: &Disk, number: u64) -> StoreError {
    corrupt(disk, "", &format!("batch {number} of the log was synced, but is not there"))
}

pub struct Batch {
    pub records: Vec<Record<Payload>>,
    /// The length and checksum of its body.
    pub body: (usize, u64),
    /// None, if it has been mended.
    pub whole_copies: usize,
}

/// A search of every block for batches, since there may be good ones after a damaged one.
pub struct Scan<'a> {
    disk: &'a Disk,
    salt: Salt,
    /// Batches before this are left over from a segment's earlier use.
    first: u64,
    allowance: &'a Allowance,
    /// The highest batch of which even a part was found. All before it were synced.
    pub begun: Option<u64>,
    pub batches: BTreeMap<u64, Batch>,
    pub segments: Vec<Segment>,
    /// Nothing tells what was in a block that can't be read.
    pub unreadable: Option<StoreError>,
}

impl<'a> Scan<'a> {
    pub fn new(disk: &'a Disk, salt: Salt, first: u64, allowance: &'a Allowance) -> Self {
        Self {
            disk,
            salt,
            first,
            allowance,
            begun: None,
            batches: BTreeMap::new(),
            segments: Vec::new(),
            unreadable: None,
        }
    }

    pub fn through(mut self, files: &[u64]) -> Result<Self, StoreError> {
        let mut buffer = Bytes::new();
        files.iter().try_for_each(|file| self.segment(*file, &mut buffer)).map(|()| self)
    }

    pub fn merge(&mut self, part: Self) -> Result<(), StoreError> {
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
            let sum = (body.len(), checksum::of(&body));
            // Of a guard, only the count is news.
            let is_known = self.batches.get(&number).is_some_and(|it| it.body == sum && it.whole_copies > 0);
            let place = (whole_copies > 0).then_some((file, &bytes[..]));
            let records = records.into_iter().filter(|_| !is_known).map(|it| self.allowance.keep(it, place));
            self.add(number, Batch { records: records.collect(), body: sum, whole_copies })?;
        }
        segment.note_gap(end..size);
        self.segments.push(segment);
        Ok(())
    }
}
