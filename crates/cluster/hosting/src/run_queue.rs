//! How long a thread has run and has waited for a core, as the host's scheduler counts.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use rustix::process::Pid;

pub struct RunQueue {
    statistics: Option<File>,
    /// As last read there.
    waited: Duration,
}

impl RunQueue {
    pub fn of_this_thread() -> Self {
        Self::at("/proc/thread-self/schedstat")
    }

    pub fn of(process: Pid, thread: Pid) -> Self {
        Self::at(&format!("/proc/{process}/task/{thread}/schedstat"))
    }

    fn at(path: &str) -> Self {
        Self { statistics: File::open(path).ok(), waited: Duration::ZERO }
    }

    /// Since the last call.
    pub fn take_waited(&mut self) -> Duration {
        let before = self.waited;
        self.waited = self.times().map_or(before, |(_, waited)| waited);
        self.waited.saturating_sub(before)
    }

    /// How long it has run, and has waited, in all.
    pub fn times(&self) -> Option<(Duration, Duration)> {
        let mut text = [0; 64];
        let length = self.statistics.as_ref()?.read_at(&mut text, 0).ok()?;
        let columns = str::from_utf8(&text[..length]).ok()?.split(' ');
        let mut times = columns.map_while(|it| it.parse().ok()).map(Duration::from_nanos);
        times.next().zip(times.next())
    }
}
