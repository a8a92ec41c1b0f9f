//! The memfd, and the frames in it.
//!
//! The memfd is cut into granule-sized *slots*. A slot is *attached* while it is a granule's home, or
//! takes the frames that have no home (a *spill* slot). Frames may outlive that: they stay where
//! they are, and a background thread gives the rest of the slot's memory back to the host.
//!
//! Touching a hole through the mapping would fill it, and take memory that nothing accounts for. So the
//! mapping is reached only through a [`Frame`], whose page is always there. A sandbox may map a slot too,
//! privately, so that the host copies what it writes: see [`Pin`].

mod spilling;

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, IoSlice};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::ptr;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering, fence};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use rustix::fs::{FallocateFlags, MemfdFlags};
use rustix::mm::{Advice, MapFlags, ProtFlags};

use self::spilling::Spills;
use crate::bitmap::Bitmap;
use crate::diff::Runs;
use crate::lines::{LINE, Lines, prefetch};
use crate::{GRANULE, GRANULE_PAGES, PAGE, Page, ZERO_PAGE};

const SIZE: u64 = 1 << 40;
const SLOTS: usize = (SIZE / GRANULE) as usize;
/// The other slots are kept for spilling, so that a write never fails for want of a home.
const HOME_SLOTS: usize = SLOTS / 4 * 3;
/// Lets frees gather, so that one hole covers many.
const SWEEP_DELAY: Duration = Duration::from_millis(20);
/// So many free slots keep their page of our page tables.
const READY_SLOTS: usize = 512;

/// A page of the memfd.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Place(u32);

impl Place {
    fn new(slot: usize, page: usize) -> Self {
        Self((slot * GRANULE_PAGES as usize + page) as u32)
    }

    pub fn slot(self) -> usize {
        self.0 as usize / GRANULE_PAGES as usize
    }

    pub fn page(self) -> usize {
        self.0 as usize % GRANULE_PAGES as usize
    }

    fn file_offset(self) -> u64 {
        u64::from(self.0) * PAGE
    }
}

pub struct Arena {
    file: File,
    base: *mut u8,
    ledger: Mutex<Ledger>,
    charged_frames: AtomicU64,
    table_bytes: AtomicU64,
    /// The indexes of the image's last checkpoint or import, and of the last point that the archive took from it.
    horizons: [AtomicU64; 2],
}

// SAFETY: `base` is a mapping that the arena owns, and `Frame` says who may touch which of its pages.
unsafe impl Send for Arena {}
// SAFETY: as for `Send`.
unsafe impl Sync for Arena {}

#[derive(Default)]
struct Ledger {
    slots: Vec<Slot>,
    /// Of all slots together.
    used_pages: usize,
    /// Slots that are all hole. The lowest goes first, which keeps our page tables small.
    free: BTreeSet<usize>,
    spills: Spills,
    unswept: BTreeSet<usize>,
    garbage: Vec<Box<dyn Send>>,
    sweeper_runs: bool,
}

#[derive(Clone, Copy, Default)]
struct Slot {
    frames: Bitmap,
    /// Pages that have held a frame since they were last punched. All others are zeros.
    used: Bitmap,
    attached: bool,
    takes_spills: bool,
    pins: u32,
    /// Each pin has one too.
    leases: u32,
    /// How many frames have moved out.
    departures: u32,
}

impl Ledger {
    fn claim(&mut self, place: Place) {
        let slot = &mut self.slots[place.slot()];
        self.used_pages += usize::from(!slot.used.get(place.page()));
        slot.frames.set(place.page(), true);
        slot.used.set(place.page(), true);
    }

    fn set_used(&mut self, slot: usize, used: Bitmap) {
        let before = std::mem::replace(&mut self.slots[slot].used, used);
        self.used_pages = self.used_pages + used.count() - before.count();
    }

    fn attach_slot(&mut self) -> usize {
        let slot = self.free.pop_first().unwrap_or_else(|| {
            assert!(self.slots.len() < SLOTS, "the image's memfd is exhausted");
            self.slots.push(Slot::default());
            self.slots.len() - 1
        });
        let Slot { frames, leases, attached, .. } = &mut self.slots[slot];
        debug_assert!(frames.is_empty() && *leases == 0 && !*attached, "slot {slot} is in use");
        *attached = true;
        slot
    }
}

impl Arena {
    pub fn new() -> io::Result<Arc<Self>> {
        let file = File::from(rustix::fs::memfd_create("understudy-image", MemfdFlags::CLOEXEC)?);
        file.set_len(SIZE)?;
        let (access, sharing) = (ProtFlags::READ | ProtFlags::WRITE, MapFlags::SHARED | MapFlags::NORESERVE);
        // SAFETY: a new mapping, at an address of the host's choosing.
        let base = unsafe { rustix::mm::mmap(ptr::null_mut(), SIZE as usize, access, sharing, &file, 0)? };
        let (ledger, charged_frames, table_bytes, horizons) = Default::default();
        let arena = Self { file, base: base.cast(), ledger, charged_frames, table_bytes, horizons };
        for advice in [Advice::LinuxDontDump, Advice::LinuxDontFork] {
            // SAFETY: this advice changes no contents.
            unsafe { rustix::mm::madvise(base, SIZE as usize, advice)? };
        }
        arena.refuse_huge_pages()?;
        Ok(Arc::new(arena))
    }

    /// With huge pages, filling one hole would fill its neighbours too.
    fn refuse_huge_pages(&self) -> io::Result<()> {
        self.file.write_all_at(&[0], 0)?;
        let filled = self.resident_bytes()?;
        self.punch(0, 0..GRANULE_PAGES as usize);
        if filled > PAGE {
            let advice = "set /sys/kernel/mm/transparent_hugepage/shmem_enabled to `never` or `advise`";
            return Err(io::Error::other(format!("this machine gives shared memory huge pages: {advice}")));
        }
        Ok(())
    }

    pub fn resident_bytes(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.blocks() * 512)
    }

    /// A descriptor through which nothing can be written, or mapped for writing.
    pub fn read_only(&self) -> io::Result<File> {
        File::open(format!("/proc/self/fd/{}", self.file.as_raw_fd()))
    }

    /// What the holes take that have been filled by being read through another process's mapping.
    pub fn stray_bytes(&self) -> io::Result<u64> {
        let resident = self.resident_bytes()?;
        let used_pages = self.ledger().used_pages as u64;
        Ok(resident.saturating_sub(used_pages.max(self.charged_frames()) * PAGE))
    }

    /// Gives those back, if they take more than `allowed`. Only for the thread that has the image.
    pub fn free_strays(&self, allowed: u64) -> io::Result<()> {
        if self.stray_bytes()? > allowed {
            let used = Vec::from_iter(self.ledger().slots.iter().map(|slot| slot.used));
            (0..).zip(used).for_each(|(slot, used)| used.clear_runs().for_each(|run| self.punch(slot, run)));
        }
        Ok(())
    }

    pub fn charged_frames(&self) -> u64 {
        self.charged_frames.load(Ordering::Relaxed)
    }

    /// Of the live image.
    pub fn table_bytes(&self) -> u64 {
        self.table_bytes.load(Ordering::Relaxed)
    }

    pub fn add_table_bytes(&self, change: i64) {
        self.table_bytes.fetch_add(change.cast_unsigned(), Ordering::Relaxed);
    }

    pub fn horizons(&self) -> crate::changes::Horizons {
        self.horizons.each_ref().map(|horizon| horizon.load(Ordering::Relaxed))
    }

    /// The index of the image's last checkpoint or import.
    pub fn horizon(&self) -> u64 {
        self.horizons()[0]
    }

    pub fn set_archives_horizon(&self, index: u64) {
        self.horizons[1].store(index, Ordering::Relaxed);
    }

    pub fn set_horizon(&self, index: u64) {
        self.horizons[0].store(index, Ordering::Relaxed);
    }

    /// Drops something large on the background thread.
    pub fn dispose(self: &Arc<Self>, garbage: impl Send + 'static) {
        let mut ledger = self.ledger();
        ledger.garbage.push(Box::new(garbage));
        self.wake_sweeper(&mut ledger);
    }

    fn ledger(&self) -> MutexGuard<'_, Ledger> {
        self.ledger.lock().expect("nothing panics with the ledger locked")
    }

    fn address(&self, place: Place) -> *mut u8 {
        self.base.wrapping_add(place.file_offset() as usize)
    }

    fn prefetch(&self, place: Place, offset: usize) {
        prefetch(self.address(place).wrapping_add(offset));
    }

    fn punch(&self, slot: usize, pages: Range<usize>) {
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        let (offset, len) = (Place::new(slot, pages.start).file_offset(), pages.len() as u64 * PAGE);
        rustix::io::retry_on_intr(|| rustix::fs::fallocate(&self.file, flags, offset, len))
            .expect("a memfd can always be punched");
    }

    /// The pages of a slot that may not be zeros. Nothing for a spill slot, any page of which may be taken next.
    pub fn used_pages(&self, slot: usize) -> Option<Bitmap> {
        let ledger = self.ledger();
        (!ledger.slots[slot].takes_spills).then(|| ledger.slots[slot].used)
    }

    /// While this stays the same, no frame has moved out of the slot.
    pub fn departures(&self, slot: usize) -> u32 {
        self.ledger().slots[slot].departures
    }

    /// Fills or empties our page tables for some pages in a row.
    fn advise(&self, first: Place, pages: usize, advice: Advice) {
        // SAFETY: the pages are inside the mapping, which is shared, so this advice changes no contents.
        let _ = unsafe { rustix::mm::madvise(self.address(first).cast(), pages * PAGE as usize, advice) };
    }

    fn vacate(self: &Arc<Self>, place: Place) {
        let mut ledger = self.ledger();
        let slot = &mut ledger.slots[place.slot()];
        slot.frames.set(place.page(), false);
        if !slot.attached {
            ledger.unswept.insert(place.slot());
            self.wake_sweeper(&mut ledger);
        } else if slot.takes_spills {
            ledger.spills.vacant.push(place);
            if ledger.spills.has_surplus() {
                self.wake_sweeper(&mut ledger);
            }
        }
    }

    fn wake_sweeper(self: &Arc<Self>, ledger: &mut Ledger) {
        if !ledger.sweeper_runs {
            let arena = Arc::clone(self);
            // If there is no thread to be had, the next free tries again.
            let thread = std::thread::Builder::new().name("image-sweeper".into());
            ledger.sweeper_runs = thread.spawn(move || while arena.sweep() {}).is_ok();
        }
    }

    /// Frees what has gathered, and says whether there may be more.
    fn sweep(self: &Arc<Self>) -> bool {
        std::thread::sleep(SWEEP_DELAY);
        let mut ledger = self.ledger();
        ledger.review_spills(Arc::strong_count(self) == 1);
        if ledger.garbage.is_empty() && ledger.unswept.is_empty() && !ledger.spills.has_surplus() {
            ledger.sweeper_runs = false;
            return false;
        }
        let garbage = std::mem::take(&mut ledger.garbage);
        drop(ledger);
        drop(garbage);

        let unswept = self.ledger().unswept.len();
        for _ in 0..unswept {
            let mut ledger = self.ledger();
            let Some(slot) = ledger.unswept.pop_first() else { break };
            // A detached slot gains no frames, so a page that is free now stays free.
            let Slot { frames, leases, .. } = ledger.slots[slot];
            let (is_free, has_enough) = (frames.is_empty() && leases == 0, ledger.free.len() >= READY_SLOTS);
            drop(ledger);
            frames.clear_runs().for_each(|pages| self.punch(slot, pages));
            if is_free && has_enough {
                // Since Linux 6.14 this frees that page.
                self.advise(Place::new(slot, 0), GRANULE_PAGES as usize, Advice::LinuxDontNeed);
            }
            let mut ledger = self.ledger();
            ledger.set_used(slot, frames);
            if is_free {
                ledger.free.insert(slot);
            }
        }
        true
    }
}

impl Drop for Arena {
    fn drop(&mut self) {
        // SAFETY: every frame holds the arena, so nothing points into the mapping any more.
        unsafe { rustix::mm::munmap(self.base.cast(), SIZE as usize) }.expect("the mapping is ours");
    }
}

/// How many threads are adding pages. Writing them through the file takes half as long as through the mapping, where
/// each is zeroed first, but the host lets only one thread at a time do that.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Writers {
    One,
    Several,
}

/// The slot that keeps a granule's pages side by side, so that they are read and freed in runs.
pub struct Home {
    arena: Arc<Arena>,
    slot: usize,
}

impl Home {
    pub fn new(arena: &Arc<Arena>) -> Option<Self> {
        let mut ledger = arena.ledger();
        let slot = (ledger.slots.len() - ledger.free.len() < HOME_SLOTS).then(|| ledger.attach_slot())?;
        Some(Self { arena: Arc::clone(arena), slot })
    }

    pub fn place(&self, page: usize) -> Place {
        Place::new(self.slot, page)
    }

    pub fn slot(&self) -> usize {
        self.slot
    }

    /// As [`Frame::prefetch`], for a page that is probably here.
    pub fn prefetch(&self, page: usize, offset: usize) {
        self.arena.prefetch(self.place(page), offset);
    }

    /// Whether a page whose frame is `old` can get a new one here. A frame that was pinned may have kept its
    /// place, though it is no longer the page's.
    pub fn has_room(&self, page: usize, old: Option<&Frame>) -> bool {
        let slot = &self.arena.ledger().slots[self.slot];
        slot.pins == 0 && (!slot.frames.get(page) || old.is_some_and(|old| old.place() == self.place(page)))
    }

    /// Gives a page that has room a frame with the bytes of its `old` one, or zeros.
    pub fn take_in(&mut self, page: usize, old: Option<Arc<Frame>>) -> Frame {
        let (place, to) = (self.place(page), self.arena.address(self.place(page)));
        match old.as_deref() {
            Some(frame)
                if frame.place() == place && old.as_ref().is_some_and(|it| Arc::strong_count(it) > 1) =>
            {
                // The place passes straight to the new frame.
                frame.move_out();
                return Frame::at(&self.arena, place);
            }
            Some(old) if old.place() == place => {}
            old => {
                let from = old.map_or(&ZERO_PAGE, Frame::bytes);
                // SAFETY: the page is inside the mapping, and is no frame's, so it is not the source either.
                unsafe { ptr::copy_nonoverlapping(from.as_ptr(), to, from.len()) }
            }
        }
        self.release(page, old);
        self.arena.ledger().claim(place);
        Frame::at(&self.arena, place)
    }

    /// Frames for pages in a row that have none, if they have room. They must be [filled](Frame::fill_run) next.
    pub fn claim(&mut self, pages: Range<usize>) -> Option<Vec<Frame>> {
        assert!(pages.end <= GRANULE_PAGES as usize);
        let mut ledger = self.arena.ledger();
        let Slot { frames, pins, .. } = &ledger.slots[self.slot];
        (*pins == 0 && !pages.clone().any(|page| frames.get(page))).then_some(())?;
        pages.clone().for_each(|page| ledger.claim(self.place(page)));
        drop(ledger);
        Some(pages.map(|page| Frame::at(&self.arena, self.place(page))).collect())
    }

    /// Lets go of a page's frame. If others still need it, it moves out, unless it is pinned.
    pub fn release(&self, page: usize, frame: Option<Arc<Frame>>) {
        if let Some(Err(shared)) = frame.map(Arc::try_unwrap)
            && shared.place() == self.place(page)
            && self.arena.ledger().slots[self.slot].pins == 0
        {
            shared.move_out();
            self.arena.vacate(self.place(page));
        }
    }

    /// Turns those of some pages that hold no frame into holes.
    pub fn punch(&mut self, pages: Range<usize>) {
        let Slot { frames, mut used, .. } = self.arena.ledger().slots[self.slot];
        for run in frames.clear_runs().map(|run| run.start.max(pages.start)..run.end.min(pages.end)) {
            if run.clone().any(|page| used.get(page)) {
                run.clone().for_each(|page| used.set(page, false));
                self.arena.punch(self.slot, run);
            }
        }
        self.arena.ledger().set_used(self.slot, used);
    }
}

/// For a process that maps a slot: the slot is put to no other use, so its holes stay zeros if its granule goes.
pub struct Lease {
    arena: Arc<Arena>,
    slot: usize,
}

impl Lease {
    pub(crate) fn new(arena: &Arc<Arena>, slot: usize) -> Self {
        arena.ledger().slots[slot].leases += 1;
        Self { arena: Arc::clone(arena), slot }
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        let mut ledger = self.arena.ledger();
        let slot = &mut ledger.slots[self.slot];
        slot.leases -= 1;
        if slot.leases == 0 && !slot.attached {
            ledger.unswept.insert(self.slot);
            self.arena.wake_sweeper(&mut ledger);
        }
    }
}

/// For a process that maps a slot which is not its own granule's home: no frame enters or leaves the slot either.
/// One may still be written or dropped, but only once that process has let go of it.
pub struct Pin(Lease);

impl Pin {
    pub(crate) fn new(arena: &Arc<Arena>, slot: usize) -> Self {
        arena.ledger().slots[slot].pins += 1;
        Self(Lease::new(arena, slot))
    }
}

impl Drop for Pin {
    fn drop(&mut self) {
        self.0.arena.ledger().slots[self.0.slot].pins -= 1;
    }
}

impl Drop for Home {
    fn drop(&mut self) {
        let mut ledger = self.arena.ledger();
        ledger.slots[self.slot].attached = false;
        ledger.unswept.insert(self.slot);
        self.arena.wake_sweeper(&mut ledger);
    }
}

/// One page's bytes. They never change while the frame is shared, though they may move.
///
/// Only the thread that has the image moves or writes a frame, or one to which it has lent the frame's granule: no
/// two granules of an object share a frame. Others use [`Frame::read_from_afar`].
pub struct Frame {
    arena: Arc<Arena>,
    place: AtomicU32,
    /// How many tables of the live image have this frame. Undo records and exports don't count.
    charges: AtomicU32,
}

impl Frame {
    fn at(arena: &Arc<Arena>, place: Place) -> Self {
        Self { arena: Arc::clone(arena), place: place.0.into(), charges: 0.into() }
    }

    /// A frame that is at no home.
    pub fn spilled(arena: &Arc<Arena>, bytes: &Page) -> Self {
        Self::at(arena, arena.spill(bytes))
    }

    pub fn place(&self) -> Place {
        Place(self.place.load(Ordering::SeqCst))
    }

    /// Moves out of a home whose granule wants the place for other bytes.
    fn move_out(&self) {
        let mut ledger = self.arena.ledger();
        let departures = &mut ledger.slots[self.place().slot()].departures;
        *departures = departures.wrapping_add(1);
        drop(ledger);
        self.place.store(self.arena.spill(self.bytes()).0, Ordering::SeqCst);
    }

    /// Gives the frames of one [claim](Home::claim) their bytes.
    pub fn fill_run(frames: &mut [Frame], pages: &[&Page], writers: Writers) {
        assert_eq!(frames.len(), pages.len());
        let (arena, first) = (&frames[0].arena, frames[0].place());
        // For one page, a fault is cheaper than any call.
        if pages.len() > 1 && writers == Writers::One {
            let slices = Vec::from_iter(pages.iter().map(|page| IoSlice::new(*page)));
            if rustix::io::pwritev(&arena.file, &slices, first.file_offset())
                == Ok(pages.len() * PAGE as usize)
            {
                return arena.advise(first, pages.len(), Advice::LinuxPopulateRead);
            }
        } else if pages.len() > 1 {
            arena.advise(first, pages.len(), Advice::LinuxPopulateWrite);
        }
        frames.iter_mut().zip(pages).for_each(|(frame, bytes)| frame.write(0, *bytes));
    }

    /// Only for the thread that has the image, which must be done with them before it evicts the frame.
    pub fn bytes(&self) -> &Page {
        // SAFETY: a frame's page is present until it is evicted or dropped, and is written through
        // `&mut self` alone.
        unsafe { &*self.arena.address(self.place()).cast() }
    }

    /// Starts to bring a byte into the processor's cache.
    pub fn prefetch(&self, offset: usize) {
        self.arena.prefetch(self.place(), offset);
    }

    pub fn write(&mut self, offset: usize, bytes: &[u8]) {
        assert!(offset + bytes.len() <= PAGE as usize);
        let to = self.arena.address(self.place()).wrapping_add(offset);
        // SAFETY: the bytes are inside the frame's page, to which no reference of ours exists.
        unsafe { ptr::copy_nonoverlapping(bytes.as_ptr(), to, bytes.len()) };
    }

    pub fn patch(&mut self, runs: Runs) {
        runs.iter().for_each(|(offset, bytes)| self.write(offset, bytes));
    }

    /// Copies lines out, on a thread that doesn't have the image, which may be evicting the frame meanwhile. If it
    /// moves at that very moment a hole may be filled, with zeros, until its slot is next swept.
    pub fn read_from_afar(&self, lines: Lines, into: &mut Page) {
        loop {
            let place = self.place();
            for at in lines.ranges().flat_map(|range| range.step_by(LINE)) {
                let line = self.arena.address(place).wrapping_add(at).cast::<[AtomicU64; LINE / 8]>();
                // SAFETY: the line is inside the mapping and aligned. If the frame has left it, it may be written
                // meanwhile, and what was read is then thrown away.
                let words = unsafe { &*line };
                for (word, bytes) in words.iter().zip(into[at..][..LINE].as_chunks_mut().0) {
                    *bytes = word.load(Ordering::Relaxed).to_ne_bytes();
                }
            }
            fence(Ordering::SeqCst);
            if self.place() == place {
                return;
            }
        }
    }

    pub fn charge(&self) {
        self.add_charges(1);
    }

    pub fn discharge(&self) {
        self.add_charges(-1);
    }

    pub fn is_charged_once(&self) -> bool {
        self.charges.load(Ordering::Relaxed) == 1
    }

    /// Only one thread at a time counts a frame's, so plain loads and stores will do.
    fn add_charges(&self, change: i32) {
        let before = self.charges.load(Ordering::Relaxed);
        let after = before.wrapping_add_signed(change);
        self.charges.store(after, Ordering::Relaxed);
        if before == 0 || after == 0 {
            self.arena.charged_frames.fetch_add(i64::from(change).cast_unsigned(), Ordering::Relaxed);
        }
    }
}

impl Drop for Frame {
    fn drop(&mut self) {
        self.arena.vacate(self.place());
    }
}
