//! What the host needs for a sandbox of many processes, ahead of their coming. It changes only their speed.
//!
//! Each process maps the kernel's heap by its own faults, which cost a fraction where that lies in huge pages. And each
//! doubling of our table of descriptors waits for all of the machine's cores, which can take a second.

use std::os::fd::{AsFd, OwnedFd};
use std::ptr::null_mut;

use rustix::io::fcntl_dupfd_cloexec;
use rustix::mm::{MapFlags, ProtFlags, mmap, mmap_anonymous, munmap};

use crate::heap::{HUGE_PAGE, collapse};
use crate::layout::HEAP;
use crate::platform::Platform;

pub(crate) const DESCRIPTORS_OF_A_PROCESS: usize = 5;
/// About what the kernel keeps for a process with a thread and a connection.
const HEAP_OF_A_PROCESS: usize = 24 << 10;
/// Fewer processes are not worth a huge page.
const FEWEST: usize = 24;
/// Enough for the processes that come while the table grows.
const FIRST_DESCRIPTORS: i32 = 1023;

/// The table grows at no cost while a process has only one thread.
pub(crate) fn reserve_first_descriptors() {
    _ = fcntl_dupfd_cloexec(std::io::stderr(), FIRST_DESCRIPTORS);
}

impl Platform {
    /// Gives the work, if there is any, that readies the host for so many processes. It may take long.
    pub(crate) fn preparation_for(&mut self, processes: usize) -> Option<impl FnOnce() + Send + use<>> {
        let heap = (HUGE_PAGE / 2 + processes * HEAP_OF_A_PROCESS).next_multiple_of(HUGE_PAGE) as u64;
        (processes >= FEWEST && heap > self.huge_heap).then_some(())?;
        let memory = self.memory.as_fd().try_clone_to_owned().ok()?;
        let pages = HEAP.start + std::mem::replace(&mut self.huge_heap, heap)..HEAP.start + heap;
        let descriptors = self.most_processes() * DESCRIPTORS_OF_A_PROCESS;
        Some(move || {
            pages.step_by(HUGE_PAGE).for_each(|offset| _ = make_huge(&memory, offset));
            _ = fcntl_dupfd_cloexec(&memory, descriptors as i32);
        })
    }
}

fn make_huge(file: &OwnedFd, offset: u64) -> rustix::io::Result<()> {
    let (access, in_place) = (ProtFlags::READ | ProtFlags::WRITE, MapFlags::SHARED | MapFlags::FIXED);
    // SAFETY: the host chooses the room, all else is within that, and the file is long enough. Its bytes don't change.
    unsafe {
        let room = mmap_anonymous(null_mut(), 2 * HUGE_PAGE, ProtFlags::empty(), MapFlags::PRIVATE)?;
        let page = room.map_addr(|address| address.next_multiple_of(HUGE_PAGE));
        if mmap(page, HUGE_PAGE, access, in_place, file, offset).is_ok() {
            // The host skips what is all hole.
            page.cast::<u8>().read_volatile();
            collapse(page, HUGE_PAGE);
        }
        munmap(room, 2 * HUGE_PAGE)
    }
}
