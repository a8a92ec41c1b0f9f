//! Exporting a service, and making new services of exports.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::io::{self, Read, Write};
use std::net::Ipv4Addr;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use axum::body::{Body, Bytes};
use futures::{Stream, TryStreamExt, stream};
use image::BlobStore;
use image::bundle::Header;
use tokio::time::timeout;
use tokio_util::io::{StreamReader, SyncIoBridge};
use wire::witness::Position;
use wire::{NodeId, ServiceId, ServiceName};

use super::blobs::{SLOWEST_UPLOAD, upload_missing};
use super::instants::{Opened, Request};
use super::replicas::SLOW_TIMEOUT;
use super::resuming::resume;
use super::{CALL_TIMEOUT, Cluster, Launched, Source, within};
use crate::api::{Admission, Restoration, Wanted};
use crate::fleet::{Fleet, PROTECTION_KEYS, Scope, Service, SpecDigest};
use crate::https::{Connection, Failure, body_from};

/// How long an import may get no further. Its first node has a whole image to load and write.
const STUCK_AFTER: Duration = Duration::from_secs(300);

pub type OpenSnapshot = Box<dyn Fn() -> io::Result<Box<dyn Read + Send>> + Send>;

/// An export that has been checked, and the service that is to go on from it.
pub struct Import {
    pub name: ServiceName,
    pub address: Option<Ipv4Addr>,
    /// If it is a copy of another cluster's service: the address of that one.
    pub original: Option<Ipv4Addr>,
    pub reserve: u64,
    pub header: Header,
    /// It is read again if the service starts over.
    pub snapshot: OpenSnapshot,
    pub length: u64,
    /// Whether it is known to have every system file that its program has made its own.
    pub has_claimed_files: bool,
    pub restoration: Option<Restoration>,
}

pub(super) fn request(at_least: Option<Position>) -> Request {
    Request { route: "export", body: serde_json::json!(at_least), timeout: CALL_TIMEOUT }
}

pub(super) fn pieces(Opened { source, node, body, .. }: Opened) -> impl Stream<Item = Result<Bytes>> + Send {
    // The best copy first makes a whole image of its own.
    let pause = if matches!(source, Source::Primary(_)) { CALL_TIMEOUT } else { SLOW_TIMEOUT };
    pieces_from(node, body, pause)
}

/// Another thread must read it. It fails after a `pause`.
pub(super) fn reader(
    sender: impl Display + Copy + Send + Sync,
    body: Body,
    pause: Duration,
) -> impl Read + Send {
    blocking(pieces_from(sender, body, pause))
}

pub(super) fn blocking(pieces: impl Stream<Item = Result<Bytes>> + Send) -> impl Read + Send {
    SyncIoBridge::new(StreamReader::new(Box::pin(
        pieces.map_err(|error| io::Error::other(format!("{error:#}"))),
    )))
}

fn pieces_from(
    sender: impl Display + Copy + Send + Sync,
    body: Body,
    pause: Duration,
) -> impl Stream<Item = Result<Bytes>> + Send {
    stream::try_unfold(body.into_data_stream(), move |mut rest| async move {
        let broken = || format!("{sender} broke off: try again");
        let piece = timeout(pause, rest.try_next()).await.with_context(broken)?.with_context(broken)?;
        Ok(piece.map(|piece| (piece, rest)))
    })
}

/// Returns whose copy it was.
pub(super) async fn write_all(opened: Opened, into: &mut impl Write) -> Result<(NodeId, Source)> {
    let from = (opened.node, opened.source);
    let mut pieces = std::pin::pin!(pieces(opened));
    while let Some(piece) = pieces.try_next().await? {
        into.write_all(&piece)?;
    }
    Ok(from)
}

impl Import {
    /// Fails if no node could go on from it.
    pub fn require_fit_for(&self, fleet: &Fleet) -> Result<()> {
        ensure!(
            self.header.state_version <= fleet.state_version(),
            "it is from a later release than some node's: upgrade first"
        );
        let seen = self.header.spec.program.cpu_features.as_deref();
        let offered = fleet.cpu_for(seen);
        let lacking = seen.into_iter().flatten().filter(|it| !offered.has(it) && *it != PROTECTION_KEYS);
        let lacking = Vec::from_iter(lacking.cloned()).join(", ");
        ensure!(lacking.is_empty(), "its program has seen processor features that no node has: {lacking}");
        Ok(())
    }
}

impl Cluster {
    /// Writes a service as it was at one instant since this was called, or if it has no majority, as far as the
    /// best copy has it. Returns whose copy that was. The caller checks what was written.
    pub async fn export(&self, name: ServiceName, into: &mut impl Write) -> Result<(NodeId, Source)> {
        self.await_revision(name).await?;
        write_all(self.open_instant(name, |at_least| Ok(request(at_least))).await?, into).await
    }

    /// No replica exports a program that has been told to end, and has yet to start again. This waits out its grace.
    pub async fn await_revision(&self, name: ServiceName) -> Result<()> {
        let began = tokio::time::Instant::now();
        loop {
            let survey = self.survey_to_read(name).await?;
            let service @ Service { intent, .. } = survey.service(name)?;
            let health = survey.fleet.health(service);
            let is_under_way =
                health.is_serving() && health.revision() < intent.revision && !intent.is_removal;
            if !is_under_way || began.elapsed() > intent.grace.saturating_add(super::RETRY_FOR) {
                return Ok(());
            }
            tokio::time::sleep(super::POLL).await;
        }
    }

    /// The same for a tar archive of one of its files or folders.
    pub async fn export_files(
        &self,
        name: ServiceName,
        path: &str,
        into: &mut impl Write,
    ) -> Result<(NodeId, Source)> {
        let request = |at_least: Option<Position>| {
            let (route, body) = match at_least {
                Some(position) => ("settled/files", serde_json::json!((path, position))),
                None => ("surviving/files", path.into()),
            };
            Ok(Request { route, body, timeout: SLOW_TIMEOUT })
        };
        resume(into, async |into| write_all(self.open_instant(name, request).await?, into).await).await
    }

    /// Calls `done` for each service, once all its replicas hold it. One that fails does not exist, unless its program
    /// has run. An error means that the cluster refused them all, or could not be reached.
    pub async fn import(
        &self,
        imports: &[Import],
        blobs: &BlobStore,
        done: impl FnMut(Launched),
    ) -> Result<()> {
        if let Some(Import { name, header, .. }) =
            imports.iter().find(|it| it.header.spec.option_of_protocol_8().is_some())
        {
            self.require_saved_options(*name, &header.spec).await?;
        }
        let admission = self.admission_of(imports);
        let imports = BTreeMap::from_iter(imports.iter().map(|it| (it.name, it)));
        let upload = async |founder: &mut Connection, service: &Service| {
            let Import { header, snapshot, length, .. } = imports[&service.name];
            if let Some(tree) = header.tree {
                let (fleet, node) =
                    (self.fleet(Scope::Service(service.name)).await?, service.placement.members[0]);
                if !self.bring_tree(&fleet, node, tree, blobs).await?.is_empty() {
                    return Err(anyhow!("a node with some of its system files has gone").into());
                }
            }
            let needed = BTreeSet::from_iter(header.blobs.iter().map(|(blob, _)| *blob).chain(header.tree));
            upload_missing(founder, &needed, blobs).await?;
            let first_line = serde_json::to_string(&(service.id, &needed)).expect("it is plain data") + "\n";
            let body = body_from(io::Cursor::new(first_line).chain(snapshot().map_err(Failure::refused)?));
            let limit = CALL_TIMEOUT + Duration::from_secs(length / SLOWEST_UPLOAD);
            within(limit, founder.upload("/v1/imports", body)).await
        };
        Self { patience: STUCK_AFTER, ..self.clone() }.start(&admission, upload, done).await
    }

    /// Fails if the cluster would refuse them. It changes nothing.
    pub async fn try_import(&self, imports: &[Import]) -> Result<()> {
        self.submit("/v1/trials", &self.admission_of(imports)).await
    }

    fn admission_of(&self, imports: &[Import]) -> Admission {
        let mut admission = Admission { is_import: true, ..self.new_admission() };
        for &Import { name, address, original, reserve, ref header, ref restoration, .. } in imports {
            admission.originals.extend(original);
            let mut spec = header.spec.clone();
            if let Some(restoration) = restoration {
                spec.program.cpu_features.clone_from(&restoration.asked_cpu);
                admission.restorations.insert(name, restoration.clone());
            }
            let (id, digest) = (ServiceId(rand::random()), SpecDigest::of(&spec));
            admission.specs.insert(digest.clone(), spec);
            admission.services.push(Wanted { id, name, spec: digest, reserve, address });
        }
        admission
    }
}
