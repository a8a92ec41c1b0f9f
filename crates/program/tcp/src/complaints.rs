//! What a UDP socket hears of datagrams that went wrong: its pending error, and the queue of `IP_RECVERR`.

use std::net::{IpAddr, SocketAddr};

use serde::{Deserialize, Serialize};
use state::{Map, Table};

use crate::packet::Route;
use crate::{Arrival, Error, Protocol, Ready, SocketId, Stack};

/// For one socket. Later ones are dropped, as Linux drops them once the receive buffer is full.
const MOST_QUEUED: usize = 128;
/// Of the datagram's payload: what an ICMP error of 576 bytes has room for.
const LONGEST_QUOTE: usize = 520;
pub(crate) const COMPLAINT_BYTES: usize = size_of::<Complaint>() + LONGEST_QUOTE;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Complaint {
    pub error: Error,
    /// `None` if the socket's own call was refused.
    pub notice: Option<Notice>,
    /// The MTU, if the datagram was too long.
    pub detail: u32,
    /// Where the datagram was going.
    pub to: SocketAddr,
    pub quote: Vec<u8>,
}

/// The ICMP message behind a complaint. It is ICMPv6 if its sender's address is IPv6.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notice {
    pub from: IpAddr,
    pub kind: u8,
    pub code: u8,
    pub arrival: Arrival,
}

state::saved! {
    #[derive(Default)]
    pub(crate) struct Complaints {
        /// By socket, in order of arrival.
        queued: Table<(SocketId, u64), Complaint, 157>,
        /// The pending errors that a socket's own record can't hold, since state version 3 lacks them.
        exact: Map<SocketId, Error, 158>,
    }
}

impl Complaints {
    fn of(&self, id: SocketId) -> impl DoubleEndedIterator<Item = (&(SocketId, u64), &Complaint)> {
        self.queued.range((id, 0)..=(id, u64::MAX))
    }

    pub fn has_any(&self, id: SocketId) -> bool {
        !self.queued.is_empty() && self.of(id).next().is_some()
    }

    pub fn len(&self) -> usize {
        self.queued.len()
    }

    pub fn clear(&mut self, id: SocketId) {
        if self.has_any(id) {
            self.queued.remove_range((id, 0)..=(id, u64::MAX));
        }
    }

    pub fn take_exact(&mut self, id: SocketId) -> Option<Error> {
        self.exact.get(&id)?;
        self.exact.remove(&id)
    }
}

impl Stack {
    /// Tells the socket that sent on `route`. One without `IP_RECVERR` hears only of hard errors, and only if it is connected.
    pub(crate) fn complain(&mut self, route: Route, complaint: Complaint, is_hard: bool) {
        let Some(id) = self.receiver(Protocol::Udp, route) else { return };
        let is_connected = self.saved.sockets[id].peer.is_some();
        if self.queues_errors(id, route.peer) || is_hard && is_connected {
            self.set_datagram_error(id, Some(complaint.error));
            self.queue_complaint(id, complaint);
        }
    }

    fn queues_errors(&self, id: SocketId, to: SocketAddr) -> bool {
        let options = self.ip_options(id);
        if to.is_ipv4() { options.queues_v4_errors } else { options.queues_v6_errors }
    }

    /// Unless the socket keeps no queue.
    pub(crate) fn queue_complaint(&mut self, id: SocketId, mut complaint: Complaint) {
        if !self.queues_errors(id, complaint.to) || self.saved.complaints.of(id).count() >= MOST_QUEUED {
            return;
        }
        let next = self.saved.complaints.of(id).next_back().map_or(0, |((_, last), _)| last + 1);
        complaint.quote.truncate(LONGEST_QUOTE);
        complaint.quote.shrink_to_fit();
        self.saved.complaints.queued.insert((id, next), complaint);
        self.notify(id, Ready::ERROR);
    }

    fn set_datagram_error(&mut self, id: SocketId, error: Option<Error>) {
        self.saved.complaints.take_exact(id);
        self.saved.sockets[id].error = error.map(Error::in_version_3);
        if let Some(error) = error {
            if error != error.in_version_3() {
                self.saved.complaints.exact.insert(id, error);
            }
            self.notify(id, Ready::ERROR);
        }
    }

    /// `recv` with `MSG_ERRQUEUE`. The pending error becomes that of the next message, as on Linux.
    pub fn take_complaint(&mut self, id: SocketId) -> Option<Complaint> {
        let complaints = &mut self.saved.complaints;
        let first = *complaints.of(id).next()?.0;
        let taken = complaints.queued.remove(&first)?;
        let next = complaints.of(id).next().and_then(|(_, it)| it.notice.map(|_| it.error));
        if taken.notice.is_some() || next.is_some() {
            self.set_datagram_error(id, next);
        }
        Some(Complaint { to: self.saved.sockets[id].shown(taken.to), ..taken })
    }
}
