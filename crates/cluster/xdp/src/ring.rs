//! Memory that is shared with Linux, and the queues in it. Each has one writer and one reader.

use std::ffi::c_void;
use std::io;
use std::marker::PhantomData;
use std::os::fd::AsFd;
use std::ptr::null_mut;
use std::sync::atomic::{AtomicU32, Ordering};

use rustix::mm::{self, Advice, MapFlags, ProtFlags};

const ACCESS: ProtFlags = ProtFlags::READ.union(ProtFlags::WRITE);

pub(crate) struct Mapping {
    start: *mut c_void,
    length: usize,
}

// SAFETY: it only hands out addresses, and whoever uses one answers for that.
unsafe impl Send for Mapping {}
// SAFETY: likewise.
unsafe impl Sync for Mapping {}

impl Mapping {
    pub fn anonymous(length: usize) -> io::Result<Self> {
        // SAFETY: Linux chooses a place that is free.
        let start = unsafe { mm::mmap_anonymous(null_mut(), length, ACCESS, MapFlags::PRIVATE)? };
        // SAFETY: this changes no contents. Frames are used in turn, so with small pages each would miss the TLB.
        let _ = unsafe { mm::madvise(start, length, Advice::LinuxHugepage) };
        Ok(Self { start, length })
    }

    pub fn length(&self) -> usize {
        self.length
    }

    pub fn at(&self, offset: usize, length: usize) -> *mut u8 {
        assert!(offset + length <= self.length);
        self.start.cast::<u8>().wrapping_add(offset)
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: nothing that was borrowed from it outlives it.
        let _ = unsafe { mm::munmap(self.start, self.length) };
    }
}

/// This process either only pushes to a ring, or only pops from it.
pub(crate) struct Ring<T> {
    memory: Mapping,
    layout: libc::xdp_ring_offset,
    pub size: u32,
    /// How many it has pushed or popped, which Linux may not have been shown yet.
    own: u32,
    entries: PhantomData<T>,
}

impl<T: Copy> Ring<T> {
    /// `T` must be plain numbers, and `size` a power of two.
    pub fn map(socket: impl AsFd, page: u64, layout: libc::xdp_ring_offset, size: u32) -> io::Result<Self> {
        let (length, flags) =
            (layout.desc as usize + size as usize * size_of::<T>(), MapFlags::SHARED | MapFlags::POPULATE);
        // SAFETY: Linux chooses a place that is free.
        let start = unsafe { mm::mmap(null_mut(), length, ACCESS, flags, socket, page)? };
        Ok(Self { memory: Mapping { start, length }, layout, size, own: 0, entries: PhantomData })
    }

    fn count(&self, offset: u64) -> &AtomicU32 {
        // SAFETY: Linux has put an aligned number there, which both sides use atomically.
        unsafe { AtomicU32::from_ptr(self.memory.at(offset as usize, size_of::<u32>()).cast()) }
    }

    fn entry(&self, number: u32) -> *mut T {
        let place = (number & (self.size - 1)) as usize;
        self.memory.at(self.layout.desc as usize + place * size_of::<T>(), size_of::<T>()).cast()
    }

    /// Each ring is made large enough for all the frames that can be in it.
    pub fn push(&mut self, entry: T) {
        // SAFETY: it is inside the mapping and aligned, and Linux doesn't read it before `publish`.
        unsafe { self.entry(self.own).write(entry) };
        self.own = self.own.wrapping_add(1);
    }

    pub fn publish(&self) {
        self.count(self.layout.producer).store(self.own, Ordering::Release);
    }

    /// How many of those pushed Linux has yet to take.
    pub fn untaken(&self) -> usize {
        self.own.wrapping_sub(self.count(self.layout.consumer).load(Ordering::Acquire)) as usize
    }

    /// The entries that Linux has pushed. They stay until they are popped.
    pub fn waiting(&self) -> impl ExactSizeIterator<Item = T> + Clone {
        let count = self.count(self.layout.producer).load(Ordering::Acquire).wrapping_sub(self.own);
        // SAFETY: each is inside the mapping and aligned, and Linux leaves it alone until `pop`.
        (0..count).map(|number| unsafe { self.entry(self.own.wrapping_add(number)).read() })
    }

    pub fn pop(&mut self, count: usize) {
        self.own = self.own.wrapping_add(count as u32);
        self.count(self.layout.consumer).store(self.own, Ordering::Release);
    }
}
