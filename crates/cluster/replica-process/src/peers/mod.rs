//! The peers' side: messages over the [`links`], [`copies`] of the image, and the base files that both need.

mod blobs;
mod copies;
mod dial;
mod far_copies;
mod large_files;
mod late_tree;
mod links;
mod sources;
mod throttle;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bytes::Bytes;
use hosting::channel::{Channel, Copying, Notice, Verdict};
use hosting::shared_times::SharedTimes;
use hosting::trace::{Event, Trace};
use image::store::Urgency;
use image::{BlobStore, Image};
use mio::{Registry, Waker};
use model::{Counters, Placement};
use replica::{Desired, Input, Message, Replica, Role, Status};
use state::ContentHash;
use wire::NodeId;
use wire::tls::Connection;

use self::blobs::{BlobGate, Failure};
pub use self::copies::Offer;
use self::copies::{Copies, CopyRequest, Progress};
use self::dial::Diversion;
use self::far_copies::{Step, Transfer};
use self::large_files::LargeFiles;
use self::late_tree::LateTree;
pub use self::links::Header;
use self::links::Links;
pub(crate) use self::links::{Arrived, Own, Sockets};
use self::sources::Search;
use crate::disk::Disk;
use crate::service::Service;
use crate::timed_replica::TimedReplica;

/// The primary hears how far a copy has come in steps of this many percent.
const PROGRESS_STEP: u8 = 5;

pub(crate) struct Peers {
    node: NodeId,
    pub links: Links,
    blobs: BlobStore,
    blob_gate: BlobGate,
    blobs_sought: usize,
    pub large_files: LargeFiles,
    late_tree: LateTree,
    copies: Copies,
    /// On the receiver of a copy: what it last said.
    told_percent: u8,
    search: Search,
}

impl Peers {
    pub fn new(
        own: Own,
        (sockets, registry): (Sockets, &Registry),
        copy_rate: (SharedTimes, u64),
        blobs: &BlobStore,
        waker: Arc<Waker>,
    ) -> Result<Self> {
        Ok(Self {
            node: own.node,
            blobs: blobs.clone(),
            blob_gate: BlobGate::new(blobs.clone()),
            blobs_sought: 0,
            large_files: LargeFiles::new(blobs.clone(), waker.clone()),
            late_tree: LateTree::new(blobs.clone()),
            copies: Copies::new(own.credentials.clone(), own.service, own.uplink, copy_rate, waker.clone()),
            links: Links::new(own, sockets, registry, waker)?,
            told_percent: 0,
            search: Search::First,
        })
    }

    /// Whether there is more to take in at once.
    pub fn is_busy(&self) -> bool {
        self.links.is_readable() || self.copies.is_busy()
    }

    pub fn place(&mut self, now: Instant, placement: &Placement, replica: &mut TimedReplica) {
        let members = placement.members.iter().map(|member| member.node).collect();
        let Placement { generation, preferred_primary, .. } = *placement;
        replica.tell(Input::Desired(Desired { generation, members, preferred_primary }));
        self.links.place(now, placement);
    }

    /// No heartbeats are expected from these, so no verdict would come.
    pub fn suspect_unplaced(&self, replica: &mut TimedReplica) {
        for node in replica.peers() {
            if node != self.node && self.links.address_of(node).is_none() {
                replica.tell(Input::Suspected(node));
            }
        }
    }

    pub fn judge(
        &mut self,
        now: Instant,
        node: NodeId,
        (verdict, grace): (Verdict, Duration),
        replica: &mut TimedReplica,
    ) {
        tracing::info!(%node, ?verdict, "heartbeats");
        match verdict {
            Verdict::Alive(_) => replica.tell(Input::Alive(node)),
            Verdict::Busy(_) => replica.tell(Input::Busy(node)),
            Verdict::Late(_) => replica.tell(Input::Late(node, grace)),
            Verdict::Starved(_) => replica.tell(Input::Starved(node)),
            Verdict::Suspected => replica.tell(Input::Suspected(node)),
            Verdict::Stuck => replica.tell(Input::Stuck(node)),
            // Its successor has been quicker than the news.
            Verdict::Gone(incarnation)
                if self.links.incarnation_of(node).is_some_and(|linked| linked != incarnation) =>
            {
                return;
            }
            Verdict::Gone(_) => replica.tell(Input::Gone(node)),
        }
        self.links.judge(now, node, verdict);
    }

    pub fn hear(&mut self, from: NodeId, frame: Bytes, replica: &mut TimedReplica, trace: &mut Trace) {
        match self.admit(from, frame, trace) {
            Ok(Some(message)) => replica.tell(Input::Peer { from, message }),
            Ok(None) => {}
            Err(error) => {
                tracing::warn!("rejected a message from {from}: {error}");
                self.links.rejected += 1;
            }
        }
    }

    fn admit(&mut self, from: NodeId, frame: Bytes, trace: &mut Trace) -> Result<Option<Message>> {
        let message = Message::decode(frame)?;
        for entry in message.entries() {
            trace.write(|| Event::Received { term: entry.term, index: entry.index })?;
        }
        self.blob_gate.admit(from, message)
    }

    pub fn announce_large_files(&mut self, replica: &Replica) {
        self.large_files.announce(self.node, replica, &mut self.links);
    }

    pub fn advance_late_tree(&mut self, now: Instant, service: &mut Service, replica: &Replica) {
        self.late_tree.advance(now, self.node, service.primary_mut(), replica, &mut self.links);
    }

    pub fn note_stocked(&mut self, backup: NodeId, blob: ContentHash, has_it: bool) {
        self.large_files.note_stocked(backup, blob);
        if has_it {
            self.late_tree.note_stocked(backup, blob);
        }
    }

    pub fn fetch_blobs(&mut self, replica: &mut TimedReplica, daemon: &Channel) -> Result<()> {
        for (source, blobs) in std::mem::take(&mut self.blob_gate.to_fetch) {
            match self.links.address_of(source) {
                Some(from) => daemon.send(&Notice::NeedBlobs { from, blobs })?,
                None => self.blobs_fetched(source, replica),
            }
        }
        Ok(())
    }

    /// Asks the next peer in turn for blobs that this replica has lost.
    pub fn seek_blobs(&mut self, lost: &BTreeSet<ContentHash>, placement: &Placement) {
        let others = Vec::from_iter(placement.nodes().map(|it| it.node).filter(|node| *node != self.node));
        if !lost.is_empty() && !others.is_empty() {
            self.blobs_sought += 1;
            let source = others[self.blobs_sought % others.len()];
            self.blob_gate.has_all(source, &Vec::from_iter(lost.iter().copied()));
        }
    }

    pub fn blobs_fetched(&mut self, from: NodeId, replica: &mut TimedReplica) {
        if let Some(Failure { missing, took, was_awaited }) = self.blob_gate.fetched(from) {
            if was_awaited {
                replica.tell(Input::Unfetched { from, took });
                // Another backup may have been in time. The primary sends its entries again.
                for other in self.links.alive().filter(|node| *node != from) {
                    self.blob_gate.has_all(other, &missing);
                }
            }
            self.copies
                .import
                .iter_mut()
                .filter(|import| import.source == from)
                .for_each(|import| import.fail());
        }
        while let Some(message) = self.blob_gate.next_ready(from) {
            replica.tell(Input::Peer { from, message });
        }
    }

    pub fn favour_copies(&self, sending: bool, receiving: bool) {
        self.copies.sending.set_favoured(sending);
        self.copies.receiving.set_favoured(receiving);
    }

    /// Returns what is being copied, and how urgent that is.
    pub fn review_copies(&self, status: &Status, majority: usize) -> (Copying, Urgency) {
        // Others estimate: of the live replicas, all but the one that is being copied to.
        let copies =
            if status.role == Role::Primary { status.current_voters() } else { self.links.alive().count() };
        let copies = (copies + 2).saturating_sub(majority);
        let urgency = match copies {
            0 | 1 => Urgency::Awaited,
            2 => Urgency::Exposed,
            _ => Urgency::Protected,
        };
        (self.copies.review(copies as u8, urgency), urgency)
    }

    pub fn serve_copy(
        &self,
        request: (CopyRequest, Option<Duration>),
        connection: Box<Connection>,
        replica: &Replica,
        image: Option<&Image>,
    ) {
        let source = image.zip(replica.mark()).context("this image is not fit to copy");
        if let Err(error) =
            source.and_then(|(image, mark)| self.copies.serve(connection, request, image, mark))
        {
            tracing::info!("refused a copy: {error}");
        }
    }

    pub fn hear_far_copy(
        &mut self,
        (from, id): (NodeId, u64),
        step: Step,
        frame: Bytes,
        replica: &Replica,
        image: Option<&Image>,
    ) {
        let Step::Request(request) = step else { return self.copies.hear_far(from, id, &step, frame) };
        let Ok(transfer) = Transfer::new(&self.links, from, id) else { return };
        self.links.hurry(from);
        let source = image.zip(replica.mark()).context("this image is not fit to copy");
        if let Err(error) =
            source.and_then(|(image, mark)| self.copies.serve_far(transfer, request, image, mark))
        {
            tracing::info!("refused a copy: {error}");
            transfer.end(&mut self.links);
        }
    }

    pub fn send_far_copies(&mut self) {
        self.copies.send_far(&mut self.links);
    }

    pub fn begin_import(
        &mut self,
        (source, whole): (NodeId, bool),
        (service, disk): (&mut Service, &Disk),
        replica: &mut TimedReplica,
    ) {
        self.copies.suspend_import(service.image_mut(), &mut self.links);
        let since = if whole { 0 } else { service.image().index() };
        match (since == 0).then(|| disk.take_earlier()).flatten() {
            Some(earlier) => {
                if let Err(error) = self.copies.read_earlier(earlier, source, self.blobs.clone()) {
                    self.fail_import(&error, service, replica);
                }
            }
            None => self.request_copy(source, since, service, replica),
        }
    }

    fn request_copy(
        &mut self,
        source: NodeId,
        since: u64,
        service: &mut Service,
        replica: &mut TimedReplica,
    ) {
        tracing::info!(%source, since, "copying");
        let address = self.links.address_of(source).context("its address is unknown");
        let patience = self.search.patience().filter(|_| since == 0 && replica.has_other_source());
        let request = |address| self.copies.request(address, (since, patience), service.image());
        if let Err(error) = address.and_then(request) {
            self.fail_import(&error, service, replica);
        }
    }

    /// Whether the next import is the last one again, which its source has declined.
    pub fn is_asking_again(&self) -> bool {
        self.search != Search::First
    }

    pub fn abandon_import(&mut self, service: &mut Service) {
        self.search = Search::First;
        self.copies.suspend_import(service.image_mut(), &mut self.links);
    }

    fn fail_import(&mut self, error: &anyhow::Error, service: &mut Service, replica: &mut TimedReplica) {
        tracing::info!("the copy failed: {error:#}");
        self.abandon_import(service);
        replica.tell(Input::CopyFailed);
    }

    /// Imports one chunk, once the copy's base files are here. Returns whether anything came of it.
    pub fn advance_import(
        &mut self,
        primary: Option<NodeId>,
        (service, disk): (&mut Service, &mut Disk),
        replica: &mut TimedReplica,
        counters: &mut Counters,
        trace: &mut Trace,
    ) -> Result<bool> {
        let (Some(import), Some(image)) = (&mut self.copies.import, service.image_mut()) else {
            return Ok(false);
        };
        let (source, received) = (import.source, import.received);
        let is_of_use = |mark: &_| replica.takes_copy(mark);
        let progress = import.advance((&mut *image, disk), &mut self.links, is_of_use, |blobs| {
            self.blob_gate.has_all(source, blobs)
        });
        counters.copied_bytes += import.received - received;
        match progress {
            Ok(Progress::Waiting) => return Ok(false),
            Ok(Progress::Percent(percent)) => {
                let percent = percent - percent % PROGRESS_STEP;
                if let Some(primary) = primary
                    && std::mem::replace(&mut self.told_percent, percent) != percent
                {
                    self.links.send(primary, Header::Copied(percent));
                }
            }
            Ok(Progress::Whole(mark)) => {
                tracing::info!(index = mark.index, bytes = import.received, "copied");
                trace.write(|| Event::Copied { term: mark.term, index: mark.index })?;
                (self.copies.import, self.search) = (None, Search::First);
                replica.tell(Input::Copied(mark));
            }
            Ok(Progress::Diverted(Diversion::Declined(wait))) => {
                tracing::info!(%source, ?wait, "the source would rather not");
                (self.copies.import, self.search) = (None, self.search.after_decline(wait));
                replica.tell(Input::CopyDeclined);
            }
            Ok(Progress::Diverted(Diversion::EndOfEarlier)) => {
                self.copies.suspend_import(Some(image), &mut self.links);
                self.request_copy(source, 0, service, replica);
            }
            Ok(Progress::Diverted(Diversion::ToLink)) => {
                tracing::info!(%source, "the copy goes over the link");
                if let Err(error) = self.copies.turn_to_link(image, &mut self.links) {
                    self.fail_import(&error, service, replica);
                }
            }
            Err(error) => self.fail_import(&error, service, replica),
        }
        Ok(true)
    }
}
