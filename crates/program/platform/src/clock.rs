//! The host's clocks, as the sandbox reads them.

use std::time::Duration;

/// The host clock that the vDSO reads, in nanoseconds.
pub fn host_clock() -> u64 {
    let now = rustix::time::clock_gettime(rustix::time::ClockId::Monotonic);
    now.tv_sec as u64 * 1_000_000_000 + now.tv_nsec as u64
}

/// What `adjtimex` says of the host's wall clock, if we may ask.
pub fn clock_discipline() -> Option<(u32, libc::timex)> {
    // SAFETY: the structure is plain numbers, and ours to write. With no modes, the call only reads.
    let (state, report) = unsafe {
        let mut report: libc::timex = std::mem::zeroed();
        (libc::syscall(libc::SYS_adjtimex, &raw mut report), report)
    };
    Some((state.try_into().ok()?, report))
}

/// The time since 1970 by the host kernel, whatever the C library says.
pub fn host_wall_clock() -> Duration {
    let mut now = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `now` is ours to write.
    unsafe { libc::syscall(libc::SYS_clock_gettime, libc::CLOCK_REALTIME, &raw mut now) };
    Duration::new(now.tv_sec as u64, now.tv_nsec as u32)
}
