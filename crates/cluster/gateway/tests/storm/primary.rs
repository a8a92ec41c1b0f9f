//! A primary with the real router, whose majority agrees at once, and whose program answers each byte with one.

use std::collections::BTreeMap;
use std::net::SocketAddrV4;
use std::time::Duration;

use delivery::{Event, Router, Way};
use state::Moment;
use wire::traffic::{Inbound, InboundBody, Outbound, OutboundBody, Stamp};
use wire::{GatewayId, NodeId, ServiceId, Term};

use crate::packet::{ACK, DATA, Packet, SYN};

const FIRST_REPEAT: Duration = Duration::from_millis(200);
const MOST_REPEATS: u32 = 8;

/// The last segment of a connection.
struct Answer {
    packet: Packet,
    repeats: u32,
    /// Until it is acknowledged.
    due: Option<Moment>,
}

pub struct Primary {
    service: ServiceId,
    term: Term,
    gateways: Vec<GatewayId>,
    backups: Vec<NodeId>,
    router: Router<Packet>,
    /// In the order of the router's links.
    grants: Vec<(GatewayId, Stamp)>,
    answers: BTreeMap<SocketAddrV4, Answer>,
    pub sent: Vec<(GatewayId, Way, Outbound)>,
}

impl Primary {
    pub fn new(service: ServiceId, gateways: Vec<GatewayId>, backups: Vec<NodeId>) -> Self {
        let (router, (grants, answers, sent)) = (Router::new(Moment(0)), Default::default());
        Self { service, term: Term(1), gateways, backups, router, grants, answers, sent }
    }

    /// The first backup takes over.
    pub fn fail_over(&mut self, now: Moment) {
        (self.term, self.router, self.grants) = (Term(self.term.0 + 1), Router::new(now), Vec::new());
        self.backups.remove(0);
        self.announce(&self.gateways.clone(), None);
    }

    fn announce(&mut self, gateways: &[GatewayId], way: Way) {
        self.tell(
            gateways,
            way,
            None,
            OutboundBody::Announce { follows: Default::default(), gaps: Vec::new() },
        );
    }

    fn tell(&mut self, gateways: &[GatewayId], way: Way, grant: Option<Stamp>, body: OutboundBody) {
        let message =
            Outbound { grant, relayed: way.is_some(), ..Outbound::plain(self.service, self.term, body) };
        self.sent.extend(gateways.iter().map(|to| (*to, way, message.clone())));
    }

    pub fn receive(&mut self, now: Moment, gateway: GatewayId, way: Way, message: Inbound) {
        let link = self.router.link(gateway);
        self.grants.resize(self.grants.len().max(link.0 + 1), (gateway, message.stamp));
        self.grants[link.0].1 = message.stamp;
        let is_current = message.term == self.term;
        if !is_current {
            self.announce(&[gateway], way);
        }
        if message.body == InboundBody::Ask {
            self.tell(&[gateway], way, Some(message.stamp), OutboundBody::Answer);
        }
        self.router.on_gateway(now, link, way, is_current, message);
        self.follow_router(now);
    }

    fn serve(&mut self, now: Moment, request: &Packet) {
        let (segment, client) = (request.segment(), request.headers.source);
        if segment.reset {
            return drop(self.answers.remove(&client));
        }
        let last = self.answers.get_mut(&client);
        let is_new = last.as_ref().map_or(segment.syn, |it| it.packet.segment().end == segment.start);
        last.filter(|_| is_new).into_iter().for_each(|it| it.due = None);
        if is_new && segment.start != segment.end {
            let (flags, start) = (ACK | if segment.syn { SYN } else { DATA }, segment.start.0 as u32);
            let packet = Packet::new(request.headers.destination, client, flags, start, start + 1);
            self.router.send(now, packet.clone());
            self.answers.insert(client, Answer { packet, repeats: 0, due: Some(now + FIRST_REPEAT) });
        }
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.answers.values().filter_map(|it| it.due).chain(self.router.next_deadline()).min()
    }

    pub fn advance(&mut self, now: Moment) {
        self.answers.retain(|_, it| it.repeats < MOST_REPEATS);
        for answer in self.answers.values_mut().filter(|it| it.due.is_some_and(|due| now >= due)) {
            answer.repeats += 1;
            answer.due = Some(now + FIRST_REPEAT * (1 << answer.repeats));
            self.router.send(now, answer.packet.clone());
        }
        self.router.watch(now, self.backups.iter().copied());
        self.router.search(now, &self.gateways, &[], self.backups.iter().copied());
        self.follow_router(now);
    }

    fn follow_router(&mut self, now: Moment) {
        while let Some(event) = self.router.poll() {
            match event {
                Event::Send { link, way, serial, packet } => {
                    let (gateway, grant) = self.grants[link.0];
                    let last = self.sent.last_mut().filter(|it| (it.0, it.1, way) == (gateway, None, None));
                    if !last.is_some_and(|it| it.2.body.take_along(&packet.bytes)) {
                        self.tell(
                            &[gateway],
                            way,
                            Some(grant),
                            OutboundBody::Packet { serial, packet: packet.bytes },
                        );
                    }
                }
                Event::Tell { gateways, way, body } => self.tell(&gateways, way, None, body),
                Event::Deliver(bytes, _) => self.serve(now, &Packet::of(bytes)),
                Event::Resettled { .. } => {}
            }
        }
    }
}
