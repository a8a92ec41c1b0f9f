//! Gets a large base file onto every replica's disk before the program opens it.
//!
//! This only saves time. Whatever goes wrong here, the open goes ahead in the end, and its epoch waits
//! for the file as for any other.

use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use image::BlobStore;
use mio::Waker;
use sandbox::base::LargeFile;
use state::ContentHash;
use wire::NodeId;

use super::Process;
use super::links::Header;

/// A backup is given as long as this rate takes, in bytes a second, and this much more.
const SLOWEST_RATE: u64 = 30 << 20;
const GRACE: Duration = Duration::from_secs(2);

/// Nothing is ever sent on it: the file's thread waits until every clone has been dropped.
type Hold = mpsc::Sender<()>;

pub(super) struct LargeFiles {
    store: BlobStore,
    waker: Arc<Waker>,
    report_copied: mpsc::Sender<(ContentHash, Hold)>,
    copied: mpsc::Receiver<(ContentHash, Hold)>,
    awaited: Vec<(NodeId, ContentHash, Hold)>,
}

impl LargeFiles {
    pub fn new(store: BlobStore, waker: Arc<Waker>) -> Self {
        let (report_copied, copied) = mpsc::channel();
        Self { store, waker, report_copied, copied, awaited: Vec::new() }
    }

    /// Gives each file a thread, which copies it into this node's store, and then waits for the backups.
    pub fn preparer(&self) -> impl Fn(LargeFile) + use<> {
        let shared = (self.store.clone(), self.waker.clone(), self.report_copied.clone());
        move |large| {
            let (store, waker, report_copied) = shared.clone();
            let prepare = move || -> Result<()> {
                let ((blob, _), (hold, released)) = (store.ingest_file(&large.file)?, mpsc::channel());
                report_copied.send((blob, hold))?;
                waker.wake()?;
                store.make_durable(blob)?;
                let _ = released.recv_timeout(GRACE + Duration::from_secs(large.size / SLOWEST_RATE));
                Ok(())
            };
            let _ = thread::Builder::new().name("large-file".into()).spawn(prepare);
        }
    }

    pub fn note_stocked(&mut self, backup: NodeId, blob: ContentHash) {
        self.awaited.retain(|(node, awaited, _)| (*node, *awaited) != (backup, blob));
    }
}

impl Process {
    pub(super) fn announce_large_files(&mut self) {
        while let Ok((blob, hold)) = self.large_files.copied.try_recv() {
            for backup in self.replica.status().members.iter().filter(|it| it.current && it.node != self.name)
            {
                self.links.send(backup.node, Header::Stock(blob));
                self.large_files.awaited.push((backup.node, blob, hold.clone()));
            }
        }
    }
}
