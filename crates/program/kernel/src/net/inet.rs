//! TCP and UDP sockets: the way between a program's memory and the stack.

use std::net::Shutdown;

use abi::Errno;
use linux_raw_sys::net::{AF_INET, AF_INET6, AF_UNSPEC, IPPROTO_TCP, IPPROTO_UDP};
use model::Sysctl;
use serde::{Deserialize, Serialize};
use tcp::{Family, Protocol, SocketId};

use super::transport::{Envelope, Flags, Kind, Name, OptionName, Received, Transport, family_of};
use super::{Socket, inet_address, inet_options, ip_options};
use crate::Kernel;
use crate::call::{Call, Outcome, Stop, fail, guest, require};
use crate::file::{Buffer, Fd, Ready};
use crate::wait::{Channel, Wait};

/// The most that passes through the scratch buffer at once, and more than any datagram.
const STEP: usize = 64 << 10;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Inet {
    pub id: SocketId,
    pub protocol: Protocol,
    pub family: Family,
}

impl From<tcp::Ready> for Ready {
    fn from(events: tcp::Ready) -> Ready {
        let mut ready = Ready::from_bits_truncate(events.bits().into());
        ready.set(Ready::READ, events.contains(tcp::Ready::READ));
        ready.set(Ready::WRITE, events.contains(tcp::Ready::WRITE));
        ready
    }
}

fn errno(error: tcp::Error) -> Errno {
    Errno(error.errno())
}

impl Inet {
    pub fn create(kernel: &mut Kernel, family: Family, kind: Kind, protocol: u32) -> Result<Inet, Errno> {
        let socket = |protocol| Inet { id: SocketId(0), protocol, family };
        let socket = match kind {
            Kind::Stream => socket(Protocol::Tcp),
            Kind::Datagram => socket(Protocol::Udp),
            Kind::Raw => return Err(Errno::EPERM),
            Kind::SequencedPacket => return Err(Errno::ESOCKTNOSUPPORT),
        };
        require(protocol == 0 || protocol == socket.family_and_protocol().1, Errno::EPROTONOSUPPORT)?;
        kernel.net.open_sockets += 1;
        let options = tcp::Options {
            keep_idle_seconds: kernel.sysctl(Sysctl::KeepAliveTime) as u16,
            keep_interval_seconds: kernel.sysctl(Sysctl::KeepAliveInterval) as u16,
            keep_count: kernel.sysctl(Sysctl::KeepAliveProbes) as u8,
            v6_only: family == Family::V6 && kernel.sysctl(Sysctl::OnlyIpv6) == 1,
            ..tcp::Options::default()
        };
        Ok(Inet { id: kernel.net.stack.open_with(socket.protocol, family, options), ..socket })
    }

    fn stop(&self, error: tcp::Error, awaited: Ready) -> Stop {
        match error {
            tcp::Error::WouldBlock => Stop::Block(self.wait_for(awaited)),
            error => errno(error).into(),
        }
    }

    /// Gives `send` a whole datagram, or as much of a stream as fits.
    fn send_step(
        &self,
        cx: &mut Call,
        buffer: &mut Buffer,
        send: impl FnOnce(&mut tcp::Stack, &[u8]) -> tcp::Result<usize>,
    ) -> Outcome<usize> {
        let len = match self.protocol {
            // With no room, one byte finds out why.
            Protocol::Tcp => cx.kernel.net.stack.send_room(self.id).clamp(1, STEP).min(buffer.remaining()),
            Protocol::Udp if buffer.remaining() >= STEP => return fail(Errno::EMSGSIZE),
            Protocol::Udp => buffer.remaining(),
        };
        cx.note_sending(self.id);
        let mut scratch = std::mem::take(&mut cx.kernel.net.scratch);
        scratch.resize(len.max(scratch.len()), 0);
        let taken = buffer.take(&mut cx.guest(), &mut scratch[..len])?;
        require(taken == len || self.protocol == Protocol::Tcp, Errno::EFAULT)?;
        let sent = cx.kernel.with_stack(|stack| send(stack, &scratch[..taken]));
        cx.kernel.net.scratch = scratch;
        sent.map_err(|error| self.stop(error, Ready::WRITE))
    }

    fn receive_stream(&self, cx: &mut Call, buffer: &mut Buffer, flags: Flags) -> Outcome<Received> {
        cx.kernel.net.held_closes.note_use(self.id);
        let unread = cx.kernel.net.stack.unread(self.id, buffer.remaining().max(1));
        let available = unread[0].len() + unread[1].len();
        if available == 0 {
            if !flags.contains(Flags::PEEK) {
                cx.kernel.net.stack.pass_urgent_byte(self.id);
            }
            let end = cx.kernel.net.stack.peek(self.id, &mut []);
            return end.map(|_| Received::default()).map_err(|error| self.stop(error, Ready::READ));
        }
        let copied = if flags.contains(Flags::TRUNCATED) {
            let discarded = available.min(buffer.remaining());
            buffer.skip(discarded);
            discarded
        } else {
            buffer.put_both(&mut guest!(cx), unread)?
        };
        if !flags.contains(Flags::PEEK) {
            // No deadline counts from a read, but for those of what it lets the loopback carry.
            let now =
                if cx.kernel.net.stack.is_internal(self.id) { cx.now() } else { cx.host.latest_reading() };
            cx.kernel.with_stack(|stack| stack.consume(now, self.id, copied));
        }
        Ok(Received { copied, length: copied, ..Received::default() })
    }

    fn receive_datagram(&self, cx: &mut Call, buffer: &mut Buffer, flags: Flags) -> Outcome<Received> {
        let (now, mut bytes) = (cx.now(), vec![0; cx.kernel.net.stack.info(self.id).unread]);
        let datagram = cx.kernel.with_stack(|stack| match flags.contains(Flags::PEEK) {
            true => stack.peek(self.id, &mut bytes),
            false => stack.recv(now, self.id, &mut bytes),
        });
        let datagram = datagram.map_err(|error| self.stop(error, Ready::READ))?;
        let copied = buffer.put(&mut cx.guest(), &bytes)?;
        let name = datagram.from.map(inet_address::to_name).unwrap_or_default();
        let envelope = Envelope { name, ..Envelope::default() };
        Ok(Received {
            copied,
            length: datagram.length,
            envelope,
            arrival: datagram.arrival,
            ..Received::default()
        })
    }

    pub(super) fn receive_complaint(&self, cx: &mut Call, buffer: &mut Buffer) -> Result<Received, Errno> {
        let complaint = cx.kernel.with_stack(|stack| stack.take_complaint(self.id)).ok_or(Errno::EAGAIN)?;
        let (copied, length) = (buffer.put(&mut cx.guest(), &complaint.quote)?, complaint.quote.len());
        let envelope = Envelope { name: inet_address::to_name(complaint.to), ..Envelope::default() };
        let arrival = complaint.notice.map(|it| it.arrival);
        Ok(Received {
            copied,
            length,
            envelope,
            arrival,
            complaint: Some(complaint.into()),
            ..Received::default()
        })
    }

    /// It never waits. With no port left, it fails.
    pub(super) fn send_datagram(
        &self,
        cx: &mut Call,
        buffer: &mut Buffer,
        to: &[u8],
        header: tcp::Header,
    ) -> Outcome<usize> {
        let (now, to) =
            (cx.now(), (!to.is_empty()).then(|| inet_address::destination(self, to)).transpose()?);
        let sent =
            self.send_step(cx, buffer, |stack, bytes| stack.send_datagram(now, self.id, bytes, to, header));
        sent.map_err(|stop| if let Stop::Block(_) = stop { Errno::EAGAIN.into() } else { stop })
    }
}

impl Transport for Inet {
    fn kind(&self) -> Kind {
        if self.protocol == Protocol::Tcp { Kind::Stream } else { Kind::Datagram }
    }

    fn family_and_protocol(&self) -> (u32, u32) {
        let protocol = if self.protocol == Protocol::Tcp { IPPROTO_TCP } else { IPPROTO_UDP };
        (if self.family == Family::V4 { AF_INET } else { AF_INET6 }, protocol as u32)
    }

    fn changes(&self) -> Channel {
        Channel::Inet(self.id)
    }

    fn readiness(&self, kernel: &Kernel) -> Ready {
        kernel.net.stack.readiness(self.id).into()
    }

    fn bind(&self, cx: &mut Call, name: &[u8]) -> Result<(), Errno> {
        let address = inet_address::local(self.family, name)?;
        let is_privileged =
            (1..cx.kernel.sysctl(Sysctl::FirstUnprivilegedPort)).contains(&address.port().into());
        require(
            !is_privileged || cx.credentials().has(crate::task::CapabilitySet::NET_BIND_SERVICE),
            Errno::EACCES,
        )?;
        if self.protocol == Protocol::Udp && address.port() != 0 {
            cx.kernel.operator.note_listener_change();
        }
        cx.kernel.with_stack(|stack| stack.bind(self.id, address)).map_err(errno)
    }

    fn connect(&self, cx: &mut Call, name: &[u8], nonblocking: bool) -> Outcome<()> {
        let now = cx.now();
        if family_of(name)? == AF_UNSPEC {
            cx.kernel.with_stack(|stack| stack.disconnect(now, self.id));
            return Ok(());
        }
        let peer = inet_address::destination(self, name)?;
        loop {
            match cx.kernel.with_stack(|stack| stack.connect(now, self.id, peer)) {
                // Over the loopback it may be done already.
                Err(tcp::Error::InProgress) if !nonblocking => {}
                Err(tcp::Error::Already) if !nonblocking => return self.wait_for(Ready::WRITE).block(),
                Err(tcp::Error::IsConnected) if cx.progress.resumed => return Ok(()),
                result => return Ok(result.map_err(errno)?),
            }
        }
    }

    fn local_name(&self, kernel: &Kernel) -> Name {
        inet_address::to_name(kernel.net.stack.local_address(self.id))
    }

    fn peer_name(&self, kernel: &Kernel) -> Result<Name, Errno> {
        kernel.net.stack.peer_address(self.id).map(inet_address::to_name).map_err(errno)
    }

    fn listen(&self, cx: &mut Call, backlog: u32) -> Result<(), Errno> {
        cx.kernel.operator.note_listener_change();
        cx.kernel.with_stack(|stack| stack.listen(self.id, backlog)).map_err(errno)
    }

    fn accept(&self, cx: &mut Call) -> Outcome<(Socket, Name)> {
        let accepted = cx.kernel.with_stack(|stack| stack.accept(self.id));
        let (id, peer) = accepted.map_err(|error| self.stop(error, Ready::READ))?;
        cx.kernel.net.open_sockets += 1;
        Ok((Socket::Inet(Inet { id, ..*self }), inet_address::to_name(peer)))
    }

    fn shutdown(&self, cx: &mut Call, how: Shutdown) -> Result<(), Errno> {
        let now = cx.now();
        if cx.kernel.net.stack.info(self.id).state == tcp::State::Listen {
            cx.kernel.operator.note_listener_change();
        }
        cx.kernel.with_stack(|stack| stack.shutdown(now, self.id, how)).map_err(errno)
    }

    fn send(&self, cx: &mut Call, buffer: &mut Buffer, envelope: &Envelope) -> Outcome<usize> {
        if self.protocol == Protocol::Udp {
            return self.send_datagram(cx, buffer, &envelope.name, tcp::Header::default());
        }
        // What goes out is timed from its release.
        let stack = &cx.kernel.net.stack;
        let is_timed = stack.is_internal(self.id) || stack.options(self.id).cork;
        let now = if is_timed { cx.now() } else { cx.host.latest_reading() };
        self.send_step(cx, buffer, |stack, bytes| stack.send(now, self.id, bytes, None))
    }

    fn send_urgent(&self, cx: &mut Call, buffer: &mut Buffer) -> Outcome<usize> {
        require(self.protocol == Protocol::Tcp, Errno::EOPNOTSUPP)?;
        let (now, remaining) = (cx.now(), buffer.remaining());
        self.send_step(cx, buffer, |stack, bytes| match bytes.len() == remaining {
            true => stack.send_urgent(now, self.id, bytes),
            false => stack.send(now, self.id, bytes, None),
        })
    }

    fn receive_urgent(&self, cx: &mut Call, peek: bool) -> Result<u8, Errno> {
        require(self.protocol == Protocol::Tcp, Errno::EOPNOTSUPP)?;
        cx.kernel.with_stack(|stack| stack.recv_urgent(self.id, peek)).map_err(errno)
    }

    fn receive(&self, cx: &mut Call, buffer: &mut Buffer, flags: Flags) -> Outcome<Received> {
        match self.protocol {
            Protocol::Tcp => self.receive_stream(cx, buffer, flags),
            Protocol::Udp => self.receive_datagram(cx, buffer, flags),
        }
    }

    fn queued(&self, kernel: &Kernel) -> (usize, usize) {
        let info = kernel.net.stack.info(self.id);
        (info.unread, info.unacknowledged)
    }

    fn option(&self, cx: &mut Call, option: OptionName) -> Option<Vec<u8>> {
        inet_options::get(&mut cx.kernel.net.stack, cx.host.now(), self, option)
    }

    fn set_option(&self, cx: &mut Call, option: OptionName, value: &[u8]) -> Result<(), Errno> {
        let now = cx.now();
        let options = match inet_options::changed(cx.kernel, self, option, value) {
            Err(Errno::ENOPROTOOPT) => return ip_options::set_membership(cx, *self, option, value),
            options => options?,
        };
        cx.kernel.with_stack(|stack| stack.set_options(now, self.id, options));
        Ok(())
    }

    fn close(&self, cx: &mut Call) {
        let now = cx.now();
        let state = cx.kernel.net.stack.info(self.id).state;
        if state == tcp::State::Listen || cx.kernel.net.stack.is_named_for_udp(self.id) {
            cx.kernel.operator.note_listener_change();
        } else if state == tcp::State::SynSent {
            cx.kernel.note_unanswered_call(now, self.id);
        }
        cx.kernel.net.open_sockets -= 1;
        cx.kernel.net.held_closes.forget(self.id);
        cx.kernel.with_stack(|stack| stack.close(now, self.id));
    }
}

/// Closes a descriptor. If that closes a connection with `SO_LINGER`, waits for its data to be
/// acknowledged. The descriptor is gone by then, so the call's note says which connection it was.
pub(crate) fn close_and_linger(cx: &mut Call, fd: Fd) -> Outcome<()> {
    if !cx.progress.resumed {
        let lingering = cx.socket(fd).ok().and_then(|open| {
            let Socket::Inet(Inet { id, protocol: Protocol::Tcp, .. }) = open.socket else { return None };
            cx.kernel.net.stack.options(id).linger.map(|timeout| (open.file, id, timeout))
        });
        cx.close(fd)?;
        let Some((_, id, timeout)) = lingering.filter(|(file, ..)| !cx.kernel.files.open.contains_key(file))
        else {
            return Ok(());
        };
        cx.progress.note = id.0;
        cx.deadline_after(timeout);
    }
    let (id, deadline) = (SocketId(cx.progress.note), cx.progress.deadline);
    if cx.kernel.net.stack.lingers(id) && deadline > Some(cx.now()) && !cx.is_interrupted() {
        return Wait::on(Channel::Inet(id)).until(deadline).block();
    }
    Ok(())
}
