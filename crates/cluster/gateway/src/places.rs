//! The order in which a service's packets are read. Only within one queue is that the order in which they came.

use std::net::Ipv4Addr;

use state::{Journey, Moment};
use wire::packet::{Headers, is_datagram, is_piece_of_segment};
use wire::traffic::place_after;

use crate::clients::ClientPacket;

/// Where a client's packet has waited until it was read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Queue {
    /// The TUN device has one for segments, and one for anything else.
    Device,
    /// They count as one, since they are merged by date.
    Rings,
    /// Another thread has passed it on, from one of its own queues or services.
    Mail,
    /// A service of the same thread has sent it, and it has waited in the tunnel and for its lease.
    Services,
}

/// Beside the [`Queue`]s: the device's datagrams, and all earlier senders in the mail and among the services.
const DATAGRAMS: usize = 4;
const OTHER_SENDERS: usize = 5;

#[derive(Default)]
pub(crate) struct Places {
    last: Moment,
    /// When a request was last read from each of those.
    requests: [Moment; 6],
    /// Whose that was, in the mail and among the services. Those keep the order of only one sender's packets.
    senders: [Option<Ipv4Addr>; 2],
}

impl Places {
    /// Returns the packet's [place](Journey::place), and whether it is in its turn. It is not if it is a request that may
    /// have been given up for one that has been read from another queue.
    pub fn give(
        &mut self,
        now: Moment,
        queue: Queue,
        headers: &Headers,
        packet: &ClientPacket,
    ) -> (Moment, bool) {
        self.last = place_after(self.last, now);
        let own = match headers.tcp {
            Some(segment) if segment.is_input() => queue as usize,
            None if is_piece_of_segment(&packet.bytes) => queue as usize,
            None if is_datagram(&packet.bytes) && queue == Queue::Device => DATAGRAMS,
            None if is_datagram(&packet.bytes) => queue as usize,
            _ => return (self.last, true),
        };
        if matches!(queue, Queue::Mail | Queue::Services) {
            let sender = Some(*headers.source.ip());
            if std::mem::replace(&mut self.senders[usize::from(queue == Queue::Mail)], sender) != sender {
                self.requests[OTHER_SENDERS] = self.requests[OTHER_SENDERS].max(self.requests[own]);
            }
        }
        self.requests[own] = now;
        let mut others = self.requests.iter().enumerate().filter(|(index, _)| *index != own);
        (self.last, others.all(|(_, read)| *read <= packet.came + Journey::PROMPT_WITHIN))
    }
}
