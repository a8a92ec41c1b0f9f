//! Base files on their way between nodes. Replicas that need the same blob share one fetch.
//!
//! The fetcher sends one frame with a service and hashes. Each blob comes back as a frame that says whether it is
//! public, frames of bytes, and an empty frame. Only a node of that service is answered, and only with its blobs.
//! A request with no hashes is for the service's spec, which comes back as one frame of JSON.

use std::collections::{BTreeSet, VecDeque};
use std::io::{self, Read};
use std::net::{Shutdown, TcpStream};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::{Buf, Bytes};
use hosting::uplink::{Turns, Uplink};
use image::{BlobStore, BlobWriter, Pool, Portion};
use parking_lot::{Condvar, Mutex};
use state::ContentHash;
use wire::tls::{Connection, Route};
use wire::{Credentials, NodeId, ProgramSpec, Role, ServiceId, ServiceSpec};

use super::Daemon;
use super::hosted::Hosted;
use crate::NodeAddress;
use crate::allowance::Allowance;

const PEER_TIMEOUT: Duration = Duration::from_secs(3);
/// A fetch that has brought nothing for this long holds up no fetch from another source.
const STALLED_AFTER: Duration = Duration::from_millis(300);
const PIECE: u64 = 256 << 10;
/// Connections that have not proved who they are. The oldest gives way, so strangers block nobody.
const MAX_UNPROVEN: usize = 128;
/// The scrub reads this many bytes a second, and counts no read as smaller than this.
const SCRUB_RATE: f64 = 16e6;
const LEAST_READ: usize = 64 << 10;
const SCRUB_PAUSE: Duration = Duration::from_secs(120);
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
    last_progress: Mutex<Instant>,
}

impl Fetch {
    /// Replicas of one program have their primaries all over the fleet, and each asks its own for the same files.
    fn is_worth_awaiting(&self, source: NodeId, needed: &BTreeSet<ContentHash>, store: &BlobStore) -> bool {
        let brings_nothing_else = || self.blobs.difference(needed).all(|blob| store.contains(*blob));
        let is_moving = || self.last_progress.lock().elapsed() < STALLED_AFTER;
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
    fn still_needed(&self, hosted: &Hosted, blobs: &[ContentHash]) -> io::Result<BTreeSet<ContentHash>> {
        let (portion, named) =
            (self.portion(hosted.service)?, self.named_by(&hosted.assignment().spec.program));
        let store = portion.store();
        let is_granted = |blob| (named.contains(&blob) || self.pool.is_public(blob)) && portion.grant(blob);
        Ok(blobs.iter().copied().filter(|blob| !store.contains(*blob) && !is_granted(*blob)).collect())
    }

    pub fn fetch(
        &self,
        credentials: &Credentials,
        hosted: &Hosted,
        from: NodeAddress,
        blobs: &[ContentHash],
    ) -> Result<()> {
        let mut needed = self.still_needed(hosted, blobs)?;
        let mut fetching = self.fetching.lock();
        while fetching.iter().any(|other| other.is_worth_awaiting(from.node, &needed, &self.store)) {
            self.fetched.wait_for(&mut fetching, STALLED_AFTER / 4);
        }
        if needed.iter().any(|blob| self.store.contains(*blob)) {
            needed = self.still_needed(hosted, blobs)?;
        }
        if needed.is_empty() {
            return Ok(());
        }
        let fetch =
            Arc::new(Fetch { source: from.node, blobs: needed, last_progress: Instant::now().into() });
        fetching.push(fetch.clone());
        drop(fetching);

        let outcome = self.download(credentials, hosted.service, from, &fetch);
        self.fetching.lock().retain(|other| !Arc::ptr_eq(other, &fetch));
        self.fetched.notify_all();
        outcome.with_context(|| format!("can't fetch base files from {}", from.node))
    }

    pub fn may_look_for_damage(&self) -> bool {
        self.looks_for_damage.lock().take(Instant::now()).is_ok()
    }

    /// Fetches what a service's spec names, from whichever of its other nodes has it.
    pub fn fetch_named(&self, credentials: &Credentials, hosted: &Hosted, own: NodeId) -> Result<()> {
        let assignment = hosted.assignment();
        // The list of files comes first, and names the rest.
        let fetch = |from| {
            self.fetch(credentials, hosted, from, &Vec::from_iter(self.named_by(&assignment.spec.program)))
        };
        let mut outcome = Ok(());
        for &peer in assignment.placement.nodes().filter(|peer| peer.node != own) {
            outcome = fetch(peer).and_then(|()| fetch(peer));
            if outcome.is_ok() {
                break;
            }
        }
        outcome
    }

    fn download(
        &self,
        credentials: &Credentials,
        service: ServiceId,
        from: NodeAddress,
        fetch: &Fetch,
    ) -> Result<()> {
        let mut connection = Connection::connect(credentials, from.address, from.node.into(), Route::Daemon)?;
        connection.send(postcard::to_stdvec(&(service, &fetch.blobs))?.into());
        let portion = self.portion(service)?;
        for blob in &fetch.blobs {
            let is_public: bool = postcard::from_bytes(&connection.receive_blocking(PEER_TIMEOUT)?)?;
            let mut incoming =
                Incoming { connection: &mut connection, fetch, piece: Bytes::new(), ended: false };
            portion.ingest(&mut incoming, Some(*blob))?;
            if is_public {
                self.pool.publish(*blob)?;
            }
        }
        Ok(())
    }

    fn upload(&self, connection: &mut Connection, service: ServiceId, blobs: Vec<ContentHash>) -> Result<()> {
        let (mut turns, store) = (Turns::new(self.uplink), self.portion(service)?.store());
        for blob in blobs {
            let mut file = store.open_blob(blob).with_context(|| format!("blob {blob}"))?;
            connection.send(postcard::to_stdvec(&self.pool.is_public(blob))?.into());
            loop {
                let mut piece = Vec::with_capacity(PIECE as usize);
                let length = (&mut file).take(PIECE).read_to_end(&mut piece)?;
                connection.send(piece.into());
                turns.flush_blocking(connection, PEER_TIMEOUT)?;
                if length == 0 {
                    break;
                }
            }
        }
        Ok(())
    }
}

/// Removes, now and then, the base files that only replicas which have left this node used.
pub(super) fn start_collecting(daemon: Arc<Daemon>) -> io::Result<()> {
    let grace = daemon.config.blob_grace;
    let collect = move || {
        let changing = daemon.changing.lock();
        daemon.blobs.pool.keep_only(&daemon.folder.services()?.iter().map(ToString::to_string).collect())?;
        drop(changing);
        daemon.blobs.pool.collect_garbage(grace)
    };
    let keep_collecting = move || {
        loop {
            thread::sleep(grace);
            match collect() {
                Ok(0) => {}
                Ok(bytes) => tracing::info!(bytes, "removed unused base files"),
                Err(error) => tracing::warn!("can't remove unused base files: {error}"),
            }
        }
    };
    thread::Builder::new().name("collector".into()).spawn(keep_collecting).map(drop)
}

/// Reads the replicas' base files from the disk, over and over. A replica soon misses one that this removes.
pub(super) fn start_scrubbing(pool: Pool) -> io::Result<()> {
    let rest =
        |bytes: usize| thread::sleep(Duration::from_secs_f64(bytes.max(LEAST_READ) as f64 / SCRUB_RATE));
    let keep_scrubbing = move || {
        loop {
            thread::sleep(SCRUB_PAUSE);
            match pool.scrub(rest) {
                Ok(damaged) => damaged.iter().for_each(|blob| tracing::warn!("base file {blob} was damaged")),
                Err(error) => tracing::warn!("can't check base files: {error}"),
            }
        }
    };
    thread::Builder::new().name("blob-scrub".into()).spawn(keep_scrubbing).map(drop)
}

/// Only a node that knows the service to be placed on this one answers.
pub(super) fn fetch_spec(daemon: &Daemon, service: ServiceId, from: NodeAddress) -> Result<ServiceSpec> {
    let mut connection =
        Connection::connect(&daemon.credentials, from.address, from.node.into(), Route::Daemon)?;
    connection.send(postcard::to_stdvec(&(service, Vec::<ContentHash>::new()))?.into());
    Ok(serde_json::from_slice(&connection.receive_blocking(PEER_TIMEOUT)?)?)
}

fn send_spec(daemon: &Daemon, connection: &mut Connection, service: ServiceId) -> Result<()> {
    connection.send(serde_json::to_vec(&daemon.hosted(service)?.assignment().spec)?.into());
    Ok(connection.flush_blocking(PEER_TIMEOUT)?)
}

/// Answers one fetch, on a thread of its own.
pub(super) fn serve(daemon: Arc<Daemon>, socket: TcpStream) {
    let Ok(handle) = socket.try_clone().map(Arc::new) else { return };
    let mut unproven = daemon.blobs.unproven.lock();
    unproven.push_back(handle.clone());
    if unproven.len() > MAX_UNPROVEN {
        let _ = unproven.pop_front().map(|oldest| oldest.shutdown(Shutdown::Both));
    }
    drop(unproven);

    let serve = move || {
        let request = read_request(&daemon, socket);
        daemon.blobs.unproven.lock().retain(|other| !Arc::ptr_eq(other, &handle));
        match request {
            Ok((mut connection, service, blobs)) if blobs.is_empty() => {
                if let Err(error) = send_spec(&daemon, &mut connection, service) {
                    tracing::warn!(peer = ?connection.peer(), "can't send a spec: {error:#}");
                }
            }
            Ok((mut connection, service, blobs)) => {
                if let Err(error) = daemon.blobs.upload(&mut connection, service, blobs) {
                    tracing::warn!(peer = ?connection.peer(), "can't send base files: {error:#}");
                }
            }
            Err(error) => {
                tracing::debug!("turned a connection away: {error}");
                daemon.count_rejections(1);
            }
        }
    };
    // Without a thread the socket closes, and the fetcher tries again.
    let _ = thread::Builder::new().name("blobs".into()).spawn(serve);
}

fn read_request(daemon: &Daemon, socket: TcpStream) -> Result<(Connection, ServiceId, Vec<ContentHash>)> {
    let mut connection = Connection::accept(&daemon.credentials, socket, Route::Daemon, &[Role::Node])?;
    let (service, blobs) = postcard::from_bytes(&connection.receive_blocking(PEER_TIMEOUT)?)?;
    let asker = connection.peer().and_then(|peer| peer.node());
    let is_placed = daemon.hosted(service)?.status().placement.nodes().any(|it| Some(it.node) == asker);
    ensure!(is_placed, "{asker:?} is no node of the service {service}");
    Ok((connection, service, blobs))
}

/// One blob, as it arrives.
struct Incoming<'a> {
    connection: &'a mut Connection,
    fetch: &'a Fetch,
    piece: Bytes,
    ended: bool,
}

impl Read for Incoming<'_> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        if self.piece.is_empty() && !self.ended {
            self.piece = self.connection.receive_blocking(PEER_TIMEOUT).map_err(io::Error::other)?;
            *self.fetch.last_progress.lock() = Instant::now();
            self.ended = self.piece.is_empty();
        }
        let count = into.len().min(self.piece.len());
        self.piece.copy_to_slice(&mut into[..count]);
        Ok(count)
    }
}
