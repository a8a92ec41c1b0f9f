//! When and how each datagram came, for the sockets that ask. These wait in a queue beside the datagrams.

use std::net::{IpAddr, Ipv6Addr};

use serde::{Deserialize, Serialize};
use state::Moment;

use crate::udp::as_v6;
use crate::{Link, Protocol, SocketId, Stack};

const QUEUED_LENGTH: usize = 3 + 8 + 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Arrival {
    pub at: Moment,
    /// The address that it was sent to.
    pub to: IpAddr,
    pub link: Link,
    pub hop_limit: u8,
    pub class: u8,
}

impl Stack {
    pub(crate) fn push_arrival(&mut self, id: SocketId, Arrival { at, to, link, hop_limit, class }: Arrival) {
        let header = [(link == Link::Loopback).into(), hop_limit, class];
        self.saved
            .arrivals
            .get_mut(id)
            .push(&[&header[..], &at.0.to_le_bytes(), &as_v6(to).octets()].concat());
    }

    pub(crate) fn peek_arrival(&self, id: SocketId) -> Option<Arrival> {
        let mut bytes = [0; QUEUED_LENGTH];
        let length = self.saved.arrivals.get(id).peek(0, &mut bytes);
        let (&[is_looped, hop_limit, class], rest) = bytes[..length].split_first_chunk()?;
        let at = Moment(u64::from_le_bytes(*rest.first_chunk()?));
        let to = Ipv6Addr::from(*rest.last_chunk::<16>()?).to_canonical();
        Some(Arrival {
            at,
            to,
            link: if is_looped == 1 { Link::Loopback } else { Link::Outside },
            hop_limit,
            class,
        })
    }

    pub(crate) fn consume_arrival(&mut self, id: SocketId) {
        let Some(arrival) = self.peek_arrival(id) else { return };
        self.saved.arrivals.get_mut(id).consume(QUEUED_LENGTH);
        if self.ip_options(id).last_arrival.is_some() {
            self.saved.ip_options[id].last_arrival = Some(arrival.at);
        }
    }

    /// For the datagrams that came before the socket asked. Linux too stamps those when it is asked.
    pub(crate) fn presume_arrivals(&mut self, at: Moment, id: SocketId) {
        let socket = &self.saved.sockets[id];
        let senders = if socket.protocol == Protocol::Udp { self.senders(id) } else { Vec::new() };
        let bound = Some(socket.local.ip()).filter(|ip| !ip.is_unspecified());
        for from in senders {
            let to = bound.unwrap_or(self.own_address_for(from));
            self.push_arrival(id, Arrival { at, to, link: Link::of(to), hop_limit: 64, class: 0 });
        }
    }
}
