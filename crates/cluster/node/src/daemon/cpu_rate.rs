//! How many cores a replica and all of its program's processes use, while its clients wait.

use std::time::{Duration, Instant};

use hosting::family::TICK;
use rustix::time::{ClockId, clock_gettime};

/// The host counts in ticks.
const SHORTEST_SPAN: Duration = TICK.saturating_mul(10);
/// A reading visits every process, so the next one waits this many times as long as it worked.
const REST: u32 = 50;

#[derive(Default)]
pub(super) struct CpuRate {
    last: Option<(Instant, Duration)>,
    rests_until: Option<Instant>,
    cores: Option<f32>,
}

impl CpuRate {
    /// What it has used so far says nothing of the next time that clients wait.
    pub fn follow(&mut self, do_wait: bool, cpu_time: impl FnOnce() -> Duration) -> Option<f32> {
        let now = Instant::now();
        if !do_wait {
            (self.last, self.cores) = (None, None);
        } else if self.rests_until.is_none_or(|until| now >= until) {
            let worked = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
            let (before, time) = (worked(), cpu_time());
            let since = |(at, earlier)| time.saturating_sub(earlier).div_duration_f32(now - at);
            self.cores = self.last.replace((now, time)).map(since);
            self.rests_until = Some(now + SHORTEST_SPAN.max(worked().saturating_sub(before) * REST));
        }
        self.cores
    }
}
