//! `/dev/log`. A daemon closes its standard streams and talks to syslog(3), so the kernel listens there, and
//! what it hears goes to the service's log.

use abi::Errno;

use super::{Unix, name};
use crate::Stream;
use crate::call::Call;
use crate::net::transport::{Kind, Transport};

/// The caller's umask must let anyone write to it.
pub(crate) fn open_system_log(cx: &mut Call) -> Result<(), Errno> {
    let socket = Unix::create(cx.kernel, Kind::Datagram);
    *cx.kernel.net.unix.system_log = Some(socket);
    socket.bind(cx, &[&name::unnamed()[..], b"/dev/log"].concat())
}

/// Writes a message as one line, without the priority that it starts with.
pub(super) fn write(cx: &mut Call, message: &[u8]) {
    let priority_end = message.iter().position(|&byte| byte == b'>').filter(|_| message.starts_with(b"<"));
    let text = &message[priority_end.map_or(0, |end| end + 1)..];
    let line = text.strip_suffix(b"\0").unwrap_or(text).trim_ascii_end();
    cx.host.write_console(Stream::Error, &[line, b"\n"].concat());
}
