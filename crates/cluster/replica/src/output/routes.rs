//! Which gateway each client is behind, and the search for one when that isn't known.

use std::collections::{BTreeSet, VecDeque};
use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Duration;

use rustc_hash::FxHashMap;
use state::Moment;

use super::held::Released;

/// A table that outgrows this is emptied, and learned again.
const MAX_ROUTES: usize = 1 << 17;
/// What waits for a route. The oldest give way: TCP sends again what still matters.
const MAX_UNROUTED_BYTES: usize = 4 << 20;
/// Longer than any wait between two of TCP's tries.
const GIVE_UP: Duration = Duration::from_secs(130);
/// New clients are gathered for this long after a search, so that a burst shares a few broadcasts.
const SEARCH_GAP: Duration = Duration::from_millis(5);
const FIRST_RETRY: Duration = Duration::from_millis(100);
const LAST_RETRY: Duration = Duration::from_millis(800);

/// A gateway's place among the primary's links.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct LinkId(pub usize);

#[derive(Default)]
pub(super) struct Routes {
    /// By port too, because a router may spread one client's connections over several gateways.
    flows: FxHashMap<SocketAddrV4, LinkId>,
    hosts: FxHashMap<Ipv4Addr, LinkId>,
}

impl Routes {
    pub fn get(&self, client: SocketAddrV4) -> Option<LinkId> {
        self.flows.get(&client).or_else(|| self.hosts.get(client.ip())).copied()
    }

    pub fn heard(&mut self, client: SocketAddrV4, link: LinkId) {
        self.make_room();
        self.flows.insert(client, link);
        self.hosts.insert(*client.ip(), link);
    }

    pub fn claimed(&mut self, client: Ipv4Addr, link: LinkId) {
        self.make_room();
        self.hosts.entry(client).or_insert(link);
    }

    pub fn forget(&mut self, lost: LinkId) {
        self.flows.retain(|_, link| *link != lost);
        self.hosts.retain(|_, link| *link != lost);
    }

    fn make_room(&mut self) {
        if self.hosts.len() >= MAX_ROUTES {
            self.hosts.clear();
        }
        if self.flows.len() >= MAX_ROUTES {
            self.flows.clear();
        }
    }
}

/// Packets for clients that no gateway is known to reach.
#[derive(Default)]
pub(super) struct Unrouted {
    packets: VecDeque<(Moment, Released)>,
    bytes: usize,
    sought: BTreeSet<Ipv4Addr>,
    last_search: Moment,
    next_search: Option<Moment>,
    retries: u32,
}

pub(super) struct Search {
    pub clients: Vec<Ipv4Addr>,
    /// Every second search takes that way too.
    pub through_backups: bool,
}

impl Unrouted {
    pub fn push(&mut self, now: Moment, packet: Released) {
        if self.sought.insert(*packet.headers().destination.ip()) {
            (self.next_search, self.retries) = (Some(self.last_search + SEARCH_GAP), 0);
        }
        self.bytes += packet.bytes().len();
        self.packets.push_back((now, packet));
        while let Some((_, oldest)) = self.packets.pop_front_if(|_| self.bytes > MAX_UNROUTED_BYTES) {
            self.bytes -= oldest.bytes().len();
        }
    }

    /// Takes out the packets that now have a route, in order.
    pub fn take_routed(&mut self, routes: &Routes) -> Vec<Released> {
        let mut routed = Vec::new();
        self.retain(|_, packet| {
            let has_route = routes.get(packet.headers().destination).is_some();
            routed.extend(has_route.then(|| packet.clone()));
            !has_route
        });
        routed
    }

    pub fn next_search(&self) -> Option<Moment> {
        self.next_search
    }

    pub fn search(&mut self, now: Moment) -> Option<Search> {
        self.next_search.filter(|due| now >= *due)?;
        self.retain(|since, _| now < since + GIVE_UP);
        self.next_search?;
        self.retries = self.retries.saturating_add(1);
        (self.last_search, self.next_search) =
            (now, Some(now + (FIRST_RETRY * self.retries).min(LAST_RETRY)));
        Some(Search {
            clients: self.sought.iter().copied().collect(),
            through_backups: self.retries.is_multiple_of(2),
        })
    }

    fn retain(&mut self, mut keep: impl FnMut(Moment, &Released) -> bool) {
        self.packets.retain(|(since, packet)| keep(*since, packet));
        self.bytes = self.packets.iter().map(|(_, packet)| packet.bytes().len()).sum();
        self.sought = self.packets.iter().map(|(_, packet)| *packet.headers().destination.ip()).collect();
        self.next_search.take_if(|_| self.packets.is_empty());
    }
}
