//! Base files on their way between nodes. Replicas that need the same blob share one transfer.

mod fetches;
mod frames;
mod serving;
mod transfer;
mod upkeep;

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::net::TcpStream;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use hosting::uplink::{Turns, Uplink};
use image::{BlobStore, BlobWriter, Pool, Portion};
use parking_lot::{Condvar, Mutex};
use state::ContentHash;
use wire::tls::Connection;
use wire::{Credentials, ProgramSpec, ServiceId, ServiceSpec};

use self::fetches::{FetchId, Fetches, Source};
pub use self::frames::FetchRequest;
pub(super) use self::frames::{Incoming, PEER_TIMEOUT, send_pieces};
pub(super) use self::serving::serve;
use self::transfer::Transfer;
pub(super) use self::upkeep::{rest_after_reading, start_collecting, start_scrubbing};
use super::Daemon;
use super::hosted::Hosted;
use super::system_files::is_manifest;
use crate::NodeAddress;
use crate::allowance::Allowance;

/// How often a fetch looks whether the blobs that it waits for have got behind others.
const LOOK_EVERY: Duration = Duration::from_millis(75);
/// Each looks at every base file of the node, and most fetches fail for other reasons.
const LOOKS_FOR_DAMAGE: Allowance = Allowance::new(1, Duration::from_secs(2));
const TIME_TO_VERIFY: Duration = Duration::from_secs(3);
const LARGEST_VERIFIED: u64 = 512 << 20;

pub(super) struct Blobs {
    pub pool: Pool,
    store: BlobStore,
    uplink: Uplink,
    fetches: Mutex<Fetches>,
    fetched: Condvar,
    unproven: Mutex<VecDeque<Arc<TcpStream>>>,
    looks_for_damage: Mutex<Allowance>,
}

impl Blobs {
    pub fn new(pool: Pool, uplink: Uplink) -> Self {
        Self {
            store: pool.whole().store(),
            pool,
            uplink,
            fetches: Mutex::default(),
            fetched: Condvar::new(),
            unproven: Mutex::default(),
            looks_for_damage: LOOKS_FOR_DAMAGE.into(),
        }
    }

    pub fn store(&self) -> &BlobStore {
        &self.store
    }

    pub fn portion(&self, service: ServiceId) -> io::Result<Portion> {
        self.pool.portion(&service.to_string())
    }

    /// The operator has a sound copy now and may not later, so as many are hashed as a call has time for.
    pub fn missing(&self, blobs: Vec<ContentHash>) -> Vec<ContentHash> {
        let began = Instant::now();
        let has_time_for = |blob| {
            let is_modest = || self.store.open_blob(blob).is_ok_and(|it| it.size() <= LARGEST_VERIFIED);
            began.elapsed() < TIME_TO_VERIFY && is_modest()
        };
        let is_damaged = |blob| has_time_for(blob) && !self.store.verify(blob).unwrap_or(false);
        blobs.into_iter().filter(|blob| is_damaged(*blob) || !self.pool.hold(*blob)).collect()
    }

    /// Gives a service the blobs that its spec names, as far as they are here.
    pub fn grant_spec(&self, hosted: &Hosted) -> io::Result<Portion> {
        let portion = self.portion(hosted.service)?;
        portion.grant_all(&Vec::from_iter(self.named_by(&hosted.assignment().spec.program)));
        Ok(portion)
    }

    fn named_by(&self, program: &ProgramSpec) -> BTreeSet<ContentHash> {
        image::listing::unstow(program, &self.store).as_ref().unwrap_or(program).blobs().collect()
    }

    /// Gives a service those that it has a right to and are here, and returns the rest. A replica or its peer
    /// could name any hash, so what may be another service's secret has to be sent again.
    fn still_needed(
        &self,
        daemon: &Daemon,
        hosted: &Hosted,
        blobs: &[ContentHash],
    ) -> io::Result<BTreeSet<ContentHash>> {
        let (portion, named) =
            (self.portion(hosted.service)?, self.named_by(&hosted.assignment().spec.program));
        let store = portion.store();
        let is_granted = |blob| {
            named.contains(&blob) && portion.grant(blob)
                || daemon.system_files.grant_public(&self.pool, &portion, blob)
        };
        Ok(blobs.iter().copied().filter(|blob| !store.contains(*blob) && !is_granted(*blob)).collect())
    }

    pub fn fetch(
        &self,
        daemon: &Daemon,
        hosted: &Hosted,
        from: NodeAddress,
        blobs: &[ContentHash],
    ) -> Result<()> {
        let outcome = self.bring(daemon, hosted, Source { service: hosted.service, from }, blobs);
        let others = hosted.nodes().into_iter().filter(|peer| peer.node != from.node);
        let sources = Vec::from_iter([from].into_iter().chain(others));
        for tree in outcome.with_context(|| format!("can't fetch base files from {}", from.node))? {
            // A file that they all have lost must not keep the service from being protected.
            daemon.gather_tree(tree, &sources)?;
            self.portion(hosted.service)?.grant(tree);
        }
        Ok(())
    }

    pub fn may_look_for_damage(&self) -> bool {
        self.looks_for_damage.lock().take(Instant::now()).is_ok()
    }

    /// Fetches what a service's spec names, from whichever of its other nodes has it.
    pub fn fetch_named(&self, daemon: &Daemon, hosted: &Hosted) -> Result<()> {
        let assignment = hosted.assignment();
        // The list of files comes first, and names the rest.
        let fetch = |from| {
            let named =
                self.named_by(&assignment.spec.program).into_iter().chain(assignment.spec.program.tree);
            self.fetch(daemon, hosted, from, &Vec::from_iter(named))
        };
        let mut outcome = Ok(());
        for &peer in assignment.placement.nodes().filter(|peer| peer.node != daemon.name) {
            outcome = fetch(peer).and_then(|()| fetch(peer));
            if outcome.is_ok() {
                break;
            }
        }
        outcome
    }

    /// The same, and they then outlast a power cut.
    pub fn keep_named(&self, daemon: &Daemon, hosted: &Hosted) -> Result<()> {
        self.fetch_named(daemon, hosted)?;
        let named = Vec::from_iter(self.named_by(&hosted.assignment().spec.program));
        self.portion(hosted.service)?.make_durable(&named).context("can't save the program's files")
    }

    /// Returns the manifests among them, which the service does not have yet.
    fn bring(
        &self,
        daemon: &Daemon,
        hosted: &Hosted,
        source: Source,
        blobs: &[ContentHash],
    ) -> Result<Vec<ContentHash>> {
        let (credentials, mut manifests) = (&daemon.credentials, Vec::new());
        // It begins before the look into the pool, so that no arrival is missed.
        let id = self.fetches.lock().begin(source, blobs.iter().copied().collect());
        let shared = self.still_needed(daemon, hosted, blobs).map_err(Into::into).and_then(|mut absent| {
            absent.retain(|blob| !self.store.contains(*blob));
            self.fetches.lock().keep_only(id, &absent);
            while let Some(claimed) = self.await_claim(id) {
                manifests.extend(self.download(credentials, source, &claimed, Some(id))?);
                self.change_fetches(|fetches| fetches.release(id));
            }
            anyhow::Ok(())
        });
        self.change_fetches(|fetches| fetches.end(id));
        shared?;
        let unproven = self.still_needed(daemon, hosted, blobs)?.into_iter();
        let unproven = Vec::from_iter(unproven.filter(|blob| !manifests.contains(blob)));
        if !unproven.is_empty() {
            manifests.extend(self.download(credentials, source, &unproven, None)?);
        }
        Ok(manifests)
    }

    /// What a fetch is to ask its source for, unless all that it lacked has come.
    fn await_claim(&self, id: FetchId) -> Option<Vec<ContentHash>> {
        let mut fetches = self.fetches.lock();
        while !fetches.is_done(id) {
            match fetches.claim(id) {
                none if none.is_empty() => _ = self.fetched.wait_for(&mut fetches, LOOK_EVERY),
                claimed => return Some(claimed),
            }
        }
        None
    }

    fn change_fetches(&self, change: impl FnOnce(&mut Fetches)) {
        change(&mut self.fetches.lock());
        self.fetched.notify_all();
    }

    /// Gives the service each blob that its own nodes have sent whole, but for the manifests, which it returns.
    /// A `carrier` ends early if it has changed its source, or if another has taken its next blob.
    fn download(
        &self,
        credentials: &Credentials,
        source: Source,
        blobs: &[ContentHash],
        carrier: Option<FetchId>,
    ) -> Result<Vec<ContentHash>> {
        let request = FetchRequest::Blobs(source.service, blobs.to_vec());
        let (mut connection, mut manifests) = (request.send(credentials, source.from)?, Vec::new());
        let (whole, portion) = (self.pool.whole(), self.portion(source.service)?);
        for &blob in
            blobs.iter().take_while(|it| carrier.is_none_or(|id| self.fetches.lock().turn_to(id, **it)))
        {
            let others = || {
                let Some(id) = carrier else { return Vec::new() };
                let sources = Vec::from_iter(self.fetches.lock().sources_of(blob));
                if sources.iter().any(|it| it.from.node != source.from.node) {
                    self.change_fetches(|fetches| fetches.release_queued(id));
                }
                sources
            };
            let mut transfer = Transfer::new(credentials, blob, (source, &mut connection), &others);
            whole.ingest(&mut transfer, Some(blob))?;
            if transfer.is_public() {
                self.pool.publish(blob)?;
            }
            match is_manifest(&whole, blob) {
                _ if transfer.sources().iter().any(|it| it.service != source.service) => {}
                true => manifests.push(blob),
                false => ensure!(portion.grant(blob), "base file {blob} can't be linked"),
            }
            if carrier.is_some_and(|id| self.fetches.lock().note_arrival(id, blob)) {
                self.fetched.notify_all();
            }
            if transfer.sources() != [source] {
                break;
            }
        }
        Ok(manifests)
    }

    /// The first begins at `offset`.
    fn upload(
        &self,
        connection: &mut Connection,
        service: ServiceId,
        blobs: Vec<ContentHash>,
        mut offset: u64,
    ) -> Result<()> {
        let (mut turns, store) = (Turns::new(self.uplink), self.portion(service)?.store());
        for blob in blobs {
            let file = store.open_blob(blob).with_context(|| format!("blob {blob}"))?;
            connection.send(postcard::to_stdvec(&self.pool.is_public(blob))?.into());
            send_pieces(connection, &mut turns, file.starting_at(std::mem::take(&mut offset)))?;
        }
        Ok(())
    }
}

/// Only a node that knows the service to be placed on this one answers.
pub(super) fn fetch_spec(daemon: &Daemon, service: ServiceId, from: NodeAddress) -> Result<ServiceSpec> {
    let mut connection = FetchRequest::Spec(service).send(&daemon.credentials, from)?;
    Ok(serde_json::from_slice(&connection.receive_blocking(PEER_TIMEOUT)?)?)
}

/// Whether a node is known to lack a base file. It then closes the connection, and so does one that has yet to find
/// its replica.
pub(super) fn is_refused(daemon: &Daemon, service: ServiceId, by: NodeAddress, blob: ContentHash) -> bool {
    let asked = FetchRequest::Blobs(service, vec![blob]).send(&daemon.credentials, by);
    asked.is_ok_and(|mut it| matches!(it.receive_blocking(PEER_TIMEOUT), Err(wire::tls::Error::Closed)))
        && fetch_spec(daemon, service, by).is_ok()
}
