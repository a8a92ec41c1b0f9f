//! The UDP socket that a process's links share. It moves a run of datagrams with each call.

use std::io::{self, IoSliceMut};
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::sync::Arc;

use bytes::{Buf, BytesMut};
use mio::net::UdpSocket;
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use rustix::net::sockopt;

use super::fragments::{Reassembly, is_fragment};

/// Room for a full window of epochs, which may come while the process waits for its disk.
const SOCKET_BUFFER: usize = 8 << 20;
/// The most that Linux takes as one run.
pub(super) const LONGEST_RUN: usize = 65_000;
/// With more than one, a call that fills fewer shows that the socket is empty.
const RUNS_AT_ONCE: usize = 2;

pub struct Socket {
    socket: Arc<UdpSocket>,
    offload: Arc<UdpSocketState>,
    incoming: Vec<u8>,
}

/// Datagrams from one sender, all of one size but the last.
pub struct Datagrams {
    pub from: SocketAddr,
    bytes: BytesMut,
    size: usize,
}

impl Datagrams {
    /// Of all together.
    pub fn size(&self) -> usize {
        self.bytes.len()
    }

    /// The next QUIC packet that these are, or complete.
    pub(super) fn next_packet(&mut self, reassembly: &mut Reassembly) -> Option<BytesMut> {
        while is_fragment(&self.bytes) {
            let packet = reassembly.add(&self.bytes[..self.next_size()]);
            self.bytes.advance(self.next_size());
            if packet.is_some() {
                return packet;
            }
        }
        self.next()
    }

    pub fn next_size(&self) -> usize {
        self.size.max(1).min(self.bytes.len())
    }
}

impl Iterator for Datagrams {
    type Item = BytesMut;

    fn next(&mut self) -> Option<BytesMut> {
        (!self.bytes.is_empty()).then(|| self.bytes.split_to(self.next_size()))
    }
}

impl Socket {
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = UdpSocket::bind(address)?;
        // Forcing takes privilege. Without it, the machine's own limit has to do.
        sockopt::set_socket_recv_buffer_size_force(&socket, SOCKET_BUFFER)
            .or_else(|_| sockopt::set_socket_recv_buffer_size(&socket, SOCKET_BUFFER))?;
        sockopt::set_socket_send_buffer_size_force(&socket, SOCKET_BUFFER)
            .or_else(|_| sockopt::set_socket_send_buffer_size(&socket, SOCKET_BUFFER))?;
        let offload = UdpSocketState::new((&socket).into())?;
        Ok(Self {
            socket: socket.into(),
            offload: offload.into(),
            incoming: vec![0; RUNS_AT_ONCE << u16::BITS],
        })
    }

    /// The same socket, for another thread. Only the original can receive.
    pub fn for_sending(&self) -> Self {
        Self { socket: Arc::clone(&self.socket), offload: Arc::clone(&self.offload), incoming: Vec::new() }
    }

    pub fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        registry.register(&mut SourceFd(&self.socket.as_raw_fd()), token, Interest::READABLE)
    }

    pub fn port(&self) -> io::Result<u16> {
        Ok(self.socket.local_addr()?.port())
    }

    /// Reads once, and says whether more may be waiting.
    pub fn receive(&mut self, mut deliver: impl FnMut(Datagrams)) -> bool {
        let mut buffers = self.incoming.chunks_mut(1 << u16::BITS).map(IoSliceMut::new);
        let mut buffers: [_; RUNS_AT_ONCE] =
            std::array::from_fn(|_| buffers.next().expect("it has that size"));
        let mut runs = [RecvMeta::default(); RUNS_AT_ONCE];
        let count = match self.offload.recv((&*self.socket).into(), &mut buffers, &mut runs) {
            Ok(count) => count,
            Err(error) => return error.kind() != io::ErrorKind::WouldBlock,
        };
        for (run, buffer) in runs.iter().zip(&buffers).take(count) {
            deliver(Datagrams { from: run.addr, bytes: buffer[..run.len].into(), size: run.stride });
        }
        count == RUNS_AT_ONCE
    }

    /// Sends datagrams that are all of one size but the last, in as few calls as it can.
    pub(super) fn send(&self, destination: SocketAddr, datagrams: &[u8], size: usize) {
        let at_once = (LONGEST_RUN / size).clamp(1, self.offload.max_gso_segments());
        for contents in datagrams.chunks(at_once * size) {
            let segment_size = Some(size).filter(|size| *size < contents.len());
            let run = Transmit { destination, ecn: None, contents, segment_size, src_ip: None };
            // A full buffer or a missing route is packet loss.
            let _ = self.offload.try_send((&*self.socket).into(), &run);
        }
    }
}
