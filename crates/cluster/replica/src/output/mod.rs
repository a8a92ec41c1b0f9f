//! The primary's side of the gateways. A packet is held until its epoch commits and the fence has passed,
//! and then goes to the gateway that the `delivery` crate picks, along with that gateway's lease.

mod held;
mod lease;

use std::time::Duration;

use bytes::Bytes;
use delivery::{Event, Packet, Router, Way};
use sabotage::Bug;
use state::Moment;
use wire::traffic::{Inbound, InboundBody, Outbound, OutboundBody, Stamp};
use wire::{GatewayId, NodeId};

use self::held::{Held, Released};
use self::lease::Lease;
use crate::Action;
use crate::fence::Fence;
use crate::local::Local;
use crate::message::{Body, Leases};
use crate::primary::is_enrolled;

/// How often the holders of old leases are asked to show that they know of this term.
const FENCE_RETRY: Duration = Duration::from_millis(20);
/// The least time between two announcements grows from the one to the other.
const FIRST_ANNOUNCEMENT: Duration = Duration::from_millis(250);
const LAST_ANNOUNCEMENT: Duration = Duration::from_secs(10);

pub(crate) struct Output {
    held: Held,
    fence: Fence,
    next_fence_probe: Moment,
    since: Moment,
    next_announcement: Moment,
    /// In the order of the router's links.
    granted: Vec<Lease>,
    router: Router<Released>,
    /// Grows with each stamp, so that a leader_state with this number was sent after the stamp came.
    round: u64,
    /// Every lease of this term.
    own: Fence,
}

impl Output {
    pub fn new(now: Moment, earlier: Fence) -> Self {
        Self {
            held: Held::default(),
            fence: earlier,
            next_fence_probe: now,
            since: now,
            next_announcement: now,
            granted: Vec::new(),
            router: Router::new(now),
            round: 0,
            own: Fence::default(),
        }
    }

    pub fn round(&self) -> u64 {
        self.round
    }

    pub fn held_bytes(&self) -> u64 {
        self.held.bytes()
    }

    pub fn is_cut_off(&self, now: Moment) -> bool {
        self.router.is_cut_off(now)
    }

    pub fn is_on_its_way(&self) -> bool {
        self.held.bytes() > 0 || self.router.has_segments_on_their_way()
    }

    pub fn fence_passes_at(&self) -> Moment {
        self.fence.passes_at()
    }

    /// When the last lease ends, of this term or an earlier one.
    pub fn leases_until(&self) -> Moment {
        self.own.passes_at().max(self.fence.passes_at())
    }

    pub fn leases(&self, now: Moment) -> Leases {
        let (mut leases, own) = (self.fence.leases(now), self.own.leases(now));
        leases.known.extend(own.known);
        Leases { unknown: leases.unknown.max(own.unknown), ..leases }
    }

    pub fn pass_on_leases(&self, backed: &mut Fence) {
        [&self.fence, &self.own].into_iter().for_each(|it| backed.include(it));
    }

    pub fn hold(&mut self, index: u64, packets: Vec<Bytes>) {
        packets.into_iter().for_each(|packet| self.held.hold(index, packet));
    }

    pub fn begin_round(&mut self) {
        self.round += 1;
    }

    /// Tells the group's gateways of this term, which makes those with clients replay what is unacknowledged. A service
    /// that is at work anyway repeats it, so that a witness which has restarted asks for the grant that it needs.
    fn announce(&mut self, now: Moment, local: &mut Local) {
        if now >= self.next_announcement {
            self.next_announcement = now + (now - self.since).clamp(FIRST_ANNOUNCEMENT, LAST_ANNOUNCEMENT);
            let enrolled = local.membership().gateways.clone();
            let gateways = if enrolled.is_empty() { local.gateways.clone() } else { enrolled.clone() };
            send(local, gateways, None, None, announcement(local));
            ask_to_record(local, &enrolled, std::iter::empty());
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
        let id = self.router.link(gateway);
        if id.0 == self.granted.len() {
            self.granted.push(Lease::new(gateway));
        }
        let lease = &mut self.granted[id.0];
        self.round += 1;
        lease.note_stamp(now, self.round, message.stamp);
        // The stamp was made before `now`, so its lease ends before `now` plus its length.
        self.own.note_holder(now, gateway, message.stamp.lease());
        let is_current = message.term == local.term();
        if is_current {
            self.fence.note_current(gateway);
        } else {
            send(local, [gateway], way, None, announcement(local));
        }
        // Or the gateway would take a slow majority for a broken way, and go round by a backup.
        if message.body == InboundBody::Ask && lease.note_ask(self.round, way) && way.is_none() {
            send(local, [gateway], None, None, OutboundBody::Answer);
        }
        let postmark = message.stamp.postmark();
        let news = match message.body {
            InboundBody::Missed => Some(Action::Missed(message.source.waited())),
            InboundBody::Replayed(number) if is_current => Some(Action::Replayed(gateway, postmark, number)),
            _ => None,
        };
        let made_after = self.router.on_gateway(now, id, way, is_current, message);
        local.actions.push_back(Action::Heard { gateway, postmark, made_after });
        local.actions.extend(news);
        self.follow_router(now, local);
    }

    pub fn inherit(&mut self, writers: Vec<(std::net::SocketAddrV4, state::Realm)>) {
        self.router.inherit(writers);
    }

    pub fn has_given_up(&self, gateway: GatewayId) -> bool {
        self.router.has_given_up(gateway)
    }

    /// A choked gateway is asked only once for each replay. The question is far more likely to be queued than lost.
    pub fn tell(&mut self, local: &mut Local, gateway: GatewayId, body: OutboundBody) {
        if let OutboundBody::Replay { number, .. } = body
            && self.router.has_said_choked(gateway)
            && let Some(lease) = self.granted.iter_mut().find(|it| it.gateway == gateway)
            && lease.replay_asked.replace(number) == Some(number)
        {
            return;
        }
        send(local, [gateway], self.router.way_to(gateway), None, body);
    }

    /// `confirmed` is the round that a majority has repeated, and `backups` can relay.
    pub fn advance(
        &mut self,
        now: Moment,
        local: &mut Local,
        confirmed: u64,
        has_majority: bool,
        backups: impl Iterator<Item = NodeId> + Clone,
    ) {
        self.announce(now, local);
        for lease in &mut self.granted {
            if !lease.is_due(confirmed) || !is_enrolled(local, lease.gateway) {
                continue;
            }
            for way in lease.confirm_round(confirmed) {
                send(local, [lease.gateway], way, lease.grant, OutboundBody::Answer);
            }
        }
        if !local.is_due(now, self.fence.passes_at()) && !sabotage::is(Bug::IgnoreOldLeases) {
            return self.probe_lease_holders(now, local);
        }
        if has_majority {
            self.router.watch(now, backups.clone());
        }
        while let Some(packet) = self.held.release(&local.consensus) {
            self.router.send(now, packet);
        }
        // No gateway can get a lease then, so following packets up would only spend their tries.
        if !has_majority {
            return self.follow_router(now, local);
        }
        self.router.search(now, &local.gateways, &local.forgotten_gateways, backups);
        self.follow_router(now, local);
        self.router.next_deadline().into_iter().for_each(|deadline| local.wake_at(deadline));
    }

    fn follow_router(&mut self, now: Moment, local: &mut Local) {
        // For each link: the place among the actions of the last message, if a packet may join that.
        let mut open = Vec::<Option<usize>>::new();
        while let Some(event) = self.router.poll() {
            match event {
                Event::Send { link, way, serial, packet } => {
                    let Lease { gateway, grant, .. } = self.granted[link.0];
                    // One that has been taken off is given up like a dead one.
                    let is_enrolled = is_enrolled(local, gateway);
                    if !is_enrolled || (way.is_some() && !self.granted[link.0].has_recent_grant(now)) {
                        self.router.doubt(link, serial);
                    }
                    open.resize(self.granted.len(), None);
                    let last = open[link.0].take().filter(|_| way.is_none());
                    if let Some(Action::ToGateway { message, .. }) =
                        last.map(|place| &mut local.actions[place])
                        && message.body.take_along(packet.bytes())
                    {
                        open[link.0] = last;
                    } else if is_enrolled {
                        open[link.0] = way.is_none().then_some(local.actions.len());
                        let body = OutboundBody::Packet { serial, packet: packet.bytes().clone() };
                        send(local, [gateway], way, grant, body);
                    }
                }
                Event::Tell { gateways, way, body } => {
                    open.clear();
                    send(local, gateways, way, None, body)
                }
                Event::Deliver(packet, journey) => local.actions.push_back(Action::Deliver(packet, journey)),
                Event::Resettled { writer, from, to } => {
                    local.actions.push_back(Action::Resettled { writer, from, to })
                }
            }
        }
    }

    fn probe_lease_holders(&mut self, now: Moment, local: &mut Local) {
        let holders = self.fence.leases(now).known;
        if !holders.is_empty() && local.is_due(now, self.next_fence_probe) {
            send(local, holders.into_iter().map(|(gateway, _)| gateway), None, None, OutboundBody::Probe);
            self.next_fence_probe = now + FENCE_RETRY;
            local.wake_at(self.next_fence_probe);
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
