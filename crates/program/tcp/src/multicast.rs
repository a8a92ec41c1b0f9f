//! Multicast and broadcast, which reach this stack's own sockets and go no further.

use std::net::{IpAddr, Ipv4Addr};

use crate::packet::Route;
use crate::{Link, Protocol, SocketId, Stack};

/// Whether the address is a group's, or everyone's.
pub(crate) fn is_for_many(address: IpAddr) -> bool {
    address.is_multicast() || address == Ipv4Addr::BROADCAST
}

impl Stack {
    /// The link on which a socket sends to such an address.
    pub(crate) fn link_to_many(&self, id: SocketId, to: IpAddr) -> Link {
        let options = self.ip_options(id);
        let chosen = options.link.or(options.multicast_link.filter(|_| to.is_multicast()));
        chosen.unwrap_or(Link::of(self.saved.sockets[id].local.ip()))
    }

    /// The sockets that get a datagram for many. The route is as they see it.
    pub(crate) fn audience(&self, route: Route, link: Link) -> Vec<SocketId> {
        let group = (route.local.ip(), link);
        let is_joined = self.saved.ip_options.values().any(|options| options.groups.contains(&group));
        let hears = |id| {
            let options = self.ip_options(id);
            !group.0.is_multicast()
                || options.groups.contains(&group)
                || options.hears_all_groups && is_joined
        };
        let willing = self.holders(Protocol::Udp, route.local.port()).filter(|&(id, socket)| {
            let takes_sender = socket.peer.is_none_or(|peer| peer == route.peer);
            takes_sender && socket.covers(group.0) && self.may_use(id, link) && hears(id)
        });
        willing.map(|(id, _)| id).collect()
    }
}
