//! What each address space has mapped, for backups to map [beforehand](super::warm).
//!
//! The primary keeps a *footprint* of each lasting space in the image, so it reaches whoever might go on from there. It is
//! only advice. One that is old, garbled or made up costs time, since every mapping is checked as it is taken over.

use std::ops::Range;
use std::time::{Duration, Instant};

use abi::USER_TOP;
use image::{GRANULE, Image, OBJECT_LIMIT, PAGE};
use kernel::SpaceId;
use platform::Access;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use state::{Kind, RecordKey, RecordSink, RecordSource};

use super::live::granule_start;
use super::mappings::{self, CachedMapping, Origin, PageName};
use super::stretches::STRETCH;
use super::{EVERYWHERE, Memory};

const KIND: Kind = Kind(135);
/// Enough for a heap of 16 GiB.
const MOST_MAPPINGS: usize = 8192;
const MOST_WIDE: usize = 64;
const MOST_CARRIERS: usize = 8;
const MOST_PATCHED: usize = 512;
const BETWEEN_SURVEYS: Duration = Duration::from_millis(500);
/// A survey of many spaces is that much rarer.
const FOR_EACH_SPACE: Duration = Duration::from_millis(1);
/// A process that has slept for so long is not worth the backups' memory.
const IDLE: Duration = Duration::from_secs(60);
/// A cut stops at the space that takes it past this many.
const MAPPINGS_AT_A_CUT: usize = 512;
/// The clock is read for only one cut in so many.
const CUTS_BETWEEN_LOOKS: u64 = 8;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Footprint {
    pub(super) carriers: usize,
    /// In order. As stored, private ones that meet where a granule ends are joined, and have no place in any file.
    pub(super) mappings: Vec<CachedMapping>,
    /// The pages that have overlays, in order.
    pub(super) patched: Vec<u64>,
    /// In order. These are stored after the rest, where a build that knows none doesn't look. Once it is loaded, the
    /// private ones are among `mappings`.
    #[serde(skip)]
    pub(super) wide: Vec<Wide>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Wide {
    pub range: Range<u64>,
    /// The first, unless it is private.
    pub live_page: Option<PageName>,
    pub is_writable: bool,
    pub is_executable: bool,
}

impl Wide {
    pub fn access(&self) -> Access {
        Access { write: self.is_writable, execute: self.is_executable }
    }

    /// Cuts a private one into the runs that this image has there.
    fn place(&self, image: &Image, space: SpaceId) -> Vec<CachedMapping> {
        let (mut runs, mut start) = (Vec::new(), granule_start(self.range.start));
        while start < self.range.end {
            let from = start.max(self.range.start);
            let is_wanted = |granule: Range<u64>| from <= granule.start && granule.end <= self.range.end;
            let run = image.lay_out_run(space.object(), start, true, is_wanted);
            start = run.as_ref().map_or(start + GRANULE, |(range, _)| range.end);
            runs.extend(run.map(|(range, layout)| {
                let origin = Origin::in_image(&layout, &range, self.access());
                CachedMapping { range, origin, is_writable: self.is_writable, is_wide: true }
            }));
        }
        runs
    }
}

/// A pass over the spaces, a few at each cut.
#[derive(Default)]
pub(super) struct Survey {
    began: Option<Instant>,
    /// Those that had a process then and were not idle, with the last survey that found them to have run. A space that
    /// is in two surveys is no brief child.
    seen: FxHashMap<SpaceId, Instant>,
    remaining: Vec<SpaceId>,
    /// Those that have a process, and have run since.
    have_run: FxHashSet<SpaceId>,
}

impl Survey {
    pub fn note_running(&mut self, space: SpaceId) {
        self.have_run.insert(space);
    }

    /// The space has lost its process.
    pub fn forget(&mut self, space: SpaceId) {
        self.have_run.remove(&space);
    }
}

fn key_of(space: SpaceId) -> RecordKey {
    RecordKey { kind: KIND, id: space.0, part: 0 }
}

impl Footprint {
    /// Those that have one, in order.
    pub fn spaces(image: &Image) -> impl Iterator<Item = SpaceId> {
        image.records(KIND).map(|(key, _)| SpaceId(key.id))
    }

    pub fn mapping_count(&self) -> usize {
        let granules = |it: &CachedMapping| (it.range.end - it.range.start) / GRANULE;
        let wide = self.mappings.iter().filter(|it| it.is_wide).map(granules).sum::<u64>();
        // A granule of a run is laid out about so much faster than another.
        self.mappings.len() + self.wide.len() + wide as usize / 16
    }

    /// With the mappings that faults would now open there on this machine.
    pub fn load(image: &Image, space: SpaceId) -> Option<Self> {
        let (Self { carriers, mut mappings, mut patched, .. }, rest) =
            postcard::take_from_bytes(image.record(key_of(space))?).ok()?;
        let mut wide: Vec<Wide> = postcard::from_bytes(rest).unwrap_or_default();
        (image.contains(space.object()) && !image.is_file(space.object())).then_some(())?;
        let mut is_next = is_next_in_order();
        mappings.retain(|CachedMapping { range, origin, is_writable, .. }| {
            is_next(range) && origin.blob.is_none_or(|blob| image.needs_blob(blob) && !is_writable)
        });
        let mut is_next = is_next_in_order();
        wide.truncate(MOST_WIDE);
        wide.retain(|Wide { range, live_page, .. }| {
            let next = mappings.get(mappings.partition_point(|it| it.range.end <= range.start));
            let is_in_a_stretch = |offset: u64| {
                offset < OBJECT_LIMIT
                    && offset.is_multiple_of(PAGE)
                    && offset % STRETCH + (range.end - range.start) <= STRETCH
            };
            is_next(range)
                && next.is_none_or(|it| range.end <= it.range.start)
                && is_in_a_stretch(live_page.map_or(range.start, |(_, offset)| offset))
        });
        let private = Vec::from_iter(wide.extract_if(.., |it| it.live_page.is_none()));
        let narrow = mappings.into_iter().flat_map(|joined| place(image, space, joined));
        let placed = private.iter().flat_map(|it| it.place(image, space)).chain(narrow);
        let mut mappings = Vec::from_iter(placed.take(MOST_MAPPINGS));
        mappings.sort_by_key(|it| it.range.start);
        patched.truncate(MOST_PATCHED);
        Some(Self { carriers: carriers.clamp(1, MOST_CARRIERS), mappings, patched, wide })
    }
}

/// Says of one range after another whether it is of whole pages that a program can have, and follows the others.
fn is_next_in_order() -> impl FnMut(&Range<u64>) -> bool {
    let mut end = 0;
    move |range| {
        let fits = end <= range.start && range.start < range.end && range.end <= USER_TOP.0;
        end = end.max(range.end);
        fits && (range.start | range.end).is_multiple_of(PAGE)
    }
}

/// Cuts private memory into its granules, and finds where this image has each.
fn place(image: &Image, space: SpaceId, mut rest: CachedMapping) -> impl Iterator<Item = CachedMapping> {
    std::iter::from_fn(move || {
        let mut next = Some(rest.clone()).filter(|it| !it.range.is_empty())?;
        if next.origin.is_private() {
            next.range.end = next.range.end.min(granule_start(next.range.start) + GRANULE);
            let access = Access { write: next.is_writable, execute: next.origin.is_executable };
            next.origin =
                Origin::in_image(&image.lay_out(space.object(), next.range.clone()), &next.range, access);
        }
        rest.range.start = next.range.end;
        Some(next)
    })
}

impl Memory {
    /// Brings the footprints that are due up to date, in the epoch with this index. Threads may be running.
    pub fn survey(&mut self, index: u64) {
        let mut mappings = 0;
        while mappings < MAPPINGS_AT_A_CUT
            && let Some(space) = self.survey.remaining.pop()
        {
            match self
                .footprint_of(space)
                .map(|it| postcard::to_stdvec(&(&it, &it.wide)).expect("it is plain data"))
            {
                Some(bytes) if self.image.record(key_of(space)) == Some(&bytes) => {}
                Some(bytes) => self.image.put(key_of(space), &bytes),
                None => self.image.delete(key_of(space)),
            }
            mappings += 1 + self.mappings.count(space);
        }
        let pause = BETWEEN_SURVEYS + FOR_EACH_SPACE * self.survey.seen.len() as u32;
        if index.is_multiple_of(CUTS_BETWEEN_LOOKS)
            && self.survey.remaining.is_empty()
            && self.survey.began.get_or_insert_with(Instant::now).elapsed() >= pause
        {
            self.begin_survey(Instant::now());
        }
    }

    fn begin_survey(&mut self, now: Instant) {
        let Survey { seen: before, have_run, .. } = &self.survey;
        let seen = FxHashMap::from_iter(self.mappings.spaces().filter_map(|space| {
            let ran = if have_run.contains(&space) { now } else { *before.get(&space)? };
            (now < ran + IDLE).then_some((space, ran))
        }));
        let unused = Footprint::spaces(&self.image).filter(|space| !seen.contains_key(space));
        let remaining = unused.chain(seen.keys().copied().filter(|it| before.contains_key(it))).collect();
        self.survey = Survey { began: Some(now), seen, remaining, have_run: FxHashSet::default() };
    }

    fn footprint_of(&self, space: SpaceId) -> Option<Footprint> {
        self.survey.seen.get(&space)?;
        let carriers = self.platform.carriers_of(self.mappings.process_of(space).ok()?).count();
        let (mut footprint, mut code_end) = (Footprint { carriers, ..Footprint::default() }, 0);
        for mapping in self
            .mappings
            .overlapping(space, &EVERYWHERE)
            .filter(|it| !it.is_demand_filled() && !it.is_wide)
            .take(MOST_MAPPINGS)
        {
            let (range, is_writable) = (mapping.range.clone(), mapping.is_writable);
            let origin = match (mapping.kind, mapping.origin.unwrap_or_default()) {
                (mappings::Kind::Overlay(_), _) => {
                    footprint.patched.push(range.start);
                    code_end = if code_end == range.start { range.end } else { 0 };
                    continue;
                }
                (mappings::Kind::Live { object, .. }, _) if object != space.object() => continue,
                (mappings::Kind::Blob, origin) => origin,
                (_, origin) => Origin { shift: None, live: None, ..origin },
            };
            // Code goes on beneath its overlays.
            let meets = |end| match origin.is_private() {
                true => end == range.start && range.start.is_multiple_of(GRANULE),
                false => end < code_end && code_end == range.start,
            };
            match footprint.mappings.last_mut() {
                Some(last)
                    if (last.origin, last.is_writable) == (origin, is_writable) && meets(last.range.end) =>
                {
                    last.range.end = range.end
                }
                _ => footprint.mappings.push(CachedMapping { range, origin, is_writable, is_wide: false }),
            }
            code_end = mapping.range.end;
        }
        footprint.wide = Vec::from_iter(self.mappings.wide_in(space).take(MOST_WIDE).map(|it| Wide {
            range: it.range.clone(),
            live_page: it.first_live_page(),
            is_writable: it.is_writable,
            is_executable: it.origin.is_some_and(|origin| origin.is_executable),
        }));
        Some(footprint)
    }
}
