//! How a process can see an object's pages without copying them: by mapping the image's memfd privately.
//!
//! The mapping stays right as long as each page of it changes in the image only after the process has
//! written that page, and so has a copy of its own. For any other change it must be unmapped first.

use std::fs::File;
use std::io;
use std::ops::Range;

use state::ObjectId;

use super::Image;
use crate::arena::Pin;
use crate::{Bitmap, GRANULE, GRANULE_PAGES, PAGE};

/// Reading a hole through the mapping takes memory that nothing accounts for. So pages that have more than this
/// many holes for each of them are copied.
const HOLES_FOR_A_PAGE: usize = 2;

/// Where some pages of one granule lie.
pub struct Layout {
    /// The part of [`Image::pages_file`] to map starts here. Nothing if zeros are the better start.
    pub offset: Option<u64>,
    /// The pages that are not right in it, and must be copied, by their places in the granule.
    pub to_copy: Bitmap,
    /// To be kept for as long as the mapping.
    pub pin: Option<Pin>,
}

impl Image {
    pub fn pages_file(&self) -> io::Result<File> {
        self.contents.arena.read_only()
    }

    /// For whole pages within one granule of an object in memory.
    pub fn lay_out(&self, object: ObjectId, bytes: Range<u64>) -> Layout {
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
        let best = best.filter(|(_, shown)| shown.count() * HOLES_FOR_A_PAGE >= holes);
        let Some((slot, shown, used)) =
            best.and_then(|(slot, shown)| Some((slot, shown, arena.used_pages(slot)?)))
        else {
            return Layout { offset: None, to_copy: held, pin: None };
        };
        let mut to_copy = Bitmap::default();
        for position in pages.clone().map(|page| (page % GRANULE_PAGES) as usize) {
            to_copy.set(position, !shown.get(position) && (held.get(position) || used.get(position)));
        }
        let granule = &self.contents.granules[&(object, pages.start - pages.start % GRANULE_PAGES)];
        let pin = (!granule.is_at_home_in(slot)).then(|| Pin::new(arena, slot));
        Layout { offset: Some(slot as u64 * GRANULE + bytes.start % GRANULE), to_copy, pin }
    }
}
