//! Memory that the supervisor shares with host processes.
//!
//! The other side may write at any moment, so no reference to it is ever made: it is only copied, or
//! reached through atomics.

use std::fs::File;
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::ptr::{self, NonNull};

use rustix::fs::{FallocateFlags, MemfdFlags, ftruncate, memfd_create};
use rustix::mm::{Advice, MapFlags, ProtFlags};
use zerocopy::{Immutable, IntoBytes};

use crate::error::{Doing, Result};
use crate::layout::PAGE;

/// A sparse memfd. Part of it is mapped, and a hole there is filled by being touched.
pub struct SharedMemory {
    file: File,
    start: NonNull<u8>,
    mapped: Range<u64>,
}

/// # Safety
/// The type must be made of atomic integers alone.
pub unsafe trait Atomics {}
// SAFETY: it is one.
unsafe impl Atomics for std::sync::atomic::AtomicU32 {}
// SAFETY: they are.
unsafe impl<const N: usize> Atomics for [std::sync::atomic::AtomicU64; N] {}

// SAFETY: the mapping belongs to no thread, and every access allows for others at the same time.
unsafe impl Sync for SharedMemory {}

impl SharedMemory {
    pub fn new(name: &str, length: u64) -> Result<Self> {
        Self::partly_mapped(name, length, 0..length)
    }

    pub(crate) fn partly_mapped(name: &str, length: u64, mapped: Range<u64>) -> Result<Self> {
        let file = File::from(memfd_create(name, MemfdFlags::CLOEXEC).doing("make shared memory")?);
        ftruncate(&file, length).doing("size shared memory")?;
        let (access, sharing) = (ProtFlags::READ | ProtFlags::WRITE, MapFlags::SHARED | MapFlags::NORESERVE);
        let size = (mapped.end - mapped.start) as usize;
        // SAFETY: the host chooses the address, so the mapping replaces nothing.
        let start = unsafe { rustix::mm::mmap(ptr::null_mut(), size, access, sharing, &file, mapped.start) };
        let start = NonNull::new(start.doing("map shared memory")?.cast()).expect("mmap never returns null");
        let memory = Self { file, start, mapped };
        for advice in [Advice::LinuxDontDump, Advice::LinuxDontFork] {
            // SAFETY: this advice changes no contents.
            unsafe { rustix::mm::madvise(start.as_ptr().cast(), size, advice) }.doing("map shared memory")?;
        }
        Ok(memory)
    }

    fn span(&self, offset: u64, length: usize) -> *mut u8 {
        assert!(self.mapped.start <= offset && offset.saturating_add(length as u64) <= self.mapped.end);
        self.start.as_ptr().wrapping_add((offset - self.mapped.start) as usize)
    }

    pub fn read_into(&self, offset: u64, bytes: &mut [u8]) {
        // SAFETY: `span` checked the bounds, and `bytes` can't lie in a mapping that has no references.
        unsafe { ptr::copy_nonoverlapping(self.span(offset, bytes.len()), bytes.as_mut_ptr(), bytes.len()) }
    }

    /// Has the host find memory for a page, if it is a hole. The compiler would drop a plain read that nobody uses.
    pub fn touch(&self, offset: u64) {
        // SAFETY: as in `read_into`.
        unsafe { self.span(offset, 1).read_volatile() };
    }

    pub fn write<T: IntoBytes + Immutable + ?Sized>(&self, offset: u64, value: &T) {
        let bytes = value.as_bytes();
        // SAFETY: as in `read_into`.
        unsafe { ptr::copy_nonoverlapping(bytes.as_ptr(), self.span(offset, bytes.len()), bytes.len()) }
    }

    pub fn atomics<T: Atomics>(&self, offset: u64) -> &T {
        let place = self.span(offset, size_of::<T>()).cast::<T>();
        assert!(place.is_aligned());
        // SAFETY: bounds and alignment were checked, and atomics may be changed by anyone at any time.
        unsafe { &*place }
    }

    /// Reads through the host, which leaves holes as they are.
    pub fn read_sparse(&self, offset: u64, bytes: &mut [u8]) -> Result<()> {
        self.file.read_exact_at(bytes, offset).doing("read shared memory")
    }

    /// Writes through the host, which needs no mapping.
    pub fn write_unmapped(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        self.file.write_all_at(bytes, offset).doing("write shared memory")
    }

    /// Zeroes a range, and gives its whole pages back to the host.
    pub fn erase(&self, range: Range<u64>) -> Result<()> {
        let punch = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        let erase = || rustix::fs::fallocate(&self.file, punch, range.start, range.end - range.start);
        rustix::io::retry_on_intr(erase).doing("free shared memory")
    }

    /// The first offset from this one on that is not in a hole, or else the greatest that there can be.
    pub fn next_data(&self, offset: u64) -> Result<u64> {
        match rustix::fs::seek(&self.file, rustix::fs::SeekFrom::Data(offset)) {
            Err(rustix::io::Errno::NXIO) => Ok(u64::MAX),
            found => found.doing("search shared memory"),
        }
    }

    /// Where the first hole is in a range that starts with data, or else its end.
    pub(crate) fn end_of_data(&self, range: Range<u64>) -> Result<u64> {
        // Seeking a hole walks all pages up to it, which may lie gigabytes beyond a short range.
        if range.end - range.start > 64 * PAGE {
            let hole = rustix::fs::seek(&self.file, rustix::fs::SeekFrom::Hole(range.start));
            return Ok(hole.doing("search shared memory")?.min(range.end));
        }
        for page in range.clone().step_by(PAGE as usize).skip(1) {
            if self.next_data(page)? > page {
                return Ok(page);
            }
        }
        Ok(range.end)
    }

    /// The host takes a page out of one process after another. This returns when it has finished with any that it has
    /// begun, since it holds a lock meanwhile which adding a mapping takes too.
    pub(crate) fn await_reclaim(&self) -> Result<()> {
        let length = PAGE as usize;
        // SAFETY: the host chooses the address, and nothing refers to the mapping.
        let mapped = unsafe {
            rustix::mm::mmap(ptr::null_mut(), length, ProtFlags::empty(), MapFlags::SHARED, &self.file, 0)
                .and_then(|start| rustix::mm::munmap(start, length))
        };
        mapped.doing("map shared memory")
    }

    /// How many bytes are not holes.
    pub fn bytes_held(&self) -> Result<u64> {
        Ok(self.file.metadata().doing("measure shared memory")?.blocks() * 512)
    }
}

// SAFETY: as for `Sync`.
unsafe impl Send for SharedMemory {}

impl AsFd for SharedMemory {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.file.as_fd()
    }
}

impl Drop for SharedMemory {
    fn drop(&mut self) {
        // SAFETY: this is the mapping that `new` made, and nothing refers to it.
        let _ = unsafe {
            rustix::mm::munmap(self.start.as_ptr().cast(), (self.mapped.end - self.mapped.start) as usize)
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_page_that_is_touched_is_no_longer_a_hole() {
        let memory = SharedMemory::new("test", 1 << 20).unwrap();
        memory.touch(8192);
        assert_eq!(memory.next_data(0).unwrap(), 8192);
    }
}
