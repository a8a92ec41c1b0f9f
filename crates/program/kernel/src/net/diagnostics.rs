//! sock_diag(7), by which `ss` lists TCP and UDP sockets.

use std::net::IpAddr;

use abi::Errno;
use linux_raw_sys::net::{AF_INET, AF_INET6, IPPROTO_TCP, IPPROTO_UDP};
use tcp::{Family, Protocol};
use zerocopy::{FromBytes, IntoBytes};

use super::listing::inet_sockets;
use super::netlink::with_attributes;
use super::tcp_info::TcpInfo;
use crate::call::Call;

/// The type of requests and of their answers.
pub(super) const BY_FAMILY: u16 = 20;
/// `INET_DIAG_INFO`.
const TCP_INFO: u16 = 2;

abi::user_struct! {
    /// The start of `struct inet_diag_req_v2`.
    struct Request {
        family: u8,
        protocol: u8,
        /// A bit for each attribute that is wanted, counted from one.
        attributes: u16,
        states: u32,
    }

    /// `struct inet_diag_msg`. Each pair has the local end first.
    struct Description {
        family: u8,
        state: u8,
        timer: u16,
        ports: [[u8; 2]; 2],
        addresses: [[u8; 16]; 2],
        interface: u32,
        cookie: [u8; 8],
        expiry: u32,
        /// What is unread and unacknowledged, or a listener's queue and the limit on that.
        queues: [u32; 2],
        uid: u32,
        inode: u32,
    }
}

/// The bodies of the answers. For other kinds of socket it fails as Linux does without their modules, and `ss` reads `/proc`.
pub(super) fn list(cx: &Call, request: &[u8]) -> Result<Vec<Vec<u8>>, Errno> {
    let (request, _) = Request::read_from_prefix(request).map_err(|_| Errno::EINVAL)?;
    let family = match request.family.into() {
        AF_INET => Family::V4,
        AF_INET6 => Family::V6,
        _ => return Err(Errno::ENOENT),
    };
    let protocol = match request.protocol {
        number if number == IPPROTO_TCP as u8 => Protocol::Tcp,
        number if number == IPPROTO_UDP as u8 => Protocol::Udp,
        _ => return Err(Errno::ENOENT),
    };
    let wanted =
        inet_sockets(cx.kernel, protocol, family).filter(|it| request.states >> it.info.state as u8 & 1 == 1);
    let answers = wanted.map(|it| {
        let statistics = cx.kernel.net.stack.statistics(cx.now(), it.id);
        let description = Description {
            family: request.family,
            state: it.info.state as u8,
            ports: it.ends.map(|end| end.port().to_be_bytes()),
            addresses: it.ends.map(|end| match end.ip() {
                IpAddr::V4(ip) => (u128::from(ip.to_bits()) << 96).to_be_bytes(),
                IpAddr::V6(ip) => ip.octets(),
            }),
            cookie: it.inode.to_le_bytes(),
            queues: statistics
                .queue
                .unwrap_or([it.info.unread, it.info.unacknowledged].map(|bytes| bytes as u32)),
            inode: it.inode as u32,
            ..Description::default()
        };
        let has_details = protocol == Protocol::Tcp && request.attributes >> (TCP_INFO - 1) & 1 == 1;
        let details = has_details.then(|| TcpInfo::new(it.info, statistics));
        with_attributes(description, details.as_ref().map(|it| (TCP_INFO, it.as_bytes())).as_slice())
    });
    Ok(answers.collect())
}
