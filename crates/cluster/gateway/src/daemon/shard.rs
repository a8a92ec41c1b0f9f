//! One forwarding thread: its services' [`Gateway`], between its clients and a socket of the tunnel.

use std::convert::Infallible;
use std::net::Ipv4Addr;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;
use std::{io, thread};

use anyhow::Context;
use bytes::Bytes;
use mio::unix::SourceFd;
use mio::{Events, Interest, Token};
use rustix::time::{
    ClockId, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, clock_gettime,
    timerfd_create, timerfd_settime,
};
use state::Moment;
use wire::traffic::{Outbound, OutboundBody};

use super::backlog::{Backlog, LOOK_EVERY};
use super::device::QUEUE_LENGTH;
use super::moderation::{Moderation, TURN};
use super::offload::{self, Train};
use super::outlet::Outlet;
use super::replicas::{Heard, Replicas};
use super::served::Served;
use super::starvation::Starvation;
use super::{Common, Inbox, MAIL, Request};
use crate::gateway::Admission;
use crate::{Counters, Gateway, Update};

const DEVICE: Token = Token(1);
const TUNNEL: Token = Token(2);
const TIMER: Token = Token(3);
pub(super) const RINGS: Token = Token(4);
/// How many packets are taken from one side before the other has its turn.
const BATCH: usize = 256;
/// Linux counts at least this for each train in a socket, beside its bytes.
const TRAIN_OVERHEAD: usize = 256;

pub(super) struct Shard {
    index: usize,
    gateway: Gateway,
    outlet: Outlet,
    replicas: Replicas,
    inbox: Inbox<(Moment, Bytes)>,
    common: Arc<Common>,
    served: Served,
    /// A timeout on each wait would set a timer each time, which costs more than a packet in a virtual machine.
    timer: OwnedFd,
    timer_fires: Option<Moment>,
    /// What never got as far as the gateway's own counters.
    counters: Counters,
    moderation: Moderation,
    in_device: Backlog,
    in_rings: Backlog,
    in_tunnel: Backlog,
    starvation: Starvation,
    train: Train,
    buffer: Vec<u8>,
}

impl Shard {
    pub fn new(
        index: usize,
        gateway: Gateway,
        outlet: Outlet,
        inbox: Inbox<(Moment, Bytes)>,
        common: Arc<Common>,
    ) -> io::Result<Self> {
        let timer = timerfd_create(TimerfdClockId::Boottime, TimerfdFlags::CLOEXEC)?;
        let Outlet { device, port, .. } = &outlet;
        let sources =
            [(device.as_raw_fd(), DEVICE), (port.as_fd().as_raw_fd(), TUNNEL), (timer.as_raw_fd(), TIMER)];
        for (source, token) in sources {
            inbox.poll.registry().register(&mut SourceFd(&source), token, Interest::READABLE)?;
        }
        let (replicas, timer_fires, counters, moderation, train, buffer) = Default::default();
        let in_tunnel = Backlog::new(now(), rustix::net::sockopt::socket_recv_buffer_size(port)?);
        Ok(Self {
            index,
            gateway,
            outlet,
            replicas,
            inbox,
            served: common.served(),
            common,
            timer,
            timer_fires,
            counters,
            moderation,
            in_device: Backlog::new(now(), QUEUE_LENGTH as usize),
            in_rings: Backlog::new(now(), xdp::CAPACITY),
            in_tunnel,
            starvation: Starvation::default(),
            train,
            buffer,
        })
    }

    /// Forwards until the device fails.
    pub fn run(mut self) -> anyhow::Result<Infallible> {
        let mut events = Events::with_capacity(4);
        let (mut from_clients, mut from_replicas, mut from_threads) = (true, true, true);
        loop {
            let began = now();
            self.common.standing.pulses[self.index].note(began);
            from_threads = from_threads && self.read_mail();
            let is_due = |backlog: &Backlog| began >= backlog.since() + LOOK_EVERY / 2;
            from_replicas = (from_replicas || is_due(&self.in_tunnel)) && self.read_tunnel();
            from_clients = (from_clients || is_due(&self.in_device))
                && self.read_device().context("can't read the TUN device")?;
            let from_rings = self.read_rings();
            let lag = began - self.in_device.since().min(self.in_rings.since()).min(self.in_tunnel.since());
            if self.starvation.is_starved(began, lag, cpu_time) {
                self.common.hold_down.note_unfit();
            }
            if self.gateway.take_missed_client(began) {
                self.common.hold_down.step_aside();
            }
            self.gateway.advance(now());
            self.write_to_clients();
            self.write_tunnel();

            let (has_more, is_busy) =
                (from_clients || from_rings || from_replicas || from_threads, self.moderation.is_busy(began));
            match (has_more, is_busy) {
                (true, _) => {}
                (false, true) => {
                    thread::sleep(began + TURN - now());
                    // Looking costs less than asking first.
                    (from_clients, from_replicas, from_threads) = (true, true, true);
                    continue;
                }
                (false, false) => self.set_timer(began + LOOK_EVERY)?,
            }
            let timeout = has_more.then_some(Duration::ZERO);
            match self.inbox.poll.poll(&mut events, timeout) {
                Err(error) if error.kind() != io::ErrorKind::Interrupted => return Err(error.into()),
                _ => {}
            }
            for event in &events {
                match event.token() {
                    DEVICE => from_clients = true,
                    TUNNEL => from_replicas = true,
                    MAIL => from_threads = true,
                    TIMER => self.timer_fires = None,
                    // The rings are looked at in every turn.
                    _ => {}
                }
            }
        }
    }

    fn set_timer(&mut self, latest: Moment) -> io::Result<()> {
        let deadline = self.gateway.deadline().map_or(latest, |at| at.min(latest));
        if self.timer_fires.is_none_or(|fires| deadline < fires) {
            let it_value = Timespec::try_from(deadline - Moment(0)).unwrap_or_default();
            let once = Itimerspec { it_interval: Timespec::default(), it_value };
            timerfd_settime(&self.timer, TimerfdTimerFlags::ABSTIME, &once)?;
            self.timer_fires = Some(deadline);
        }
        Ok(())
    }

    /// Returns whether there may be more.
    fn read_mail(&mut self) -> bool {
        for request in self.inbox.requests.try_iter() {
            match request {
                Request::Update(update @ Update::Replace(_)) => {
                    self.gateway.update(update);
                    self.served = self.common.served();
                    self.replicas.retain_services(|service| self.gateway.has_service(service));
                }
                Request::Update(update) => self.gateway.update(update),
                // The asker may have lost patience.
                Request::Counters(reply) => {
                    _ = reply.send(self.gateway.counters() + self.counters + self.outlet.counters())
                }
                Request::SeekLease(service, reply) => _ = reply.send(self.gateway.seek_lease(now(), service)),
            }
        }
        let (now, packets) = (now(), self.inbox.packets.try_iter().take(BATCH));
        packets.map(|(came, packet)| self.gateway.handle_queued_client(now, came, packet)).count() == BATCH
    }

    /// Returns whether there may be more.
    fn read_tunnel(&mut self) -> bool {
        let is_own = |lane| usize::from(lane) % self.common.shards.len() == self.index;
        let (began, mut count, mut amount) = (now(), 0, 0);
        self.gateway.note_queued_since(self.in_tunnel.since());
        while count < BATCH {
            let Some((from, datagrams)) = self.outlet.port.receive() else { break };
            let now = now();
            amount += TRAIN_OVERHEAD;
            self.moderation.note_arrivals(1);
            count += 1;
            for datagram in datagrams {
                amount += datagram.len();
                self.replicas.open(&self.common.masters, is_own, (from, datagram), |heard| {
                    count += 1;
                    match heard {
                        Heard::Message(node, Outbound { service, body: OutboundBody::Placed(piece), .. }) => {
                            self.common.shown.put((node, service, piece.index), piece)
                        }
                        Heard::Message(node, message) => {
                            self.gateway.handle_replica(now, node, from, message)
                        }
                        Heard::Trespass => self.counters.wrong_node += 1,
                        Heard::Rejected => self.counters.rejected += 1,
                    }
                });
            }
        }
        if self.gateway.take_questioned() {
            self.common.is_questioned.store(true, Ordering::Relaxed);
        }
        let has_more = count >= BATCH;
        // A burst is no backlog.
        if has_more && began >= self.in_tunnel.since() + LOOK_EVERY {
            self.gateway.note_behind(began);
        }
        self.in_tunnel.note_read(began, amount, !has_more);
        has_more
    }

    /// Returns whether there may be more.
    fn read_device(&mut self) -> io::Result<bool> {
        let (now, came, mut count, mut reads) = (now(), self.in_device.since(), 0, 0);
        let (outlet, mut take) = self.intake(now, came);
        while count < BATCH {
            match outlet.device.read(&mut take) {
                Ok(packets) => {
                    (count, reads) = (count + packets.max(1), reads + 1);
                }
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
                // The second is a packet whose offload the device can't describe.
                Err(error)
                    if matches!(error.kind(), io::ErrorKind::Interrupted | io::ErrorKind::InvalidInput) => {}
                Err(error) => return Err(error),
            }
        }
        drop(take);
        self.moderation.note_arrivals(reads);
        self.in_device.note_read(now, reads, count < BATCH);
        Ok(count >= BATCH)
    }

    /// Returns whether there is more.
    fn read_rings(&mut self) -> bool {
        let (now, mut frames) = (now(), 0);
        let (outlet, mut take) = self.intake(now, self.in_rings.since());
        let mut packets = 0;
        let has_more = outlet.rings.as_mut().is_some_and(|rings| {
            rings.receive(BATCH, |frame| {
                frames += 1;
                offload::split_unnoted(frame, |packet| {
                    packets += 1;
                    take(packet)
                });
            })
        });
        drop(take);
        self.counters.xdp_in += packets;
        self.moderation.note_arrivals(frames);
        self.in_rings.note_read(now, BATCH, !has_more);
        has_more
    }

    /// Where clients' packets are read, and what takes each.
    fn intake(&mut self, now: Moment, came: Moment) -> (&mut Outlet, impl FnMut(Bytes)) {
        let Self { index, gateway, outlet, common, served, moderation, .. } = self;
        let take = move |packet: Bytes| match owner(common, served, &packet) {
            Some(shard) if shard != *index => common.shards[shard].pass((came, packet)),
            _ => {
                destination(&packet).inspect(|service| moderation.note_service(*service));
                gateway.handle_queued_client(now, came, packet);
            }
        };
        (outlet, take)
    }

    /// It leaves nothing in the rings, so a term that replicas are shown afterwards has no earlier one's frame behind it.
    fn write_to_clients(&mut self) {
        let mut now = now();
        while let Some(Admission { packet, headers, until }) = self.gateway.admit_for_later(now) {
            match owner(&self.common, &self.served, &packet) {
                Some(shard) if shard != self.index => self.common.shards[shard].pass((now, packet)),
                Some(_) => self.counters.unknown_service += 1,
                None => {
                    self.train.start(packet);
                    while self.outlet.device.offloads
                        && let Some(next) = self.gateway.admit_if(|| now, |next| self.train.takes(next))
                    {
                        self.train.push(next);
                    }
                    self.outlet.send_to_client(&self.train, &headers, now, until);
                }
            }
            now = self::now();
        }
        self.outlet.flush();
    }

    fn write_tunnel(&mut self) {
        while let Some((to, message)) = self.gateway.poll_tunnel() {
            message.encode(&mut self.buffer);
            if !self.replicas.queue(&self.common.masters, message.service, to, &self.buffer) {
                self.common.handshakes.pass((to, self.buffer.clone()));
            }
        }
        self.replicas.flush(|to, datagrams| self.outlet.send_to_replica(to, datagrams));
        self.outlet.flush();
    }
}

/// The thread that a packet is for, if it is addressed to a service or their network.
fn owner(common: &Common, served: &Served, packet: &[u8]) -> Option<usize> {
    destination(packet).filter(|it| served.contains(it)).map(|it| common.shard_of(it))
}

fn destination(packet: &[u8]) -> Option<Ipv4Addr> {
    Some(Ipv4Addr::from(*packet.get(16..)?.first_chunk::<4>()?))
}

fn cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
}

/// Counts the time that the machine is suspended, too: a lease must run out meanwhile.
pub(super) fn now() -> Moment {
    let time = clock_gettime(ClockId::Boottime);
    Moment::default() + Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}
