//! Which bytes have come beyond a gap, and the SACK blocks that say so. `buffers` has the bytes.

use std::ops::Range;

/// Bounds on what a peer can make us track. Data beyond them is dropped, and comes again.
const MAX_SACK_BLOCKS: usize = 512;
const MAX_PIECES: usize = 8192;
/// Kept whatever other connections keep: enough for the peer to see a loss without waiting for its timer.
const LEAST_PIECES: usize = 4;
/// A block is repeated this often after it has changed, in case ACKs are lost.
const REPORTS: u8 = 3;

#[derive(Debug)]
struct SackBlock {
    range: Range<i64>,
    reports: u8,
}

#[derive(Debug, Default)]
pub(super) struct Reassembly {
    /// In order, and never touching.
    sack_blocks: Vec<SackBlock>,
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
        !self.sack_blocks.is_empty()
    }

    pub fn is_full(&self, stack_has_room: bool) -> bool {
        self.sack_blocks.len() >= MAX_SACK_BLOCKS
            || self.pieces >= if stack_has_room { MAX_PIECES } else { LEAST_PIECES }
    }

    /// Notes a range, and returns the parts of it that are new.
    pub fn insert(&mut self, range: Range<i64>) -> Vec<Range<i64>> {
        let first = self.sack_blocks.partition_point(|block| block.range.end < range.start);
        let end = self.sack_blocks.partition_point(|block| block.range.start <= range.end);
        let (mut new, mut merged, mut next) = (Vec::new(), range.clone(), range.start);
        for block in self.sack_blocks.drain(first..end) {
            new.push(next..block.range.start);
            next = block.range.end;
            merged = merged.start.min(block.range.start)..merged.end.max(block.range.end);
        }
        new.push(next..range.end);
        new.retain(|part| !part.is_empty());
        self.sack_blocks.insert(first, SackBlock { range: merged, reports: 0 });
        self.pieces += new.len();
        new
    }

    /// Forgets the blocks that the stream has reached, and returns where it now ends.
    pub fn join(&mut self, received: i64) -> i64 {
        let reached = self.sack_blocks.partition_point(|block| block.range.start <= received);
        self.sack_blocks.drain(..reached).map(|block| block.range.end).fold(received, i64::max)
    }

    pub fn forget_pieces(&mut self, count: usize) {
        self.pieces -= count;
    }

    /// The blocks to report now. An epoch's worth of arrivals can need more than one ACK has room for.
    pub fn blocks(&mut self) -> Vec<Range<i64>> {
        let mut blocks: Vec<_> = self.duplicate.take().into_iter().collect();
        let count = self.sack_blocks.len();
        for (index, block) in self.sack_blocks.iter_mut().enumerate() {
            if block.reports < REPORTS || index == 0 || index + 1 == count {
                block.reports = block.reports.saturating_add(1);
                blocks.push(block.range.clone());
            }
        }
        blocks
    }
}
