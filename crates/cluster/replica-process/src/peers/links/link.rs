//! One link: what is known of its peer, and where its [`Flow`] is.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use budget::settings::link::{FAR, FARTHEST, LONGEST_REPAIR};
use bytes::Bytes;
use hosting::channel::Incarnation;
use hosting::uplink::Uplink;
use mio::Waker;
use wire::quic::{self, Datagrams, Lane};

use super::flow::{Flow, ROUND, Readings, Share};
use super::packing::Packer;
use super::pump::{Meter, Order, Pump};
use super::sockets::{Side, Sockets};

/// Far above what a primary sends unacknowledged. Only repeats to a stopped peer add up to it.
const MAX_BACKLOG: usize = 256 << 20;
/// A link that has been silent for this long, and two round trips, is replaced if a dial gets through first.
const SILENCE: Duration = Duration::from_millis(500);

pub(super) struct Link {
    /// It has one or the other.
    flow: Option<Box<Flow>>,
    pump: Option<Pump>,
    meter: Meter,
    /// For the pump, and from it.
    orders: Vec<Order>,
    frames: Vec<Bytes>,
    share: Share,
    /// As of the last call that could change them.
    readings: Readings,
    address: SocketAddr,
    pub side: Side,
    pub incarnation: Incarnation,
    pub made_at: Instant,
    packer: Packer,
    /// What was last said about checkpoints, by this end and by the peer.
    pub told_checkpointing: bool,
    pub peer_is_checkpointing: bool,
    pub told_clearance: model::Clearance,
    pub told_flush: Duration,
    pub peers_flush: Duration,
    pub has_asked_time: bool,
}

impl Link {
    pub fn new(now: Instant, quic: quic::Link, side: Side, incarnation: Incarnation, uplink: Uplink) -> Self {
        let flow = Box::new(Flow::new(quic, uplink));
        Self {
            readings: flow.readings(),
            address: flow.quic.address(),
            flow: Some(flow),
            pump: None,
            meter: Meter::default(),
            orders: Vec::new(),
            frames: Vec::new(),
            share: Share::default(),
            side,
            incarnation,
            made_at: now,
            packer: Packer::default(),
            told_checkpointing: false,
            peer_is_checkpointing: false,
            told_clearance: Default::default(),
            told_flush: Duration::ZERO,
            peers_flush: Duration::ZERO,
            has_asked_time: false,
        }
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    pub fn is_established(&self) -> bool {
        self.readings.is_established
    }

    pub fn backlog(&self) -> usize {
        self.readings.backlog
    }

    pub fn is_contended(&self) -> bool {
        self.readings.is_contended
    }

    pub fn silent_since(&self) -> Option<Instant> {
        if self.is_established() { self.readings.silent_since } else { Some(self.made_at) }
    }

    pub fn overdue_at(&self) -> Option<Instant> {
        Some(self.silent_since()? + SILENCE + 2 * self.round_trip()?)
    }

    /// On a short path, all but the shortest is the machines' doing and not the network's.
    pub fn round_trip(&self) -> Option<Duration> {
        self.readings
            .round_trips
            .map(|(usual, shortest)| if usual < FAR { shortest } else { usual.min(FARTHEST) })
    }

    /// How much longer than a round trip an epoch takes, for the packets that it loses.
    pub fn repair(&self) -> Option<Duration> {
        let round_trip = self.round_trip()?;
        Some(if self.readings.is_lossy { LONGEST_REPAIR.min(2 * round_trip) } else { Duration::ZERO })
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.flow.as_ref()?.deadline()
    }

    pub fn hurry(&mut self) {
        match &mut self.flow {
            Some(flow) => flow.quic.hurry(),
            None => self.orders.push(Order::Hurry),
        }
    }

    /// Compresses a message, if that pays.
    pub fn pack(&mut self, parts: &[Bytes]) -> Option<Bytes> {
        self.readings.is_worth_packing.then(|| self.packer.pack(parts))?
    }

    pub fn send(&mut self, lane: Lane, parts: &[Bytes]) {
        if self.backlog() < MAX_BACKLOG {
            self.readings.backlog += parts.iter().map(Bytes::len).sum::<usize>();
            match &mut self.flow {
                Some(flow) => flow.quic.send(lane, parts),
                None => self.orders.push(Order::Send(lane, parts.to_vec())),
            }
        }
    }

    pub fn handle(&mut self, now: Instant, datagrams: Datagrams) {
        match &mut self.flow {
            Some(flow) => Order::Handle(datagrams).carry_out(now, flow, &mut self.meter),
            None => self.orders.push(Order::Handle(datagrams)),
        }
    }

    /// Lends the flow to a thread of its own, if it has that much to do.
    pub fn lend_if_rushed(&mut self, share: Share, sockets: &Sockets, waker: &Arc<Waker>) {
        self.share = share;
        let is_rushed = |flow: &mut Box<Flow>| {
            self.meter.take_rush(flow.quic.backlog())
                && flow.quic.is_established()
                && image::spare_cores() > 1
        };
        if let Some(flow) = self.flow.take_if(is_rushed) {
            self.pump =
                Some(Pump::start(flow, share, sockets.get(self.side).for_sending(), Arc::clone(waker)));
        }
    }

    fn visit_pump(&mut self, now: Instant) -> Result<(), quic::Error> {
        let Some(pump) = &self.pump else { return Ok(()) };
        let (mut flow, outcome) = match pump.exchange(&mut self.orders, self.share, &mut self.frames) {
            Ok(readings) => {
                self.readings = readings;
                return Ok(());
            }
            Err(returned) => returned,
        };
        self.orders.drain(..).for_each(|order| order.carry_out(now, &mut flow, &mut self.meter));
        (self.flow, self.pump) = (Some(flow), None);
        outcome
    }

    /// Lets a round of the backlog go, as far as its turns allow. Says whether another round could follow.
    pub fn take_turns(&mut self, now: Instant) -> Result<bool, quic::Error> {
        self.visit_pump(now)?;
        self.flow.as_mut().map_or(Ok(false), |flow| Ok(flow.take_turns(now, self.share)? == ROUND))
    }

    pub fn transmit(&mut self, now: Instant, sockets: &Sockets, only_frames: bool) {
        if let Some(flow) = &mut self.flow {
            flow.quic.transmit(now, sockets.get(self.side), only_frames);
            self.readings = flow.readings();
        }
    }

    #[cfg(test)]
    pub fn is_lent(&self) -> bool {
        self.pump.is_some()
    }

    /// Whether [`receive`](Self::receive) has frames already.
    pub fn has_frames(&self) -> bool {
        !self.frames.is_empty()
    }

    pub fn receive(&mut self, now: Instant) -> Result<Vec<Bytes>, quic::Error> {
        self.visit_pump(now)?;
        if let Some(flow) = &mut self.flow {
            flow.quic.receive(now, |frame| self.frames.push(frame))?;
            self.readings = flow.readings();
        }
        Ok(std::mem::take(&mut self.frames))
    }

    pub fn close(self, now: Instant, sockets: &mut Sockets) {
        self.flow.into_iter().for_each(|flow| flow.quic.close(now, sockets.get(self.side)));
    }
}
