//! How long a thread has run and has waited for a core, as the host's scheduler counts.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

pub(crate) struct RunQueue {
    statistics: Option<File>,
    /// As last read there.
    waited: Duration,
}

impl RunQueue {
    pub fn of_this_thread() -> Self {
        Self { statistics: File::open("/proc/thread-self/schedstat").ok(), waited: Duration::ZERO }
    }

    /// Since the last call.
    pub fn take_waited(&mut self) -> Duration {
        let before = self.waited;
        self.waited = self.read(1).unwrap_or(before);
        self.waited.saturating_sub(before)
    }

    pub fn run_time(&self) -> Duration {
        self.read(0).unwrap_or_default()
    }

    fn read(&self, column: usize) -> Option<Duration> {
        let mut text = [0; 64];
        let length = self.statistics.as_ref()?.read_at(&mut text, 0).ok()?;
        Some(Duration::from_nanos(
            str::from_utf8(&text[..length]).ok()?.split(' ').nth(column)?.parse().ok()?,
        ))
    }
}
