//! Socket options: those that every family has, and those that are only remembered.

use std::collections::BTreeMap;
use std::time::Duration;

use abi::{Errno, TimeVal};
use linux_raw_sys::net::*;
use model::Sysctl;
use serde::{Deserialize, Serialize};
use state::Moment;
use zerocopy::IntoBytes;

use super::cork::{SOL_UDP, UDP_CORK};
use super::numeric_options::{Values, name_if_ignored};
use super::transport::{Kind, OptionName};
use super::{OpenSocket, Socket, interfaces, ip_options};
use crate::Kernel;
use crate::call::{Call, require};
use crate::file::{Body, Ready};

/// Like `net.core.wmem_default`.
pub(super) const DEFAULT_BUFFER: u32 = 212_992;
const SMALLEST_BUFFER: u32 = 4608;
/// Setting either replaces both.
const TIME_STAMPS: [OptionName; 2] = [(SOL_SOCKET, SO_TIMESTAMP), (SOL_SOCKET, SO_TIMESTAMPNS)];

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Settings {
    receive_timeout: Option<Duration>,
    send_timeout: Option<Duration>,
    remembered: BTreeMap<OptionName, i32>,
}

impl state::Weight for Settings {
    fn weight(&self) -> usize {
        self.remembered.weight()
    }
}

impl Settings {
    fn wants_times(&self) -> bool {
        TIME_STAMPS.into_iter().any(|option| self.is_on(option))
    }

    /// What a connection takes from its listener: all on TCP, and else only its wish for credentials.
    pub fn inherited_by(&self, accepted: Socket) -> Self {
        if let Socket::Inet(_) = accepted {
            return self.clone();
        }
        let mut remembered = self.remembered.clone();
        remembered.retain(|option, _| matches!(*option, (SOL_SOCKET, SO_PASSCRED | SO_PASSSEC)));
        Self { remembered, ..Self::default() }
    }

    pub fn is_on(&self, option: OptionName) -> bool {
        self.remembered.get(&option).is_some_and(|&value| value != 0)
    }

    pub fn number(&self, option: OptionName) -> Option<i32> {
        self.remembered.get(&option).copied()
    }

    pub fn timeout(&self, way: Ready) -> Option<Duration> {
        if way == Ready::READ { self.receive_timeout } else { self.send_timeout }
    }
}

impl super::Network {
    pub fn timeout(&self, file: crate::file::FileId, way: Ready) -> Option<Duration> {
        self.settings.get(&file)?.timeout(way)
    }
}

pub(super) fn integer(value: &[u8]) -> Result<i32, Errno> {
    value.first_chunk().map(|bytes| i32::from_le_bytes(*bytes)).ok_or(Errno::EINVAL)
}

/// socket(7): Linux doubles the size that is asked for.
pub(super) fn buffer_size(kernel: &Kernel, name: u32, value: &[u8]) -> Result<u32, Errno> {
    let sends = matches!(name, SO_SNDBUF | SO_SNDBUFFORCE);
    let most = kernel.sysctl(if sends { Sysctl::LargestSendBuffer } else { Sysctl::LargestReceiveBuffer });
    let most = if matches!(name, SO_SNDBUFFORCE | SO_RCVBUFFORCE) { u32::MAX } else { most as u32 };
    Ok((integer(value)? as u32).min(most).saturating_mul(2).clamp(SMALLEST_BUFFER, tcp::MAX_BUFFER))
}

/// Zero means no limit, and less than zero means no waiting.
fn timeout(cx: &Call, value: &[u8]) -> Result<Option<Duration>, Errno> {
    let time: TimeVal = cx.dialect.decode(value).ok_or(Errno::EINVAL)?;
    require((0..1_000_000).contains(&time.micros), Errno::EDOM)?;
    Ok(time.to_duration().map_or(Some(Duration::ZERO), |span| (!span.is_zero()).then_some(span)))
}

fn has_level(socket: Socket, level: u32) -> bool {
    match (level, socket.family_and_protocol().0) {
        (SOL_SOCKET, _) | (SOL_IP, AF_INET | AF_INET6) | (SOL_IPV6, AF_INET6) | (SOL_NETLINK, AF_NETLINK) => {
            true
        }
        (SOL_TCP, AF_INET | AF_INET6) => socket.kind() == Kind::Stream,
        (SOL_UDP, AF_INET | AF_INET6) => socket.kind() == Kind::Datagram,
        _ => false,
    }
}

pub(super) fn note_ignored(kernel: &mut Kernel, name: &str) {
    kernel.tasks.note_unsupported(format!("setsockopt {name} (no effect)"));
}

fn note_if_unknown(kernel: &mut Kernel, call: &str, option @ (level, name): OptionName, errno: Errno) {
    // Many a Linux refuses these too, and programs that try them do without.
    let is_a_probe = matches!(
        option,
        (SOL_SOCKET, SO_PEERSEC | SO_SNDLOWAT)
            | (SOL_NETLINK, linux_raw_sys::netlink::NETLINK_GET_STRICT_CHK)
    );
    if errno == Errno::ENOPROTOOPT && !is_a_probe {
        kernel.tasks.note_unsupported(format!("{call} {name} of level {level}"));
    }
}

/// `SO_RCVLOWAT`: how many bytes of a stream a blocking read waits for.
pub(super) fn low_water(kernel: &Kernel, open: OpenSocket) -> usize {
    if let Socket::Inet(inet) = open.socket {
        return kernel.net.stack.options(inet.id).receive_low_water as usize;
    }
    let set =
        kernel.net.settings.get(&open.file).and_then(|it| it.remembered.get(&(SOL_SOCKET, SO_RCVLOWAT)));
    // Less than zero means the most.
    set.map_or(1, |bytes| *bytes as u32 as usize)
}

pub(crate) fn get(cx: &mut Call, open: OpenSocket, option: OptionName) -> Result<Vec<u8>, Errno> {
    require(has_level(open.socket, option.0), Errno::EOPNOTSUPP)?;
    let value = open.socket.option(cx, option).map_or_else(|| get_common(cx, open, option), Ok);
    value.inspect_err(|&errno| note_if_unknown(cx.kernel, "getsockopt", option, errno))
}

fn get_common(cx: &Call, open: OpenSocket, option: OptionName) -> Result<Vec<u8>, Errno> {
    let kernel = &*cx.kernel;
    let settings = kernel.net.settings.get(&open.file).cloned().unwrap_or_default();
    let time = |timeout: Option<Duration>| cx.dialect.encode(TimeVal::from(timeout.unwrap_or_default()));
    let value = match option {
        (SOL_SOCKET, SO_RCVTIMEO_OLD | SO_RCVTIMEO_NEW) => return Ok(time(settings.receive_timeout)),
        (SOL_SOCKET, SO_SNDTIMEO_OLD | SO_SNDTIMEO_NEW) => return Ok(time(settings.send_timeout)),
        (SOL_SOCKET, SO_PEERCRED) => return Ok([0, -1, -1].as_bytes().to_vec()),
        (SOL_SOCKET, SO_COOKIE) => return Ok(open.file.0.as_bytes().to_vec()),
        (SOL_SOCKET, SO_BINDTODEVICE) => {
            let index = settings.remembered.get(&(SOL_SOCKET, SO_BINDTOIFINDEX));
            let bound = interfaces::all(kernel).find(|it| index == Some(&(it.index as i32)));
            return Ok(bound.map_or(Vec::new(), |it| [it.name.as_bytes(), &[0]].concat()));
        }
        (SOL_IP, IP_OPTIONS) | (SOL_IPV6, IPV6_HOPOPTS | IPV6_RTHDRDSTOPTS | IPV6_RTHDR | IPV6_DSTOPTS) => {
            return Ok(Vec::new());
        }
        (SOL_IP, IP_HDRINCL | IP_NODEFRAG | IP_ROUTER_ALERT | IP_PROTOCOL)
        | (SOL_IPV6, IPV6_ROUTER_ALERT) => 0,
        (SOL_IP, IP_MTU) | (SOL_IPV6, IPV6_MTU) => return Err(Errno::ENOTCONN),
        (SOL_SOCKET, SO_TYPE) => open.socket.kind() as i32,
        (SOL_SOCKET, SO_DOMAIN) => open.socket.family_and_protocol().0 as i32,
        (SOL_SOCKET, SO_PROTOCOL) => open.socket.family_and_protocol().1 as i32,
        (SOL_SOCKET, SO_ERROR | SO_ACCEPTCONN | SO_BSDCOMPAT) => 0,
        (SOL_SOCKET, SO_SNDLOWAT) => 1,
        _ => settings.remembered.get(&option).copied().unwrap_or(Values::of(option)?.initial()),
    };
    Ok(value.as_bytes().to_vec())
}

pub(crate) fn set(cx: &mut Call, open: OpenSocket, option: OptionName, value: &[u8]) -> Result<(), Errno> {
    if !has_level(open.socket, option.0) {
        return Err(if matches!(open.socket, Socket::Unix(_)) {
            Errno::EOPNOTSUPP
        } else {
            Errno::ENOPROTOOPT
        });
    }
    let outcome = match open.socket.set_option(cx, option, value) {
        Err(Errno::ENOPROTOOPT) => set_common(cx, open, option, value),
        outcome => outcome,
    };
    outcome.inspect_err(|&errno| note_if_unknown(cx.kernel, "setsockopt", option, errno))
}

/// The stack saves only some options of a UDP socket, and in state of version 1 none.
pub(super) fn apply_remembered(kernel: &mut Kernel, now: Moment) {
    let changes = kernel.net.settings.iter().filter_map(|(file, settings)| {
        let Body::Socket(Socket::Inet(socket)) = kernel.files.open.get(file)?.body else { return None };
        let mut options = kernel.net.stack.ip_options(socket.id).clone();
        for (&option, &value) in settings.remembered.iter().filter(|_| socket.protocol == tcp::Protocol::Udp)
        {
            // That version took any number for an interface.
            let _ = ip_options::apply(kernel, &mut options, option, value);
        }
        (options != *kernel.net.stack.ip_options(socket.id)).then_some((socket.id, options))
    });
    for (id, options) in Vec::from_iter(changes) {
        kernel.net.stack.set_ip_options(now, id, options);
    }
    // Version 2 has only the number for a unix socket's times.
    let timed = kernel.net.settings.iter().filter(|(_, settings)| settings.wants_times());
    for body in Vec::from_iter(timed.filter_map(|(file, _)| Some(kernel.files.open.get(file)?.body))) {
        if let Body::Socket(Socket::Unix(socket)) = body {
            socket.stamp_arrivals(kernel);
        }
    }
}

/// The option as it is remembered, and its number.
fn as_number(kernel: &Kernel, option: OptionName, value: &[u8]) -> Result<(OptionName, i32), Errno> {
    Ok(match (option, value) {
        ((SOL_SOCKET, SO_BINDTODEVICE), [] | [0, ..]) => ((SOL_SOCKET, SO_BINDTOIFINDEX), 0),
        ((SOL_SOCKET, SO_BINDTODEVICE), _) => {
            ((SOL_SOCKET, SO_BINDTOIFINDEX), interfaces::named(kernel, value)?.index as i32)
        }
        ((SOL_SOCKET, SO_SNDBUF | SO_SNDBUFFORCE), _) => {
            ((SOL_SOCKET, SO_SNDBUF), buffer_size(kernel, option.1, value)? as i32)
        }
        ((SOL_SOCKET, SO_RCVBUF | SO_RCVBUFFORCE), _) => {
            ((SOL_SOCKET, SO_RCVBUF), buffer_size(kernel, option.1, value)? as i32)
        }
        ((SOL_IP, IP_MULTICAST_IF), _) => (option, ip_options::multicast_interface(kernel, value)?),
        // ip(7): a single byte will do.
        ((SOL_IP, _), &[byte]) => (option, Values::of(option)?.admit(byte.into())?),
        _ => (option, Values::of(option)?.admit(integer(value)?)?),
    })
}

fn set_common(cx: &mut Call, open: OpenSocket, option: OptionName, value: &[u8]) -> Result<(), Errno> {
    let mut settings = cx.kernel.net.settings.get(&open.file).cloned().unwrap_or_default();
    match option {
        (SOL_SOCKET, SO_RCVTIMEO_OLD | SO_RCVTIMEO_NEW) => settings.receive_timeout = timeout(cx, value)?,
        (SOL_SOCKET, SO_SNDTIMEO_OLD | SO_SNDTIMEO_NEW) => settings.send_timeout = timeout(cx, value)?,
        (SOL_SOCKET, SO_BSDCOMPAT) => return integer(value).map(drop),
        (SOL_IP, IP_OPTIONS) | (SOL_IPV6, IPV6_HOPOPTS | IPV6_RTHDRDSTOPTS | IPV6_RTHDR | IPV6_DSTOPTS)
            if value.is_empty() =>
        {
            return Ok(());
        }
        (SOL_IPV6, IPV6_PKTINFO) => {
            let wish = value.first_chunk::<20>().ok_or(Errno::EINVAL)?;
            if *wish != [0; 20] {
                note_ignored(cx.kernel, "IPV6_PKTINFO");
            }
            return Ok(());
        }
        _ => {
            let (option, value) = as_number(cx.kernel, option, value)?;
            if let Socket::Inet(socket) = open.socket {
                ip_options::change(cx, socket, |kernel, it| ip_options::apply(kernel, it, option, value))?;
            }
            if let Some(name) = name_if_ignored(option)
                && value != Values::of(option)?.initial()
            {
                note_ignored(cx.kernel, name);
            }
            if TIME_STAMPS.contains(&option) {
                settings.remembered.retain(|option, _| !TIME_STAMPS.contains(option));
            }
            settings.remembered.insert(option, value);
        }
    }
    if let (Socket::Unix(socket), true) = (open.socket, settings.wants_times()) {
        socket.stamp_arrivals(cx.kernel);
    }
    cx.kernel.net.settings.insert(open.file, settings);
    if option == UDP_CORK {
        // udp(7) has no error for this.
        let _ = open.send_if_complete(cx, super::Flags::empty());
    }
    Ok(())
}
