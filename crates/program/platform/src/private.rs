//! Private mappings. The host copies a page when it is first written, and only the process has that copy.

use std::io;
use std::ops::Range;

use rustix::process::Pid;

use crate::error::{Error, Result};
use crate::layout::PAGE;
use crate::memory::{Access, LentFile, Protected, length_of};
use crate::platform::{Platform, ProcessId};
use crate::tracking::Tracking;
use crate::userfault::Userfault;

/// A read that faults has the host map the file's pages in an aligned block of this size.
const FAULT_AROUND: u64 = 16 * PAGE;

/// If it can be written, writes are tracked.
#[derive(Clone, Debug)]
pub struct PrivateMapping {
    pub range: Range<u64>,
    /// A file and an offset in it. Without them it starts as zeros.
    pub source: Option<(LentFile, u64)>,
    /// Runs of pages that start with other bytes, by their addresses, in order.
    pub copies: Vec<(u64, Vec<u8>)>,
    pub access: Access,
    /// Whether most of its pages will be read. Once writes are tracked, each would be a fault of its own.
    pub is_read_ahead: bool,
    pub protected: Protected,
}

impl PrivateMapping {
    fn protect(&self, userfault: &Userfault) -> io::Result<()> {
        match self.protected {
            Protected::All => userfault.set_protected(&self.range, true),
            Protected::OnceTouched => Ok(()),
        }
    }
}

/// Reads a host process's memory.
pub struct Reader(Pid);

impl Reader {
    pub fn read(&self, ranges: &[Range<u64>], into: &mut [u8]) -> io::Result<()> {
        let ours = libc::iovec { iov_base: into.as_mut_ptr().cast(), iov_len: into.len() };
        let (pid, theirs) = (self.0.as_raw_pid(), Vec::from_iter(ranges.iter().map(vector)));
        // SAFETY: only `into` is written. The other addresses are the process's.
        let count = unsafe { libc::process_vm_readv(pid, &ours, 1, theirs.as_ptr(), theirs.len() as u64, 0) };
        whole(count, into.len())
    }
}

impl Platform {
    /// The range must be free. `is_running` says whether any of the process's threads may be.
    pub fn map_private(&mut self, id: ProcessId, mapping: &PrivateMapping, is_running: bool) -> Result<()> {
        let PrivateMapping { range, source, copies, access, .. } = mapping;
        let is_filled = self.needs_zeros(mapping) || !copies.is_empty();
        // A running thread must not read the pages before they are right, nor write them before they are tracked.
        let readable = Access { write: access.write && !is_running, ..*access };
        let at_first = if is_running && is_filled { libc::PROT_NONE as u64 } else { readable.protection() };
        let (kind, file, offset) = source.map_or((libc::MAP_ANONYMOUS, -1, 0), |(file, at)| (0, file.0, at));
        let flags = (kind | libc::MAP_PRIVATE | libc::MAP_FIXED | libc::MAP_NORESERVE) as u64;
        let arguments = [range.start, length_of(range)?, at_first, flags, file as u64, offset];
        self.demand(id, "map memory", libc::SYS_mmap, &arguments)?;

        self.fill_private(id, mapping)?;
        if is_filled && is_running {
            self.set_access(id, range, readable)?;
        }
        self.track_private(id, mapping)?;
        if readable == *access { Ok(()) } else { self.set_access(id, range, *access) }
    }

    /// Maps a range in which each page faults until it is [filled](Self::fill), in place of whatever was there.
    pub fn map_blank(
        &mut self,
        id: ProcessId,
        range: &Range<u64>,
        access: Access,
        is_running: bool,
    ) -> Result<()> {
        let at_first = if is_running { libc::PROT_NONE as u64 } else { access.protection() };
        let flags = (libc::MAP_ANONYMOUS | libc::MAP_PRIVATE | libc::MAP_FIXED | libc::MAP_NORESERVE) as u64;
        self.demand(
            id,
            "map memory",
            libc::SYS_mmap,
            &[range.start, length_of(range)?, at_first, flags, u64::MAX, 0],
        )?;
        self.track(id, |userfault| userfault.register(range, true))?;
        if is_running { self.set_access(id, range, access) } else { Ok(()) }
    }

    /// As `map_private`, where the process has just such a mapping already, and its pages have been discarded.
    /// None of its threads may be running, and writes must be [`Tracking::Logged`].
    pub fn renew_private(&mut self, id: ProcessId, mapping: &PrivateMapping) -> Result<()> {
        if !mapping.access.write {
            return self.fill_private(id, mapping);
        }
        // It is still registered.
        self.track(id, |userfault| {
            mapping.copies.iter().try_for_each(|(address, bytes)| userfault.fill(*address, bytes, false))?;
            mapping.protect(userfault)
        })
    }

    /// Before Linux 6.4, a page that is not there can't be protected.
    fn needs_zeros(&self, mapping: &PrivateMapping) -> bool {
        mapping.source.is_none() && mapping.access.write && self.tracking == Tracking::Trapped
    }

    fn fill_private(&mut self, id: ProcessId, mapping: &PrivateMapping) -> Result<()> {
        let (PrivateMapping { range, copies, .. }, needs_zeros) = (mapping, self.needs_zeros(mapping));
        if needs_zeros || !copies.is_empty() {
            self.track(id, |userfault| {
                userfault.register_for_filling(range)?;
                copies.iter().try_for_each(|(address, bytes)| userfault.fill(*address, bytes, false))?;
                gaps(range, copies)
                    .filter(|_| needs_zeros)
                    .try_for_each(|gap| userfault.fill_with_zeros(&gap))?;
                userfault.unregister(range)
            })?;
        }
        Ok(())
    }

    fn track_private(&mut self, id: ProcessId, mapping: &PrivateMapping) -> Result<()> {
        let PrivateMapping { range, source, copies, access, is_read_ahead, .. } = mapping;
        if source.is_some() && access.write && *is_read_ahead {
            self.read_ahead(id, gaps(range, copies))?;
        }
        if access.write {
            self.track(id, |userfault| {
                userfault.register(range, false).and_then(|()| mapping.protect(userfault))
            })?;
        }
        Ok(())
    }

    /// Enters the pages that some ranges' files have in the process's page tables, so that reading them is no fault.
    pub fn read_ahead(&mut self, id: ProcessId, ranges: impl IntoIterator<Item = Range<u64>>) -> Result<()> {
        let blocks = ranges.into_iter().flat_map(|Range { start, end }| {
            let later = ((start + 1).next_multiple_of(FAULT_AROUND)..end).step_by(FAULT_AROUND as usize);
            [start].into_iter().chain(later)
        });
        let bytes = Vec::from_iter(blocks.map(|address| address..address + 1));
        let mut batches = bytes.chunks(libc::UIO_MAXIOV as usize);
        batches.try_for_each(|bytes| self.read_memory(id, bytes, &mut vec![0; bytes.len()]))
    }

    /// Turns the pages of mappings that have no source back into zeros, which are not protected.
    pub fn discard(&mut self, id: ProcessId, range: &Range<u64>) -> Result<()> {
        let arguments = [range.start, length_of(range)?, libc::MADV_DONTNEED as u64];
        self.demand(id, "free memory", libc::SYS_madvise, &arguments).map(drop)
    }

    /// Frees the process's own pages in a range that may have gaps. Mappings with a source show that again.
    pub fn discard_any(&mut self, id: ProcessId, range: &Range<u64>) -> Result<()> {
        match self.discard(id, range) {
            // madvise(2) acts on what is mapped, and reports the gaps afterwards.
            Err(Error::Host { cause, .. }) if cause.raw_os_error() == Some(libc::ENOMEM) => Ok(()),
            outcome => outcome,
        }
    }

    /// Copies ranges that are mapped, one after another. The process may be running.
    pub fn read_memory(&mut self, id: ProcessId, ranges: &[Range<u64>], into: &mut [u8]) -> Result<()> {
        self.with_reader(id, |reader| reader.read(ranges, into))
    }

    /// As `read_memory`, for work that other threads share.
    pub fn with_reader<T>(
        &mut self,
        id: ProcessId,
        work: impl FnOnce(&Reader) -> io::Result<T>,
    ) -> Result<T> {
        let outcome = work(&Reader(self.process(id)?.pid));
        self.unless_dead(id, "read the program's memory", outcome)
    }

    /// The mapping must be writable. No fault log shows this write.
    pub fn write_memory(&mut self, id: ProcessId, address: u64, bytes: &[u8]) -> Result<()> {
        let ours = libc::iovec { iov_base: bytes.as_ptr().cast_mut().cast(), iov_len: bytes.len() };
        let (pid, theirs) =
            (self.process(id)?.pid.as_raw_pid(), vector(&(address..address + bytes.len() as u64)));
        // SAFETY: `bytes` is only read. The other addresses are the process's.
        let count = unsafe { libc::process_vm_writev(pid, &ours, 1, &theirs, 1, 0) };
        self.unless_dead(id, "write the program's memory", whole(count, bytes.len()))
    }
}

fn gaps(range: &Range<u64>, copies: &[(u64, Vec<u8>)]) -> impl Iterator<Item = Range<u64>> {
    let starts =
        [range.start].into_iter().chain(copies.iter().map(|(address, bytes)| address + bytes.len() as u64));
    let ends = copies.iter().map(|(address, _)| *address).chain([range.end]);
    starts.zip(ends).map(|(start, end)| start..end).filter(|gap| !gap.is_empty())
}

fn vector(range: &Range<u64>) -> libc::iovec {
    libc::iovec { iov_base: range.start as *mut _, iov_len: (range.end - range.start) as usize }
}

/// A transfer stops short if the host has no memory for a page, or has lost one.
fn whole(count: isize, wanted: usize) -> io::Result<()> {
    match usize::try_from(count) {
        Ok(count) if count == wanted => Ok(()),
        Ok(_) => Err(io::Error::from_raw_os_error(libc::EFAULT)),
        Err(_) => Err(io::Error::last_os_error()),
    }
}
