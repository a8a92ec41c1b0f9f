//! Slots of a memfd that get their memory beforehand, for as long as it is being filled quickly.
//!
//! Finding and zeroing a page takes the host several times as long as all else that is done with it. Other threads
//! can do that for the next granules while this one is written.

use std::collections::VecDeque;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use crate::{GRANULE, move_to_spare_cores};

/// It is being filled if this many granules have been begun in this time, and three quarters as much has been written.
const STREAK: usize = 8;
const WITHIN: Duration = Duration::from_millis(500);
const AHEAD: usize = 3;

#[derive(Default)]
pub struct Reserve<Slot> {
    /// When the last granules were begun, and how many bytes were held then.
    begun: VecDeque<(Instant, u64)>,
    /// One that could not get a thread is as good as any other slot.
    coming: VecDeque<(Slot, Option<JoinHandle<()>>)>,
}

impl<Slot> Reserve<Slot> {
    /// Notes that a granule is begun while so many bytes are `held`, and may give it a slot with no holes.
    pub fn take(&mut self, held: u64) -> Option<Slot> {
        if self.begun.len() > STREAK {
            self.begun.pop_front();
        }
        self.begun.push_back((Instant::now(), held));
        if self.is_being_filled() { self.take_finished() } else { None }
    }

    pub fn wants_more(&self) -> bool {
        self.coming.len() < AHEAD && self.is_being_filled()
    }

    /// Takes a slot that is all hole.
    pub fn add(&mut self, slot: Slot, populate: impl FnOnce() + Send + 'static) {
        let thread = std::thread::Builder::new().name("reserve".into()).spawn(|| {
            move_to_spare_cores();
            populate();
        });
        self.coming.push_back((slot, thread.ok()));
    }

    pub fn is_empty(&self) -> bool {
        self.coming.is_empty()
    }

    /// A slot that is no longer wanted. Its memory must be given back.
    pub fn take_surplus(&mut self) -> Option<Slot> {
        if self.is_empty() || self.is_being_filled() { None } else { self.take_finished() }
    }

    /// Until then it could fill holes that the slot's user has made.
    fn take_finished(&mut self) -> Option<Slot> {
        self.coming.pop_front_if(|(_, thread)| thread.iter().all(JoinHandle::is_finished)).map(|(slot, _)| slot)
    }

    fn is_being_filled(&self) -> bool {
        self.begun.front().zip(self.begun.get(STREAK)).is_some_and(|((began, before), (_, after))| {
            *after >= before + STREAK as u64 * GRANULE / 4 * 3 && began.elapsed() < WITHIN
        })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::channel;

    use super::*;

    #[test]
    fn granules_that_stay_nearly_empty_get_no_memory_beforehand() {
        let mut reserve = Reserve::<u8>::default();
        for granule in 0..100 {
            assert!(reserve.take(granule * GRANULE / 2).is_none() && !reserve.wants_more());
        }
    }

    #[test]
    fn a_slot_is_not_given_out_while_it_is_being_populated() {
        let (mut reserve, (end, ended)) = (Reserve::default(), channel::<()>());
        reserve.add(7, move || _ = ended.recv());
        for granule in 0..20 {
            assert_eq!((reserve.take(granule * GRANULE), reserve.take_surplus()), (None, None));
        }
        drop(end);
        let mut tries = (20..).map(|granule| reserve.take(granule * GRANULE).or_else(|| reserve.take_surplus()));
        assert_eq!(tries.find_map(|slot| slot), Some(7));
    }
}
