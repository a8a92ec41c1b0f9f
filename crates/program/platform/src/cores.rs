//! Which core a carrier resumes on.
//!
//! The host resumes a carrier on the supervisor's own core, where a hand-over costs two context
//! switches and no wake-up. But a thread that computes for long would then make the supervisor, and every
//! thread that it resumes, queue behind it. So such a thread gets an idle core, if there is one.

use std::time::Duration;

use rustix::process::Pid;

/// Several times what it costs to wake another core.
const LONG_BURST: Duration = Duration::from_micros(150);
/// A thread that stops by itself this many times in a row is no longer taken to be computing.
const PROBATION: u32 = 16;

/// How a carrier has been behaving. It is judged only when it had to be kicked, which is rare for a
/// thread that serves requests.
#[derive(Default)]
pub(crate) struct Habit {
    cpu_time_at_kick: Duration,
    stops_since_kick: u32,
    computes: bool,
}

impl Habit {
    pub fn note_stop(&mut self) {
        self.stops_since_kick = self.stops_since_kick.saturating_add(1);
        self.computes &= self.stops_since_kick < PROBATION;
    }

    /// Goes by CPU time, since a thread that only waited for a core looks just as slow by the clock.
    pub fn note_kick(&mut self, process: Pid, thread: Pid) {
        let path = format!("/proc/{}/task/{}/schedstat", process.as_raw_pid(), thread.as_raw_pid());
        let statistics = std::fs::read_to_string(path).unwrap_or_default();
        let cpu_time = statistics.split(' ').next().and_then(|nanoseconds| nanoseconds.parse().ok());
        let cpu_time = Duration::from_nanos(cpu_time.unwrap_or(0));
        let used = cpu_time.saturating_sub(std::mem::replace(&mut self.cpu_time_at_kick, cpu_time));
        self.computes = used > LONG_BURST * std::mem::take(&mut self.stops_since_kick).saturating_add(1);
    }

    pub fn computes(&self) -> bool {
        self.computes
    }
}
