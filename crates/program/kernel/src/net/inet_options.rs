//! The socket options that the TCP stack acts on.

use std::ops::RangeInclusive;
use std::time::Duration;

use abi::Errno;
use linux_raw_sys::net::*;
use state::Moment;
use tcp::{Family, Options, Protocol, Stack, State};
use zerocopy::{FromBytes, IntoBytes};

use super::Inet;
use super::options::{buffer_size, integer, note_ignored};
use super::tcp_info::TcpInfo;
use super::transport::OptionName;
use crate::Kernel;
use crate::call::require;

const CONGESTION_CONTROL: &[u8; 16] = b"reno\0\0\0\0\0\0\0\0\0\0\0\0";

fn applies(socket: &Inet, (level, _): OptionName) -> bool {
    match level {
        SOL_TCP => socket.protocol == Protocol::Tcp,
        SOL_IPV6 => socket.family == Family::V6,
        _ => true,
    }
}

/// The field behind an option that is on or off.
fn switch(options: &mut Options, option: OptionName) -> Option<&mut bool> {
    Some(match option {
        (SOL_SOCKET, SO_REUSEADDR) => &mut options.reuse_address,
        (SOL_SOCKET, SO_REUSEPORT) => &mut options.reuse_port,
        (SOL_SOCKET, SO_BROADCAST) => &mut options.broadcast,
        (SOL_SOCKET, SO_KEEPALIVE) => &mut options.keep_alive,
        (SOL_SOCKET, SO_OOBINLINE) => &mut options.urgent_inline,
        (SOL_IPV6, IPV6_V6ONLY) => &mut options.v6_only,
        (SOL_TCP, TCP_NODELAY) => &mut options.no_delay,
        (SOL_TCP, TCP_CORK) => &mut options.cork,
        _ => return None,
    })
}

pub(super) fn get(stack: &mut Stack, now: Moment, socket: &Inet, option: OptionName) -> Option<Vec<u8>> {
    let mut options = applies(socket, option).then(|| stack.options(socket.id).clone())?;
    let value: u32 = match option {
        (SOL_SOCKET, SO_ERROR) => stack.take_error(socket.id).map_or(0, |error| error.errno().into()),
        (SOL_SOCKET, SO_ACCEPTCONN) => (stack.info(socket.id).state == State::Listen).into(),
        (SOL_SOCKET, SO_SNDBUF) => options.send_buffer,
        (SOL_SOCKET, SO_RCVBUF) => options.receive_buffer & !1,
        (SOL_SOCKET, SO_RCVLOWAT) => options.receive_low_water,
        (SOL_SOCKET, SO_LINGER) => {
            let linger = options.linger.map_or([0, 0], |timeout| [1, timeout.as_secs() as u32]);
            return Some(linger.as_bytes().to_vec());
        }
        (SOL_TCP, TCP_KEEPIDLE) => options.keep_idle_seconds.into(),
        (SOL_TCP, TCP_KEEPINTVL) => options.keep_interval_seconds.into(),
        (SOL_TCP, TCP_KEEPCNT) => options.keep_count.into(),
        (SOL_TCP, TCP_USER_TIMEOUT) => options.user_timeout.unwrap_or_default().as_millis() as u32,
        (SOL_TCP, TCP_MAXSEG) => stack.info(socket.id).segment_size.into(),
        (SOL_TCP, TCP_DEFER_ACCEPT) => options.defer_accept_seconds.into(),
        (SOL_TCP, TCP_INFO) => {
            return Some(
                TcpInfo::new(stack.info(socket.id), stack.statistics(now, socket.id)).as_bytes().to_vec(),
            );
        }
        (SOL_IP, IP_MTU) | (SOL_IPV6, IPV6_MTU) => {
            Some(stack.statistics(now, socket.id).path_mtu).filter(|&mtu| mtu > 0)?
        }
        (SOL_TCP, TCP_CONGESTION) => return Some(CONGESTION_CONTROL.to_vec()),
        _ => (*switch(&mut options, option)?).into(),
    };
    Some(value.as_bytes().to_vec())
}

/// The socket's options, with this one set.
pub(super) fn changed(
    kernel: &mut Kernel,
    socket: &Inet,
    option: OptionName,
    value: &[u8],
) -> Result<Options, Errno> {
    require(applies(socket, option), Errno::ENOPROTOOPT)?;
    let within = |range: RangeInclusive<i32>| {
        integer(value).and_then(|value| require(range.contains(&value), Errno::EINVAL).map(|()| value as u32))
    };
    let stack = &kernel.net.stack;
    let mut options = stack.options(socket.id).clone();
    match option {
        (SOL_SOCKET, SO_SNDBUF | SO_SNDBUFFORCE) => {
            options.send_buffer = buffer_size(kernel, option.1, value)?
        }
        (SOL_SOCKET, SO_RCVBUF | SO_RCVBUFFORCE) => {
            options.receive_buffer = buffer_size(kernel, option.1, value)?
        }
        (SOL_SOCKET, SO_RCVLOWAT) => {
            options.receive_low_water = (integer(value)? as u32).min(options.receive_buffer / 2).max(1);
        }
        (SOL_SOCKET, SO_LINGER) => {
            let ([on, seconds], _) = <[u32; 2]>::read_from_prefix(value).map_err(|_| Errno::EINVAL)?;
            options.linger = (on != 0).then(|| Duration::from_secs(seconds.into()));
        }
        (SOL_TCP, TCP_KEEPIDLE) => options.keep_idle_seconds = within(1..=32767)? as u16,
        (SOL_TCP, TCP_KEEPINTVL) => options.keep_interval_seconds = within(1..=32767)? as u16,
        (SOL_TCP, TCP_KEEPCNT) => options.keep_count = within(1..=127)? as u8,
        (SOL_TCP, TCP_USER_TIMEOUT) => {
            let millis = within(0..=i32::MAX)?;
            options.user_timeout = (millis > 0).then(|| Duration::from_millis(millis.into()));
        }
        (SOL_TCP, TCP_MAXSEG) if integer(value)? == 0 => options.max_segment = None,
        (SOL_TCP, TCP_MAXSEG) => options.max_segment = Some(within(88..=32767)? as u16),
        (SOL_TCP, TCP_DEFER_ACCEPT) => options.defer_accept_seconds = integer(value)?.clamp(0, 32767) as u16,
        // There is one algorithm. A program that asks for another of Linux's may not start without it.
        (SOL_TCP, TCP_CONGESTION) => match value.split(|&byte| byte == 0).next().unwrap_or_default() {
            b"reno" => {}
            b"cubic" | b"bbr" | b"bic" | b"htcp" | b"vegas" | b"westwood" | b"dctcp" => {
                note_ignored(kernel, "TCP_CONGESTION")
            }
            _ => return Err(Errno::ENOENT),
        },
        (SOL_IPV6, IPV6_V6ONLY) if stack.local_address(socket.id).port() != 0 => return Err(Errno::EINVAL),
        _ => {
            let switch = switch(&mut options, option).ok_or(Errno::ENOPROTOOPT)?;
            *switch = integer(value)? != 0;
        }
    }
    Ok(options)
}
