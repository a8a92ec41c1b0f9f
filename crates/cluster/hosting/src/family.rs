//! A replica with its program's processes, as `/proc` shows them.

use std::fs;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::time::Duration;

use rustix::process::Pid;

/// `USER_HZ` is 100 on every architecture that Linux still has.
pub const TICK: Duration = Duration::from_millis(10);

pub struct Member {
    pub pid: Pid,
    pub threads: Vec<Pid>,
}

impl Member {
    /// With that of the children which it has reaped.
    pub fn cpu_time(&self) -> Duration {
        let stat = fs::read_to_string(format!("/proc/{}/stat", self.pid)).unwrap_or_default();
        // Its name may have spaces in it. After it come 11 fields, and then four times.
        let times = stat.rsplit(')').next().unwrap_or_default().split_whitespace().skip(11).take(4);
        TICK.mul_f64(times.filter_map(|time| time.parse::<u64>().ok()).sum::<u64>() as f64)
    }
}

/// A process, and then all its descendants.
pub fn members(first: Pid) -> impl Iterator<Item = Member> {
    let mut remaining = vec![first];
    std::iter::from_fn(move || {
        let (pid, mut threads) = (remaining.pop()?, Vec::new());
        for thread in fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten() {
            threads.extend(parse_pid(&thread.file_name().to_string_lossy()));
            let children = fs::read_to_string(thread.path().join("children")).unwrap_or_default();
            remaining.extend(children.split_whitespace().filter_map(parse_pid));
        }
        Some(Member { pid, threads })
    })
}

/// Of a process and all its descendants.
pub fn cpu_time(pidfd: BorrowedFd) -> Duration {
    pid_of(pidfd).into_iter().flat_map(members).map(|member| member.cpu_time()).sum()
}

/// To and from files and pipes.
pub fn bytes_moved_by_process(pidfd: BorrowedFd) -> u64 {
    pid_of(pidfd).map_or(0, |pid| bytes_moved(&format!("/proc/{pid}/io")))
}

pub fn bytes_moved_by_own_thread(thread: Pid) -> u64 {
    bytes_moved(&format!("/proc/self/task/{thread}/io"))
}

fn bytes_moved(counters: &str) -> u64 {
    let text = fs::read_to_string(counters).unwrap_or_default();
    let counts =
        text.lines().filter_map(|line| line.strip_prefix("rchar: ").or(line.strip_prefix("wchar: ")));
    counts.filter_map(|count| count.parse::<u64>().ok()).sum()
}

pub(crate) fn pid_of(pidfd: BorrowedFd) -> Option<Pid> {
    let info = fs::read_to_string(format!("/proc/self/fdinfo/{}", pidfd.as_raw_fd())).unwrap_or_default();
    info.lines().find_map(|line| parse_pid(line.strip_prefix("Pid:")?.trim()))
}

/// One that has ended is shown as -1.
fn parse_pid(text: &str) -> Option<Pid> {
    Pid::from_raw(text.parse().ok().filter(|number| *number > 0)?)
}
