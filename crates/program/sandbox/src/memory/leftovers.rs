//! Host mappings that outlive their space.
//!
//! The children of one parent mostly use the same windows, and opening those is most of what a `fork` costs. So when
//! a space ends, its process keeps them, without their drafts. The next space there takes over each that is exactly
//! what it would have got by a fault, and the others are unmapped before it runs.
//!
//! What a backup has mapped [beforehand](super::warm) is taken over in the same way.

use std::ops::Range;

use abi::{GuestAddr, Protection};
use kernel::{Backing, Mapping, SpaceId};
use platform::{Access, ProcessId, Tracking};
use runtime::protocol::MAX_LEFTOVERS;
use serde::{Deserialize, Serialize};

use super::opening::MOST_COPIED;
use super::windows::{Origin, Shows, Window};
use super::{EVERYWHERE, Memory};
use crate::Error;

/// The space may never touch a window. Copying more pages than this for it costs more than its fault would.
const MOST_COPIES: usize = 16;

/// Nothing may touch it, since its pages may be anyone's by now.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Leftover {
    pub range: Range<u64>,
    pub origin: Origin,
    pub is_writable: bool,
}

/// Those of one process.
#[derive(Default)]
pub(super) struct Leftovers {
    /// In the order of their addresses.
    pub all: Vec<Leftover>,
    /// No thread has ever run in the process. The windows were made for the space that will, and are still protected.
    pub are_new: bool,
}

impl Memory {
    /// Closes all windows of a space that has ended. The last one has no parent to come back.
    pub(super) fn leave_windows(&mut self, space: SpaceId) -> Result<(), Error> {
        let is_last = self.spaces.len() == 1;
        if is_last
            || self.blanks.count(space) > 0
            || self.windows.count(space) > MAX_LEFTOVERS
            || self.platform.tracking() != Tracking::Logged
        {
            return self.unmap(space, EVERYWHERE);
        }
        let process = self.process_of(space)?;
        let windows = Vec::from_iter(self.windows.overlapping(space, &EVERYWHERE).cloned());
        for span in spans(&windows, |window| window.origin.is_none().then_some(&window.range)) {
            self.unmap(space, span)?;
        }
        for span in spans(&windows, |window| window.is_private().then_some(&window.range)) {
            self.platform.discard_any(process, &span)?;
        }
        let leftovers = windows.into_iter().filter_map(|Window { range, origin, is_writable, .. }| {
            Some(Leftover { range, origin: origin?, is_writable })
        });
        self.leftovers.insert(process, Leftovers { all: leftovers.collect(), are_new: false });
        self.forget_windows(space, EVERYWHERE)
    }

    pub(super) fn drop_leftovers(&mut self) -> Result<(), Error> {
        for (process, leftovers) in std::mem::take(&mut self.leftovers) {
            for span in spans(&leftovers.all, |leftover| Some(&leftover.range)) {
                self.platform.unmap(process, span)?;
            }
        }
        Ok(())
    }

    /// For a space that has just got the process, and has these among its mappings.
    pub(super) fn take_leftovers(
        &mut self,
        process: ProcessId,
        space: SpaceId,
        mappings: &[Mapping],
    ) -> Result<(), Error> {
        let Leftovers { all, are_new } = self.leftovers.remove(&process).unwrap_or_default();
        if are_new && self.platform.tracking() == Tracking::Logged {
            // Nothing has been written yet, so the first cut need not scan it all.
            self.platform.take_unlogged_faults(process)?;
        }
        let mut verdicts = Vec::new();
        for leftover in all {
            let (start, end) = (GuestAddr(leftover.range.start), GuestAddr(leftover.range.end));
            let mapping = mappings.get(mappings.partition_point(|it| it.range.end <= start));
            let is_taken = match mapping.filter(|it| it.range.start <= start && end <= it.range.end) {
                Some(mapping) => self.take_leftover(process, space, &leftover, mapping, are_new)?,
                None => false,
            };
            verdicts.push((leftover.range, is_taken));
        }
        let unwanted = spans(&verdicts, |(range, is_taken)| (!is_taken).then_some(range));
        unwanted.into_iter().try_for_each(|span| Ok(self.platform.unmap(process, span)?))
    }

    fn take_leftover(
        &mut self,
        process: ProcessId,
        space: SpaceId,
        Leftover { range, origin, is_writable }: &Leftover,
        mapping: &Mapping,
        is_new: bool,
    ) -> Result<bool, Error> {
        let access = Access {
            write: mapping.protection.contains(Protection::WRITE),
            execute: mapping.protection.contains(Protection::EXECUTE),
        };
        if mapping.protection.is_empty() || access.write != *is_writable {
            return Ok(false);
        }
        match mapping.backing {
            Backing::Blob(blob) if *origin == Origin::in_blob(blob, mapping) => {
                let window = Window::new(range.clone(), Shows::Blob, false);
                self.windows.insert(space, Window { origin: Some(*origin), ..window });
            }
            Backing::Object(object) if object == space.object() && origin.is_private() => {
                if !self.image.contains(object) || !self.live.overlapping(object, range).is_empty() {
                    return Ok(false);
                }
                let layout = self.image.lay_out(object, range.clone());
                // In a crowd, each would copy what all can share after a fault.
                let most = if self.has_many_copies() { MOST_COPIED / 16 } else { MOST_COPIED };
                let is_worth_it = layout.to_copy.count() <= MOST_COPIES
                    || is_new
                        && self.spaces[&space].uncharged + layout.to_copy.count() as u64 * image::PAGE
                            <= most;
                if *origin != Origin::in_image(&layout, range, access) || !is_worth_it {
                    return Ok(false);
                }
                let (on_host, window) = self.plan_private(space, range.clone(), layout, access)?;
                if !is_new || !on_host.copies.is_empty() {
                    self.platform.renew_private(process, &on_host)?;
                }
                self.windows.insert(space, window);
            }
            _ => return Ok(false),
        }
        Ok(true)
    }
}

/// The ranges from the first to the last of each run of chosen items. They may have gaps.
fn spans<T>(items: &[T], chosen: impl Fn(&T) -> Option<&Range<u64>>) -> Vec<Range<u64>> {
    let runs = items.chunk_by(|item, next| chosen(item).is_some() == chosen(next).is_some());
    runs.filter_map(|run| Some(chosen(run.first()?)?.start..chosen(run.last()?)?.end)).collect()
}
