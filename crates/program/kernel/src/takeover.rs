//! The wake-ups that an image of state version 2 may be owed, and has no record of.

use crate::{Kernel, fs};

impl Kernel {
    /// For any other image these are needless, and harmless.
    pub(crate) fn make_up_for_wake_ups(&mut self) {
        self.offer_all_signals();
        fs::wake_deadlocked(self, |_| true);
        for (_, heir) in self.waits.in_order(self.waits.heirs.iter().copied()) {
            self.nudge(heir);
        }
        self.presume_terminal_writers();
        self.presume_short_writes();
        self.presume_refused_datagrams();
    }
}
