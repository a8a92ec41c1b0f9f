//! Which gateway carries each connection.
//!
//! An address doesn't tell: two machines may have the same one, unless their gateways are of one realm. So it serves
//! only for what opens a connection. Nor do the ports: a gateway may bring a segment of an earlier connection between
//! them. So a gateway carries only what is near to where it saw its client stand.

use std::net::Ipv4Addr;
use std::time::Duration;

use state::{Moment, Realm};
use wire::Recent;
use wire::packet::{Flow, Headers, Segment, TcpSeqNumber};
use wire::traffic::Position;

use crate::LinkId;
use crate::datagrams::Datagrams;
use crate::hosts::Hosts;

pub(crate) const ROUTES: usize = 1 << 16;
/// Bare ACKs that are closer together than this are one answer.
const ONE_ANSWER: Duration = Duration::from_millis(100);
/// For this long a connection's client may answer before another's SYN is shown anything. The gateway repeats that
/// SYN, each copy draws a probe, and Linux answers one of those in 500 ms. The SYN's own timer takes a second.
const TIME_TO_ANSWER: Duration = Duration::from_millis(900);

/// A gateway, as the way to one client.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Via {
    pub link: LinkId,
    pub realm: Realm,
}

impl Via {
    /// Whether other gateways may reach this client too.
    pub fn has_others(self) -> bool {
        !matches!(self.realm, Realm::Private(_))
    }

    /// Whether an address means the same machine by both. A gateway that declares a new realm keeps its clients.
    pub fn meets(self, other: Self) -> bool {
        self.realm == other.realm || self.link == other.link
    }
}

#[derive(Clone, Copy)]
struct Carrier {
    via: Via,
    position: Option<Position>,
    /// Whether it has been given up.
    is_lost: bool,
}

impl Carrier {
    fn new(via: Via, position: Option<Position>) -> Self {
        Self { via, position, is_lost: false }
    }

    fn is_near(self, position: Option<Position>) -> bool {
        self.position.zip(position).is_none_or(|(own, other)| own.is_near(other))
    }
}

#[derive(Default)]
struct Route {
    carrier: Option<Carrier>,
    /// The one before, if the two saw different connections. The service's next packet shows which is real.
    rival: Option<Carrier>,
    /// Where the service's last packet stood.
    sent: Option<Position>,
    /// The end of all that it has sent.
    furthest: Option<TcpSeqNumber>,
    /// A SYN takes no route from a connection that is there, until the service has answered it.
    opener: Option<Opener>,
    /// What the service's last packet acknowledged, if that was a SYN-ACK and its way was no mere guess.
    handshake: Option<TcpSeqNumber>,
    /// The end of what was sent since the client was last heard, and when the last of it was.
    unanswered: Option<(TcpSeqNumber, Moment)>,
    /// Where its client has reset it. What still comes of that connection shows nobody to be there.
    reset: Option<Position>,
    /// Where the client stood when it last acknowledged more, and how many packets the router had been given then.
    acknowledged: Option<(Position, u64)>,
}

#[derive(Clone, Copy)]
pub(crate) struct Opener {
    pub via: Via,
    pub syn: TcpSeqNumber,
    /// When it first came, and when last.
    since: Moment,
    until: Moment,
    /// The connection's own client has spoken since, so this is another machine's.
    is_second: bool,
    /// It has come only in replays, so its client may have given it up long ago.
    is_replayed: bool,
    is_refused: bool,
}

impl Opener {
    /// Whether it may be taken for the client that had the connection, and has given that up. Silence shows that only
    /// within a realm: another machine's client may only be cut off.
    fn may_succeed(self, carrier: Option<Carrier>) -> bool {
        !self.is_second && self.via.has_others() && carrier.is_none_or(|it| it.via.meets(self.via))
    }

    /// Whether the carrier's machine may yet show that it has given up the connection, and is this very one. What
    /// seems to show a second machine may only have been overtaken on its way, by the SYN.
    fn may_yet_succeed(self, now: Moment, carrier: Via) -> bool {
        self.via.meets(carrier) && now < self.since + TIME_TO_ANSWER
    }

    fn must_wait(self, now: Moment, carrier: Option<Carrier>) -> bool {
        self.may_succeed(carrier) && now < self.since + TIME_TO_ANSWER
    }
}

/// The way for a service's packet.
#[derive(Default)]
pub(crate) struct Choice {
    pub via: Option<Via>,
    /// The service is asking a silent peer again, calling one, or saying its last word, and other gateways may
    /// reach that peer better.
    pub is_doubtful: bool,
    /// An opener that this packet shows to have come too late.
    pub too_late: Option<Opener>,
    /// It is a datagram, and its host has long been silent by this way.
    pub ping: Option<Via>,
}

impl Route {
    fn carry(&mut self, carrier: Carrier) {
        let before = self.carrier.replace(carrier).filter(|before| !before.is_near(carrier.position));
        self.rival = [before, self.rival].into_iter().flatten().min_by_key(|it| !it.is_near(self.sent));
    }

    /// Whether a segment would take the connection from a gateway that is well, and doesn't acknowledge what only
    /// its client can know. To be near takes another machine with that address just 65,000 tries.
    fn is_guess(&self, via: Via, position: Position) -> bool {
        let carriers = [self.carrier, self.rival].into_iter().flatten();
        let others = carriers.filter(|it| it.via.link != via.link && !it.is_lost);
        others
            .filter_map(|it| it.position)
            .any(|it| it.is_near(position) && !position.follows(it, self.furthest))
    }

    fn choose(&mut self, now: Moment, headers: &Headers) -> Choice {
        let position = Position::of_outbound(headers);
        let answers = |opener: &mut Opener| headers.tcp.is_some_and(|it| it.ack == Some(opener.syn + 1));
        let answered = self.opener.take_if(answers);
        if let Some(opener) = answered {
            self.carrier = Some(Carrier::new(opener.via, position));
            (self.rival, self.unanswered, self.reset) = (None, None, None);
        }
        if position.is_some() {
            self.sent = position;
            let ends = self.furthest.into_iter().chain(headers.tcp.map(|it| it.end));
            self.furthest = ends.reduce(Position::furthest);
            self.carrier =
                [self.carrier, self.rival.take()].into_iter().flatten().find(|it| it.is_near(position));
        }
        // If the old client stays silent it is the same one, which has given up its connection, and will say so.
        let successor = self.opener.filter(|it| it.may_succeed(self.carrier));
        if let Some(opener) = successor.filter(|it| !it.must_wait(now, self.carrier))
            && let Some(carrier) = &mut self.carrier
        {
            (carrier.via, carrier.is_lost) = (opener.via, false);
        }
        let via = self.carrier.filter(|it| !it.is_lost).map(|it| it.via);
        let is_known = via.is_some() || self.opener.is_some();
        self.handshake = headers.tcp.filter(|it| it.syn && is_known).and_then(|it| it.ack);
        let Some(via) = via else { return Choice::default() };
        let too_late =
            self.opener.as_mut().filter(|opener| opener.via.link != via.link && successor.is_none());
        let too_late = too_late.filter(|it| !it.is_replayed && !it.may_yet_succeed(now, via));
        let too_late = too_late.and_then(|it| (!std::mem::replace(&mut it.is_refused, true)).then_some(*it));
        let is_repeat =
            headers.tcp.filter(|it| !it.syn && !it.reset).is_some_and(|it| self.note_sent(now, it));
        // Any other reset answers a segment, which its client will send again.
        let is_abort = answered.is_none() && headers.tcp.is_some_and(|it| it.reset && it.ack.is_some());
        let is_doubtful = (is_repeat || is_abort) && via.has_others();
        Choice { via: Some(via), is_doubtful, too_late, ping: None }
    }

    /// Returns whether it is a retransmission or a probe, with nothing from the client in between.
    fn note_sent(&mut self, now: Moment, segment: Segment) -> bool {
        let Some((end, at)) = self.unanswered else {
            self.unanswered = Some((segment.end, now));
            return false;
        };
        // Not `max`, which would overflow for a number that a sandbox has made up.
        let is_behind = segment.start.0.wrapping_sub(end.0) < 0;
        self.unanswered = Some((if is_behind { end } else { segment.end }, now));
        is_behind || (segment.start == segment.end && now >= at + ONE_ANSWER)
    }

    fn note_syn(&mut self, now: Moment, via: Via, syn: TcpSeqNumber, is_repeat: bool) {
        // A client that gives up sooner than that, and tries anew, must get its port in the end.
        let earlier =
            self.opener.filter(|it| it.syn == syn || now < it.since + 2 * TIME_TO_ANSWER && !it.is_second);
        let (since, is_second) = earlier.map_or((now, false), |it| (it.since, it.is_second));
        let is_replayed = is_repeat && earlier.is_none_or(|it| it.syn != syn || it.is_replayed);
        self.opener = Some(Opener { via, syn, since, until: now, is_second, is_replayed, is_refused: false });
    }

    /// One machine sends nothing of a connection after the SYN of its next. But a gateway may bring it later, so it
    /// shows a second machine only if it surely reached its gateway after the SYN came here.
    fn note_segment(&mut self, segment: Segment, position: Option<Position>, came: Option<Moment>) {
        let is_at = |other: Option<Position>| other.zip(position).is_some_and(|(it, own)| it.is_near(own));
        if segment.reset && (self.sent.is_none() || is_at(self.sent)) {
            self.reset = position;
        }
        let Some(opener) = &mut self.opener else { return };
        let is_later = came.is_some_and(|it| it >= opener.since);
        opener.is_second = !is_at(self.reset) && (opener.is_second || is_later && !segment.reset);
    }

    /// Whether a reset without an ACK may come from the machine that had the connection. One that has given up a
    /// handshake may say so through any gateway, and can't use that port again until it is believed.
    fn believes_reset(&self, now: Moment, via: Via, start: TcpSeqNumber) -> bool {
        let mut carriers = [self.carrier, self.rival].into_iter().flatten();
        let is_one_client = self.opener.is_some_and(|it| it.via.meets(via) && it.may_succeed(self.carrier));
        // Another machine that wants the port may have been shown the connection, and resets it too.
        let may_be_anothers =
            self.opener.is_some_and(|it| it.via.meets(via) && now < it.until + 2 * TIME_TO_ANSWER);
        // A peer that has lost its end sends nothing else, so it can't show where it is now. If its gateway is
        // forgotten, TCP still knows the realm.
        let may_have_moved = !may_be_anothers
            && self.sent.is_some()
            && self.carrier.is_none_or(|it| it.via.realm == via.realm);
        carriers.any(|it| it.via.link == via.link)
            || is_one_client
            || may_have_moved
            || self.handshake == Some(start)
    }
}

#[derive(Default)]
pub(crate) struct Routes {
    flows: Recent<Flow, Route, ROUTES>,
    /// Apart from connections, since the same ports may be another machine's.
    pub datagrams: Datagrams,
    hosts: Hosts,
}

/// Whether a service's packet belongs to a connection that some gateway should know.
pub(crate) fn needs_carrier(headers: &Headers) -> bool {
    headers.tcp.is_some_and(|segment| !segment.syn)
}

pub(crate) fn is_name_query(datagram: &Headers) -> bool {
    datagram.destination.port() == 53
}

/// This is how a machine answers a segment for a connection that it doesn't have.
pub(crate) fn is_bare_reset(segment: Segment) -> bool {
    segment.reset && segment.ack.is_none()
}

impl Routes {
    pub fn choose(&mut self, now: Moment, headers: &Headers) -> Choice {
        let flow = headers.outbound_flow();
        let host = self.hosts.way_to(*headers.destination.ip());
        // A doubt sends the packet twice, so it is only for what may come twice and must be answered.
        let by_address = |via: Option<Via>, is_doubtful: bool| Choice {
            via,
            is_doubtful: is_doubtful && via.is_some_and(Via::has_others),
            ..Choice::default()
        };
        let Some(segment) = headers.tcp else {
            let is_query = is_name_query(headers);
            let [via, ping] = self.datagrams.choose(now, flow, &mut self.hosts, !is_query);
            return Choice { ping, ..by_address(via, is_query) };
        };
        let choice = match segment.syn || segment.reset {
            true => self.flows.get_mut(&flow).map(|route| route.choose(now, headers)).unwrap_or_default(),
            false => self.flows.entry(flow, Route::default).choose(now, headers),
        };
        if segment.opens() {
            // This is a new connection, whoever carried the last one between those ports.
            return Choice { too_late: choice.too_late, ..by_address(host, true) };
        }
        Choice { via: choice.via.or(host.filter(|_| segment.syn)), ..choice }
    }

    /// Whether the connection's data may go through `via` before its client has answered there. With no carrier its
    /// realm is unknown, and only in the shared one does nobody else have its address.
    pub fn surely_reaches(&self, flow: Flow, via: Via) -> bool {
        let carrier = self.flows.get(&flow).and_then(|route| route.carrier);
        carrier.map_or(via.realm == Realm::Shared, |it| it.via.meets(via))
    }

    /// Whether `via` reaches the same machine as the carrier of the connection that the service has.
    pub fn meets_carrier(&self, flow: Flow, via: Via) -> bool {
        let Some(route) = self.flows.get(&flow) else { return false };
        let carrier = [route.carrier, route.rival].into_iter().flatten().find(|it| it.is_near(route.sent));
        carrier.is_some_and(|it| it.via.meets(via))
    }

    /// Whether it is a datagram whose flow may have passed to another machine since it was first sent.
    pub fn may_be_anothers(&self, now: Moment, headers: &Headers) -> bool {
        headers.tcp.is_none() && self.datagrams.is_contested(now, headers.outbound_flow())
    }

    /// Whether the flow's client may be the one that `via` reaches. Its realm is known once it has had a carrier.
    /// But a private realm goes by its gateway's name, and that machine may have taken another since it was forgotten.
    pub fn may_reach(&self, flow: Flow, via: Via, is_forgotten: impl Fn(LinkId) -> bool) -> bool {
        let may_be_renamed = |old: Via| !old.has_others() && !via.has_others() && is_forgotten(old.link);
        let carrier = self.flows.get(&flow).and_then(|route| route.carrier);
        carrier.is_none_or(|it| it.via.meets(via) || may_be_renamed(it.via))
    }

    /// Whether a segment through `link` may have overtaken what its client has sent through another gateway.
    pub fn may_overtake(&self, flow: Flow, link: LinkId) -> bool {
        let is_established = |route: &&Route| route.opener.is_none() && route.handshake.is_none();
        let route = self.flows.get(&flow).filter(is_established);
        route.is_some_and(|route| route.carrier.is_none_or(|it| it.via.link != link))
    }

    /// Whether the service has since sent something far from this packet: much later, or of a new connection.
    pub fn is_obsolete(&self, headers: &Headers) -> bool {
        let sent = self.flows.get(&headers.outbound_flow()).and_then(|route| route.sent);
        sent.zip(Position::of_outbound(headers)).is_some_and(|(sent, position)| !sent.is_near(position))
    }

    pub fn note_ack(&mut self, headers: &Headers, given: u64) {
        let Some((ack, position)) = headers.tcp.and_then(|it| it.ack).zip(Position::of_inbound(headers))
        else {
            return;
        };
        if let Some(route) = self.flows.get_mut(&headers.inbound_flow())
            && route.acknowledged.is_none_or(|(old, _)| !(old.is_near(position) && old.covers(ack)))
        {
            route.acknowledged = Some((position, given));
        }
    }

    /// Whether the client has acknowledged a segment since that was made, or what came after a bare ACK.
    /// A copy could then only do harm: a server that uses SYN cookies would take it for a new connection.
    pub fn has_arrived(&self, headers: &Headers, order: u64) -> bool {
        let known = self.flows.get(&headers.outbound_flow()).and_then(|route| route.acknowledged);
        known.zip(headers.tcp).is_some_and(|((position, given), segment)| {
            order <= given
                && !segment.reset
                && position.covers(segment.start + 1)
                && position.covers(segment.end)
                && Position::of_outbound(headers).is_none_or(|it| it.is_near(position))
        })
    }

    /// Whether a guess through `link` could show the connection to a machine that wants its port, before its own client
    /// has answered. With no carrier, only a guess through the other gateways can ask that client.
    pub fn is_contested(&self, now: Moment, flow: Flow, link: LinkId) -> bool {
        let Some(&Route { carrier, opener: Some(opener), .. }) = self.flows.get(&flow) else { return false };
        opener.must_wait(now, carrier) && (opener.via.link == link || carrier.is_some_and(|it| !it.is_lost))
    }

    /// Whether the client's segment is of a connection that goes through another gateway than `link`.
    pub fn has_other_carrier(&self, headers: &Headers, link: LinkId) -> bool {
        let carrier = self.flows.get(&headers.inbound_flow()).and_then(|route| route.carrier);
        let position = Position::of_inbound(headers);
        position.is_some()
            && carrier.is_some_and(|it| it.via.link != link && !it.is_lost && it.is_near(position))
    }

    /// Returns whether the client's packet is to be believed. Unless it is replayed, it reached its gateway after `came`.
    pub fn heard(&mut self, now: Moment, headers: &Headers, via: Via, came: Option<Moment>) -> bool {
        let flow = headers.inbound_flow();
        match headers.tcp {
            Some(segment) if is_bare_reset(segment) => {
                return self.flows.get(&flow).is_some_and(|it| it.believes_reset(now, via, segment.start));
            }
            Some(segment) if segment.opens() => {
                self.flows.entry(flow, Route::default).note_syn(now, via, segment.start, came.is_none());
            }
            // No stack sends this, and having no position it would be near to every connection.
            Some(segment) if segment.ack.is_none() => return true,
            None => self.datagrams.heard(now, flow, via),
            Some(segment) => {
                let route = self.flows.entry(flow, Route::default);
                let position = Position::of_inbound(headers);
                if position.is_some_and(|it| route.is_guess(via, it)) {
                    return true;
                }
                route.carry(Carrier::new(via, position));
                (route.handshake, route.unanswered) = (None, None);
                route.note_segment(segment, position, came);
            }
        }
        self.hosts.heard(now, *flow.client.ip(), via);
        true
    }

    pub fn claim_flow(&mut self, flow: Flow, position: Position, via: Via) {
        let route = self.flows.entry(flow, Route::default);
        if route.carrier.is_none_or(|it| it.is_lost || !it.is_near(Some(position))) {
            route.carry(Carrier::new(via, Some(position)));
        }
    }

    pub fn claim_host(&mut self, now: Moment, client: Ipv4Addr, via: Via) {
        self.hosts.claim(now, client, via);
    }

    pub fn note_answer(&mut self, link: LinkId) {
        self.datagrams.note_lost(link, false);
    }

    pub fn forget(&mut self, lost: LinkId) {
        self.hosts.forget(lost);
        self.datagrams.note_lost(lost, true);
        self.flows.retain(|route| {
            route.carrier.iter_mut().chain(&mut route.rival).for_each(|it| it.is_lost |= it.via.link == lost);
            route.opener.take_if(|opener| opener.via.link == lost);
            true
        });
    }
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddrV4;

    use wire::packet::Segment;

    use super::*;

    const CLIENT: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(10, 0, 0, 1), 40_000);
    const SERVICE: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(10, 200, 0, 1), 80);
    const OWN: Via = Via { link: LinkId(0), realm: Realm::Private(0) };
    const OTHER: Via = Via { link: LinkId(1), realm: Realm::Private(1) };

    fn from_client(flag: char, seq: i32, ack: Option<i32>) -> Headers {
        let (start, ack, syn, reset) = (TcpSeqNumber(seq), ack.map(TcpSeqNumber), flag == 'S', flag == 'R');
        let segment = Segment { start, end: start + usize::from(syn), ack, syn, fin: false, reset };
        Headers { source: CLIENT, destination: SERVICE, tcp: Some(segment) }
    }

    fn syn_ack(ack: i32) -> Headers {
        Headers { source: SERVICE, destination: CLIENT, ..from_client('S', 0, Some(ack)) }
    }

    #[test]
    fn a_handshake_can_be_reset_through_any_gateway_until_it_is_complete() {
        let mut routes = Routes::default();
        routes.heard(Moment(0), &from_client('S', 100, None), OWN, Some(Moment(0)));
        routes.choose(Moment(0), &syn_ack(101));
        assert!(routes.heard(Moment(0), &from_client('R', 101, None), OTHER, Some(Moment(0))));
        assert!(!routes.heard(Moment(0), &from_client('R', 102, None), OTHER, Some(Moment(0))));

        routes.heard(Moment(0), &from_client('.', 101, Some(1)), OWN, Some(Moment(0)));
        assert!(!routes.heard(Moment(0), &from_client('R', 101, None), OTHER, Some(Moment(0))));
    }

    #[test]
    fn a_new_primary_believes_the_reset_of_a_handshake_only_once_its_port_is_used_again() {
        let mut routes = Routes::default();
        routes.choose(Moment(0), &syn_ack(101));
        assert!(!routes.heard(Moment(0), &from_client('R', 101, None), OWN, Some(Moment(0))));

        routes.heard(Moment(0), &from_client('S', 5000, None), OWN, Some(Moment(0)));
        routes.choose(Moment(0), &syn_ack(101));
        assert!(routes.heard(Moment(0), &from_client('R', 101, None), OWN, Some(Moment(0))));
    }
}
