//! Sending and receiving on sockets, with names, flags and control messages.

use abi::{Errno, GuestAddr, IoVec, TimeSpec, UserPtr};
use state::Moment;

use super::socket::{LONGEST_NAME, read_name, write_name};
use super::{Argument, calls};
use crate::call::{Call, Outcome, Stop, require};
use crate::file::{Buffer, Fd};
use crate::net::control::{self, Delivery};
use crate::net::{Envelope, Flags, Received};

calls![
    sendto: "urgent data only over TCP", sendmsg: "as sendto", sendmmsg: "as sendto",
    recvfrom,
    recvmsg: "no error queue",
    recvmmsg: "no error queue",
];

/// `UIO_MAXIOV`, which also limits a batch.
const MAX_PIECES: u32 = 1024;
/// Like `net.core.optmem_max`.
const LONGEST_CONTROL: usize = 128 << 10;

/// The clock stands still during an attempt, but on Linux receiving a message takes at least this long.
const MESSAGE_TIME: std::time::Duration = std::time::Duration::from_nanos(100);

abi::user_struct! {
    /// `struct msghdr`.
    struct Header {
        name: GuestAddr,
        name_len: i32,
        padding: u32,
        pieces: GuestAddr,
        piece_count: u64,
        control: GuestAddr,
        control_len: usize,
        flags: u32,
        more_padding: u32,
    }

    /// `struct mmsghdr`.
    struct BatchEntry {
        header: Header,
        transferred: u32,
        padding: u32,
    }
}

abi::on_i386! {
    Header { word(name), same(name_len), word(pieces, piece_count, control, control_len), same(flags) };
    BatchEntry { nested(header), same(transferred) };
}

impl Argument for Flags {
    const FORM: super::trace::Form = super::trace::Form::Hex;

    fn from_register(value: u64) -> Flags {
        Flags::from_bits_truncate(value as u32)
    }
}

fn read_header(cx: &mut Call, from: UserPtr<Header>) -> Result<(Header, Buffer), Errno> {
    let header = cx.once(|cx| cx.read(from))?;
    require(header.name.is_null() || header.name_len >= 0, Errno::EINVAL)?;
    require(header.piece_count <= MAX_PIECES.into(), Errno::EMSGSIZE)?;
    Ok((header, Buffer::vectored(cx, header.pieces.cast::<IoVec>(), header.piece_count)?))
}

fn sendto(
    cx: &mut Call,
    fd: Fd,
    from: GuestAddr,
    len: u64,
    flags: Flags,
    name: GuestAddr,
    name_len: u32,
) -> Outcome {
    let socket = cx.socket(fd)?;
    let name = read_name(cx, name, if name.is_null() { 0 } else { name_len })?;
    socket.send(cx, &mut Buffer::user(from, len), Envelope { name, ..Envelope::default() }, flags)
}

fn sendmsg(cx: &mut Call, fd: Fd, message: UserPtr<Header>, flags: Flags) -> Outcome {
    let socket = cx.socket(fd)?;
    let (header, mut buffer) = read_header(cx, message)?;
    let name_len = if header.name.is_null() { 0 } else { LONGEST_NAME.min(header.name_len as u32) };
    let mut envelope = Envelope { name: read_name(cx, header.name, name_len)?, ..Envelope::default() };
    require(header.control_len <= LONGEST_CONTROL, Errno::ENOBUFS)?;
    let control = cx.once(|cx| cx.read_array(header.control.cast(), header.control_len))?;
    let requests = control::parse(cx, &control, &mut envelope)?;
    cx.keeping(&requests.passed, |cx| socket.send_as(cx, &mut buffer, envelope, flags, &requests))
}

/// With `MSG_TRUNC`, a datagram's whole length, but not that of a queued error.
fn reported_length(received: &Received, flags: Flags) -> u64 {
    let wants_whole = flags.contains(Flags::TRUNCATED) && !flags.contains(Flags::ERROR_QUEUE);
    (if wants_whole { received.length } else { received.copied }) as u64
}

fn recvfrom(
    cx: &mut Call,
    fd: Fd,
    to: GuestAddr,
    len: u64,
    flags: Flags,
    name: GuestAddr,
    name_len: UserPtr<i32>,
) -> Outcome {
    let received = cx.socket(fd)?.receive(cx, &mut Buffer::user(to, len), flags)?;
    let length = reported_length(&received, flags);
    cx.release_files(received.envelope.files);
    if !name.is_null() {
        write_name(cx, name, name_len, &received.envelope.name)?;
    }
    Ok(length)
}

fn recvmsg(cx: &mut Call, fd: Fd, message: UserPtr<Header>, flags: Flags) -> Outcome {
    let socket = cx.socket(fd)?;
    let (header, mut buffer) = read_header(cx, message)?;
    let received = socket.receive(cx, &mut buffer, flags)?;
    let (length, sender) = (reported_length(&received, flags), received.envelope.name.clone());
    let room = if header.control.is_null() { 0 } else { header.control_len };
    let is_truncated = received.length > received.copied;
    let control = Delivery::new(cx, socket, received, room, flags);

    let mut report = flags & (Flags::CLOSE_ON_EXEC | Flags::OUT_OF_BAND | Flags::ERROR_QUEUE);
    report.set(Flags::TRUNCATED, is_truncated);
    report.set(Flags::CONTROL_TRUNCATED, control.truncated);
    cx.write_bytes(header.control, &control.bytes)?;
    let present = if cx.progress.resumed { cx.read(message)? } else { header };
    cx.write(message, &Header { control_len: control.bytes.len(), flags: report.bits(), ..present })?;
    if !header.name.is_null() {
        write_name(cx, header.name, (message.addr + cx.dialect.word_size() as u64).cast(), &sender)?;
    }
    Ok(length)
}

fn sendmmsg(cx: &mut Call, fd: Fd, batch: UserPtr<BatchEntry>, count: u32, flags: Flags) -> Outcome {
    cx.socket(fd)?;
    each_message(cx, batch, count, |cx, message| {
        let sent = sendmsg(cx, fd, message, flags)?;
        // A stream that took only part of a message must not get the next.
        Ok((sent, sent == read_header(cx, message)?.1.remaining() as u64))
    })
}

fn recvmmsg(
    cx: &mut Call,
    fd: Fd,
    batch: UserPtr<BatchEntry>,
    count: u32,
    flags: Flags,
    time: UserPtr<TimeSpec>,
) -> Outcome {
    let socket = cx.socket(fd)?;
    // The call's own deadline is each message's, so the batch's is kept among its arguments.
    let mut kept = [0; 8];
    let deadline = match !time.is_null() && cx.recall(time.addr, &mut kept) {
        true => Some(Moment(u64::from_le_bytes(kept))),
        false => cx.read_timeout(time)?.map(|timeout| cx.now() + timeout),
    };
    let received = each_message(cx, batch, count, |cx, message| {
        require(cx.progress.note == 0 || !socket.has_only_error(cx.kernel), Errno::EAGAIN)?;
        let has_enough = flags.contains(Flags::WAIT_FOR_ONE) && cx.progress.note > 0;
        let length = recvmsg(cx, fd, message, if has_enough { flags | Flags::DONT_WAIT } else { flags })?;
        // recvmmsg(2): the timeout is only looked at after a message.
        Ok((length, deadline.is_none_or(|deadline| cx.now() + MESSAGE_TIME < deadline)))
    });
    if let Some(deadline) = deadline.filter(|_| !cx.recall(time.addr, &mut kept)) {
        cx.remember(time.addr, &deadline.0.to_le_bytes());
    }
    let received = received?;
    deadline.map_or(Ok(()), |deadline| cx.write(time, &(deadline - (cx.now() + MESSAGE_TIME)).into()))?;
    Ok(received)
}

/// Works through a batch, counting the finished messages in the call's note. `transfer` gives the
/// length of one, and whether to go on.
fn each_message(
    cx: &mut Call,
    batch: UserPtr<BatchEntry>,
    count: u32,
    transfer: impl Fn(&mut Call, UserPtr<Header>) -> Outcome<(u64, bool)>,
) -> Outcome {
    while cx.progress.note < count.min(MAX_PIECES).into() {
        if cx.is_turn_over() {
            return cx.pause(0);
        }
        let entry = batch.at(cx.progress.note as usize, cx.dialect).addr;
        let (length, go_on) = match transfer(cx, entry.cast()) {
            Ok(finished) => finished,
            Err(Stop::Pause) => return Err(Stop::Pause),
            Err(stop @ Stop::Block(_)) if !cx.is_interrupted() => return Err(stop),
            Err(_) if cx.progress.done > 0 => (cx.progress.done, false),
            Err(_) if cx.progress.note > 0 => break,
            Err(stop) => return Err(stop),
        };
        cx.write((entry + cx.dialect.size_of::<Header>() as u64).cast(), &(length as u32))?;
        cx.spend(length + crate::turn::cost::TRANSFER);
        cx.forget_arguments();
        cx.kernel.forget_terms(cx.tid);
        cx.progress.note += 1;
        (cx.progress.done, cx.progress.deadline) = (0, None);
        if !go_on {
            break;
        }
    }
    Ok(cx.progress.note)
}
