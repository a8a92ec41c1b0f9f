//! The longest packet that gets to another machine and back, for `understudy doctor`.

use std::io;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::ops::RangeInclusive;
use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

use rustix::net::sockopt::{self, Ipv4PathMtuDiscovery, Timeout};
use rustix::net::{AddressFamily, RecvFlags, SendFlags, SocketType, ipproto};
use smoltcp::wire::{IPV4_HEADER_LEN, Icmpv4Message, Icmpv4Packet, Ipv4Packet};

const TRIES: u32 = 3;
const PATIENCE: Duration = Duration::from_millis(100);

/// What Linux believes. This sends nothing.
pub fn of_route(to: SocketAddr) -> io::Result<u16> {
    let socket =
        UdpSocket::bind((if to.is_ipv4() { IpAddr::from([0_u8; 4]) } else { [0_u16; 8].into() }, 0))?;
    socket.connect(to)?;
    let mtu = if to.is_ipv4() { sockopt::ip_mtu(&socket) } else { sockopt::ipv6_mtu(&socket) }?;
    Ok(mtu.try_into().unwrap_or(u16::MAX))
}

/// The greatest of these lengths with which a ping is answered, or zero if only a short one is. `None` if none is, or
/// if none can be sent: that takes root, and IPv4.
pub fn by_pings(to: SocketAddr, lengths: RangeInclusive<u16>) -> Option<u16> {
    let socket = rustix::net::socket(AddressFamily::INET, SocketType::RAW, Some(ipproto::ICMP)).ok()?;
    rustix::net::connect(&socket, &to).ok()?;
    sockopt::set_ip_mtu_discover(&socket, Ipv4PathMtuDiscovery::DO).ok()?;
    sockopt::set_socket_timeout(&socket, Timeout::Recv, Some(PATIENCE)).ok()?;
    let passes = |length: &u16| (0..TRIES).any(|_| is_answered(&socket, *length));
    if passes(lengths.end()) {
        return Some(*lengths.end());
    }
    let lengths = Vec::from_iter(lengths);
    passes(&64).then(|| lengths[..lengths.partition_point(passes)].last().copied().unwrap_or(0))
}

fn is_answered(socket: &OwnedFd, length: u16) -> bool {
    let mut ping = Icmpv4Packet::new_unchecked(vec![0; usize::from(length) - IPV4_HEADER_LEN]);
    ping.set_msg_type(Icmpv4Message::EchoRequest);
    ping.set_echo_ident(std::process::id() as u16);
    ping.set_echo_seq_no(length);
    ping.fill_checksum();
    let is_answer = |packet: &[u8]| {
        let Ok(packet) = Ipv4Packet::new_checked(packet) else { return false };
        Icmpv4Packet::new_checked(packet.payload()).is_ok_and(|it| {
            it.msg_type() == Icmpv4Message::EchoReply
                && (it.echo_ident(), it.echo_seq_no()) == (std::process::id() as u16, length)
        })
    };
    let (deadline, mut buffer) = (Instant::now() + PATIENCE, [0; 2048]);
    let mut receive = || {
        rustix::net::recv(socket, &mut buffer, RecvFlags::empty())
            .is_ok_and(|(got, _)| is_answer(&buffer[..got]))
    };
    rustix::net::send(socket, &ping.into_inner(), SendFlags::empty()).is_ok()
        && std::iter::from_fn(|| (Instant::now() < deadline).then(&mut receive)).any(|has_come| has_come)
}
