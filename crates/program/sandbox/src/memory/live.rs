//! Live pages: those that the program's processes map. They are a cache of the image, and what differs from
//! it is the next epoch.
//!
//! An object is brought here by the *granule*, each of which has a slot in one memfd. Its pages come one by one,
//! when they are first touched, so neither a promotion nor a `fork` copies anything beforehand.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};

use image::{Bitmap, GRANULE, Image, PAGE};
use kernel::SpaceId;
use platform::{LentFile, Platform, SharedMemory};
use state::ObjectId;

use super::mappings::PageName;
use super::pages_of;
use super::stretches::{STRETCHES, Stretches, stretch_start};
use crate::Error;

pub(super) const SIZE: u64 = 1 << 40;
/// The start of the memfd holds overlays.
pub(super) const OVERLAYS: Range<u64> = 0..32 * GRANULE;
/// Freeing more pages than this is left to another thread.
const FEW: usize = 256;

/// An object, and the offset at which one of its granules starts.
pub(super) type GranuleName = (ObjectId, u64);

/// Invariants: no page is both absent and filled, and a space's own memory has no absent page.
#[derive(Clone)]
pub(super) struct Granule {
    /// Where it is in the memfd.
    slot: u64,
    /// The pages whose bytes are only in the image. For all others the memfd is right, holes and all.
    absent: Bitmap,
    /// Pages that are known not to be holes, so that reading them through a mapping takes no memory.
    filled: Bitmap,
    is_own_memory: bool,
    /// It is among [`Live::emptied`].
    is_listed: bool,
}

pub(super) struct WideRun {
    pub bytes: Range<u64>,
    /// Where they start in the memfd.
    pub place: u64,
    pub lacks_pages: bool,
    /// The places of the pages to enter in the witness, before any thread can use the mapping.
    pub to_enter: Vec<Range<u64>>,
}

/// Invariant: each slot below `unused` is one granule's, free, or being erased. The stretches lie above.
pub(super) struct Live {
    memory: Arc<SharedMemory>,
    lent: Option<LentFile>,
    granules: BTreeMap<GranuleName, Granule>,
    /// Those that were left with no page that is known to be filled, the earliest first. Some may be gone, or in use again.
    emptied: VecDeque<GranuleName>,
    /// Slots that are all hole, and where those begin that were never used.
    free: Vec<u64>,
    unused: u64,
    stretches: Stretches,
    erased: (Sender<u64>, Receiver<u64>),
}

pub(super) fn granule_start(offset: u64) -> u64 {
    offset - offset % GRANULE
}

fn names_in(object: ObjectId, bytes: &Range<u64>) -> Range<GranuleName> {
    (object, granule_start(bytes.start))..(object, bytes.end.max(bytes.start))
}

/// A page's place in its granule.
pub(super) fn position(offset: u64) -> usize {
    (offset % GRANULE / PAGE) as usize
}

fn offsets_of(start: u64, positions: Range<usize>) -> Range<u64> {
    start + positions.start as u64 * PAGE..start + positions.end as u64 * PAGE
}

/// Its pages are named by their offsets in the object, and ranges are of whole pages.
impl Granule {
    fn new(slot: u64, absent: Bitmap) -> Self {
        Self { slot, absent, filled: Bitmap::default(), is_own_memory: false, is_listed: false }
    }

    pub fn place(&self, offset: u64) -> u64 {
        self.slot + offset % GRANULE
    }

    pub fn is_own_memory(&self) -> bool {
        self.is_own_memory
    }

    pub fn is_absent(&self, offset: u64) -> bool {
        self.absent.get(position(offset))
    }

    pub fn lacks_any(&self, pages: Range<u64>) -> bool {
        !self.absent.is_empty() && pages_of(pages).any(|offset| self.is_absent(offset))
    }

    /// By their offsets, given where the granule starts.
    pub fn absent_runs(&self, start: u64) -> impl Iterator<Item = Range<u64>> {
        self.absent.set_runs().map(move |run| offsets_of(start, run))
    }

    pub fn is_filled(&self, offset: u64) -> bool {
        self.filled.get(position(offset))
    }

    pub fn filled_pages(&self) -> usize {
        self.filled.count()
    }

    fn set(&mut self, pages: Range<u64>, is_absent: impl Fn(usize) -> bool, is_filled: bool) {
        for page in pages_of(pages).map(position) {
            self.absent.set(page, is_absent(page));
            self.filled.set(page, is_filled);
        }
    }

    pub fn note_filled(&mut self, pages: Range<u64>) {
        self.set(pages, |_| false, true);
    }

    /// They are holes, and the image holds some of them.
    fn note_only_in_image(&mut self, pages: Range<u64>, held: Bitmap) {
        debug_assert!(!self.is_own_memory);
        self.set(pages, |page| held.get(page), false);
    }

    /// Every absent page has been brought. Gives how many there were.
    pub fn note_complete(&mut self) -> usize {
        let absent = std::mem::take(&mut self.absent);
        absent.set_runs().flatten().for_each(|page| self.filled.set(page, true));
        absent.count()
    }
}

impl Live {
    pub fn new() -> Result<Self, Error> {
        let memory = Arc::new(SharedMemory::new("live pages", SIZE)?);
        Ok(Self {
            memory,
            lent: None,
            granules: BTreeMap::new(),
            emptied: VecDeque::new(),
            free: Vec::new(),
            unused: OVERLAYS.end,
            stretches: Stretches::default(),
            erased: channel(),
        })
    }

    pub fn memory(&self) -> &SharedMemory {
        &self.memory
    }

    pub fn lend(&mut self, platform: &mut Platform) -> Result<LentFile, Error> {
        match self.lent {
            Some(file) => Ok(file),
            None => Ok(*self.lent.insert(platform.lend(self.memory.as_fd())?)),
        }
    }

    pub fn lent(&self) -> Option<LentFile> {
        self.lent
    }

    pub fn len(&self) -> usize {
        self.granules.len()
    }

    pub fn get(&self, object: ObjectId, offset: u64) -> Option<&Granule> {
        self.granules.get(&(object, granule_start(offset)))
    }

    pub fn get_mut(&mut self, object: ObjectId, offset: u64) -> Option<&mut Granule> {
        self.granules.get_mut(&(object, granule_start(offset)))
    }

    /// Where a page is in the memfd, unless only the image has it.
    pub fn place(&self, object: ObjectId, offset: u64) -> Option<u64> {
        self.get(object, offset).filter(|it| !it.is_absent(offset)).map(|it| it.place(offset))
    }

    /// As `place`, if none of the granule's pages is absent.
    pub fn complete_place(&self, object: ObjectId, offset: u64) -> Option<u64> {
        self.get(object, offset).filter(|it| it.absent.is_empty()).map(|it| it.place(offset))
    }

    pub fn get_or_add(
        &mut self,
        image: &Image,
        object: ObjectId,
        offset: u64,
    ) -> Result<&mut Granule, Error> {
        let start = granule_start(offset);
        if !self.granules.contains_key(&(object, start)) {
            let granule = Granule::new(self.take_slot((object, start))?, image.pages_held(object, start));
            self.granules.insert((object, start), granule);
        }
        Ok(self.granules.get_mut(&(object, start)).expect("it is there"))
    }

    /// Adds a granule of a space's own memory. It is all holes, and the caller fills it.
    pub fn add_own(&mut self, object: ObjectId, start: u64) -> Result<(), Error> {
        let slot = self.take_slot((object, start))?;
        let granule = Granule { is_own_memory: true, ..Granule::new(slot, Bitmap::default()) };
        let old = self.granules.insert((object, start), granule);
        debug_assert!(old.is_none());
        Ok(())
    }

    fn take_slot(&mut self, name: GranuleName) -> Result<u64, Error> {
        self.take_back_erased();
        if let Some(slot) = self.stretches.take_slot(name) {
            return Ok(slot);
        }
        let slot = self.free.pop().unwrap_or(self.unused);
        self.unused = self.unused.max(slot + GRANULE);
        Ok((self.unused <= STRETCHES.start).then_some(slot).ok_or(image::Error::Full)?)
    }

    fn take_back_erased(&mut self) {
        for slot in self.erased.1.try_iter() {
            if STRETCHES.contains(&slot) { self.stretches.give_back(slot) } else { self.free.push(slot) }
        }
    }

    pub fn stretches(&self) -> &Stretches {
        &self.stretches
    }

    /// Has the granules around an offset lie in order from now on, if there is room.
    pub fn reserve_stretch(&mut self, object: ObjectId, offset: u64, user: Option<SpaceId>) {
        if self.get(object, offset).is_none() {
            self.take_back_erased();
            self.stretches.reserve(object, offset, user);
        }
    }

    /// For a warm sandbox, which has no granules: frees all stretches but those with these places.
    pub fn keep_stretches_at(&mut self, places: impl Iterator<Item = u64>) {
        debug_assert!(self.granules.is_empty());
        self.stretches.keep_only(&places.map(stretch_start).collect());
    }

    /// Those that have some of an object's bytes, with their starts.
    pub fn granules_in(&self, object: ObjectId, bytes: &Range<u64>) -> impl Iterator<Item = (u64, &Granule)> {
        self.granules.range(names_in(object, bytes)).map(|(&(_, start), granule)| (start, granule))
    }

    /// Whether any page in a range of whole ones is absent from its granule.
    pub fn lacks_any(&self, object: ObjectId, pages: &Range<u64>) -> bool {
        self.granules_in(object, pages)
            .any(|(start, it)| it.lacks_any(pages.start.max(start)..pages.end.min(start + GRANULE)))
    }

    /// For bytes within a stretch that a wide mapping is to show. Adds their granules, and gives the part of them around
    /// `offset` that lies there. A thousand processes ask for the same, and only the first looks at each granule.
    pub fn widen(
        &mut self,
        image: &Image,
        (object, offset): PageName,
        bytes: &Range<u64>,
    ) -> Result<Option<WideRun>, Error> {
        let slot = self.get_or_add(image, object, offset)?.slot;
        if self.stretches.place(object, granule_start(offset)) != Some(slot) {
            return Ok(None);
        }
        let (first, mut known) = (stretch_start(offset), *self.stretches.known_mut(slot));
        let mut run = WideRun {
            bytes: bytes.clone(),
            place: stretch_start(slot),
            lacks_pages: false,
            to_enter: Vec::new(),
        };
        for start in (granule_start(bytes.start)..bytes.end).step_by(GRANULE as usize) {
            let (index, slot) = (((start - first) / GRANULE) as usize, run.place + (start - first));
            if known.witnessed.get(index) && (run.lacks_pages || known.complete.get(index)) {
                continue;
            }
            let granule = self.get_or_add(image, object, start)?;
            match granule.slot == slot {
                true => {}
                false if start < offset => {
                    (run.bytes.start, run.lacks_pages) = (start + GRANULE, false);
                    continue;
                }
                false => {
                    run.bytes.end = start;
                    break;
                }
            }
            if !known.witnessed.get(index) {
                run.to_enter.extend(granule.filled.set_runs().map(|pages| offsets_of(slot, pages)));
            }
            known.witnessed.set(index, true);
            known.complete.set(index, granule.absent.is_empty());
            run.lacks_pages |= granule.lacks_any(bytes.start.max(start)..bytes.end.min(start + GRANULE));
        }
        *self.stretches.known_mut(slot) = known;
        run.place += run.bytes.start - first;
        Ok(Some(run))
    }

    pub fn is_witnessed(&self, object: ObjectId, offset: u64) -> bool {
        self.get(object, offset).is_some_and(|granule| self.stretches.is_witnessed(granule.slot))
    }

    /// For pages of a granule that are about to be holes, and zeros their right bytes. Gives the granule's place.
    pub fn note_zeroed(&mut self, name: GranuleName, pages: Range<u64>) -> u64 {
        let granule = self.granules.get_mut(&name).expect("it is live");
        granule.set(pages, |_| false, false);
        if granule.filled.is_empty() && !std::mem::replace(&mut granule.is_listed, true) {
            self.emptied.push_back(name);
        }
        granule.slot
    }

    /// While more than `kept` have been emptied: the earliest that still seems empty. A wide mapping would bring
    /// its own back at once.
    pub fn take_emptied(&mut self, kept: usize) -> Option<GranuleName> {
        while self.emptied.len() > kept {
            let name = self.emptied.pop_front()?;
            if let Some(granule) = self.granules.get_mut(&name)
                && std::mem::take(&mut granule.is_listed)
                && granule.filled.is_empty()
                && !self.stretches.is_witnessed(granule.slot)
            {
                return Some(name);
            }
        }
        None
    }

    /// For pages of a granule that are holes now, and of which the image holds some.
    pub fn note_only_in_image(&mut self, image: &Image, object: ObjectId, pages: Range<u64>) {
        let granule = self.granules.get_mut(&(object, granule_start(pages.start))).expect("it is live");
        granule.note_only_in_image(pages.clone(), image.pages_held(object, granule_start(pages.start)));
        self.stretches.forget(granule.slot, |known| [&mut known.complete]);
    }

    /// The granules that overlap some bytes, and their parts of them.
    pub fn overlapping(&self, object: ObjectId, bytes: &Range<u64>) -> Vec<Range<u64>> {
        let parts = self
            .granules_in(object, bytes)
            .map(|(start, _)| bytes.start.max(start)..bytes.end.min(start + GRANULE));
        parts.filter(|part| !part.is_empty()).collect()
    }

    /// Those of some pages in one granule that are no holes. Any that has been written is among them.
    pub fn pages_with_memory(&self, object: ObjectId, pages: Range<u64>) -> Result<Vec<PageName>, Error> {
        debug_assert_eq!(granule_start(pages.start), granule_start(pages.end - 1));
        let Some(granule) = self.get(object, pages.start) else { return Ok(Vec::new()) };
        let (mut found, mut data) = (Vec::new(), 0);
        for page in pages_of(pages) {
            if !granule.is_filled(page) && data < granule.place(page) {
                data = self.memory.next_data(granule.place(page))?;
            }
            found.extend((granule.is_filled(page) || data == granule.place(page)).then_some((object, page)));
        }
        Ok(found)
    }

    /// Where an object's granules start that have absent pages.
    pub fn incomplete(&self, object: ObjectId) -> impl Iterator<Item = u64> {
        let granules = self.granules.range((object, 0)..=(object, u64::MAX));
        granules.filter(|(_, granule)| !granule.absent.is_empty()).map(|(&(_, start), _)| start)
    }

    pub fn all(&self) -> impl Iterator<Item = (GranuleName, &Granule)> {
        self.granules.iter().map(|(name, granule)| (*name, granule))
    }

    /// The first granule with this name or a later one.
    pub fn first_from(&self, name: GranuleName) -> Option<GranuleName> {
        self.granules.range(name..).next().map(|(name, _)| *name)
    }

    pub fn check_invariants(&self) {
        for (name, granule) in &self.granules {
            assert!(granule.absent.set_runs().flatten().all(|page| !granule.filled.get(page)), "{name:x?}");
            assert!(!self.stretches.is_complete(granule.slot) || granule.absent.is_empty(), "{name:x?}");
            assert!(!granule.is_own_memory || granule.absent.is_empty(), "{name:x?}");
        }
        let mut slots =
            Vec::from_iter(self.granules.values().map(|it| it.slot).chain(self.free.iter().copied()));
        slots.sort_unstable();
        assert!(slots.is_sorted_by(|slot, next| slot + GRANULE <= *next));
        assert!(
            slots.iter().all(|it| (OVERLAYS.end..self.unused).contains(it) || self.stretches.is_taken(*it))
        );
    }

    /// Frees granules that nothing maps any more.
    pub fn remove(&mut self, names: impl IntoIterator<Item = GranuleName>) -> Result<(), Error> {
        let removed: Vec<Granule> =
            names.into_iter().filter_map(|name| self.granules.remove(&name)).collect();
        let slots: Vec<u64> = removed.iter().map(|granule| granule.slot).collect();
        slots
            .iter()
            .for_each(|&slot| self.stretches.forget(slot, |it| [&mut it.complete, &mut it.witnessed]));
        let (memory, erased) = (Arc::clone(&self.memory), self.erased.0.clone());
        let erase = move || {
            slots
                .iter()
                .try_for_each(|&slot| memory.erase(slot..slot + GRANULE).map(|()| _ = erased.send(slot)))
        };
        if removed.iter().map(|granule| granule.filled.count()).sum::<usize>() > FEW
            && std::thread::Builder::new().name("eraser".into()).spawn(erase.clone()).is_ok()
        {
            return Ok(());
        }
        Ok(erase()?)
    }
}

impl Drop for Live {
    /// Freeing a heap takes longer than a replica that has just been demoted may keep silent.
    fn drop(&mut self) {
        if self.granules.values().map(|granule| granule.filled.count()).sum::<usize>() > FEW {
            let memory = Arc::clone(&self.memory);
            let _ = std::thread::Builder::new().name("eraser".into()).spawn(move || memory.erase(0..SIZE));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_heap_lies_in_order_whatever_was_touched_first() {
        let (mut image, mut live, heap) = (Image::new().unwrap(), Live::new().unwrap(), ObjectId(1));
        let starts = (0..16 * GRANULE).step_by(GRANULE as usize);
        live.reserve_stretch(heap, 5 * GRANULE, None);
        image.create(heap).unwrap();
        starts.clone().for_each(|start| image.write(heap, start, b"held").unwrap());
        let first = live.get_or_add(&image, heap, 5 * GRANULE).unwrap().slot - 5 * GRANULE;
        for start in starts {
            assert_eq!(live.get_or_add(&image, heap, start).unwrap().slot, first + start);
        }
    }
}
