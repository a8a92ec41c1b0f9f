//! Linux's heuristic overcommit: a single request for more writable memory than the machine could ever have is refused.
//!
//! The memory limit is like a container's. Programs map far more than they touch, and run in a small container on a
//! large machine. So the bound is that of a machine with memory to spare, whichever host the program is on.

use std::ops::Range;

use abi::{Errno, GuestAddr, Protection};
use model::Sysctl;

use super::{Area, Mark};
use crate::call::{Call, require};

const SPARE_MEMORY: u64 = 64 << 30;

impl Call<'_> {
    /// The most that one request may commit.
    pub fn commit_limit(&self) -> u64 {
        self.host.machine().memory_limit.saturating_add(SPARE_MEMORY)
    }

    pub fn check_commit(&self, bytes: u64) -> Result<(), Errno> {
        require(bytes <= self.commit_limit() || self.kernel.sysctl(Sysctl::Overcommit) == 1, Errno::ENOMEM)
    }

    /// For a part that is to grow by so many bytes.
    pub fn check_commit_of_growth(&self, part: &Area, bytes: u64) -> Result<(), Errno> {
        let is_committed = part.protection.contains(Protection::WRITE) && self.reservable_bytes(part) > 0;
        self.check_commit(if is_committed { bytes } else { 0 })
    }

    /// For a range that is to become writable. As on Linux, each of its areas is a request of its own.
    pub fn check_commit_of_range(&self, range: &Range<GuestAddr>) -> Result<(), Errno> {
        self.check_commit(range.end - range.start).or_else(|_| {
            let parts = self.kernel.memory.parts(self.space, range);
            let mut new = parts.iter().filter(|part| !part.protection.contains(Protection::WRITE));
            new.try_for_each(|part| self.check_commit(self.reservable_bytes(part)))
        })
    }

    /// How much of a part counts while it is writable.
    fn reservable_bytes(&self, part: &Area) -> u64 {
        let exempt = self.kernel.memory.marks.within((self.space, Mark::Unreserved), &(part.start..part.end));
        if part.is_shared() { 0 } else { part.len() - exempt.iter().map(|it| it.end - it.start).sum::<u64>() }
    }
}
