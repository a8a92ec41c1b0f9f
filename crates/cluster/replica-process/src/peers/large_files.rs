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
use replica::Replica;
use sandbox::base::LargeFile;
use state::ContentHash;
use wire::NodeId;

use super::links::{Header, Links};

/// A backup is given as long as this rate takes, in bytes a second, and this much more.
const SLOWEST_RATE: u64 = 30 << 20;
const GRACE: Duration = Duration::from_secs(2);

/// Nothing is ever sent on it: the file's thread waits until every clone has been dropped.
type Hold = mpsc::Sender<()>;

pub(crate) struct LargeFiles {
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
                let (blob, (hold, released)) = (large.copy_into(&store)?, mpsc::channel());
                if !store.verify(blob)? {
                    large.copy_into(&store)?;
                }
                report_copied.send((blob, hold))?;
                waker.wake()?;
                store.make_durable(&[blob])?;
                let _ = released.recv_timeout(GRACE + Duration::from_secs(large.size / SLOWEST_RATE));
                Ok(())
            };
            let _ = thread::Builder::new().name("large-file".into()).spawn(prepare);
        }
    }

    pub fn note_stocked(&mut self, backup: NodeId, blob: ContentHash) {
        self.awaited.retain(|(node, awaited, _)| (*node, *awaited) != (backup, blob));
    }

    /// Tells the backups of each file that has reached the store of this `node`.
    pub fn announce(&mut self, node: NodeId, replica: &Replica, links: &mut Links) {
        while let Ok((blob, hold)) = self.copied.try_recv() {
            for backup in replica.status().members.iter().filter(|it| it.current && it.node != node) {
                links.send(backup.node, Header::Stock(blob));
                self.awaited.push((backup.node, blob, hold.clone()));
            }
        }
    }
}
