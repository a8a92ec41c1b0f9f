//! Which gateway a datagram leaves by: the one that its port has last written through, for as long as that works.
//!
//! Other traffic from that address says nothing about it, unless the gateways declare a realm. It may be another machine's.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Duration;

use state::{Moment, Realm};
use wire::Recent;
use wire::packet::Flow;

use crate::LinkId;
use crate::homes::Homes;
use crate::hosts::{Hosts, Silence};
use crate::routes::{ROUTES, Via};
use crate::search::DOUBT_AFTER;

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
    /// It has changed gateways, so two machines may be using it.
    contested_until: Moment,
}

impl Writer {
    fn awaits_answer(&self, now: Moment) -> bool {
        self.unanswered > 0 && now < self.heard + LONGEST_TURN
    }
}

#[derive(Default)]
pub(crate) struct Datagrams {
    writers: Recent<Flow, Writer, ROUTES>,
    /// Of an address at each gateway that declares no realm.
    silences: Recent<(Ipv4Addr, usize), Silence, ROUTES>,
    /// The gateways that have been given up, and have not answered since.
    lost: Vec<LinkId>,
    pub homes: Homes,
}

impl Datagrams {
    pub fn heard(&mut self, now: Moment, flow: Flow, via: Via) {
        self.note_lost(via.link, false);
        let new = Writer { via, heard: now, unanswered: 0, contested_until: Moment(0) };
        let writer = self.writers.entry(flow, || new);
        let earlier = if writer.awaits_answer(now) { writer.unanswered } else { 0 };
        let contested_until =
            if writer.via.is_surely(via) { writer.contested_until } else { now + CONTESTED_FOR };
        *writer = Writer { unanswered: earlier.saturating_add(1), contested_until, ..new };
        if !via.is_declared {
            *self.silences.entry((*flow.client.ip(), via.link.0), || Silence::since(now)) =
                Silence::since(now);
        }
    }

    /// The way by which the flow has brought what the service has yet to answer.
    pub fn asker(&self, now: Moment, flow: Flow) -> Option<Via> {
        self.writers.get(&flow).filter(|it| it.awaits_answer(now)).map(|it| it.via)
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
        let home = self.home(now, flow);
        let host =
            hosts.way_to(address).filter(|it| home.is_none_or(|home| it.is_declared && it.realm == home));
        let Some(own) = own.filter(|it| !it.is_declared) else {
            let via = host.filter(|it| own.is_none_or(|own| own.is_surely(*it))).or(own);
            return [via, via.filter(|_| may_ping && via == host && hosts.take_ping(now, address))];
        };
        let silence = self.silences.entry((address, own.link.0), || Silence::since(now));
        let (first_ping, ping) = (silence.first_ping(), (may_ping && silence.take_ping(now)).then_some(own));
        // A ping has had no answer through its own gateway, and then one through another.
        let answer = self.writers.get(&Flow { client: SocketAddrV4::new(address, 0), port: 0 });
        let detour =
            answer.filter(|it| first_ping.is_some_and(|at| it.heard >= at + DOUBT_AFTER)).map(|it| it.via);
        [detour.filter(|it| it.realm == own.realm && !self.lost.contains(&it.link)).or(Some(own)), ping]
    }

    /// Where a flow that has no gateway must be sought.
    fn home(&self, now: Moment, flow: Flow) -> Option<Realm> {
        let Some(Writer { via, .. }) = self.writers.get(&flow) else {
            return self.homes.of(now, flow.client);
        };
        (self.lost.contains(&via.link) && matches!(via.realm, Realm::Named(_))).then_some(via.realm)
    }

    /// A gateway of `realm` reaches the flow's address. Returns whether that will do. If the search `has_lasted`,
    /// any gateway does, but for a named realm: that says that the address means another machine elsewhere.
    pub fn claim(&mut self, now: Moment, flow: Flow, via: Via, realm: Realm, has_lasted: bool) -> bool {
        match self.home(now, flow) {
            None => {}
            Some(home) if home == realm => {
                let writer = Writer { via, heard: Moment(0), unanswered: 0, contested_until: Moment(0) };
                *self.writers.entry(flow, || writer) = writer;
            }
            Some(home) if has_lasted && !matches!(home, Realm::Named(_)) => {
                self.homes.note_missing(now, home)
            }
            Some(_) => return false,
        }
        true
    }

    pub fn note_lost(&mut self, link: LinkId, is_lost: bool) {
        self.lost.retain(|it| *it != link);
        self.lost.extend(is_lost.then_some(link));
    }
}
