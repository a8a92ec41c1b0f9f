//! A UDP socket that moves a train of datagrams with each call (Linux's UDP GSO and GRO).

use std::io::{self, IoSlice, IoSliceMut};
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};

use nix::errno::Errno;
use nix::sys::socket::sockopt::UdpGroSegment;
use nix::sys::socket::{
    ControlMessage, ControlMessageOwned, MsgFlags, SockaddrStorage, recvmsg, sendmsg, setsockopt,
};

use super::MAX_DATAGRAM;
use super::socket::{enlarge_buffers, internet_address};

/// A train is one UDP datagram to Linux, and can be no longer.
pub(super) const LONGEST_TRAIN: usize = 65_507 / MAX_DATAGRAM * MAX_DATAGRAM;

pub struct Port {
    socket: UdpSocket,
    received: Vec<u8>,
    notes: Vec<u8>,
}

impl Port {
    pub fn new(socket: UdpSocket) -> io::Result<Self> {
        socket.set_nonblocking(true)?;
        enlarge_buffers(&socket)?;
        // Without it, datagrams just come one by one.
        let _ = setsockopt(&socket, UdpGroSegment, &true);
        Ok(Self { socket, received: vec![0; 1 << 16], notes: nix::cmsg_space!(i32) })
    }

    /// Sends datagrams that lie end to end, all but the last of [`MAX_DATAGRAM`] bytes.
    /// A full buffer or a missing route is packet loss, which every user of the tunnel expects.
    pub fn send(&self, to: SocketAddr, datagrams: &[u8]) {
        for train in datagrams.chunks(LONGEST_TRAIN) {
            // Linux refuses a train on a device that can't make checksums, or whose MTU is too small.
            let is_refused = |sent| matches!(sent, Err(Errno::EIO | Errno::EINVAL | Errno::EMSGSIZE));
            if train.len() <= MAX_DATAGRAM || is_refused(self.send_train(to, train)) {
                train.chunks(MAX_DATAGRAM).for_each(|datagram| drop(self.socket.send_to(datagram, to)));
            }
        }
    }

    fn send_train(&self, to: SocketAddr, train: &[u8]) -> nix::Result<usize> {
        let (notes, to) =
            ([ControlMessage::UdpGsoSegments(&(MAX_DATAGRAM as u16))], SockaddrStorage::from(to));
        sendmsg(self.socket.as_raw_fd(), &[IoSlice::new(train)], &notes, MsgFlags::empty(), Some(&to))
    }

    /// The next train's sender and datagrams, if one has come.
    pub fn receive(&mut self) -> Option<(SocketAddr, std::slice::ChunksMut<'_, u8>)> {
        let (socket, parts) = (self.socket.as_raw_fd(), &mut [IoSliceMut::new(&mut self.received)]);
        let read =
            recvmsg::<SockaddrStorage>(socket, parts, Some(&mut self.notes), MsgFlags::empty()).ok()?;
        let size = read.cmsgs().into_iter().flatten().find_map(|note| match note {
            ControlMessageOwned::UdpGroSegments(size) => usize::try_from(size).ok(),
            _ => None,
        });
        let (from, length) = (internet_address(read.address.as_ref()?)?, read.bytes);
        Some((from, self.received[..length].chunks_mut(size.unwrap_or(length).max(1))))
    }
}

impl AsFd for Port {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}
