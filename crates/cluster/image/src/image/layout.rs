//! How a process can see an object's pages without copying them: by mapping the image's memfd privately.
//!
//! The mapping stays right as long as each page of it changes in the image only after the process has
//! written that page, and so has a copy of its own. For any other change it must be unmapped first.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use state::ObjectId;

use super::Image;
use crate::arena::{Lease, Pin};
use crate::granule::Granule;
use crate::{Bitmap, GRANULE, GRANULE_PAGES, PAGE};

/// Reading a hole through the mapping takes memory that doesn't count against the limit. So pages that have more than this
/// many holes for each of them are copied.
pub(super) const HOLES_FOR_A_PAGE: usize = 2;

/// To be kept for as long as a mapping.
pub type Hold = Arc<dyn Send + Sync>;

/// Where some pages of one granule lie.
#[derive(Default)]
pub struct Layout {
    /// The part of [`Image::pages_file`] to map starts here. Nothing if zeros are the better start.
    pub offset: Option<u64>,
    /// The pages that are not right in it, and must be copied, by their places in the granule.
    pub to_copy: Bitmap,
    /// Keeps the pages where they are, unless that is the object's own home.
    pub pin: Option<Hold>,
    /// Else this keeps that home from another use, should the granule lose its last page.
    pub lease: Option<Hold>,
    /// Has the copies count towards an [assembly](Image::lay_out_to_share).
    pub tally: Option<Hold>,
    /// Whether it is [mostly holes](Image::lay_out_sparse).
    pub is_sparse: bool,
}

impl Image {
    pub fn pages_file(&self) -> io::Result<File> {
        self.contents.arena.read_only()
    }

    /// The memory that reading holes has taken.
    pub fn filled_holes(&self) -> io::Result<u64> {
        self.contents.arena.stray_bytes()
    }

    /// Keeps that within a bound.
    pub fn free_filled_holes(&self, allowed: u64) -> io::Result<()> {
        self.contents.arena.free_strays(allowed)
    }

    /// For whole pages within one granule of an object in memory.
    pub fn lay_out(&self, object: ObjectId, bytes: Range<u64>) -> Layout {
        match self.lay_out_plainly(object, &bytes) {
            Some(layout) => layout,
            None => match self.lay_out_by_frames(object, bytes.clone(), HOLES_FOR_A_PAGE) {
                own if own.to_copy.is_empty() => own,
                own => self
                    .assembled_layouts(object, bytes)
                    .fold(own, |best, next| std::cmp::min_by_key(best, next, |it| it.to_copy.count())),
            },
        }
    }

    /// The whole granules around an offset that are wanted, need no copy, and follow each other in the file as they do
    /// in the object. The layout is that of them all. Unless it `may_pin`, each is at home.
    pub fn lay_out_run(
        &self,
        object: ObjectId,
        offset: u64,
        may_pin: bool,
        is_wanted: impl Fn(Range<u64>) -> bool,
    ) -> Option<(Range<u64>, Layout)> {
        let lay_out = |start: u64| {
            is_wanted(start..start + GRANULE).then_some(())?;
            let Layout { offset, to_copy, pin, lease, .. } = self.lay_out(object, start..start + GRANULE);
            (to_copy.is_empty() && (may_pin || pin.is_none())).then_some(())?;
            Some((offset?.wrapping_sub(start), (pin, lease)))
        };
        let own = offset - offset % GRANULE;
        let (shift, hold) = lay_out(own)?;
        let (mut run, mut holds) = (own..own + GRANULE, vec![hold]);
        let mut follows = |start: u64| {
            lay_out(start).filter(|it| it.0 == shift).map(|(_, hold)| holds.push(hold)).is_some()
        };
        while run.start.checked_sub(GRANULE).is_some_and(&mut follows) {
            run.start -= GRANULE;
        }
        while follows(run.end) {
            run.end += GRANULE;
        }
        let has_pins = holds.iter().any(|(pin, _)| pin.is_some());
        let all = Some(Arc::new(holds) as Hold);
        let (pin, lease) = if has_pins { (all, None) } else { (None, all) };
        let layout = Layout { offset: Some(shift.wrapping_add(run.start)), pin, lease, ..Layout::default() };
        Some((run, layout))
    }

    /// For pages that [`lay_out`](Self::lay_out) would copy only because of their holes. The caller must watch what those take.
    pub fn lay_out_sparse(&self, object: ObjectId, bytes: Range<u64>) -> Option<Layout> {
        let held = self.count_pages(object, bytes.start - bytes.start % GRANULE);
        (held * (1 + HOLES_FOR_A_PAGE as u64) < GRANULE_PAGES).then_some(())?;
        let layout = self.lay_out_by_frames(object, bytes, GRANULE_PAGES as usize);
        (layout.offset.is_some() && 2 * layout.to_copy.count() as u64 <= held)
            .then_some(Layout { is_sparse: true, ..layout })
    }

    /// Most granules of a heap are dense, and lie in a home that holds nothing else. That takes no look at their frames.
    fn lay_out_plainly(&self, object: ObjectId, bytes: &Range<u64>) -> Option<Layout> {
        let granule = self.contents.granules.get(&(object, bytes.start / PAGE))?;
        let (arena, count) = (&self.contents.arena, granule.table().frame_count());
        let is_dense = count * HOLES_FOR_A_PAGE >= GRANULE_PAGES as usize - count;
        let slot = (is_dense && bytes.end - bytes.start == GRANULE).then(|| granule.only_slot(arena))??;
        (arena.used_pages(slot)?.count() == count).then_some(())?;
        Some(self.layout_in(slot, granule, bytes))
    }

    fn layout_in(&self, slot: usize, granule: &Granule, bytes: &Range<u64>) -> Layout {
        let (arena, offset) = (&self.contents.arena, Some(slot as u64 * GRANULE + bytes.start % GRANULE));
        match granule.is_at_home_in(slot) {
            true => Layout { offset, lease: Some(Arc::new(Lease::new(arena, slot))), ..Layout::default() },
            false => Layout { offset, pin: Some(Arc::new(Pin::new(arena, slot))), ..Layout::default() },
        }
    }

    fn lay_out_by_frames(&self, object: ObjectId, bytes: Range<u64>, holes_for_a_page: usize) -> Layout {
        let pages = bytes.start / PAGE..bytes.end / PAGE;
        let (mut held, mut slots) = (Bitmap::default(), Vec::<(usize, Bitmap)>::new());
        for (page, frame) in self.contents.frames(object, pages.clone()) {
            let (position, place) = ((page % GRANULE_PAGES) as usize, frame.place());
            held.set(position, true);
            if place.page() == position {
                let index = slots.iter().position(|(slot, _)| *slot == place.slot()).unwrap_or(slots.len());
                slots.extend((index == slots.len()).then(|| (place.slot(), Bitmap::default())));
                slots[index].1.set(position, true);
            }
        }
        let (arena, holes) = (&self.contents.arena, (pages.end - pages.start) as usize - held.count());
        let best = slots.into_iter().max_by_key(|(_, shown)| shown.count());
        let best = best.filter(|(_, shown)| shown.count() * holes_for_a_page >= holes);
        let Some((slot, shown, used)) =
            best.and_then(|(slot, shown)| Some((slot, shown, arena.used_pages(slot)?)))
        else {
            return Layout { offset: None, to_copy: held, ..Layout::default() };
        };
        let mut to_copy = Bitmap::default();
        for position in pages.clone().map(|page| (page % GRANULE_PAGES) as usize) {
            to_copy.set(position, !shown.get(position) && (held.get(position) || used.get(position)));
        }
        let granule = &self.contents.granules[&(object, pages.start - pages.start % GRANULE_PAGES)];
        Layout { to_copy, ..self.layout_in(slot, granule, &bytes) }
    }
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsRawFd;
    use std::os::unix::fs::FileExt;

    use rand::prelude::*;

    use super::*;
    use crate::{Page, ZERO_PAGE};

    const PAGES: u64 = 12;

    /// What a process would see.
    struct Mapped {
        object: ObjectId,
        layout: Layout,
        has_copy: Bitmap,
    }

    #[test]
    fn a_mapping_stays_right_whatever_relatives_and_exports_do() {
        check_mappings(|image, object| image.lay_out(object, 0..PAGES * PAGE));
    }

    #[test]
    fn a_mapping_that_is_mostly_holes_stays_right() {
        check_mappings(|image, object| {
            image.lay_out_sparse(object, 0..GRANULE).unwrap_or_else(|| image.lay_out(object, 0..GRANULE))
        });
    }

    #[test]
    fn a_mapping_of_an_assembly_stays_right() {
        let mut assembled = 0;
        check_mappings(|image, object| {
            let before = image.assembled_bytes();
            let [.., last] = [(); 40].map(|()| image.lay_out_to_share(object, 0..PAGES * PAGE, u64::MAX));
            assembled += u32::from(image.assembled_bytes() > before);
            last
        });
        assert!(assembled > 100, "{assembled}");
    }

    fn check_mappings(mut lay_out: impl FnMut(&mut Image, ObjectId) -> Layout) {
        for seed in 0..60 {
            let (mut random, mut image) = (StdRng::seed_from_u64(seed), Image::new().unwrap());
            let (file, mut mappings, mut exports) =
                (image.pages_file().unwrap(), Vec::<Mapped>::new(), Vec::new());
            image.create(ObjectId(0)).unwrap();
            for step in 1..400 {
                let object = image.objects().choose(&mut random).unwrap();
                let page = random.random_range(0..PAGES);
                match random.random_range(0..20) {
                    0 => image.clone_object(object, ObjectId(step)).unwrap(),
                    1 if image.objects().count() > 2 => {
                        mappings.retain(|it| it.object != object);
                        image.drop_object(object).unwrap();
                    }
                    2 | 3 => {
                        mappings.retain(|it| it.object != object);
                        image.zero(object, page * PAGE..(page + random.random_range(0..3)) * PAGE).unwrap();
                    }
                    4..8 => {
                        let layout = lay_out(&mut image, object);
                        mappings.retain(|it| it.object != object);
                        mappings.push(Mapped { object, has_copy: layout.to_copy, layout });
                    }
                    8 => exports = vec![image.export(0)],
                    9 | 10 => {
                        image.cut(step);
                        image.settle(step);
                    }
                    _ => {
                        let own = mappings.iter_mut().filter(|it| it.object == object);
                        own.for_each(|it| it.has_copy.set(page as usize, true));
                        image
                            .ship(object, page * PAGE, &[random.random_range(1..255); PAGE as usize])
                            .unwrap();
                    }
                }
                for Mapped { object, layout, has_copy } in &mappings {
                    for page in (0..PAGES).filter(|&page| !has_copy.get(page as usize)) {
                        let (mut seen, mut held): (Page, Page) = (ZERO_PAGE, ZERO_PAGE);
                        layout.offset.inspect(|at| file.read_exact_at(&mut seen, at + page * PAGE).unwrap());
                        image.read(*object, page * PAGE, &mut held).unwrap();
                        assert!(seen == held, "seed {seed}, step {step}: page {page} of {object:?}");
                    }
                }
            }
            drop(exports);
        }
    }

    #[test]
    fn the_quick_way_agrees_with_a_look_at_every_frame() {
        let (mut random, mut image) = (StdRng::seed_from_u64(1), Image::new().unwrap());
        let (mut pins, mut exports, mut plain, mut inherited) = (Vec::new(), Vec::new(), 0, 0);
        image.create(ObjectId(0)).unwrap();
        image.cut(1);
        image.settle(1);
        for step in 2..3000 {
            let object = image.objects().choose(&mut random).unwrap();
            let [at, to] = [(); 2].map(|()| random.random_range(0..4) * PAGE);
            match random.random_range(0..16) {
                0 if image.objects().count() < 4 => image.clone_object(object, ObjectId(step)).unwrap(),
                1 if image.objects().count() > 1 => image.drop_object(object).unwrap(),
                2 => image.zero(object, at..at + PAGE).unwrap(),
                3 if at != to => image.move_range(object, at..at + PAGE, to).unwrap(),
                4 => pins.push(image.lay_out(object, 0..GRANULE)),
                5 => exports.push(image.export(0)),
                6 | 7 => (pins, exports) = Default::default(),
                8 => image.roll_back(),
                9..12 => {
                    image.cut(step);
                    image.settle(step);
                }
                12 => image.write(object, 0, &vec![step as u8 | 1; GRANULE as usize / 2]).unwrap(),
                _ => image.write(object, at, &step.to_le_bytes()).unwrap(),
            }
            for object in image.objects() {
                let Some(quick) = image.lay_out_plainly(object, &(0..GRANULE)) else { continue };
                let layout = image.lay_out_by_frames(object, 0..GRANULE, HOLES_FOR_A_PAGE);
                assert!(layout.offset == quick.offset && layout.to_copy.is_empty());
                assert_eq!(layout.pin.is_some(), quick.pin.is_some());
                (plain, inherited) = (plain + 1, inherited + u32::from(quick.pin.is_some()));
            }
        }
        assert!(plain > 500 && inherited > 100, "{plain}, {inherited}");
    }

    #[test]
    fn the_rest_of_a_mapping_stays_zeros_when_its_granule_has_gone() {
        let (mut image, object) = (Image::new().unwrap(), ObjectId(1));
        image.create(object).unwrap();
        image.write(object, 0, &vec![1; GRANULE as usize / 2]).unwrap();
        let (_, run) = image.lay_out_run(object, 0, false, |granule| granule.start == 0).unwrap();
        image.zero(object, 0..GRANULE / 2).unwrap();
        image.cut(1);
        image.settle(1);
        while image.resident_bytes().unwrap() > 0 {
            std::thread::yield_now();
        }
        let (file, mut seen) = (image.pages_file().unwrap(), ZERO_PAGE);
        for end in (2..100).map(|granule| granule * GRANULE) {
            image.write(object, end - 1, &[2]).unwrap();
            file.read_exact_at(&mut seen, run.offset.unwrap() + GRANULE - PAGE).unwrap();
            assert!(seen == ZERO_PAGE);
        }
    }

    #[test]
    fn holes_that_a_mapping_has_filled_are_freed_and_pages_are_not() {
        let (mut image, object) = (Image::new().unwrap(), ObjectId(1));
        image.create(object).unwrap();
        image.write(object, PAGE, b"kept").unwrap();
        let file = image.pages_file().unwrap();
        let memfd = File::options().write(true).open(format!("/proc/self/fd/{}", file.as_raw_fd())).unwrap();
        memfd.write_all_at(&[0; 100 * PAGE as usize], 2 * PAGE).unwrap();
        for (allowed, left) in [(100, 101), (99, 1)] {
            image.free_filled_holes(allowed * PAGE).unwrap();
            assert_eq!(image.resident_bytes().unwrap(), left * PAGE);
        }
        let mut bytes = [0; 4];
        image.read(object, PAGE, &mut bytes).unwrap();
        assert_eq!(&bytes, b"kept");
    }

    #[test]
    fn neither_a_parent_nor_its_child_needs_a_copy_of_a_page_that_they_share() {
        let (mut image, parent, child) = (Image::new().unwrap(), ObjectId(1), ObjectId(2));
        image.create(parent).unwrap();
        image.write(parent, 0, &vec![1; GRANULE as usize]).unwrap();
        image.clone_object(parent, child).unwrap();
        let [own, shared] = [parent, child].map(|object| image.lay_out(object, 0..GRANULE));
        assert!(own.offset.is_some() && own.offset == shared.offset);
        assert!(own.to_copy.is_empty() && shared.to_copy.is_empty());
    }
}
