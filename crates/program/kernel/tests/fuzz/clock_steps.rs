//! After a restore that steps the wall clock, deadlines that are times of day follow it, and spans don't.

use std::time::Duration;

use kernel::{Kernel, Next};
use state::{Kind, MemoryRecords, Saved};
use syscalls::x86_64::Sysno;

use crate::caller::{Caller, SCRATCH};

const HOUR: Duration = Duration::from_secs(3600);
const REALTIME: u64 = 0;
const ABSOLUTE: u64 = 1;
const TIMED_OUT: i64 = -110;
const ALARM: u64 = 1 << 13;

/// Each makes what it needs for a call that waits for the `timespec` at an address, and gives that call.
type Wait = fn(&mut Caller, u64, u64) -> (Sysno, Vec<u64>);

fn sleep(_: &mut Caller, flags: u64, time: u64) -> (Sysno, Vec<u64>) {
    (Sysno::clock_nanosleep, vec![REALTIME, flags, time])
}

fn futex(caller: &mut Caller, flags: u64, time: u64) -> (Sysno, Vec<u64>) {
    const WAIT_BITSET_BY_WALL_CLOCK: u64 = 9 | 256;
    let operation = if flags == ABSOLUTE { WAIT_BITSET_BY_WALL_CLOCK } else { 0 };
    (Sysno::futex, vec![caller.put(SCRATCH, &[0; 4]), operation, 0, time, 0, 1])
}

fn queue(caller: &mut Caller, _: u64, time: u64) -> (Sysno, Vec<u64>) {
    let name = caller.put(SCRATCH, b"queue\0");
    let queue = caller.call(Sysno::mq_open, &[name, 0o102, 0o600]);
    (Sysno::mq_timedreceive, vec![queue, SCRATCH, 8192, 0, time])
}

/// The interval, which is zero, comes before the time.
fn timer_file(caller: &mut Caller, flags: u64, time: u64) -> (Sysno, Vec<u64>) {
    let timer = caller.call(Sysno::timerfd_create, &[REALTIME]);
    caller.call(Sysno::timerfd_settime, &[timer, flags, time - 16]);
    (Sysno::read, vec![timer, SCRATCH, 8])
}

fn timer(caller: &mut Caller, flags: u64, time: u64) -> (Sysno, Vec<u64>) {
    caller.call(Sysno::timer_create, &[REALTIME, 0, SCRATCH]);
    caller.call(Sysno::timer_settime, &[0, flags, time - 16]);
    let signals = caller.put(SCRATCH, &ALARM.to_le_bytes());
    caller.call(Sysno::rt_sigprocmask, &[0, signals, 0, 8]);
    (Sysno::rt_sigtimedwait, vec![signals, 0, 0, 8])
}

/// Waits for two hours, steps the wall clock, and gives the call's result and when that comes by the monotonic clock.
fn wait_across(step: Duration, wait: Wait, flags: u64) -> (i64, Duration) {
    let caller = &mut Caller::start();
    let (start, origin) =
        (caller.host.now, if flags == ABSOLUTE { caller.host.boot_time } else { Duration::ZERO });
    let time = caller.put(SCRATCH + 0x4000, &(origin + 2 * HOUR).as_secs().to_le_bytes());
    let (number, arguments) = wait(caller, flags, time);
    assert_eq!(caller.trap(caller.tid, number, &arguments), Next::Leave);

    let mut records = MemoryRecords::default();
    caller.kernel.save_changes(&mut records);
    caller.kernel = Kernel::restore(&records).unwrap();
    caller.host.boot_time += step;
    caller.kernel.step_wall_clock(step, start);
    while caller.kernel.poll_runnable(&mut caller.host).is_none() {
        caller.host.now = caller.kernel.deadline().expect("it waits for a time").max(caller.host.now);
        caller.kernel.advance(&mut caller.host);
    }
    let taken = Duration::from_secs((caller.host.now - start).as_secs_f64().round() as u64);
    (caller.kernel.registers(caller.tid).rax as i64, taken)
}

const WAITS: [(Wait, i64); 4] = [(sleep, 0), (futex, TIMED_OUT), (timer_file, 8), (timer, 14)];

#[test]
fn a_time_of_day_comes_sooner() {
    for (wait, result) in WAITS.into_iter().chain([(queue as Wait, TIMED_OUT)]) {
        assert_eq!(wait_across(HOUR, wait, ABSOLUTE), (result, HOUR));
        assert_eq!(wait_across(3 * HOUR, wait, ABSOLUTE), (result, Duration::ZERO));
    }
}

#[test]
fn a_span_stays_as_long() {
    for (wait, result) in WAITS {
        assert_eq!(wait_across(3 * HOUR, wait, 0), (result, 2 * HOUR));
    }
}

#[test]
fn a_timer_that_was_stored_before_any_followed_the_wall_clock_still_loads() {
    const TIMERS: Kind = Kind(21);
    /// On the wall clock, with no signal, not armed, and with five overruns.
    const STORED: [u8; 7] = [1, 0, 0, 0, 0, 0, 5];
    let (caller, mut records) = (&mut Caller::start(), MemoryRecords::default());
    caller.call(Sysno::timer_create, &[REALTIME, 0, SCRATCH]);
    caller.kernel.save_changes(&mut records);
    *records.0.iter_mut().find(|(key, _)| key.kind == TIMERS).unwrap().1 = STORED.to_vec();
    caller.kernel = Kernel::restore(&records).unwrap();
    assert_eq!(caller.call(Sysno::timer_getoverrun, &[0]), 5);
}
