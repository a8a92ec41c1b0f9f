//! What nodes say to each other in a fetch.
//!
//! The fetcher sends one frame: a [`FetchRequest`], and the offset at which the first blob is to begin. Each blob comes
//! back as a frame that says whether it is public, frames of bytes, and an empty frame.

use std::io::{self, Read};
use std::time::Duration;

use anyhow::Result;
use bytes::{Buf, Bytes};
use hosting::uplink::Turns;
use serde::{Deserialize, Serialize};
use state::ContentHash;
use wire::tls::{Connection, Route};
use wire::{Credentials, ServiceId};

use crate::NodeAddress;

pub const PEER_TIMEOUT: Duration = Duration::from_secs(3);
const PIECE: u64 = 256 << 10;

#[derive(Serialize, Deserialize)]
pub enum FetchRequest {
    Blobs(ServiceId, Vec<ContentHash>),
    /// It comes back as one frame of JSON.
    Spec(ServiceId),
    SystemFiles(Vec<ContentHash>),
}

impl FetchRequest {
    pub fn send(&self, credentials: &Credentials, to: NodeAddress) -> Result<Connection> {
        self.send_from(0, credentials, to)
    }

    pub(super) fn send_from(
        &self,
        offset: u64,
        credentials: &Credentials,
        to: NodeAddress,
    ) -> Result<Connection> {
        let mut connection = Connection::connect(credentials, to.address, to.node.into(), Route::Daemon)?;
        connection.send(postcard::to_stdvec(&(self, offset))?.into());
        Ok(connection)
    }

    /// With its offset.
    pub(super) fn decode(frame: &[u8]) -> postcard::Result<(Self, u64)> {
        postcard::from_bytes(frame)
    }
}

/// Returns the hash of what it has sent.
pub fn send_pieces(
    connection: &mut Connection,
    turns: &mut Turns,
    mut file: impl Read,
) -> Result<ContentHash> {
    let mut hasher = blake3::Hasher::new();
    loop {
        let mut piece = Vec::with_capacity(PIECE as usize);
        let length = (&mut file).take(PIECE).read_to_end(&mut piece)?;
        hasher.update(&piece);
        connection.send(piece.into());
        turns.flush_blocking(connection, PEER_TIMEOUT)?;
        if length == 0 {
            return Ok(ContentHash(hasher.finalize().into()));
        }
    }
}

/// One file of those that a single source sends.
pub struct Incoming<'a> {
    connection: &'a mut Connection,
    piece: Bytes,
    ended: bool,
}

impl<'a> Incoming<'a> {
    pub fn new(connection: &'a mut Connection) -> Self {
        Self { connection, piece: Bytes::new(), ended: false }
    }
}

impl Read for Incoming<'_> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        if self.piece.is_empty() && !self.ended {
            self.piece = self.connection.receive_blocking(PEER_TIMEOUT).map_err(io::Error::other)?;
            self.ended = self.piece.is_empty();
        }
        let count = into.len().min(self.piece.len());
        self.piece.copy_to_slice(&mut into[..count]);
        Ok(count)
    }
}
