//! The primary's side of the gateways. A packet is held until its epoch commits and the fence has passed,
//! and then goes to a gateway that reaches its client, along with that gateway's lease.

mod age;
mod fence;
mod held;
mod hosts;
mod link;
mod routes;
mod search;

use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use sabotage::Bug;
use state::{Journey, Moment, Realm};
use wire::packet::{Flow, Headers};
use wire::traffic::{Inbound, InboundBody, MAX_SOUGHT, Outbound, OutboundBody, Position, Sought, Stamp};
use wire::{GatewayId, NodeId};

use self::fence::Fence;
use self::held::{Held, Released};
use self::link::{Link, Step, Way};
use self::routes::{Choice, LinkId, Routes, Via, is_bare_reset, is_only_an_answer};
use self::search::Unrouted;
use crate::Action;
use crate::local::Local;
use crate::message::{Body, Leases};
use crate::primary::is_enrolled;

/// How often the holders of old leases are asked to show that they know of this term.
const FENCE_RETRY: Duration = Duration::from_millis(20);
/// The least time between two announcements grows from the one to the other.
const FIRST_ANNOUNCEMENT: Duration = Duration::from_millis(250);
const LAST_ANNOUNCEMENT: Duration = Duration::from_secs(10);

pub(crate) struct Output {
    began: Moment,
    held: Held,
    fence: Fence,
    next_fence_probe: Moment,
    since: Moment,
    next_announcement: Moment,
    links: Vec<Link>,
    link_ids: FxHashMap<GatewayId, LinkId>,
    routes: Routes,
    unrouted: Unrouted,
    /// Grows with each stamp, so that a leader_state with this number was sent after the stamp came.
    round: u64,
    /// No lease of this term lasts beyond this.
    granted_until: Moment,
}

impl Output {
    pub fn new(now: Moment, earlier: Leases) -> Self {
        Self {
            began: now,
            held: Held::default(),
            fence: Fence::new(now, earlier),
            next_fence_probe: now,
            since: now,
            next_announcement: now,
            links: Vec::new(),
            link_ids: FxHashMap::default(),
            routes: Routes::new(now),
            unrouted: Unrouted::default(),
            round: 0,
            granted_until: now,
        }
    }

    pub fn round(&self) -> u64 {
        self.round
    }

    pub fn held_bytes(&self) -> u64 {
        self.held.bytes()
    }

    /// When the last lease ends, of this term or an earlier one.
    pub fn leases_until(&self) -> Moment {
        self.granted_until.max(self.fence.passes_at())
    }

    pub fn leases(&self, now: Moment) -> Leases {
        let mut leases = self.fence.leases(now);
        let running = self.links.iter().filter(|link| now < link.leased_until);
        leases.known.extend(running.map(|link| (link.gateway, link.leased_until - now)));
        leases
    }

    pub fn hold(&mut self, index: u64, packets: Vec<Bytes>) {
        packets.into_iter().for_each(|packet| self.held.hold(index, packet));
    }

    pub fn begin_round(&mut self) {
        self.round += 1;
    }

    /// Tells every gateway of this term, which makes those with clients replay what is unacknowledged. A service
    /// that is at work anyway repeats it, so that gateways which carry nothing of it can be witnesses too.
    fn announce(&mut self, now: Moment, local: &mut Local) {
        if now >= self.next_announcement {
            self.next_announcement = now + (now - self.since).clamp(FIRST_ANNOUNCEMENT, LAST_ANNOUNCEMENT);
            send(local, local.gateways.clone(), None, None, announcement(local));
        }
    }

    pub fn on_gateway(
        &mut self,
        now: Moment,
        local: &mut Local,
        gateway: GatewayId,
        way: Way,
        message: Inbound,
    ) {
        if message.term > local.term() {
            return;
        }
        let id = *self.link_ids.entry(gateway).or_insert_with(|| {
            self.links.push(Link::new(gateway));
            LinkId(self.links.len() - 1)
        });
        let link = &mut self.links[id.0];
        self.round += 1;
        link.note_stamp(now, self.round, message.stamp);
        self.granted_until = self.granted_until.max(link.leased_until);
        let delay = link.clock.least_delay(now, message.stamp);
        // Nothing bounds the age of an earlier term's message.
        let mut age = Duration::MAX;
        if message.term == local.term() {
            self.fence.note_current(gateway);
            let known = link.note_admitted(now, message.admitted).unwrap_or(self.began);
            age = now - link.clock.earliest(message.stamp, known);
            if message.body != InboundBody::Ask {
                link.way = way;
            }
        } else {
            send(local, [gateway], way, None, announcement(local));
        }

        let (via, waited) = (Via { link: id, scope: message.source.scope }, message.source.waited());
        match message.body {
            InboundBody::Ask => {
                // Or the gateway would take a slow majority for a broken way, and go round by a backup.
                if link.note_ask(self.round, way) && way.is_none() {
                    send(local, [gateway], None, None, OutboundBody::Answer);
                }
            }
            InboundBody::Packet(packet) => {
                let Some(headers) = Headers::of(&packet) else { return };
                if headers.tcp.is_none() && self.unrouted.defer_refusal(now, &packet) {
                    return;
                }
                let age = age.saturating_add(age::at_most(waited));
                let (elapsed, was_delivered) = (waited.saturating_add(delay), message.source.was_delivered());
                let mut journey = Journey { waited, age, elapsed, was_delivered, ..Journey::default() };
                let may_be_another_way = !via.is_private() && !journey.is_late();
                let via = self
                    .routes
                    .cause_of_reset(now, &headers, age)
                    .filter(|_| may_be_another_way)
                    .unwrap_or(via);
                journey.realm = if via.is_unique() { Realm::Shared } else { self.links[via.link.0].realm };
                // What has lain in a gateway says nothing of the way to its client now.
                if journey.is_late() && self.routes.has_other_carrier(&headers, id) {
                    local.actions.push_back(Action::Deliver(packet, journey));
                } else if self.routes.heard(now, &headers, via) {
                    let shows_the_way = match headers.tcp {
                        // TCP may yet find that it is another machine's.
                        Some(segment) if is_bare_reset(segment) => false,
                        // The carrier has had what waits, and each copy would draw another such segment.
                        Some(_) => !self.routes.has_other_carrier(&headers, id),
                        // A stream of datagrams would keep starting a connection's search afresh.
                        None => !self.unrouted.awaits_carrier(headers.inbound_flow()),
                    };
                    if shows_the_way {
                        self.stop_waiting(now, local, headers.inbound_flow(), id);
                    }
                    local.actions.push_back(Action::Deliver(packet, journey));
                }
            }
            // The process around the replica sees to these.
            InboundBody::Stranger | InboundBody::Replayed(_) => {}
            InboundBody::Claim(claimed) => {
                // It is there, and yet lacks these: they were lost on the way.
                if link.is_probed() {
                    let packets = link.take_unconfirmed();
                    self.route_again(now, local, packets);
                }
                claimed.into_iter().for_each(|sought| self.on_claim(now, local, via, sought));
            }
            InboundBody::Witness { .. } | InboundBody::SeekPrimary => {}
        }
    }

    /// `confirmed` is the round that a majority has repeated, and `backups` can relay.
    pub fn advance(
        &mut self,
        now: Moment,
        local: &mut Local,
        confirmed: u64,
        backups: impl Iterator<Item = NodeId> + Clone,
    ) {
        self.announce(now, local);
        for link in &mut self.links {
            for way in link.confirm_round(confirmed) {
                send(local, [link.gateway], way, link.grant, OutboundBody::Answer);
            }
        }
        if !local.is_due(now, self.fence.passes_at()) && !sabotage::is(Bug::IgnoreOldLeases) {
            return self.probe_lease_holders(now, local);
        }
        for id in (0..self.links.len()).map(LinkId) {
            self.watch(now, local, id, backups.clone());
        }
        while let Some(packet) = self.held.release(&local.consensus) {
            if packet.takes_back() {
                let flow = packet.headers().outbound_flow();
                self.unrouted.take(flow);
                self.links.iter_mut().for_each(|link| link.take_back(flow));
            }
            self.route(now, local, packet);
        }
        self.search(now, local, backups);
        let deadlines = self.links.iter().filter_map(Link::next_step_at).chain(self.unrouted.next_search());
        deadlines.for_each(|deadline| local.wake_at(deadline));
    }

    fn probe_lease_holders(&mut self, now: Moment, local: &mut Local) {
        let holders = self.fence.leases(now).known;
        if !holders.is_empty() && local.is_due(now, self.next_fence_probe) {
            send(local, holders.into_iter().map(|(gateway, _)| gateway), None, None, OutboundBody::Probe);
            self.next_fence_probe = now + FENCE_RETRY;
            local.wake_at(self.next_fence_probe);
        }
    }

    fn on_claim(&mut self, now: Moment, local: &mut Local, via: Via, Sought { flow, position }: Sought) {
        let id = via.link;
        if position == Some(Position::DATAGRAM) {
            self.routes.claim_datagrams(flow, via);
        } else if let Some(position) = position {
            self.routes.claim_flow(flow, position, via);
        } else if self.unrouted.awaits_carrier(flow) || self.unrouted.is_doubted(flow) {
            // A reset must not overtake what its carrier has yet to confirm. That is sent again, in order.
            let carrier = self.unrouted.carrier_of_reset(flow);
            if carrier.is_some_and(|it| self.links[it.0].may_lack(flow))
                || self.routes.is_contested(now, flow, id)
            {
                return;
            }
            let packets = self.unrouted.guess(flow, via);
            return packets.into_iter().for_each(|packet| self.send_packet(now, local, id, packet));
        } else {
            self.routes.claim_host(now, *flow.client.ip(), via);
            if self.unrouted.seeks_writer(flow) {
                // No gateway has heard it, so this one may tell the program that it is forbidden.
                self.routes.guess_datagrams(now, flow, via);
            }
        }
        self.stop_waiting(now, local, flow, id);
    }

    /// The flow may have a route now, through `id`.
    fn stop_waiting(&mut self, now: Moment, local: &mut Local, flow: Flow, id: LinkId) {
        // A SYN or a query that was doubted has now had its answer.
        let is_answered = self.unrouted.is_doubted(flow) && !self.unrouted.awaits_carrier(flow);
        let waiting = self.unrouted.take(flow).filter(|_| !is_answered);
        if let Some(waiting) = waiting.filter(|it| !it.guesses.contains(&id) && it.doubted != Some(id)) {
            self.route_again(now, local, waiting.packets);
        }
    }

    /// An obsolete packet would make the carrier look like another connection's, and so hold up all behind it.
    fn route_again(&mut self, now: Moment, local: &mut Local, packets: Vec<Released>) {
        for packet in packets {
            if !self.routes.is_obsolete(packet.headers()) {
                self.route(now, local, packet);
            }
        }
    }

    fn route(&mut self, now: Moment, local: &mut Local, packet: Released) {
        let Choice { link: chosen, is_doubtful, too_late, wants_ping } =
            self.routes.choose(now, packet.headers(), &local.connect_to);
        if let Some(opener) = too_late {
            let (link, flow) = (&self.links[opener.via.link.0], packet.headers().outbound_flow());
            send(
                local,
                [link.gateway],
                link.way,
                None,
                OutboundBody::Taken { flow, syn: opener.syn.0 as u32 },
            );
        }
        if let Some(id) = chosen.filter(|_| wants_ping)
            && let Some(ping) = packet.ping()
        {
            let guesses = self.unrouted.push_doubtful(now, ping.clone(), id);
            [id].into_iter().chain(guesses).for_each(|id| self.send_packet(now, local, id, ping.clone()));
        }
        let guesses = match chosen {
            Some(id) if !is_doubtful => return self.send_packet(now, local, id, packet),
            Some(id) => {
                if packet.headers().tcp.is_some_and(|segment| segment.reset) {
                    self.unrouted.drop_repeats(packet.headers().outbound_flow());
                }
                self.unrouted.push_doubtful(now, packet.clone(), id)
            }
            None => self.unrouted.push(
                now,
                packet.clone(),
                is_only_an_answer(packet.headers(), &local.connect_to),
            ),
        };
        for id in chosen.into_iter().chain(guesses) {
            self.send_packet(now, local, id, packet.clone());
        }
    }

    fn send_packet(&mut self, now: Moment, local: &mut Local, id: LinkId, packet: Released) {
        self.routes.note_shown(now, packet.headers(), id);
        let link = &mut self.links[id.0];
        let body = link.number(now, packet);
        // One that has been taken off is given up like a dead one.
        if is_enrolled(local, link.gateway) {
            send(local, [link.gateway], link.way, link.grant, body);
        }
    }

    /// Follows up output that a gateway hasn't confirmed, and in the end sends it through another.
    fn watch(&mut self, now: Moment, local: &mut Local, id: LinkId, backups: impl Iterator<Item = NodeId>) {
        let link = &mut self.links[id.0];
        match link.take_step(now) {
            None => {}
            Some(Step::Probe) => send(local, [link.gateway], link.way, None, OutboundBody::Probe),
            Some(Step::ProbeThroughBackups) => {
                for way in backups.map(Some).chain([None]) {
                    send(local, [link.gateway], way, None, OutboundBody::Probe);
                }
            }
            Some(Step::GiveUp) => {
                link.way = None;
                self.routes.forget(id);
                let packets = link.take_unconfirmed();
                self.route_again(now, local, packets);
            }
        }
    }

    fn search(&mut self, now: Moment, local: &mut Local, backups: impl Iterator<Item = NodeId>) {
        let Some(search) = self.unrouted.search(now) else { return };
        local
            .actions
            .extend(search.refusals.into_iter().map(|refusal| Action::Deliver(refusal, Journey::default())));
        let mut gateways = local.gateways.clone();
        gateways.extend(self.links.iter().map(|link| link.gateway));
        gateways.sort();
        gateways.dedup();
        for way in [None].into_iter().chain(backups.filter(|_| search.through_backups).map(Some)) {
            for sought in search.sought.chunks(MAX_SOUGHT) {
                send(local, gateways.iter().copied(), way, None, OutboundBody::Locate(sought.to_vec()));
            }
        }
    }
}

pub(crate) fn ask_to_record(
    local: &mut Local,
    gateways: &[GatewayId],
    backups: impl Iterator<Item = NodeId>,
) {
    for way in [None].into_iter().chain(backups.map(Some)) {
        let body = OutboundBody::Record { follows: local.follows, gaps: local.membership().gaps.clone() };
        send(local, gateways.iter().copied(), way, None, body);
    }
}

fn announcement(local: &Local) -> OutboundBody {
    OutboundBody::Announce { follows: local.follows, gaps: local.membership().gaps.clone() }
}

fn send(
    local: &mut Local,
    to: impl IntoIterator<Item = GatewayId>,
    way: Way,
    grant: Option<Stamp>,
    body: OutboundBody,
) {
    let (service, term, committed) = (local.config.service, local.term(), local.reached);
    let mut message = Outbound { grant, committed, ..Outbound::plain(service, term, body) };
    if let Some(secret) = &local.membership().secret {
        let (committed, proof) = message.statement();
        message.seal = secret.seal(service, committed, proof.follows);
    }
    match way {
        None => {
            local.actions.extend(to.into_iter().map(|to| Action::ToGateway { to, message: message.clone() }))
        }
        Some(backup) => {
            local.send_to_node(backup, Body::ForGateways { gateways: to.into_iter().collect(), message })
        }
    }
}
