//! The control messages that a socket can ask to get with each datagram.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use abi::{TimeSpec, TimeVal};
use linux_raw_sys::net::*;
use state::Moment;
use tcp::{Arrival, Complaint, Notice};
use zerocopy::IntoBytes;

use super::transport::OptionName;
use super::{Inet, OpenSocket, inet_address, interfaces, ip_options};
use crate::call::Call;

fn wall_time_of(cx: &Call, moment: Moment) -> Duration {
    cx.host.boot_time() + (moment - Moment(0))
}

/// `SIOCGSTAMP`: when the datagram came that was read last. As on Linux, the first answer is the present time.
pub(super) fn last_arrival(cx: &mut Call, socket: Inet) -> Duration {
    let now = cx.now();
    let at = ip_options::change(cx, socket, |_, options| {
        options.notes_arrivals = true;
        *options.last_arrival.get_or_insert(now)
    });
    wall_time_of(cx, at)
}

/// Each message's level and type, and its data.
type Reports = Vec<(OptionName, Vec<u8>)>;

pub(super) fn times(cx: &Call, open: OpenSocket, arrival: Option<Moment>) -> Option<Reports> {
    let (time, settings) = (wall_time_of(cx, arrival?), cx.kernel.net.settings.get(&open.file)?);
    // The option decides how long these times are, and not the call.
    let dialect = if cx.dialect.is_i386() { cx.dialect | abi::Dialect::SHORT_TIMES } else { cx.dialect };
    // Each message has its option's number.
    let offered = [
        ((SOL_SOCKET, SO_TIMESTAMP), dialect.encode(TimeVal::from(time))),
        ((SOL_SOCKET, SO_TIMESTAMPNS), dialect.encode(TimeSpec::from(time))),
    ];
    Some(offered.into_iter().filter(|(option, _)| settings.is_on(*option)).collect())
}

/// Those that only UDP has.
pub(super) fn for_datagram(cx: &Call, open: OpenSocket, arrival: Option<Arrival>) -> Option<Reports> {
    let (Arrival { to, link, hop_limit, class, .. }, settings) =
        (arrival?, cx.kernel.net.settings.get(&open.file)?);
    let interface = interfaces::all(cx.kernel).find(|it| it.link() == link)?;
    let (index, hop_limit) = (interface.index.as_bytes(), i32::from(hop_limit));
    let port = cx.kernel.net.stack.local_address(open.as_udp()?.id).port();
    let original = |to: IpAddr| inet_address::to_name((to, port).into()).to_vec();
    let mut offered = Vec::new();
    let as_v6 = match to {
        IpAddr::V4(to) => {
            let own = if to.is_loopback() { to } else { interface.address };
            offered.extend([
                (IP_PKTINFO, (SOL_IP, IP_PKTINFO), [index, &own.octets(), &to.octets()].concat()),
                (IP_RECVTTL, (SOL_IP, IP_TTL), hop_limit.as_bytes().to_vec()),
                (IP_RECVTOS, (SOL_IP, IP_TOS), vec![class]),
                (IP_RECVORIGDSTADDR, (SOL_IP, IP_ORIGDSTADDR), original(to.into())),
            ]);
            to.to_ipv6_mapped()
        }
        IpAddr::V6(to) => {
            offered.extend([
                (IPV6_RECVHOPLIMIT, (SOL_IPV6, IPV6_HOPLIMIT), hop_limit.as_bytes().to_vec()),
                (IPV6_RECVTCLASS, (SOL_IPV6, IPV6_TCLASS), i32::from(class).as_bytes().to_vec()),
                (IPV6_2292PKTINFO, (SOL_IPV6, IPV6_2292PKTINFO), [&to.octets(), index].concat()),
                (IPV6_2292HOPLIMIT, (SOL_IPV6, IPV6_2292HOPLIMIT), hop_limit.as_bytes().to_vec()),
                (IPV6_RECVORIGDSTADDR, (SOL_IPV6, IPV6_ORIGDSTADDR), original(to.into())),
            ]);
            to
        }
    };
    offered.insert(0, (IPV6_RECVPKTINFO, (SOL_IPV6, IPV6_PKTINFO), [&as_v6.octets(), index].concat()));
    let wanted = offered.into_iter().filter(|&(option, (level, _), _)| settings.is_on((level, option)));
    Some(wanted.map(|(_, name, data)| (name, data)).collect())
}

/// `struct sock_extended_err`, and then the address of whoever has complained.
pub(super) fn for_complaint(complaint: &Complaint) -> (OptionName, Vec<u8>) {
    const LOCAL: u8 = 1;
    const ICMP: u8 = 2;
    const ICMP6: u8 = 3;
    let (head, from) = match complaint.notice {
        None => ([LOCAL, 0, 0, 0], None),
        Some(Notice { from, kind, code, .. }) => {
            ([if from.is_ipv4() { ICMP } else { ICMP6 }, kind, code, 0], Some(from))
        }
    };
    let (name, from) = match (complaint.to, from) {
        (SocketAddr::V4(_), _) => ((SOL_IP, IP_RECVERR), from),
        (_, Some(IpAddr::V4(from))) => ((SOL_IPV6, IPV6_RECVERR), Some(from.to_ipv6_mapped().into())),
        _ => ((SOL_IPV6, IPV6_RECVERR), from),
    };
    let nobody = || vec![0; inet_address::to_name(complaint.to).len()];
    let offender = from.map_or_else(nobody, |from| inet_address::to_name((from, 0).into()).to_vec());
    let errno = u32::from(complaint.error.errno());
    (name, [errno.as_bytes(), &head, [complaint.detail, 0].as_bytes(), &offender].concat())
}
