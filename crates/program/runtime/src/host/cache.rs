//! Pages of files that have been read lately. The supervisor has all that they hold, so any can be dropped, as one is
//! that the program has written over.

use std::collections::BTreeMap;
use std::num::Wrapping;
use std::ops::Range;

use abi::PAGE_SIZE;
use kernel::Backing;
use state::sum_at;

use crate::link;
use crate::protocol::{MAX_TRANSFER, Message};

const PAGE: usize = PAGE_SIZE as usize;
const MAX_PAGES: usize = (32 << 20) / PAGE;
/// How many pages a miss fetches at least, if the page before it is here.
const READ_AHEAD: u64 = 16;

struct Page {
    /// Without the zeros at its end.
    bytes: Vec<u8>,
    sum: Wrapping<u64>,
}

#[derive(Default)]
pub(super) struct Cache {
    pages: BTreeMap<(Backing, u64), Page>,
    /// Pages are dropped in turn, from here.
    next_to_go: Option<(Backing, u64)>,
}

/// Reads from the supervisor.
pub(super) fn fetch(from: Backing, offset: u64, into: &mut [u8]) {
    for (piece, offset) in into.chunks_mut(MAX_TRANSFER).zip((offset..).step_by(MAX_TRANSFER)) {
        link::ask_for_bytes(&Message::Read { from, offset, length: piece.len() }, |bytes| {
            copy_padded(bytes, piece)
        });
    }
}

fn copy_padded(from: &[u8], into: &mut [u8]) {
    let (held, zeros) = into.split_at_mut(from.len().min(into.len()));
    held.copy_from_slice(&from[..held.len()]);
    zeros.fill(0);
}

/// Splits some bytes by pages: the page, the offset in it, and the part of the bytes.
fn pieces(offset: u64, length: usize) -> impl Iterator<Item = (u64, usize, Range<usize>)> {
    let end = offset + length as u64;
    (offset / PAGE_SIZE..end.div_ceil(PAGE_SIZE)).map(move |page| {
        let (from, to) = (offset.max(page * PAGE_SIZE), end.min((page + 1) * PAGE_SIZE));
        (page, (from % PAGE_SIZE) as usize, (from - offset) as usize..(to - offset) as usize)
    })
}

impl Cache {
    pub fn read(&mut self, from: Backing, offset: u64, into: &mut [u8]) {
        let end = (offset + into.len() as u64).div_ceil(PAGE_SIZE);
        for (page, within, part) in pieces(offset, into.len()) {
            let bytes = match self.pages.get(&(from, page)) {
                Some(Page { bytes, sum }) if sum_at(0, bytes) == *sum => bytes,
                _ => self.fill(from, page..end),
            };
            copy_padded(bytes.get(within..).unwrap_or_default(), &mut into[part]);
        }
    }

    /// Fetches the first of these pages, and what is likely to be wanted next.
    fn fill(&mut self, from: Backing, wanted: Range<u64>) -> &Vec<u8> {
        let is_in_order = self.pages.contains_key(&(from, wanted.start.wrapping_sub(1)));
        let count = (wanted.end - wanted.start).max(if is_in_order { READ_AHEAD } else { 1 }) as usize;
        let count = count.min(MAX_TRANSFER / PAGE);
        while self.pages.len() + count > MAX_PAGES {
            let later = self.next_to_go.and_then(|from| self.pages.range(from..).next());
            self.next_to_go = later.or(self.pages.first_key_value()).map(|(name, _)| *name);
            self.next_to_go.inspect(|name| _ = self.pages.remove(name));
        }
        link::ask_for_bytes(
            &Message::Read { from, offset: wanted.start * PAGE_SIZE, length: count * PAGE },
            |bytes| {
                let pages = bytes.chunks(PAGE).chain(std::iter::repeat(&[][..])).take(count);
                let pages = pages.map(|bytes| Page { bytes: bytes.to_vec(), sum: sum_at(0, bytes) });
                self.pages.extend((wanted.start..).map(|page| (from, page)).zip(pages));
            },
        );
        &self.pages[&(from, wanted.start)].bytes
    }

    /// Keeps up with a write that the supervisor is told of.
    pub fn write(&mut self, to: Backing, offset: u64, bytes: &[u8]) {
        for (page, within, part) in pieces(offset, bytes.len()) {
            if let Some(Page { bytes: cached, sum }) = self.pages.get_mut(&(to, page)) {
                let end = within + part.len();
                cached.reserve_exact(end.next_power_of_two().saturating_sub(cached.len()));
                cached.resize(end.max(cached.len()), 0);
                *sum -= sum_at(within as u64, &cached[within..end]);
                cached[within..end].copy_from_slice(&bytes[part]);
                *sum += sum_at(within as u64, &cached[within..end]);
            }
        }
    }

    pub fn forget(&mut self, of: Backing, bytes: Range<u64>) {
        let pages = (of, bytes.start / PAGE_SIZE)..(of, bytes.end.max(bytes.start).div_ceil(PAGE_SIZE));
        self.pages.extract_if(pages, |_, _| true).for_each(drop);
    }
}
