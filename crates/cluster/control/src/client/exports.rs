//! Exporting a service to a file, and making a new service of one.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{Seek, SeekFrom, Take, Write};
use std::net::Ipv4Addr;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use axum::body::{Body, Bytes};
use axum::http::Method;
use futures::{StreamExt, TryStreamExt, stream};
use image::BlobStore;
use image::bundle::Header;
use tokio::io::AsyncReadExt;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::io::ReaderStream;
use wire::witness::Position;
use wire::{NodeId, ServiceId, ServiceName};

use super::blobs::{SLOWEST_UPLOAD, upload_missing};
use super::replicas::{MOST_TRIES, SLOW_TIMEOUT};
use super::{CALL_TIMEOUT, Cluster, POLL, Source, within};
use crate::api::{Admission, Wanted};
use crate::fleet::{Fleet, Scope, Service, SpecDigest};
use crate::https::{Connection, Failure};
use crate::status::ServiceStatus;

/// A current backup is nearer than this to its primary. After it, the primary is asked too.
const CATCH_UP: Duration = Duration::from_secs(3);
/// How long an import may get no further. Its first node has a whole image to load and write.
const STUCK_AFTER: Duration = Duration::from_secs(300);

fn route(service: &Service) -> String {
    format!("/v1/replicas/{}/export", service.id)
}

impl Cluster {
    /// Writes a service as it was at one instant since this was called, or if it has no majority, as far as the
    /// best copy has it. Returns whose copy that was. The caller checks what was written.
    pub async fn export(&self, name: ServiceName, into: &mut impl Write) -> Result<(NodeId, Source)> {
        let (source, (node, body)) = self.open_export(name).await?;
        // The best copy first makes a whole image of its own.
        let pause = if matches!(source, Source::Primary(_)) { CALL_TIMEOUT } else { SLOW_TIMEOUT };
        let (mut pieces, broken) = (body.into_data_stream(), || format!("{node} broke off: try again"));
        while let Some(piece) =
            timeout(pause, pieces.try_next()).await.with_context(broken)?.with_context(broken)?
        {
            into.write_all(&piece)?;
        }
        Ok((node, source))
    }

    /// The instant lies between two commits of one primary. The first has all that clients have been told, and
    /// the second has a witness, so that the service never goes on without what the export shows.
    async fn open_export(&self, name: ServiceName) -> Result<(Source, (NodeId, Body))> {
        let mut trouble = anyhow!("its primary keeps changing");
        for _ in 0..MOST_TRIES {
            let survey = self.survey_to_read(name).await?;
            let (fleet, service) = (&survey.fleet, survey.service(name)?);
            let source = self.source(fleet, service).await?;
            let Source::Primary(primary) = source else {
                return Ok((source, self.open_copy(fleet, service, source, None).await?));
            };
            match self.commit(fleet, service, primary).await {
                Ok(before) => {
                    let opened = self.open_copy(fleet, service, source, Some(before)).await?;
                    match self.commit(fleet, service, primary).await {
                        Ok(after) if after.term == before.term => return Ok((source, opened)),
                        Ok(_) => {}
                        Err(failure) => trouble = failure,
                    }
                }
                Err(failure) => trouble = failure,
            }
            sleep(POLL).await;
        }
        bail!("can't export {name} ({trouble:#}): see `understudy status {name}`")
    }

    pub(super) async fn commit(&self, fleet: &Fleet, service: &Service, primary: NodeId) -> Result<Position> {
        let ask = async { self.agent(fleet, primary).await?.get(&route(service)).await };
        tokio::select! {
            position = within(CALL_TIMEOUT, ask) => Ok(position?),
            () = self.await_another_primary(service, primary) => bail!("{primary} has stopped answering"),
        }
    }

    async fn open_copy(
        &self,
        fleet: &Fleet,
        service: &Service,
        source: Source,
        at_least: Option<Position>,
    ) -> Result<(NodeId, Body)> {
        let (route, request) = (route(service), serde_json::to_vec(&at_least)?);
        let open = async |node| {
            let mut agent = self.agent(fleet, node).await?;
            within(CALL_TIMEOUT, agent.send(Method::POST, &route, request.clone().into())).await
        };
        let (began, mut trouble) = (Instant::now(), anyhow!("none of its nodes answers"));
        while began.elapsed() < 2 * CATCH_UP {
            let is_asked = |node: &NodeId| match source {
                Source::Primary(primary) => {
                    fleet.is_alive(*node) && (primary != *node || began.elapsed() > CATCH_UP)
                }
                Source::BestCopy { node: best, .. } => best == *node,
            };
            for node in service.holders().filter(is_asked) {
                match open(node).await {
                    Ok(body) => return Ok((node, body)),
                    Err(failure) => trouble = failure.into(),
                }
            }
            sleep(POLL).await;
        }
        bail!("can't export {0} ({trouble:#}): see `understudy status {0}`", service.name)
    }

    /// Returns once three replicas hold the new service. If it fails, there is none, unless its program has run.
    pub async fn import(
        &self,
        name: ServiceName,
        address: Option<Ipv4Addr>,
        reserve: u64,
        (header, snapshot): (Header, Take<File>),
        blobs: &BlobStore,
    ) -> Result<ServiceStatus> {
        let (fleet, spec) = (self.fleet(Scope::Service(name)).await?, &header.spec);
        ensure!(
            header.state_version <= fleet.state_version(),
            "it is from a later release than some node's: upgrade first"
        );
        let offered = fleet.cpu_for(spec.program.cpu_features.as_deref());
        let lacking = Vec::from_iter(
            spec.program
                .cpu_features
                .iter()
                .flatten()
                .filter(|it| !offered.has(it) && *it != crate::fleet::PROTECTION_KEYS)
                .cloned(),
        );
        ensure!(
            lacking.is_empty(),
            "its program has seen processor features that no node has: {}",
            lacking.join(", ")
        );

        let (start, length) = (snapshot.get_ref().stream_position()?, snapshot.limit());
        let wanted =
            Wanted { id: ServiceId(rand::random()), name, spec: SpecDigest::of(spec), reserve, address };
        let specs = [(SpecDigest::of(spec), spec.clone())].into();
        let admission = Admission { specs, services: vec![wanted], is_import: true, ..self.new_admission() };
        let needed = BTreeSet::from_iter(header.blobs.iter().map(|(blob, _)| *blob).chain(header.tree));
        let upload = async |founder: &mut Connection, service: &Service| {
            if let Some(tree) = header.tree {
                let (fleet, node) = (self.fleet(Scope::All).await?, service.placement.members[0]);
                if !self.bring_tree(&fleet, node, tree, blobs).await?.is_empty() {
                    return Err(anyhow!("a node with some of its system files has gone").into());
                }
            }
            upload_missing(founder, &needed, blobs).await?;
            let mut file = snapshot.get_ref().try_clone().map_err(Failure::refused)?;
            file.seek(SeekFrom::Start(start)).map_err(Failure::refused)?;
            let first_line = serde_json::to_string(&(service.id, &needed)).expect("it is plain data") + "\n";
            let rest = ReaderStream::with_capacity(tokio::fs::File::from_std(file).take(length), 1 << 18);
            let body = Body::from_stream(stream::iter([Ok(Bytes::from(first_line))]).chain(rest));
            within(
                CALL_TIMEOUT + Duration::from_secs(length / SLOWEST_UPLOAD),
                founder.upload("/v1/imports", body),
            )
            .await
        };
        let (patient, mut outcome) = (Self { patience: STUCK_AFTER, ..self.clone() }, None);
        patient.start(&admission, upload, |(_, status)| outcome = Some(status)).await?;
        outcome.context("nothing was started")?
    }
}
