//! Lets a replica's main thread go before its machine's other ordinary threads, for a handover.
//!
//! That takes it a few milliseconds of a core. On a machine that it leaves for want of cores, its fair share of those
//! takes hundreds. It does not run in real time, since it may spin while it waits for its program.

use std::io;
use std::os::fd::BorrowedFd;

use rustix::process::{Pid, getpriority_process, setpriority_process};

use crate::family::pid_of;

const LEAST_NICE: i32 = -20;

/// The threads and processes that it starts meanwhile don't inherit the favour.
pub fn grant(pidfd: BorrowedFd) -> io::Result<()> {
    let Some(pid) = pid_of(pidfd) else { return Ok(()) };
    set_policy(pid, libc::SCHED_OTHER | libc::SCHED_RESET_ON_FORK)?;
    Ok(setpriority_process(Some(pid), LEAST_NICE)?)
}

/// It is then as nice as this process again.
pub fn withdraw(pidfd: BorrowedFd) -> io::Result<()> {
    let Some(pid) = pid_of(pidfd) else { return Ok(()) };
    setpriority_process(Some(pid), getpriority_process(Some(rustix::process::getpid()))?)?;
    set_policy(pid, libc::SCHED_OTHER)
}

#[expect(unsafe_code)]
fn set_policy(thread: Pid, policy: i32) -> io::Result<()> {
    let none = libc::sched_param { sched_priority: 0 };
    // SAFETY: it only reads `none`.
    match unsafe { libc::sched_setscheduler(thread.as_raw_pid(), policy, &none) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::os::fd::AsFd;
    use std::process::{Command, Stdio};

    use rustix::process::{PidfdFlags, pidfd_open};

    use super::*;

    #[test]
    fn a_favour_is_not_inherited_and_ends() {
        let mut shell = Command::new("sh");
        shell.args(["-c", "read -r _; nice; read -r _"]).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut shell = shell.spawn().unwrap();
        let pid = Pid::from_child(&shell);
        let (pidfd, nice) =
            (pidfd_open(pid, PidfdFlags::empty()).unwrap(), || getpriority_process(Some(pid)));
        let usual = nice();
        if let Err(refusal) = grant(pidfd.as_fd()) {
            assert!(!rustix::process::geteuid().is_root(), "{refusal}");
        } else {
            writeln!(shell.stdin.as_mut().unwrap()).unwrap();
            let childs = BufReader::new(shell.stdout.take().unwrap()).lines().next().unwrap().unwrap();
            assert_eq!((nice(), childs.as_str()), (Ok(LEAST_NICE), "0"));
            withdraw(pidfd.as_fd()).unwrap();
        }
        assert_eq!(nice(), usual);
        shell.kill().and_then(|()| shell.wait()).unwrap();
    }
}
