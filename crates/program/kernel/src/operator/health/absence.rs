//! Whether the program may be failing only because a peer of its is out of reach.

use std::time::Duration;

use operations::health::Absence;
use state::Moment;
use tcp::{Absentee, SocketId};

use crate::Kernel;
use crate::file::Ready;

/// Peers are asked each second, and one probe may be lost.
const TIME_TO_ANSWER: Duration = Duration::from_millis(1500);
/// A program may give up on a new connection within a second.
const TIME_TO_ACCEPT: Duration = Duration::from_millis(300);
/// Nothing else would ever free a program that waits for a machine which has vanished.
const GONE_AFTER: Duration = Duration::from_secs(300);
/// Until the first look at a program's trouble, or the next.
const REMEMBERED_FOR: Duration = Duration::from_secs(3);

impl Kernel {
    /// A connection that is given up unanswered may have come and gone between two looks.
    pub(crate) fn note_abandoned_call(&mut self, now: Moment, socket: SocketId) {
        if self.net.stack.statistics(now, socket).since_ack_received >= TIME_TO_ACCEPT {
            self.operator.health.abandoned_call = Some(now);
        }
    }

    pub(super) fn find_absence(&mut self, now: Moment) -> Absence {
        let mut absent = self.with_stack(|stack| stack.ask_peers(now));
        absent.retain(|it| it.asked_for >= if it.is_opening { TIME_TO_ACCEPT } else { TIME_TO_ANSWER });
        let is_awaited =
            |it: &Absentee| it.silent_for < GONE_AFTER && self.is_watched(it.id, Ready::READ | Ready::WRITE);
        let has_given_up = self.operator.health.abandoned_call.is_some_and(|at| now < at + REMEMBERED_FOR);
        let of_an_awaited_peer = has_given_up || absent.iter().any(is_awaited);
        Absence { of_any_peer: has_given_up || !absent.is_empty(), of_an_awaited_peer }
    }
}
