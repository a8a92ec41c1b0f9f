//! Memory that the daemon shares with replica processes, which it doesn't trust.

use std::ffi::c_void;
use std::io;
use std::os::fd::{BorrowedFd, OwnedFd};

use rustix::fs::{MemfdFlags, SealFlags};
use rustix::mm::{Advice, MapFlags, ProtFlags};

pub(crate) fn create(name: &str, size: usize) -> io::Result<OwnedFd> {
    let file = rustix::fs::memfd_create(name, MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?;
    rustix::fs::ftruncate(&file, size as u64)?;
    // Or one replica could take the memory from under all the others.
    rustix::fs::fcntl_add_seals(&file, SealFlags::SHRINK | SealFlags::GROW | SealFlags::SEAL)?;
    Ok(file)
}

/// The mapping is aligned to a page, and no child inherits it.
#[expect(unsafe_code)]
pub(crate) fn map(file: BorrowedFd, size: usize) -> io::Result<*mut c_void> {
    let access = ProtFlags::READ | ProtFlags::WRITE;
    // SAFETY: the mapping is new, and replaces nothing.
    unsafe {
        let memory = rustix::mm::mmap(std::ptr::null_mut(), size, access, MapFlags::SHARED, file, 0)?;
        rustix::mm::madvise(memory, size, Advice::LinuxDontFork)?;
        Ok(memory)
    }
}
