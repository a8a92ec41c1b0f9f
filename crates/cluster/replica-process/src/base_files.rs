//! Keeps track of whether the replica still has every base file that it needs.
//!
//! Whoever finds one damaged removes it: a reader in this process, another replica, or the daemon's scrub. So it is
//! enough to look, now and then and on another thread, which are there.

use std::collections::BTreeSet;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use image::{BlobStore, Image};
use mio::Waker;
use state::ContentHash;

const LOOK_EVERY: Duration = Duration::from_secs(5);
/// A service with many files waits this much longer for each.
const PER_FILE: Duration = Duration::from_millis(1);
/// While some are lost. Each look is followed by a try to fetch them.
const RETRY: Duration = Duration::from_millis(250);

pub(crate) struct BaseFiles {
    store: BlobStore,
    waker: Arc<Waker>,
    /// What the entries need that the image has yet to settle, by their index.
    logged: Vec<(u64, ContentHash)>,
    lost: BTreeSet<ContentHash>,
    look: Option<mpsc::Receiver<BTreeSet<ContentHash>>>,
    next_look: Instant,
}

impl BaseFiles {
    pub fn new(
        store: BlobStore,
        waker: Arc<Waker>,
        logged: Vec<(u64, ContentHash)>,
        lost: BTreeSet<ContentHash>,
    ) -> Self {
        let next_look = Instant::now() + if lost.is_empty() { LOOK_EVERY } else { Duration::ZERO };
        Self { store, waker, logged, lost, look: None, next_look }
    }

    pub fn lost(&self) -> &BTreeSet<ContentHash> {
        &self.lost
    }

    pub fn note_lost(&mut self, lost: BTreeSet<ContentHash>) {
        self.lost.extend(lost);
        self.next_look = Instant::now() + if self.lost.is_empty() { LOOK_EVERY } else { Duration::ZERO };
    }

    pub fn is_any_still_lost(&self) -> bool {
        self.lost.iter().any(|blob| !self.store.contains(*blob))
    }

    pub fn is_any_logged(&self) -> bool {
        !self.logged.is_empty()
    }

    pub fn logged_after(&self, index: u64) -> impl Iterator<Item = ContentHash> {
        self.logged.iter().filter(move |(entry, _)| *entry > index).map(|(_, blob)| *blob)
    }

    pub fn note_entry(&mut self, index: u64, blobs: &[ContentHash]) {
        self.logged.extend(blobs.iter().map(|blob| (index, *blob)));
    }

    /// The log's entries from `index` on are replaced. Returns what those needed.
    pub fn drop_entries(&mut self, index: u64) -> impl Iterator<Item = ContentHash> {
        let kept = self.logged.partition_point(|(entry, _)| *entry < index);
        self.logged.drain(kept..).map(|(_, blob)| blob)
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.look.is_none().then_some(self.next_look)
    }

    /// Says whether a look has ended, so that `lost` is up to date.
    pub fn review(&mut self, now: Instant, image: &Image) -> bool {
        let Some(look) = &self.look else {
            if now >= self.next_look || self.store.take_miss() {
                self.start_look(now, image);
            }
            return false;
        };
        match look.try_recv() {
            Ok(lost) => self.lost = lost,
            Err(mpsc::TryRecvError::Empty) => return false,
            Err(mpsc::TryRecvError::Disconnected) => {}
        }
        self.look = None;
        if !self.lost.is_empty() {
            self.next_look = now + RETRY;
        }
        true
    }

    fn start_look(&mut self, now: Instant, image: &Image) {
        self.logged.retain(|(index, _)| *index > image.settled_index());
        let needed = Vec::from_iter(image.blobs().chain(self.logged.iter().map(|(_, blob)| *blob)));
        self.next_look = now + LOOK_EVERY + PER_FILE * needed.len() as u32;
        let (store, waker, was_lost) = (self.store.clone(), self.waker.clone(), self.lost.clone());
        let (sender, receiver) = mpsc::channel();
        let look = move || {
            let (there, mut lost): (Vec<_>, _) = needed.into_iter().partition(|blob| store.contains(*blob));
            let back = Vec::from_iter(there.into_iter().filter(|blob| was_lost.contains(blob)));
            if !back.is_empty() && store.make_durable(&back).is_err() {
                lost.extend(back);
            }
            let _ = sender.send(BTreeSet::from_iter(lost));
            let _ = waker.wake();
        };
        // Without a thread, the next look will have to do.
        self.look = thread::Builder::new().name("base-files".into()).spawn(look).ok().map(|_| receiver);
    }
}
