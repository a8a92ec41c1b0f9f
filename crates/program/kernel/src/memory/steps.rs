//! Changing much of the memory map in [turns](crate::turn).

use std::ops::Range;

use abi::{Errno, GuestAddr, PAGE_SIZE};

use super::Area;
use crate::call::{Call, Outcome};
use crate::fs;

/// The host may take 30 µs for each.
const AREAS: usize = 256;
/// It takes about 20 ms to unmap this much that has been written. Only it knows what has, and a reservation may be
/// terabytes. So a step may be longer where there would else be more than so many.
const BYTES: u64 = 256 << 20;
const MOST_STEPS_BY_BYTES: u64 = 128;

impl Call<'_> {
    /// What one turn may take on of a range, from `start`.
    fn step_of(&self, range: &Range<GuestAddr>, start: GuestAddr) -> Range<GuestAddr> {
        // Each step costs its thread a wait for a CPU, so there are no more than the memory in use could fill.
        let mut room = match self.host.memory_used().div_ceil(BYTES).min(MOST_STEPS_BY_BYTES) {
            0 | 1 => u64::MAX,
            steps => ((range.end - range.start) / steps).next_multiple_of(BYTES).max(BYTES),
        };
        for (count, part) in self.kernel.memory.parts_in(self.space, &(start..range.end)).enumerate() {
            // `PROT_GROWSDOWN` finds its range anew in each turn, by where such an area starts.
            let len = if part.protection.is_empty() || part.grows_down { 0 } else { part.len() };
            if count == AREAS || len > room {
                return start..part.start + if count == AREAS { 0 } else { room };
            }
            room -= len;
        }
        start..range.end
    }

    /// Works on a range from its start, and pauses after each step, or when it has copied a step's worth of files.
    /// `copies` says for which areas `work` does that.
    pub fn in_steps(
        &mut self,
        range: &Range<GuestAddr>,
        copies: impl Fn(&Self, &Area) -> bool,
        work: impl FnOnce(&mut Self, &Range<GuestAddr>) -> Result<(), Errno>,
    ) -> Outcome {
        let mut step = self.step_of(range, range.start + self.progress.done);
        let mut room = fs::STEP;
        for part in self.kernel.memory.parts(self.space, &step).iter().filter(|part| copies(self, part)) {
            let Some(left) = room.checked_sub(self.file_bytes(part).next_multiple_of(PAGE_SIZE)) else {
                step.end = part.start + room;
                break;
            };
            room = left;
        }
        work(self, &step)?;
        if step.end < range.end { self.pause(step.end - range.start) } else { Ok(0) }
    }

    /// For `munmap`. Other threads go on meanwhile, and may map what has become free.
    pub fn unmap_in_steps(&mut self, range: &Range<GuestAddr>) -> Outcome {
        let unmap = |cx: &mut Self, step: &Range<GuestAddr>| {
            cx.unmap(step);
            Ok(())
        };
        match self.may_change_maps_in_steps() {
            true => self.in_steps(range, |_, _| false, unmap),
            false => Ok(unmap(self, range).map(|()| 0)?),
        }
    }

    /// For a call that is about to unmap a range, and can be made again from its start. Pauses until one step of that
    /// is left. The space's other threads are [held back](super::replacing) meanwhile, so they see a single change.
    pub fn make_way(&mut self, range: &Range<GuestAddr>) -> Outcome<()> {
        let step = self.step_of(range, range.start);
        if step.end == range.end || !self.may_change_maps_in_steps() {
            return Ok(());
        }
        self.unmap(&step);
        self.begin_replacing();
        self.pause(0)
    }

    /// A kernel of release 0.4 would go on wrongly with such a call.
    pub(super) fn may_change_maps_in_steps(&self) -> bool {
        self.host.state_version() > state::StateVersion(4)
    }
}
