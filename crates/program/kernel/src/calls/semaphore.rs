//! System V semaphores.

use abi::{Converter, Dialect, Errno, GuestAddr, TimeSpec, UserData, UserPtr};
use model::Sysctl;
use zerocopy::IntoBytes;

use super::calls;
use crate::call::{Call, Outcome, fail, require};
use crate::file::Ready;
use crate::system_v::semaphores::{
    FOR_INCREASE, FOR_ZERO, IS_DONE, LARGEST_VALUE, Obstacle, Operation, Semaphore, Set,
};
use crate::system_v::{Family, Found, INFO, IpcId, Permissions, READ, REMOVE, SET, STAT, WRITE};
use crate::wait::{Channel, OnSignal, Wait};

calls![semget, semop, semtimedop, semctl];

/// What a semaphore counts against the memory limit.
const MEMBER_FOOTPRINT: u64 = 192;

abi::user_struct! {
    struct Status {
        permissions: Permissions,
        operated: [u64; 2],
        changed: [u64; 2],
        size: [u64; 3],
    }
}

impl UserData for Status {
    fn convert(&mut self, with: &mut Converter) {
        let Self { permissions, operated: [operated, _], changed: [changed, _], size } = self;
        with.nested(permissions);
        if with.has(Dialect::OLDEST) {
            [operated, changed].into_iter().for_each(|time| with.word(time));
            with.gap(16);
            with.word(&mut size[0]);
        } else {
            [operated, changed].into_iter().for_each(|time| with.same(time));
            with.word(size);
        }
    }
}

fn semget(cx: &mut Call, key: i32, size: i32, flags: u32) -> Outcome {
    require((0..=cx.kernel.sysctl(Sysctl::LargestSemaphoreSet) as i32).contains(&size), Errno::EINVAL)?;
    let size = size as u16;
    if let Found::Existing(id) = cx.find_resource(Family::Semaphores, key, flags)? {
        require(size <= cx.kernel.system_v.semaphores.sets[id].size, Errno::EINVAL)?;
        return Ok(id.0 as u64);
    }
    require(size > 0, Errno::EINVAL)?;
    let total = cx.kernel.system_v.semaphores.members.len() as u64 + size as u64;
    require(total <= cx.kernel.sysctl(Sysctl::MostSemaphores), Errno::ENOSPC)?;
    cx.require_memory_for(u64::from(size) * MEMBER_FOOTPRINT, Errno::ENOMEM)?;
    let id = cx.create_resource(Family::Semaphores, key, flags)?;
    let semaphores = &mut cx.kernel.system_v.semaphores;
    semaphores.sets.insert(id, Set { size, operated: 0 });
    for member in 0..size {
        semaphores.members.insert((id, member), Semaphore::default());
    }
    Ok(id.0 as u64)
}

fn semop(cx: &mut Call, id: IpcId, operations: UserPtr<Operation>, count: usize) -> Outcome {
    semtimedop(cx, id, operations, count, GuestAddr(0).cast())
}

fn semtimedop(
    cx: &mut Call,
    id: IpcId,
    operations: UserPtr<Operation>,
    count: usize,
    timeout: UserPtr<TimeSpec>,
) -> Outcome {
    if cx.progress.note != IS_DONE {
        operate(cx, id, operations, count, timeout)?;
    }
    let (now, sets) = (cx.wall_time().as_secs(), &mut cx.kernel.system_v.semaphores.sets);
    if sets.get(&id).is_some_and(|set| set.operated != now) {
        sets[id].operated = now;
    }
    Ok(0)
}

fn operate(
    cx: &mut Call,
    id: IpcId,
    operations: UserPtr<Operation>,
    count: usize,
    timeout: UserPtr<TimeSpec>,
) -> Outcome<()> {
    let operations = match cx.kernel.system_v.semaphores.wanted.remove(&cx.tid) {
        Some(operations) => operations,
        None => {
            require(count > 0, Errno::EINVAL)?;
            require(count as u64 <= cx.kernel.sysctl(Sysctl::MostSemaphoreOperations), Errno::E2BIG)?;
            let operations = cx.read_array(operations, count)?;
            if let Some(timeout) = cx.read_timeout(timeout)? {
                cx.deadline_after(timeout);
            }
            operations
        }
    };
    let alters = operations.iter().any(|operation| operation.change != 0);
    let access = if alters { WRITE } else { READ };
    // The permission is checked only at the start.
    let channel = cx.resource(Family::Semaphores, id, if cx.progress.resumed { 0 } else { access })?.channel;
    if !cx.progress.resumed && cx.kernel.system_v.semaphores.adds_undo((id, cx.pid), &operations) {
        cx.require_memory(Errno::ENOMEM)?;
    }
    let semaphores = &mut cx.kernel.system_v.semaphores;
    let size = semaphores.sets[id].size;
    require(operations.iter().all(|operation| operation.member < size), Errno::EFBIG)?;
    match semaphores.try_out(id, &operations) {
        Ok(values) => {
            let changed = semaphores.carry_out((id, cx.pid), &operations, values);
            cx.kernel.announce_semaphores(id, changed);
            Ok(())
        }
        Err(Obstacle::Fails(errno)) => fail(errno),
        Err(Obstacle::Waits(member, events)) => {
            let deadline = cx.progress.deadline;
            require(deadline.is_none_or(|deadline| cx.now() < deadline), Errno::EAGAIN)?;
            cx.kernel.system_v.semaphores.wanted.insert(cx.tid, operations);
            let wait = Wait::default().or(channel, Ready::HANG_UP).or(Channel::SystemV(id, member), events);
            wait.until(deadline).on_signal(OnSignal::Interrupt).block()
        }
    }
}

fn semctl(cx: &mut Call, id: IpcId, member: i32, command: u32, argument: GuestAddr) -> Outcome {
    const STAT_AT: u32 = 18;
    const USAGE: u32 = 19;
    const STAT_ANY_AT: u32 = 20;
    match command {
        INFO | USAGE => {
            let semaphores = &cx.kernel.system_v.semaphores;
            let (sets, members) =
                if command == USAGE { (semaphores.sets.len(), semaphores.members.len()) } else { (0, 0) };
            // `struct seminfo`.
            let limit = |sysctl| cx.kernel.sysctl(sysctl) as usize;
            let info = [
                0,
                limit(Sysctl::MostSemaphoreSets),
                limit(Sysctl::MostSemaphores),
                0,
                limit(Sysctl::LargestSemaphoreSet),
                limit(Sysctl::MostSemaphoreOperations),
                0,
                sets,
                LARGEST_VALUE as usize,
                members,
            ];
            cx.write(argument.cast(), &info.map(|figure| figure as u32))?;
            Ok(cx.kernel.system_v.last_position(Family::Semaphores))
        }
        STAT_AT | STAT_ANY_AT => {
            let id = cx.kernel.system_v.at_position(Family::Semaphores, id)?;
            control_set(cx, id, member, STAT, argument).map(|_| id.0 as u64)
        }
        _ => control_set(cx, id, member, command, argument),
    }
}

fn control_set(cx: &mut Call, id: IpcId, member: i32, command: u32, argument: GuestAddr) -> Outcome {
    const GET_PID: u32 = 11;
    const GET_VALUE: u32 = 12;
    const GET_ALL: u32 = 13;
    const COUNT_FOR_INCREASE: u32 = 14;
    const COUNT_FOR_ZERO: u32 = 15;
    const SET_VALUE: u32 = 16;
    const SET_ALL: u32 = 17;
    let rights = match command {
        REMOVE | SET => 0,
        SET_VALUE | SET_ALL => WRITE,
        _ => READ,
    };
    let resource = cx.resource(Family::Semaphores, id, rights)?;
    let semaphores = &cx.kernel.system_v.semaphores;
    let set = semaphores.sets[id];
    let member = u16::try_from(member).ok().filter(|&member| member < set.size).ok_or(Errno::EINVAL);
    let waiting = |member, events: Ready| {
        cx.kernel.waits.waiters(Channel::SystemV(id, member), events.bits()).count() as u64
    };
    match command {
        GET_PID => return Ok(semaphores.members[(id, member?)].last_user.0 as u64),
        GET_VALUE => return Ok(semaphores.members[(id, member?)].value.into()),
        COUNT_FOR_INCREASE => return Ok(waiting(member?, FOR_INCREASE)),
        COUNT_FOR_ZERO => return Ok(waiting(member?, FOR_ZERO)),
        GET_ALL => {
            let values: Vec<u16> =
                (0..set.size).map(|member| semaphores.members[(id, member)].value).collect();
            cx.write_bytes(argument, values.as_bytes())?;
        }
        SET_VALUE => {
            set_values(cx, id, member?, &[u16::try_from(argument.0 as i32).map_err(|_| Errno::ERANGE)?])?
        }
        SET_ALL => {
            let values = cx.read_array(argument.cast(), set.size.into())?;
            set_values(cx, id, 0, &values)?;
        }
        STAT => {
            let (operated, changed, size) =
                ([set.operated, 0], [resource.changed, 0], [set.size.into(), 0, 0]);
            cx.write(
                argument.cast(),
                &Status { permissions: resource.permissions, operated, changed, size },
            )?;
        }
        SET => cx.set_permissions(Family::Semaphores, id, argument.cast())?,
        REMOVE => {
            cx.remove_resource(Family::Semaphores, id)?;
            let semaphores = &mut cx.kernel.system_v.semaphores;
            semaphores.cancel_undo(id, 0..set.size);
            semaphores.members.remove_range((id, 0)..(id, set.size));
            semaphores.sets.remove(&id);
        }
        _ => return fail(Errno::EINVAL),
    }
    Ok(0)
}

fn set_values(cx: &mut Call, id: IpcId, first: u16, values: &[u16]) -> Result<(), Errno> {
    require(values.iter().all(|&value| i32::from(value) <= LARGEST_VALUE), Errno::ERANGE)?;
    let members = first..first + values.len() as u16;
    let semaphores = &mut cx.kernel.system_v.semaphores;
    semaphores.cancel_undo(id, members.clone());
    for (member, &value) in members.clone().zip(values) {
        semaphores.members[(id, member)] = Semaphore { value, last_user: cx.pid };
    }
    cx.kernel.announce_semaphores(id, members);
    Ok(())
}
