//! Base files on their way between nodes. Replicas that need the same blob share one fetch.
//!
//! The fetcher sends one frame of hashes. Each blob comes back as frames of bytes, then an empty frame.

use std::collections::{BTreeSet, VecDeque};
use std::io::{self, Read};
use std::net::{Shutdown, TcpStream};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bytes::{Buf, Bytes};
use hosting::uplink::{Turns, Uplink};
use image::BlobStore;
use parking_lot::{Condvar, Mutex};
use state::ContentHash;
use wire::tls::{self, Connection, Route};
use wire::{Credentials, NodeId, Role};

use super::Daemon;
use crate::NodeAddress;

const PATIENCE: Duration = Duration::from_secs(3);
/// A fetch that has brought nothing for this long holds up no fetch from another source.
const STALLED_AFTER: Duration = Duration::from_millis(300);
const PIECE: u64 = 256 << 10;
/// Connections that have not proved who they are. The oldest gives way, so strangers block nobody.
const MAX_UNPROVEN: usize = 128;

pub(super) struct Blobs {
    store: BlobStore,
    uplink: Uplink,
    fetching: Mutex<Vec<Arc<Fetch>>>,
    fetched: Condvar,
    unproven: Mutex<VecDeque<Arc<TcpStream>>>,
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
    pub fn new(store: BlobStore, uplink: Uplink) -> Self {
        Self {
            store,
            uplink,
            fetching: Mutex::default(),
            fetched: Condvar::new(),
            unproven: Mutex::default(),
        }
    }

    pub fn store(&self) -> &BlobStore {
        &self.store
    }

    pub fn fetch(&self, credentials: &Credentials, from: NodeAddress, blobs: &[ContentHash]) -> Result<()> {
        let mut needed = BTreeSet::from_iter(blobs.iter().copied());
        let mut fetching = self.fetching.lock();
        while fetching.iter().any(|other| other.is_worth_awaiting(from.node, &needed, &self.store)) {
            self.fetched.wait_for(&mut fetching, STALLED_AFTER / 4);
        }
        needed.retain(|blob| !self.store.contains(*blob));
        if needed.is_empty() {
            return Ok(());
        }
        let fetch =
            Arc::new(Fetch { source: from.node, blobs: needed, last_progress: Instant::now().into() });
        fetching.push(fetch.clone());
        drop(fetching);

        let outcome = self.download(credentials, from, &fetch);
        self.fetching.lock().retain(|other| !Arc::ptr_eq(other, &fetch));
        self.fetched.notify_all();
        outcome.with_context(|| format!("can't fetch base files from {}", from.node))
    }

    fn download(&self, credentials: &Credentials, from: NodeAddress, fetch: &Fetch) -> Result<()> {
        let mut connection = Connection::connect(credentials, from.address, from.node.into(), Route::Daemon)?;
        connection.send(postcard::to_stdvec(&Vec::from_iter(&fetch.blobs))?.into());
        for blob in &fetch.blobs {
            let incoming = Incoming { connection: &mut connection, fetch, piece: Bytes::new(), ended: false };
            self.store.ingest(incoming, Some(*blob))?;
        }
        Ok(())
    }

    fn upload(&self, connection: &mut Connection, request: &[u8]) -> Result<()> {
        let mut turns = Turns::new(self.uplink);
        for blob in postcard::from_bytes::<Vec<ContentHash>>(request)? {
            let file = self.store.open_blob(blob).with_context(|| format!("blob {blob}"))?;
            loop {
                let mut piece = Vec::with_capacity(PIECE as usize);
                let length = (&file).take(PIECE).read_to_end(&mut piece)?;
                connection.send(piece.into());
                turns.flush_blocking(connection, PATIENCE)?;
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
        let users = daemon.folder.services()?.iter().map(ToString::to_string).collect();
        daemon.blobs.store.collect_garbage(&users, grace)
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
        let request = read_request(&daemon.credentials, socket);
        daemon.blobs.unproven.lock().retain(|other| !Arc::ptr_eq(other, &handle));
        match request {
            Ok((mut connection, request)) => {
                if let Err(error) = daemon.blobs.upload(&mut connection, &request) {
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

fn read_request(credentials: &Credentials, socket: TcpStream) -> Result<(Connection, Bytes), tls::Error> {
    let mut connection = Connection::accept(credentials, socket, Route::Daemon, &[Role::Node])?;
    let request = connection.receive_blocking(PATIENCE)?;
    Ok((connection, request))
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
            self.piece = self.connection.receive_blocking(PATIENCE).map_err(io::Error::other)?;
            *self.fetch.last_progress.lock() = Instant::now();
            self.ended = self.piece.is_empty();
        }
        let count = into.len().min(self.piece.len());
        self.piece.copy_to_slice(&mut into[..count]);
        Ok(count)
    }
}
