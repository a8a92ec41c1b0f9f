//! Reading clocks, and sleeping.

use std::time::Duration;

use abi::{Converter, Dialect, Errno, TimeSpec, TimeVal, UserData, UserPtr};
use linux_raw_sys::general::{CLOCK_MONOTONIC, CLOCK_REALTIME, TIMER_ABSTIME};
use state::Moment;

use super::calls;
use crate::Synchronization;
use crate::call::{Call, Outcome, fail, require};
use crate::clock::Clock;
use crate::wait::{OnSignal, Wait};

calls![
    clock_gettime, clock_getres, gettimeofday, time, nanosleep, clock_nanosleep,
    clock_settime: "never permitted",
    settimeofday: "never permitted",
    adjtimex: "only reads: the state and errors of the present host's clock",
    clock_adjtime: "as adjtimex",
];

fn clock_gettime(cx: &mut Call, clock: i32, to: UserPtr<TimeSpec>) -> Outcome {
    let reading = cx.read_clock(cx.clock(clock)?);
    cx.write(to, &reading.into())?;
    Ok(0)
}

fn clock_getres(cx: &mut Call, clock: i32, to: UserPtr<TimeSpec>) -> Outcome {
    cx.clock(clock)?;
    cx.write_unless_null(to, &Duration::from_nanos(1).into())?;
    Ok(0)
}

fn gettimeofday(cx: &mut Call, to: UserPtr<TimeVal>, zone: UserPtr<[i32; 2]>) -> Outcome {
    cx.write_unless_null(to, &cx.wall_time().into())?;
    cx.write_unless_null(zone, &[0, 0])?;
    Ok(0)
}

fn time(cx: &mut Call, to: UserPtr<usize>) -> Outcome {
    let seconds = cx.wall_time().as_secs();
    cx.write_unless_null(to, &(seconds as usize))?;
    Ok(seconds)
}

fn clock_settime(cx: &mut Call, clock: i32, time: UserPtr<TimeSpec>) -> Outcome {
    cx.read(time)?.to_duration()?;
    require(clock == CLOCK_REALTIME as i32 || cx.clock(clock)?.is_cpu(), Errno::EINVAL)?;
    settimeofday(cx)
}

fn settimeofday(_: &mut Call) -> Outcome {
    fail(Errno::EPERM)
}

abi::user_struct! {
    /// `struct timex`. Its `int`s are padded to eight bytes.
    struct Adjustment {
        modes: [u32; 2],
        offset_and_frequency: [i64; 2],
        greatest_and_likely_error: [u64; 2],
        status: u64,
        loop_parameters: [u64; 3],
        time: TimeVal,
        tick_micros: u64,
        pulse_statistics: [u64; 14],
    }
}

impl UserData for Adjustment {
    fn convert(&mut self, with: &mut Converter) {
        if with.has(Dialect::SHORT_TIMES) {
            with.word(self);
            with.gap(24);
        } else {
            with.same(self);
        }
    }
}

fn adjtimex(cx: &mut Call, at: UserPtr<Adjustment>) -> Outcome {
    const READ_PENDING_OFFSET: u32 = 0xa001;
    /// Our report has microseconds, whatever the host's has.
    const STA_NANO: u32 = 0x2000;
    /// Linux's time constant, precision, and greatest error of frequency.
    const LOOP_PARAMETERS: [u64; 3] = [2, 1, 500 << 16];
    let modes = cx.read(at)?.modes;
    require(matches!(modes[0], 0 | READ_PENDING_OFFSET), Errno::EPERM)?;
    let Synchronization { state, status, greatest_error, likely_error } = cx.host.synchronization();
    let report = Adjustment {
        modes,
        greatest_and_likely_error: [greatest_error, likely_error]
            .map(|it| it.as_micros().min(i32::MAX as u128) as u64),
        status: (status & !STA_NANO).into(),
        loop_parameters: LOOP_PARAMETERS,
        time: cx.wall_time().into(),
        tick_micros: 10_000,
        ..Adjustment::default()
    };
    cx.write(at, &report)?;
    Ok(state.into())
}

fn clock_adjtime(cx: &mut Call, clock: i32, at: UserPtr<Adjustment>) -> Outcome {
    cx.clock(clock)?;
    require(clock == CLOCK_REALTIME as i32, Errno::EOPNOTSUPP)?;
    adjtimex(cx, at)
}

fn nanosleep(cx: &mut Call, span: UserPtr<TimeSpec>, remaining: UserPtr<TimeSpec>) -> Outcome {
    clock_nanosleep(cx, CLOCK_MONOTONIC as i32, 0, span, remaining)
}

fn clock_nanosleep(
    cx: &mut Call,
    clock: i32,
    flags: u32,
    time: UserPtr<TimeSpec>,
    remaining: UserPtr<TimeSpec>,
) -> Outcome {
    let (clock, is_absolute) = (cx.clock(clock)?, flags & TIMER_ABSTIME != 0);
    require(clock != Clock::Thread(cx.tid), Errno::EINVAL)?;
    // clock_settime(2): a step of the wall clock doesn't shorten a span.
    let clock = if clock == Clock::Wall && !is_absolute { Clock::Monotonic } else { clock };
    // The call's note is the reading that it waits for, in nanoseconds.
    if !cx.progress.resumed {
        let from = if is_absolute { Duration::ZERO } else { cx.read_clock(clock) };
        cx.progress.note = (Moment(0) + from + cx.read(time)?.to_duration()?).0;
    }
    let left = Duration::from_nanos(cx.progress.note).saturating_sub(cx.read_clock(clock));
    if left.is_zero() {
        return Ok(0);
    }
    if !is_absolute && cx.is_interrupted() {
        cx.write_unless_null(remaining, &left.into())?;
    }
    let span = clock.soonest(left, cx.host.machine().cpus);
    Wait::default().until(Some(cx.now() + span)).on_signal(OnSignal::Interrupt).block()
}
