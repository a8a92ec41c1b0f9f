//! What a node's files that were set aside are worth to a recovery.
//!
//! Finding out takes reading them all, so one thread does it for all who ask, and outlasts them. What it could not
//! read is unknown, and is tried again: a recovery waits for it.

use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, thread};

use anyhow::{Result, anyhow, bail};
use control::agent::STILL_READING;
use hosting::damage::{Findings, Salvage, folders_aside};
use parking_lot::{Condvar, Mutex};
use state::ContentHash;
use wire::NodeId;

use super::Daemon;
use super::blobs::is_refused;
use super::hosted::Hosted;
use crate::{NodeAddress, Surviving};

const TRY_AGAIN_AFTER: Duration = Duration::from_secs(2);
/// An operator who asks later than this may have mended something, and has the files read again.
const FRESH_FOR: Duration = Duration::from_secs(60);
/// Well within the time that a command gives a call.
const LONGEST_WAIT: Duration = Duration::from_secs(15);

#[derive(Clone, Default)]
pub(super) struct Worth {
    pub copy: Option<Surviving>,
    lacking: Vec<ContentHash>,
    /// The other nodes that may have one of those base files, and have not said.
    pub unheard: BTreeSet<NodeId>,
}

impl Worth {
    /// For when it is all that the node has: a copy that only waits for a base file is not "none".
    pub fn copy_if_known(&self) -> Result<Option<Surviving>> {
        match (self.copy, self.lacking.first(), self.unheard.first()) {
            (None, Some(blob), Some(node)) => {
                bail!("its files that were set aside need the base file {blob}, which {node} may have")
            }
            _ => Ok(self.copy),
        }
    }
}

#[derive(Default)]
pub(super) struct Appraisal {
    progress: Mutex<Progress>,
    finished: Condvar,
    /// Locked while the files are being read.
    last_reading: Mutex<Option<Reading>>,
}

#[derive(Default)]
struct Progress {
    is_running: bool,
    latest: Option<Answer>,
}

#[derive(Clone)]
struct Answer {
    worth: Result<Worth, String>,
    /// That of the service's record when it was asked for.
    generation: u64,
    at: Instant,
}

struct Reading {
    /// The inodes of the folders.
    of: Vec<Option<u64>>,
    ended: Instant,
    worth: Worth,
}

impl Daemon {
    /// For a record of this generation, if it is known. It never waits.
    pub(super) fn worth_for_report(self: &Arc<Self>, hosted: &Arc<Hosted>, generation: u64) -> Option<Worth> {
        let mut progress = hosted.appraisal.progress.lock();
        let latest = progress.latest.clone().filter(|it| it.generation >= generation);
        let is_open = |it: &Answer| !it.worth.as_ref().is_ok_and(|worth| worth.lacking.is_empty());
        if latest.as_ref().is_none_or(|it| is_open(it) && it.at.elapsed() >= TRY_AGAIN_AFTER) {
            self.start_appraisal(hosted, &mut progress, Duration::MAX);
        }
        latest?.worth.ok()
    }

    pub(super) fn worth_for_operator(self: &Arc<Self>, hosted: &Arc<Hosted>) -> Result<Worth> {
        let Appraisal { progress, finished, .. } = &hosted.appraisal;
        let mut progress = progress.lock();
        self.start_appraisal(hosted, &mut progress, FRESH_FOR);
        finished.wait_while_for(&mut progress, |it| it.is_running, LONGEST_WAIT);
        match progress.latest.clone().filter(|_| !progress.is_running) {
            Some(answer) => answer.worth.map_err(anyhow::Error::msg),
            None => Err(anyhow!(STILL_READING)),
        }
    }

    /// Reads the files once more. If they have changed, the next report says so.
    pub(super) fn salvage(&self, hosted: &Hosted) -> Result<Option<Salvage>> {
        let (mut last, generation) = (hosted.appraisal.last_reading.lock(), hosted.generation());
        let salvage = self.read_files_aside(hosted, &mut last);
        self.answer(hosted, generation, salvage.as_ref().map(|(worth, _)| worth.clone()));
        salvage.map(|(_, salvage)| salvage)
    }

    fn start_appraisal(self: &Arc<Self>, hosted: &Arc<Hosted>, progress: &mut Progress, fresh_for: Duration) {
        let (daemon, hosted) = (self.clone(), hosted.clone());
        let appraise = move || {
            let (mut last, generation) = (hosted.appraisal.last_reading.lock(), hosted.generation());
            let worth = daemon.appraise(&hosted, &mut last, fresh_for);
            daemon.answer(&hosted, generation, worth.as_ref().cloned());
            hosted.appraisal.progress.lock().is_running = false;
            hosted.appraisal.finished.notify_all();
        };
        // Without a thread, whoever asks next tries again.
        progress.is_running =
            progress.is_running || thread::Builder::new().name("salvage".into()).spawn(appraise).is_ok();
    }

    fn answer(&self, hosted: &Hosted, generation: u64, worth: Result<Worth, &anyhow::Error>) {
        let worth = worth.map_err(|error| format!("{error:#}"));
        if let Err(error) = &worth {
            tracing::warn!(service = %hosted.original.name, "can't tell what could be salvaged: {error}");
        }
        hosted.appraisal.progress.lock().latest = Some(Answer { worth, generation, at: Instant::now() });
        let report = hosted.status().report.clone();
        (self.on_report.lock())(&report);
    }

    fn appraise(&self, hosted: &Hosted, last: &mut Option<Reading>, fresh_for: Duration) -> Result<Worth> {
        let folders = self.inodes_aside(hosted)?;
        if let Some(Reading { worth, .. }) =
            last.as_ref().filter(|it| it.of == folders && it.ended.elapsed() < fresh_for)
        {
            let mut peers = Peers::of(self, hosted);
            if !worth.lacking.iter().any(|blob| peers.fetch(*blob)) {
                return Ok(Worth { unheard: peers.unheard, ..worth.clone() });
            }
        }
        self.read_files_aside(hosted, last).map(|(worth, _)| worth)
    }

    fn read_files_aside(
        &self,
        hosted: &Hosted,
        last: &mut Option<Reading>,
    ) -> Result<(Worth, Option<Salvage>)> {
        *last = None;
        let (of, mut peers) = (self.inodes_aside(hosted)?, Peers::of(self, hosted));
        if of.is_empty() {
            return Ok(Default::default());
        }
        let (store, blobs) = (self.folder.store(hosted.service), self.blobs.portion(hosted.service)?.store());
        let Findings { best, lacking } = Salvage::beside(&store, &blobs, |blob| peers.fetch(blob))?;
        let worth = Worth { copy: best.as_ref().map(Salvage::surviving), lacking, unheard: peers.unheard };
        *last = Some(Reading { of, ended: Instant::now(), worth: worth.clone() });
        Ok((worth, best))
    }

    fn inodes_aside(&self, hosted: &Hosted) -> io::Result<Vec<Option<u64>>> {
        let folders = folders_aside(&self.folder.store(hosted.service))?;
        Ok(folders.iter().map(|folder| Some(folder.metadata().ok()?.ino())).collect())
    }
}

/// The service's other nodes, as sources of base files.
struct Peers<'a> {
    daemon: &'a Daemon,
    hosted: &'a Hosted,
    all: Vec<NodeAddress>,
    unheard: BTreeSet<NodeId>,
}

impl<'a> Peers<'a> {
    fn of(daemon: &'a Daemon, hosted: &'a Hosted) -> Self {
        let all = hosted.nodes().into_iter().filter(|peer| peer.node != daemon.name).collect();
        Self { daemon, hosted, all, unheard: BTreeSet::new() }
    }

    fn fetch(&mut self, blob: ContentHash) -> bool {
        let mut unheard = Vec::new();
        for (place, &peer) in self.all.iter().enumerate() {
            if self.daemon.blobs.fetch(self.daemon, self.hosted, peer, &[blob]).is_ok() {
                // Whoever gave the last is asked first, since one that is down takes seconds to fail.
                self.all.swap(0, place);
                return true;
            }
            unheard.extend((!is_refused(self.daemon, self.hosted.service, peer, blob)).then_some(peer.node));
        }
        self.unheard.extend(unheard);
        false
    }
}
