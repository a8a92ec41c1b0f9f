//! One blob as it arrives. If its source falls silent, it goes on at its offset from another.
//! So a wrong guess costs only the bytes that were on their way.

use std::io::{self, ErrorKind, Read};
use std::time::Duration;

use anyhow::Result;
use bytes::{Buf, Bytes};
use state::ContentHash;
use wire::tls::{self, Connection};
use wire::{Credentials, NodeId};

use super::fetches::Source;
use super::frames::{FetchRequest, PEER_TIMEOUT};

const STALLED_AFTER: Duration = Duration::from_millis(300);

pub struct Transfer<'a> {
    credentials: &'a Credentials,
    blob: ContentHash,
    /// Gives the other sources. It is called only when this one has failed or fallen silent.
    others: &'a dyn Fn() -> Vec<Source>,
    /// Each that it has turned to, with the present one last.
    sources: Vec<Source>,
    failed: Vec<NodeId>,
    connection: &'a mut Connection,
    /// How many of the blob's bytes have.
    arrived: u64,
    /// Whether the present source has sent it.
    has_heading: bool,
    is_public: bool,
    piece: Bytes,
    has_ended: bool,
}

impl<'a> Transfer<'a> {
    /// The blob is the next that `source` sends on `connection`.
    pub fn new(
        credentials: &'a Credentials,
        blob: ContentHash,
        (source, connection): (Source, &'a mut Connection),
        others: &'a dyn Fn() -> Vec<Source>,
    ) -> Self {
        let (failed, arrived, has_heading, piece, has_ended) = Default::default();
        let (sources, is_public) = (vec![source], true);
        Self {
            credentials,
            blob,
            others,
            sources,
            failed,
            connection,
            arrived,
            has_heading,
            is_public,
            piece,
            has_ended,
        }
    }

    /// By the word of every source that has answered. One of them may have sent none of it.
    pub fn is_public(&self) -> bool {
        self.is_public
    }

    pub fn sources(&self) -> &[Source] {
        &self.sources
    }

    /// Only time in which this thread has waited on a socket is silence.
    fn await_piece(&mut self) -> Result<()> {
        let (mut silence, mut patience) = (Duration::ZERO, STALLED_AFTER);
        loop {
            let Err(error) = self.receive_piece(patience) else { return Ok(()) };
            let node = self.sources[self.sources.len() - 1].from.node;
            let is_silent =
                matches!(error.downcast_ref(), Some(tls::Error::Io(it)) if it.kind() == ErrorKind::TimedOut);
            match is_silent {
                true => silence += patience,
                false => self.failed.push(node),
            }
            match self.next_source(node) {
                _ if silence >= PEER_TIMEOUT => return Err(error),
                Some(next) => {
                    let (blob, offset, to) = (self.blob, self.arrived, next.from.node);
                    tracing::info!(%blob, offset, "a base file goes on from {to}, since {node} has failed: {error}");
                    let request = FetchRequest::Blobs(next.service, vec![blob]);
                    *self.connection = request.send_from(offset, self.credentials, next.from)?;
                    self.sources.push(next);
                    // Where every handshake is slow, one must get to its end.
                    (self.has_heading, patience) = (false, patience.max(silence));
                }
                None if is_silent => {}
                None => return Err(error),
            }
        }
    }

    /// On the node that was tried longest ago.
    fn next_source(&self, present: NodeId) -> Option<Source> {
        let last_try = |node| self.sources.iter().rposition(|it| it.from.node == node);
        let may_answer = |it: &Source| it.from.node != present && !self.failed.contains(&it.from.node);
        (self.others)().into_iter().filter(may_answer).min_by_key(|it| last_try(it.from.node))
    }

    fn receive_piece(&mut self, patience: Duration) -> Result<()> {
        if !self.has_heading {
            self.is_public &= postcard::from_bytes::<bool>(&self.connection.receive_blocking(patience)?)?;
            self.has_heading = true;
        }
        self.piece = self.connection.receive_blocking(patience)?;
        self.has_ended = self.piece.is_empty();
        self.arrived += self.piece.len() as u64;
        Ok(())
    }
}

impl Read for Transfer<'_> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        while self.piece.is_empty() && !self.has_ended {
            self.await_piece().map_err(io::Error::other)?;
        }
        let count = into.len().min(self.piece.len());
        self.piece.copy_to_slice(&mut into[..count]);
        Ok(count)
    }
}
