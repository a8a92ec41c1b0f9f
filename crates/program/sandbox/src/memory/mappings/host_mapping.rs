//! One mapping in a host process, and what it shows.

use std::ops::Range;

use abi::Protection;
use image::{GRANULE, Hold, Layout};
use kernel::Mapping;
use platform::{Access, Protected, Sought};
use serde::{Deserialize, Serialize};
use state::{ContentHash, ObjectId};

/// A page of an object, by its offset.
pub type PageName = (ObjectId, u64);

#[derive(Clone)]
pub struct HostMapping {
    pub range: Range<u64>,
    pub kind: Kind,
    pub is_writable: bool,
    /// A [wide](crate::memory::wide) one is recorded whole, and is protected only where it has been touched.
    pub is_wide: bool,
    /// Only those that have one can be cached for another space.
    pub origin: Option<Origin>,
    /// Keep the image's pages where the host has mapped them.
    _holds: [Option<Hold>; 2],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// The space's own object, whose offsets are the addresses. A write makes a private copy of its page.
    Private(ObjectId, Beneath),
    /// Live pages, from this offset on. If it traps holes, a page that the memfd lacks is brought by a fault.
    Live { object: ObjectId, offset: u64, traps_holes: bool },
    /// Part of a base file.
    Blob,
    /// One page of patched code, at this place in the memfd of live pages.
    Overlay(u64),
}

/// What a private mapping shows where its process has no copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Beneath {
    Image,
    Zeros,
    /// It is demand-filled: each page faults until it has been copied in.
    Nothing,
}

/// What the host has mapped. Every part of a mapping has the same. Footprints store it.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// Without one it is live pages, the image, or zeros.
    pub blob: Option<ContentHash>,
    /// An offset in the file less its address, wrapping. Zeros have none.
    pub shift: Option<u64>,
    pub is_executable: bool,
    /// If the file is that of live pages.
    #[serde(skip)]
    pub live: Option<LiveOrigin>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct LiveOrigin {
    pub traps_holes: bool,
}

impl Origin {
    pub fn in_blob(blob: ContentHash, area: &Mapping) -> Self {
        let shift = Some(area.offset.wrapping_sub(area.range.start.0));
        let is_executable = area.protection.contains(Protection::EXECUTE);
        Self { blob: Some(blob), shift, is_executable, live: None }
    }

    pub fn in_image(layout: &Layout, range: &Range<u64>, access: Access) -> Self {
        let shift = layout.offset.map(|offset| offset.wrapping_sub(range.start));
        Self { shift, is_executable: access.execute, ..Self::default() }
    }

    pub fn in_live(place: u64, range: &Range<u64>, access: Access, traps_holes: bool) -> Self {
        let (shift, live) = (Some(place.wrapping_sub(range.start)), Some(LiveOrigin { traps_holes }));
        Self { blob: None, shift, is_executable: access.execute, live }
    }

    pub fn is_private(self) -> bool {
        self.blob.is_none() && self.live.is_none()
    }
}

impl HostMapping {
    pub fn new(range: Range<u64>, kind: Kind, is_writable: bool) -> Self {
        Self { range, kind, is_writable, is_wide: false, origin: None, _holds: [None, None] }
    }

    pub fn of_blob(range: Range<u64>, origin: Origin) -> Self {
        Self { origin: Some(origin), ..Self::new(range, Kind::Blob, false) }
    }

    pub fn of_layout(object: ObjectId, range: Range<u64>, layout: Layout, access: Access) -> Self {
        let origin = Some(Origin::in_image(&layout, &range, access));
        let kind = Kind::Private(object, layout.offset.map_or(Beneath::Zeros, |_| Beneath::Image));
        debug_assert_eq!(layout.offset.is_some(), layout.pin.is_some() != layout.lease.is_some());
        Self {
            origin,
            _holds: [layout.pin.or(layout.lease), layout.tally],
            ..Self::new(range, kind, access.write)
        }
    }

    /// For live pages that start at this place in their memfd.
    pub fn of_live(
        range: Range<u64>,
        (object, offset): PageName,
        place: u64,
        access: Access,
        traps_holes: bool,
    ) -> Self {
        let origin = Origin::in_live(place, &range, access, traps_holes);
        Self {
            origin: Some(origin),
            ..Self::new(range, Kind::Live { object, offset, traps_holes }, access.write)
        }
    }

    pub fn widened(self) -> Self {
        Self { is_wide: true, ..self }
    }

    pub fn protected(&self) -> Protected {
        if self.is_wide { Protected::OnceTouched } else { Protected::All }
    }

    /// What a scan must look for there.
    pub fn sought(&self) -> Sought {
        match (self.is_wide, self.is_private()) {
            (false, _) => Sought::Unprotected,
            (true, true) => Sought::Copied,
            (true, false) => Sought::Touched,
        }
    }

    pub fn is_private(&self) -> bool {
        matches!(self.kind, Kind::Private(..))
    }

    pub fn is_private_and_writable(&self) -> bool {
        self.is_private() && self.is_writable
    }

    pub fn is_demand_filled(&self) -> bool {
        matches!(self.kind, Kind::Private(_, Beneath::Nothing))
    }

    pub fn is_code(&self) -> bool {
        matches!(self.kind, Kind::Blob | Kind::Overlay(_))
    }

    pub fn traps_holes(&self) -> bool {
        matches!(self.kind, Kind::Live { traps_holes: true, .. })
    }

    pub fn first_live_page(&self) -> Option<PageName> {
        if let Kind::Live { object, offset, .. } = self.kind { Some((object, offset)) } else { None }
    }

    /// The bytes of an object that it shows live.
    pub fn live_bytes(&self) -> Option<(ObjectId, Range<u64>)> {
        self.first_live_page().map(|(object, at)| (object, at..at + (self.range.end - self.range.start)))
    }

    pub fn overlay(&self) -> Option<u64> {
        if let Kind::Overlay(place) = self.kind { Some(place) } else { None }
    }

    /// The page that a write at an address would change.
    pub fn writable_page(&self, address: u64) -> Option<PageName> {
        match self.kind {
            Kind::Private(object, _) if self.is_writable => Some((object, address)),
            Kind::Live { object, offset, .. } if self.is_writable => {
                Some((object, offset + (address - self.range.start)))
            }
            _ => None,
        }
    }

    /// Cuts one that shows a run of an object's granules into a part for each, unless it is wide.
    pub fn by_granule(&self) -> impl Iterator<Item = Self> {
        let Range { start, end } = self.range;
        let first = match self.kind {
            _ if self.is_wide => end,
            Kind::Private(..) => start + GRANULE - start % GRANULE,
            Kind::Live { offset, .. } => start + GRANULE - offset % GRANULE,
            Kind::Blob | Kind::Overlay(_) => end,
        };
        let starts = std::iter::once(start).chain((first..end).step_by(GRANULE as usize));
        let ends = (first..end).step_by(GRANULE as usize).chain([end]);
        starts.zip(ends).map(|(start, end)| self.part(start..end))
    }

    /// What it has of the granule that an address shows.
    pub fn granule_at(&self, address: u64) -> Self {
        let offset =
            self.first_live_page().map_or(address, |(_, first)| first + (address - self.range.start));
        self.part(address.saturating_sub(offset % GRANULE)..address + GRANULE - offset % GRANULE)
    }

    /// What it has of a range that overlaps it.
    pub fn part(&self, range: Range<u64>) -> Self {
        let mut part = Self { range: intersection(&self.range, &range), ..self.clone() };
        if let Kind::Live { offset, .. } = &mut part.kind {
            *offset += part.range.start - self.range.start;
        }
        part
    }
}

pub fn intersection(one: &Range<u64>, other: &Range<u64>) -> Range<u64> {
    one.start.max(other.start)..one.end.min(other.end)
}

/// The ranges that some mappings, in order, cover without a gap.
pub fn runs_of(mappings: &[HostMapping]) -> impl Iterator<Item = Range<u64>> {
    let runs = mappings.chunk_by(|mapping, next| mapping.range.end == next.range.start);
    runs.map(|run| run[0].range.start..run[run.len() - 1].range.end)
}
