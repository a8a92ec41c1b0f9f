//! Waiting for any of several descriptors: poll, select and epoll.

use std::time::Duration;

use abi::{Errno, GuestAddr, SigSet, TimeSpec, TimeVal, UserData, UserPtr};
use linux_raw_sys::general::*;
use syscalls::x86_64::Sysno;
use zerocopy::IntoBytes;

use super::calls;
use super::survey::Survey;
use crate::call::Stop;
use crate::call::{Call, Outcome, fail, require};
use crate::epoll::{Epoll, Event};
use crate::file::{Body, Fd, OpenFlags, Ready};
use crate::turn::{TURN, cost};
use crate::wait::{Channel, Wait};
use crate::{Host, Kernel, Tid};

calls![
    poll, ppoll, select, pselect6, epoll_create, epoll_create1, epoll_wait, epoll_pwait, epoll_pwait2,
    epoll_ctl: "EPOLLEXCLUSIVE wakes every epoll",
];

const POLLS_IN_A_TURN: usize = (TURN / cost::POLL) as usize;

abi::user_struct! {
    /// `struct pollfd`.
    struct Polled {
        fd: i32,
        wanted: u16,
        found: u16,
    }

    /// The last argument of `pselect6` and `io_pgetevents`.
    pub(super) struct MaskArgument {
        pub mask: GuestAddr,
        pub size: u64,
    }
}

abi::on_i386! {
    Polled;
    Event;
    MaskArgument { word(mask, size) };
}

/// A negative timeout never ends.
fn from_millis(timeout: i32) -> Option<Duration> {
    u64::try_from(timeout).ok().map(Duration::from_millis)
}

/// Tells the program how much of its timeout is left, if the call ends here. As on Linux, that may fail.
fn leave_time<T: From<Duration> + UserData>(cx: &mut Call, to: UserPtr<T>, outcome: Outcome) -> Outcome {
    let ends = outcome.is_ok() || cx.is_interrupted() && !matches!(outcome, Err(Stop::Pause));
    if let Some(deadline) = cx.progress.deadline.filter(|_| ends) {
        let _ = cx.write(to, &T::from(deadline - cx.now()));
    }
    outcome
}

fn poll(cx: &mut Call, list: UserPtr<Polled>, count: u32, timeout: i32) -> Outcome {
    poll_list(cx, list, count, from_millis(timeout))
}

fn ppoll(
    cx: &mut Call,
    list: UserPtr<Polled>,
    count: u32,
    time: UserPtr<TimeSpec>,
    mask: UserPtr<SigSet>,
    mask_size: u64,
) -> Outcome {
    let timeout = cx.read_timeout(time)?;
    cx.mask_signals_for_call(mask, mask_size)?;
    let outcome = poll_list(cx, list, count, timeout);
    leave_time(cx, time, outcome)
}

fn poll_list(cx: &mut Call, list: UserPtr<Polled>, count: u32, timeout: Option<Duration>) -> Outcome {
    require(cx.progress.resumed || u64::from(count) <= cx.limit(RLIMIT_NOFILE), Errno::EINVAL)?;
    let (mut survey, count) = (Survey::new(cx, timeout), count as usize);
    if count <= POLLS_IN_A_TURN {
        return poll_in_one_turn(cx, survey, list, count);
    }
    // The call's progress is the entries that this pass has looked at, and its note those that were ready.
    let start = cx.progress.done as usize;
    if start == 0 {
        cx.kernel.waits.watch_everything(cx.tid);
    }
    survey.may_wait = false;
    let end = count.min(start + POLLS_IN_A_TURN);
    let piece = list.at(start, cx.dialect);
    let present = cx.read_array(piece, end - start)?;
    let mut entries = present.clone();
    cx.progress.note += look_at(cx, &mut survey, &mut entries) as u64;
    answer(cx, piece, &present, &entries)?;
    if end < count {
        return cx.pause(end as u64);
    }
    cx.progress.done = 0;
    survey.wait = Wait::on(Channel::Everything);
    match survey.conclude(cx, cx.progress.note as usize) {
        Err(Stop::Block(_)) if !cx.kernel.waits.saw_nothing(cx.tid) && !cx.is_interrupted() => cx.pause(0),
        outcome => outcome,
    }
}

/// Sets what each entry has found. Returns how many are ready.
fn look_at(cx: &mut Call, survey: &mut Survey, entries: &mut [Polled]) -> usize {
    for entry in entries.iter_mut() {
        let wanted = Ready::from_bits_retain(entry.wanted.into()) | Ready::ERROR | Ready::HANG_UP;
        let found = match entry.fd {
            ..0 => Ready::empty(),
            fd => survey.ask(cx, Fd(fd), wanted).map_or(Ready::INVALID, |ready| ready & wanted),
        };
        entry.found = found.bits() as u16;
    }
    entries.iter().filter(|entry| entry.found != 0).count()
}

/// Writes nothing but answers, and only those that differ from what is there. Other threads may change the rest.
fn answer(cx: &mut Call, list: UserPtr<Polled>, present: &[Polled], entries: &[Polled]) -> Result<(), Errno> {
    let mut changed = (0..entries.len()).filter(|&index| present[index].found != entries[index].found);
    changed.try_for_each(|index| {
        let to = list.at(index, cx.dialect).addr + std::mem::offset_of!(Polled, found) as u64;
        cx.write_bytes(to, entries[index].found.as_bytes())
    })
}

fn poll_in_one_turn(cx: &mut Call, mut survey: Survey, list: UserPtr<Polled>, count: usize) -> Outcome {
    let mut entries = vec![Polled::default(); count];
    let is_recalled = cx.recall(list.addr, entries.as_mut_bytes());
    let present = (!is_recalled).then(|| cx.read_array(list, count)).transpose()?;
    present.iter().for_each(|present| entries.copy_from_slice(present));
    let found = look_at(cx, &mut survey, &mut entries);
    let outcome = survey.conclude(cx, found);
    if outcome.is_ok() || cx.is_interrupted() {
        let present = present.map_or_else(|| cx.read_array(list, count), Ok)?;
        answer(cx, list, &present, &entries)?;
    } else if !is_recalled {
        // It has none of the last call's answers by now, and so is likely to be as that call left it.
        cx.remember(list.addr, entries.as_bytes());
    }
    outcome
}

/// Whether a thread has an unfinished `poll` or `select` that was given this descriptor.
pub(crate) fn is_polling(kernel: &mut Kernel, host: &mut dyn Host, tid: Tid, fd: Fd) -> bool {
    let (registers, progress) = (*kernel.registers(tid), kernel.waits.progress_of(tid).unwrap_or_default());
    let mut cx = Call { progress, dialect: registers.dialect(), ..Call::new(kernel, host, tid) };
    let [first, second, third, fourth, ..] = registers.call_arguments();
    match Sysno::new(registers.call_number() as usize) {
        Some(Sysno::poll | Sysno::ppoll) if second as u32 as usize <= POLLS_IN_A_TURN => {
            let entries =
                cx.once(|cx| cx.read_array(GuestAddr(first).cast::<Polled>(), second as u32 as usize));
            entries.is_ok_and(|entries| entries.iter().any(|entry| entry.fd == fd.0))
        }
        Some(Sysno::select | Sysno::pselect6) => {
            let (count, fd) = (selected_count(&mut cx, first as i32).unwrap_or(0), fd.0 as usize);
            let mut sets = [second, third, fourth].map(GuestAddr).into_iter().filter(|set| !set.is_null());
            fd < count
                && sets.any(|set| {
                    read_set(&mut cx, set, count).is_ok_and(|words| words[fd / 64] >> (fd % 64) & 1 == 1)
                })
        }
        _ => false,
    }
}

fn select(
    cx: &mut Call,
    count: i32,
    readable: UserPtr<u64>,
    writable: UserPtr<u64>,
    exceptional: UserPtr<u64>,
    time: UserPtr<TimeVal>,
) -> Outcome {
    // Only select takes a million microseconds or more.
    let carry = |TimeVal { seconds, micros }| TimeVal {
        seconds: seconds.saturating_add(micros / 1_000_000),
        micros: micros % 1_000_000,
    };
    let timeout = cx.read_unless_null(time)?.map(|time| carry(time).to_duration()).transpose()?;
    let outcome = select_sets(cx, count, [readable, writable, exceptional], timeout);
    leave_time(cx, time, outcome)
}

fn pselect6(
    cx: &mut Call,
    count: i32,
    readable: UserPtr<u64>,
    writable: UserPtr<u64>,
    exceptional: UserPtr<u64>,
    time: UserPtr<TimeSpec>,
    mask: UserPtr<MaskArgument>,
) -> Outcome {
    let MaskArgument { mask, size } = cx.read_unless_null(mask)?.unwrap_or_default();
    let timeout = cx.read_timeout(time)?;
    cx.mask_signals_for_call(mask.cast(), size)?;
    let outcome = select_sets(cx, count, [readable, writable, exceptional], timeout);
    leave_time(cx, time, outcome)
}

/// How many descriptors the sets have. The call's note is one more than that.
fn selected_count(cx: &mut Call, count: i32) -> Result<usize, Errno> {
    if cx.progress.note == 0 {
        // Programs pass their descriptor limit with far shorter sets, and rely on Linux reading only as
        // far as its table has grown.
        let table_size = cx.highest_descriptor().map_or(0, |fd| u64::from(fd) + 1).next_power_of_two();
        cx.progress.note = 1 + u64::try_from(count).map_err(|_| Errno::EINVAL)?.min(table_size.max(1024));
    }
    Ok(cx.progress.note as usize - 1)
}

fn bytes_of_set(cx: &Call, count: usize) -> usize {
    count.div_ceil(8).next_multiple_of(cx.dialect.word_size())
}

fn read_set(cx: &mut Call, from: GuestAddr, count: usize) -> Result<Vec<u64>, Errno> {
    let (mut words, bytes) = (vec![0u64; count.div_ceil(64)], bytes_of_set(cx, count));
    cx.once(|cx| cx.read_bytes(from, &mut words.as_mut_bytes()[..bytes]))?;
    Ok(words)
}

fn select_sets(cx: &mut Call, count: i32, sets: [UserPtr<u64>; 3], timeout: Option<Duration>) -> Outcome {
    let meanings =
        [Ready::READ | Ready::HANG_UP | Ready::ERROR, Ready::WRITE | Ready::ERROR, Ready::PRIORITY];
    let count = selected_count(cx, count)?;
    let mut survey = Survey::new(cx, timeout);
    let (mut answers, bytes) = (Vec::new(), bytes_of_set(cx, count));
    for (set, meaning) in sets.into_iter().zip(meanings).filter(|(set, _)| !set.is_null()) {
        let mut words = read_set(cx, set.addr, count)?;
        for (index, word) in words.iter_mut().enumerate() {
            let asked = std::mem::take(word);
            for bit in (0..64.min(count - index * 64)).filter(|bit| asked >> bit & 1 == 1) {
                let ready = survey.ask(cx, Fd((index * 64 + bit) as i32), meaning);
                // One that has been closed during the call counts as ready.
                require(ready.is_some() || cx.progress.resumed, Errno::EBADF)?;
                *word |= u64::from(ready.is_none_or(|ready| ready.intersects(meaning))) << bit;
            }
        }
        answers.push((set, words));
    }
    let found = answers.iter().flat_map(|(_, words)| words).map(|word| word.count_ones() as usize).sum();
    let found = survey.conclude(cx, found)?;
    answers.iter().try_for_each(|(set, words)| cx.write_bytes(set.addr, &words.as_bytes()[..bytes]))?;
    Ok(found)
}

fn epoll_create(cx: &mut Call, size: i32) -> Outcome {
    require(size > 0, Errno::EINVAL)?;
    epoll_create1(cx, OpenFlags::empty())
}

fn epoll_create1(cx: &mut Call, flags: OpenFlags) -> Outcome {
    require(OpenFlags::CLOSE_ON_EXEC.contains(flags), Errno::EINVAL)?;
    let epoll = Epoll(cx.kernel.fresh_id());
    Ok(cx.install(Body::Epoll(epoll), flags | OpenFlags::READ_WRITE)?.into())
}

fn epoll_ctl(cx: &mut Call, epoll: Fd, operation: u32, fd: Fd, event: UserPtr<Event>) -> Outcome {
    const EXCLUSIVE_ALLOWS: u32 =
        EPOLLIN | EPOLLOUT | EPOLLERR | EPOLLHUP | EPOLLWAKEUP | EPOLLET | EPOLLEXCLUSIVE;
    let event = if operation == EPOLL_CTL_DEL { Event { events: 0, data: 0 } } else { cx.read(event)? };
    let (epoll, file) = (cx.file(epoll)?, cx.file(fd)?);
    let channel = file.body.channel(cx.kernel, cx.tid).ok_or(Errno::EPERM)?;
    require(epoll.id != file.id, Errno::EINVAL)?;
    let Body::Epoll(epoll) = epoll.body else { return fail(Errno::EINVAL) };
    if event.events & EPOLLEXCLUSIVE != 0 {
        let is_plain = event.events & !EXCLUSIVE_ALLOWS == 0 && !matches!(file.body, Body::Epoll(_));
        require(operation == EPOLL_CTL_ADD && is_plain, Errno::EINVAL)?;
    }
    match operation {
        EPOLL_CTL_ADD => epoll.add(cx, &file, fd, channel, event)?,
        EPOLL_CTL_MOD => epoll.modify(cx, &file, fd, event)?,
        EPOLL_CTL_DEL => epoll.delete(cx.kernel, &file, fd)?,
        _ => return fail(Errno::EINVAL),
    }
    Ok(0)
}

fn epoll_wait(cx: &mut Call, epoll: Fd, to: UserPtr<Event>, most: i32, timeout: i32) -> Outcome {
    await_events(cx, epoll, to, most, from_millis(timeout))
}

fn epoll_pwait(
    cx: &mut Call,
    epoll: Fd,
    to: UserPtr<Event>,
    most: i32,
    timeout: i32,
    mask: UserPtr<SigSet>,
    mask_size: u64,
) -> Outcome {
    cx.mask_signals_for_call(mask, mask_size)?;
    epoll_wait(cx, epoll, to, most, timeout)
}

fn epoll_pwait2(
    cx: &mut Call,
    epoll: Fd,
    to: UserPtr<Event>,
    most: i32,
    time: UserPtr<TimeSpec>,
    mask: UserPtr<SigSet>,
    mask_size: u64,
) -> Outcome {
    let timeout = cx.read_timeout(time)?;
    cx.mask_signals_for_call(mask, mask_size)?;
    await_events(cx, epoll, to, most, timeout)
}

fn await_events(
    cx: &mut Call,
    epoll: Fd,
    to: UserPtr<Event>,
    most: i32,
    timeout: Option<Duration>,
) -> Outcome {
    let file = cx.file(epoll)?;
    require((1..=i32::MAX / size_of::<Event>() as i32).contains(&most), Errno::EINVAL)?;
    let Body::Epoll(epoll) = file.body else { return fail(Errno::EINVAL) };
    match epoll.report(cx, to, most as usize)? {
        0 if cx.is_turn_over() => {
            timeout.inspect(|&timeout| _ = cx.deadline_after(timeout));
            cx.pause(0)
        }
        // Unlike `poll` and `select`, it then looks for no signal.
        0 if timeout == Some(Duration::ZERO) => Ok(0),
        0 => {
            let mut survey = Survey::new(cx, timeout);
            survey.wait = Wait::on(epoll.changes());
            survey.conclude(cx, 0)
        }
        count => Ok(count as u64),
    }
}
