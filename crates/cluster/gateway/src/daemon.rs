//! The gateway on real devices: one thread between a TUN device and the tunnel.

use std::convert::Infallible;
use std::io;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;
use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::Context;
use bytes::Bytes;
use ipnet::Ipv4Net;
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token, Waker};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use state::Moment;
use tun_rs::SyncDevice;
use wire::traffic::{MTU, Outbound};
use wire::{Credentials, Role, tunnel};

use crate::{Counters, Gateway, Update, device};

const DEVICE: Token = Token(0);
const TUNNEL: Token = Token(1);
const REQUESTS: Token = Token(2);
/// How much is read from one side before the other has its turn. Small packets of a batch share datagrams.
const BATCH: usize = 64;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Config {
    /// The folder with this gateway's credentials, which also give it its name.
    pub credentials: PathBuf,
    /// The tunnel's UDP address.
    pub listen: SocketAddr,
    /// The name of the TUN device to make.
    pub device: String,
    /// The range of service addresses, which is routed to the device.
    pub services: Ipv4Net,
    /// Clients on other machines that this gateway can deliver to. It always serves its own machine.
    pub clients: Vec<Ipv4Net>,
}

enum Request {
    Update(Update),
    Counters(mpsc::Sender<Counters>),
}

#[derive(Clone)]
pub struct Handle {
    requests: mpsc::Sender<Request>,
    waker: Arc<Waker>,
}

impl Handle {
    pub fn update(&self, update: Update) {
        self.request(Request::Update(update));
    }

    /// Asks the forwarding thread, so an answer also shows that it is well.
    pub fn counters(&self, patience: Duration) -> Option<Counters> {
        let (reply, answer) = mpsc::channel();
        self.request(Request::Counters(reply));
        answer.recv_timeout(patience).ok()
    }

    /// Either step fails only once the daemon has ended, which `run` reports.
    fn request(&self, request: Request) {
        let _ = self.requests.send(request);
        let _ = self.waker.wake();
    }
}

pub struct Daemon {
    gateway: Gateway,
    device: SyncDevice,
    tunnel: tunnel::Socket,
    poll: Poll,
    requests: mpsc::Receiver<Request>,
    garbled: u64,
    buffer: Vec<u8>,
}

impl Daemon {
    /// Makes the device and its route, and binds the tunnel. The table starts empty.
    pub fn start(config: Config) -> anyhow::Result<(Daemon, Handle)> {
        let credentials = Credentials::load(&config.credentials)?;
        let mut tunnel = tunnel::Socket::bind(config.listen, credentials, &[Role::Node])
            .with_context(|| format!("can't listen on {}", config.listen))?;
        let device = device::open(&config.device, config.services)?;
        let poll = Poll::new()?;
        poll.registry().register(&mut SourceFd(&device.as_raw_fd()), DEVICE, Interest::READABLE)?;
        tunnel.register(poll.registry(), TUNNEL)?;
        let waker = Arc::new(Waker::new(poll.registry(), REQUESTS)?);

        let clients = config.clients;
        let is_own_client =
            move |client| clients.iter().any(|range| range.contains(&client)) || is_local(client);
        let gateway = Gateway::new(rand::random(), is_own_client);

        let (sender, requests) = mpsc::channel();
        let daemon = Self { gateway, device, tunnel, poll, requests, garbled: 0, buffer: Vec::new() };
        Ok((daemon, Handle { requests: sender, waker }))
    }

    /// Forwards on this thread until the device fails.
    pub fn run(mut self) -> anyhow::Result<Infallible> {
        let mut events = Events::with_capacity(4);
        let (mut from_clients, mut from_replicas) = (true, true);
        loop {
            self.serve_requests();
            from_replicas = from_replicas && self.read_tunnel();
            from_clients = from_clients && self.read_device().context("can't read the TUN device")?;
            self.gateway.advance(now());
            self.write_device();
            self.write_tunnel();

            let deadline = self.gateway.deadline();
            let timeout = if from_clients || from_replicas {
                Some(Duration::ZERO)
            } else {
                deadline.map(|at| at - now())
            };
            match self.poll.poll(&mut events, timeout) {
                Err(error) if error.kind() != io::ErrorKind::Interrupted => return Err(error.into()),
                _ => {}
            }
            from_clients |= events.iter().any(|event| event.token() == DEVICE);
            from_replicas |= events.iter().any(|event| event.token() == TUNNEL);
        }
    }

    fn serve_requests(&mut self) {
        while let Ok(request) = self.requests.try_recv() {
            match request {
                Request::Update(update) => self.gateway.update(update),
                Request::Counters(reply) => {
                    let mut counters = self.gateway.counters();
                    counters.rejected += self.garbled + self.tunnel.rejected();
                    // The asker may have lost patience.
                    let _ = reply.send(counters);
                }
            }
        }
    }

    /// Returns whether there may be more.
    fn read_tunnel(&mut self) -> bool {
        let instant = Instant::now();
        for _ in 0..BATCH {
            let received = self.tunnel.receive(instant, |sender, bytes| {
                match sender.identity.node().zip(Outbound::decode(bytes)) {
                    Some((node, message)) => {
                        self.gateway.handle_replica(now(), node, sender.address, message)
                    }
                    None => self.garbled += 1,
                }
            });
            if !received {
                return false;
            }
            self.write_device();
        }
        true
    }

    /// Returns whether there may be more.
    fn read_device(&mut self) -> io::Result<bool> {
        // One byte more, so that a packet that is too large shows as such.
        let mut packet = [0; MTU as usize + 1];
        for _ in 0..BATCH {
            match self.device.recv(&mut packet) {
                // The host's own IPv6 chatter is no client's mistake.
                Ok(_) if packet[0] >> 4 == 6 => {}
                Ok(length) => self.gateway.handle_client(now(), Bytes::copy_from_slice(&packet[..length])),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(false),
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        Ok(true)
    }

    fn write_device(&mut self) {
        while let Some(packet) = self.gateway.admit(now()) {
            // A packet that the host refuses is lost, as on any link.
            let _ = self.device.send(&packet);
        }
    }

    fn write_tunnel(&mut self) {
        let instant = Instant::now();
        while let Some((to, message)) = self.gateway.poll_tunnel() {
            message.encode(&mut self.buffer);
            self.tunnel.send(instant, to, &self.buffer);
        }
        self.tunnel.flush();
    }
}

/// Counts the time that the machine is suspended, too: a lease must run out meanwhile.
fn now() -> Moment {
    let time = clock_gettime(ClockId::Boottime);
    Moment::default() + Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// A socket that is connected to one of this machine's own addresses has that address at both ends.
fn is_local(address: Ipv4Addr) -> bool {
    let own_end = || {
        let socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))?;
        socket.connect((address, 1))?;
        socket.local_addr()
    };
    !address.is_loopback() && own_end().is_ok_and(|end| end.ip() == address)
}
