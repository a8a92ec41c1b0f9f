//! Byte queues for pipes and sockets. Each byte is saved about once, however long it waits.
//!
//! A queue's bytes are numbered from its creation, and saved in records that each cover one aligned
//! chunk of those numbers. A record starts with the position of its first byte within the chunk.
//!
//! The program can write over these bytes, so each chunk has a sum, which is checked before any of it is read or saved.

use std::collections::VecDeque;
use std::num::Wrapping;
use std::ops::Range;

use rustc_hash::FxHashMap;

use crate::record::{Key, Kind, LoadError, RecordKey, RecordSink, RecordSource, Saved};
use crate::{Sampler, sum_at};

const CHUNK: u64 = 2048;
/// Limits count a queue's bytes, and not its room. A queue that has just grown has 200.
const MOST_ROOM_PERCENT: usize = 250;
/// Most queues empty within an epoch or two. So many of those leave their room to the next, if it is small.
const MOST_SPARES: usize = 64;

#[derive(Debug, Default)]
pub struct ByteQueue {
    bytes: VecDeque<u8>,
    /// The number of the first byte.
    head: u64,
    /// The numbers of the bytes that records hold.
    saved: Range<u64>,
    /// Of the bytes that are held, by chunk.
    sums: VecDeque<Wrapping<u64>>,
    /// Whether it is listed for the next save.
    is_changed: bool,
}

static EMPTY: ByteQueue = ByteQueue::starting_at(0);

impl ByteQueue {
    const fn starting_at(head: u64) -> Self {
        Self { bytes: VecDeque::new(), head, saved: head..head, sums: VecDeque::new(), is_changed: false }
    }

    pub fn len(&self) -> usize {
        self.bytes.len()
    }

    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    pub fn push(&mut self, bytes: &[u8]) {
        let start = self.held().end;
        self.bytes.extend(bytes);
        self.sums.resize(chunks(&self.held()).count(), Wrapping(0));
        // The copy is summed, since the original may be the program's, and change.
        let added = start..self.held().end;
        for chunk in chunks(&added) {
            let sum = self.sum_within(chunk, &added);
            self.sums[(chunk - self.head / CHUNK) as usize] += sum;
        }
    }

    /// Drops up to `count` bytes from the front.
    pub fn consume(&mut self, count: usize) {
        let count = count.min(self.len());
        let dropped = self.head..self.head + count as u64;
        let left = chunks(&(dropped.end..self.held().end));
        self.sums.drain(..self.sums.len() - left.clone().count());
        if !left.is_empty() {
            let sum = self.sum_within(left.start, &dropped);
            self.sums[0] -= sum;
        }
        self.bytes.drain(..count);
        self.head = dropped.end;
    }

    /// Up to `count` bytes from `offset` on, in two pieces.
    pub fn slices(&self, offset: usize, count: usize) -> [&[u8]; 2] {
        let held = self.held();
        let [start, end] =
            [offset, offset.saturating_add(count)].map(|at| self.head + at.min(self.len()) as u64);
        for chunk in chunks(&(start..end)) {
            let is_intact = self.sum_within(chunk, &held) == self.sums[(chunk - self.head / CHUNK) as usize];
            assert!(is_intact, "the bytes of a pipe or socket have been written over");
        }
        self.unchecked_slices(offset, count)
    }

    /// Of those of the `bytes`, which must be held, that are in `chunk`.
    fn sum_within(&self, chunk: u64, bytes: &Range<u64>) -> Wrapping<u64> {
        let (start, end) = (bytes.start.max(chunk * CHUNK), bytes.end.min((chunk + 1) * CHUNK));
        let [front, back] =
            self.unchecked_slices((start - self.head) as usize, end.saturating_sub(start) as usize);
        let sum = sum_at(start, front);
        if back.is_empty() { sum } else { sum + sum_at(start + front.len() as u64, back) }
    }

    fn unchecked_slices(&self, offset: usize, count: usize) -> [&[u8]; 2] {
        let (front, back) = self.bytes.as_slices();
        let (start, end) = (offset.min(self.len()), offset.saturating_add(count).min(self.len()));
        let split = front.len();
        [&front[start.min(split)..end.min(split)], &back[start.max(split) - split..end.max(split) - split]]
    }

    /// Copies bytes from `offset` on, and returns how many there were.
    pub fn peek(&self, offset: usize, into: &mut [u8]) -> usize {
        let [front, back] = self.slices(offset, into.len());
        into[..front.len()].copy_from_slice(front);
        into[front.len()..][..back.len()].copy_from_slice(back);
        front.len() + back.len()
    }

    fn save(&mut self, key: impl Fn(u64) -> RecordKey, sink: &mut dyn RecordSink, buffer: &mut Vec<u8>) {
        let held = self.held();
        let (before, now) = (chunks(&self.saved), chunks(&held));
        before.take_while(|chunk| !now.contains(chunk)).for_each(|chunk| sink.delete(key(chunk)));

        let appended = chunks(&(self.saved.end.max(held.start)..held.end));
        let shortened =
            now.take(1).filter(|first| held.start != self.saved.start && !appended.contains(first));
        for chunk in shortened.chain(appended.clone()) {
            self.encode(chunk, buffer);
            sink.put(key(chunk), buffer);
        }
        self.saved = held;
        // Or a reader that leaves one byte would make the queue keep the most that it ever held.
        if self.bytes.capacity() > self.len().max(2 * CHUNK as usize) * MOST_ROOM_PERCENT / 100
            && !self.is_empty()
        {
            // Not in place: the rest of the old room would be just too small for the next queue of its size.
            let mut smaller = VecDeque::with_capacity(self.len() + self.len() / 2);
            smaller.append(&mut self.bytes);
            self.bytes = smaller;
            self.sums.shrink_to(2 * self.sums.len());
        }
    }

    fn encode(&self, chunk: u64, record: &mut Vec<u8>) {
        let start = self.head.max(chunk * CHUNK);
        record.clear();
        record.extend(((start % CHUNK) as u16).to_le_bytes());
        for piece in self.slices((start - self.head) as usize, (CHUNK - start % CHUNK) as usize) {
            record.extend_from_slice(piece);
        }
    }

    fn held(&self) -> Range<u64> {
        self.head..self.head + self.len() as u64
    }
}

fn chunks(bytes: &Range<u64>) -> Range<u64> {
    if bytes.is_empty() { 0..0 } else { bytes.start / CHUNK..bytes.end.div_ceil(CHUNK) }
}

/// A queue for every key, which must be a single id. An empty queue takes no memory and no record.
#[derive(Debug)]
pub struct Queues<K, const KIND: u8> {
    queues: FxHashMap<K, ByteQueue>,
    changed: Vec<K>,
    spares: Vec<ByteQueue>,
    buffer: Vec<u8>,
    /// The queue that was last handed out for changing, and the bytes in all the others.
    lent: Option<K>,
    others: usize,
}

impl<K, const KIND: u8> Default for Queues<K, KIND> {
    fn default() -> Self {
        Self {
            queues: FxHashMap::default(),
            changed: Vec::new(),
            spares: Vec::new(),
            buffer: Vec::new(),
            lent: None,
            others: 0,
        }
    }
}

impl<K: Key, const KIND: u8> Queues<K, KIND> {
    pub fn get(&self, key: K) -> &ByteQueue {
        self.queues.get(&key).unwrap_or(&EMPTY)
    }

    pub fn get_mut(&mut self, key: K) -> &mut ByteQueue {
        let total = self.total();
        let queue = self.queues.entry(key).or_insert_with(|| self.spares.pop().unwrap_or_default());
        if !std::mem::replace(&mut queue.is_changed, true) {
            self.changed.push(key);
        }
        (self.lent, self.others) = (Some(key), total - queue.len());
        queue
    }

    /// The bytes in all queues together.
    pub fn total(&self) -> usize {
        self.others + self.lent.map_or(0, |key| self.get(key).len())
    }

    pub fn clear(&mut self, key: K) {
        if !self.get(key).is_empty() {
            self.get_mut(key).consume(usize::MAX);
        }
    }
}

impl<K: Key, const KIND: u8> Saved for Queues<K, KIND> {
    fn save_changes(&mut self, sink: &mut dyn RecordSink) {
        for key in self.changed.drain(..) {
            let Some(queue) = self.queues.get_mut(&key) else { continue };
            queue.save(|part| RecordKey { kind: Kind(KIND), id: key.pack().0, part }, sink, &mut self.buffer);
            queue.is_changed = false;
            if queue.is_empty()
                && let Some(queue) = self.queues.remove(&key)
                && queue.bytes.capacity() <= CHUNK as usize
                && self.spares.len() < MOST_SPARES
            {
                self.spares.push(ByteQueue { head: 0, saved: 0..0, ..queue });
            }
        }
    }

    fn sample(&self, sampler: &mut Sampler) {
        sampler.offer(Kind(KIND), |from| {
            let mut queues = Vec::from_iter(self.queues.iter().map(|(key, queue)| (key.pack().0, queue)));
            queues.sort_unstable_by_key(|(id, _)| *id);
            queues.into_iter().flat_map(move |(id, queue)| {
                let keys = chunks(&queue.held()).map(move |part| RecordKey { kind: Kind(KIND), id, part });
                keys.filter(move |key| *key >= from).map(move |key| {
                    let mut record = Vec::new();
                    queue.encode(key.part, &mut record);
                    (key, record)
                })
            })
        });
    }

    fn load(source: &dyn RecordSource) -> Result<Self, LoadError> {
        let mut loaded = Self::default();
        for (key, record) in source.records(Kind(KIND)) {
            let damaged = || LoadError::Damaged(key);
            let (position, bytes) = record.split_first_chunk().ok_or_else(damaged)?;
            let position = u64::from(u16::from_le_bytes(*position));
            if key.part > u64::MAX / CHUNK / 2 || position + bytes.len() as u64 > CHUNK {
                return Err(damaged());
            }
            let start = key.part * CHUNK + position;
            let first = || ByteQueue::starting_at(start);
            let queue = loaded.queues.entry(K::unpack(key.id, 0)).or_insert_with(first);
            if queue.saved.end != start {
                return Err(damaged());
            }
            queue.push(bytes);
            queue.saved.end += bytes.len() as u64;
            loaded.others += bytes.len();
        }
        Ok(loaded)
    }

    /// The bytes are in a queue and in its records.
    fn footprint(&self) -> u64 {
        2 * self.total() as u64
    }
}

#[cfg(test)]
mod tests {
    use std::panic::catch_unwind;

    use super::*;
    use crate::MemoryRecords;

    #[test]
    fn only_a_chunk_that_has_been_written_over_is_refused() {
        let (mut queue, sizes) = (ByteQueue::default(), [0, 1, 7, 2040, 2048, 2049, 5000]);
        for (pushed, consumed) in sizes.iter().flat_map(|&one| sizes.map(|other| (one, other))) {
            queue.push(&Vec::from_iter((0..pushed).map(|at| (at % 251) as u8)));
            queue.consume(consumed);
            queue.slices(0, usize::MAX);
        }
        queue.push(&[1; 3 * CHUNK as usize]);
        let last = queue.len() - 1;
        queue.bytes[last] = 2;
        queue.consume(5);
        queue.slices(0, CHUNK as usize);
        assert!(catch_unwind(|| queue.slices(last - 5, 1)).is_err());
    }

    #[test]
    fn a_queue_that_is_read_in_part_gives_up_most_of_its_room() {
        let (mut queues, mut records) = (Queues::<u64, 1>::default(), MemoryRecords::default());
        let bytes = Vec::from_iter((0..4 << 20).map(|place| (place % 251) as u8));
        queues.get_mut(1).push(&bytes);
        for left in (1..64).rev().map(|parts| parts << 16) {
            queues.get_mut(1).consume(1 << 16);
            queues.save_changes(&mut records);
            assert!(queues.get(1).bytes.capacity() <= left * 5 / 2);
            assert!(queues.get(1).slices(0, left).concat() == bytes[bytes.len() - left..]);
        }
    }
}
