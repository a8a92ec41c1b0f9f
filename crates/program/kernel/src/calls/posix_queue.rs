//! Calls on POSIX message queues.

use abi::{Errno, GuestAddr, Signal, TimeSpec, UserPtr};
use linux_raw_sys::general::{RLIMIT_MSGQUEUE, SIGEV_NONE, SIGEV_SIGNAL, SIGEV_THREAD};
use model::Sysctl;

use super::calls;
use super::timer::Event;
use crate::call::{Call, Outcome, fail, require};
use crate::clock::Clock;
use crate::file::{Body, Fd, OpenFile, OpenFlags, Ready};
use crate::fs::{Access, Identity, NAME_MAX};
use crate::posix_queue::{Notice, PRIORITIES, Queue, QueueId};
use crate::task::CapabilitySet;
use crate::wait::{Channel, Wait};

calls![mq_open, mq_unlink, mq_timedsend, mq_timedreceive, mq_notify, mq_getsetattr];

/// What a message counts for beyond its text.
const MESSAGE_OVERHEAD: u64 = 96;

abi::user_struct! {
    struct Attributes {
        flags: u64,
        capacity: u64,
        longest_message: u64,
        count: u64,
        reserved: [u64; 4],
    }
}

abi::on_i386! {
    Attributes { long(flags, capacity, longest_message, count, reserved) };
}

fn read_name(cx: &mut Call, from: GuestAddr) -> Result<Vec<u8>, Errno> {
    let name = cx.read_string(from, NAME_MAX + 1)?;
    require(!name.is_empty(), Errno::ENOENT)?;
    require(!name.contains(&b'/'), Errno::EACCES)?;
    Ok(name)
}

fn mq_open(
    cx: &mut Call,
    name: GuestAddr,
    flags: OpenFlags,
    mode: u32,
    attributes: UserPtr<Attributes>,
) -> Outcome {
    let name = read_name(cx, name)?;
    require(!flags.contains(OpenFlags::WRITE_ONLY | OpenFlags::READ_WRITE), Errno::EINVAL)?;
    cx.free_descriptor(Fd(0))?;
    let id = match cx.kernel.posix_queues.named(&name) {
        Some(_) if flags.contains(OpenFlags::CREATE | OpenFlags::EXCLUSIVE) => return fail(Errno::EEXIST),
        Some(id) => {
            let mut access = Access::empty();
            access.set(Access::READ, flags.readable());
            access.set(Access::WRITE, flags.writable());
            Identity::effective(cx).check(cx, &cx.kernel.posix_queues.all[id].stat(id), access)?;
            id
        }
        None if flags.contains(OpenFlags::CREATE) => {
            let attributes = cx.read_unless_null(attributes)?.unwrap_or_else(|| usual_attributes(cx));
            create(cx, name, mode, attributes)?
        }
        None => return fail(Errno::ENOENT),
    };
    cx.kernel.posix_queues.all[id].open_files += 1;
    let kept = OpenFlags::WRITE_ONLY | OpenFlags::READ_WRITE | OpenFlags::NONBLOCK;
    Ok(cx.install(Body::PosixQueue(id), flags & kept | OpenFlags::CLOSE_ON_EXEC)?.into())
}

fn usual_attributes(cx: &Call) -> Attributes {
    let lesser = |usual, most| cx.kernel.sysctl(usual).min(cx.kernel.sysctl(most));
    Attributes {
        capacity: lesser(Sysctl::UsualPosixCapacity, Sysctl::LargestPosixCapacity),
        longest_message: lesser(Sysctl::UsualPosixMessage, Sysctl::LongestPosixMessage),
        ..Attributes::default()
    }
}

fn create(cx: &mut Call, name: Vec<u8>, mode: u32, wanted: Attributes) -> Result<QueueId, Errno> {
    let Attributes { capacity, longest_message, .. } = wanted;
    let is_privileged = cx.credentials().has(CapabilitySet::SYS_RESOURCE);
    let [most, longest] = match is_privileged {
        true => [1 << 16, 16 << 20],
        false => [Sysctl::LargestPosixCapacity, Sysctl::LongestPosixMessage].map(|it| cx.kernel.sysctl(it)),
    };
    require((1..=most).contains(&capacity) && (1..=longest).contains(&longest_message), Errno::EINVAL)?;
    require(
        cx.kernel.posix_queues.all.len() < cx.kernel.sysctl(Sysctl::MostPosixQueues) as usize,
        Errno::ENOSPC,
    )?;

    let Identity { uid, gid, .. } = Identity::effective(cx);
    let permissions = mode & 0o777 & !cx.umask();
    let queue = Queue {
        name: Some(name),
        uid,
        gid,
        permissions,
        capacity,
        longest_message,
        count: 0,
        open_files: 0,
        listener: None,
    };
    let all = || cx.kernel.posix_queues.all.values().chain([&queue]);
    let when_full = |queue: &Queue| queue.capacity * (queue.longest_message + MESSAGE_OVERHEAD);
    require(
        all().filter(|queue| queue.uid == uid).map(when_full).sum::<u64>() <= cx.limit(RLIMIT_MSGQUEUE),
        Errno::EMFILE,
    )?;
    cx.check_buffer_budget(all().map(when_full).sum::<u64>() as usize).map_err(|_| Errno::ENOMEM)?;

    let id = QueueId(cx.kernel.fresh_id());
    cx.kernel.posix_queues.all.insert(id, queue);
    Ok(id)
}

fn mq_unlink(cx: &mut Call, name: GuestAddr) -> Outcome {
    let name = read_name(cx, name)?;
    let id = cx.kernel.posix_queues.named(&name).ok_or(Errno::ENOENT)?;
    require(Identity::effective(cx).acts_as_owner(&cx.kernel.posix_queues.all[id].stat(id)), Errno::EACCES)?;
    cx.kernel.posix_queues.all[id].name = None;
    cx.kernel.posix_queues.free_if_unused(id);
    Ok(0)
}

fn queue_of(cx: &Call, fd: Fd) -> Result<(QueueId, OpenFile), Errno> {
    let file = cx.file(fd)?;
    if let Body::PosixQueue(id) = file.body { Ok((id, file)) } else { Err(Errno::EBADF) }
}

fn mq_timedsend(
    cx: &mut Call,
    fd: Fd,
    from: UserPtr<u8>,
    len: usize,
    priority: u32,
    until: UserPtr<TimeSpec>,
) -> Outcome {
    require(priority < PRIORITIES, Errno::EINVAL)?;
    let (id, file) = queue_of(cx, fd)?;
    let Queue { capacity, longest_message, count, .. } = cx.kernel.posix_queues.all[id];
    require(file.flags.writable(), Errno::EBADF)?;
    require(len as u64 <= longest_message, Errno::EMSGSIZE)?;
    let text = cx.once(|cx| cx.read_array(from, len))?;
    if count == capacity {
        return block(cx, &file, Wait::default().or(id.changes(), Ready::WRITE), until);
    }
    id.push(cx, priority, text);
    Ok(0)
}

fn mq_timedreceive(
    cx: &mut Call,
    fd: Fd,
    to: GuestAddr,
    room: u64,
    priority_to: UserPtr<u32>,
    until: UserPtr<TimeSpec>,
) -> Outcome {
    let (id, file) = queue_of(cx, fd)?;
    require(file.flags.readable(), Errno::EBADF)?;
    require(room >= cx.kernel.posix_queues.all[id].longest_message, Errno::EMSGSIZE)?;
    let Some((priority, text)) =
        cx.kernel.posix_queues.first(id).map(|(priority, text)| (priority, text.to_vec()))
    else {
        return block(cx, &file, Wait::on(Channel::Receiving(id)).or(id.changes(), Ready::READ), until);
    };
    cx.write_bytes(to, &text)?;
    cx.write_unless_null(priority_to, &priority)?;
    id.drop_first(cx.kernel);
    Ok(text.len() as u64)
}

fn block(cx: &mut Call, file: &OpenFile, wait: Wait, until: UserPtr<TimeSpec>) -> Outcome {
    require(!file.is_nonblocking(), Errno::EAGAIN)?;
    let until = cx.once(|cx| cx.read_unless_null(until))?.map(TimeSpec::to_duration).transpose()?;
    let deadline = until.map(|reading| cx.moment_at(Clock::Wall, reading));
    require(deadline.is_none_or(|deadline| cx.now() < deadline), Errno::ETIMEDOUT)?;
    wait.until(deadline).block()
}

fn mq_notify(cx: &mut Call, fd: Fd, event: UserPtr<Event>) -> Outcome {
    let (id, _) = queue_of(cx, fd)?;
    let Some(event) = cx.read_unless_null(event)? else {
        id.stop_listening(cx);
        return Ok(0);
    };
    let notice = match event.notify {
        SIGEV_NONE => Notice::Nothing,
        SIGEV_SIGNAL if event.signal == 0 => Notice::Nothing,
        SIGEV_SIGNAL => Notice::Signal(Signal::new(event.signal)?, event.value),
        SIGEV_THREAD => {
            Notice::Cookie(cx.socket(Fd(event.signal))?.file, cx.read(GuestAddr(event.value).cast())?)
        }
        _ => return fail(Errno::EINVAL),
    };
    id.listen(cx, notice)?;
    Ok(0)
}

fn mq_getsetattr(cx: &mut Call, fd: Fd, new: UserPtr<Attributes>, old: UserPtr<Attributes>) -> Outcome {
    let (id, file) = queue_of(cx, fd)?;
    let Queue { capacity, longest_message, count, .. } = cx.kernel.posix_queues.all[id];
    if let Some(Attributes { flags, .. }) = cx.read_unless_null(new)? {
        require(flags & !u64::from(OpenFlags::NONBLOCK.bits()) == 0, Errno::EINVAL)?;
        cx.kernel.change_file(file.id, |file| file.flags.set(OpenFlags::NONBLOCK, flags != 0));
    }
    let flags = (file.flags & OpenFlags::NONBLOCK).bits().into();
    cx.write_unless_null(
        old,
        &Attributes { flags, capacity, longest_message, count, ..Attributes::default() },
    )?;
    Ok(0)
}
