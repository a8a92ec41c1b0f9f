//! What the threads that keep one cluster's histories have in common.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};

use anyhow::{Context, Result};
use control::archiving::Duties;
use control::client::Cluster;
use control::fleet::{Fleet, Service};
use control::time::Time;
use hosting::points::next_blob;
use model::{NodeId, ServiceName, SiteName};
use state::ContentHash;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use vault::SealedFiles;

use crate::clock::{Clock, Reading};
use crate::history::TakeBlob;
use crate::titles::Titles;

/// How many whole states are received at once, which spares the nodes' links.
const BASES_AT_ONCE: usize = 4;
/// Each holds a whole image in memory. As many again may be loaded for operators.
const LOADS_AT_ONCE: usize = 2;
/// A node takes no request for many more.
const BLOBS_AT_ONCE: usize = 8192;

/// The archive has one for its own cluster, and one for each other site.
pub struct Shared {
    pub files: Arc<SealedFiles>,
    /// These two are another site's.
    pub site: Option<SiteName>,
    pub titles: Option<Titles>,
    pub runtime: Handle,
    pub bases: Semaphore,
    pub checks: Arc<Semaphore>,
    pub exports: Arc<Semaphore>,
    cluster: Mutex<Option<Cluster>>,
    duties: Mutex<Arc<Duties>>,
    clock: Mutex<Clock>,
    /// When a control daemon last answered, and why none has since.
    contact: Mutex<(Option<Time>, Option<String>)>,
    is_closed: AtomicBool,
}

impl Shared {
    pub fn new(files: SealedFiles) -> Self {
        Self {
            files: Arc::new(files),
            site: None,
            titles: None,
            runtime: Handle::current(),
            bases: Semaphore::new(BASES_AT_ONCE),
            checks: Arc::new(Semaphore::new(LOADS_AT_ONCE)),
            exports: Arc::new(Semaphore::new(LOADS_AT_ONCE)),
            cluster: Mutex::default(),
            duties: Mutex::default(),
            clock: Mutex::default(),
            contact: Mutex::default(),
            is_closed: false.into(),
        }
    }

    /// They share the memory for loads. A slow link holds up only its own site's bases.
    pub fn for_site(&self, site: SiteName, files: SealedFiles, titles: Titles) -> Self {
        let (checks, exports) = (self.checks.clone(), self.exports.clone());
        Self { site: Some(site), titles: Some(titles), checks, exports, ..Self::new(files) }
    }

    pub fn cluster(&self) -> Result<Cluster> {
        lock(&self.cluster).clone().context("it has no credentials there")
    }

    /// Gets the base files of a point from the backup that has sent it.
    pub fn fetch_blobs(
        &self,
        of: (&Fleet, &Service),
        backup: NodeId,
        blobs: &[ContentHash],
        take: TakeBlob,
    ) -> Result<()> {
        let (cluster, mut agent) = (self.cluster()?, None);
        if of.0.nodes.get(&backup).is_some_and(|it| !it.versions.streams_points()) {
            let mut open = |blob| {
                self.runtime.block_on(cluster.open_for_point(of, (backup, &mut agent), ("blob", blob)))
            };
            return blobs.iter().try_for_each(|&blob| take(blob, &mut open(blob)?));
        }
        for some in blobs.chunks(BLOBS_AT_ONCE) {
            let mut stream =
                self.runtime.block_on(cluster.open_for_point(of, (backup, &mut None), ("blobs", some)))?;
            some.iter().try_for_each(|&blob| take(blob, &mut next_blob(&mut stream)?))?;
        }
        Ok(())
    }

    pub fn set_cluster(&self, cluster: Cluster) {
        *lock(&self.cluster) = Some(cluster);
    }

    pub fn contact(&self) -> (Option<Time>, Option<String>) {
        lock(&self.contact).clone()
    }

    pub fn note_contact(&self, failure: Option<&anyhow::Error>) {
        let mut contact = lock(&self.contact);
        *contact = match failure {
            Some(error) => (contact.0, Some(format!("{error:#}"))),
            None => (Some(Time::now()), None),
        };
    }

    pub fn is_taken(&self, name: ServiceName) -> bool {
        self.titles.as_ref().is_some_and(|it| it.is_taken(name))
    }

    /// Its folder is about to be deleted, so its keepers end.
    pub fn close(&self) {
        self.is_closed.store(true, Relaxed);
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed.load(Relaxed)
    }

    pub fn duties(&self) -> Arc<Duties> {
        lock(&self.duties).clone()
    }

    pub fn now(&self) -> Result<Time> {
        lock(&self.clock).time(Reading::now())
    }

    /// After a restart, no control daemon's clock may ever be heard again.
    pub fn now_by_any_clock(&self) -> Time {
        self.now().unwrap_or_else(|_| Time::now())
    }

    pub fn is_time_in_doubt(&self) -> bool {
        lock(&self.clock).is_in_doubt
    }

    /// Says whether they agree.
    pub fn compare_clock(&self, control_daemons: Time) -> bool {
        lock(&self.clock).compare(Reading::now(), control_daemons)
    }

    pub fn set_duties(&self, duties: Duties) {
        *lock(&self.duties) = Arc::new(duties);
    }
}

pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics while holding it")
}
