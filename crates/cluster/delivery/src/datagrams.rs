//! Which gateway a datagram leaves by: one of the realm from which its port has last written, and never another's.
//!
//! Elsewhere that address may be another machine's. So while no gateway of that realm answers, the datagram waits.

use std::net::SocketAddrV4;
use std::time::Duration;

use rustc_hash::FxHashMap;
use state::{Moment, Realm};
use wire::Recent;
use wire::packet::Flow;

use crate::LinkId;
use crate::hosts::Hosts;
use crate::routes::{ROUTES, Via};

/// A datagram that has had no answer for this long is taken to get none.
const LONGEST_TURN: Duration = Duration::from_secs(1);
/// Longer than a turn, and then the loss of its gateway.
const CONTESTED_FOR: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
struct Writer {
    via: Via,
    heard: Moment,
    /// How many more datagrams it has lately sent than it has got.
    unanswered: u32,
    /// It has changed realms, so two machines are using it.
    contested_until: Moment,
}

impl Writer {
    fn new(via: Via, heard: Moment) -> Self {
        Self { via, heard, unanswered: 0, contested_until: Moment(0) }
    }

    fn awaits_answer(&self, now: Moment) -> bool {
        self.unanswered > 0 && now < self.heard + LONGEST_TURN
    }
}

#[derive(Default)]
pub(crate) struct Datagrams {
    writers: Recent<Flow, Writer, ROUTES>,
    /// The realms of those that wrote to earlier primaries. One that only listens never says so again.
    pub inherited: FxHashMap<SocketAddrV4, Realm>,
    /// The gateways that have been given up, and have not answered since.
    lost: Vec<LinkId>,
}

impl Datagrams {
    pub fn heard(&mut self, now: Moment, flow: Flow, via: Via) {
        self.note_lost(via.link, false);
        let new = Writer::new(via, now);
        let writer = self.writers.entry(flow, || new);
        let earlier = if writer.awaits_answer(now) { writer.unanswered } else { 0 };
        let contested_until =
            if writer.via.meets(via) { writer.contested_until } else { now + CONTESTED_FOR };
        *writer = Writer { unanswered: earlier.saturating_add(1), contested_until, ..new };
    }

    /// Whether a datagram may go to the program, or its answer could be taken for another machine's.
    pub fn has_turn(&self, now: Moment, flow: Flow, via: Via) -> bool {
        self.writers.get(&flow).is_none_or(|it| !it.awaits_answer(now) || it.via.meets(via))
    }

    pub fn is_contested(&self, now: Moment, flow: Flow) -> bool {
        self.writers.get(&flow).is_some_and(|it| now < it.contested_until)
    }

    /// The way for a datagram, and the way for a ping if one `may_ping` and is due.
    pub fn choose(&mut self, now: Moment, flow: Flow, hosts: &mut Hosts, may_ping: bool) -> [Option<Via>; 2] {
        let address = *flow.client.ip();
        let own = self.writers.get_mut(&flow).map(|writer| {
            writer.unanswered = writer.unanswered.saturating_sub(1);
            writer.via
        });
        let own = own.filter(|it| !self.lost.contains(&it.link) || self.is_contested(now, flow));
        let host = hosts.way_to(address).filter(|it| self.reaches(flow, *it));
        [host.or(own), host.filter(|_| may_ping && hosts.take_ping(now, address))]
    }

    /// A flow that nobody has written from goes by its address alone.
    fn reaches(&self, flow: Flow, via: Via) -> bool {
        match self.writers.get(&flow) {
            Some(writer) => writer.via.meets(via),
            None => self.inherited.get(&flow.client).is_none_or(|it| *it == via.realm),
        }
    }

    /// One that was saved in a gateway's `private` realm is in whichever that declares now. Returns whether that is news.
    pub fn resettle(&mut self, writer: SocketAddrV4, private: Realm, declared: Realm) -> bool {
        let saved = self.inherited.get_mut(&writer).filter(|it| **it == private && private != declared);
        saved.map(|it| *it = declared).is_some()
    }

    /// A gateway reaches the flow's address. Returns whether that will do.
    pub fn claim(&mut self, flow: Flow, via: Via) -> bool {
        let will_do = self.reaches(flow, via);
        if will_do && (self.writers.get(&flow).is_some() || self.inherited.contains_key(&flow.client)) {
            self.writers.entry(flow, || Writer::new(via, Moment(0))).via = via;
        }
        will_do
    }

    pub fn note_lost(&mut self, link: LinkId, is_lost: bool) {
        self.lost.retain(|it| *it != link);
        self.lost.extend(is_lost.then_some(link));
    }
}
