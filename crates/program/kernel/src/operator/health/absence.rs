//! Whether the program may be failing only because a peer of its is out of reach.

use std::time::Duration;

use operations::health::Absence;
use state::Moment;
use tcp::Absentee;

use crate::Kernel;
use crate::file::Ready;

/// Peers are asked each second, and one probe may be lost.
const TIME_TO_ANSWER: Duration = Duration::from_millis(1500);
/// A program may give up on a new connection within a second.
const TIME_TO_ACCEPT: Duration = Duration::from_millis(300);
/// Nothing else would ever free a program that waits for a machine which has vanished.
const GONE_AFTER: Duration = Duration::from_secs(300);

impl Kernel {
    pub(super) fn find_absence(&mut self, now: Moment) -> Absence {
        let mut absent = self.with_stack(|stack| stack.ask_peers(now));
        absent.retain(|it| it.asked_for >= if it.is_opening { TIME_TO_ACCEPT } else { TIME_TO_ANSWER });
        let is_awaited =
            |it: &Absentee| it.silent_for < GONE_AFTER && self.is_watched(it.id, Ready::READ | Ready::WRITE);
        Absence { of_any_peer: !absent.is_empty(), of_an_awaited_peer: absent.iter().any(is_awaited) }
    }
}
