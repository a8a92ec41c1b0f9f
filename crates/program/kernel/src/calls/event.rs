//! Making and setting eventfds, timerfds and signalfds.

use abi::{Errno, SigSet, TimeSpec, UserPtr};
use linux_raw_sys::general::*;

use super::calls;
use crate::call::{Call, Outcome, fail, require};
use crate::event::{CounterFile, SignalFile, TimerFile, TimerSetting};
use crate::file::{Body, Fd, OpenFlags};

calls![
    eventfd, eventfd2, signalfd, signalfd4, timerfd_create, timerfd_gettime,
    timerfd_settime: "TFD_TIMER_CANCEL_ON_SET never cancels",
];

abi::user_struct! {
    /// `struct itimerspec`.
    struct TimerSpec {
        interval: TimeSpec,
        value: TimeSpec,
    }
}

abi::on_i386! {
    TimerSpec { nested(interval, value) };
}

impl From<TimerSetting> for TimerSpec {
    fn from(setting: TimerSetting) -> TimerSpec {
        TimerSpec { interval: setting.interval.into(), value: setting.value.into() }
    }
}

fn eventfd(cx: &mut Call, count: u32) -> Outcome {
    eventfd2(cx, count, 0)
}

fn eventfd2(cx: &mut Call, count: u32, flags: u32) -> Outcome {
    let open_flags = OpenFlags::for_anonymous_file(flags & !EFD_SEMAPHORE)?;
    let counter = CounterFile::create(cx.kernel, count.into(), flags & EFD_SEMAPHORE != 0);
    Ok(cx.install(Body::Counter(counter), open_flags)?.into())
}

fn signalfd(cx: &mut Call, fd: Fd, mask: UserPtr<SigSet>, size: usize) -> Outcome {
    signalfd4(cx, fd, mask, size, 0)
}

fn signalfd4(cx: &mut Call, fd: Fd, mask: UserPtr<SigSet>, size: usize, flags: u32) -> Outcome {
    require(size == size_of::<SigSet>(), Errno::EINVAL)?;
    let mask = cx.read(mask)?;
    let flags = OpenFlags::for_anonymous_file(flags)?;
    if fd == Fd(-1) {
        let signals = SignalFile::create(cx.kernel);
        signals.set_mask(cx, mask);
        return Ok(cx.install(Body::Signals(signals), flags)?.into());
    }
    let Body::Signals(signals) = cx.file(fd)?.body else { return fail(Errno::EINVAL) };
    signals.set_mask(cx, mask);
    Ok(fd.into())
}

fn timerfd_create(cx: &mut Call, clock: u32, flags: u32) -> Outcome {
    let flags = OpenFlags::for_anonymous_file(flags)?;
    let on_wall_clock = match clock {
        CLOCK_REALTIME | CLOCK_REALTIME_ALARM => true,
        CLOCK_MONOTONIC | CLOCK_BOOTTIME | CLOCK_BOOTTIME_ALARM => false,
        _ => return fail(Errno::EINVAL),
    };
    let timer = TimerFile::create(cx.kernel, on_wall_clock);
    Ok(cx.install(Body::Timer(timer), flags)?.into())
}

fn timerfd_settime(
    cx: &mut Call,
    fd: Fd,
    flags: u32,
    new: UserPtr<TimerSpec>,
    old: UserPtr<TimerSpec>,
) -> Outcome {
    let new = cx.read(new)?;
    require(flags & !(TFD_TIMER_ABSTIME | TFD_TIMER_CANCEL_ON_SET) == 0, Errno::EINVAL)?;
    let new = TimerSetting { value: new.value.to_duration()?, interval: new.interval.to_duration()? };
    let timer = timer(cx, fd)?;
    let before = timer.setting(cx);
    timer.set(cx, new, flags & TFD_TIMER_ABSTIME != 0);
    cx.write_unless_null(old, &before.into())?;
    Ok(0)
}

fn timerfd_gettime(cx: &mut Call, fd: Fd, to: UserPtr<TimerSpec>) -> Outcome {
    cx.write(to, &timer(cx, fd)?.setting(cx).into())?;
    Ok(0)
}

fn timer(cx: &Call, fd: Fd) -> Result<TimerFile, Errno> {
    let Body::Timer(timer) = cx.file(fd)?.body else { return Err(Errno::EINVAL) };
    Ok(timer)
}
