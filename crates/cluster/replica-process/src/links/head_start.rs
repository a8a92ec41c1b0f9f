//! The first epochs on a link that has turned out to be long.
//!
//! TCP starts with a small window and doubles it in each round trip. At 200 ms that takes two seconds to
//! reach the pace of a busy service. Until it has, epochs take the shortcut, and the link gets enough of them
//! to open its window. Only the feed's own window holds datagrams back, so this is kept short.

use std::time::{Duration, Instant};

use super::pieces::Twin;

const LASTS: Duration = Duration::from_secs(3);
/// A link that has carried no epoch for this long, as one between backups has, starts again.
const COLD_AFTER: Duration = Duration::from_secs(2);
/// With this much waiting for its socket, a link is spared what has gone ahead. It would only fall behind.
pub(super) const ENOUGH_BACKLOG: usize = 1 << 20;

#[derive(Default)]
pub(super) struct HeadStart {
    /// When it began, and when the link last had an epoch to carry.
    span: Option<(Instant, Instant)>,
    /// The last message that took the shortcut. The next must not overtake it.
    pub last: Option<Twin>,
}

impl HeadStart {
    /// Notes a message of epochs on a long link, and says whether it should go ahead.
    pub fn covers(&mut self, now: Instant) -> bool {
        if self.span.take_if(|(_, used)| now >= *used + COLD_AFTER).is_some() {
            self.last = None;
        }
        let (began, used) = self.span.get_or_insert((now, now));
        *used = now;
        now < *began + LASTS
    }
}
