//! What the host's kernel says of a replica process's main thread.

use std::fs;
use std::time::Duration;

use detector::{Sample, ThreadState};

pub(super) fn sample(pid: u32) -> Option<Sample> {
    let read = |name: &str| fs::read_to_string(format!("/proc/{pid}/task/{pid}/{name}")).ok();
    let stat = read("stat")?;
    // The thread chooses its own name, which comes before these.
    let fields = Vec::from_iter(stat.rsplit_once(')')?.1.split_whitespace());
    let state = match *fields.first()? {
        "R" => ThreadState::Runnable,
        "T" | "t" => ThreadState::Stopped,
        _ => ThreadState::Asleep,
    };
    let exact = || Some(Duration::from_nanos(read("schedstat")?.split(' ').next()?.parse().ok()?));
    let in_ticks = || {
        let ticks: Option<u64> = fields.get(11..13)?.iter().map(|it| it.parse::<u64>().ok()).sum();
        Some(Duration::from_millis(ticks? * 10))
    };
    Some(Sample { state, has_run: exact().or_else(in_ticks)? })
}
