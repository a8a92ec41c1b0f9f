//! One forwarding thread: its services' [`Gateway`], between a queue of the TUN device and a socket of the tunnel.

use std::convert::Infallible;
use std::net::Ipv4Addr;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::sync::Arc;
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
use wire::tunnel::Port;

use super::device::Queue;
use super::moderation::{Moderation, TURN};
use super::offload::Train;
use super::replicas::{Heard, Replicas};
use super::{Common, Inbox, MAIL, Request};
use crate::{Counters, Gateway, Update};

const DEVICE: Token = Token(1);
const TUNNEL: Token = Token(2);
const TIMER: Token = Token(3);
/// How many packets are taken from one side before the other has its turn.
const BATCH: usize = 256;

pub(super) struct Shard {
    index: usize,
    gateway: Gateway,
    device: Queue,
    port: Port,
    replicas: Replicas,
    inbox: Inbox<Bytes>,
    common: Arc<Common>,
    /// A timeout on each wait would set a timer each time, which costs more than a packet in a virtual machine.
    timer: OwnedFd,
    timer_fires: Option<Moment>,
    /// What never got as far as the gateway's own counters.
    counters: Counters,
    moderation: Moderation,
    train: Train,
    buffer: Vec<u8>,
}

impl Shard {
    pub fn new(
        index: usize,
        gateway: Gateway,
        device: Queue,
        port: Port,
        inbox: Inbox<Bytes>,
        common: Arc<Common>,
    ) -> io::Result<Self> {
        let timer = timerfd_create(TimerfdClockId::Boottime, TimerfdFlags::CLOEXEC)?;
        let sources =
            [(device.as_raw_fd(), DEVICE), (port.as_fd().as_raw_fd(), TUNNEL), (timer.as_raw_fd(), TIMER)];
        for (source, token) in sources {
            inbox.poll.registry().register(&mut SourceFd(&source), token, Interest::READABLE)?;
        }
        let (replicas, timer_fires, counters, moderation, train, buffer) = Default::default();
        Ok(Self {
            index,
            gateway,
            device,
            port,
            replicas,
            inbox,
            common,
            timer,
            timer_fires,
            counters,
            moderation,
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
            from_threads = from_threads && self.read_mail();
            from_replicas = from_replicas && self.read_tunnel();
            from_clients = from_clients && self.read_device().context("can't read the TUN device")?;
            self.gateway.advance(now());
            self.write_device();
            self.write_tunnel();

            let (has_more, is_busy) =
                (from_clients || from_replicas || from_threads, self.moderation.is_busy(began));
            match (has_more, is_busy) {
                (true, _) => {}
                (false, true) => {
                    thread::sleep(began + TURN - now());
                    // Looking costs less than asking first.
                    (from_clients, from_replicas, from_threads) = (true, true, true);
                    continue;
                }
                (false, false) => self.set_timer()?,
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
                    _ => self.timer_fires = None,
                }
            }
        }
    }

    fn set_timer(&mut self) -> io::Result<()> {
        if let Some(deadline) =
            self.gateway.deadline().filter(|at| self.timer_fires.is_none_or(|fires| *at < fires))
        {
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
                    self.replicas.retain_services(|service| self.gateway.has_service(service));
                }
                Request::Update(update) => self.gateway.update(update),
                // The asker may have lost patience.
                Request::Counters(reply) => drop(reply.send(self.gateway.counters() + self.counters)),
            }
        }
        let (now, packets) = (now(), self.inbox.packets.try_iter().take(BATCH));
        packets.map(|packet| self.gateway.handle_client(now, packet)).count() == BATCH
    }

    /// Returns whether there may be more.
    fn read_tunnel(&mut self) -> bool {
        let is_own = |lane| usize::from(lane) % self.common.shards.len() == self.index;
        let mut count = 0;
        while count < BATCH {
            let Some((from, datagrams)) = self.port.receive() else { return false };
            let now = now();
            self.moderation.note_arrival();
            count += 1;
            for datagram in datagrams {
                self.replicas.open(&self.common.masters, is_own, (from, datagram), |heard| {
                    count += 1;
                    match heard {
                        Heard::Message(
                            node,
                            Outbound { service, body: OutboundBody::Placed(placement), .. },
                        ) => {
                            if self.gateway.has_service(service) {
                                self.common.shown.put(node, service, *placement);
                            }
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
        true
    }

    /// Returns whether there may be more.
    fn read_device(&mut self) -> io::Result<bool> {
        let (now, mut count) = (now(), 0);
        while count < BATCH {
            let read = self.device.read(|packet| match owner(&self.common, &packet) {
                Some(shard) if shard != self.index => self.common.shards[shard].pass(packet),
                _ => {
                    destination(&packet).inspect(|service| self.moderation.note_service(*service));
                    self.gateway.handle_client(now, packet);
                }
            });
            match read {
                Ok(packets) => {
                    self.moderation.note_arrival();
                    count += packets.max(1);
                }
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(false),
                // The second is a packet whose offload the device can't describe.
                Err(error)
                    if matches!(error.kind(), io::ErrorKind::Interrupted | io::ErrorKind::InvalidInput) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(true)
    }

    fn write_device(&mut self) {
        while let Some(packet) = self.gateway.admit(now()) {
            match owner(&self.common, &packet) {
                Some(shard) if shard != self.index => self.common.shards[shard].pass(packet),
                Some(_) => self.counters.unknown_service += 1,
                None => {
                    self.train.start(packet);
                    while self.device.offloads
                        && let Some(next) = self.gateway.admit_if(now, |next| self.train.takes(next))
                    {
                        self.train.push(next);
                    }
                    self.device.write(&self.train);
                }
            }
        }
    }

    fn write_tunnel(&mut self) {
        while let Some((to, message)) = self.gateway.poll_tunnel() {
            message.encode(&mut self.buffer);
            if !self.replicas.queue(&self.common.masters, message.service, to, &self.buffer) {
                self.common.handshakes.pass((to, self.buffer.clone()));
            }
        }
        self.replicas.flush(&self.port);
    }
}

/// The thread that a packet is for, if it is addressed to the services' network.
fn owner(common: &Common, packet: &[u8]) -> Option<usize> {
    destination(packet).filter(|it| common.services.contains(it)).map(|it| common.shard_of(it))
}

fn destination(packet: &[u8]) -> Option<Ipv4Addr> {
    Some(Ipv4Addr::from(*packet.get(16..)?.first_chunk::<4>()?))
}

/// Counts the time that the machine is suspended, too: a lease must run out meanwhile.
fn now() -> Moment {
    let time = clock_gettime(ClockId::Boottime);
    Moment::default() + Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}
