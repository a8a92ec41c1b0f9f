//! A host process's mappings. They are a cache of the program's memory map: any may be dropped, once its
//! drafts have been collected.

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

/// How we learn of writes to a mapping of a memfd. Either way, holes in the file fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tracking {
    /// Writes go to the file, and trap unless the page's protection has been lifted.
    Trapped,
    /// Writes go to drafts, which [`Platform::take_written`] finds.
    Drafted,
}

#[derive(Clone, Debug)]
pub struct Mapping {
    pub range: Range<u64>,
    pub file: LentFile,
    pub offset: u64,
    pub access: Access,
    pub tracking: Option<Tracking>,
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
        let Mapping { range, file, offset, access, tracking } = mapping;
        assert!(range.end <= abi::USER_TOP.0 && (tracking.is_some() || !access.write));
        let (start, length) = (range.start, range.end - range.start);
        let write = if access.write { libc::PROT_WRITE } else { 0 };
        let execute = if access.execute { libc::PROT_EXEC } else { 0 };
        let protection = (libc::PROT_READ | write | execute) as u64;

        // A running thread must not get at the pages before they are tracked.
        let in_two_steps = tracking.is_some() && self.process(id).is_running();
        let at_first = if in_two_steps { libc::PROT_NONE as u64 } else { protection };
        let sharing = if *tracking == Some(Tracking::Drafted) { libc::MAP_PRIVATE } else { libc::MAP_SHARED };
        let flags = (sharing | libc::MAP_FIXED | libc::MAP_NORESERVE) as u64;
        self.demand(
            id,
            "map memory",
            libc::SYS_mmap,
            &[start, length, at_first, flags, file.0 as u64, *offset],
        )?;
        if let Some(tracking) = *tracking {
            self.track(id, tracking, |userfault| {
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

    /// The range must lie within one mapping, which is tracked in that way.
    pub fn protect(&mut self, id: ProcessId, range: Range<u64>, tracking: Tracking) -> Result<()> {
        self.track(id, tracking, |userfault| userfault.set_protected(&range, true))
    }

    /// The range must lie within one mapping whose writes are trapped.
    pub fn unprotect(&mut self, id: ProcessId, range: Range<u64>) -> Result<()> {
        self.track(id, Tracking::Trapped, |userfault| userfault.set_protected(&range, false))
    }

    fn track(
        &mut self,
        id: ProcessId,
        tracking: Tracking,
        request: impl Fn(&Userfault) -> io::Result<()>,
    ) -> Result<()> {
        let process = self.process(id);
        let userfault = match tracking {
            Tracking::Trapped => process.userfault.as_ref(),
            Tracking::Drafted => process.drafting.as_ref().map(|drafting| &drafting.userfault),
        };
        let Some(userfault) = userfault.filter(|_| !process.is_ended) else { return Ok(()) };
        self.unless_dead(id, "track writes", request(userfault)).map(drop)
    }

    /// A request about a process may fail because that has died unnoticed. A host call finds that out, and why.
    pub(crate) fn unless_dead<T>(
        &mut self,
        id: ProcessId,
        action: &'static str,
        result: io::Result<T>,
    ) -> Result<Option<T>> {
        if result.is_err() && self.host_call(id, libc::SYS_sched_yield, &[])?.is_none() {
            return Ok(None);
        }
        result.map(Some).doing(action)
    }
}
