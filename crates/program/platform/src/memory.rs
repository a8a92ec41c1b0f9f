//! A host process's mappings, which are a cache of the program's memory map. See also `private`.

use std::io;
use std::ops::Range;
use std::os::fd::BorrowedFd;

use crate::error::{Doing, Error, Result};
use crate::platform::{Control, Platform, ProcessId, TEMPLATE};
use crate::userfault::Userfault;

/// A descriptor in the table that the host processes share. The program can make no call that uses it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LentFile(pub(crate) i32);

/// What the program may do with a mapping, besides reading it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Access {
    pub write: bool,
    pub execute: bool,
}

/// Part of a file, shared. If it can be written, writes are tracked.
#[derive(Clone, Debug)]
pub struct Mapping {
    pub range: Range<u64>,
    pub file: LentFile,
    pub offset: u64,
    pub access: Access,
    /// Whether touching a hole in the file is a fault. Otherwise the host fills it with zeros.
    pub traps_holes: bool,
    pub protected: Protected,
}

/// Which pages of a new mapping are write-protected.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Protected {
    /// That takes 2 ms and 2 MB of page tables for each GB.
    All,
    /// None, so the first touch of a page is only a logged fault. Writes must be
    /// [`Logged`](crate::Tracking::Logged), and scans must not seek [`Unprotected`](crate::Sought::Unprotected) pages.
    OnceTouched,
}

impl Access {
    pub(crate) fn protection(self) -> u64 {
        let write = if self.write { libc::PROT_WRITE } else { 0 };
        let execute = if self.execute { libc::PROT_EXEC } else { 0 };
        (libc::PROT_READ | write | execute) as u64
    }
}

impl Platform {
    pub fn lend(&mut self, file: BorrowedFd) -> Result<LentFile> {
        loop {
            self.rouse(TEMPLATE)?;
            let (ticket, _) = self.await_control(TEMPLATE)?;
            match self.listener.lend(ticket, file)? {
                Some(descriptor) => return Ok(LentFile(descriptor)),
                None => self.process_mut(TEMPLATE)?.control = Control::Due,
            }
        }
    }

    /// Mappings of the file stay.
    pub fn take_back(&mut self, file: LentFile) -> Result<()> {
        self.demand(TEMPLATE, "close a descriptor", libc::SYS_close, &[file.0 as u64]).map(drop)
    }

    /// Replaces whatever was in the range. The host may allow only 65,530 mappings in a process.
    /// `is_running` says whether any of its threads may be.
    pub fn map(&mut self, id: ProcessId, mapping: &Mapping, is_running: bool) -> Result<()> {
        let Mapping { range, file, offset, access, traps_holes, protected } = mapping;
        let (start, length, protection) = (range.start, length_of(range)?, access.protection());

        // A running thread must not get at the pages before they are tracked.
        let is_tracked = access.write || *traps_holes;
        let in_two_steps = is_tracked && is_running;
        let at_first = if in_two_steps { libc::PROT_NONE as u64 } else { protection };
        let flags = (libc::MAP_SHARED | libc::MAP_FIXED | libc::MAP_NORESERVE) as u64;
        self.demand(
            id,
            "map memory",
            libc::SYS_mmap,
            &[start, length, at_first, flags, file.0 as u64, *offset],
        )?;
        if is_tracked {
            self.track(id, |userfault| {
                userfault.register(range, *traps_holes)?;
                let protects = access.write && *protected == Protected::All;
                if protects { userfault.set_protected(range, true) } else { Ok(()) }
            })?;
        }
        if in_two_steps { self.set_access(id, range, *access) } else { Ok(()) }
    }

    /// All of the range must be mapped.
    pub fn set_access(&mut self, id: ProcessId, range: &Range<u64>, access: Access) -> Result<()> {
        let arguments = [range.start, length_of(range)?, access.protection()];
        self.demand(id, "change the access to memory", libc::SYS_mprotect, &arguments).map(drop)
    }

    pub fn unmap(&mut self, id: ProcessId, range: Range<u64>) -> Result<()> {
        self.demand(id, "unmap memory", libc::SYS_munmap, &[range.start, length_of(&range)?]).map(drop)
    }

    /// The range must lie within one mapping that is writable.
    pub fn set_protected(&mut self, id: ProcessId, range: Range<u64>, protected: bool) -> Result<()> {
        self.track(id, |userfault| userfault.set_protected(&range, protected))
    }

    /// Puts pages in holes of a mapping that traps them, in one step. The process will not fault on reading them.
    pub fn fill(&mut self, id: ProcessId, address: u64, bytes: &[u8], protected: bool) -> Result<()> {
        self.track(id, |userfault| userfault.fill(address, bytes, protected))
    }

    pub(crate) fn track(
        &mut self,
        id: ProcessId,
        request: impl Fn(&Userfault) -> io::Result<()>,
    ) -> Result<()> {
        let result = request(&self.tracker(id)?.userfault);
        self.unless_dead(id, "track writes", result)
    }

    /// A request about a process may fail because that has died unnoticed. A host call finds that out, and why.
    pub(crate) fn unless_dead<T>(
        &mut self,
        id: ProcessId,
        action: &'static str,
        result: io::Result<T>,
    ) -> Result<T> {
        if result.is_err() {
            self.demand(id, action, libc::SYS_sched_yield, &[])?;
        }
        result.doing(action)
    }
}

pub(crate) fn length_of(range: &Range<u64>) -> Result<u64> {
    let is_the_programs = range.start < range.end && range.end <= abi::USER_TOP.0;
    is_the_programs
        .then(|| range.end - range.start)
        .ok_or(Error::Corrupt("it named addresses that are not its own"))
}
