//! A new primary's first epochs, on a link that is late.
//!
//! The link has been idle, so TCP starts with ten segments and doubles them in each round trip. At 200 ms that
//! takes two seconds to reach the backlog of one failover. Until it has, epochs take the shortcut as well.

use std::time::{Duration, Instant};

use super::pieces::Twin;

/// Three seconds of a busy service. Only the feed's window holds datagrams back, so they never carry more.
const HEAD_START: usize = 32 << 20;
/// A link that has carried no epoch for this long has lost its window.
const COLD_AFTER: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct HeadStart {
    warm_until: Option<Instant>,
    bytes_left: usize,
    /// The last message that took the shortcut. The next must not overtake it.
    pub last: Option<Twin>,
}

impl HeadStart {
    /// Counts a message of epochs, and says whether it is among the first.
    pub fn covers(&mut self, now: Instant, bytes: usize) -> bool {
        if self.warm_until.replace(now + COLD_AFTER).is_none_or(|until| now >= until) {
            (self.bytes_left, self.last) = (HEAD_START, None);
        }
        self.bytes_left = self.bytes_left.saturating_sub(bytes);
        self.bytes_left > 0
    }
}
