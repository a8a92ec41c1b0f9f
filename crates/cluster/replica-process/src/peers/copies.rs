//! Copies of the image, for replicas that are new or far behind.
//!
//! Each copy has its own connection, and a thread of low priority at both ends that keeps to the node's
//! budget. So a live epoch never queues behind a copy.
//!
//! The receiver dials and sends a [`CopyRequest`]. The source answers with an [`Offer`], and then the chunks.
//! A busy source may [decline](super::sources). If the connection turns out to [crawl](super::dial), the copy
//! takes [another way](super::far_copies).

use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use budget::settings::copies::LONGEST_PROMISE;
use bytes::Bytes;
use hosting::channel::Copying;
use hosting::earlier::Earlier;
use hosting::shared_times::{SharedInstant, SharedTimes};
use hosting::uplink::{Turns, Uplink};
use image::store::Urgency;
use image::{BlobStore, Export, Image, ResumePoint};
use mio::Waker;
use model::NodeAddress;
use replica::Mark;
use serde::{Deserialize, Serialize};
use state::ContentHash;
use wire::tls::{Connection, Route};
use wire::{Credentials, NodeId, ServiceId};

use super::dial::{self, Diversion, Piece};
use super::far_copies::{Incoming, Outgoing, Step, Transfer};
use super::links::Links;
use super::sources::Promise;
use super::throttle::{Allowance, Throttle};
use crate::disk::Disk;

/// Heartbeats end a copy from a failed source much sooner. This one may be at the back of a long queue.
pub(super) const COPY_TIMEOUT: Duration = Duration::from_secs(20);
const CHUNKS_AHEAD: usize = 8;
const NICENESS: i32 = 10;
/// A copy that changes its way before this percentage starts over: only a whole one is saved as it arrives.
const WORTH_RESUMING: u8 = 25;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CopyRequest {
    /// The index of the receiver's image, or 0 for everything.
    pub since: u64,
    /// What it has from an earlier copy that lost its source, and that copy's mark.
    pub resume: Option<(ResumePoint, Mark)>,
}

impl CopyRequest {
    /// What an export that stands for `mark` may go on from.
    fn point_for(&self, mark: &Mark) -> Option<ResumePoint> {
        self.resume.as_ref().filter(|(_, earlier)| earlier.leads_to(mark)).map(|(point, _)| *point)
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Offer {
    mark: Mark,
    blobs: Vec<ContentHash>,
    /// At most about this much follows.
    bytes: u64,
}

enum Way {
    Connection(mpsc::Receiver<Result<Piece>>),
    Link(Incoming),
    /// From this node's own disk.
    Earlier(mpsc::Receiver<Result<Piece>>),
}

impl Way {
    fn next(&mut self, links: &mut Links) -> Result<Option<Piece>> {
        match self {
            Self::Link(incoming) => Ok(incoming.next(links)?.map(Piece::Frame)),
            Self::Connection(pieces) | Self::Earlier(pieces) => pieces.try_recv().ok().transpose(),
        }
    }
}

/// A copy on its way in. Dropping it ends its thread.
pub(super) struct Import {
    pub source: NodeId,
    since: u64,
    way: Way,
    offer: Option<Offer>,
    pub received: u64,
    blobs_lost: bool,
    /// Whether chunks may be waiting.
    is_busy: bool,
}

impl Import {
    /// Makes the next [`advance`](Self::advance) fail.
    pub fn fail(&mut self) {
        self.blobs_lost = true;
    }

    /// Puts the next chunk into the image and on its way to the disk, if one has arrived and `has_blobs` finds all that the copy needs.
    pub fn advance(
        &mut self,
        (image, disk): (&mut Image, &mut Disk),
        links: &mut Links,
        is_of_use: impl FnOnce(&Mark) -> bool,
        has_blobs: impl FnOnce(&[ContentHash]) -> bool,
    ) -> Result<Progress> {
        self.is_busy = false;
        ensure!(!self.blobs_lost, "its base files could not be fetched");
        if self.offer.is_none() {
            match self.way.next(links)? {
                None => {}
                Some(Piece::Frame(offer)) => self.offer = Some(postcard::from_bytes(&offer)?),
                Some(Piece::Diverted(diversion)) => return Ok(Progress::Diverted(diversion)),
            }
        }
        ensure!(self.offer.as_ref().is_none_or(|offer| is_of_use(&offer.mark)), "its source has gone back");
        let Some(offer) = self.offer.as_mut().filter(|offer| has_blobs(&offer.blobs)) else {
            return Ok(Progress::Waiting);
        };
        offer.blobs.clear();
        if image.is_backlogged() || !disk.has_room_for_imported() {
            return Ok(Progress::Waiting);
        }
        let chunk = match self.way.next(links)? {
            None => return Ok(Progress::Waiting),
            Some(Piece::Frame(chunk)) => chunk,
            Some(Piece::Diverted(diversion)) => return Ok(Progress::Diverted(diversion)),
        };
        self.is_busy = true;
        if let Way::Earlier(_) = self.way {
            return Ok(image.import(&chunk).map(|_| Progress::Percent(0))?);
        }
        self.received += chunk.len() as u64;
        let reached = image.import(&chunk)?;
        disk.save_imported(chunk, offer.bytes, image);
        Ok(match reached {
            Some(_) => Progress::Whole(offer.mark.clone()),
            None => Progress::Percent(self.percent()),
        })
    }

    fn percent(&self) -> u8 {
        self.offer.as_ref().map_or(0, |offer| (self.received * 100 / offer.bytes.max(1)).min(99) as u8)
    }

    /// Of a whole copy, once it is known.
    fn size(&self) -> u64 {
        self.offer.as_ref().filter(|_| self.since == 0).map_or(0, |offer| offer.bytes)
    }
}

pub(super) enum Progress {
    Waiting,
    Percent(u8),
    Whole(Mark),
    Diverted(Diversion),
}

/// Starts a replica's copies, in both directions.
pub(super) struct Copies {
    credentials: Credentials,
    route: Route,
    uplink: Uplink,
    waker: Arc<Waker>,
    pub sending: Arc<Allowance>,
    pub receiving: Arc<Allowance>,
    promised_until: SharedInstant,
    pub import: Option<Import>,
    /// The mark of the last import that was ended with some of its chunks in the image.
    unfinished: Option<Mark>,
    far_exports: Vec<Outgoing>,
}

impl Copies {
    pub fn new(
        credentials: Credentials,
        service: ServiceId,
        uplink: Uplink,
        (times, rate): (SharedTimes, u64),
        waker: Arc<Waker>,
    ) -> Self {
        let [sending, receiving] = times.copies_booked_until().map(|it| Arc::new(Allowance::new(it, rate)));
        Self {
            credentials,
            route: Route::Replica(service),
            uplink,
            waker,
            sending,
            receiving,
            promised_until: times.copies_promised_until(),
            import: None,
            unfinished: None,
            far_exports: Vec::new(),
        }
    }

    /// See [`Copying::copies`].
    pub fn review(&self, copies: u8, urgency: Urgency) -> Copying {
        [&self.sending, &self.receiving].into_iter().for_each(|it| it.set_urgency(urgency));
        let bytes = self.sending.largest().max(self.import.as_ref().map_or(0, Import::size));
        let (sending, receiving) = (self.sending.is_in_use(), self.receiving.is_in_use());
        if sending || receiving { Copying { sending, receiving, copies, bytes } } else { Copying::default() }
    }

    /// Whether the import should go on at once.
    pub fn is_busy(&self) -> bool {
        self.import.as_ref().is_some_and(|import| import.is_busy)
    }

    /// Ends the import, if there is one. The image is as it was before, and the next import goes on from this one.
    pub fn suspend_import(&mut self, image: Option<&mut Image>, links: &mut Links) {
        let Some(import) = self.import.take() else { return };
        if let Way::Link(incoming) = &import.way {
            incoming.transfer.end(links);
        }
        if let Some(image) = image.filter(|image| image.is_torn()) {
            self.unfinished = import.offer.map(|offer| offer.mark);
            image.suspend_import();
        }
    }

    /// With `patience`, a source that has promised more than that may decline.
    pub fn request(
        &mut self,
        source: NodeAddress,
        (since, patience): (u64, Option<Duration>),
        image: &Image,
    ) -> Result<()> {
        let (request, dialled) = (self.request_for(since, image), Instant::now());
        let connection =
            Connection::connect(&self.credentials, source.address, source.node.into(), self.route)?;
        let (sender, pieces) = mpsc::sync_channel(CHUNKS_AHEAD);
        let (throttle, waker) = (Throttle::new(self.receiving.clone(), since == 0), self.waker.clone());
        self.in_background(move || {
            let pass_on = |piece| sender.send(piece).is_ok() && waker.wake().is_ok();
            dial::receive((connection, dialled), (request, patience), throttle, pass_on);
            Ok(())
        })?;
        self.begin(source.node, since, Way::Connection(pieces));
        Ok(())
    }

    /// Imports all of an earlier copy but its end, and so leaves the image as a copy does that has lost its source. What
    /// `source` is then asked for goes on from that if it can, and is whole if not.
    pub fn read_earlier(&mut self, earlier: Earlier, source: NodeId, blobs: BlobStore) -> Result<()> {
        let ((sender, pieces), waker) = (mpsc::sync_channel(CHUNKS_AHEAD), self.waker.clone());
        self.in_background(move || {
            let pass_on = |piece| sender.send(Ok(piece)).is_ok() && waker.wake().is_ok();
            match earlier.read(blobs) {
                Ok((mark, export)) => {
                    tracing::info!(index = mark.index, "starting from the copy that this node had kept");
                    let offer = postcard::to_stdvec(&Offer { mark, blobs: Vec::new(), bytes: 0 })?;
                    let chunks = export.take_while(|chunk| !image::is_last_chunk(chunk));
                    std::iter::once(offer).chain(chunks).all(|frame| pass_on(Piece::Frame(frame.into())));
                }
                Err(error) => tracing::warn!("the copy that this node had kept is of no use: {error:#}"),
            }
            pass_on(Piece::Diverted(Diversion::EndOfEarlier));
            Ok(())
        })?;
        self.begin(source, 0, Way::Earlier(pieces));
        Ok(())
    }

    /// Gives up the import's connection, and asks its source again over their link.
    pub fn turn_to_link(&mut self, image: &mut Image, links: &mut Links) -> Result<()> {
        let Some(import) = &self.import else { return Ok(()) };
        let (source, since, percent) = (import.source, import.since, import.percent());
        let goes_on = since > 0 || percent >= WORTH_RESUMING || self.unfinished.is_some();
        self.suspend_import(Some(image), links);
        self.unfinished.take_if(|_| !goes_on);
        let (mut throttle, waker) = (Throttle::new(self.receiving.clone(), since == 0), self.waker.clone());
        let ((taken, sizes), (paid, receipts)) = (mpsc::channel(), mpsc::channel());
        self.in_background(move || {
            for size in sizes {
                throttle.spend(size);
                if paid.send(()).is_err() {
                    break;
                }
                waker.wake()?;
            }
            Ok(())
        })?;
        let incoming = Incoming::request(links, source, self.request_for(since, image), (taken, receipts))?;
        self.begin(source, since, Way::Link(incoming));
        Ok(())
    }

    fn request_for(&self, since: u64, image: &Image) -> CopyRequest {
        CopyRequest { since, resume: image.resume_point(since).zip(self.unfinished.clone()) }
    }

    fn begin(&mut self, source: NodeId, since: u64, way: Way) {
        self.import =
            Some(Import { source, since, way, offer: None, received: 0, blobs_lost: false, is_busy: false });
    }

    /// Sends the image's settled state, which `mark` stands for.
    pub fn serve(
        &self,
        mut connection: Box<Connection>,
        (request, patience): (CopyRequest, Option<Duration>),
        image: &Image,
        mark: Mark,
    ) -> Result<()> {
        let pay = self.take_on(&request, patience, image, &mark);
        if patience.is_some() {
            connection.send(postcard::to_stdvec(&pay.as_ref().err())?.into());
        }
        // A new connection's socket has room for that.
        let Ok(mut pay) = pay else { return Ok(connection.flush()?) };
        let (offer, mut export) = prepare(&request, image, mark)?;
        connection.send(offer);
        let mut turns = Turns::new(self.uplink);
        self.in_background(move || {
            for chunk in &mut export {
                pay(chunk.len());
                connection.send(chunk.into());
                turns.flush_blocking(&mut connection, COPY_TIMEOUT)?;
            }
            Ok(export.finish()?)
        })
    }

    /// Returns what waits until so many more bytes may be sent, or else for how long the budget is promised.
    fn take_on(
        &self,
        request: &CopyRequest,
        patience: Option<Duration>,
        image: &Image,
        mark: &Mark,
    ) -> Result<impl FnMut(usize) + use<>, Duration> {
        let goes_on = request.point_for(mark).is_some_and(|point| {
            point.leads_to(image.settled_index()) && image.knows_changes_since(point.oldest())
        });
        // Such as the replica that took the receiver's place. The other source may know what has changed.
        if patience.is_some() && request.resume.is_some() && !goes_on {
            return Err(LONGEST_PROMISE);
        }
        let size = if request.since == 0 && !goes_on { size_of(image) } else { 0 };
        let sending = self.sending.clone();
        let mut promise =
            Promise::make(self.promised_until, Instant::now(), sending.time_for(size), patience)?;
        let mut throttle = Throttle::new(sending.clone(), request.since == 0);
        sending.note_size(size);
        Ok(move |bytes| {
            throttle.spend(bytes);
            promise.note_kept(sending.time_for(bytes as u64));
        })
    }

    /// As `serve`, over a link. A peer has one copy at a time.
    pub fn serve_far(
        &mut self,
        transfer: Transfer,
        request: CopyRequest,
        image: &Image,
        mark: Mark,
    ) -> Result<()> {
        let mut pay = self.take_on(&request, None, image, &mark).expect("it has no condition");
        let (offer, mut export) = prepare(&request, image, mark)?;
        let (sender, frames) = mpsc::sync_channel(CHUNKS_AHEAD);
        self.far_exports.retain(|export| export.transfer.peer != transfer.peer);
        self.far_exports.push(Outgoing::new(transfer, frames));
        let waker = self.waker.clone();
        self.in_background(move || {
            for frame in std::iter::once(offer).chain(export.by_ref().map(Bytes::from)) {
                pay(frame.len());
                sender.send(frame)?;
                waker.wake()?;
            }
            Ok(export.finish()?)
        })
    }

    /// Any step but a request.
    pub fn hear_far(&mut self, from: NodeId, id: u64, step: &Step, frame: Bytes) {
        let is_meant = |transfer: Transfer| (transfer.peer, transfer.id) == (from, id);
        self.far_exports.retain_mut(|export| !is_meant(export.transfer) || export.hear(step));
        if let Some(Import { way: Way::Link(incoming), .. }) = &mut self.import
            && is_meant(incoming.transfer)
        {
            incoming.hear(step, frame);
        }
    }

    pub fn send_far(&mut self, links: &mut Links) {
        self.far_exports.retain_mut(|export| export.send(links));
    }

    fn in_background(&self, work: impl FnOnce() -> Result<()> + Send + 'static) -> Result<()> {
        let waker = self.waker.clone();
        let span = tracing::Span::current();
        image::spawn_on_spare_cores("copy", move || {
            let _span = span.entered();
            let _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), NICENESS);
            if let Err(error) = work() {
                tracing::info!("a copy ended early: {error:#}");
            }
            let _ = waker.wake();
        })?;
        Ok(())
    }
}

fn size_of(image: &Image) -> u64 {
    image.touched_bytes() + image.file_bytes()
}

/// The encoded offer, and the chunks that follow it.
fn prepare(request: &CopyRequest, image: &Image, mark: Mark) -> Result<(Bytes, Export)> {
    ensure!(request.since <= image.settled_index(), "the receiver's image is ahead of this one");
    let mut export = image.export(request.since);
    request.point_for(&mark).into_iter().for_each(|point| export.resume(point));
    let offer = Offer { mark, blobs: export.blobs(), bytes: size_of(image) };
    Ok((postcard::to_stdvec(&offer)?.into(), export))
}
