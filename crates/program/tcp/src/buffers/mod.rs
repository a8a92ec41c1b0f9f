//! The bytes that sockets hold, and the bound on all of them together.

mod urgent;

use std::ops::{Range, RangeInclusive};

use bytes::Bytes;
use state::{ByteQueue, Queues, Table};

use crate::{MAX_BUFFER, Options, SocketId};

/// Once all sockets together hold this much, their buffers shrink, in the end to [`TIGHT_BUFFER`].
const PLENTY: usize = 256 << 20;
/// Beyond that, a send buffer may take one part in [`SHARES`] of what is left of this.
const RESERVE: usize = 32 << 20;
const SHARES: usize = 8;
/// A shortage is over only below this, so that its end is rare.
const RELIEVED: usize = PLENTY - (1 << 20);
/// Incoming bytes may always take this much, so that peers which don't read keep nobody from being heard.
const KEPT_FOR_INCOMING: usize = 64 << 20;
pub(crate) const TIGHT_BUFFER: usize = 32 << 10;
/// What a piece beyond a gap takes besides its bytes: an entry here, and a record in each image.
const PIECE_OVERHEAD: usize = 256;
/// The most that such pieces take in all, besides the few that any connection may keep.
const MAX_EARLY: usize = 32 << 20;
/// The most that stale segments take in all, while their peers are asked.
const MAX_KEPT_BACK: usize = 32 << 20;
const LEAST_BUFFER: u32 = 2304;
/// A socket has a backlog if so many bytes are unread there, and one part in so many of all.
const BACKLOG: (usize, u64) = (512, 32);

state::saved! {
    #[derive(Default)]
    pub(crate) struct Buffers {
        /// Written by the program, and not yet acknowledged.
        outgoing: Queues<SocketId, 100>,
        /// Received in order, and not yet read.
        incoming: Queues<SocketId, 101>,
        /// Received beyond a gap, by offset. Saved, since a SACK block is a promise like any ACK.
        early: Table<(SocketId, u64), Bytes, 102>,
        marks: Table<SocketId, urgent::Mark, 104>,
    }
    derived {
        total: usize,
        /// The part of `total` that early pieces take.
        early_total: usize,
        outgoing_total: usize,
        kept_back_total: usize,
        /// How many incoming bytes have been read or dropped since the start or the restore.
        consumed: u64,
        /// What was left in the socket that was last read.
        last_left: Option<usize>,
        was_tight: bool,
    }
}

fn all_of(id: SocketId) -> RangeInclusive<(SocketId, u64)> {
    (id, 0)..=(id, u64::MAX)
}

/// As on Linux, a socket polls writable only once a third of its buffer is free.
pub(crate) fn has_room_to_write(queued: usize, limit: usize) -> bool {
    queued + queued / 2 <= limit
}

/// How much a buffer may hold, given the size that its socket asks for.
fn limit(asked: u32, is_tight: bool) -> usize {
    let limit = asked.clamp(LEAST_BUFFER, MAX_BUFFER) as usize;
    if is_tight { limit.min(TIGHT_BUFFER) } else { limit }
}

impl Buffers {
    /// Adds a loaded socket's bytes to the total.
    pub fn count(&mut self, id: SocketId) {
        let early: usize = self.early(id).map(|(_, length)| length + PIECE_OVERHEAD).sum();
        self.early_total += early;
        self.outgoing_total += self.outgoing(id).len();
        self.total += self.outgoing(id).len() + self.incoming(id).len() + early;
    }

    pub fn bytes_held(&self) -> usize {
        self.total + self.kept_back_total
    }

    pub fn input_progress(&self) -> Range<u64> {
        self.consumed..self.consumed + (self.total - self.outgoing_total - self.early_total) as u64
    }

    pub fn take_last_read(&mut self) -> Option<bool> {
        let (left, all) = (self.last_left.take()?, self.input_progress());
        Some(left >= BACKLOG.0 && left as u64 * BACKLOG.1 >= all.end - all.start)
    }

    /// Returns whether there was room.
    pub fn reserve_kept_back(&mut self, cost: usize) -> bool {
        let has_room = self.kept_back_total + cost <= MAX_KEPT_BACK;
        self.kept_back_total += if has_room { cost } else { 0 };
        has_room
    }

    pub fn free_kept_back(&mut self, cost: usize) {
        self.kept_back_total -= cost;
    }

    pub fn has_room_for_early(&self) -> bool {
        self.early_total < MAX_EARLY
    }

    /// Whether a window that was offered can still be honoured. Peers that don't read are the first to lose theirs.
    pub fn honours_window(&self, id: SocketId) -> bool {
        !self.is_incoming_tight()
            || self.outgoing(id).len() < TIGHT_BUFFER && self.total < PLENTY + RESERVE + 2 * KEPT_FOR_INCOMING
    }

    fn is_incoming_tight(&self) -> bool {
        self.total > PLENTY && self.total - self.outgoing_total > KEPT_FOR_INCOMING
    }

    pub fn is_outgoing_tight(&self) -> bool {
        self.total > PLENTY
    }

    pub fn incoming_limit(&self, asked: u32) -> usize {
        limit(asked, self.is_incoming_tight())
    }

    pub fn outgoing_limit(&self, asked: u32) -> usize {
        if !self.is_outgoing_tight() {
            return limit(asked, false);
        }
        let share = (PLENTY + RESERVE).saturating_sub(self.total) / SHARES;
        share.clamp(limit(asked, true), limit(asked, false))
    }

    /// The room that a full send buffer has lost to others, which its receive buffer may take instead.
    /// Or a client that writes much before it reads would wait for a program that waits for it.
    pub fn room_owed(&self, id: SocketId, options: &Options) -> usize {
        if !self.is_outgoing_tight() || self.total - self.outgoing_total > KEPT_FOR_INCOMING / 2 {
            return 0;
        }
        let queued = self.outgoing(id).len();
        let is_full = !has_room_to_write(queued, self.outgoing_limit(options.send_buffer));
        if is_full { limit(options.send_buffer, false).saturating_sub(queued) } else { 0 }
    }

    /// True once at the end of each shortage.
    pub fn take_relief(&mut self) -> bool {
        let is_relieved = self.was_tight && self.total < RELIEVED;
        self.was_tight = !is_relieved && (self.was_tight || self.is_outgoing_tight());
        is_relieved
    }

    /// A low-water mark counts only up to half the buffer, which is sure to fill.
    pub fn is_readable(&self, id: SocketId, options: &Options) -> bool {
        let enough =
            (options.receive_low_water as usize).clamp(1, self.incoming_limit(options.receive_buffer) / 2);
        self.incoming(id).len() - self.passed_over(id, options) >= enough
    }

    pub fn outgoing(&self, id: SocketId) -> &ByteQueue {
        self.outgoing.get(id)
    }

    pub fn push_outgoing(&mut self, id: SocketId, bytes: &[u8]) {
        self.total += bytes.len();
        self.outgoing_total += bytes.len();
        self.outgoing.get_mut(id).push(bytes);
    }

    pub fn consume_outgoing(&mut self, id: SocketId, count: usize) {
        let count = count.min(self.outgoing(id).len());
        if count > 0 {
            self.total -= count;
            self.outgoing_total -= count;
            self.outgoing.get_mut(id).consume(count);
        }
    }

    pub fn incoming(&self, id: SocketId) -> &ByteQueue {
        self.incoming.get(id)
    }

    pub fn push_incoming(&mut self, id: SocketId, bytes: &[u8]) {
        self.total += bytes.len();
        self.incoming.get_mut(id).push(bytes);
    }

    pub fn consume_incoming(&mut self, id: SocketId, count: usize) {
        self.approach_mark(id, count);
        let unread = self.incoming(id).len();
        let count = count.min(unread);
        if count > 0 {
            self.last_left = Some(unread - count);
            self.total -= count;
            self.consumed += count as u64;
            self.incoming.get_mut(id).consume(count);
        }
    }

    /// The offset and length of each early piece, in order.
    pub fn early(&self, id: SocketId) -> impl Iterator<Item = (i64, usize)> {
        self.early.range(all_of(id)).map(|((_, offset), bytes)| (*offset as i64, bytes.len()))
    }

    pub fn insert_early(&mut self, id: SocketId, offset: i64, bytes: &[u8]) {
        self.total += bytes.len() + PIECE_OVERHEAD;
        self.early_total += bytes.len() + PIECE_OVERHEAD;
        self.early.insert((id, offset as u64), Bytes::copy_from_slice(bytes));
    }

    /// Removes the early pieces that start before `end`, and returns them in order.
    pub fn take_early(&mut self, id: SocketId, end: i64) -> Vec<(i64, Bytes)> {
        let pieces = self.early.remove_range((id, 0)..(id, end as u64));
        let freed: usize = pieces.iter().map(|(_, bytes)| bytes.len() + PIECE_OVERHEAD).sum();
        self.total -= freed;
        self.early_total -= freed;
        pieces.into_iter().map(|((_, offset), bytes)| (offset as i64, bytes)).collect()
    }

    /// Drops all but what the program can still read.
    pub fn end_connection(&mut self, id: SocketId) {
        self.consume_outgoing(id, usize::MAX);
        self.take_early(id, i64::MAX);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_socket_with_much_unread_and_far_more_than_most_has_a_backlog() {
        let has_backlog = |own: usize, each_other: usize| {
            let mut buffers = Buffers::default();
            (1..64).for_each(|id| buffers.push_incoming(SocketId(id), &vec![0; each_other]));
            buffers.push_incoming(SocketId(64), &vec![0; own]);
            buffers.consume_incoming(SocketId(64), 1);
            buffers.take_last_read().unwrap()
        };
        assert!(has_backlog(5000, 1000) && !has_backlog(1500, 1000) && !has_backlog(400, 1));
    }
}
