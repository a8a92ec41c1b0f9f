//! The options that say which packets a socket gets, and what it is told of them. Few sockets have any.

use std::net::IpAddr;

use serde::{Deserialize, Serialize};
use smoltcp::wire::{IpProtocol, Ipv4Packet};
use state::Moment;

use crate::{Oversize, SocketId, Stack};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Link {
    Loopback,
    Outside,
}

impl Link {
    /// The one that has an address, or leads to it.
    pub fn of(address: IpAddr) -> Link {
        if address.is_loopback() { Link::Loopback } else { Link::Outside }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IpOptions {
    /// The only link that it uses (`SO_BINDTODEVICE`).
    pub link: Option<Link>,
    /// Whether it may bind to an address that the stack doesn't have (`IP_FREEBIND`).
    pub binds_freely: bool,
    /// `IP_TTL`, `IP_MULTICAST_TTL` and `IP_TOS`.
    pub hop_limit: u8,
    pub multicast_hop_limit: u8,
    pub class: u8,
    /// Whether each datagram is kept with its [`Arrival`](crate::Arrival). Once on, it stays on.
    pub notes_arrivals: bool,
    /// When the datagram came that was read last, if the program has ever asked (`SIOCGSTAMP`).
    pub last_arrival: Option<Moment>,
    pub groups: Vec<(IpAddr, Link)>,
    /// Whether it also hears the groups that only other sockets have joined (`IP_MULTICAST_ALL`).
    pub hears_all_groups: bool,
    pub multicast_link: Option<Link>,
    pub multicast_loops: bool,
    /// `IP_RECVERR` and `IPV6_RECVERR`. The caller saves these three, and sets them again after loading.
    #[serde(skip)]
    pub queues_v4_errors: bool,
    #[serde(skip)]
    pub queues_v6_errors: bool,
    #[serde(skip)]
    pub oversize: Oversize,
}

static USUAL: IpOptions = IpOptions {
    link: None,
    binds_freely: false,
    hop_limit: 64,
    multicast_hop_limit: 1,
    class: 0,
    notes_arrivals: false,
    last_arrival: None,
    groups: Vec::new(),
    hears_all_groups: true,
    multicast_link: None,
    multicast_loops: true,
    queues_v4_errors: false,
    queues_v6_errors: false,
    oversize: Oversize::Split,
};

/// What a socket has chosen for the IP headers of its packets.
#[derive(Clone, Copy)]
pub(crate) struct Marking {
    pub hop_limit: u8,
    pub class: u8,
}

impl Marking {
    pub const USUAL: Marking = Marking { hop_limit: USUAL.hop_limit, class: USUAL.class };

    pub fn apply(self, packet: &mut [u8]) {
        if (self.hop_limit, self.class) == (USUAL.hop_limit, USUAL.class) {
            return;
        }
        let mut ip = Ipv4Packet::new_unchecked(packet);
        if self.hop_limit != USUAL.hop_limit {
            // The gateway is a hop that the program knows nothing of.
            ip.set_hop_limit(self.hop_limit.saturating_add(1));
        }
        ip.set_dscp(self.class >> 2);
        if ip.next_header() != IpProtocol::Tcp {
            ip.set_ecn(self.class & 3);
        }
        ip.fill_checksum();
    }
}

impl Stack {
    pub(crate) fn marking(&self, id: SocketId) -> Marking {
        let &IpOptions { hop_limit, class, .. } = self.ip_options(id);
        Marking { hop_limit, class }
    }

    pub(crate) fn inherit_marking(&mut self, listener: SocketId, accepted: SocketId) {
        let Marking { hop_limit, class } = self.marking(listener);
        let options = IpOptions { hop_limit, class, ..USUAL.clone() };
        if options != USUAL {
            self.saved.ip_options.insert(accepted, options);
        }
    }

    pub fn ip_options(&self, id: SocketId) -> &IpOptions {
        self.saved.ip_options.get(&id).unwrap_or(&USUAL)
    }

    pub fn set_ip_options(&mut self, now: Moment, id: SocketId, mut options: IpOptions) {
        let has_noted = self.ip_options(id).notes_arrivals;
        if options.notes_arrivals && !has_noted {
            self.presume_arrivals(now, id);
        }
        options.notes_arrivals |= has_noted;
        if !options.queues_v4_errors && !options.queues_v6_errors {
            self.saved.complaints.clear(id);
        }
        if options == USUAL {
            self.saved.ip_options.remove(&id);
        } else {
            self.saved.ip_options.insert(id, options);
        }
    }

    pub(crate) fn may_use(&self, id: SocketId, link: Link) -> bool {
        self.ip_options(id).link.is_none_or(|only| only == link)
    }
}
