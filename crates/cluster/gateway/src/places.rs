//! The order in which a service's packets are read. Only within one queue is that the order in which they came.

use state::{Journey, Moment};
use wire::packet::Headers;
use wire::traffic::place_after;

/// Where a client's packet has waited until it was read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Queue {
    /// The TUN device has one for segments, and one for anything else.
    Device,
    /// They count as one, since they are merged by date.
    Rings,
    /// Another thread has passed it on.
    Mail,
    /// A service of the same thread has sent it, so it has waited in none of the others.
    Services,
}

#[derive(Default)]
pub(crate) struct Places {
    last: Moment,
    /// When a request was last read from the device's segments, the rings, the mail, the services and the device's datagrams.
    requests: [Moment; 5],
}

impl Places {
    /// Returns the packet's [place](Journey::place), and whether it is in its turn. It is not if it is a request that may
    /// have been given up for one that has been read from another queue.
    pub fn give(&mut self, now: Moment, came: Moment, queue: Queue, headers: &Headers) -> (Moment, bool) {
        self.last = place_after(self.last, now);
        let own = match headers.tcp {
            Some(segment) if !segment.has_data() => return (self.last, true),
            None if queue == Queue::Device => self.requests.len() - 1,
            _ => queue as usize,
        };
        self.requests[own] = now;
        let mut others = self.requests.iter().enumerate().filter(|(index, _)| *index != own);
        // A datagram's sender must expect any order.
        (self.last, headers.tcp.is_none() || others.all(|(_, read)| *read <= came + Journey::PROMPT_WITHIN))
    }
}
