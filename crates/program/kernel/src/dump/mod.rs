//! A process as an ELF core file, which gdb reads.
//!
//! The file has no holes, and no pages that were never written. Stacks come first and large heaps last, so one that
//! is cut short still shows where each thread was.

pub(crate) mod crash;
mod elf;
mod notes;

use std::ops::Range;

use abi::{GuestAddr, PAGE_SIZE, Protection, SigInfo};
use rustc_hash::FxHashMap;
use state::ObjectId;

use crate::file::Body;
use crate::fs::Node;
use crate::memory::{Area, Sharing};
use crate::{Backing, Kernel, Pid, Tid};

/// Where a service keeps the core of its last crash.
pub const LAST_CORE: &str = "/dev/last-core";
/// An ELF header counts them in 16 bits, and one is for the notes.
const MOST_SEGMENTS: usize = u16::MAX as usize - 2;

/// What a core needs that the kernel's records don't have.
pub trait CoreSource {
    /// As [`Processor::float_state`](crate::Processor::float_state).
    fn floats_of(&mut self, thread: Tid) -> Vec<u8>;
    /// As [`Objects::written_ranges`](crate::Objects::written_ranges).
    fn written_in(&mut self, object: ObjectId) -> Vec<Range<u64>>;
}

/// The file is its head, and then each of its pieces.
pub struct Core {
    pub head: Vec<u8>,
    pub pieces: Vec<CorePiece>,
}

pub struct CorePiece {
    pub address: GuestAddr,
    pub len: u64,
    pub backing: Backing,
    pub offset: u64,
}

/// A range of addresses, of which the file has the first `stored` bytes.
struct Segment {
    range: Range<GuestAddr>,
    protection: Protection,
    stored: u64,
    /// Where those are, from the end of the head.
    place: u64,
}

impl Kernel {
    /// A thread of that process, or else of the service's main one.
    pub fn thread_to_dump(&self, process: Option<Pid>) -> Option<Tid> {
        let wanted = process.map_or_else(|| self.known_main_processes(), |pid| vec![pid]);
        wanted.into_iter().find_map(|pid| self.tasks.threads_of(pid).next())
    }

    /// Of the process of `first`, which a debugger shows as the current thread, stopped by this signal.
    pub fn core_of(&self, first: Tid, signal: SigInfo, source: &mut dyn CoreSource) -> Core {
        let (pid, space) = (self.tasks.threads[first].pid, self.space_of(first));
        let threads =
            Vec::from_iter([first].into_iter().chain(self.tasks.threads_of(pid).filter(|&it| it != first)));
        let mut written = FxHashMap::default();
        let areas = self
            .memory
            .areas_from(space, GuestAddr(0))
            .flat_map(|&area| self.memory.split_at_runs(space, area));
        let areas = Vec::from_iter(areas.flat_map(|area| self.memory.marks.split(space, &area)));
        let areas = Vec::from_iter(areas.iter().map(|(area, is_dumped)| {
            let parts = match (self.stored_bytes(area), area.locate(space, area.start)) {
                _ if !is_dumped => Vec::new(),
                (None, (Backing::Object(object), offset)) => {
                    parts_in(written.entry(object).or_insert_with(|| source.written_in(object)), offset, area)
                }
                (bytes, _) => Vec::from_iter(bytes.map(|bytes| area.start..area.start + bytes)),
            };
            (area, parts)
        }));
        let mut segments = Vec::new();
        for gap in std::iter::successors(Some(PAGE_SIZE), |gap| gap.checked_mul(16)) {
            segments = Vec::from_iter(areas.iter().flat_map(|(area, parts)| segments_of(area, parts, gap)));
            if segments.len() <= MOST_SEGMENTS {
                break;
            }
        }
        segments.truncate(MOST_SEGMENTS);

        let stacks =
            std::collections::BTreeSet::from_iter(threads.iter().map(|&tid| self.registers(tid).rsp));
        let mut stored = Vec::from_iter(segments.iter_mut().filter(|segment| segment.stored > 0));
        stored.sort_by_cached_key(|it| {
            (stacks.range(it.range.start.0..it.range.end.0).next().is_none(), it.stored)
        });
        let (mut pieces, mut place) = (Vec::new(), 0);
        for segment in stored {
            let (address, len) = (segment.range.start, segment.stored);
            let area = self.memory.run_at(space, address).expect("each segment lies in an area");
            let (backing, offset) = area.locate(space, address);
            pieces.push(CorePiece { address, len, backing, offset });
            (segment.place, place) = (place, place + len);
        }
        let space = &self.memory.spaces[space];
        Core { head: elf::head(space, &notes::all(self, &threads, signal, source), &segments), pieces }
    }

    /// How much of an area's start goes into a core. With nothing, it is whatever has been written.
    fn stored_bytes(&self, area: &Area) -> Option<u64> {
        let view = area.view?;
        let in_file = self.file_size(view.file).next_multiple_of(PAGE_SIZE).saturating_sub(view.offset);
        let is_on_disk = matches!(self.files.open[view.file].body, Body::Regular(it) if Node::Inode(it.0).is_on_disk(self));
        match view.sharing {
            // A debugger would take a page that is left out from the file, though it has been cleared.
            Sharing::Copied => Some(in_file.min(area.len())),
            Sharing::Shared { .. } if !is_on_disk => None,
            // By the first page it tells whether it has the right library.
            _ => Some(if view.offset == 0 { in_file.min(PAGE_SIZE) } else { 0 }),
        }
    }
}

/// The addresses of those ranges of an object that an area shows, from `offset` on.
fn parts_in(ranges: &[Range<u64>], offset: u64, area: &Area) -> Vec<Range<GuestAddr>> {
    let end = offset.saturating_add(area.len());
    let within =
        ranges[ranges.partition_point(|it| it.end <= offset)..].iter().take_while(|it| it.start < end);
    let address = |at: u64| area.start + (at.clamp(offset, end) - offset);
    within.map(|it| address(it.start)..address(it.end)).collect()
}

/// Covers an area. Parts that are no further apart than `gap` share a segment.
fn segments_of(area: &Area, parts: &[Range<GuestAddr>], gap: u64) -> Vec<Segment> {
    let from = |start| Segment { range: start..area.end, protection: area.protection, stored: 0, place: 0 };
    let (mut segments, mut last) = (Vec::new(), from(area.start));
    for part in parts {
        if part.start - (last.range.start + last.stored) > gap {
            last.range.end = part.start;
            segments.push(std::mem::replace(&mut last, from(part.start)));
        }
        last.stored = part.end - last.range.start;
    }
    segments.push(last);
    segments
}
