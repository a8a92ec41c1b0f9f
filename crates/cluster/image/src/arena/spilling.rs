//! Places for the frames that have no home.
//!
//! While an export is under way, each page that changes leaves its old bytes in one. Having the host find memory for
//! that, and take it back, costs ten times what the copy does. So places are used again for as long as spilling goes on.

use std::ptr;

use rustix::mm::Advice;

use super::{Arena, Ledger, Place};
use crate::{GRANULE_PAGES, Page};

/// Once a slot has been filled, memory is asked for in runs of this many pages.
const AT_ONCE: usize = 16;
/// Vacant places are given back after this many sweeps, unless one in [`NEEDED`] has been wanted meanwhile.
const KEPT_FOR: u32 = 100;
const NEEDED: usize = 8;

#[derive(Default)]
pub(super) struct Spills {
    /// The newest comes last, and has had so many of its places taken.
    slots: Vec<usize>,
    taken: usize,
    pub vacant: Vec<Place>,
    /// Since the vacant places were last judged.
    wanted: usize,
    sweeps: u32,
}

impl Spills {
    pub fn has_surplus(&self) -> bool {
        self.slots.len() > 1 && !self.vacant.is_empty()
    }
}

impl Ledger {
    fn fresh_spill_place(&mut self) -> Place {
        if self.spills.slots.is_empty() || self.spills.taken == GRANULE_PAGES as usize {
            let slot = self.attach_slot();
            self.slots[slot].takes_spills = true;
            self.spills.slots.push(slot);
            self.spills.taken = 0;
        }
        self.spills.taken += 1;
        Place::new(self.spills.slots[self.spills.slots.len() - 1], self.spills.taken - 1)
    }

    /// For each sweep. In the end it leaves all spill slots but the newest to be swept.
    pub(super) fn review_spills(&mut self, is_forsaken: bool) {
        let Self { spills, slots, unswept, .. } = self;
        spills.sweeps += 1;
        if spills.sweeps < KEPT_FOR && !is_forsaken {
            return;
        }
        if spills.has_surplus() && (is_forsaken || spills.wanted * NEEDED < spills.vacant.len()) {
            for slot in spills.slots.drain(..spills.slots.len() - 1) {
                (slots[slot].attached, slots[slot].takes_spills) = (false, false);
                unswept.insert(slot);
            }
            spills.vacant.retain(|place| slots[place.slot()].takes_spills);
            spills.vacant.shrink_to_fit();
        }
        (spills.wanted, spills.sweeps) = (0, 0);
    }
}

impl Arena {
    /// Claims a place in a spill slot, and fills it.
    pub(super) fn spill(&self, bytes: &Page) -> Place {
        let mut ledger = self.ledger();
        ledger.spills.wanted += 1;
        let vacant = ledger.spills.vacant.pop();
        let place = vacant.unwrap_or_else(|| ledger.fresh_spill_place());
        let begins_run =
            vacant.is_none() && ledger.spills.slots.len() > 1 && place.page().is_multiple_of(AT_ONCE);
        ledger.claim(place);
        drop(ledger);
        if begins_run {
            self.advise(place, AT_ONCE, Advice::LinuxPopulateWrite);
        }
        // SAFETY: the page is inside the mapping, and was claimed just now.
        unsafe { ptr::copy_nonoverlapping(bytes.as_ptr(), self.address(place), bytes.len()) };
        place
    }
}
