//! Doing without the time-stamp counter in the supervisor.
//!
//! `rdtsc` traps in host processes. If it doesn't in the supervisor, the host rewrites a control register
//! at each switch between the two, and in some virtual machines that costs more than the rest of a trap.
//! The C library reads the clock with `rdtsc`, so we stand in for its `clock_gettime`.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, Result};
use rustix::process::TimeStampCounterReadability::{RaiseSIGSEGV, Readable};
use rustix::process::{set_time_stamp_counter_readability, time_stamp_counter_readability};

type ClockGetTime = unsafe extern "C" fn(libc::clockid_t, *mut libc::timespec) -> libc::c_int;

static GIVEN_UP: AtomicBool = AtomicBool::new(false);

static ORIGINAL: LazyLock<Option<ClockGetTime>> = LazyLock::new(|| {
    // SAFETY: the name is a C string, and what it finds is null or a function of this type.
    unsafe { std::mem::transmute(libc::dlsym(libc::RTLD_NEXT, c"clock_gettime".as_ptr())) }
});

/// Makes `rdtsc` fault in this thread and those that it starts. From then on they may read clocks only
/// through `std` or the sandbox, and may run no other program than a sandbox's.
pub fn give_up_counter() -> Result<()> {
    GIVEN_UP.store(true, Ordering::Relaxed);
    set_time_stamp_counter_readability(RaiseSIGSEGV).context("can't give up the time-stamp counter")
}

/// # Safety
/// `time` must be valid for writing.
#[unsafe(no_mangle)]
unsafe extern "C" fn clock_gettime(clock: libc::clockid_t, time: *mut libc::timespec) -> libc::c_int {
    let given_up = GIVEN_UP.load(Ordering::Relaxed);
    let Some(original) = ORIGINAL.filter(|_| !given_up || clock != libc::CLOCK_MONOTONIC) else {
        // SAFETY: the caller's promise is all that the call needs.
        return unsafe { libc::syscall(libc::SYS_clock_gettime, clock, time) as libc::c_int };
    };
    // Other clocks are seldom read, and stay the library's, so that a preloaded one can still move them.
    let borrows = given_up && time_stamp_counter_readability() == Ok(RaiseSIGSEGV);
    let _ = borrows.then(|| set_time_stamp_counter_readability(Readable));
    // SAFETY: as above.
    let result = unsafe { original(clock, time) };
    let _ = borrows.then(|| set_time_stamp_counter_readability(RaiseSIGSEGV));
    result
}
