//! A host process's mappings. They are only a cache of the program's memory map: any may be dropped.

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

#[derive(Clone, Debug)]
pub struct Mapping {
    pub range: Range<u64>,
    pub file: LentFile,
    pub offset: u64,
    pub access: Access,
    /// Whether holes in the file fault, and every page starts write-protected. Only for a memfd.
    pub is_tracked: bool,
}

impl Platform {
    pub fn lend(&mut self, file: BorrowedFd) -> Result<LentFile> {
        loop {
            let (ticket, _) = self.await_control(TEMPLATE)?.ok_or(Error::Killed)?;
            match self.listener.lend(ticket, file)? {
                Some(descriptor) => return Ok(LentFile(descriptor)),
                None => self.process_mut(TEMPLATE).control = Control::Due,
            }
        }
    }

    /// Mappings of the file stay.
    pub fn take_back(&mut self, file: LentFile) -> Result<()> {
        self.demand(TEMPLATE, "close a descriptor", libc::SYS_close, &[file.0 as u64]).map(drop)
    }

    /// Replaces whatever was in the range. The host may allow only 65,530 mappings in a process.
    pub fn map(&mut self, id: ProcessId, mapping: &Mapping) -> Result<()> {
        let Mapping { range, file, offset, access, is_tracked } = mapping;
        assert!(range.end <= abi::USER_TOP.0 && (*is_tracked || !access.write));
        let (start, length) = (range.start, range.end - range.start);
        let write = if access.write { libc::PROT_WRITE } else { 0 };
        let execute = if access.execute { libc::PROT_EXEC } else { 0 };
        let protection = (libc::PROT_READ | write | execute) as u64;

        // A running thread must not get at the pages before they are tracked.
        let in_two_steps = *is_tracked && self.process(id).is_running();
        let at_first = if in_two_steps { libc::PROT_NONE as u64 } else { protection };
        let flags = (libc::MAP_SHARED | libc::MAP_FIXED) as u64;
        self.demand(
            id,
            "map memory",
            libc::SYS_mmap,
            &[start, length, at_first, flags, file.0 as u64, *offset],
        )?;
        if *is_tracked {
            self.track(id, |userfault| {
                userfault.register(range)?;
                userfault.set_protected(range, true)
            })?;
        }
        if in_two_steps {
            self.demand(id, "make memory accessible", libc::SYS_mprotect, &[start, length, protection])?;
        }
        Ok(())
    }

    pub fn unmap(&mut self, id: ProcessId, range: Range<u64>) -> Result<()> {
        assert!(range.end <= abi::USER_TOP.0);
        self.demand(id, "unmap memory", libc::SYS_munmap, &[range.start, range.end - range.start]).map(drop)
    }

    /// The range must lie within one tracked mapping.
    pub fn set_write_protected(&mut self, id: ProcessId, range: Range<u64>, protected: bool) -> Result<()> {
        self.track(id, |userfault| userfault.set_protected(&range, protected))
    }

    fn track(&mut self, id: ProcessId, request: impl Fn(&Userfault) -> std::io::Result<()>) -> Result<()> {
        let process = self.process(id);
        let Some(userfault) = process.userfault.as_ref().filter(|_| !process.is_ended) else { return Ok(()) };
        let Err(cause) = request(userfault) else { return Ok(()) };
        // The process may have died unnoticed. If so, a host call finds that out, and why.
        match self.host_call(id, libc::SYS_sched_yield, &[])? {
            Some(_) => Err(cause).doing("track writes"),
            None => Ok(()),
        }
    }
}
