//! Finding and reaching *drafts*: a host process's own copies of the pages that it has written.
//!
//! The host makes a draft at the first write to a private mapping, and marks it as written at the first
//! write after each scan, both without our help. A scan costs by address range, so we scan only around
//! the *suspects*: the pages that a carrier has faulted on, or that we have written.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;

use abi::USER_TOP;
use linux_raw_sys::general::{PAGE_IS_WRITTEN, PM_SCAN_WP_MATCHING, page_region, pm_scan_arg};
use rustc_hash::{FxBuildHasher, FxHashSet};
use rustix::process::Pid;

use crate::carriers::CarrierId;
use crate::error::{Doing, Result};
use crate::layout::{PAGE, STUB};
use crate::platform::{Platform, ProcessId};
use crate::userfault::Userfault;

const PAGEMAP_SCAN: libc::Ioctl = 0xc060_6610;
/// Scanning across a gap of this size costs about as much as starting another scan.
const WIDEST_GAP: u64 = 256 * PAGE;
const USUAL_SUSPECTS: usize = 64;

/// What a process needs in order to have drafts.
pub(crate) struct Drafting {
    pub userfault: Userfault,
    pagemap: File,
    /// Nothing while the process has neither run nor been written to.
    suspects: Option<Suspects>,
}

pub(crate) struct Suspects {
    /// Each counts once, or a program that keeps writing the same pages would seem to fill an epoch.
    pages: FxHashSet<u64>,
    /// How many more there are, whose addresses were lost.
    unknown: u64,
}

impl Drafting {
    pub fn new(process: Pid, userfault: Userfault) -> Result<Self> {
        let pagemap = open_pagemap(process).doing("open a page map")?;
        Ok(Self { userfault, pagemap, suspects: None })
    }
}

impl Suspects {
    fn count(&self) -> u64 {
        self.pages.len() as u64 + self.unknown
    }

    fn add(&mut self, address: u64) {
        let page = address - address % PAGE;
        if page < USER_TOP.0 {
            self.pages.insert(page);
        }
    }

    /// Ranges that together hold every suspect, and as far as possible none of the `open` pages.
    fn ranges_around(&self, open: &[u64]) -> Vec<Range<u64>> {
        if self.unknown > 0 {
            return std::iter::once(0..USER_TOP.0).collect();
        }
        let open_below = |page: &u64| open.partition_point(|open| open < page);
        let is_close =
            |page: &u64, next: &u64| next - page <= WIDEST_GAP && open_below(page) == open_below(next);
        let mut pages =
            Vec::from_iter(self.pages.iter().copied().filter(|page| open.binary_search(page).is_err()));
        pages.sort_unstable();
        let clusters = pages.chunk_by(is_close).map(|pages| pages[0]..pages[pages.len() - 1] + PAGE);
        clusters.collect()
    }
}

/// Whether this host lets us scan a process and reach its memory. That takes Linux 6.7, and privileges.
pub(crate) fn can_reach(process: Pid) -> bool {
    let scans = open_pagemap(process).and_then(|pagemap| scan(&pagemap, 0..PAGE, &mut Vec::new()));
    scans.is_ok() && read(process, std::slice::from_ref(&(STUB..STUB + 1)), &mut [0]).is_ok()
}

impl Platform {
    /// Whether mappings can be [`Tracking::Drafted`](crate::Tracking::Drafted).
    pub fn can_draft(&self) -> bool {
        self.proof_of_logging.is_some()
    }

    /// At most how many drafts are newly written, as of each carrier's last stop or glance.
    pub fn suspects(&self) -> u64 {
        self.suspects
    }

    /// A process that has run, or been written to, since [`Platform::take_written`] last cleared it.
    pub fn suspected_process(&self) -> Option<ProcessId> {
        self.suspected.last().copied()
    }

    /// Brings [`Platform::suspects`] up to date with a carrier, which may be running.
    pub fn glance_at(&mut self, id: CarrierId) {
        let Some(mut log) = self.carrier_mut(id).fault_log.take() else { return };
        self.add_suspects(id.process, |suspects| {
            if let Err(overrun) = log.read(|address| suspects.add(address)) {
                suspects.unknown += overrun.faults.max(1);
            }
        });
        self.carrier_mut(id).fault_log = Some(log);
    }

    /// The pages that may have been written since they were last taken, in no order.
    pub fn suspects_in(&self, id: ProcessId) -> impl Iterator<Item = &u64> {
        let suspects = self.process(id).drafting.as_ref().and_then(|drafting| drafting.suspects.as_ref());
        suspects.into_iter().flat_map(|suspects| &suspects.pages)
    }

    /// The drafts that were written since they were last taken, in order. The process must be halted.
    /// The `open` pages, which are in order too, may be left out and unwatched: the caller answers for them.
    pub fn take_written(&mut self, id: ProcessId, open: &[u64]) -> Result<Vec<Range<u64>>> {
        let Some(suspects) = self.acquit(id) else { return Ok(Vec::new()) };
        self.take_written_in(id, &suspects.ranges_around(open))
    }

    /// As `take_written`, within some ranges.
    pub fn take_written_in(&mut self, id: ProcessId, ranges: &[Range<u64>]) -> Result<Vec<Range<u64>>> {
        let (process, mut written) = (self.process(id), Vec::new());
        assert!(!process.is_running() || process.is_ended);
        let Some(drafting) = process.drafting.as_ref().filter(|_| !ranges.is_empty()) else {
            return Ok(written);
        };
        let mut scanned = ranges.iter().try_for_each(|it| scan(&drafting.pagemap, it.clone(), &mut written));
        // A process that has died scans as clean. If anything was written, reading it will tell.
        if written.is_empty() {
            let alive = || read(process.pid, std::slice::from_ref(&(STUB..STUB + 1)), &mut [0]).map(drop);
            scanned = scanned.and_then(|()| alive());
        }
        Ok(self.unless_dead(id, "scan for written pages", scanned)?.map_or_else(Vec::new, |()| written))
    }

    /// The pages in a range that have drafts, whether or not they are marked as written.
    pub fn drafts_in(&mut self, id: ProcessId, range: Range<u64>) -> Result<Vec<u64>> {
        const PRESENT: u64 = 1 << 63;
        const OF_FILE: u64 = 1 << 61;
        let Some(drafting) = &self.process(id).drafting else { return Ok(Vec::new()) };
        let mut entries = vec![[0; 8]; ((range.end - range.start) / PAGE) as usize];
        let read = drafting.pagemap.read_at(entries.as_flattened_mut(), range.start / PAGE * 8);
        self.unless_dead(id, "read a page map", read)?;
        let pages = range.step_by(PAGE as usize).zip(entries.into_iter().map(u64::from_ne_bytes));
        Ok(pages.filter(|(_, entry)| entry & (PRESENT | OF_FILE) == PRESENT).map(|(page, _)| page).collect())
    }

    /// Fills `into` from the ranges, and says whether it could: not if it meets a hole in the file.
    /// Gives nothing if the process has been wrecked.
    pub fn read_memory(
        &mut self,
        id: ProcessId,
        ranges: &[Range<u64>],
        into: &mut [u8],
    ) -> Result<Option<bool>> {
        self.transfer(id, into.len(), |process| read(process, ranges, into))
    }

    /// Writes to drafts, making them if need be. Answers as `read_memory` does.
    pub fn write_memory(&mut self, id: ProcessId, address: u64, bytes: &[u8]) -> Result<Option<bool>> {
        let range = address..address + bytes.len() as u64;
        let pages = (range.start - range.start % PAGE..range.end).step_by(PAGE as usize);
        self.add_suspects(id, |suspects| pages.for_each(|page| suspects.add(page)));
        self.transfer(id, bytes.len(), |process| {
            let ours = libc::iovec { iov_base: bytes.as_ptr().cast_mut().cast(), iov_len: bytes.len() };
            // SAFETY: of our memory, the call only reads `bytes`.
            count(unsafe { libc::process_vm_writev(process.as_raw_pid(), &ours, 1, &theirs(&range), 1, 0) })
        })
    }

    /// Throws drafts away, so that the file shows again. The range must lie within one mapping.
    pub fn discard_drafts(&mut self, id: ProcessId, range: Range<u64>) -> Result<()> {
        let arguments = [range.start, range.end - range.start, libc::MADV_DONTNEED as u64];
        self.demand(id, "discard pages", libc::SYS_madvise, &arguments).map(drop)
    }

    /// Clears a process of suspicion.
    pub(crate) fn acquit(&mut self, id: ProcessId) -> Option<Suspects> {
        let suspects = self.process_mut(id).drafting.as_mut()?.suspects.take()?;
        self.suspected.retain(|&suspected| suspected != id);
        self.suspects -= suspects.count();
        Some(suspects)
    }

    fn add_suspects(&mut self, id: ProcessId, add: impl FnOnce(&mut Suspects)) {
        let process = self.processes[id.0].as_mut().filter(|process| !process.is_ended);
        let Some(drafting) = process.and_then(|process| process.drafting.as_mut()) else { return };
        let suspects = drafting.suspects.get_or_insert_with(|| {
            self.suspected.push(id);
            Suspects { pages: FxHashSet::with_capacity_and_hasher(USUAL_SUSPECTS, FxBuildHasher), unknown: 0 }
        });
        let before = suspects.count();
        add(suspects);
        self.suspects += suspects.count() - before;
    }

    fn transfer(
        &mut self,
        id: ProcessId,
        length: usize,
        call: impl FnOnce(Pid) -> io::Result<usize>,
    ) -> Result<Option<bool>> {
        // Once it has been reaped, its number may be another's.
        if self.process(id).is_ended {
            return Ok(None);
        }
        match call(self.process(id).pid) {
            Err(error) if error.raw_os_error() == Some(libc::EFAULT) => Ok(Some(false)),
            result => self.unless_dead(id, "reach the program's memory", result.map(|done| done == length)),
        }
    }
}

fn open_pagemap(process: Pid) -> io::Result<File> {
    File::open(format!("/proc/{}/pagemap", process.as_raw_pid()))
}

/// Appends the written pages in a range, and has the host watch them again.
fn scan(pagemap: &File, mut range: Range<u64>, written: &mut Vec<Range<u64>>) -> io::Result<()> {
    let mut regions = [page_region { start: 0, end: 0, categories: 0 }; 32];
    while !range.is_empty() {
        // The host has a much faster way for exactly this request.
        let mut request = pm_scan_arg {
            size: size_of::<pm_scan_arg>() as u64,
            flags: PM_SCAN_WP_MATCHING.into(),
            start: range.start,
            end: range.end,
            walk_end: 0,
            vec: regions.as_mut_ptr() as u64,
            vec_len: regions.len() as u64,
            max_pages: 0,
            category_inverted: 0,
            category_mask: PAGE_IS_WRITTEN.into(),
            category_anyof_mask: 0,
            return_mask: PAGE_IS_WRITTEN.into(),
        };
        // SAFETY: this request takes a `pm_scan_arg`, and fills at most `vec_len` regions.
        let found = count(unsafe { libc::ioctl(pagemap.as_raw_fd(), PAGEMAP_SCAN, &mut request) } as isize)?;
        written.extend(regions[..found].iter().map(|region| region.start..region.end));
        range.start = if found < regions.len() { range.end } else { request.walk_end };
    }
    Ok(())
}

fn read(process: Pid, ranges: &[Range<u64>], into: &mut [u8]) -> io::Result<usize> {
    let ours = libc::iovec { iov_base: into.as_mut_ptr().cast(), iov_len: into.len() };
    let all: smallvec::SmallVec<[_; 32]> = ranges.iter().map(theirs).collect();
    // SAFETY: of our memory, the call only writes `into`.
    count(unsafe {
        libc::process_vm_readv(process.as_raw_pid(), &ours, 1, all.as_ptr(), all.len() as u64, 0)
    })
}

fn theirs(range: &Range<u64>) -> libc::iovec {
    libc::iovec { iov_base: range.start as *mut _, iov_len: (range.end - range.start) as usize }
}

fn count(result: isize) -> io::Result<usize> {
    usize::try_from(result).map_err(|_| io::Error::last_os_error())
}
