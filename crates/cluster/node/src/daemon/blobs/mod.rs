//! Base files on their way between nodes. Replicas that need the same blob share one fetch.

mod frames;
mod serving;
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
use wire::{Credentials, NodeId, ProgramSpec, ServiceId, ServiceSpec};

pub use self::frames::FetchRequest;
pub(super) use self::frames::{Incoming, PEER_TIMEOUT, send_pieces};
pub(super) use self::serving::serve;
pub(super) use self::upkeep::{rest_after_reading, start_collecting, start_scrubbing};
use super::Daemon;
use super::hosted::Hosted;
use super::system_files::is_manifest;
use crate::NodeAddress;
use crate::allowance::Allowance;

/// A fetch that has waited this long for its source holds up no fetch from another source.
const STALLED_AFTER: Duration = Duration::from_millis(300);
/// Each looks at every base file of the node, and most fetches fail for other reasons.
const LOOKS_FOR_DAMAGE: Allowance = Allowance::new(1, Duration::from_secs(2));
const TIME_TO_VERIFY: Duration = Duration::from_secs(3);
const LARGEST_VERIFIED: u64 = 512 << 20;

pub(super) struct Blobs {
    pub pool: Pool,
    store: BlobStore,
    uplink: Uplink,
    fetching: Mutex<Vec<Arc<Fetch>>>,
    fetched: Condvar,
    unproven: Mutex<VecDeque<Arc<TcpStream>>>,
    looks_for_damage: Mutex<Allowance>,
}

struct Fetch {
    source: NodeId,
    blobs: BTreeSet<ContentHash>,
    /// `None` while it waits for this node's own disk, as any other would too.
    awaits_source_since: Mutex<Option<Instant>>,
}

impl Fetch {
    /// Replicas of one program have their primaries all over the fleet, and each asks its own for the same files.
    fn is_worth_awaiting(&self, source: NodeId, needed: &BTreeSet<ContentHash>, store: &BlobStore) -> bool {
        let brings_nothing_else = || self.blobs.difference(needed).all(|blob| store.contains(*blob));
        let is_moving = || self.awaits_source_since.lock().is_none_or(|it| it.elapsed() < STALLED_AFTER);
        !self.blobs.is_disjoint(needed) && (source == self.source || (is_moving() && brings_nothing_else()))
    }
}

impl Blobs {
    pub fn new(pool: Pool, uplink: Uplink) -> Self {
        Self {
            store: pool.whole().store(),
            pool,
            uplink,
            fetching: Mutex::default(),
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
        let mut needed = self.still_needed(daemon, hosted, blobs)?;
        let mut fetching = self.fetching.lock();
        while fetching.iter().any(|other| other.is_worth_awaiting(from.node, &needed, &self.store)) {
            self.fetched.wait_for(&mut fetching, STALLED_AFTER / 4);
        }
        if needed.iter().any(|blob| self.store.contains(*blob)) {
            needed = self.still_needed(daemon, hosted, blobs)?;
        }
        if needed.is_empty() {
            return Ok(());
        }
        let fetch = Arc::new(Fetch {
            source: from.node,
            blobs: needed,
            awaits_source_since: Some(Instant::now()).into(),
        });
        fetching.push(fetch.clone());
        drop(fetching);

        let outcome = self.download(&daemon.credentials, hosted.service, from, &fetch);
        self.fetching.lock().retain(|other| !Arc::ptr_eq(other, &fetch));
        self.fetched.notify_all();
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

    /// Returns the manifests among them, which the service does not have yet.
    fn download(
        &self,
        credentials: &Credentials,
        service: ServiceId,
        from: NodeAddress,
        fetch: &Fetch,
    ) -> Result<Vec<ContentHash>> {
        let request = FetchRequest::Blobs(service, fetch.blobs.iter().copied().collect());
        let (mut connection, mut manifests) = (request.send(credentials, from)?, Vec::new());
        let (whole, portion) = (self.pool.whole(), self.portion(service)?);
        let note_wait = |waits: bool| *fetch.awaits_source_since.lock() = waits.then(Instant::now);
        for &blob in &fetch.blobs {
            note_wait(true);
            let is_public: bool = postcard::from_bytes(&connection.receive_blocking(PEER_TIMEOUT)?)?;
            whole.ingest(&mut Incoming::new(&mut connection, note_wait), Some(blob))?;
            if is_public {
                self.pool.publish(blob)?;
            }
            match is_manifest(&whole, blob) {
                true => manifests.push(blob),
                false => ensure!(portion.grant(blob), "base file {blob} can't be linked"),
            }
        }
        Ok(manifests)
    }

    fn upload(&self, connection: &mut Connection, service: ServiceId, blobs: Vec<ContentHash>) -> Result<()> {
        let (mut turns, store) = (Turns::new(self.uplink), self.portion(service)?.store());
        for blob in blobs {
            let file = store.open_blob(blob).with_context(|| format!("blob {blob}"))?;
            connection.send(postcard::to_stdvec(&self.pool.is_public(blob))?.into());
            send_pieces(connection, &mut turns, file)?;
        }
        Ok(())
    }
}

/// Only a node that knows the service to be placed on this one answers.
pub(super) fn fetch_spec(daemon: &Daemon, service: ServiceId, from: NodeAddress) -> Result<ServiceSpec> {
    let mut connection = FetchRequest::Spec(service).send(&daemon.credentials, from)?;
    Ok(serde_json::from_slice(&connection.receive_blocking(PEER_TIMEOUT)?)?)
}
