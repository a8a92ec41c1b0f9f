//! The host's scheduler.

use std::io;

/// From now on the calling thread runs whenever it is ready, ahead of every ordinary thread. Unlike a nice
/// value, this holds against other control groups and sessions too. It takes privilege.
pub fn run_in_real_time() -> io::Result<()> {
    let lowest = libc::sched_param { sched_priority: 1 };
    // SAFETY: it only reads `lowest`.
    match unsafe { libc::sched_setscheduler(0, libc::SCHED_RR | libc::SCHED_RESET_ON_FORK, &lowest) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
