//! Timers that send signals.

use std::time::Duration;

use abi::{Errno, Signal, TimeSpec, TimeVal, UserPtr};
use linux_raw_sys::general::*;

use super::calls;
use crate::Tid;
use crate::call::{Call, Outcome, fail, require};
use crate::clock::Clock;
use crate::signal::{ANY_THREAD, Expiry, Setting, Timer};

calls![
    alarm,
    setitimer,
    getitimer,
    timer_create,
    timer_settime,
    timer_gettime,
    timer_getoverrun,
    timer_delete
];

const MAX_TIMERS: usize = 65536;

/// The interval, then the time to the next expiration.
type IntervalSpec = [TimeSpec; 2];
type IntervalVal = [TimeVal; 2];

abi::user_struct! {
    /// The start of `sigevent`.
    pub(super) struct Event {
        pub value: u64,
        pub signal: i32,
        pub notify: u32,
        thread: i32,
        padding: u32,
    }
}

abi::on_i386! {
    Event { word(value), same(signal, notify, thread) };
}

impl Setting {
    fn new(interval: Duration, remaining: Duration) -> Setting {
        Setting { interval, remaining: (!remaining.is_zero()).then_some(remaining) }
    }

    fn export<T: From<Duration>>(self) -> [T; 2] {
        [self.interval.into(), self.remaining.unwrap_or_default().into()]
    }
}

/// The id of one of the three timers that every process has, made when first named.
fn interval_timer(cx: &mut Call, which: u32) -> Result<i32, Errno> {
    let (clock, signal) = match which {
        ITIMER_REAL => (Clock::Monotonic, Signal::SIGALRM),
        ITIMER_VIRTUAL => (Clock::Process(cx.pid), Signal::SIGVTALRM),
        ITIMER_PROF => (Clock::Process(cx.pid), Signal::SIGPROF),
        _ => return Err(Errno::EINVAL),
    };
    let id = -1 - which as i32;
    if !cx.kernel.signals.timers.contains_key(&(cx.pid, id)) {
        let expiry = Expiry { signal, thread: ANY_THREAD, value: 0 };
        cx.kernel.signals.timers.insert((cx.pid, id), Timer::new(clock, Some(expiry)));
    }
    Ok(id)
}

fn setting(cx: &mut Call, id: i32) -> Result<Setting, Errno> {
    let clock = cx.kernel.signals.timers.get(&(cx.pid, id)).ok_or(Errno::EINVAL)?.clock;
    cx.kernel.update_clock(cx.host, clock);
    cx.kernel.timer_setting(cx.pid, id, cx.now()).ok_or(Errno::EINVAL)
}

fn replace(cx: &mut Call, id: i32, new: Setting) -> Result<Setting, Errno> {
    let old = setting(cx, id)?;
    cx.kernel.set_timer(cx.pid, id, new, cx.host.now());
    Ok(old)
}

fn alarm(cx: &mut Call, seconds: u32) -> Outcome {
    let id = interval_timer(cx, ITIMER_REAL)?;
    let old = replace(cx, id, Setting::new(Duration::ZERO, Duration::from_secs(seconds.into())))?;
    Ok(old.remaining.map_or(0, |left| left.saturating_add(Duration::from_millis(500)).as_secs().max(1)))
}

fn setitimer(cx: &mut Call, which: u32, new: UserPtr<IntervalVal>, old: UserPtr<IntervalVal>) -> Outcome {
    let [interval, remaining] = cx.read_unless_null(new)?.unwrap_or_default().map(TimeVal::to_duration);
    let id = interval_timer(cx, which)?;
    let before = replace(cx, id, Setting::new(interval?, remaining?))?;
    cx.write_unless_null(old, &before.export())?;
    Ok(0)
}

fn getitimer(cx: &mut Call, which: u32, to: UserPtr<IntervalVal>) -> Outcome {
    let id = interval_timer(cx, which)?;
    let setting = setting(cx, id)?;
    cx.write(to, &setting.export())?;
    Ok(0)
}

fn timer_create(cx: &mut Call, clock: i32, event: UserPtr<Event>, to: UserPtr<i32>) -> Outcome {
    let clock = cx.clock(clock)?;
    let timers = &cx.kernel.signals.timers;
    require(timers.len() < MAX_TIMERS, Errno::EAGAIN)?;
    cx.require_memory(Errno::EAGAIN)?;
    let id = cx.kernel.fresh_timer_id(cx.pid).ok_or(Errno::EAGAIN)?;

    let usual = Event { value: id as u64, signal: SIGALRM as i32, notify: SIGEV_SIGNAL, ..Event::default() };
    let event = cx.read_unless_null(event)?.unwrap_or(usual);
    let is_sibling =
        cx.kernel.tasks.threads.get(&Tid(event.thread)).is_some_and(|thread| thread.pid == cx.pid);
    let thread = match event.notify {
        SIGEV_NONE => None,
        SIGEV_SIGNAL | SIGEV_THREAD => Some(ANY_THREAD),
        SIGEV_THREAD_ID if is_sibling => Some(Tid(event.thread)),
        _ => return fail(Errno::EINVAL),
    };
    let expiry = thread
        .map(|thread| Signal::new(event.signal).map(|signal| Expiry { signal, thread, value: event.value }));
    let timer = Timer::new(clock, expiry.transpose()?);
    cx.write(to, &id)?;
    cx.kernel.signals.timers.insert((cx.pid, id), timer);
    Ok(0)
}

fn created(cx: &Call, id: i32) -> Result<Timer, Errno> {
    cx.kernel.signals.timers.get(&(cx.pid, id)).copied().filter(|_| id >= 0).ok_or(Errno::EINVAL)
}

fn timer_settime(
    cx: &mut Call,
    id: i32,
    flags: u32,
    new: UserPtr<IntervalSpec>,
    old: UserPtr<IntervalSpec>,
) -> Outcome {
    let clock = created(cx, id)?.clock;
    let [interval, remaining] = cx.read_unless_null(new)?.ok_or(Errno::EINVAL)?.map(TimeSpec::to_duration);
    let mut new = Setting::new(interval?, remaining?);
    let mut late = None;
    if let Some(due) = new.remaining.filter(|_| flags & TIMER_ABSTIME != 0) {
        let reading = cx.read_clock(clock);
        (new.remaining, late) = (Some(due.saturating_sub(reading)), reading.checked_sub(due));
    }
    let before = replace(cx, id, new)?;
    if let Some(late) = late {
        cx.kernel.expire_timer_as_of(cx.pid, id, late, cx.host.now(), cx.host.machine().cpus);
    }
    if clock == Clock::Wall && flags & TIMER_ABSTIME != 0 {
        cx.kernel.signals.times_of_day.insert((cx.pid, id), ());
    } else {
        cx.kernel.signals.times_of_day.remove(&(cx.pid, id));
    }
    cx.write_unless_null(old, &before.export())?;
    Ok(0)
}

fn timer_gettime(cx: &mut Call, id: i32, to: UserPtr<IntervalSpec>) -> Outcome {
    created(cx, id)?;
    let setting = setting(cx, id)?;
    cx.write(to, &setting.export())?;
    Ok(0)
}

fn timer_getoverrun(cx: &mut Call, id: i32) -> Outcome {
    Ok(created(cx, id)?.overrun.into())
}

fn timer_delete(cx: &mut Call, id: i32) -> Outcome {
    created(cx, id)?;
    cx.kernel.delete_timers(cx.pid, id..=id);
    Ok(0)
}
