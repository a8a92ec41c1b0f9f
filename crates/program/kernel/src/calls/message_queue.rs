//! System V message queues.

use abi::{Converter, Dialect, Errno, GuestAddr, UserData, UserPtr};
use model::Sysctl;

use super::calls;
use crate::call::{Call, Outcome, fail, require};
use crate::file::Ready;
use crate::system_v::messages::{COPY, EXCEPT, Message, Queue};
use crate::system_v::{Family, Found, INFO, IpcId, NO_WAIT, Permissions, READ, REMOVE, SET, STAT, WRITE};
use crate::task::CapabilitySet;
use crate::wait::{Channel, OnSignal, Wait};

calls![msgget, msgsnd, msgrcv, msgctl];

/// What a message takes of the host's memory, besides its text.
const MESSAGE_OVERHEAD: u64 = 64;

abi::user_struct! {
    struct Status {
        permissions: Permissions,
        sent: u64,
        received: u64,
        changed: u64,
        bytes: u64,
        count: u64,
        capacity: u64,
        sender: i32,
        receiver: i32,
        unused: [u64; 2],
    }
}

impl UserData for Status {
    fn convert(&mut self, with: &mut Converter) {
        let Self { permissions, sent, received, changed, bytes, count, capacity, sender, receiver, unused } =
            self;
        with.nested(permissions);
        if !with.has(Dialect::OLDEST) {
            [sent, received, changed].into_iter().for_each(|time| with.same(time));
            [bytes, count, capacity].into_iter().for_each(|figure| with.word(figure));
            [sender, receiver].into_iter().for_each(|pid| with.same(pid));
            return with.word(unused);
        }
        with.word(unused);
        let mut small = [*bytes, *count, *capacity].map(|figure| figure.try_into().unwrap_or(u16::MAX));
        [sent, received, changed, bytes, &mut *capacity].into_iter().for_each(|figure| with.word(figure));
        with.same(&mut small);
        [sender, receiver].into_iter().for_each(|pid| with.short(pid));
        // The capacity is there twice, and programs set the short one.
        if small[2] != 0 {
            *capacity = small[2].into();
        }
    }
}

fn msgget(cx: &mut Call, key: i32, flags: u32) -> Outcome {
    if let Found::Existing(id) = cx.find_resource(Family::Messages, key, flags)? {
        return Ok(id.0 as u64);
    }
    let id = cx.create_resource(Family::Messages, key, flags)?;
    let capacity = cx.kernel.sysctl(Sysctl::QueueCapacity);
    cx.kernel.system_v.messages.queues.insert(id, Queue { capacity, ..Queue::default() });
    Ok(id.0 as u64)
}

fn msgsnd(cx: &mut Call, id: IpcId, from: UserPtr<isize>, len: usize, flags: u32) -> Outcome {
    let kind = cx.once(|cx| cx.read(from))? as i64;
    require(len as u64 <= cx.kernel.sysctl(Sysctl::LongestMessage) && kind > 0, Errno::EINVAL)?;
    let text = cx.once(|cx| cx.read_array(from.at(1, cx.dialect).addr.cast(), len))?;
    let channel = cx.resource(Family::Messages, id, WRITE)?.channel;
    let queue = cx.kernel.system_v.messages.queues[id];
    let (bytes, count) = (queue.bytes + len as u64, queue.count + 1);
    if !queue.has_room_for(len as u64) {
        return wait(Wait::default().or(channel, Ready::WRITE), flags, Errno::EAGAIN);
    }
    if bytes.max(count) > Sysctl::QueueCapacity.initial() {
        let loads = cx
            .kernel
            .system_v
            .messages
            .queues
            .values()
            .map(|queue| queue.bytes + queue.count * MESSAGE_OVERHEAD);
        cx.check_buffer_budget(loads.sum::<u64>() as usize).map_err(|_| Errno::ENOMEM)?;
    }
    cx.require_memory(Errno::ENOMEM)?;
    let serial = cx.kernel.fresh_id();
    cx.kernel.system_v.messages.waiting.insert((id, serial), Message { kind, text });
    cx.kernel.system_v.messages.queues[id] =
        Queue { bytes, count, last_send: (cx.wall_time().as_secs(), cx.pid), ..queue };
    cx.kernel.notify(channel, Ready::READ);
    Ok(0)
}

fn msgrcv(cx: &mut Call, id: IpcId, to: UserPtr<isize>, room: i64, wanted: i64, flags: u32) -> Outcome {
    const TRUNCATE: u32 = 0o10000;
    require(flags & COPY == 0 || flags & (NO_WAIT | EXCEPT) == NO_WAIT, Errno::EINVAL)?;
    let room = usize::try_from(room).map_err(|_| Errno::EINVAL)?;
    let channel = cx.resource(Family::Messages, id, READ)?.channel;
    let found = cx.kernel.system_v.messages.find(id, wanted, flags);
    let Some((&key, Message { kind, text })) = found.map(|(key, message)| (key, message.clone())) else {
        let rendezvous = Wait::default().or(channel, Ready::READ).or(Channel::SystemV(id, 0), Ready::READ);
        return wait(rendezvous, flags, Errno::ENOMSG);
    };
    require(text.len() <= room || flags & TRUNCATE != 0, Errno::E2BIG)?;
    let len = text.len().min(room);
    cx.write(to, &(kind as isize))?;
    cx.write_bytes(to.at(1, cx.dialect).addr, &text[..len])?;

    if flags & COPY != 0 {
        return Ok(len as u64);
    }
    cx.kernel.system_v.messages.waiting.remove(&key);
    let last_receive = (cx.wall_time().as_secs(), cx.pid);
    let queue = &mut cx.kernel.system_v.messages.queues[id];
    *queue = Queue { bytes: queue.bytes - text.len() as u64, count: queue.count - 1, last_receive, ..*queue };
    cx.kernel.notify(channel, Ready::WRITE);
    Ok(len as u64)
}

fn wait(wait: Wait, flags: u32, if_impatient: Errno) -> Outcome {
    require(flags & NO_WAIT == 0, if_impatient)?;
    wait.on_signal(OnSignal::Interrupt).block()
}

fn msgctl(cx: &mut Call, id: IpcId, command: u32, status: GuestAddr) -> Outcome {
    const STAT_AT: u32 = 11;
    const USAGE: u32 = 12;
    const STAT_ANY_AT: u32 = 13;
    match command {
        INFO | USAGE => {
            let queues = &cx.kernel.system_v.messages.queues;
            let [pool, map, total] = match command {
                INFO => [0; 3],
                _ => [
                    queues.len() as u64,
                    queues.values().map(|it| it.count).sum(),
                    queues.values().map(|it| it.bytes).sum(),
                ],
            };
            let [longest, capacity, most] =
                [Sysctl::LongestMessage, Sysctl::QueueCapacity, Sysctl::MostQueues]
                    .map(|it| cx.kernel.sysctl(it));
            // `struct msginfo`.
            let info = [pool, map, longest, capacity, most, 0, total, 0];
            cx.write(status.cast(), &info.map(|figure| figure as u32))?;
            return Ok(cx.kernel.system_v.last_position(Family::Messages));
        }
        STAT_AT | STAT_ANY_AT => {
            let id = cx.kernel.system_v.at_position(Family::Messages, id)?;
            return msgctl(cx, id, STAT, status).map(|_| id.0 as u64);
        }
        SET => {
            let (capacity, channel) =
                (cx.read(status.cast::<Status>())?.capacity, cx.resource(Family::Messages, id, 0)?.channel);
            require(
                capacity <= cx.kernel.sysctl(Sysctl::QueueCapacity)
                    || cx.credentials().has(CapabilitySet::SYS_RESOURCE),
                Errno::EPERM,
            )?;
            cx.set_permissions(Family::Messages, id, status.cast())?;
            cx.kernel.system_v.messages.queues[id].capacity = capacity;
            cx.kernel.notify(channel, Ready::WRITE);
        }
        REMOVE => {
            cx.remove_resource(Family::Messages, id)?;
            cx.kernel.system_v.messages.queues.remove(&id);
            cx.kernel.system_v.messages.waiting.remove_range((id, 0)..=(id, u64::MAX));
        }
        STAT => {
            let resource = cx.resource(Family::Messages, id, READ)?;
            let Queue { capacity, bytes, count, last_send, last_receive } =
                cx.kernel.system_v.messages.queues[id];
            let report = Status {
                permissions: resource.permissions,
                sent: last_send.0,
                received: last_receive.0,
                changed: resource.changed,
                bytes,
                count,
                capacity,
                sender: last_send.1.0,
                receiver: last_receive.1.0,
                unused: [0; 2],
            };
            cx.write(status.cast(), &report)?;
        }
        _ => return fail(Errno::EINVAL),
    }
    Ok(0)
}
