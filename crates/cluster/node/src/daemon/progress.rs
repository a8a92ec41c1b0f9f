//! How many bytes a node has moved for a replica. While that grows, a founding is getting somewhere, whichever step it
//! is at: reading an old copy, saving a snapshot, loading it, or taking a copy and its base files.

use std::os::fd::AsFd;

use anyhow::Result;
use hosting::family::{bytes_moved_by_own_thread, bytes_moved_by_process};
use model::RecordState;
use parking_lot::Mutex;
use rustix::process::Pid;
use rustix::thread::gettid;
use wire::ServiceId;

use super::Node;

/// What the daemon's own threads do for a replica.
#[derive(Default)]
pub(super) struct Progress(Mutex<Work>);

#[derive(Default)]
struct Work {
    finished_bytes: u64,
    /// Each thread that is at work, and what it had moved before.
    threads: Vec<(Pid, u64)>,
}

fn moved_since(&(thread, before): &(Pid, u64)) -> u64 {
    bytes_moved_by_own_thread(thread).saturating_sub(before)
}

impl Progress {
    /// Work that fails counts no more, so that trying it again and again is no progress.
    pub fn count(&self, work: impl FnOnce() -> Result<()>) -> Result<()> {
        let own = (gettid(), bytes_moved_by_own_thread(gettid()));
        self.0.lock().threads.push(own);
        let outcome = work();
        let mut all = self.0.lock();
        all.threads.retain(|other| *other != own);
        all.finished_bytes += if outcome.is_ok() { moved_since(&own) } else { 0 };
        outcome
    }

    fn bytes(&self) -> u64 {
        let all = self.0.lock();
        all.finished_bytes + all.threads.iter().map(moved_since).sum::<u64>()
    }
}

impl Node {
    /// Zero for a live service, whose reports must not change with its load.
    pub fn moved_mib(&self, service: ServiceId) -> u64 {
        let Ok(hosted) = self.0.hosted(service) else { return 0 };
        let state = hosted.status().placement.standing.state;
        let by_process = match state {
            RecordState::Pending => {
                hosted.line().map_or(0, |line| bytes_moved_by_process(line.pidfd.as_fd()))
            }
            RecordState::Suspended => 0,
            _ => return 0,
        };
        (hosted.progress.bytes() + by_process) >> 20
    }

    /// Does `work` on this thread, and counts it for a replica in the place of any earlier try.
    pub fn count_for(&self, service: ServiceId, work: impl FnOnce() -> Result<()>) -> Result<()> {
        let hosted = self.0.hosted(service)?;
        hosted.progress.0.lock().finished_bytes = 0;
        hosted.progress.count(work)
    }
}
