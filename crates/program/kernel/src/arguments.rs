//! The arguments that a call has read from memory, kept while it is unfinished.
//!
//! Linux copies such a structure once, and another thread may then reuse it. A call here is made again from its start,
//! so it reads them [once](Call::once), and gets the same bytes at every later attempt. An image that lacks them has
//! the call read them anew.

use abi::{Errno, GuestAddr};
use smallvec::SmallVec;
use state::Weighed;

use crate::Tid;
use crate::call::Call;

/// The bytes in a record.
const PIECE: usize = 256;

/// For each argument: its address, its length and its bytes.
pub(crate) type Copies = SmallVec<[u8; PIECE]>;

state::saved! {
    #[derive(Default)]
    pub(crate) struct Arguments {
        /// They stay when the call ends, so that a thread that sleeps on much the same each time ships little.
        pieces: Weighed<(Tid, u32), Vec<u8>, 194>,
    }
}

impl Arguments {
    fn of(&self, tid: Tid) -> Copies {
        let mut copies = Copies::new();
        self.pieces.range((tid, 0)..=(tid, u32::MAX)).for_each(|(_, piece)| copies.extend_from_slice(piece));
        copies
    }

    pub fn set(&mut self, tid: Tid, copies: &[u8]) {
        for (index, piece) in (0..).zip(copies.chunks(PIECE)) {
            if self.pieces.get(&(tid, index)).is_none_or(|old| old != piece) {
                self.pieces.insert((tid, index), piece.to_vec());
            }
        }
        self.pieces.remove_range((tid, copies.len().div_ceil(PIECE) as u32)..=(tid, u32::MAX));
    }
}

fn find(mut copies: &[u8], from: GuestAddr, len: usize) -> Option<&[u8]> {
    loop {
        let (address, rest) = copies.split_first_chunk()?;
        let (length, rest) = rest.split_first_chunk()?;
        let (bytes, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
        if u64::from_le_bytes(*address) == from.0 && bytes.len() == len {
            return Some(bytes);
        }
        copies = rest;
    }
}

impl Call<'_> {
    /// All that `reading` reads is as it was when the call first read it.
    pub fn once<T>(&mut self, reading: impl FnOnce(&mut Self) -> T) -> T {
        let before = std::mem::replace(&mut self.reads_once, true);
        let read = reading(self);
        self.reads_once = before;
        read
    }

    #[inline]
    pub fn read_bytes(&mut self, from: GuestAddr, into: &mut [u8]) -> Result<(), Errno> {
        if self.reads_once && !into.is_empty() {
            self.read_once(from, into)
        } else {
            self.guest().read(from, into)
        }
    }

    fn read_once(&mut self, from: GuestAddr, into: &mut [u8]) -> Result<(), Errno> {
        if !self.recall(from, into) {
            self.guest().read(from, into)?;
            self.remember(from, into);
        }
        Ok(())
    }

    /// Says whether the call has remembered these bytes.
    pub fn recall(&mut self, from: GuestAddr, into: &mut [u8]) -> bool {
        find(self.copies(), from, into.len()).map(|bytes| into.copy_from_slice(bytes)).is_some()
    }

    pub fn remember(&mut self, from: GuestAddr, bytes: &[u8]) {
        let copies = self.copies();
        copies.extend_from_slice(&from.0.to_le_bytes());
        copies.extend_from_slice(&(bytes.len() as u32).to_le_bytes());
        copies.extend_from_slice(bytes);
    }

    /// The call has finished one item of a batch.
    pub fn forget_arguments(&mut self) {
        self.copies = Some(Copies::new());
    }

    /// The call is about to sleep.
    pub fn keep_arguments(&mut self) {
        self.copies.iter().for_each(|copies| self.kernel.arguments.set(self.tid, copies));
    }

    fn copies(&mut self) -> &mut Copies {
        let earlier =
            || if self.progress.resumed { self.kernel.arguments.of(self.tid) } else { Copies::new() };
        self.copies.get_or_insert_with(earlier)
    }
}
