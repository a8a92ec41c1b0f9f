//! A replica's end of the tunnel to the gateways. Its keys are tickets from the daemon, so it makes no handshakes.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::{AsFd, AsRawFd};
use std::time::{Duration, Instant};

use anyhow::Result;
use hosting::Config;
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use model::{Assignment, GatewayAddress};
use wire::showing::Shown;
use wire::traffic::{Inbound, InboundBody, Outbound, OutboundBody};
use wire::tunnel::ticket::{self, MasterId, Session, Ticket};
use wire::tunnel::{KEY_LIFETIME, Port, SESSIONS_PER_PEER};
use wire::{GatewayId, Placement, Role, Term};

/// Datagrams read before the program and the links get their turn.
const BURST: usize = 256;
/// A gateway that has just been shown the placement is still checking it.
const SHOW_AGAIN_AFTER: Duration = Duration::from_millis(50);

struct Key {
    gateway: GatewayAddress,
    ticket: Ticket,
    came: Instant,
    /// Made at first use: a backup never speaks to most gateways.
    session: Option<Box<Session>>,
    is_stale: bool,
    /// When the gateway was shown the present placement.
    shown: Option<Instant>,
}

impl Key {
    fn session(&mut self) -> &mut Session {
        self.session.get_or_insert_with(|| Box::new(Session::new(&self.ticket, Role::Node)))
    }

    /// It goes ahead of the first message, so that a gateway without etcd knows of a move before any failover.
    fn show(&mut self, placed: &[Vec<u8>]) {
        if self.shown.is_none() {
            placed.iter().for_each(|piece| self.session().queue(piece));
            self.shown = Some(Instant::now());
        }
    }
}

pub(super) struct Gateways {
    port: Port,
    keys: BTreeMap<MasterId, Key>,
    /// Each gateway's, of which the last is for sending.
    masters: BTreeMap<GatewayId, VecDeque<MasterId>>,
    queued: Vec<MasterId>,
    /// Masters that their gateways don't know, for the daemon to be told of.
    pub stale: Vec<MasterId>,
    /// The messages that show the record, if that is signed.
    placed: Vec<Vec<u8>>,
    token: Token,
    wakes: bool,
    pub readable: bool,
    /// How often a gateway has been asked for the way to a peer.
    pub searches: u64,
    rejected: u64,
    buffer: Vec<u8>,
}

impl Gateways {
    pub fn bind(config: &Config, registry: &Registry, token: Token) -> Result<Self> {
        let port = super::ports::bind(config, Role::Gateway, |at: SocketAddr| {
            Port::new(UdpSocket::bind(at)?, config.mtu)
        })?;
        registry.register(&mut SourceFd(&port.as_fd().as_raw_fd()), token, Interest::READABLE)?;
        let (keys, masters, queued, stale, buffer) = Default::default();
        Ok(Self {
            port,
            keys,
            masters,
            queued,
            stale,
            placed: Vec::new(),
            token,
            wakes: true,
            readable: true,
            searches: 0,
            rejected: 0,
            buffer,
        })
    }

    /// The daemon gives each ticket only once.
    pub fn take_tickets(&mut self, now: Instant, tickets: Vec<(GatewayAddress, Ticket)>) {
        self.flush();
        for (gateway, ticket) in tickets {
            self.masters.entry(gateway.gateway).or_default().push_back(ticket.master);
            let key = Key { gateway, ticket, came: now, session: None, is_stale: false, shown: None };
            self.keys.entry(key.ticket.master).or_insert(key);
        }
        self.masters.retain(|_, masters| {
            while let Some(oldest) = masters.front()
                && (masters.len() > SESSIONS_PER_PEER
                    || self.keys.get(oldest).is_none_or(|key| now > key.came + KEY_LIFETIME))
            {
                self.keys.remove(oldest);
                masters.pop_front();
            }
            !masters.is_empty()
        });
    }

    pub fn shut_out(&mut self, revoked: &[GatewayId]) {
        self.masters.retain(|gateway, _| !revoked.contains(gateway));
        self.keys.retain(|_, key| !revoked.contains(&key.gateway.gateway));
    }

    pub fn place(&mut self, &Assignment { service, name, address, .. }: &Assignment, placement: &Placement) {
        let encode = |piece| {
            let mut bytes = Vec::new();
            Outbound::plain(service, Term::default(), OutboundBody::Placed(piece)).encode(&mut bytes);
            bytes
        };
        let pieces = Shown { name, address, placement: placement.clone() }.pieces();
        self.placed = pieces.into_iter().filter(|_| placement.signature.is_some()).map(encode).collect();
        self.keys.values_mut().for_each(|key| key.shown = None);
        // An idle service says nothing else, and a gateway should not go on believing a node that has left.
        let spoken_to = self.keys.values().filter(|key| key.session.is_some()).map(|key| key.gateway.gateway);
        Vec::from_iter(spoken_to).into_iter().for_each(|gateway| self.show_again(gateway));
    }

    /// While not `wanted`, datagrams gather in the socket, and their senders have nobody to wake.
    pub fn wake_for_input(&mut self, registry: &Registry, wanted: bool) -> io::Result<()> {
        self.readable |= !wanted;
        if std::mem::replace(&mut self.wakes, wanted) == wanted {
            return Ok(());
        }
        // Any interest at all would have each datagram wake us, if only to find nothing.
        let socket = &mut SourceFd(&self.port.as_fd().as_raw_fd());
        if wanted {
            shortage::outlast(|| registry.register(socket, self.token, Interest::READABLE))
        } else {
            registry.deregister(socket)
        }
    }

    pub fn rejected(&self) -> u64 {
        self.rejected
    }

    /// Without a ticket the message is lost, as it would be on the way to a gateway that is down.
    pub fn send(&mut self, to: GatewayId, message: &Outbound) {
        self.searches += u64::from(matches!(message.body, OutboundBody::Locate(_)));
        let Some(master) = self.masters.get(&to).and_then(VecDeque::back) else { return };
        let Some(key) = self.keys.get_mut(master) else { return };
        self.queued.extend((!key.session().has_queued()).then_some(*master));
        key.show(&self.placed);
        let (address, session) = (key.gateway.address, key.session());
        message.encode(&mut self.buffer);
        session.queue(&self.buffer);
        // It is still in the processor's cache, and the gateway can start on it.
        if session.has_full_train() {
            let to = session.receiver(address);
            session.seal(|train| self.port.send(to, train));
        }
    }

    pub fn show_again(&mut self, to: GatewayId) {
        let Some(master) = self.masters.get(&to).and_then(VecDeque::back) else { return };
        let Some(key) = self.keys.get_mut(master) else { return };
        key.shown.take_if(|at| at.elapsed() >= SHOW_AGAIN_AFTER);
        let had_queued = key.session().has_queued();
        key.show(&self.placed);
        self.queued.extend((!had_queued && key.session().has_queued()).then_some(*master));
    }

    pub fn flush(&mut self) {
        for master in self.queued.drain(..) {
            if let Some(key) = self.keys.get_mut(&master) {
                let (address, session) = (key.gateway.address, key.session());
                let to = session.receiver(address);
                session.seal(|train| self.port.send(to, train));
            }
        }
    }

    pub fn receive(&mut self) -> Vec<(GatewayId, Inbound)> {
        let (mut messages, mut count) = (Vec::new(), 0);
        while self.readable && count < BURST {
            let train = self.port.receive();
            self.readable = train.is_some();
            let Some((_, datagrams)) = train else { break };
            for datagram in datagrams {
                count += 1;
                if let Some(key) = ticket::read_unknown(datagram).and_then(|id| self.keys.get_mut(&id)) {
                    self.stale
                        .extend((!std::mem::replace(&mut key.is_stale, true)).then_some(key.ticket.master));
                    continue;
                }
                let opened = ticket::named_by(datagram).and_then(|(master, _)| {
                    let key = self.keys.get_mut(&master)?;
                    let gateway = key.gateway.gateway;
                    key.session().open(datagram, |bytes| match Inbound::decode(bytes) {
                        Some(message) => messages.push((gateway, message)),
                        None => self.rejected += 1,
                    })
                });
                self.rejected += u64::from(opened.is_none());
            }
        }
        for (gateway, _) in messages.extract_if(.., |(_, message)| message.body == InboundBody::Stranger) {
            self.show_again(gateway);
        }
        messages
    }
}
