//! Whether the program may be failing only because a peer of its is out of reach.

use std::collections::BTreeMap;
use std::net::SocketAddr;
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
const MAX_SERVERS: usize = 256;

/// The silence of a server outlasts each of the connections that try it.
#[derive(Default)]
pub(super) struct UnansweredCalls {
    servers: BTreeMap<SocketAddr, Silence>,
    last_look: Moment,
}

struct Silence {
    first: Moment,
    last: Moment,
}

impl UnansweredCalls {
    fn note(&mut self, now: Moment, server: SocketAddr) {
        self.servers.entry(server).or_insert(Silence { first: now, last: now }).last = now;
        if self.servers.len() > MAX_SERVERS
            && let Some((&oldest, _)) = self.servers.iter().min_by_key(|(_, it)| it.last)
        {
            self.servers.remove(&oldest);
        }
    }

    /// Gives the shortest silence among the servers that have just been called.
    fn look(&mut self, now: Moment) -> Option<Duration> {
        let is_recent = |at: Moment| now < at + REMEMBERED_FOR;
        // Looks pause while the program is well or held, and any server may have been back meanwhile.
        if !is_recent(std::mem::replace(&mut self.last_look, now)) {
            self.servers.retain(|_, it| is_recent(it.last));
            self.servers.values_mut().for_each(|it| it.first = it.last);
        }
        self.servers.values().filter(|it| is_recent(it.last)).map(|it| it.last - it.first).min()
    }
}

impl Kernel {
    /// A connection that is given up unanswered, however soon, may have come and gone between two looks.
    pub(crate) fn note_unanswered_call(&mut self, now: Moment, socket: SocketId) {
        if let Some(server) = self.net.stack.callee(socket) {
            self.operator.health.unanswered.note(now, server);
        }
    }

    pub(super) fn find_absence(&mut self, now: Moment) -> Absence {
        let mut absent = self.with_stack(|stack| stack.ask_peers(now));
        absent.retain(|it| it.asked_for >= if it.is_opening { TIME_TO_ACCEPT } else { TIME_TO_ANSWER });
        absent.iter().for_each(|it| self.note_unanswered_call(now, it.id));
        let silence = self.operator.health.unanswered.look(now);
        let is_awaited = |it: &Absentee| !it.is_opening && it.silent_for < GONE_AFTER && self.awaits(it.id);
        Absence {
            of_any_peer: silence.is_some() || !absent.is_empty(),
            of_an_awaited_peer: silence.is_some_and(|it| it < GONE_AFTER) || absent.iter().any(is_awaited),
        }
    }

    /// A program that has sent a request to a server may poll for the answer, with no thread asleep on the socket.
    fn awaits(&self, socket: SocketId) -> bool {
        let info = self.net.stack.info(socket);
        let is_a_clients = || self.net.stack.listeners().any(|(_, port)| port == info.local.port());
        self.is_watched(socket, Ready::READ | Ready::WRITE) || info.unacknowledged > 0 && !is_a_clients()
    }
}

#[cfg(test)]
mod tests {
    use std::ops::RangeInclusive;

    use super::*;

    /// With a look each second and a call each 15, gives the seconds of silence at the last look.
    fn retry(calls: &mut UnansweredCalls, port: u16, seconds: RangeInclusive<u64>) -> Option<u64> {
        let mut silence = None;
        for second in seconds {
            let now = Moment(0) + Duration::from_secs(second);
            if second.is_multiple_of(15) {
                calls.note(now, ([192, 0, 2, 1], port).into());
            }
            silence = calls.look(now);
        }
        silence.map(|it| it.as_secs())
    }

    #[test]
    fn silence_adds_up_over_the_calls_to_one_server() {
        let mut calls = UnansweredCalls::default();
        assert_eq!(retry(&mut calls, 1, 0..=300), Some(300));
        assert_eq!(retry(&mut calls, 2, 300..=301), Some(0));
        assert_eq!(retry(&mut calls, 2, 302..=310), None);
    }

    #[test]
    fn silence_from_before_the_program_was_well_does_not_count() {
        let mut calls = UnansweredCalls::default();
        retry(&mut calls, 1, 0..=300);
        assert_eq!(retry(&mut calls, 1, 315..=330), Some(15));
    }
}
