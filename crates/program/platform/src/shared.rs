//! Memory that the supervisor shares with host processes.
//!
//! The other side may write at any moment, so no reference to it is ever made: it is only copied.

use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::ptr::{self, NonNull};

use rustix::fs::{MemfdFlags, ftruncate, memfd_create};
use rustix::mm::{Advice, MapFlags, ProtFlags};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::error::{Doing, Result};

pub(crate) struct SharedMemory {
    file: OwnedFd,
    start: NonNull<u8>,
    length: usize,
}

impl SharedMemory {
    pub fn new(name: &str, length: usize) -> Result<Self> {
        let file = memfd_create(name, MemfdFlags::CLOEXEC).doing("make shared memory")?;
        ftruncate(&file, length as u64).doing("size shared memory")?;
        let access = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: the kernel chooses the address, so the mapping replaces nothing.
        let start = unsafe { rustix::mm::mmap(ptr::null_mut(), length, access, MapFlags::SHARED, &file, 0) };
        let start = NonNull::new(start.doing("map shared memory")?.cast()).expect("mmap never returns null");
        Ok(Self { file, start, length })
    }

    fn span(&self, offset: usize, length: usize) -> *mut u8 {
        assert!(offset <= self.length && length <= self.length - offset);
        self.start.as_ptr().wrapping_add(offset)
    }

    pub fn read_into(&self, offset: usize, bytes: &mut [u8]) {
        // SAFETY: `span` checked the bounds, and `bytes` can't lie in a mapping that has no references.
        unsafe { ptr::copy_nonoverlapping(self.span(offset, bytes.len()), bytes.as_mut_ptr(), bytes.len()) }
    }

    /// Copies a value out, so that it can't change between being checked and being used.
    pub fn read<T: FromBytes>(&self, offset: usize) -> T {
        let source = self.span(offset, size_of::<T>()).cast::<T>();
        assert!(source.is_aligned());
        // SAFETY: bounds and alignment were checked, and any bytes are a valid `T`.
        unsafe { source.read_volatile() }
    }

    pub fn write<T: IntoBytes + Immutable + ?Sized>(&self, offset: usize, value: &T) {
        let bytes = value.as_bytes();
        // SAFETY: as in `read_into`.
        unsafe { ptr::copy_nonoverlapping(bytes.as_ptr(), self.span(offset, bytes.len()), bytes.len()) }
    }

    /// Gives whole pages back to the host. They read as zero afterwards.
    pub fn erase(&self, offset: usize, length: usize) -> Result<()> {
        // SAFETY: `span` checked the bounds, and nothing refers to the contents.
        unsafe { rustix::mm::madvise(self.span(offset, length).cast(), length, Advice::LinuxRemove) }
            .doing("free shared memory")
    }
}

impl AsFd for SharedMemory {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.file.as_fd()
    }
}

impl Drop for SharedMemory {
    fn drop(&mut self) {
        // SAFETY: this is the mapping that `new` made, and nothing refers to it.
        let _ = unsafe { rustix::mm::munmap(self.start.as_ptr().cast(), self.length) };
    }
}
