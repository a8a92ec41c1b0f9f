//! Late, reordered and repeated packets, on kernels without `netem`.
//!
//! A machine's packets for some others are routed to a TUN device, kept for a while, and then sent
//! from a raw socket. The device and its routes go when the thread does.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::net::SocketAddrV4;
use std::sync::mpsc::{self, TryRecvError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::Result;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::sockopt::set_socket_send_buffer_size_force;
use serde::{Deserialize, Serialize};
use socket2::{Domain, Protocol, Socket, Type};
use tun_rs::{DeviceBuilder, SyncDevice};
use wire::packet::Headers;

use super::namespace::Tool;
use super::{Lab, Machine};

pub(super) const MTU: u16 = 1500;
const ETHERNET_HEADER: usize = 14;
const SEND_BUFFER: usize = 64 << 20;
const LONGEST_SLEEP: Duration = Duration::from_millis(20);
/// Such a socket sends whole IP packets.
const IPPROTO_RAW: i32 = 255;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lag {
    pub delay_ms: u32,
    /// Each packet waits up to this much longer, so that others overtake it.
    pub jitter_ms: u32,
    pub duplicate_percent: u8,
}

/// The lag lasts until this is dropped. Packets that are still waiting then leave at once.
pub struct Lagging {
    alive: Option<mpsc::Sender<()>>,
    thread: Option<JoinHandle<()>>,
}

impl Lab {
    /// Holds back what `machine` sends to its `peers`.
    pub fn lag(&self, machine: Machine, peers: &[Machine], lag: Lag) -> Result<Lagging> {
        let source = self.layout().address(machine);
        let route =
            |peer: Machine| format!("route add {} dev lag src {source}\n", self.layout().address(peer));
        let routes: String = peers.iter().copied().map(route).collect();
        let (device, socket) = self.network(machine)?.within(|| {
            let device = DeviceBuilder::new().name("lag").mtu(MTU).tx_queue_len(10_000).build_sync()?;
            device.set_nonblocking(true)?;
            Tool::Ip.run(&routes)?;
            let socket = Socket::new(Domain::IPV4, Type::RAW, Some(Protocol::from(IPPROTO_RAW)))?;
            // Packets for a dead machine wait for ARP, and count against the buffer meanwhile.
            set_socket_send_buffer_size_force(&socket, SEND_BUFFER)?;
            socket.bind_device(Some(b"eth0"))?;
            Ok((device, socket))
        })?;
        let (alive, watched) = mpsc::channel();
        let send = move |packet: &[u8]| {
            let to = Headers::of(packet).map(|it| SocketAddrV4::new(*it.destination.ip(), 0));
            to.map(|to| socket.send_to(packet, &to.into()));
        };
        let thread = thread::spawn(move || relay(lag, &device, send, &watched));
        Ok(Lagging { alive: Some(alive), thread: Some(thread) })
    }
}

impl Drop for Lagging {
    fn drop(&mut self) {
        self.alive = None;
        self.thread.take().map(JoinHandle::join);
    }
}

/// What can't be read or sent is lost, as on any link.
pub(super) fn relay(lag: Lag, device: &SyncDevice, send: impl Fn(&[u8]), alive: &mpsc::Receiver<()>) {
    // A cable doesn't wait for a core. Without the right to this, it only lags more.
    let _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), -20);
    let (mut waiting, mut buffer) = (BinaryHeap::new(), [0; ETHERNET_HEADER + MTU as usize]);
    while alive.try_recv() == Err(TryRecvError::Empty) {
        while let Ok(length) = device.recv(&mut buffer) {
            for _ in 0..=u8::from(rand::random_ratio(lag.duplicate_percent.into(), 100)) {
                let wait =
                    Duration::from_millis((lag.delay_ms + rand::random_range(0..=lag.jitter_ms)).into());
                waiting.push(Reverse((Instant::now() + wait, buffer[..length].to_vec())));
            }
        }
        let now = Instant::now();
        while let Some(Reverse((_, packet))) = waiting.peek().filter(|Reverse((due, _))| *due <= now) {
            send(packet);
            waiting.pop();
        }
        let sleep = waiting.peek().map_or(LONGEST_SLEEP, |Reverse((due, _))| LONGEST_SLEEP.min(*due - now));

        let _ = poll(&mut [PollFd::new(device, PollFlags::IN)], Timespec::try_from(sleep).ok().as_ref());
    }
    while let Some(Reverse((_, packet))) = waiting.pop() {
        send(&packet);
    }
}
