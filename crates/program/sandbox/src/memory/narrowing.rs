//! Narrow windows, for relatives that would spend all their time on copying their pages.
//!
//! Their copies may take many times what the image does. A fault that copied a granule to read one page would stall
//! them for seconds, and for good if the copies don't all fit. So such *wide* windows are opened at a bounded pace.
//! Other faults copy only their page, into a *blank*: a host mapping in which each page faults until it is filled.
//! Only the filled pages are windows. A blank ends wherever its range is unmapped, as a window would.

use std::ops::Range;
use std::time::{Duration, Instant};

use image::PAGE;
use kernel::SpaceId;
use platform::Access;
use runtime::protocol::PageIn;

use super::Memory;
use super::windows::{Shows, Window};
use crate::Error;

/// Copying so many pages costs about as much as a host mapping.
pub(super) const FEW_COPIES: usize = 16;
/// Wide windows may take one part in this many of the time.
const PACE: u32 = 3;
/// After copies have been dropped for lack of room, more would only push out others.
const AFTER_AN_EVICTION: Duration = Duration::from_secs(2);
/// So many faults in a row, each this near the last one's window, are a sweep.
const FAULTS_IN_A_SWEEP: u32 = 8;
const NEAR: u64 = 32 * PAGE;

#[derive(Default)]
pub(super) struct Pace {
    not_before: Option<Instant>,
}

impl Pace {
    pub fn note_copying(&mut self, began: Instant) {
        self.not_before = self.not_before.max(Some(began + began.elapsed() * PACE));
    }

    pub fn note_eviction(&mut self) {
        self.not_before = Some(Instant::now() + AFTER_AN_EVICTION);
    }
}

/// A space's last private window, and how many in a row were each near the one before.
#[derive(Default)]
pub(super) struct Trail {
    last: Range<u64>,
    length: u32,
}

impl Trail {
    fn length_with(&self, page: u64) -> u32 {
        let is_near = self.last.start <= page + NEAR && page < self.last.end + NEAR;
        if is_near { self.length.saturating_add(1) } else { 0 }
    }

    pub fn extend(&mut self, page: u64, window: Range<u64>) {
        *self = Self { last: window, length: self.length_with(page) };
    }
}

impl Memory {
    /// The copies of a parent and one child are no more than the image. And a sweep uses all that it gets.
    pub(super) fn may_copy_much(&self, space: SpaceId, page: u64, now: Instant) -> bool {
        self.spaces.len() <= 2
            || !self.has_many_copies()
            || self.pace.not_before.is_none_or(|at| at <= now)
            || self.spaces[&space].trail.length_with(page) >= FAULTS_IN_A_SWEEP
    }

    /// `room` is what a wide window would cover.
    pub(super) fn open_narrow(
        &mut self,
        fault: &PageIn,
        room: Range<u64>,
        access: Access,
    ) -> Result<(), Error> {
        let (space, page) = (fault.space, fault.address - fault.address % PAGE);
        let (process, object) = (self.process_of(space)?, space.object());
        let shows = Shows::Private { object, over_zeros: false };
        if self.blanks.at(space, page).is_none_or(|blank| blank.is_writable != access.write) {
            self.platform.map_blank(process, &room, access, fault.has_company)?;
            self.blanks.remove(space, &room);
            self.blanks.insert(space, Window::new(room, shows, access.write));
        }
        let mut bytes = [0; PAGE as usize];
        self.image.read(object, page, &mut bytes)?;
        self.platform.fill(process, page, &bytes, access.write)?;
        self.note_uncharged(space, PAGE);
        self.windows
            .insert(space, Window { is_narrow: true, ..Window::new(page..page + PAGE, shows, access.write) });
        Ok(())
    }
}
