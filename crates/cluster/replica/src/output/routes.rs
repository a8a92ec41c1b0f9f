//! Which gateway carries each connection.
//!
//! An address doesn't tell: clients on two machines, each with a gateway of its own, may have the same private one.
//! So it serves only for what opens a connection, and for datagrams.

use std::net::Ipv4Addr;

use wire::Recent;
use wire::packet::{Flow, Headers, TcpSeqNumber};

const ROUTES: usize = 1 << 16;

/// A gateway's place among the primary's links.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct LinkId(pub usize);

#[derive(Default)]
struct Route {
    carrier: Option<LinkId>,
    /// Whether the carrier has been given up.
    is_lost: bool,
    /// A SYN takes no route from a connection that is there, until the service has answered it.
    opener: Option<Opener>,
    /// What the service's last packet acknowledged, if that was a SYN-ACK and its way was no mere guess.
    handshake: Option<TcpSeqNumber>,
}

#[derive(Clone, Copy)]
pub(super) struct Opener {
    pub link: LinkId,
    pub syn: TcpSeqNumber,
    is_refused: bool,
}

#[derive(Default)]
pub(super) struct Routes {
    flows: Recent<Flow, Route, ROUTES>,
    hosts: Recent<Ipv4Addr, LinkId, ROUTES>,
}

/// Whether a service's packet belongs to a connection that some gateway should know.
pub(super) fn needs_carrier(headers: &Headers) -> bool {
    headers.tcp.is_some_and(|segment| !segment.syn)
}

impl Routes {
    /// The way for a service's packet, and an opener that this packet shows to have come too late.
    pub fn choose(&mut self, headers: &Headers) -> (Option<LinkId>, Option<Opener>) {
        let (mut carrier, mut refused) = (None, None);
        if let Some(route) = self.flows.get_mut(&headers.outbound_flow()) {
            let answers = |opener: &mut Opener| headers.tcp.is_some_and(|it| it.ack == Some(opener.syn + 1));
            if let Some(opener) = route.opener.take_if(answers) {
                (route.carrier, route.is_lost) = (Some(opener.link), false);
            }
            carrier = route.carrier.filter(|_| !route.is_lost);
            let is_known = carrier.is_some() || route.opener.is_some();
            route.handshake = headers.tcp.filter(|it| it.syn && is_known).and_then(|it| it.ack);
            let is_elsewhere = |opener: &&mut Opener| carrier.is_some_and(|link| link != opener.link);
            if let Some(opener) = route.opener.as_mut().filter(is_elsewhere) {
                refused = (!std::mem::replace(&mut opener.is_refused, true)).then_some(*opener);
            }
        }
        let host = || self.hosts.get(headers.destination.ip()).copied().filter(|_| !needs_carrier(headers));
        // What the service opens is a new connection, whoever carried the last one between those ports.
        let opens = headers.tcp.is_some_and(|segment| segment.opens());
        (carrier.filter(|_| !opens).or_else(host), refused)
    }

    /// Returns whether the client's packet is to be believed.
    pub fn heard(&mut self, headers: &Headers, link: LinkId) -> bool {
        let flow = headers.inbound_flow();
        match headers.tcp {
            // This is how a machine answers a segment for a connection that it doesn't have. That is
            // news only if it is the machine that had the connection. One that has given up a handshake may say
            // so through any gateway, and can't use that port again until it is believed.
            Some(segment) if segment.reset && segment.ack.is_none() => {
                let is_news = |it: &Route| it.carrier == Some(link) || it.handshake == Some(segment.start);
                return self.flows.get(&flow).is_some_and(is_news);
            }
            Some(segment) if segment.opens() => {
                let opener = Opener { link, syn: segment.start, is_refused: false };
                self.flows.entry(flow, Route::default).opener = Some(opener);
            }
            _ => {
                let route = self.flows.entry(flow, Route::default);
                (route.carrier, route.is_lost, route.handshake) = (Some(link), false, None);
            }
        }
        *self.hosts.entry(*flow.client.ip(), || link) = link;
        true
    }

    pub fn claim_flow(&mut self, flow: Flow, link: LinkId) {
        let route = self.flows.entry(flow, Route::default);
        if route.carrier.is_none() || route.is_lost {
            (route.carrier, route.is_lost) = (Some(link), false);
        }
    }

    pub fn claim_host(&mut self, client: Ipv4Addr, link: LinkId) {
        self.hosts.entry(client, || link);
    }

    pub fn forget(&mut self, lost: LinkId) {
        self.hosts.retain(|link| *link != lost);
        self.flows.retain(|route| {
            route.is_lost |= route.carrier == Some(lost);
            route.opener.take_if(|opener| opener.link == lost);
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
    const OWN: LinkId = LinkId(0);
    const OTHER: LinkId = LinkId(1);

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
        routes.heard(&from_client('S', 100, None), OWN);
        routes.choose(&syn_ack(101));
        assert!(routes.heard(&from_client('R', 101, None), OTHER));
        assert!(!routes.heard(&from_client('R', 102, None), OTHER));

        routes.heard(&from_client('.', 101, Some(1)), OWN);
        assert!(!routes.heard(&from_client('R', 101, None), OTHER));
    }

    #[test]
    fn a_new_primary_believes_the_reset_of_a_handshake_only_once_its_port_is_used_again() {
        let mut routes = Routes::default();
        routes.choose(&syn_ack(101));
        assert!(!routes.heard(&from_client('R', 101, None), OWN));

        routes.heard(&from_client('S', 5000, None), OWN);
        routes.choose(&syn_ack(101));
        assert!(routes.heard(&from_client('R', 101, None), OWN));
    }
}
