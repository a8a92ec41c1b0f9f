//! userfaultfd: makes a host process fault on pages that are missing or write-protected.
//!
//! The faults arrive as SIGBUS, by the same road as system calls. Nobody reads the descriptor. With
//! [`Tracking::Logged`], the host resolves a write to a protected page by itself, and only remembers that there was one.

use std::io;
use std::ops::Range;
use std::os::fd::{AsRawFd, OwnedFd};

use crate::error::{Error, Result};
use crate::layout::PAGE;
use crate::tracking::Tracking;

/// For `userfaultfd(2)`, which needs no privilege with this flag.
pub(crate) const USER_MODE_ONLY: u64 = 1;

const API: libc::Ioctl = 0xc018_aa3f;
const REGISTER: libc::Ioctl = 0xc020_aa00;
const UNREGISTER: libc::Ioctl = 0x8010_aa01;
const COPY: libc::Ioctl = 0xc028_aa03;
const ZERO: libc::Ioctl = 0xc020_aa04;
const WRITE_PROTECT: libc::Ioctl = 0xc018_aa06;

const API_VERSION: u64 = 0xaa;
const FEATURE_MISSING_SHMEM: u64 = 1 << 5;
const FEATURE_SIGBUS: u64 = 1 << 7;
const FEATURE_PROTECT_SHMEM: u64 = 1 << 12;
const FEATURE_RESOLVE_WRITES: u64 = 1 << 15;
const REGISTER_MISSING: u64 = 1;
const REGISTER_PROTECT: u64 = 2;
const MODE_PROTECT: u64 = 1;
const COPY_PROTECTED: u64 = 2;
const COPY_DONT_WAKE: u64 = 1;
const MODE_DONT_WAKE: u64 = 2;

pub(crate) struct Userfault(OwnedFd);

impl Userfault {
    pub fn new(descriptor: OwnedFd, tracking: Tracking) -> Result<Self> {
        let userfault = Self(descriptor);
        let resolves = if tracking == Tracking::Logged { FEATURE_RESOLVE_WRITES } else { 0 };
        let features = FEATURE_MISSING_SHMEM | FEATURE_SIGBUS | FEATURE_PROTECT_SHMEM | resolves;
        match userfault.request(API, [API_VERSION, features, 0, 0, 0]) {
            Ok(()) => Ok(userfault),
            Err(_) => Err(Error::Lacks("write protection of shared memory by userfaultfd")),
        }
    }

    /// Lets pages be protected.
    pub fn register(&self, range: &Range<u64>, traps_holes: bool) -> io::Result<()> {
        let mode = REGISTER_PROTECT | if traps_holes { REGISTER_MISSING } else { 0 };
        self.request(REGISTER, [range.start, range.end - range.start, mode, 0, 0])
    }

    pub fn unregister(&self, range: &Range<u64>) -> io::Result<()> {
        self.request(UNREGISTER, [range.start, range.end - range.start, 0, 0, 0])
    }

    /// Lets pages be filled, and no more.
    pub fn register_for_filling(&self, range: &Range<u64>) -> io::Result<()> {
        self.request(REGISTER, [range.start, range.end - range.start, REGISTER_MISSING, 0, 0])
    }

    /// Maps the host's page of zeros, in a mapping of no file.
    pub fn fill_with_zeros(&self, range: &Range<u64>) -> io::Result<()> {
        self.request(ZERO, [range.start, range.end - range.start, COPY_DONT_WAKE, 0, 0])
    }

    /// Maps new pages. If the mapping is shared, they fill holes in its file.
    pub fn fill(&self, address: u64, bytes: &[u8], protected: bool) -> io::Result<()> {
        let mode = COPY_DONT_WAKE | if protected { COPY_PROTECTED } else { 0 };
        self.request(COPY, [address, bytes.as_ptr() as u64, bytes.len() as u64, mode, 0])
    }

    pub fn set_protected(&self, range: &Range<u64>, protected: bool) -> io::Result<()> {
        let mode = if protected { MODE_PROTECT } else { MODE_DONT_WAKE };
        across_mappings(range.clone(), &|part| {
            self.request(WRITE_PROTECT, [part.start, part.end - part.start, mode, 0, 0])
        })
    }

    fn request(&self, request: libc::Ioctl, mut words: [u64; 5]) -> io::Result<()> {
        // SAFETY: each of this module's requests takes at most five words. The addresses among them
        // belong to the host process, but for the bytes that `fill` has it read.
        match unsafe { libc::ioctl(self.0.as_raw_fd(), request, words.as_mut_ptr()) } {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        }
    }
}

/// Linux 6.1 refuses a range that is not within one of its mappings, so there it is halved until it is.
fn across_mappings(range: Range<u64>, request: &impl Fn(&Range<u64>) -> io::Result<()>) -> io::Result<()> {
    let middle = range.start + (range.end - range.start) / PAGE / 2 * PAGE;
    match request(&range) {
        Err(error) if error.kind() == io::ErrorKind::NotFound && middle > range.start => {
            [range.start..middle, middle..range.end]
                .into_iter()
                .try_for_each(|it| across_mappings(it, request))
        }
        outcome => outcome,
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use super::*;

    #[test]
    fn pages_in_two_mappings_are_protected_on_a_host_that_takes_one_at_a_time() {
        let (mappings, protected) = ([0..3 * PAGE, 3 * PAGE..10 * PAGE], RefCell::new(Vec::new()));
        let host = |part: &Range<u64>| {
            let mapping = mappings.iter().find(|it| it.start <= part.start && part.end <= it.end);
            mapping.ok_or(io::ErrorKind::NotFound)?;
            protected.borrow_mut().extend(part.start / PAGE..part.end / PAGE);
            Ok(())
        };
        across_mappings(PAGE..10 * PAGE, &host).unwrap();
        assert_eq!(protected.take(), Vec::from_iter(1..10));
        assert!(across_mappings(PAGE..11 * PAGE, &host).is_err());
    }
}
