//! The messages for replicas that wait to be sent.

use std::collections::VecDeque;
use std::net::SocketAddr;

use wire::traffic::Inbound;

/// A message's place counts all that were ever before it.
#[derive(Default)]
pub(crate) struct Outbox {
    messages: VecDeque<(SocketAddr, Inbound)>,
    taken: usize,
}

impl Outbox {
    pub fn push(&mut self, to: SocketAddr, message: Inbound) {
        self.messages.push_back((to, message));
    }

    /// A packet joins its service's `last` message if it can. Returns the place of the message that has it.
    pub fn push_after(&mut self, last: usize, to: SocketAddr, message: Inbound) -> usize {
        let waiting = last.checked_sub(self.taken).and_then(|index| self.messages.get_mut(index));
        if waiting.is_some_and(|(address, earlier)| *address == to && earlier.take_along(&message)) {
            return last;
        }
        self.push(to, message);
        self.taken + self.messages.len() - 1
    }

    pub fn pop(&mut self) -> Option<(SocketAddr, Inbound)> {
        self.messages.pop_front().inspect(|_| self.taken += 1)
    }
}
