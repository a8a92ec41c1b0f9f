//! The addresses of a thread's page faults, as the host records them without stopping the thread.
//!
//! This is a software perf event that samples every fault. Its ring is mapped read-only, so the host
//! never drops a record for want of room: it overwrites the oldest, and we can tell that it has.
//!
//! A record stands for exactly one of the minor faults that the host counts for the process. So the faults that are
//! in no log can be [counted](crate::unlogged).

use std::io;
use std::os::fd::{FromRawFd, OwnedFd};
use std::ptr::{self, NonNull};
use std::sync::atomic::{Ordering, fence};

use perf_event_open_sys::bindings::{
    PERF_COUNT_SW_PAGE_FAULTS, PERF_COUNT_SW_PAGE_FAULTS_MIN, PERF_FLAG_FD_CLOEXEC, PERF_RECORD_SAMPLE,
    PERF_SAMPLE_ADDR, PERF_TYPE_SOFTWARE, perf_event_attr, perf_event_header, perf_event_mmap_page,
};
use rustix::mm::{MapFlags, ProtFlags};
use rustix::process::Pid;

use crate::layout::PAGE;

/// A small ring holds 256 faults. An overrun costs a scan of the whole process, and loses nothing.
pub(crate) const LARGE_RING: u64 = 16 * PAGE;
pub(crate) const SMALL_RING: u64 = PAGE;
const RECORD: u64 = size_of::<Record>() as u64;

#[repr(C)]
struct Record {
    header: perf_event_header,
    address: u64,
}

pub struct FaultLog {
    start: NonNull<perf_event_mmap_page>,
    pub(crate) ring: u64,
    /// How many bytes of records have been read, ever.
    tail: u64,
}

/// How many logs a sandbox can surely have. They count as locked memory, of which large ones get a quarter.
#[derive(Clone, Copy)]
pub(crate) struct Allowance {
    pub large_logs: usize,
    pub processes: usize,
}

impl Allowance {
    pub fn under(limit: Option<u64>) -> Self {
        // The host allows each user this much more for each of the machine's cores, unless it is set otherwise.
        const FOR_A_CORE: u64 = 512 << 10;
        let limit = limit.filter(|_| !rustix::process::geteuid().is_root()).unwrap_or(u64::MAX);
        // SAFETY: it takes no pointer.
        let cores = unsafe { libc::sysconf(libc::_SC_NPROCESSORS_ONLN) };
        Self::of(limit.saturating_add(FOR_A_CORE * cores.max(1) as u64))
    }

    fn of(bytes: u64) -> Self {
        // For processes that run on several carriers.
        const SPARE: u64 = 32;
        let quarter = bytes / 4;
        Self {
            large_logs: (quarter / (PAGE + LARGE_RING)) as usize,
            processes: (3 * quarter / (PAGE + SMALL_RING)).saturating_sub(SPARE).max(SPARE) as usize,
        }
    }
}

/// So many faults were recorded that some addresses are gone.
pub(crate) struct Overrun {
    pub faults: u64,
}

// SAFETY: the mapping is the log's own, and is tied to no thread of ours.
unsafe impl Send for FaultLog {}
// SAFETY: a shared reference only reads it.
unsafe impl Sync for FaultLog {}

impl FaultLog {
    /// The first log on a machine takes the host many milliseconds to set up. A node holds one of these
    /// so that no takeover has to wait for that.
    pub fn of_this_thread() -> io::Result<Self> {
        Self::open(rustix::thread::gettid(), LARGE_RING)
    }

    pub(crate) fn open(thread: Pid, ring: u64) -> io::Result<Self> {
        let file = open_event(thread, 1, |event| {
            event.config = PERF_COUNT_SW_PAGE_FAULTS_MIN.into();
            event.sample_type = PERF_SAMPLE_ADDR.into();
        })?;
        let length = (PAGE + ring) as usize;
        // SAFETY: the host chooses the address, so the mapping replaces nothing. It keeps the event alive.
        let start =
            unsafe { rustix::mm::mmap(ptr::null_mut(), length, ProtFlags::READ, MapFlags::SHARED, file, 0)? };
        Ok(Self { start: NonNull::new(start.cast()).expect("mmap never returns null"), ring, tail: 0 })
    }

    /// Reports each fault since the last call. The thread may be running.
    pub(crate) fn read(&mut self, mut report: impl FnMut(u64)) -> Result<(), Overrun> {
        let (from, to) = (self.tail, self.head());
        self.tail = to;
        // One more record may be half written.
        let fits = |head: u64| head - from < self.ring - RECORD;
        let mut is_whole = fits(to);
        for position in (from..to).step_by(RECORD as usize).take_while(|_| fits(to)) {
            // SAFETY: the position is aligned and inside the ring, and any bytes are a valid record.
            let Record { header, address } = unsafe {
                let within = PAGE + position % self.ring / RECORD * RECORD;
                self.start.byte_add(within as usize).cast::<Record>().read_volatile()
            };
            is_whole &= position % RECORD == 0 && header.type_ == PERF_RECORD_SAMPLE;
            report(address);
        }
        fence(Ordering::Acquire);
        if is_whole && fits(self.head()) { Ok(()) } else { Err(Overrun { faults: (to - from) / RECORD }) }
    }

    /// How many faults it has recorded, ever.
    pub(crate) fn count(&self) -> u64 {
        self.head() / RECORD
    }

    fn head(&self) -> u64 {
        // SAFETY: the mapping starts with this structure.
        let head = unsafe { (&raw const (*self.start.as_ptr()).data_head).read_volatile() };
        fence(Ordering::Acquire);
        head
    }
}

pub(crate) fn open_event(
    thread: Pid,
    period: u64,
    adjust: impl FnOnce(&mut perf_event_attr),
) -> io::Result<OwnedFd> {
    let mut event = perf_event_attr {
        type_: PERF_TYPE_SOFTWARE,
        size: size_of::<perf_event_attr>() as u32,
        config: PERF_COUNT_SW_PAGE_FAULTS.into(),
        ..perf_event_attr::default()
    };
    // No privilege is needed without the host's own faults.
    event.set_exclude_kernel(1);
    event.__bindgen_anon_1.sample_period = period;
    adjust(&mut event);
    let (thread, flags, on_any_core, in_no_group) =
        (thread.as_raw_pid(), PERF_FLAG_FD_CLOEXEC.into(), -1, -1);
    // SAFETY: `event` is a whole `perf_event_attr`, and the descriptor that comes back is ours.
    unsafe {
        match perf_event_open_sys::perf_event_open(&mut event, thread, on_any_core, in_no_group, flags) {
            ..0 => Err(io::Error::last_os_error()),
            descriptor => Ok(OwnedFd::from_raw_fd(descriptor)),
        }
    }
}

impl Drop for FaultLog {
    fn drop(&mut self) {
        // SAFETY: this is the mapping that `open` made, and nothing refers to it.
        let _ = unsafe { rustix::mm::munmap(self.start.as_ptr().cast(), (PAGE + self.ring) as usize) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Large enough for the allocator to map it afresh. As in a sandbox, each page faults by itself, even on a host
    /// that would give several at once.
    fn untouched_memory() -> Vec<u8> {
        let mut memory = vec![0u8; 64 << 20];
        let start = memory.as_mut_ptr().map_addr(|it| it.next_multiple_of(PAGE as usize));
        // SAFETY: the range is in `memory`, and the advice changes no byte. A host without huge pages refuses it.
        _ = unsafe { rustix::mm::madvise(start.cast(), 63 << 20, rustix::mm::Advice::LinuxNoHugepage) };
        memory
    }

    #[test]
    fn the_usual_limit_on_locked_memory_allows_hundreds_of_processes() {
        let Allowance { large_logs, processes } = Allowance::of(8 << 20);
        assert!(large_logs >= 16 && processes >= 700);
        assert!(large_logs as u64 * (PAGE + LARGE_RING) + processes as u64 * (PAGE + SMALL_RING) <= 8 << 20);
    }

    #[test]
    fn a_fault_is_reported_once_and_an_overrun_is_noticed() {
        let (mut memory, mut log) = (untouched_memory(), FaultLog::of_this_thread().unwrap());
        let mut touch = |page: usize| {
            let byte = &raw mut memory[page * PAGE as usize];
            // SAFETY: the byte is in `memory`.
            unsafe { byte.write_volatile(1) };
            byte as u64
        };
        let (touched, mut seen) = (touch(9000), Vec::new());
        for _ in 0..2 {
            assert!(log.read(|address| seen.push(address)).is_ok());
        }
        assert_eq!(seen.iter().filter(|&&address| address == touched).count(), 1);

        (1..8000).for_each(|page| _ = touch(page));
        assert!(log.read(drop).is_err_and(|overrun| overrun.faults >= 7999));
        assert!(log.read(drop).is_ok());
    }
}
