//! Probes that follow a bare ACK, until the peer is heard. They never end a connection.
//!
//! An ACK that opens a window may have gone to a gateway without a link, and its peer would wait for minutes.
//! Any other may have come several times. Linux's NAT takes four for a sign of a dead peer, and forgets the connection
//! after five minutes unless that peer speaks.

use std::time::Duration;

use state::Moment;

use super::stale::PROBE_EVERY;
use super::{Connection, Stream};

const PROBES: u8 = 4;
const BEFORE_A_NAT_FORGETS: Duration = Duration::from_secs(120);
/// A crowd's probes are spread over so many seconds more.
const SPREAD: u64 = 60;

#[derive(Clone, Copy, Debug)]
pub(super) struct Reminder {
    pub due: Moment,
    left: u8,
}

impl Connection {
    /// Whether its peer may be sent an ACK that Linux would not send. One that has finished needs none, and may have
    /// forgotten the connection. Its reset would fail a write that succeeds on Linux.
    pub fn may_be_prompted(&self) -> bool {
        !self.route.is_internal() && !self.state.peer_has_finished()
    }
}

impl Stream<'_> {
    /// A bare ACK may be the last packet that the peer has had. Once in a pause is enough: two services would else
    /// answer each other's probes with ACKs, and follow those with probes, for ever.
    pub fn remind_later(&mut self) {
        if self.unsaved.reminded_at == Some((self.connection.received, self.connection.sent)) {
            return;
        }
        self.remind_in(BEFORE_A_NAT_FORGETS + Duration::from_secs(self.id.0 % SPREAD));
    }

    pub(super) fn remind_in(&mut self, wait: Duration) {
        let due = self.now + wait;
        if self.connection.may_be_prompted() && self.unsaved.reminder.is_none_or(|it| due < it.due) {
            self.unsaved.reminder = Some(Reminder { due, left: PROBES });
        }
    }

    pub(super) fn remind_if_due(&mut self) {
        if let Some(Reminder { left, .. }) = self.unsaved.reminder.take_if(|it| it.due <= self.now) {
            let has_way_out = !self.was_cut_off_since(self.now.earlier_by(PROBE_EVERY));
            let left = left - u8::from(has_way_out);
            self.unsaved.reminder = (left > 0).then_some(Reminder { due: self.now + PROBE_EVERY, left });
            if has_way_out {
                self.unsaved.reminded_at = Some((self.connection.received, self.connection.sent));
                self.challenge();
            }
        }
    }

    pub(super) fn challenge(&mut self) {
        self.unsaved.is_challenged = true;
        self.ack_now();
    }
}
