//! One copy for all relatives of the pages that they share, where those don't lie so that they can be mapped.
//!
//! A process gets its own copy of each such page. That is cheapest for a few pages or one process. Once the copies of
//! a granule take as much memory as all of its shared pages would, these are *assembled* in a slot of their own. That
//! never changes, serves each relative for the frames that it has too, and lasts as long as one of them maps it.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use rustc_hash::FxHashMap;
use state::ObjectId;

use super::Image;
use super::layout::{HOLES_FOR_A_PAGE, Hold, Layout};
use crate::arena::{Frame, Home, Writers};
use crate::contents::locate;
use crate::granule::Granule;
use crate::{Bitmap, GRANULE, GRANULE_PAGES, PAGE};

/// So many copies in a granule are not worth a thought.
const FEW: usize = 4;

#[derive(Default)]
pub(super) struct Assemblies {
    /// By the granule's first page, which relatives have in common.
    sites: FxHashMap<u64, Site>,
    /// How many sites were in use when the others were last dropped.
    in_use: usize,
    pages: Arc<AtomicU64>,
}

#[derive(Default)]
struct Site {
    assemblies: Vec<Weak<Assembly>>,
    /// For each mapping since the last of them was made, how many shared pages it has copied.
    copied: Vec<Weak<usize>>,
}

struct Assembly {
    /// By position. A frame that is named here is not written in place, so one that lives has the bytes of its copy.
    originals: Vec<Option<Weak<Frame>>>,
    _copies: Vec<Frame>,
    home: Home,
    cost: u64,
    pages_of_all: Arc<AtomicU64>,
}

impl Drop for Assembly {
    fn drop(&mut self) {
        self.pages_of_all.fetch_sub(self.cost, Relaxed);
    }
}

impl Site {
    /// Forgets what is no longer mapped, and says whether anything is.
    fn prune(&mut self) -> bool {
        self.assemblies.retain(|it| it.strong_count() > 0);
        self.copied.retain(|it| it.strong_count() > 0);
        !self.assemblies.is_empty() || !self.copied.is_empty()
    }
}

impl Assemblies {
    fn site(&mut self, first: u64) -> &mut Site {
        if self.sites.len() > 2 * self.in_use {
            self.sites.retain(|_, site| site.prune());
            self.in_use = self.sites.len();
        }
        let site = self.sites.entry(first).or_default();
        site.prune();
        site
    }
}

fn shared_frames(granule: &Granule) -> impl Iterator<Item = (usize, &Arc<Frame>)> {
    granule.table().frames().filter(|(position, _)| !granule.table().is_charged_alone(*position))
}

impl Image {
    /// What assemblies take of the host's memory. It doesn't count against the limit.
    pub fn assembled_bytes(&self) -> u64 {
        self.assemblies.pages.load(Relaxed) * PAGE
    }

    /// As [`lay_out`](Self::lay_out), for a mapping that will be made. Assemblies may take `allowed` bytes in all.
    pub fn lay_out_to_share(&mut self, object: ObjectId, bytes: Range<u64>, allowed: u64) -> Layout {
        let (layout, first) = (self.lay_out(object, bytes.clone()), locate(bytes.start / PAGE).0);
        let Some(granule) =
            self.contents.granules.get(&(object, first)).filter(|_| layout.to_copy.count() > FEW)
        else {
            return layout;
        };
        let shared = Vec::from_iter(shared_frames(granule));
        let copied = Arc::new(shared.iter().filter(|(position, _)| layout.to_copy.get(*position)).count());
        // Holes take memory too, once they are read.
        let cost = (shared.len() as u64).max(GRANULE_PAGES / (1 + HOLES_FOR_A_PAGE as u64));
        let fits = self.assembled_bytes() + cost * PAGE <= allowed;
        let pages_of_all = Arc::clone(&self.assemblies.pages);
        let site = self.assemblies.site(first);
        let by_others: usize = site.copied.iter().filter_map(Weak::upgrade).map(|it| *it).sum();
        let is_due = fits && *copied > FEW && (by_others + *copied) as u64 >= cost;
        let Some(mut home) = is_due.then(|| Home::new(&self.contents.arena)).flatten() else {
            site.copied.push(Arc::downgrade(&copied));
            return Layout { tally: Some(copied), ..layout };
        };

        let (mut originals, mut copies) = (vec![None; GRANULE_PAGES as usize], Vec::new());
        for run in shared.chunk_by(|(position, _), (next, _)| position + 1 == *next) {
            let mut frames = home.claim(run[0].0..run[0].0 + run.len()).expect("the slot is new");
            Frame::fill_run(&mut frames, &Vec::from_iter(run.iter().map(|(_, it)| it.bytes())), Writers::One);
            copies.append(&mut frames);
            run.iter().for_each(|(position, frame)| originals[*position] = Some(Arc::downgrade(frame)));
        }
        pages_of_all.fetch_add(cost, Relaxed);
        let assembly = Arc::new(Assembly { originals, _copies: copies, home, cost, pages_of_all });
        site.assemblies.push(Arc::downgrade(&assembly));
        site.copied.clear();
        self.lay_out(object, bytes)
    }

    /// One for each assembly at that address.
    pub(super) fn assembled_layouts(
        &self,
        object: ObjectId,
        bytes: Range<u64>,
    ) -> impl Iterator<Item = Layout> {
        let first = locate(bytes.start / PAGE).0;
        let assemblies = self.assemblies.sites.get(&first).into_iter().flat_map(|site| &site.assemblies);
        assemblies.filter_map(move |assembly| {
            let (assembly, table) =
                (assembly.upgrade()?, self.contents.granules.get(&(object, first))?.table());
            let mut to_copy = Bitmap::default();
            for position in (bytes.start / PAGE..bytes.end / PAGE).map(|page| locate(page).1) {
                let original = assembly.originals[position].as_ref().map(Weak::as_ptr);
                to_copy.set(position, original != table.frame(position).map(Arc::as_ptr));
            }
            let offset = Some(assembly.home.slot() as u64 * GRANULE + bytes.start % GRANULE);
            Some(Layout { offset, to_copy, pin: Some(assembly as Hold), ..Layout::default() })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WORKERS: u64 = 40;

    /// A parent writes one page in `written`, forks, and writes one in `rewritten` again.
    fn family(written: usize, rewritten: usize) -> Image {
        let (mut image, parent) = (Image::new().unwrap(), ObjectId(0));
        let pages = |step| (0..GRANULE).step_by(step * PAGE as usize);
        image.create(parent).unwrap();
        pages(written).for_each(|at| image.write(parent, at, b"old").unwrap());
        (1..=WORKERS).for_each(|worker| image.clone_object(parent, ObjectId(worker)).unwrap());
        pages(rewritten).for_each(|at| image.write(parent, at, b"new").unwrap());
        image
    }

    fn map_all(image: &mut Image, allowed: u64) -> Vec<Layout> {
        (1..=WORKERS).map(|it| image.lay_out_to_share(ObjectId(it), 0..GRANULE, allowed)).collect()
    }

    #[test]
    fn workers_share_their_pages_whatever_their_parent_has_rewritten() {
        for (written, rewritten) in [(1, 1), (1, 2), (1, 10), (4, 512)] {
            let mut image = family(written, rewritten);
            let layouts = map_all(&mut image, u64::MAX);
            let copied = layouts.iter().map(|it| it.to_copy.count() as u64 * PAGE).sum::<u64>();
            assert!(copied + image.assembled_bytes() <= 2 * GRANULE, "{written}, {rewritten}: {copied}");
            drop(layouts);
            assert_eq!(image.assembled_bytes(), 0);
        }
    }

    #[test]
    fn assemblies_keep_within_their_allowance() {
        let mut image = family(1, 1);
        let _layouts = map_all(&mut image, GRANULE - 1);
        assert_eq!(image.assembled_bytes(), 0);
    }
}
