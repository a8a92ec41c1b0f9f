//! How much CPU time a replica and its program have had.

use std::fs;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::time::Duration;

/// `USER_HZ` is 100 on every architecture that Linux still has.
const TICK: Duration = Duration::from_millis(10);

/// Of a process and all its descendants, those that have been reaped included.
pub(super) fn of_family(pidfd: BorrowedFd) -> Duration {
    let info = fs::read_to_string(format!("/proc/self/fdinfo/{}", pidfd.as_raw_fd())).unwrap_or_default();
    let mut remaining =
        Vec::from_iter(info.lines().find_map(|line| Some(line.strip_prefix("Pid:")?.trim().to_owned())));
    let mut ticks = 0u64;
    while let Some(pid) = remaining.pop() {
        let stat = fs::read_to_string(format!("/proc/{pid}/stat")).unwrap_or_default();
        // Its name may have spaces in it. After it come 11 fields, and then four times.
        let times = stat.rsplit(')').next().unwrap_or_default().split_whitespace().skip(11).take(4);
        ticks += times.filter_map(|time| time.parse::<u64>().ok()).sum::<u64>();
        for thread in fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten() {
            let children = fs::read_to_string(thread.path().join("children")).unwrap_or_default();
            remaining.extend(children.split_whitespace().map(str::to_owned));
        }
    }
    TICK.mul_f64(ticks as f64)
}
