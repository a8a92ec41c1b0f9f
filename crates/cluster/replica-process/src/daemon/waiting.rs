//! A backup that needs a page from its disk, in the middle of an epoch, waits there until the disk gives it.
//!
//! To its peers it is as if paused. Ending would cost it its memory, and the other disks may have the same trouble.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use hosting::channel::Notice;
use image::store::StoreError;

use super::Daemon;

const BETWEEN_TRIES: Duration = Duration::from_millis(100);
/// The daemon ends a process that is silent for three times as long.
const TELL_EVERY: Duration = Duration::from_secs(10);

impl Daemon {
    /// Returns when it is time for another try.
    pub fn wait_for_disk(&mut self, cause: &str) -> Result<()> {
        // The daemon also ends a process that takes no orders.
        while let Some(order) = self.channel.next_order()? {
            self.early.push_back(order);
        }
        let report = self.reported.last.get_or_insert_default();
        let is_news = report.disk_error.replace(StoreError::Disk(cause.to_owned()).to_string()).is_none();
        if is_news || self.told_of_wait.is_none_or(|at| at.elapsed() >= TELL_EVERY) {
            tracing::warn!("waiting for the disk: {cause}");
            self.channel.send(&Notice::Report(report.clone()))?;
            self.told_of_wait = Some(Instant::now());
        }
        thread::sleep(BETWEEN_TRIES);
        Ok(())
    }
}
