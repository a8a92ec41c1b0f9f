//! Exporting a service to a file, and making a new service of one.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{Take, Write};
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
use wire::{NodeId, ServiceId, ServiceName};

use super::blobs::{SLOWEST_UPLOAD, upload_missing};
use super::{CALL_TIMEOUT, Cluster, POLL, within};
use crate::agent::Founding;
use crate::daemon::{Admission, Wanted};
use crate::fleet::{COPIES, Fleet, Scope, Service, SpecDigest};
use crate::status::ServiceStatus;

/// A current backup is nearer than this to its primary. After it, the primary is asked too.
const CATCH_UP: Duration = Duration::from_secs(3);
/// How long an import may get no further. Its first node has a whole image to load and write.
const STUCK_AFTER: Duration = Duration::from_secs(300);

impl Cluster {
    /// Writes a service as it was at one instant since this was called, or if it has no primary, as far as one
    /// copy has it. Returns whose copy that was, and which of the two. The caller checks what was written.
    pub async fn export(
        &self,
        fleet: &Fleet,
        service: &Service,
        into: &mut impl Write,
    ) -> Result<(NodeId, bool)> {
        let (health, path) = (fleet.health(service), format!("/v1/replicas/{}/export", service.id));
        let primary = health.primary().filter(|_| health.is_serving());
        let from_index: u64 = match primary {
            Some(node) => within(CALL_TIMEOUT, self.agent(fleet, node).await?.get(&path)).await?,
            None => 0,
        };
        let open = async |node| {
            let request = from_index.to_string().into();
            within(CALL_TIMEOUT, self.agent(fleet, node).await?.send(Method::POST, &path, request)).await
        };
        let (began, mut trouble) = (Instant::now(), anyhow!("none of its nodes answers"));
        while began.elapsed() < 2 * CATCH_UP {
            let is_asked = |node: &NodeId| {
                fleet.is_alive(*node) && (primary != Some(*node) || began.elapsed() > CATCH_UP)
            };
            for node in service.holders().filter(is_asked) {
                let mut pieces = match open(node).await {
                    Ok(body) => body.into_data_stream(),
                    Err(failure) => {
                        trouble = failure.into();
                        continue;
                    }
                };
                let broken = || format!("{node} broke off: try again");
                while let Some(piece) = timeout(CALL_TIMEOUT, pieces.try_next())
                    .await
                    .with_context(broken)?
                    .with_context(broken)?
                {
                    into.write_all(&piece)?;
                }
                return Ok((node, primary.is_some()));
            }
            sleep(POLL).await;
        }
        bail!("can't export {0} ({trouble:#}): see `understudy status {0}`", service.name)
    }

    /// Returns once three replicas hold the new service. If it fails, there is none.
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
        let lacking =
            Vec::from_iter(spec.program.cpu_features.iter().flatten().filter(|it| !offered.has(it)).cloned());
        ensure!(
            lacking.is_empty(),
            "its program has seen processor features that no node has: {}",
            lacking.join(", ")
        );
        // This was placed by a command that was cut short, and never ran.
        if let Some(abandoned) = fleet.service_named(name).filter(|service| fleet.awaits_founding(service)) {
            self.remove(abandoned.id).await?;
        }

        let wanted =
            Wanted { id: ServiceId(rand::random()), name, spec: SpecDigest::of(spec), reserve, address };
        let admission =
            Admission { specs: [(wanted.spec.clone(), spec.clone())].into(), services: vec![wanted] };
        let [service]: [Service; 1] = self.decide(Method::POST, "/v1/services", &admission).await?;
        let outcome = async {
            self.send_import(&fleet, &service, header, snapshot, blobs).await?;
            self.await_import(name).await
        };
        let outcome = outcome.await;
        if outcome.is_err() {
            self.remove(service.id).await?;
        }
        outcome
    }

    async fn send_import(
        &self,
        fleet: &Fleet,
        service: &Service,
        header: Header,
        snapshot: Take<File>,
        blobs: &BlobStore,
    ) -> Result<()> {
        let mut founder = self.agent(fleet, service.placement.members[0]).await?;
        let needed = BTreeSet::from_iter(header.blobs.iter().map(|(blob, _)| *blob));
        upload_missing(&mut founder, &needed, blobs).await?;
        let founding = Founding { service: service.clone(), spec: header.spec };
        let first_line = Bytes::from(serde_json::to_string(&(founding, needed))? + "\n");
        let length = snapshot.limit();
        let rest = ReaderStream::with_capacity(
            tokio::fs::File::from_std(snapshot.into_inner()).take(length),
            1 << 18,
        );
        let body = Body::from_stream(stream::iter([Ok(first_line)]).chain(rest));
        let limit = CALL_TIMEOUT + Duration::from_secs(length / SLOWEST_UPLOAD);
        Ok(within(limit, founder.upload("/v1/imports", body)).await?)
    }

    async fn await_import(&self, name: ServiceName) -> Result<ServiceStatus> {
        let (mut percent, mut since) = (0, Instant::now());
        loop {
            let survey = self.survey(Scope::Service(name)).await?;
            let (fleet, service) = (&survey.fleet, survey.service(name)?);
            let (health, status) = (fleet.health(service), ServiceStatus::of(fleet, service));
            if health.is_serving() && health.copies().len() >= COPIES {
                return Ok(status);
            } else if std::mem::replace(&mut percent, fleet.copied_percent(service)) != percent {
                since = Instant::now();
            }
            let troubles = health.troubles(&status.members).join("; ");
            ensure!(
                since.elapsed() < STUCK_AFTER,
                "{name} did not get its three copies ({troubles}): try again"
            );
            sleep(POLL).await;
        }
    }
}
