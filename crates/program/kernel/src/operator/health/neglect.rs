//! Which clients wait for a program that has no reason to keep them waiting.
//!
//! A false alarm may cost the program its memory, so whatever a sound server also does is passed over.

use operations::health::Neglect;
use rustc_hash::FxHashMap;
use state::Moment;
use std::time::Duration;
use tcp::{Caller, SocketId};

use crate::file::Ready;
use crate::wait::Channel;
use crate::{Host, Kernel};

/// The last answer may seem two seconds later than it was, and other requests may have come a moment before it.
const BEFORE_AN_ANSWER: Duration = Duration::from_secs(4);
/// So many unread bytes are a stream that is being held back, and not a request.
const STREAM: usize = 16 << 10;

#[derive(Default)]
pub(super) struct LastLook {
    /// What came before this is passed over.
    horizon: Moment,
    /// Each with whether it counted.
    waiting: Vec<(Caller, bool)>,
}

/// What the program's threads are waiting for.
#[derive(Clone, Copy, Default)]
struct Attention {
    /// It listens, and no thread waits for a connection.
    is_deaf: bool,
    /// One waits for a client's bytes, and so may be full up with those that it has, or keep others waiting for that one.
    awaits_a_client: bool,
    /// One waits for a peer to take its output.
    is_held_back: bool,
    is_deadlocked: bool,
}

impl Kernel {
    pub(super) fn find_neglect(&mut self, host: &mut dyn Host, has_answered: bool) -> Neglect {
        let mut last = std::mem::take(&mut self.operator.health.last_look);
        if has_answered {
            let horizon =
                Moment(self.net.stack.latest_answer().0.saturating_sub(BEFORE_AN_ANSWER.as_nanos() as u64));
            last = LastLook { horizon, waiting: Vec::new() };
        }
        let (stack, foreign) = (&self.net.stack, self.outsiders_sockets());
        let own = stack.callers(last.horizon).filter(|it| !foreign.contains(&it.held_as));
        let mut callers = FxHashMap::from_iter(own.map(|it| (it.id, it)));
        let mut has_moved = false;
        for (before, counted) in last.waiting {
            if counted && stack.has_unseen_error(before.id) {
                callers.entry(before.id).or_insert(before);
            }
            let progress = |it: &Caller| (it.awaits_accept, it.position);
            has_moved |= callers.get(&before.id).map(progress) != Some(progress(&before));
        }
        let is_left =
            |it: &Caller| has_input(it) || it.may_be_unanswered && !self.is_watched(it.id, Ready::READ);
        let left = Vec::from_iter(callers.into_values().filter(is_left));
        let attention = if left.is_empty() { Attention::default() } else { self.attention(host, &left) };
        let waiting = attention.judge(left);
        let clients = waiting.iter().filter(|(_, counts)| *counts).count() as u32;
        self.operator.health.last_look = LastLook { horizon: last.horizon, waiting };
        Neglect { clients, has_moved, is_deadlocked: attention.is_deadlocked }
    }

    fn attention(&mut self, host: &mut dyn Host, left: &[Caller]) -> Attention {
        let (is_deadlocked, stack) = (self.has_deadlock(host), &self.net.stack);
        let is_read = |id| self.is_watched(id, Ready::READ);
        Attention {
            is_deaf: stack.listeners().map(|(id, _)| is_read(id)).max() == Some(false),
            // These two go through all connections, and so are worked out only where they matter.
            awaits_a_client: left.iter().any(|it| it.awaits_accept || it.unread > 0)
                && stack.callers(Moment(0)).any(|it| is_read(it.id)),
            is_held_back: left.iter().any(has_input)
                && stack.congested().any(|id| self.is_watched(id, Ready::WRITE)),
            is_deadlocked,
        }
    }

    /// Whether these events would wake a thread.
    pub(crate) fn is_watched(&self, socket: SocketId, events: Ready) -> bool {
        let has_waiter = |channel, events: Ready| {
            self.waits.waiters(channel, events.bits()).any(|it| !self.is_stopped(it))
        };
        let wakes = |channel, events| {
            has_waiter(channel, events)
                || self.epolls.watching(channel, events).any(|epoll| has_waiter(epoll.changes(), Ready::READ))
        };
        let channel = Channel::Inet(socket);
        wakes(channel, events)
            || self.channels_behind_polls(channel, events).any(|next| wakes(next, Ready::READ))
            || has_waiter(Channel::Everything, Ready::READ)
    }
}

fn has_input(caller: &Caller) -> bool {
    caller.awaits_accept || caller.unread > 0 || caller.has_unread_end
}

impl Attention {
    /// The callers in which progress would show, each with whether it is neglected.
    fn judge(self, callers: Vec<Caller>) -> Vec<(Caller, bool)> {
        let has_given_up = |it: &Caller| it.has_unread_end && it.is_unanswered;
        // One alone may have left a long poll.
        let have_several = callers.iter().filter(|it| has_given_up(it)).count() > 1;
        let has_request = |it: &Caller| it.is_unanswered && (1..STREAM).contains(&it.unread);
        // A client's next request waits behind its last, which may be a long job, or wait for another client's lock.
        let are_stuck = !self.awaits_a_client && callers.iter().filter(|it| has_request(it)).count() > 1;
        let is_neglected = |it: &Caller| match () {
            () if self.is_deadlocked => true,
            () if self.is_held_back => false,
            () if it.is_udp => true,
            () if it.awaits_accept => !self.awaits_a_client,
            () if it.unread > 0 => self.is_deaf || has_request(it) && (!it.was_read || are_stuck),
            () => has_given_up(it) && (self.is_deaf || have_several),
        };
        callers
            .into_iter()
            .map(|it| (it, is_neglected(&it)))
            .filter(|(it, counts)| *counts || has_input(it))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_no_sound_server_does_is_neglect() {
        let count = |attention: Attention, callers: &[Caller]| {
            attention.judge(callers.to_vec()).iter().filter(|it| it.1).count()
        };
        let alert = Attention::default();
        let deaf = Attention { is_deaf: true, ..alert };
        let polling = Caller { is_unanswered: true, ..Caller::default() };
        let (request, stream) = (Caller { unread: 9, ..polling }, Caller { unread: STREAM, ..polling });
        let (gone, queued) =
            (Caller { has_unread_end: true, ..polling }, Caller { awaits_accept: true, ..request });
        let fed = Caller { is_unanswered: false, ..request };

        assert_eq!(count(alert, &[polling, polling, stream, gone, fed]), 0);
        assert_eq!(count(deaf, &[polling]), 0, "a long job");
        assert_eq!(count(Attention { awaits_a_client: true, ..deaf }, &[queued]), 0, "one client at a time");
        assert_eq!(count(Attention { is_held_back: true, ..deaf }, &[request, stream, queued]), 0);

        let next = Caller { was_read: true, ..request };
        assert_eq!(count(alert, &[next]), 0, "a long query, and another behind it");
        assert_eq!(count(alert, &[Caller { has_unread_end: true, ..next }]), 0, "or a goodbye");
        assert_eq!(count(Attention { awaits_a_client: true, ..alert }, &[next, next]), 0, "a row's lock");

        assert_eq!([count(alert, &[next, next]), count(deaf, &[next])], [2, 1]);
        assert_eq!(count(alert, &[request, gone, gone, queued]), 4);
        assert_eq!(count(deaf, &[stream, gone, fed]), 3);
        assert_eq!(count(Attention { is_deadlocked: true, is_held_back: true, ..alert }, &[polling]), 1);
    }
}
