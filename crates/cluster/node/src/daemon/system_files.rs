//! The trees of system files that this node's replicas see.
//!
//! A replica acknowledges nothing whose base files it lacks, and a tree's manifest is one of those. So it is given a
//! manifest only once the files that it names are in the store. They come from this machine's own folders, and only
//! the rest from other nodes. Each comes as a frame that says whether the node has it, and if so as a blob does.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use hosting::Config;
use hosting::channel::Order;
use hosting::folder::Folder;
use hosting::uplink::Turns;
use image::{BlobWriter, Portion};
use model::RecordState;
use parking_lot::{Condvar, Mutex};
use state::ContentHash;
use trees::{Manifest, Store, SystemFolders};
use wire::tls::Connection;

use super::blobs::{self, FetchRequest, Incoming, PEER_TIMEOUT};
use super::hosted::Hosted;
use super::{Daemon, Node};
use crate::{Assignment, NodeAddress};

const PROGRESS_STEP: u8 = 4;
const REVIEW_EVERY: Duration = Duration::from_secs(60);
/// A replica can ask for any number of reviews.
const LEAST_BETWEEN_REVIEWS: Duration = Duration::from_secs(1);
const FIRST_SCRUB_AFTER: Duration = Duration::from_secs(3600);
const SCRUB_PAUSE: Duration = Duration::from_secs(6 * 3600);
/// Files' times may lag behind the clock by this much.
const TIME_GRAIN: Duration = Duration::from_secs(2);
/// Another node of a shared store may be off, and so unable to say what it needs.
const SHARED_GRACE: Duration = Duration::from_secs(24 * 3600);

pub(super) struct SystemFiles {
    store: Store,
    folders: SystemFolders,
    /// Replicas that need the same files share one fetch.
    gathering: Mutex<()>,
    /// How far the copying that is under way has come.
    percent: Mutex<Option<u8>>,
    is_review_due: Mutex<bool>,
    review_called: Condvar,
}

impl SystemFiles {
    pub fn new(config: &Config) -> Self {
        let own = || Folder(config.data.clone()).system_files();
        Self {
            store: Store::at(config.shared_system_files.clone().unwrap_or_else(own)),
            folders: SystemFolders::new(&config.system_root).hiding(config.hidden_paths.clone()),
            gathering: Mutex::default(),
            percent: Mutex::default(),
            is_review_due: Mutex::default(),
            review_called: Condvar::new(),
        }
    }

    pub fn capture(&self, since: Instant, mut progress: impl FnMut(u8)) -> io::Result<ContentHash> {
        let tree = self.store.capture(&self.folders, since, |percent| {
            *self.percent.lock() = Some(percent);
            progress(percent);
        });
        *self.percent.lock() = None;
        tree
    }

    /// Gives a replica a blob that is nobody's secret, if it is here, and says whether it has it now.
    pub fn grant_public(&self, pool: &image::Pool, portion: &Portion, blob: ContentHash) -> bool {
        let is_here = pool.is_public(blob) || self.copy_out(pool, blob).is_ok();
        is_here && (!is_manifest(&pool.whole(), blob) || self.holds(blob)) && portion.grant(blob)
    }

    fn holds(&self, tree: ContentHash) -> bool {
        self.store.is_whole(tree) && self.store.keep(tree).unwrap_or(false)
    }

    fn copy_out(&self, pool: &image::Pool, file: ContentHash) -> io::Result<()> {
        let copied = pool.whole().ingest(&mut self.store.open(file)?, Some(file));
        copied.inspect_err(|_| self.suspect(file)).and_then(|_| pool.publish(file))
    }

    fn suspect(&self, file: ContentHash) {
        if !self.store.verify(file).unwrap_or(true) {
            tracing::warn!("system file {file} is missing or damaged");
            *self.is_review_due.lock() = true;
            self.review_called.notify_one();
        }
    }
}

impl Daemon {
    /// Gets a tree's files into the store, and its manifest into the pool. Returns the files that are still lacking,
    /// or fails if the first of the `sources` may have some of them.
    pub(super) fn gather_tree(&self, tree: ContentHash, sources: &[NodeAddress]) -> Result<Vec<ContentHash>> {
        let (system, pool, asked) = (&self.system_files, &self.blobs.pool, Instant::now());
        if system.grant_public(pool, &pool.whole(), tree) && pool.hold(tree) {
            return Ok(Vec::new());
        }
        let _turn = system.gathering.lock();
        if !pool.hold(tree) && system.copy_out(pool, tree).is_err() {
            self.fetch_system_files(&mut vec![tree], sources)?;
            system.copy_out(pool, tree).context("no node has the manifest of the system files")?;
        }
        let mut manifest = Vec::new();
        self.blobs.store().open_blob(tree)?.read_to_end(&mut manifest)?;
        let mut lacking = if system.holds(tree) { Vec::new() } else { system.store.adopt(&manifest)?.1 };
        if !lacking.is_empty() {
            if let Err(error) = system.capture(asked, |_| {}) {
                tracing::warn!("can't copy this machine's system files: {error}");
            }
            lacking.retain(|file| !system.store.has(*file));
            tracing::info!(%tree, files = lacking.len(), "fetching the system files that this machine lacks");
            self.fetch_system_files(&mut lacking, sources)?;
            lacking = system.store.adopt(&manifest)?.1;
        }
        // It may have been collected meanwhile.
        if !pool.hold(tree) {
            self.blobs.store().ingest(&manifest[..], Some(tree))?;
        }
        Ok(pool.publish(tree).map(|()| lacking)?)
    }

    fn fetch_system_files(&self, lacking: &mut Vec<ContentHash>, sources: &[NodeAddress]) -> Result<()> {
        let mut outcomes = Vec::new();
        for source in sources.iter().filter(|source| source.node != self.name) {
            if !lacking.is_empty() {
                let outcome = self.download_system_files(lacking, *source);
                outcomes
                    .push(outcome.with_context(|| format!("can't fetch system files from {}", source.node)));
                lacking.retain(|file| !self.system_files.store.has(*file));
            }
        }
        *self.system_files.percent.lock() = None;
        outcomes.into_iter().next().filter(|_| !lacking.is_empty()).unwrap_or(Ok(()))
    }

    fn download_system_files(&self, files: &[ContentHash], from: NodeAddress) -> Result<()> {
        let batch = self.system_files.store.batch()?;
        let mut connection = FetchRequest::SystemFiles(files.to_vec()).send(&self.credentials, from)?;
        let outcome = (0..files.len()).try_for_each(|done| {
            *self.system_files.percent.lock() = Some((100 * done / files.len()) as u8);
            if postcard::from_bytes(&connection.receive_blocking(PEER_TIMEOUT)?)? {
                let (hash, _) = batch.add(Incoming::new(&mut connection))?;
                ensure!(hash == files[done], "its copy of {} is damaged", files[done]);
            }
            Ok(())
        });
        // What has come need not come again.
        batch.finish()?;
        outcome
    }

    /// Any node may have them, since any user of some machine could read them.
    pub(super) fn upload_system_files(
        &self,
        connection: &mut Connection,
        files: &[ContentHash],
    ) -> Result<()> {
        let mut turns = Turns::new(self.uplink);
        for &file in files {
            let opened = match self.system_files.store.open(file) {
                Err(error) if error.kind() == ErrorKind::NotFound => None,
                opened => Some(opened.inspect_err(|_| self.system_files.suspect(file))?),
            };
            connection.send(postcard::to_stdvec(&opened.is_some())?.into());
            let sent = opened.map(|opened| blobs::send_pieces(connection, &mut turns, opened));
            if sent.as_ref().is_some_and(|sent| sent.as_ref().ok() != Some(&file)) {
                self.system_files.suspect(file);
            }
            sent.transpose()?;
        }
        Ok(connection.flush_blocking(PEER_TIMEOUT)?)
    }

    /// Keeps every tree that a replica here has, mends those that have lost files, and drops the others.
    fn review_trees(&self, started: Instant) -> Result<()> {
        let (store, began) = (&self.system_files.store, SystemTime::now());
        let (mut wanted, mut asked) = (BTreeSet::new(), BTreeSet::new());
        for service in self.folder.services()? {
            let hosted = self.hosted(service).ok();
            if hosted.as_ref().is_some_and(|hosted| hosted.status().wanted.1.program.whole_base) {
                continue;
            }
            let peers = hosted.map_or(Vec::new(), |hosted| hosted.nodes());
            for tree in manifests_in(&self.blobs.portion(service)?)? {
                let nodes = Vec::from_iter(peers.iter().map(|peer| peer.node));
                wanted.insert(tree);
                if !asked.insert((tree, nodes)) || store.keep(tree)? {
                    continue;
                }
                match self.gather_tree(tree, &peers).map(|lacking| lacking.len()) {
                    Ok(0) => {}
                    Ok(files) => tracing::warn!(%service, %tree, files, "no node has some system files"),
                    Err(error) => tracing::warn!(%service, %tree, "{error:#}"),
                }
            }
        }
        let grace = self.config.shared_system_files.as_ref().map_or(self.config.blob_grace, |_| SHARED_GRACE);
        // Nothing was kept while the node was off, and a replica may have yet to fetch a damaged manifest again.
        if started.elapsed() < self.config.blob_grace {
            return Ok(());
        }
        // One that a replica has been given meanwhile was kept since then.
        match store.collect_garbage(began - grace.max(TIME_GRAIN), &wanted)? {
            0 => {}
            bytes => tracing::info!(bytes, "removed unused system files"),
        }
        Ok(())
    }
}

impl Node {
    /// This machine's tree, as it was at most so long ago.
    pub fn capture_tree(&self, age: Duration) -> Result<ContentHash> {
        let since = Instant::now().checked_sub(age).unwrap_or_else(Instant::now);
        self.0.system_files.capture(since, |_| {}).map_err(|cause| self.0.cannot_capture(cause).into())
    }

    /// Returns the files of the tree that neither this machine has, nor any of the `sources` that answers.
    pub fn gather_tree(&self, tree: ContentHash, sources: &[NodeAddress]) -> Result<Vec<ContentHash>> {
        self.0.gather_tree(tree, sources)
    }

    pub fn system_files_percent(&self) -> Option<u8> {
        *self.0.system_files.percent.lock()
    }
}

impl Daemon {
    /// Does the slow part of what a launch or a first copy will ask for. If it fails, they find that out for themselves.
    pub(super) fn prepare_system_files(&self, hosted: &Hosted) -> Result<()> {
        let Assignment { placement, spec, .. } = &hosted.original;
        let launches = placement.standing.state == RecordState::Pending
            && !placement.standing.is_import
            && placement.standing.recovery.is_none();
        let is_founder = placement.members.first().is_some_and(|first| first.node == self.name);
        let tell = |percent| {
            let mut status = hosted.status();
            let is_news = std::mem::replace(&mut status.report.system_files_percent, percent) != percent;
            let report = (is_news && !status.ended).then(|| status.report.clone());
            drop(status);
            report.inspect(|report| (self.on_report.lock())(report));
        };
        let since = Instant::now();
        hosted.status().unlaunched_since = launches.then_some(since);
        if launches && !spec.program.whole_base && (is_founder || self.system_files.store.latest().is_none())
        {
            let _ = self.system_files.capture(since, |percent| tell(Some(percent - percent % PROGRESS_STEP)));
            tell(None);
        }
        hosted.status().has_system_files = true;
        hosted.tell(&Order::SystemFilesTaken);
        Ok(())
    }

    fn cannot_capture(&self, cause: io::Error) -> io::Error {
        io::Error::other(format!(
            "{} can't copy its system files ({cause}): make room, give its node --hide-path, or use --image",
            self.name
        ))
    }
}

/// What a replica's process may ask of the pool, and of the store.
pub(super) struct Supplier<'a> {
    pub daemon: &'a Daemon,
    pub hosted: &'a Hosted,
    pub portion: Portion,
}

impl std::fmt::Debug for Supplier<'_> {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.portion.fmt(out)
    }
}

impl BlobWriter for Supplier<'_> {
    fn ingest(&self, from: &mut dyn Read, expected: Option<ContentHash>) -> io::Result<(ContentHash, u64)> {
        self.portion.ingest(from, expected)
    }

    fn ingest_file(&self, file: &File) -> io::Result<(ContentHash, u64)> {
        self.portion.ingest_file(file)
    }

    fn verify(&self, blob: ContentHash) -> io::Result<bool> {
        self.portion.verify(blob)
    }

    fn make_durable(&self, blobs: &[ContentHash]) -> io::Result<()> {
        self.portion.make_durable(blobs)
    }

    fn give_up(
        &self,
        blobs: &[ContentHash],
        unless_offered_within: Duration,
    ) -> io::Result<Vec<ContentHash>> {
        self.portion.give_up(blobs, unless_offered_within)
    }

    fn take_tree(&self) -> io::Result<ContentHash> {
        // A later launch is an operator's second try, perhaps after installing the program.
        let since = self.hosted.status().unlaunched_since.take().unwrap_or_else(Instant::now);
        let captured = self.daemon.system_files.capture(since, |_| {});
        let tree = captured.map_err(|cause| self.daemon.cannot_capture(cause))?;
        self.take_system_file(tree).map(|()| tree)
    }

    fn take_system_file(&self, file: ContentHash) -> io::Result<()> {
        let (system, pool) = (&self.daemon.system_files, &self.daemon.blobs.pool);
        if system.grant_public(pool, &self.portion, file) {
            return Ok(());
        }
        system.suspect(file);
        system.copy_out(pool, file)?;
        self.portion.grant(file).then_some(()).ok_or(ErrorKind::NotFound.into())
    }
}

pub(super) fn start_upkeep(daemon: Arc<Daemon>) -> io::Result<()> {
    let (scrubber, started) = (daemon.clone(), Instant::now());
    let keep_scrubbing = move || {
        thread::sleep(FIRST_SCRUB_AFTER);
        loop {
            match scrubber.system_files.store.scrub(|bytes| blobs::rest_after_reading(bytes as usize)) {
                Ok(0) => {}
                Ok(files) => tracing::warn!(files, "system files were damaged"),
                Err(error) => tracing::warn!("can't check system files: {error}"),
            }
            thread::sleep(SCRUB_PAUSE);
        }
    };
    let keep_reviewing = move || {
        let SystemFiles { is_review_due, review_called, .. } = &daemon.system_files;
        loop {
            if let Err(error) = daemon.review_trees(started) {
                tracing::warn!("can't review the system files: {error:#}");
            }
            thread::sleep(LEAST_BETWEEN_REVIEWS);
            let mut is_due = is_review_due.lock();
            review_called.wait_while_for(&mut is_due, |it| !*it, REVIEW_EVERY.min(daemon.config.blob_grace));
            *is_due = false;
        }
    };
    thread::Builder::new().name("tree-scrub".into()).spawn(keep_scrubbing)?;
    thread::Builder::new().name("tree-review".into()).spawn(keep_reviewing).map(drop)
}

fn manifests_in(portion: &Portion) -> io::Result<Vec<ContentHash>> {
    let names = fs::read_dir(portion.folder())?.map(|entry| Ok(entry?.file_name()));
    let names = names.collect::<io::Result<Vec<_>>>()?;
    let blobs = names.iter().filter_map(|name| image::parse_hash(name.to_str()?));
    Ok(blobs.filter(|blob| is_manifest(portion, *blob)).collect())
}

pub(super) fn is_manifest(portion: &Portion, blob: ContentHash) -> bool {
    let mut start = [0; Manifest::SIGNATURE_BYTES];
    let read =
        File::open(portion.folder().join(blob.to_string())).and_then(|mut it| it.read_exact(&mut start));
    read.is_ok() && Manifest::begins(&start)
}
