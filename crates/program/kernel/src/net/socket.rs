//! What sockets of every family share: when a call blocks, for how long, and what its flags mean.

use std::ops::Deref;

use abi::{Errno, GuestAddr, Signal, TimeSpec, TimeVal};
use linux_raw_sys::general::S_IFSOCK;
use linux_raw_sys::ioctl::*;
use serde::{Deserialize, Serialize};
use zerocopy::IntoBytes;

use super::control::Requests;
use super::packet_reports::last_arrival;
use super::transport::{Envelope, Flags, Kind, Name, Received, Transport};
use super::{Inet, Netlink, Unix, interfaces, options};
use crate::Kernel;
use crate::call::{Call, Outcome, Stop, require};
use crate::file::{Body, Buffer, Fd, FileId, FileOps, OpenFile, OpenFlags, Ready, Stat, Target, Transfer};
use crate::task::Tid;
use crate::turn::TURN;
use crate::wait::{Channel, OnSignal, Wait};

const SIOCGSTAMPNS: u32 = 0x8907;
const SIOCOUTQNSD: u32 = 0x894b;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Socket {
    Inet(Inet),
    Unix(Unix),
    Netlink(Netlink),
}

impl Deref for Socket {
    type Target = dyn Transport;

    fn deref(&self) -> &Self::Target {
        match self {
            Socket::Inet(inet) => inet,
            Socket::Unix(unix) => unix,
            Socket::Netlink(netlink) => netlink,
        }
    }
}

impl Socket {
    /// Whether all before the urgent byte has been read.
    fn is_at_mark(&self, kernel: &Kernel) -> bool {
        matches!(self, Socket::Inet(it) if kernel.net.stack.is_at_mark(it.id))
    }
}

/// A socket as one call sees it.
#[derive(Clone, Copy)]
pub(crate) struct OpenSocket {
    pub socket: Socket,
    pub file: FileId,
    nonblocking: bool,
}

impl Call<'_> {
    pub fn socket(&self, fd: Fd) -> Result<OpenSocket, Errno> {
        let file = self.file(fd)?;
        let Body::Socket(socket) = file.body else { return Err(Errno::ENOTSOCK) };
        Ok(OpenSocket { socket, file: file.id, nonblocking: file.is_nonblocking() })
    }
}

impl OpenSocket {
    pub fn accept(self, cx: &mut Call, flags: OpenFlags) -> Outcome<(Fd, Name)> {
        // Out of descriptors, the connection stays in the queue.
        cx.free_descriptor(Fd(0))?;
        let (accepted, peer) =
            self.socket.accept(cx).map_err(|stop| self.limit_wait(cx, Ready::READ, stop))?;
        let fd = cx.install(Body::Socket(accepted), flags)?;
        if let Some(settings) = cx.kernel.net.settings.get(&self.file).map(|it| it.inherited_by(accepted)) {
            let file = cx.descriptor(fd)?.file;
            cx.kernel.net.settings.insert(file, settings);
        }
        Ok((fd, peer))
    }

    pub fn connect(self, cx: &mut Call, name: &[u8]) -> Outcome<()> {
        let outcome = self.socket.connect(cx, name, self.nonblocking);
        outcome.map_err(|stop| match (self.limit_wait(cx, Ready::WRITE, stop), self.socket) {
            (Stop::Fail(Errno::EAGAIN), Socket::Inet(_)) => Errno::EINPROGRESS.into(),
            (stop, _) => stop,
        })
    }

    pub fn send(self, cx: &mut Call, buffer: &mut Buffer, envelope: Envelope, flags: Flags) -> Outcome {
        require(!flags.contains(Flags::FAST_OPEN), Errno::EOPNOTSUPP)?;
        if self.as_udp().is_some() {
            return self.send_as(cx, buffer, envelope, flags, &Requests::default());
        }
        let (mut sent, mut envelope) = (cx.progress.done, envelope);
        buffer.skip(sent as usize);
        let stop = loop {
            if sent > 0 {
                if self.has_error(cx.kernel) {
                    return Ok(sent);
                }
                envelope.files.clear();
            }
            let step = match flags.contains(Flags::OUT_OF_BAND) {
                true => self.socket.send_urgent(cx, buffer),
                false => self.socket.send(cx, buffer, &envelope),
            };
            match step {
                Ok(count) if buffer.remaining() == 0 => return Ok(sent + count as u64),
                Ok(count) => {
                    sent += count as u64;
                    cx.spend(count as u64);
                    // Not cut short: an edge-triggered program would take that for a full buffer.
                    if cx.is_turn_over() && !buffer.is_the_kernels() {
                        return cx.pause(sent);
                    }
                }
                Err(stop @ Stop::Block(_)) => {
                    cx.kernel.note_short_write(self.file);
                    break self.with(flags).limit_wait(cx, Ready::WRITE, stop);
                }
                Err(stop) => break stop,
            }
        };
        let is_broken = matches!(stop, Stop::Fail(Errno::EPIPE)) && self.socket.kind() == Kind::Stream;
        if is_broken && sent == 0 && !flags.contains(Flags::NO_SIGNAL) {
            cx.raise(Signal::SIGPIPE);
        }
        cx.stop_after(sent, stop)
    }

    pub fn receive(self, cx: &mut Call, buffer: &mut Buffer, flags: Flags) -> Outcome<Received> {
        let is_stream = self.socket.kind() == Kind::Stream;
        if flags.contains(Flags::ERROR_QUEUE) {
            return Ok(self.as_udp().ok_or(Errno::EAGAIN)?.receive_complaint(cx, buffer)?);
        }
        if flags.contains(Flags::OUT_OF_BAND) {
            let byte = self.socket.receive_urgent(cx, flags.contains(Flags::PEEK))?;
            let copied = buffer.put(&mut cx.guest(), &[byte])?;
            return Ok(Received { copied, length: 1, ..Received::default() });
        }
        let before = cx.progress.done as usize;
        if is_stream && before > 0 && self.socket.is_at_mark(cx.kernel) {
            return Ok(Received::default().after(before));
        }
        let is_long =
            is_stream && !flags.contains(Flags::PEEK) && buffer.remaining() > before + TURN as usize;
        if is_long && self.socket.queued(cx.kernel).0 > TURN as usize {
            return self.receive_in_turns(cx, buffer, flags);
        }
        // A peek at a unix stream is content with what there is.
        let may_want_more =
            is_stream && !(flags.contains(Flags::PEEK) && matches!(self.socket, Socket::Unix(_)));
        if may_want_more && flags.contains(Flags::WAIT_ALL) {
            return self.with(flags).receive_at_least(cx, buffer, flags, usize::MAX);
        }
        // `splice` takes no notice of the mark.
        if may_want_more && !self.with(flags).nonblocking && !buffer.is_the_kernels() {
            let least = options::low_water(cx.kernel, self);
            if least > before.max(1) {
                return self.receive_at_least(cx, buffer, flags, least);
            }
        }
        if is_stream && before > 0 {
            buffer.skip(before);
            let has_more = self.socket.queued(cx.kernel).0 > 0;
            let last = has_more.then(|| self.socket.receive(cx, buffer, flags).ok()).flatten();
            return Ok(last.unwrap_or_default().after(before));
        }
        let flags = if self.nonblocking { flags | Flags::DONT_WAIT } else { flags };
        let received = self.socket.receive(cx, buffer, flags);
        let received = received.map_err(|stop| self.with(flags).limit_wait(cx, Ready::READ, stop))?;
        // UDP has no end. After a shutdown, only a call that would have waited gets nothing.
        let is_nothing =
            !is_stream && matches!(self.socket, Socket::Inet(_)) && received.envelope.name.is_empty();
        require(!(is_nothing && self.with(flags).nonblocking), Errno::EAGAIN)?;
        Ok(received)
    }

    /// Takes a turn's worth of a stream that has more. To stop there would tell an edge-triggered program
    /// that nothing is left.
    fn receive_in_turns(self, cx: &mut Call, buffer: &mut Buffer, flags: Flags) -> Outcome<Received> {
        let before = cx.progress.done as usize;
        buffer.skip(before);
        buffer.shorten(TURN as usize);
        match self.socket.receive(cx, buffer, flags) {
            Ok(piece) if buffer.remaining() == 0 && piece.envelope.files.is_empty() => {
                cx.pause(buffer.done())
            }
            Err(stop) if before == 0 => Err(self.with(flags).limit_wait(cx, Ready::READ, stop)),
            last => Ok(last.unwrap_or_default().after(before)),
        }
    }

    /// Takes `least` bytes or fills the buffer, unless the stream ends, fails, times out or brings descriptors first.
    fn receive_at_least(
        self,
        cx: &mut Call,
        buffer: &mut Buffer,
        flags: Flags,
        least: usize,
    ) -> Outcome<Received> {
        let before = cx.progress.done as usize;
        buffer.skip(before);
        if before > 0 && self.has_only_error(cx.kernel) {
            return Ok(Received::default().after(before));
        }
        let is_ending = (*self.socket).readiness(cx.kernel).intersects(Ready::READ_HANG_UP | Ready::ERROR);
        let queued = self.socket.queued(cx.kernel).0;
        let received = match self.socket.receive(cx, buffer, flags) {
            Ok(received) => received,
            Err(Stop::Block(_)) => Received::default(),
            Err(_) if before > 0 => Received::default(),
            Err(stop) => return Err(stop),
        };
        let is_peek = flags.contains(Flags::PEEK);
        let has_more = !is_peek && self.socket.queued(cx.kernel).0 > 0;
        let is_stopped = match self.socket.is_at_mark(cx.kernel) {
            is_at_mark if !is_peek => is_at_mark,
            // A peek has not moved to the mark, and leaves a signal nothing to report.
            is_at_mark => {
                !is_at_mark && (*self.socket).readiness(cx.kernel).contains(Ready::PRIORITY)
                    || cx.is_interrupted()
            }
        };
        let was_cut_short = !received.envelope.files.is_empty()
            || has_more && received.copied < queued
            || is_stopped && received.copied > 0;
        let received = received.after(before);
        if buffer.remaining() == 0 || received.copied >= least || is_ending || was_cut_short {
            return Ok(received);
        }
        // Over the loopback, the read itself makes room for more, which comes at once.
        if has_more {
            return cx.pause(received.copied as u64);
        }
        match self.limit_wait(
            cx,
            Ready::READ,
            Stop::Block(self.socket.wait_for(Ready::READ | Ready::PRIORITY)),
        ) {
            Stop::Fail(_) if received.copied > 0 => Ok(received),
            stop => {
                cx.progress.done = if flags.contains(Flags::PEEK) { 0 } else { received.copied as u64 };
                Err(stop)
            }
        }
    }

    fn with(self, flags: Flags) -> OpenSocket {
        OpenSocket { nonblocking: self.nonblocking || flags.contains(Flags::DONT_WAIT), ..self }
    }

    /// Applies `O_NONBLOCK`, and `SO_RCVTIMEO` or `SO_SNDTIMEO`, to a transport's wish to wait.
    fn limit_wait(self, cx: &mut Call, way: Ready, stop: Stop) -> Stop {
        let Stop::Block(wait) = stop else { return stop };
        if self.nonblocking {
            return Errno::EAGAIN.into();
        }
        limit_by_timeout(cx, self.file, way, wait)
    }

    /// An error is given only once. So a call that has moved bytes, and must report those, leaves it for the next.
    fn has_error(self, kernel: &Kernel) -> bool {
        match self.socket {
            Socket::Inet(inet) => kernel.net.stack.has_error(inet.id),
            socket => (*socket).readiness(kernel).contains(Ready::ERROR),
        }
    }

    /// Whether receiving would take the error.
    pub fn has_only_error(self, kernel: &Kernel) -> bool {
        self.has_error(kernel) && (self.socket.kind() != Kind::Stream || self.socket.queued(kernel).0 == 0)
    }
}

/// Applies `SO_RCVTIMEO` or `SO_SNDTIMEO`, if the file is a socket that has it.
pub(crate) fn limit_by_timeout(cx: &mut Call, file: FileId, way: Ready, wait: Wait) -> Stop {
    match cx.timeout_of(file, way).map(|timeout| cx.deadline_after(timeout)) {
        None => Stop::Block(wait),
        Some(deadline) if deadline <= cx.now() => Errno::EAGAIN.into(),
        // signal(7): with a timeout, the call is never restarted.
        deadline => Stop::Block(wait.until(deadline).on_signal(OnSignal::Interrupt)),
    }
}

impl FileOps for Socket {
    fn name(&self, _: &Kernel, file: &OpenFile) -> Vec<u8> {
        format!("socket:[{}]", file.id.0).into_bytes()
    }

    fn read(&self, cx: &mut Call, file: &OpenFile, buffer: &mut Buffer, how: Transfer) -> Outcome {
        if buffer.remaining() == 0 {
            return Ok(0);
        }
        let open = OpenSocket { socket: *self, file: file.id, nonblocking: how.nonblocking };
        let received = open.receive(cx, buffer, Flags::empty())?;
        cx.release_files(received.envelope.files);
        Ok(received.copied as u64)
    }

    fn write(&self, cx: &mut Call, file: &OpenFile, buffer: &mut Buffer, how: Transfer) -> Outcome {
        let open = OpenSocket { socket: *self, file: file.id, nonblocking: how.nonblocking };
        open.send(cx, buffer, Envelope::default(), Flags::empty())
    }

    fn readiness(&self, kernel: &Kernel, _: &OpenFile, _: Tid) -> Ready {
        self.deref().readiness(kernel)
    }

    fn channel(&self, _: &Kernel, _: Tid) -> Option<Channel> {
        Some(self.changes())
    }

    fn stat(&self, kernel: &Kernel, file: &OpenFile) -> Stat {
        let permissions = if let Socket::Unix(unix) = self { unix.permissions(kernel) } else { 0o777 };
        Stat::anonymous(file.id.0, S_IFSOCK | permissions)
    }

    fn ioctl(&self, cx: &mut Call, file: &OpenFile, request: u32, argument: GuestAddr) -> Outcome {
        if let (Socket::Inet(inet), SIOCGSTAMP | SIOCGSTAMPNS | SIOCOUTQNSD) = (*self, request) {
            let answer = match request {
                SIOCGSTAMP => cx.dialect.encode(TimeVal::from(last_arrival(cx, inet))),
                SIOCGSTAMPNS => cx.dialect.encode(TimeSpec::from(last_arrival(cx, inet))),
                _ => (cx.kernel.net.stack.statistics(cx.now(), inet.id).bytes_unsent as i32)
                    .as_bytes()
                    .to_vec(),
            };
            cx.write_bytes(argument, &answer)?;
            return Ok(0);
        }
        let answer = match request {
            FIONREAD => self.queued(cx.kernel).0 as i32,
            TIOCOUTQ => self.queued(cx.kernel).1 as i32,
            FIOGETOWN | SIOCGPGRP => file.owner.target.number(),
            FIOSETOWN | SIOCSPGRP => {
                let target = Target::numbered(cx.read(argument.cast())?);
                cx.kernel.change_file(file.id, |file| file.owner.target = target);
                return Ok(0);
            }
            SIOCATMARK => self.is_at_mark(cx.kernel).into(),
            _ => return interfaces::ioctl(cx, request, argument),
        };
        cx.write(argument.cast(), &answer)?;
        Ok(0)
    }

    fn close(&self, cx: &mut Call, file: &OpenFile) {
        cx.kernel.net.settings.remove(&file.id);
        cx.kernel.net.take_corked(file.id);
        self.deref().close(cx);
    }
}
