//! Turns the host's time into that of the parts which read no clock, and back.

use std::time::Instant;

use state::Moment;

#[derive(Clone, Copy)]
pub(super) struct Clock {
    pub zero: Instant,
}

impl Clock {
    pub fn now(self) -> Moment {
        self.moment(Instant::now())
    }

    pub fn moment(self, instant: Instant) -> Moment {
        Moment(0) + (instant - self.zero)
    }

    pub fn instant(self, moment: Moment) -> Instant {
        self.zero + (moment - Moment(0))
    }
}
