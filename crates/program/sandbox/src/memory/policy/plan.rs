//! What the policy is asked, and what it answers. A plan only says how much to do: the mechanism does no more of it
//! than is possible, so each field may have any value that its comment allows.

use std::ops::Range;

use image::{GRANULE, PAGE};
use kernel::SpaceId;
use platform::Access;
use state::ObjectId;

use super::Stats;
use crate::memory::live::granule_start;
use crate::memory::mappings::intersection;

/// An access to an object that the kernel allows, and the host didn't.
#[derive(Clone, Debug)]
pub struct Fault {
    pub space: SpaceId,
    pub page: u64,
    pub is_write: bool,
    /// The addresses around it that have the same object and access.
    pub area: Range<u64>,
    pub access: Access,
    pub object: ObjectId,
    /// That of the page.
    pub offset: u64,
    /// Whether other threads may be running in the space.
    pub has_company: bool,
}

impl Fault {
    pub fn is_in_own_memory(&self) -> bool {
        self.object == self.space.object()
    }

    /// For an address in the area.
    pub fn offset_of(&self, address: u64) -> u64 {
        self.offset + address - self.page
    }

    /// The addresses in the area that show the same aligned block of the object as the page does.
    pub fn block(&self, size: u64) -> Range<u64> {
        let into_block = self.offset % size;
        intersection(&self.area, &(self.page.saturating_sub(into_block)..self.page + size - into_block))
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum Plan {
    Private(PrivatePlan),
    Live(LivePlan),
}

/// Map the image privately.
#[derive(Clone, Debug, PartialEq)]
pub struct PrivatePlan {
    /// Granules in a block of this size share one host mapping, as far as they follow each other in the image.
    /// A multiple of a granule.
    pub run: u64,
    /// As `run`, for a wide mapping, if some of those granules are a relative's. Zero for none.
    pub wide: u64,
    /// Whether to map sparse pages where they lie, with their holes, and not copy them.
    pub maps_sparse_slots: bool,
    /// What shared copies may take in all, if this fault makes one.
    pub shared_copies: u64,
    /// If the granule needs so many pages copied or more, only the page is, into a demand-filled mapping.
    pub too_many_copies: usize,
    /// Whether to fill the page tables, if the pages are a relative's.
    pub populates: bool,
    /// Where writes trap, a write lifts the protection of these pages. The fault's own is among them.
    pub unprotect: Range<u64>,
}

/// Map live pages.
#[derive(Clone, Debug, PartialEq)]
pub struct LivePlan {
    /// So many granules of the space's own memory become live, from the fault's on, as far as they are unused.
    pub new_granules: u64,
    /// As for private mappings, of granules that lack no page.
    pub run: u64,
    /// Whether granules of an object that is not the space's own are to lie in order.
    pub takes_a_stretch: bool,
    /// As `run`, for a wide mapping of those that do. Zero for none.
    pub wide: u64,
    /// The pages to bring from the image, by their addresses. The fault's own is among them.
    /// Where writes trap, a write also lifts their protection.
    pub fill: Range<u64>,
    /// For a file: also the pages in a block of this size that one read of the disk gives. A multiple of a page.
    pub file_block: u64,
    /// For a shared heap: also so many whole granules, wherever they lie.
    pub bulk_granules: usize,
}

impl Plan {
    /// Own memory is mapped privately unless its granule is live, or is unused and becomes so. All else is live.
    pub fn is_legal(&self, fault: &Fault, stats: &Stats) -> bool {
        let has_the_page = |pages: &Range<u64>| {
            pages.contains(&fault.page) && (pages.start | pages.end).is_multiple_of(PAGE)
        };
        let is_in_units = |size: u64, unit| size > 0 && size.is_multiple_of(unit);
        match self {
            Self::Private(plan) => {
                !stats.must_be_live(fault)
                    && is_in_units(plan.run, GRANULE)
                    && plan.wide.is_multiple_of(GRANULE)
                    && has_the_page(&plan.unprotect)
            }
            Self::Live(plan) => {
                let may_be_live = match plan.new_granules {
                    0 => stats.must_be_live(fault),
                    _ => fault.is_in_own_memory() && stats.is_unused(fault.space, granule_start(fault.page)),
                };
                may_be_live
                    && is_in_units(plan.run, GRANULE)
                    && plan.wide.is_multiple_of(GRANULE)
                    && is_in_units(plan.file_block, PAGE)
                    && has_the_page(&plan.fill)
            }
        }
    }
}

/// What came of a plan.
#[derive(Default)]
pub struct Outcome {
    /// The private mapping that was made at the page: a wide one, or else within its granule.
    pub mapped: Option<Range<u64>>,
    /// How many pages were copied into that. A new shared copy counts as a granule's.
    pub copied_pages: usize,
    /// The plan's `fill` or `unprotect`, if that was used.
    pub read_ahead: Option<Range<u64>>,
    /// Whether it took a fault to bring just one page of a shared heap.
    pub was_cold: bool,
}

/// For a cached private mapping that a space could take over.
pub struct ReusePlan {
    /// The space may never touch it. So if it needs this many pages copied or more, it is unmapped.
    pub too_many_copies: usize,
    /// As for a fault.
    pub populates: bool,
}
