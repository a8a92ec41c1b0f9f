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
            // news only if it is the machine that had the connection.
            Some(segment) if segment.reset && segment.ack.is_none() => {
                return self.flows.get(&flow).is_some_and(|route| route.carrier == Some(link));
            }
            Some(segment) if segment.opens() => {
                let opener = Opener { link, syn: segment.start, is_refused: false };
                self.flows.entry(flow, Route::default).opener = Some(opener);
            }
            _ => {
                let route = self.flows.entry(flow, Route::default);
                (route.carrier, route.is_lost) = (Some(link), false);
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
