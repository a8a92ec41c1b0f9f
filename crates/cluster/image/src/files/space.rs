//! Which places in the page file are taken.
//!
//! Places are handed out from one *segment* after another, and only from those that are at least half free.
//! So a batch of pages is written in few runs, and the file is at most twice what it holds.

use std::ops::Range;

use crate::bitmap::Bitmap;

const SEGMENT: u64 = crate::GRANULE_PAGES;
/// Empty segments keep their room on the disk up to this many, or an eighth of those in use.
const SPARE_SEGMENTS: u64 = 32;

#[derive(Default)]
struct Segment {
    taken: Bitmap,
    count: u64,
    /// Whether it takes room on the disk.
    is_backed: bool,
}

#[derive(Default)]
pub struct Space {
    segments: Vec<Segment>,
    current: usize,
    taken: u64,
    /// Segments that are backed and empty.
    spare: u64,
}

impl Space {
    /// For a file that is there already.
    pub fn with_places(places: u64) -> Self {
        let spare = places.div_ceil(SEGMENT);
        let segments = (0..spare).map(|_| Segment { is_backed: true, ..Segment::default() }).collect();
        Self { segments, spare, ..Self::default() }
    }

    pub fn taken(&self) -> u64 {
        self.taken
    }

    pub fn allocate(&mut self) -> u64 {
        loop {
            if let Some(at) = self.segments.get(self.current).and_then(|segment| segment.taken.first_clear())
            {
                let place = self.current as u64 * SEGMENT + at as u64;
                self.claim(place);
                return place;
            }
            let roomy = self.segments.iter().position(|segment| segment.count <= SEGMENT / 2);
            self.current = roomy.unwrap_or(self.segments.len());
            self.segments.resize_with(self.segments.len().max(self.current + 1), Segment::default);
        }
    }

    /// Says whether the place is in the file, and was free.
    pub fn claim(&mut self, place: u64) -> bool {
        let at = (place % SEGMENT) as usize;
        let segment = self.segments.get_mut((place / SEGMENT) as usize);
        let Some(segment) = segment.filter(|segment| !segment.taken.get(at)) else { return false };
        self.spare -= u64::from(segment.count == 0 && segment.is_backed);
        segment.taken.set(at, true);
        (segment.count, segment.is_backed) = (segment.count + 1, true);
        self.taken += 1;
        true
    }

    pub fn free(&mut self, place: u64) {
        let segment = &mut self.segments[(place / SEGMENT) as usize];
        segment.taken.set((place % SEGMENT) as usize, false);
        segment.count -= 1;
        self.taken -= 1;
        self.spare += u64::from(segment.count == 0);
    }

    pub fn has_excess(&self) -> bool {
        self.spare > SPARE_SEGMENTS.max(self.taken / SEGMENT / 8)
    }

    /// Places whose room the caller is to give back, before it allocates any more.
    pub fn take_excess(&mut self) -> Option<Range<u64>> {
        let is_spare = |segment: &Segment| segment.count == 0 && segment.is_backed;
        let last = self.has_excess().then(|| self.segments.iter().rposition(is_spare))??;
        self.segments[last].is_backed = false;
        self.spare -= 1;
        Some(last as u64 * SEGMENT..(last as u64 + 1) * SEGMENT)
    }
}
