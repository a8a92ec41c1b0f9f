//! Puts datagrams on a socket: as trains where Linux takes those, and as [halves](super::halves) where they don't fit.

use std::io::IoSlice;
use std::net::SocketAddr;
use std::os::fd::{AsRawFd, BorrowedFd};

use nix::errno::Errno;
use nix::sys::socket::{ControlMessage, MsgFlags, SockaddrStorage, sendmsg};

use super::{LEAST_MTU, MAX_DATAGRAM, halves};

/// A train is one UDP datagram to Linux, and can be no longer.
pub(super) const LONGEST_TRAIN: usize = 65_507 / MAX_DATAGRAM * MAX_DATAGRAM;
/// Nor can it have more datagrams than this.
const MOST_IN_A_TRAIN: usize = 64;
const IPV4_AND_UDP: usize = 28;
const IPV6_AND_UDP: usize = 48;
const ALWAYS_FITS: usize = LEAST_MTU as usize - IPV6_AND_UDP;

/// Where datagrams go.
#[derive(Clone, Copy, Debug)]
pub struct Receiver {
    pub address: SocketAddr,
    /// An older release does not, and gets IP's fragments.
    pub joins_halves: bool,
}

/// Whether a datagram is within the cluster's `mtu`, if it has one. Linux knows the route's.
pub(super) fn fits(length: usize, to: SocketAddr, mtu: Option<u16>) -> bool {
    let headers = if to.is_ipv4() { IPV4_AND_UDP } else { IPV6_AND_UDP };
    mtu.is_none_or(|mtu| length + headers <= mtu.into())
}

/// Sends datagrams that lie end to end, all but the last of [`MAX_DATAGRAM`] bytes.
/// A full buffer or a missing route is packet loss, which every user of the tunnel expects.
pub(super) fn send(socket: BorrowedFd, mtu: Option<u16>, to: Receiver, datagrams: &[u8]) {
    let way = Way { socket, to: to.address.into() };
    for train in datagrams.chunks(LONGEST_TRAIN) {
        let size = train.len().min(MAX_DATAGRAM);
        if !to.joins_halves || size <= ALWAYS_FITS {
            way.send(train, size);
            continue;
        }
        // Linux would cut a lone datagram into fragments, but refuses it if it is called a train.
        match if fits(size, to.address, mtu) { way.try_train(train, size) } else { Err(Errno::EMSGSIZE) } {
            Err(Errno::EINVAL | Errno::EMSGSIZE) => way.send_halves(train),
            Err(Errno::EIO) => way.send_singly(train, size),
            _ => {}
        }
    }
}

struct Way<'a> {
    socket: BorrowedFd<'a>,
    to: SockaddrStorage,
}

impl Way<'_> {
    fn send(&self, train: &[u8], size: usize) {
        // Linux refuses a train on a device that can't make checksums, or whose MTU is too small.
        let is_refused = |sent| matches!(sent, Err(Errno::EIO | Errno::EINVAL | Errno::EMSGSIZE));
        if train.len() <= size || is_refused(self.try_train(train, size)) {
            self.send_singly(train, size);
        }
    }

    fn send_halves(&self, train: &[u8]) {
        let (full, last) = train.split_at(train.len() / MAX_DATAGRAM * MAX_DATAGRAM);
        let (short, last) = if last.len() <= ALWAYS_FITS { (last, &[][..]) } else { (&[][..], last) };
        for group in full.chunks(MOST_IN_A_TRAIN / 2 * MAX_DATAGRAM).chain([last]) {
            let mut all = Vec::with_capacity(2 * group.len());
            if let Some(size) = group.chunks(MAX_DATAGRAM).map(|it| halves::halve(it, &mut all)).max() {
                self.send(&all, size);
            }
        }
        self.send_singly(short, MAX_DATAGRAM);
    }

    fn send_singly(&self, train: &[u8], size: usize) {
        train.chunks(size).for_each(|datagram| _ = self.call(datagram, &[]));
    }

    fn try_train(&self, train: &[u8], size: usize) -> nix::Result<usize> {
        self.call(train, &[ControlMessage::UdpGsoSegments(&(size as u16))])
    }

    fn call(&self, bytes: &[u8], notes: &[ControlMessage]) -> nix::Result<usize> {
        sendmsg(self.socket.as_raw_fd(), &[IoSlice::new(bytes)], notes, MsgFlags::empty(), Some(&self.to))
    }
}
