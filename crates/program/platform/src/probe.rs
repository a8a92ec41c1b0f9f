//! Finding out what the host can do, where a failure would be fatal.

use rustix::process::{Pid, WaitOptions, waitpid};

/// Whether `attempt` gives `true` in a child process, or exits there with 0. It may raise `SIGSEGV` instead.
///
/// # Safety
///
/// `attempt` takes no lock and allocates nothing, since other threads may be running.
pub(crate) unsafe fn succeeds_in_a_child(attempt: unsafe fn() -> bool) -> bool {
    extern "C" fn give_up(_: i32) {
        // SAFETY: a signal's handler may call this.
        unsafe { libc::_exit(1) }
    }
    // SAFETY: the child runs only `attempt`, and never returns.
    let child = unsafe {
        let child = libc::fork();
        if child == 0 {
            libc::signal(libc::SIGSEGV, give_up as *const () as usize);
            libc::syscall(libc::SYS_rt_sigprocmask, libc::SIG_SETMASK, &0u64, 0u64, size_of::<u64>());
            libc::_exit((!attempt()).into());
        }
        Pid::from_raw(child.max(0))
    };
    let ended = child
        .and_then(|child| rustix::io::retry_on_intr(|| waitpid(Some(child), WaitOptions::empty())).ok()?);
    ended.is_some_and(|(_, status)| status.exit_status() == Some(0))
}
