//! What a node says of itself in etcd.

use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use control::fleet;
use control::store::{Session, keys};
use control::time::Time;
use tokio::sync::{Mutex, watch};
use tokio::time::sleep;

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// Seldom, since each change is a write to etcd.
const CORES_EVERY: Duration = Duration::from_secs(15);
/// A disk with fewer bytes to spare is full.
const LEAST_ROOM: u64 = 8 << 20;

/// Keeps telling whether the folder's disk is full. That takes a thread of its own, since the disk may hang.
pub fn watch_room(folder: PathBuf) -> Result<Arc<AtomicBool>> {
    let is_full = Arc::<AtomicBool>::default();
    let told = Arc::downgrade(&is_full);
    thread::Builder::new().name("room".into()).spawn(move || {
        while let Some(told) = told.upgrade() {
            // Some file systems give no figures.
            let disk = rustix::fs::statvfs(&folder).ok().filter(|it| it.f_blocks > 0);
            let room = disk.map(|it| it.f_bavail.saturating_mul(it.f_frsize));
            told.store(room.is_some_and(|it| it < LEAST_ROOM), Ordering::Relaxed);
            thread::sleep(LOOK_EVERY);
        }
    })?;
    Ok(is_full)
}

pub struct Record<'a> {
    node: &'a crate::Node,
    disk_is_full: &'a AtomicBool,
    is_stopping: &'a watch::Sender<bool>,
    session: &'a Session,
    /// Held during a write, so that none overtakes another.
    written: Mutex<fleet::Node>,
}

impl<'a> Record<'a> {
    pub fn new(
        node: &'a crate::Node,
        disk_is_full: &'a AtomicBool,
        is_stopping: &'a watch::Sender<bool>,
        session: &'a Session,
        record: fleet::Node,
    ) -> Self {
        Self { node, disk_is_full, is_stopping, session, written: Mutex::new(record) }
    }

    pub async fn write(&self, change: impl FnOnce(&mut fleet::Node)) -> Result<()> {
        let mut record = self.written.lock().await;
        change(&mut record);
        record.disk_hangs = self.node.disk_hangs();
        (record.disk_is_full, record.kept) = (self.is_disk_full(), self.node.given_up());
        record.is_slow = self.node.is_slow();
        record.is_stopping = *self.is_stopping.borrow();
        (record.expires, record.has_expired) = self.expiry();
        self.session.register(&keys::NODES.key(self.node.name()), &*record).await
    }

    /// Kept copies are about to make room.
    fn is_disk_full(&self) -> bool {
        self.disk_is_full.load(Ordering::Relaxed) && self.node.given_up().is_empty()
    }

    pub async fn follow_kept_copies(&self) -> Result<Infallible> {
        loop {
            sleep(LOOK_EVERY).await;
            if self.written.lock().await.kept != self.node.given_up() {
                self.write(|_| {}).await?;
            }
        }
    }

    fn expiry(&self) -> (Option<Time>, bool) {
        let expiry = self.node.credentials().latest().expiry();
        (Some(expiry.into()), expiry < SystemTime::now())
    }

    pub async fn follow_expiry(&self) -> Result<Infallible> {
        loop {
            sleep(LOOK_EVERY).await;
            let told = self.written.lock().await.has_expired;
            if told != self.expiry().1 {
                self.write(|_| {}).await?;
            }
        }
    }

    pub async fn follow_stop(&self) -> Result<Infallible> {
        self.is_stopping.subscribe().wait_for(|is_stopping| *is_stopping).await?;
        self.write(|_| {}).await?;
        std::future::pending().await
    }

    pub async fn follow_cores(&self) -> Result<Infallible> {
        let all = self.written.lock().await.cores;
        loop {
            sleep(CORES_EVERY).await;
            let (told, cores) = (self.written.lock().await.cores, self.node.dependable(all));
            if told != cores {
                tracing::info!(
                    "given the time that its host withholds, this machine counts as {cores} cores of {all}"
                );
                self.write(|record| record.cores = cores).await?;
            }
        }
    }

    pub async fn follow_slowness(&self) -> Result<Infallible> {
        loop {
            sleep(LOOK_EVERY).await;
            let told = self.written.lock().await.is_slow;
            if told != self.node.is_slow() {
                tracing::warn!("this machine {}", if told { "has room again" } else { "is short of cores" });
                self.write(|_| {}).await?;
            }
        }
    }

    pub async fn follow_disk(&self) -> Result<Infallible> {
        loop {
            sleep(LOOK_EVERY).await;
            let told = self.written.lock().await.disk_hangs;
            if told != self.node.disk_hangs() {
                tracing::warn!("the disk {}", if told { "works again" } else { "hangs" });
                self.write(|_| {}).await?;
            }
            let told = self.written.lock().await.disk_is_full;
            if told != self.is_disk_full() {
                tracing::warn!("the disk {}", if told { "has room again" } else { "is full" });
                self.write(|_| {}).await?;
            }
        }
    }
}
