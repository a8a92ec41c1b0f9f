//! The thread that follows Linux's routes, neighbours and rules, and decides whose packets take the shortcut.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::Ipv4Addr;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use ahash::{HashMap, HashSet};
use anyhow::{Context, Result, anyhow, bail, ensure};
use mio::{Registry, Token};
use parking_lot::Mutex;
use rustix::event::{EventfdFlags, PollFd, PollFlags, eventfd, poll};

use crate::barrier::Barrier;
use crate::card::{Card, Sockets};
use crate::host::{Host, Link, Neighbour};
use crate::program::Key;
use crate::rings::{Hop, Party, View};

/// With more, it starts afresh, and those that are still there are soon known again.
const MOST_PARTIES: usize = 65_536;
/// Linux tells of most changes, but not of all.
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// After each review it rests for this many times as long, unless the firewall changes.
const REST: u32 = 10;

/// The names of the cards that clients' packets are taken from, or why there are none.
pub type Standing = Result<String, String>;

pub struct Settings {
    /// The device that the services' addresses are routed to.
    pub tun: String,
    /// This machine's, in packets for nodes.
    pub address: Ipv4Addr,
    /// The longest IP packets for clients and for nodes.
    pub longest: [u16; 2],
    /// How each is woken.
    pub threads: Vec<(Registry, Token)>,
}

/// What the keeper shares with the other threads.
pub struct Shortcut {
    pub(crate) view: Mutex<Arc<View>>,
    pub(crate) version: AtomicU64,
    pub(crate) barrier: Barrier,
    wishes: Mutex<HashSet<Party>>,
    services: Mutex<Arc<BTreeSet<Ipv4Addr>>>,
    standing: Mutex<Standing>,
    bell: OwnedFd,
}

impl Shortcut {
    pub fn set_services(&self, addresses: Arc<BTreeSet<Ipv4Addr>>) {
        *self.services.lock() = addresses;
        self.ring_bell();
    }

    pub fn standing(&self) -> Standing {
        self.standing.lock().clone()
    }

    pub(crate) fn wish_for(&self, party: Party) {
        let mut wishes = self.wishes.lock();
        if wishes.len() < MOST_PARTIES && wishes.insert(party) && wishes.len() == 1 {
            self.ring_bell();
        }
    }

    fn ring_bell(&self) {
        let _ = rustix::io::write(&self.bell, &1u64.to_ne_bytes());
    }
}

pub struct Keeper {
    settings: Settings,
    shortcut: Arc<Shortcut>,
    host: Host,
    /// The next machine on the way to each, or why that is left to Linux.
    routes: HashMap<Party, Result<Neighbour, String>>,
    /// By the index of the link. After a failure: its cause, and when it was.
    cards: BTreeMap<u32, Result<Card, (String, Instant)>>,
    /// Closing a socket takes long, so no forwarding thread may be the last to have one.
    retired: Vec<Sockets>,
}

const NO_CLIENTS: &str = "no client on another machine has been answered";

impl Keeper {
    pub fn new(settings: Settings) -> io::Result<(Self, Arc<Shortcut>)> {
        let (view, version, wishes, services, routes, cards, retired) = Default::default();
        let bell = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        let standing = Mutex::new(Err(NO_CLIENTS.to_owned()));
        let host = Host::open()?;
        let barrier = Barrier::new(host.news_of_filters())?;
        let shortcut = Arc::new(Shortcut { view, version, barrier, wishes, services, standing, bell });
        Ok((Self { settings, shortcut: shortcut.clone(), host, routes, cards, retired }, shortcut))
    }

    /// Returns once nothing else has the [`Shortcut`].
    pub fn run(mut self) {
        while Arc::strong_count(&self.shortcut) > 1 {
            let sources = self.host.news().chain([self.shortcut.bell.as_fd()]);
            let mut sources = Vec::from_iter(sources.map(|it| PollFd::from_borrowed_fd(it, PollFlags::IN)));
            let _ = poll(&mut sources, LOOK_EVERY.try_into().ok().as_ref());
            let _ = rustix::io::read(&self.shortcut.bell, &mut [0; 8]);
            let began = Instant::now();
            self.review();
            self.shortcut.barrier.await_news((began.elapsed() * REST).min(LOOK_EVERY / 10));
        }
    }

    /// One round of [`run`](Self::run).
    pub fn review(&mut self) {
        let standing = self.follow_host().unwrap_or_else(|error| {
            self.routes.values_mut().for_each(|route| *route = Err(String::new()));
            self.attach_cards(&BTreeMap::new());
            let _ = self.publish(&BTreeMap::new());
            Err(format!("{error:#}"))
        });
        self.retired.retain(|sockets| Arc::strong_count(sockets) > 1);
        if std::mem::replace(&mut *self.shortcut.standing.lock(), standing.clone()) != standing {
            match standing {
                Ok(cards) => tracing::info!("clients' packets go through AF_XDP on {cards}"),
                Err(cause) => tracing::info!("clients' packets go through {}: {cause}", self.settings.tun),
            }
        }
    }

    /// After an error, nobody may take the shortcut. A route that has no reason for its absence is looked up again.
    fn follow_host(&mut self) -> Result<Standing> {
        let have_filters_changed = self.shortcut.barrier.await_news(Duration::ZERO);
        if have_filters_changed {
            self.shortcut.barrier.set(true);
        }
        let has_changed = self.host.take_news(have_filters_changed);
        if self.routes.len() > MOST_PARTIES {
            self.routes.clear();
        }
        for party in std::mem::take(&mut *self.shortcut.wishes.lock()) {
            self.routes.entry(party).or_insert(Err(String::new()));
        }
        ensure!(self.routes.keys().any(|it| matches!(it, Party::Client(_))), NO_CLIENTS);
        let (filters_own_packets, links) = (self.host.filters_own_packets()?, self.host.links()?);
        self.shortcut.barrier.set(false);
        let is_open = |route: &Result<_, String>| has_changed || route.as_ref().is_err_and(String::is_empty);
        for party in Vec::from_iter(self.routes.iter().filter(|(_, it)| is_open(it)).map(|(party, _)| *party))
        {
            let route = match party {
                Party::Node(_) if filters_own_packets => Err(anyhow!("the firewall sees what is sent")),
                _ => self.find_route(party, &links),
            };
            self.routes.insert(party, route.map_err(|error| error.to_string()));
        }
        self.attach_cards(&links);
        // That may have taken long, and the barrier would drop what Linux could pass.
        if self.shortcut.barrier.await_news(Duration::ZERO) {
            self.host.filters_own_packets()?;
        }
        self.publish(&links)?;

        let in_use =
            self.cards.iter().filter(|(_, card)| card.as_ref().is_ok_and(|it| it.program.knows_any()));
        let names = Vec::from_iter(in_use.filter_map(|(index, _)| Some(links.get(index)?.name.as_str())));
        let failures = self.cards.values().filter_map(|card| card.as_ref().err().map(|(cause, _)| cause));
        let cause = || failures.min().or(self.clients().filter_map(|(_, route)| route.as_ref().err()).min());
        Ok(if names.is_empty() {
            Err(cause().map_or(NO_CLIENTS, String::as_str).to_owned())
        } else {
            Ok(names.join(", "))
        })
    }

    fn clients(&self) -> impl Iterator<Item = (Ipv4Addr, &Result<Neighbour, String>)> {
        self.routes.iter().filter_map(|(party, route)| match party {
            Party::Client(address) => Some((*address, route)),
            Party::Node(_) => None,
        })
    }

    fn find_route(&mut self, party: Party, links: &BTreeMap<u32, Link>) -> Result<Neighbour> {
        let [for_clients, for_nodes] = self.settings.longest;
        let (route, longest) = match party {
            Party::Node(node) => (self.host.route(self.settings.address, node, None), for_nodes),
            Party::Client(client) => {
                let tun =
                    links.iter().find(|(_, link)| link.name == self.settings.tun).map(|(index, _)| *index);
                let service = self.shortcut.services.lock().first().copied();
                let both_ways = tun.zip(service).and_then(|(tun, service)| {
                    let out = self.host.route(service, client, Some(tun))?;
                    (self.host.route(client, service, Some(out.next.0))?.next.0 == tun).then_some(out)
                });
                (both_ways, for_clients)
            }
        };
        let route = route.context("the clients are not plainly routed to another machine")?;
        let link = links.get(&route.next.0).context("a link has just come")?;
        if let Some(obstacle) = &link.obstacle {
            bail!("{}: {obstacle}", link.name);
        }
        ensure!(route.mtu.unwrap_or(link.mtu) >= longest.into(), "{}: the MTU is under {longest}", link.name);
        Ok(route.next)
    }

    /// Only a card that leads to clients is worth the program's cost to its other traffic.
    fn attach_cards(&mut self, links: &BTreeMap<u32, Link>) {
        let wanted =
            BTreeSet::from_iter(self.clients().filter_map(|(_, route)| Some(route.as_ref().ok()?.0)));
        // One that is no longer wanted stays until the next review, so that its rings are read to their ends.
        let is_over = |index: &u32, card: &mut Result<Card, (String, Instant)>| match card {
            Ok(card) => !wanted.contains(index) && !card.program.knows_any(),
            Err((_, failed)) => failed.elapsed() >= LOOK_EVERY,
        };
        self.retired
            .extend(self.cards.extract_if(.., is_over).filter_map(|(_, card)| Some(card.ok()?.sockets)));
        for (index, link) in links.iter().filter(|(index, _)| wanted.contains(index)) {
            if let Entry::Vacant(place) = self.cards.entry(*index) {
                let card = Card::attach(*index, link, &self.settings);
                place.insert(card.map_err(|error| (format!("{}: {error:#}", link.name), Instant::now())));
            }
        }
    }

    /// Tells the threads first, and then the programs, so that no frame goes to a ring that nobody reads.
    fn publish(&mut self, links: &BTreeMap<u32, Link>) -> Result<()> {
        let cards =
            Vec::from_iter(self.cards.iter().filter_map(|(index, it)| Some((*index, it.as_ref().ok()?))));
        let neighbours = if links.is_empty() { HashMap::default() } else { self.host.neighbours()? };
        let hop = |next: &Neighbour| {
            let kind = (libc::ETH_P_IP as u16).to_be_bytes();
            let header = [&neighbours.get(next)?[..], &links.get(&next.0)?.hardware, &kind].concat();
            Some(Hop {
                card: cards.iter().position(|(index, _)| *index == next.0)?,
                header: header.try_into().ok()?,
            })
        };
        let view = View {
            cards: cards.iter().map(|(_, card)| card.sockets.clone()).collect(),
            hops: self
                .routes
                .iter()
                .map(|(party, route)| (*party, route.as_ref().ok().and_then(hop)))
                .collect(),
        };
        let old = self.shortcut.view.lock().clone();
        if old.hops != view.hops || !old.cards.iter().map(Arc::as_ptr).eq(view.cards.iter().map(Arc::as_ptr))
        {
            *self.shortcut.view.lock() = Arc::new(view);
            self.shortcut.version.fetch_add(1, Ordering::Release);
        }

        let (mut known, services) =
            (BTreeMap::<u32, BTreeSet<Key>>::new(), self.shortcut.services.lock().clone());
        for (client, route) in self.clients() {
            if let Some((index, link)) = route.as_ref().ok().and_then(|next| links.get_key_value(&next.0)) {
                let keys = known
                    .entry(*index)
                    .or_insert_with(|| services.iter().copied().map(Key::service).collect());
                keys.insert(Key::client(client, link.hardware));
            }
        }
        for (index, card) in &mut self.cards {
            if let Ok(card) = card {
                card.program.set_known(&known.remove(index).unwrap_or_default())?;
            }
        }
        Ok(())
    }
}
