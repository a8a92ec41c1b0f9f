//! Waiting for any of several descriptors: poll, select and epoll.

use std::time::Duration;

use abi::{Errno, GuestAddr, SigSet, TimeSpec, TimeVal, UserData, UserPtr};
use linux_raw_sys::general::*;
use state::Moment;
use zerocopy::IntoBytes;

use super::calls;
use crate::call::Stop;
use crate::call::{Call, Outcome, fail, require};
use crate::epoll::{Epoll, Event};
use crate::file::{Body, Fd, OpenFlags, Ready};
use crate::turn::{TURN, cost};
use crate::wait::Channel;
use crate::wait::{OnSignal, Wait};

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

    /// The last argument of `pselect6`.
    struct MaskArgument {
        mask: GuestAddr,
        size: u64,
    }
}

abi::on_i386! {
    Polled;
    Event;
    MaskArgument { word(mask, size) };
}

/// One look over some descriptors, which gathers what to wait for in case none is ready.
struct Survey {
    table: crate::file::TableId,
    wait: Wait,
    deadline: Option<Moment>,
    /// Not once time is up, or something is ready.
    may_wait: bool,
}

impl Survey {
    fn new(cx: &mut Call, timeout: Option<Duration>) -> Survey {
        let deadline = timeout.map(|timeout| cx.deadline_after(timeout));
        Survey {
            table: cx.thread().files,
            wait: Wait::default(),
            deadline,
            may_wait: deadline.is_none_or(|deadline| cx.now() < deadline),
        }
    }

    fn ask(&mut self, cx: &Call, fd: Fd, wanted: Ready) -> Result<Ready, Errno> {
        let file = cx.kernel.files.descriptors.get(self.table, fd).map(|it| &cx.kernel.files.open[it.file]);
        let file = file.filter(|file| !file.flags.contains(OpenFlags::PATH)).ok_or(Errno::EBADF)?;
        let ready = file.body.readiness(cx.kernel, file, cx.tid);
        self.may_wait &= !ready.intersects(wanted);
        if self.may_wait
            && let Some(channel) = file.body.channel(cx.kernel, cx.tid)
        {
            self.wait.add(channel, wanted);
        }
        Ok(ready)
    }

    /// Returns `count`, unless it is zero and there is time left to wait, or a signal to take.
    fn conclude(self, cx: &Call, count: usize) -> Outcome {
        if count > 0 || self.deadline.is_some_and(|deadline| deadline <= cx.now()) && !cx.has_signal() {
            return Ok(count as u64);
        }
        self.wait.until(self.deadline).on_signal(OnSignal::Interrupt).block()
    }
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
    require(u64::from(count) <= cx.limit(RLIMIT_NOFILE), Errno::EINVAL)?;
    let (mut survey, count) = (Survey::new(cx, timeout), count as usize);
    if count <= POLLS_IN_A_TURN {
        let found = poll_piece(cx, &mut survey, list, count)?;
        return survey.conclude(cx, found);
    }
    // The call's progress is the entries that this pass has looked at, and its note those that were ready.
    let start = cx.progress.done as usize;
    if start == 0 {
        cx.kernel.waits.watch_everything(cx.tid);
    }
    survey.may_wait = false;
    let end = count.min(start + POLLS_IN_A_TURN);
    cx.progress.note += poll_piece(cx, &mut survey, list.at(start, cx.dialect), end - start)? as u64;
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

/// Returns how many are ready.
fn poll_piece(
    cx: &mut Call,
    survey: &mut Survey,
    list: UserPtr<Polled>,
    count: usize,
) -> Result<usize, Errno> {
    let mut entries = cx.read_array(list, count)?;
    let mut changed = false;
    for entry in &mut entries {
        let wanted = Ready::from_bits_retain(entry.wanted.into()) | Ready::ERROR | Ready::HANG_UP;
        let found = match entry.fd {
            ..0 => Ready::empty(),
            fd => survey.ask(cx, Fd(fd), wanted).map_or(Ready::INVALID, |ready| ready & wanted),
        };
        changed |= std::mem::replace(&mut entry.found, found.bits() as u16) != entry.found;
    }
    if changed {
        cx.write_bytes(list.addr, entries.as_bytes())?;
    }
    Ok(entries.iter().filter(|entry| entry.found != 0).count())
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

fn select_sets(cx: &mut Call, count: i32, sets: [UserPtr<u64>; 3], timeout: Option<Duration>) -> Outcome {
    let meanings =
        [Ready::READ | Ready::HANG_UP | Ready::ERROR, Ready::WRITE | Ready::ERROR, Ready::PRIORITY];
    // Programs pass their descriptor limit with far shorter sets, and rely on Linux reading only as
    // far as its table has grown.
    let table_size = cx.highest_descriptor().map_or(0, |fd| fd.0 as usize + 1).max(64).next_power_of_two();
    let count = usize::try_from(count).map_err(|_| Errno::EINVAL)?.min(table_size.max(1024));
    let mut survey = Survey::new(cx, timeout);
    let (mut answers, bytes) = (Vec::new(), count.div_ceil(8).next_multiple_of(cx.dialect.word_size()));
    for (set, meaning) in sets.into_iter().zip(meanings).filter(|(set, _)| !set.is_null()) {
        let mut words = vec![0u64; count.div_ceil(64)];
        cx.guest().read(set.addr, &mut words.as_mut_bytes()[..bytes])?;
        for (index, word) in words.iter_mut().enumerate() {
            let asked = std::mem::take(word);
            for bit in (0..64.min(count - index * 64)).filter(|bit| asked >> bit & 1 == 1) {
                let ready = survey.ask(cx, Fd((index * 64 + bit) as i32), meaning)?;
                *word |= u64::from(ready.intersects(meaning)) << bit;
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
        0 => Survey { wait: Wait::on(epoll.changes()), ..Survey::new(cx, timeout) }.conclude(cx, 0),
        count => Ok(count as u64),
    }
}
