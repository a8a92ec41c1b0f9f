//! The computing threads' share of the CPUs.
//!
//! Woken threads go first, and may never run out. So the time that they take while computing ones wait is a debt,
//! and when that has grown to a slice, the computing ones go first until it is paid. Each kind then has half.

use std::time::Duration;

use crate::scheduler::TIME_SLICE;

#[derive(Default)]
pub(crate) struct Share {
    debt: Duration,
    is_due: bool,
}

impl Share {
    pub fn borrow(&mut self, time: Duration) {
        self.debt = (self.debt + time).min(TIME_SLICE);
        self.is_due |= self.debt == TIME_SLICE;
    }

    pub fn repay(&mut self, time: Duration) {
        self.debt = self.debt.saturating_sub(time);
        self.is_due &= !self.debt.is_zero();
    }

    /// For how long the computing threads go first, if they do.
    pub fn due(&self) -> Option<Duration> {
        self.is_due.then_some(self.debt)
    }
}
