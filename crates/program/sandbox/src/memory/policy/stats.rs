//! What the policy may see of memory. Each figure is worked out when it is asked for, since most plans need few.

use image::{GRANULE, Image};
use kernel::SpaceId;
use platform::Tracking;

use super::Fault;
use crate::memory::accounting::Accounting;
use crate::memory::live::Live;
use crate::memory::mappings::{HostMapping, Mappings};

pub struct Stats<'a> {
    pub image: &'a Image,
    pub live: &'a Live,
    pub mappings: &'a Mappings,
    pub accounting: &'a Accounting,
    pub tracking: Tracking,
}

impl Stats<'_> {
    pub fn must_be_live(&self, fault: &Fault) -> bool {
        !fault.is_in_own_memory() || self.live.get(fault.object, fault.offset).is_some()
    }

    /// For a granule of a space's own memory.
    pub fn may_become_live(&self, space: SpaceId, start: u64) -> bool {
        self.tracking == Tracking::Logged
            && self.image.contains(space.object())
            && !self.image.is_file(space.object())
            && self.live.get(space.object(), start).is_none()
    }

    /// Whether it may, and has nothing to be moved.
    pub fn is_unused(&self, space: SpaceId, start: u64) -> bool {
        self.may_become_live(space, start)
            && self.image.count_pages(space.object(), start) == 0
            && !self.mappings.overlapping(space, &(start..start + GRANULE)).any(HostMapping::is_private)
    }

    /// Memory that processes may share, and that is no file.
    pub fn is_shared_heap(&self, fault: &Fault) -> bool {
        !fault.is_in_own_memory() && !self.image.is_file(fault.object)
    }

    /// What private and shared copies take that the image doesn't count.
    pub fn copied_bytes(&self) -> u64 {
        self.accounting.uncharged() + self.image.assembled_bytes()
    }
}
