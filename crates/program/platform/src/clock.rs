//! The host's clocks, as the sandbox reads them.

use std::time::Duration;

/// The host clock that the vDSO reads, in nanoseconds.
pub fn host_clock() -> u64 {
    ask_host(libc::CLOCK_MONOTONIC).as_nanos() as u64
}

/// The time since 1970 by the host kernel, whatever the C library says.
pub fn host_wall_clock() -> Duration {
    ask_host(libc::CLOCK_REALTIME)
}

fn ask_host(clock: libc::clockid_t) -> Duration {
    let mut now = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `now` is ours to write.
    unsafe { libc::syscall(libc::SYS_clock_gettime, clock, &raw mut now) };
    Duration::new(now.tv_sec as u64, now.tv_nsec as u32)
}
