//! A copy's way where [TCP would crawl](super::dial): the link that its two replicas have already.
//!
//! Clients may be waiting for an increment, and a new TCP connection needs twenty round trips for what the link
//! carries in five. No epoch queues behind it, since a replica that copies is sent none.

use std::collections::VecDeque;
use std::sync::mpsc::{Receiver, Sender, TryRecvError};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use wire::NodeId;
use wire::quic::Lane;

use super::copies::{COPY_TIMEOUT, CopyRequest};
use super::links::{Header, Links};

/// Frames that the receiver has not taken yet: as much as a link has in flight at most.
const WINDOW: usize = 64;

#[derive(Debug, Serialize, Deserialize)]
pub enum Step {
    Request(CopyRequest),
    /// The rest of the frame is the offer, or the next chunk.
    Frame,
    /// The receiver has room for one more.
    Taken,
    /// From either end: no more will come, or none is wanted.
    Ended,
}

/// One copy on one link. A link that is replaced loses frames, so the copy ends with it.
#[derive(Clone, Copy)]
pub(super) struct Transfer {
    pub peer: NodeId,
    pub id: u64,
    link_made_at: Instant,
}

impl Transfer {
    pub fn new(links: &Links, peer: NodeId, id: u64) -> Result<Self> {
        Ok(Self { peer, id, link_made_at: links.made_at(peer).context("there is no link")? })
    }

    /// Behind any frames.
    pub fn end(self, links: &mut Links) {
        links.send_parts(self.peer, Lane::Bulk, vec![Header::FarCopy(self.id, Step::Ended).encode()]);
    }

    fn has_link(self, links: &Links) -> bool {
        links.made_at(self.peer) == Some(self.link_made_at)
    }
}

pub(super) struct Incoming {
    pub transfer: Transfer,
    frames: VecDeque<Bytes>,
    has_ended: bool,
    heard_at: Instant,
    /// Is given each frame's size, and answers when the node's budget has paid for it.
    budget: (Sender<usize>, Receiver<()>),
}

impl Incoming {
    pub fn request(
        links: &mut Links,
        source: NodeId,
        request: CopyRequest,
        budget: (Sender<usize>, Receiver<()>),
    ) -> Result<Self> {
        let transfer = Transfer::new(links, source, rand::random())?;
        links.send(source, Header::FarCopy(transfer.id, Step::Request(request)));
        Ok(Self { transfer, frames: VecDeque::new(), has_ended: false, heard_at: Instant::now(), budget })
    }

    pub fn hear(&mut self, step: &Step, frame: Bytes) {
        self.heard_at = Instant::now();
        match step {
            Step::Frame if !self.has_ended && self.frames.len() < WINDOW => self.frames.push_back(frame),
            _ => self.has_ended = true,
        }
    }

    pub fn next(&mut self, links: &mut Links) -> Result<Option<Bytes>> {
        for () in self.budget.1.try_iter() {
            links.send(self.transfer.peer, Header::FarCopy(self.transfer.id, Step::Taken));
        }
        let Some(frame) = self.frames.pop_front() else {
            ensure!(!self.has_ended, "its source has ended it");
            ensure!(self.transfer.has_link(links), "its link was lost");
            ensure!(self.heard_at.elapsed() < COPY_TIMEOUT, "its source is silent");
            return Ok(None);
        };
        self.heard_at = Instant::now();
        self.budget.0.send(frame.len())?;
        Ok(Some(frame))
    }
}

/// Dropping it ends the thread that makes its frames.
pub(super) struct Outgoing {
    pub transfer: Transfer,
    frames: Receiver<Bytes>,
    room: usize,
}

impl Outgoing {
    pub fn new(transfer: Transfer, frames: Receiver<Bytes>) -> Self {
        Self { transfer, frames, room: WINDOW }
    }

    /// Returns whether the copy goes on, as `send` does.
    pub fn hear(&mut self, step: &Step) -> bool {
        self.room = WINDOW.min(self.room + 1);
        matches!(step, Step::Taken)
    }

    /// Sends the frames that are ready, as far as there is room.
    pub fn send(&mut self, links: &mut Links) -> bool {
        let Transfer { peer, id, .. } = self.transfer;
        while self.room > 0 {
            match self.frames.try_recv() {
                Ok(frame) => {
                    links.send_parts(peer, Lane::Bulk, vec![Header::FarCopy(id, Step::Frame).encode(), frame])
                }
                Err(TryRecvError::Empty) => break,
                Err(TryRecvError::Disconnected) => {
                    self.transfer.end(links);
                    return false;
                }
            }
            self.room -= 1;
        }
        self.transfer.has_link(links)
    }
}
