//! Which bytes have come beyond a gap, and the SACK blocks that say so. `buffers` has the bytes.

use std::ops::Range;

/// Bounds on what a peer can make us track. Data beyond them is dropped, and comes again.
const MAX_ISLANDS: usize = 512;
const MAX_PIECES: usize = 8192;
/// Kept whatever other connections keep: enough for the peer to see a loss without waiting for its timer.
const LEAST_PIECES: usize = 4;
/// A block is repeated this often after it has changed, in case ACKs are lost.
const REPORTS: u8 = 3;

#[derive(Debug)]
struct Island {
    range: Range<i64>,
    reports: u8,
}

#[derive(Debug, Default)]
pub(super) struct Reassembly {
    /// In order, and never touching.
    islands: Vec<Island>,
    pieces: usize,
    /// Bytes that came twice, to tell a peer that it resent in vain (RFC 2883).
    pub duplicate: Option<Range<i64>>,
}

impl Reassembly {
    pub fn of(pieces: impl Iterator<Item = (i64, usize)>) -> Self {
        let mut reassembly = Self::default();
        for (offset, length) in pieces {
            reassembly.insert(offset..offset + length as i64);
        }
        reassembly
    }

    pub fn has_gap(&self) -> bool {
        !self.islands.is_empty()
    }

    pub fn is_full(&self, stack_has_room: bool) -> bool {
        self.islands.len() >= MAX_ISLANDS
            || self.pieces >= if stack_has_room { MAX_PIECES } else { LEAST_PIECES }
    }

    /// Notes a range, and returns the parts of it that are new.
    pub fn insert(&mut self, range: Range<i64>) -> Vec<Range<i64>> {
        let first = self.islands.partition_point(|island| island.range.end < range.start);
        let end = self.islands.partition_point(|island| island.range.start <= range.end);
        let (mut new, mut merged, mut next) = (Vec::new(), range.clone(), range.start);
        for island in self.islands.drain(first..end) {
            new.push(next..island.range.start);
            next = island.range.end;
            merged = merged.start.min(island.range.start)..merged.end.max(island.range.end);
        }
        new.push(next..range.end);
        new.retain(|part| !part.is_empty());
        self.islands.insert(first, Island { range: merged, reports: 0 });
        self.pieces += new.len();
        new
    }

    /// Forgets the islands that the stream has reached, and returns where it now ends.
    pub fn join(&mut self, received: i64) -> i64 {
        let reached = self.islands.partition_point(|island| island.range.start <= received);
        self.islands.drain(..reached).map(|island| island.range.end).fold(received, i64::max)
    }

    pub fn forget_pieces(&mut self, count: usize) {
        self.pieces -= count;
    }

    /// The blocks to report now. An epoch's worth of arrivals can need more than one ACK has room for.
    pub fn blocks(&mut self) -> Vec<Range<i64>> {
        let mut blocks: Vec<_> = self.duplicate.take().into_iter().collect();
        let count = self.islands.len();
        for (index, island) in self.islands.iter_mut().enumerate() {
            if island.reports < REPORTS || index == 0 || index + 1 == count {
                island.reports = island.reports.saturating_add(1);
                blocks.push(island.range.clone());
            }
        }
        blocks
    }
}
