//! A large image is loaded on another thread, while the replica votes and acknowledges from its log.
//!
//! The daemon gets no report meanwhile, so nobody counts this replica as a copy. If the load fails, the process ends.
//! The next one loads before it takes part, and judges the files.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use hosting::damage::lost_blobs;
use image::store::{Loaded, Loader};
use image::{BlobStore, Image};
use mio::Waker;
use replica::Input;
use state::ContentHash;

use crate::Process;
use crate::load_turns::{self, LoadTurns};

/// A smaller checkpoint is loaded in about the time that it takes to find the others.
pub(crate) const LARGE_CHECKPOINT: u64 = 64 << 20;
/// The others may be waiting for this replica to lead, and could do without one that is silent.
const LONGEST_READ: Duration = Duration::from_secs(30);

pub(crate) struct Loading {
    /// With the image's base files that are damaged or missing.
    outcome: mpsc::Receiver<Result<(Loaded, BTreeSet<ContentHash>)>>,
    turns: Arc<Mutex<LoadTurns>>,
}

impl Loading {
    pub fn start(
        (loader, empty): (Loader, Image),
        turns: Arc<Mutex<LoadTurns>>,
        blobs: BlobStore,
        waker: Arc<Waker>,
    ) -> Result<Self> {
        let hashing = turns.clone();
        let load = move || {
            let loaded = loader.load(empty)?;
            let note_progress = || load_turns::lock(&hashing).note_progress(Instant::now());
            let lost = lost_blobs(&blobs, &loaded.image.blobs().collect(), note_progress)?;
            Ok((loaded, lost))
        };
        // The event loop reads the daemon's orders from now on.
        load_turns::lock(&turns).set_precedence(replica::Precedence::Awaited);
        let (sender, outcome) = mpsc::channel();
        shortage::spawn("load", move || {
            let _ = sender.send(load());
            let _ = waker.wake();
        })?;
        Ok(Self { outcome, turns })
    }
}

impl Process {
    pub(super) fn review_load(&mut self, now: Instant) -> Result<()> {
        let Some(Loading { outcome, turns }) = &self.loading else { return Ok(()) };
        let (loaded, lost) = match outcome.try_recv() {
            Ok(outcome) => outcome.context("can't load the image")?,
            Err(mpsc::TryRecvError::Disconnected) => bail!("the thread that loads the image has ended"),
            Err(mpsc::TryRecvError::Empty) => {
                let mut turns = load_turns::lock(turns);
                turns.set_precedence(self.replica.precedence(self.replica.clock.moment(now)));
                ensure!(turns.stood_still_for(now) < LONGEST_READ, "loading the image has come to a halt");
                return Ok(());
            }
        };
        tracing::info!(took = ?self.replica.clock.zero.elapsed(), "loaded");
        self.loading = None;
        self.service.take_image(self.disk.take_loaded(loaded, lost));
        // It must know what the image lacks before it may lead.
        self.disk.tell_progress(now, &self.service, &mut self.replica, &mut self.trace)?;
        self.replica.tell(Input::Loading(false));
        Ok(())
    }
}
