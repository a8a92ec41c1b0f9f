//! What comes from the other replicas: messages, and copies of the image.

use std::time::Instant;

use anyhow::{Context, Result};
use bytes::Bytes;
use hosting::channel::Notice;
use hosting::trace::Event;
use replica::{Input, Message};
use wire::NodeId;

use super::copies::Progress;
use super::links::{Arrived, Header};
use super::{Part, Process};

impl Process {
    pub(super) fn hear_peers(&mut self, now: Instant) -> Result<()> {
        for arrival in self.links.receive(now) {
            match arrival {
                Arrived::Message(from, frame) => {
                    if let Err(error) = self.hear_message(from, frame) {
                        tracing::warn!("rejected a message from {from}: {error}");
                        self.links.rejected += 1;
                    }
                }
                Arrived::Placement(placement) => {
                    if placement.generation > self.assignment.placement.generation {
                        self.daemon.send(&Notice::Learned(placement))?;
                    }
                }
                Arrived::Copied(node, percent) => self.reporting.note_copied(node, percent),
                Arrived::Stock(node, blob) => {
                    if let Some(from) = self.links.address_of(node) {
                        self.daemon.send(&Notice::Stock { from, blob })?;
                    }
                }
                Arrived::Differs(node, region) => self.repair(node, region),
                Arrived::Heavy => self.sharing.hear_heavy(now),
                Arrived::Stocked(node, blob) => self.large_files.note_stocked(node, blob),
                Arrived::CopyRequest(request, connection) => {
                    self.act()?;
                    let mark = self.replica.mark().context("this image is not fit to copy");
                    if let Err(error) =
                        mark.and_then(|mark| self.copies.serve(connection, request, self.part.image(), mark))
                    {
                        tracing::info!("refused a copy: {error}");
                    }
                }
            }
        }
        Ok(())
    }

    fn hear_message(&mut self, from: NodeId, frame: Bytes) -> Result<()> {
        let message = Message::decode(frame)?;
        for entry in message.entries() {
            self.trace.write(|| Event::Received { term: entry.term, index: entry.index })?;
        }
        if let Some(message) = self.blob_gate.admit(from, message)? {
            self.tell(Input::Peer { from, message });
        }
        Ok(())
    }

    pub(super) fn fetch_blobs(&mut self) -> Result<()> {
        for (source, blobs) in std::mem::take(&mut self.blob_gate.to_fetch) {
            match self.links.address_of(source) {
                Some(from) => self.daemon.send(&Notice::NeedBlobs { from, blobs })?,
                None => self.blobs_fetched(source),
            }
        }
        Ok(())
    }

    pub(super) fn blobs_fetched(&mut self, from: NodeId) {
        if !self.blob_gate.fetched(from) {
            self.copies
                .import
                .iter_mut()
                .filter(|import| import.source == from)
                .for_each(|import| import.fail());
        }
        while let Some(message) = self.blob_gate.next_ready(from) {
            self.tell(Input::Peer { from, message });
        }
    }

    pub(super) fn begin_import(&mut self, source: NodeId, whole: bool) {
        self.abandon_import();
        let since = if whole { 0 } else { self.part.image().index() };
        tracing::info!(%source, since, "copying");
        let address = self.links.address_of(source).context("its address is unknown");
        if let Err(error) = address.and_then(|address| self.copies.request(address, since)) {
            self.fail_import(&error);
        }
    }

    pub(super) fn abandon_import(&mut self) {
        if let (Some(_), Part::Backup(image)) = (self.copies.import.take(), &mut self.part) {
            image.roll_back();
        }
    }

    fn fail_import(&mut self, error: &anyhow::Error) {
        tracing::info!("the copy failed: {error:#}");
        self.abandon_import();
        self.tell(Input::CopyFailed);
    }

    /// Imports one chunk, once the copy's base files are here.
    pub(super) fn advance_import(&mut self) -> Result<()> {
        let (Some(import), Part::Backup(image)) = (&mut self.copies.import, &mut self.part) else {
            return Ok(());
        };
        let (source, received) = (import.source, import.received);
        let progress = import.advance(image, |blobs| self.blob_gate.has_all(source, blobs));
        self.counters.copied_bytes += import.received - received;
        match progress {
            Ok(Progress::Waiting) => return Ok(()),
            Ok(Progress::Percent(percent)) => {
                if let Some((primary, percent)) = self.reporting.progress_to_tell(percent) {
                    self.links.send(primary, Header::Copied(percent));
                }
            }
            Ok(Progress::Whole(mark)) => {
                tracing::info!(index = mark.index, bytes = import.received, "copied");
                self.trace.write(|| Event::Copied { term: mark.term, index: mark.index })?;
                self.copies.import = None;
                self.tell(Input::Copied(mark));
            }
            Err(error) => self.fail_import(&error),
        }
        self.act()
    }
}
