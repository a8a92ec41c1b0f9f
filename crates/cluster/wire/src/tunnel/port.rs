//! A UDP socket that moves a train of datagrams with each call (Linux's UDP GSO and GRO).

use std::io::{self, IoSliceMut};
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};

use nix::sys::socket::sockopt::UdpGroSegment;
use nix::sys::socket::{ControlMessageOwned, MsgFlags, SockaddrStorage, recvmsg, setsockopt};

use super::halves::{Joiner, is_half};
use super::sending::{self, Receiver};
use super::socket::{enlarge_buffers, internet_address};

pub struct Port {
    socket: UdpSocket,
    mtu: Option<u16>,
    received: Vec<u8>,
    notes: Vec<u8>,
    joiner: Joiner,
    /// The datagrams of the last train, if that had halves.
    joined: Vec<Vec<u8>>,
}

impl Port {
    /// `mtu` is that of the machines' network, if it is less than their routes say.
    pub fn new(socket: UdpSocket, mtu: Option<u16>) -> io::Result<Self> {
        socket.set_nonblocking(true)?;
        enlarge_buffers(&socket)?;
        // Without it, datagrams just come one by one.
        let _ = setsockopt(&socket, UdpGroSegment, &true);
        let (joiner, joined) = Default::default();
        Ok(Self { socket, mtu, received: vec![0; 1 << 16], notes: nix::cmsg_space!(i32), joiner, joined })
    }

    /// Whether a datagram may leave whole, on a route that takes it.
    pub fn fits(&self, length: usize, to: SocketAddr) -> bool {
        sending::fits(length, to, self.mtu)
    }

    /// Sends datagrams that lie end to end, all but the last of [`MAX_DATAGRAM`](super::MAX_DATAGRAM) bytes.
    pub fn send(&self, to: Receiver, datagrams: &[u8]) {
        sending::send(self.socket.as_fd(), self.mtu, to, datagrams);
    }

    /// The next train's sender and datagrams, if one has come.
    pub fn receive(&mut self) -> Option<(SocketAddr, impl Iterator<Item = &mut [u8]>)> {
        let (socket, parts) = (self.socket.as_raw_fd(), &mut [IoSliceMut::new(&mut self.received)]);
        let read =
            recvmsg::<SockaddrStorage>(socket, parts, Some(&mut self.notes), MsgFlags::empty()).ok()?;
        let size = read.cmsgs().into_iter().flatten().find_map(|note| match note {
            ControlMessageOwned::UdpGroSegments(size) => usize::try_from(size).ok(),
            _ => None,
        });
        let (from, mut length) = (internet_address(read.address.as_ref()?)?, read.bytes);
        let size = size.unwrap_or(length).max(1);
        self.joined.clear();
        if self.received[..length].chunks(size).any(is_half) {
            let train = self.received[..std::mem::take(&mut length)].chunks(size);
            let whole = |it: &[u8]| if is_half(it) { self.joiner.join(from, it) } else { Some(it.to_vec()) };
            self.joined.extend(train.filter_map(whole));
        }
        Some((
            from,
            self.received[..length].chunks_mut(size).chain(self.joined.iter_mut().map(Vec::as_mut_slice)),
        ))
    }
}

impl AsFd for Port {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

#[cfg(test)]
mod tests {
    use super::super::MAX_DATAGRAM;
    use super::*;

    fn port(mtu: Option<u16>) -> Port {
        Port::new(UdpSocket::bind("127.0.0.1:0").unwrap(), mtu).unwrap()
    }

    #[test]
    fn datagrams_come_whole_and_in_order_whatever_the_mtu() {
        for (mtu, last) in [(None, 1300), (Some(1280), 1), (Some(1280), 1301), (Some(1460), 0)] {
            let (sender, mut receiver) = (port(mtu), port(None));
            let sent = Vec::from_iter((0..50 * MAX_DATAGRAM + last).map(|_| rand::random::<u8>()));
            sender
                .send(Receiver { address: receiver.socket.local_addr().unwrap(), joins_halves: true }, &sent);
            receiver.socket.set_nonblocking(false).unwrap();
            receiver.socket.set_read_timeout(Some(std::time::Duration::from_secs(30))).unwrap();
            let mut got = Vec::new();
            while got.len() < sent.len().div_ceil(MAX_DATAGRAM) {
                got.extend(receiver.receive().unwrap().1.map(|it| it.to_vec()));
            }
            assert!(got.iter().eq(sent.chunks(MAX_DATAGRAM)), "{mtu:?}, {last}");
        }
    }

    #[test]
    fn only_what_is_too_long_is_halved_and_only_for_a_peer_that_joins_it() {
        let (sender, receiver) = (port(Some(1400)), UdpSocket::bind("127.0.0.1:0").unwrap());
        let first_length = |(length, joins_halves)| {
            sender.send(Receiver { address: receiver.local_addr().unwrap(), joins_halves }, &vec![1; length]);
            receiver.recv(&mut [0; 2000]).unwrap()
        };
        assert_eq!([(1372, true), (1373, false), (1373, true)].map(first_length), [1372, 1373, 705]);
    }
}
