//! The way to each address, for what belongs to no connection.
//!
//! Many datagrams draw no answer, so nothing would show that their gateway has lost its link. A host that stays silent
//! is therefore pinged. A ping may go through every gateway of its realm, which a datagram must not, and its answer shows the way.

use std::net::Ipv4Addr;
use std::time::Duration;

use state::Moment;
use wire::Recent;

use crate::LinkId;
use crate::routes::{ROUTES, Via};

/// The time between pings grows from the one to the other with the silence, since some hosts answer none.
const FIRST_PING: Duration = Duration::from_secs(1);
const LAST_PING: Duration = Duration::from_secs(30);

#[derive(Clone, Copy)]
struct Host {
    via: Via,
    /// When it was last heard, or else was claimed.
    heard: Moment,
    /// The first and the last ping since then.
    pinged: Option<(Moment, Moment)>,
}

impl Host {
    /// Whether a ping is to go with the datagram that goes there now.
    fn take_ping(&mut self, now: Moment) -> bool {
        let (first, last) = self.pinged.unwrap_or((self.heard, self.heard));
        let is_due = self.via.has_others() && now >= last + ((last - first) / 4).clamp(FIRST_PING, LAST_PING);
        if is_due {
            self.pinged = Some((self.pinged.map_or(now, |_| first), now));
        }
        is_due
    }
}

#[derive(Default)]
pub(crate) struct Hosts(Recent<Ipv4Addr, Host, ROUTES>);

impl Hosts {
    pub fn way_to(&self, address: Ipv4Addr) -> Option<Via> {
        self.0.get(&address).map(|host| host.via)
    }

    pub fn heard(&mut self, now: Moment, address: Ipv4Addr, via: Via) {
        let host = Host { via, heard: now, pinged: None };
        *self.0.entry(address, || host) = host;
    }

    pub fn claim(&mut self, now: Moment, address: Ipv4Addr, via: Via) {
        self.0.entry(address, || Host { via, heard: now, pinged: None });
    }

    pub fn take_ping(&mut self, now: Moment, address: Ipv4Addr) -> bool {
        self.0.get_mut(&address).is_some_and(|host| host.take_ping(now))
    }

    pub fn forget(&mut self, lost: LinkId) {
        self.0.retain(|host| host.via.link != lost);
    }
}
