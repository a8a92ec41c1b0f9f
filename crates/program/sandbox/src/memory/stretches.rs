//! Parts of the memfd of live pages in which a large object's granules lie in order, so that one host mapping can
//! cover them all.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use image::{Bitmap, GRANULE};
use kernel::SpaceId;
use state::ObjectId;

use super::live::{GranuleName, SIZE};

/// Each is for an aligned block of this size in its object.
pub(super) const STRETCH: u64 = 512 * GRANULE;
pub(super) const STRETCHES: Range<u64> = SIZE / 2..SIZE;

pub(super) fn stretch_start(offset: u64) -> u64 {
    offset - offset % STRETCH
}

fn position(offset: u64) -> usize {
    (offset % STRETCH / GRANULE) as usize
}

/// Of a stretch's granules, by their slots.
#[derive(Clone, Copy, Default)]
pub(super) struct Known {
    /// Those that a wide mapping has shown. If the witness lacks one of their pages, that may have a write which no
    /// process's page tables show.
    pub witnessed: Bitmap,
    /// Some of those that have no absent page.
    pub complete: Bitmap,
}

struct Stretch {
    name: GranuleName,
    /// The slots that are a granule's, or are being erased. It ends with the last of them.
    taken: Bitmap,
    known: Known,
    /// A backup makes it for no space in particular.
    first_user: Option<SpaceId>,
}

/// Invariant: each is the other's inverse.
#[derive(Default)]
pub(super) struct Stretches {
    by_place: BTreeMap<u64, Stretch>,
    places: BTreeMap<GranuleName, u64>,
}

impl Stretches {
    /// Does nothing if the offset has one, or there is no room.
    pub fn reserve(&mut self, object: ObjectId, offset: u64, first_user: Option<SpaceId>) {
        let name = (object, stretch_start(offset));
        if !self.places.contains_key(&name)
            && let Some(place) =
                STRETCHES.step_by(STRETCH as usize).find(|it| !self.by_place.contains_key(it))
        {
            self.places.insert(name, place);
            self.by_place.insert(
                place,
                Stretch { name, taken: Bitmap::default(), known: Known::default(), first_user },
            );
        }
    }

    /// Where a byte belongs. Its granule lies elsewhere if it is older than the stretch, or found its slot being erased.
    pub fn place(&self, object: ObjectId, offset: u64) -> Option<u64> {
        Some(self.places.get(&(object, stretch_start(offset)))? + offset % STRETCH)
    }

    /// Whether the offset has one that was not made for this space.
    pub fn is_anothers(&self, object: ObjectId, offset: u64, space: SpaceId) -> bool {
        self.place(object, offset)
            .is_some_and(|it| self.by_place[&stretch_start(it)].first_user != Some(space))
    }

    pub fn len(&self) -> usize {
        self.places.len()
    }

    /// By where they start.
    pub fn keep_only(&mut self, places: &BTreeSet<u64>) {
        self.by_place.retain(|place, _| places.contains(place));
        self.places.retain(|_, place| places.contains(place));
    }

    pub fn is_taken(&self, slot: u64) -> bool {
        self.by_place.get(&stretch_start(slot)).is_some_and(|it| it.taken.get(position(slot)))
    }

    pub fn is_witnessed(&self, slot: u64) -> bool {
        self.by_place.get(&stretch_start(slot)).is_some_and(|it| it.known.witnessed.get(position(slot)))
    }

    pub fn is_complete(&self, slot: u64) -> bool {
        self.by_place.get(&stretch_start(slot)).is_some_and(|it| it.known.complete.get(position(slot)))
    }

    /// Of the stretch that has this slot.
    pub fn known_mut(&mut self, slot: u64) -> &mut Known {
        &mut self.by_place.get_mut(&stretch_start(slot)).expect("the slot is in a stretch").known
    }

    /// Any slot may be named.
    pub fn forget<const N: usize>(&mut self, slot: u64, facts: impl FnOnce(&mut Known) -> [&mut Bitmap; N]) {
        if let Some(stretch) = self.by_place.get_mut(&stretch_start(slot)) {
            facts(&mut stretch.known).into_iter().for_each(|fact| fact.set(position(slot), false));
        }
    }

    pub fn take_slot(&mut self, (object, start): GranuleName) -> Option<u64> {
        let slot = self.place(object, start).filter(|slot| !self.is_taken(*slot))?;
        self.by_place.get_mut(&stretch_start(slot))?.taken.set(position(slot), true);
        Some(slot)
    }

    /// For a slot that is all hole again.
    pub fn give_back(&mut self, slot: u64) {
        let stretch = self.by_place.get_mut(&stretch_start(slot)).expect("it has a slot that is taken");
        stretch.taken.set(position(slot), false);
        if stretch.taken.is_empty() {
            self.places.remove(&stretch.name);
            self.by_place.remove(&stretch_start(slot));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slot_is_taken_once_and_a_stretch_serves_another_object_after_its_last_is_back() {
        let (mut stretches, [one, other]) = (Stretches::default(), [1, 2].map(ObjectId));
        stretches.reserve(one, STRETCH + 5, Some(SpaceId(7)));
        let mut take = |granule: u64| stretches.take_slot((one, STRETCH + granule * GRANULE));
        let slots = [3, 0].map(|granule| STRETCHES.start + granule * GRANULE);
        assert_eq!([3, 0, 3, 512].map(&mut take), [Some(slots[0]), Some(slots[1]), None, None]);

        stretches.give_back(slots[0]);
        assert_eq!([7, 8].map(|it| stretches.is_anothers(one, STRETCH, SpaceId(it))), [false, true]);
        stretches.give_back(slots[1]);
        stretches.reserve(other, 0, None);
        assert_eq!((stretches.place(one, STRETCH), stretches.place(other, 0)), (None, Some(STRETCHES.start)));
    }
}
