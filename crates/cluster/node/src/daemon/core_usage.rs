//! How long a primary and its program wait for cores, as the host's scheduler counts.

use std::collections::HashMap;
use std::fs;
use std::time::{Duration, Instant};

use detector::Usage;
use detector::settings::process::LOOK;
use hosting::family;
use rustix::process::Pid;

/// Of a program with more, these stand for all.
const MOST_PROCESSES: usize = 8;

#[derive(Default)]
pub(super) struct CoreUsage {
    /// When the threads were last looked at, and how long each had run and waited by then.
    last: Option<(Instant, HashMap<Pid, [Duration; 2]>)>,
}

impl CoreUsage {
    /// Since the last call that gave anything, unless that is too recent to tell.
    pub fn take(&mut self, replica: Pid, millicores: Option<u32>) -> Option<Usage> {
        let now = Instant::now();
        self.last.as_ref().is_none_or(|(at, _)| now >= *at + 2 * LOOK).then_some(())?;
        let members = family::members(replica).take(MOST_PROCESSES);
        let threads = members.flat_map(|it| it.threads.into_iter().map(move |thread| (it.pid, thread)));
        let times =
            HashMap::from_iter(threads.filter_map(|(pid, thread)| Some((thread, read(pid, thread)?))));
        let mut usage = Usage::default();
        if let Some((at, before)) = self.last.take() {
            usage.span = now - at;
            for ([ran, waited], before) in
                times.iter().filter_map(|(it, times)| Some((times, before.get(it)?)))
            {
                usage.ran += ran.saturating_sub(before[0]);
                usage.waited += waited.saturating_sub(before[1]);
            }
        }
        self.last = Some((now, times));
        // One that waits for its own limit would do so anywhere.
        let is_limited = millicores.is_some_and(|most| usage.ran >= usage.span * most / 2000);
        Some(if is_limited { Usage::default() } else { usage })
    }
}

fn read(process: Pid, thread: Pid) -> Option<[Duration; 2]> {
    let text = fs::read_to_string(format!("/proc/{process}/task/{thread}/schedstat")).ok()?;
    let mut times = text.split(' ').map(|it| it.parse().ok().map(Duration::from_nanos));
    Some([times.next()??, times.next()??])
}
