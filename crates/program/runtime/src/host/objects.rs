//! The kernel's objects, which the supervisor keeps. Changes gather in the next request, and cost no wait unless
//! the object is mapped. The calling thread's own memory takes a shorter way, in `processor`.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

use abi::{GuestAddr, PAGE_SIZE, Protection};
use kernel::fs::Blob;
use kernel::{Backing, Mapping, Objects, OutOfMemory, SpaceId};
use platform::FAULTS_IN_A_TICK;
use state::ObjectId;

use super::{Host, cache};
use crate::link;
use crate::protocol::{MAX_TRANSFER, Message, PageIn};

const ALL: Range<u64> = 0..u64::MAX;
/// A size serves until there have been faults enough to add this fraction of it.
const PRECISION: u64 = 256;

/// How an object has been mapped in a host process.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Shown {
    ReadOnly,
    /// It may change without our knowing, so it is not cached.
    Writable,
}

/// An object's size, as the supervisor last gave it. A collector may ask for its own thousands of times a second.
#[derive(Clone, Copy)]
pub(super) struct Measure {
    object: ObjectId,
    bytes: u64,
    ticks: u64,
    /// Whether some of it has been freed since.
    has_shrunk: bool,
}

impl Host {
    /// Has the supervisor map a page of the carrier's own space. Says whether there was room.
    pub fn page_in(&mut self, space: SpaceId, address: GuestAddr, is_write: bool, mapping: Mapping) -> bool {
        self.note_shown(&mapping);
        self.measure.take();
        self.count_page_in(&mapping);
        self.page_ins += 1;
        let has_company = self.scheduler.others().any(|(.., other)| other == space);
        link::ask(&Message::PageIn(PageIn { space, address: address.0, is_write, mapping, has_company }))
    }

    /// Call before the supervisor may open a window in the mapping.
    pub(super) fn note_shown(&mut self, mapping: &Mapping) {
        if let Backing::Object(object) = mapping.backing {
            let how = if mapping.protection.contains(Protection::WRITE) {
                Shown::Writable
            } else {
                Shown::ReadOnly
            };
            if self.shown.get(&object).is_none_or(|&shown| shown < how) {
                self.shown.insert(object, how);
                self.cache.forget(mapping.backing, ALL);
            }
        }
    }

    fn change(&mut self, object: ObjectId, message: &Message) {
        link::tell(message);
        self.measure.set(self.measure.get().filter(|it| it.object != object));
        self.must_flush |= self.shown.contains_key(&object);
    }
}

impl Objects for Host {
    fn create_object(&mut self, object: ObjectId) {
        link::tell(&Message::Create(object));
    }

    fn create_file(&mut self, object: ObjectId, base: Option<Blob>) {
        link::tell(&Message::CreateFile(object, base));
    }

    fn clone_object(&mut self, original: ObjectId, copy: ObjectId) {
        self.halt(|_, space| space.object() == original);
        self.scheduler.note_fork(self.clock.now());
        self.change(original, &Message::Clone { original, copy });
    }

    fn drop_object(&mut self, object: ObjectId) {
        self.shown.remove(&object);
        self.cache.forget(Backing::Object(object), ALL);
        link::tell(&Message::Drop(object));
    }

    fn read_object(&mut self, object: ObjectId, offset: u64, into: &mut [u8]) {
        match self.shown.get(&object) {
            Some(Shown::Writable) => cache::fetch(Backing::Object(object), offset, into),
            _ => self.cache.read(Backing::Object(object), offset, into),
        }
    }

    fn write_object(&mut self, object: ObjectId, offset: u64, bytes: &[u8]) -> Result<(), OutOfMemory> {
        self.untold_growth += bytes.len() as u64 + 2 * PAGE_SIZE;
        if self.memory_used() + self.untold_growth > self.page_limit {
            let fits: bool = link::ask(&Message::Fits(object, offset..offset + bytes.len() as u64));
            self.untold_growth = bytes.len() as u64 + 2 * PAGE_SIZE;
            fits.then_some(()).ok_or(OutOfMemory)?;
        }
        self.cache.write(Backing::Object(object), offset, bytes);
        for (piece, offset) in bytes.chunks(MAX_TRANSFER).zip((offset..).step_by(MAX_TRANSFER)) {
            self.change(object, &Message::Write(object, offset, piece));
        }
        Ok(())
    }

    fn zero_object(&mut self, object: ObjectId, bytes: Range<u64>) {
        self.cache.forget(Backing::Object(object), bytes.clone());
        let measure = self.measure.get();
        self.change(object, &Message::Zero(object, bytes));
        self.measure
            .set(measure.map(|it| Measure { has_shrunk: it.has_shrunk || it.object == object, ..it }));
    }

    fn move_pages(&mut self, object: ObjectId, from: Range<u64>, to: u64) {
        self.cache.forget(Backing::Object(object), ALL);
        self.change(object, &Message::Move { object, from, to });
    }

    fn exchange_word(
        &mut self,
        object: ObjectId,
        offset: u64,
        expected: u32,
        new: u32,
    ) -> Result<u32, OutOfMemory> {
        self.halt(|_, _| true);
        let mut word = [0; 4];
        self.read_object(object, offset, &mut word);
        if u32::from_le_bytes(word) == expected {
            self.write_object(object, offset, &new.to_le_bytes())?;
        }
        Ok(u32::from_le_bytes(word))
    }

    fn written_ranges(&mut self, object: ObjectId) -> Vec<Range<u64>> {
        link::ask(&Message::Written(object))
    }

    fn object_bytes(&self, object: ObjectId) -> u64 {
        self.measure.set(self.measure.get().filter(|it| !it.has_shrunk));
        self.recent_object_bytes(object)
    }

    fn recent_object_bytes(&self, object: ObjectId) -> u64 {
        let ticks = link::status().from_kernel.ticks.load(Relaxed);
        let is_fresh = |it: &Measure| {
            it.object == object
                && ticks.wrapping_sub(it.ticks) < it.bytes / PRECISION / (FAULTS_IN_A_TICK * PAGE_SIZE)
        };
        let measure =
            || Measure { object, ticks, has_shrunk: false, bytes: link::ask(&Message::Measure(object)) };
        let measure = self.measure.get().filter(is_fresh).unwrap_or_else(measure);
        self.measure.set(Some(measure));
        measure.bytes
    }

    fn memory_used(&self) -> u64 {
        link::status().to_kernel.memory_used.load(Relaxed)
    }
}
