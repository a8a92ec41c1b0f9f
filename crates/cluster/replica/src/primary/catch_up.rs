//! Slowing a program that would outrun a copy of its image.
//!
//! A copy is in vain if the log no longer reaches back to it when it ends. So once half of the log that is kept for it
//! is used, the program may go on only so fast that the rest lasts. After a copy in vain all the same, it is slowed
//! from the start, and twice as much each time. That ends when the replica has caught up.

use budget::settings::copies::{FIRST_LEAST_LOG_RATE, LOG_LASTS, MOST_SLOWINGS};

use crate::local::Local;

#[derive(Default)]
pub(super) struct CatchUp {
    /// The replica will need the entries after this one, while they are still kept.
    needs_after: Option<u64>,
    was_copying: bool,
    times_outrun: u32,
    is_slowing: bool,
}

impl CatchUp {
    /// For a replica that is not current, and has the log up to `received`.
    pub fn review(&mut self, local: &Local, is_copying: bool, received: u64) {
        if is_copying && !self.was_copying {
            self.needs_after = Some(local.consensus.committed());
        }
        self.was_copying = is_copying;
        self.needs_after = self.needs_after.map(|index| index.max(received));
        if self.needs_after.take_if(|index| *index < local.log().base().index).is_some() {
            self.times_outrun = MOST_SLOWINGS.min(self.times_outrun + 1);
        }
        // From here on it may lag like any other backup.
        if !is_copying
            && self.room(local).is_some_and(|room| room + local.config.limits.window >= all_room(local))
        {
            *self = Self::default();
        }
        self.is_slowing |=
            self.times_outrun > 0 || self.room(local).is_some_and(|room| room < all_room(local) / 2);
    }

    /// The most bytes that the log should grow by in a second. A copy that has been outrun is beyond help.
    pub fn rate(&self, local: &Local) -> Option<f64> {
        let room = self.room(local).filter(|_| self.is_slowing)?.min(all_room(local) / 2);
        let rate = (room as f64 / LOG_LASTS.as_secs_f64()).max(FIRST_LEAST_LOG_RATE);
        Some(rate / f64::from(1 << self.times_outrun))
    }

    fn room(&self, local: &Local) -> Option<u64> {
        let used = local.log().bytes_between(self.needs_after?, local.log().last().index);
        Some(all_room(local).saturating_sub(used))
    }
}

/// The rest is for a source that was a little behind when the copy began.
fn all_room(local: &Local) -> u64 {
    local.config.limits.log_for_catch_up / 8 * 7
}
