//! Finding the pages that a host process has written.
//!
//! Its writable mappings are write-protected. The host lifts that at the first write to a page, without our help,
//! and a scan finds such pages and protects them again. A scan costs by address range, so we scan only around the
//! *suspects*: the pages that a carrier has faulted on, by its [`FaultLog`]. After a fault that is
//! [in no log](crate::unlogged), we scan everything.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use abi::USER_TOP;
use linux_raw_sys::general::{
    PAGE_IS_FILE, PAGE_IS_PRESENT, PAGE_IS_SWAPPED, PAGE_IS_WRITTEN, PM_SCAN_WP_MATCHING, page_region,
    pm_scan_arg,
};
use rustix::process::Pid;
use zerocopy::IntoBytes;

use crate::carriers::CarrierId;
use crate::error::{Doing, Error, Result};
use crate::fault_log::{FaultLog, SMALL_RING};
use crate::layout::PAGE;
use crate::platform::{Platform, ProcessId};
use crate::unlogged::FaultCount;
use crate::userfault::Userfault;

const PAGEMAP_SCAN: libc::Ioctl = 0xc060_6610;
/// From this many pages, which lie no further apart than this, two scans cost less than protecting each.
pub const CROWD: usize = 16;
pub const GAP_IN_A_CROWD: u64 = 64 * PAGE;

/// How we learn of writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tracking {
    /// By fault logs and scans. That takes Linux 6.7, and leave to use perf events.
    Logged,
    /// The first write to a protected page is a fault, which the supervisor must resolve.
    Trapped,
}

impl Tracking {
    /// The best that this host allows for a process.
    pub(crate) fn best_for(process: Pid) -> (Self, Option<FaultLog>) {
        let scans = open_pagemap(process)
            .and_then(|pagemap| scan(&pagemap, Sought::Unprotected.query(), 0..PAGE, &mut Vec::new()));
        match scans.and_then(|()| FaultLog::open(process, SMALL_RING)) {
            Ok(log) => (Self::Logged, Some(log)),
            Err(_) => (Self::Trapped, None),
        }
    }
}

pub(crate) struct Tracker {
    pub userfault: Arc<Userfault>,
    pub faults: FaultCount,
    pagemap: File,
}

impl Tracker {
    pub fn new(process: Pid, userfault: Userfault) -> Result<Self> {
        let faults = FaultCount::of(process).doing("open a process's statistics")?;
        Ok(Self {
            userfault: userfault.into(),
            faults,
            pagemap: open_pagemap(process).doing("open a page map")?,
        })
    }

    /// The runs of pages in a range that the process's page tables lack.
    pub fn unmapped(&self, range: Range<u64>) -> io::Result<Vec<Range<u64>>> {
        let mut present = Vec::new();
        scan(
            &self.pagemap,
            Query { all_of: PAGE_IS_PRESENT, ..Query::default() },
            range.clone(),
            &mut present,
        )?;
        let starts = [range.start].into_iter().chain(present.iter().map(|run| run.end));
        let ends = present.iter().map(|run| run.start).chain([range.end]);
        Ok(starts.zip(ends).map(|(start, end)| start..end).filter(|gap| !gap.is_empty()).collect())
    }

    fn take_written(&self, sought: Sought, range: Range<u64>, into: &mut Vec<Range<u64>>) -> io::Result<()> {
        let earlier = into.len();
        scan(&self.pagemap, sought.query(), range, into)?;
        // A page that the host was moving as the scan protected it comes back writable, and would never fault again.
        // This protection holds whenever it is given. The pages that the scan did not find have it already.
        self.doubtful(&into[earlier..])?.iter().try_for_each(|run| self.userfault.set_protected(run, true))
    }

    /// Those of the runs that a scan has just found in which a page may have been moving. Such a page is either
    /// still absent, or is back and counts as written.
    fn doubtful(&self, runs: &[Range<u64>]) -> io::Result<Vec<Range<u64>>> {
        let pages = runs.iter().map(|run| (run.end - run.start) / PAGE).sum::<u64>();
        let span = runs.first().zip(runs.last()).map_or(0..0, |(first, last)| first.start..last.end);
        let mut safe = Vec::new();
        if pages >= CROWD as u64 && span.end - span.start <= pages * GAP_IN_A_CROWD {
            let protected = Query { all_of: PAGE_IS_PRESENT, none_of: PAGE_IS_WRITTEN, ..Query::default() };
            scan(&self.pagemap, protected, span, &mut safe)?;
        }
        let is_safe = |run: &Range<u64>| {
            safe.get(safe.partition_point(|it| it.end < run.end)).is_some_and(|it| it.start <= run.start)
        };
        Ok(runs.iter().filter(|run| !is_safe(run)).cloned().collect())
    }
}

/// Protects pages of a host process, from any thread. That holds even for a page that the host is moving.
pub struct Protector(Arc<Userfault>);

impl Protector {
    /// All of the range must be in mappings that are writable.
    pub fn protect(&self, range: &Range<u64>) -> io::Result<()> {
        self.0.set_protected(range, true)
    }
}

/// Scans a host process, from any thread.
pub struct Scanner<'a>(&'a Tracker);

impl Scanner<'_> {
    /// Appends such pages in a range, and protects them. No thread may be running there.
    pub fn take_written(
        &self,
        sought: Sought,
        range: Range<u64>,
        into: &mut Vec<Range<u64>>,
    ) -> io::Result<()> {
        self.0.take_written(sought, range, into)
    }
}

impl Platform {
    pub fn protector(&self, id: ProcessId) -> Result<Protector> {
        Ok(Protector(Arc::clone(&self.tracker(id)?.userfault)))
    }

    /// Finds out why a [`Protector`] has failed, if it has.
    pub fn judge_protection(&mut self, id: ProcessId, outcome: io::Result<()>) -> Result<()> {
        self.unless_dead(id, "track writes", outcome)
    }

    pub fn with_scanner<T>(
        &mut self,
        id: ProcessId,
        work: impl FnOnce(&Scanner) -> io::Result<T>,
    ) -> Result<T> {
        let outcome = work(&Scanner(self.tracker(id)?));
        self.unless_dead(id, "scan for written pages", outcome)
    }

    pub fn tracking(&self) -> Tracking {
        self.tracking
    }

    /// Reports the program's pages that a carrier has faulted on since the last call. The carrier may be running.
    /// Gives the number of faults whose addresses were lost.
    pub fn read_faults(&mut self, id: CarrierId, mut report: impl FnMut(u64)) -> u64 {
        let Some(log) = self.host_thread(id).and_then(|thread| thread.fault_log.as_mut()) else { return 0 };
        let read = log.read(|address| {
            if address < USER_TOP.0 {
                report(address - address % PAGE);
            }
        });
        read.map_or_else(|overrun| overrun.faults.max(1), |()| 0)
    }

    pub fn carriers_of(&self, id: ProcessId) -> impl Iterator<Item = CarrierId> + use<> {
        (0..self.process(id).map_or(0, |it| it.carriers.len())).map(move |index| CarrierId::new(id, index))
    }

    /// A process that has died scans as clean, so call this after scans that matter.
    pub fn require_alive(&mut self, id: ProcessId) -> Result<()> {
        self.present_pages(id, 0..PAGE).map(drop)
    }

    /// Whether each page of a range is in the process's page tables.
    pub fn present_pages(&mut self, id: ProcessId, range: Range<u64>) -> Result<Vec<bool>> {
        let mut entries = vec![0u64; ((range.end - range.start) / PAGE) as usize];
        let offset = range.start / PAGE * size_of::<u64>() as u64;
        let read = self.tracker(id)?.pagemap.read_exact_at(entries.as_mut_bytes(), offset);
        self.unless_dead(id, "read a page map", read)?;
        Ok(entries.into_iter().map(|entry| entry >> 63 == 1).collect())
    }

    pub(crate) fn tracker(&self, id: ProcessId) -> Result<&Tracker> {
        self.process(id)?.tracker.as_ref().ok_or(Error::Corrupt("it named the template"))
    }
}

fn open_pagemap(process: Pid) -> io::Result<File> {
    File::open(format!("/proc/{}/pagemap", process.as_raw_pid()))
}

/// The pages that count as written. A scan protects them too, but for those that the host is moving.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sought {
    /// For mappings that were [all](crate::Protected::All) protected. It finds a page that was written and then
    /// reclaimed too, and the host has a much faster way for exactly this request.
    Unprotected,
    /// For other private mappings: the unprotected pages that are not the file's. The host never drops one.
    Copied,
    /// For other shared mappings: the unprotected pages that are there. The host may have dropped one without a
    /// trace, which only a [`Witness`](crate::Witness) shows.
    Touched,
}

/// A request's flags, and categories of pages.
#[derive(Clone, Copy, Default)]
struct Query {
    flags: u32,
    all_of: u32,
    any_of: u32,
    none_of: u32,
}

impl Sought {
    fn query(self) -> Query {
        // A page that is being moved counts as swapped.
        let is_there = PAGE_IS_PRESENT | PAGE_IS_SWAPPED;
        let (any_of, none_of) = match self {
            Self::Unprotected => (0, 0),
            Self::Copied => (is_there, PAGE_IS_FILE),
            Self::Touched => (is_there, 0),
        };
        Query { flags: PM_SCAN_WP_MATCHING, all_of: PAGE_IS_WRITTEN, any_of, none_of }
    }
}

/// Appends the runs of such pages in a range.
fn scan(pagemap: &File, query: Query, mut range: Range<u64>, runs: &mut Vec<Range<u64>>) -> io::Result<()> {
    // Each request ends with a flush of the TLB, on every core that runs the process.
    let most = ((range.end - range.start) / PAGE).div_ceil(2).clamp(2, 512) as usize;
    let mut regions = vec![page_region { start: 0, end: 0, categories: 0 }; most];
    while !range.is_empty() {
        let mut request = pm_scan_arg {
            size: size_of::<pm_scan_arg>() as u64,
            flags: query.flags.into(),
            start: range.start,
            end: range.end,
            walk_end: 0,
            vec: regions.as_mut_ptr() as u64,
            vec_len: regions.len() as u64,
            max_pages: 0,
            category_inverted: query.none_of.into(),
            category_mask: (query.all_of | query.none_of).into(),
            category_anyof_mask: query.any_of.into(),
            return_mask: query.all_of.into(),
        };
        // SAFETY: this request takes a `pm_scan_arg`, and fills at most `vec_len` regions.
        let found = unsafe { libc::ioctl(pagemap.as_raw_fd(), PAGEMAP_SCAN, &mut request) };
        let found = usize::try_from(found).map_err(|_| io::Error::last_os_error())?;
        runs.extend(regions[..found].iter().map(|region| region.start..region.end));
        range.start = if found < regions.len() { range.end } else { request.walk_end };
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::os::fd::{FromRawFd, OwnedFd};
    use std::sync::mpsc::{self, TryRecvError};
    use std::time::Duration;
    use std::{ptr, thread};

    use rustix::mm::{Advice, MapFlags, ProtFlags};

    use super::*;
    use crate::fault_log::LARGE_RING;

    /// Of this process's own memory. It is never unmapped.
    fn tracked_pages(count: u64) -> (Tracker, Range<u64>) {
        let (length, access) = ((count * PAGE) as usize, ProtFlags::READ | ProtFlags::WRITE);
        // SAFETY: the mapping and the descriptor are new, and nobody else's.
        let (start, descriptor) = unsafe {
            let start =
                rustix::mm::mmap_anonymous(ptr::null_mut(), length, access, MapFlags::PRIVATE).unwrap();
            _ = rustix::mm::madvise(start, length, Advice::LinuxNoHugepage);
            let descriptor = libc::syscall(libc::SYS_userfaultfd, crate::userfault::USER_MODE_ONLY);
            assert!(descriptor >= 0, "{}", io::Error::last_os_error());
            (start as u64, OwnedFd::from_raw_fd(descriptor as i32))
        };
        let (range, userfault) =
            (start..start + count * PAGE, Userfault::new(descriptor, Tracking::Logged).unwrap());
        userfault.register(&range, false).and_then(|()| userfault.set_protected(&range, true)).unwrap();
        (Tracker::new(rustix::process::getpid(), userfault).unwrap(), range)
    }

    /// This moves them even on a machine with one memory node.
    fn move_pages(range: &Range<u64>) {
        const MOVE: u64 = 2;
        let length = range.end - range.start;
        // SAFETY: the pages keep their addresses and contents.
        let moved = unsafe {
            libc::syscall(libc::SYS_mbind, range.start, length, libc::MPOL_LOCAL, 0u64, 0u64, MOVE)
        };
        assert_eq!(moved, 0, "{}", io::Error::last_os_error());
    }

    #[test]
    fn a_private_page_that_was_moved_during_its_scan_faults_at_its_next_write() {
        scan_moving_pages(512, 1);
    }

    #[test]
    fn each_of_a_crowd_of_pages_that_were_moved_during_their_scan_faults_at_its_next_write() {
        (0..8).for_each(|_| scan_moving_pages(64, 2 * CROWD));
    }

    fn scan_moving_pages(scans: usize, at_once: usize) {
        let (tracker, range) = tracked_pages((scans * at_once) as u64);
        let pages = Vec::from_iter(range.clone().step_by(PAGE as usize));
        // SAFETY: each page is in this test's mapping.
        let write = |page: &u64| unsafe { (*page as *mut u8).write_volatile(1) };
        let (going, ended) = mpsc::channel::<()>();
        let mover = thread::spawn(move || {
            while ended.try_recv() == Err(TryRecvError::Empty) {
                move_pages(&range);
            }
        });
        let mut written = Vec::new();
        for pages in pages.chunks(at_once) {
            pages.iter().for_each(write);
            // On one core, this is the mover's turn.
            thread::sleep(Duration::from_millis(1));
            tracker
                .take_written(Sought::Unprotected, pages[0]..pages[at_once - 1] + PAGE, &mut written)
                .unwrap();
        }
        drop(going);
        mover.join().unwrap();
        assert_eq!(written.len(), scans);

        let (mut log, mut silent) =
            (FaultLog::open(rustix::thread::gettid(), LARGE_RING).unwrap(), pages.clone());
        pages.iter().for_each(write);
        assert!(log.read(|address| silent.retain(|page| *page != address)).is_ok());
        assert_eq!(silent.len(), 0, "pages were written with no fault");
    }
}
