//! What operators ask of archives.

use std::io::Read;
use std::net::SocketAddr;

use anyhow::{Context, Result, anyhow, ensure};
use axum::http::Method;
use futures::future::join_all;
use serde::Serialize;
use serde::de::DeserializeOwned;
use wire::{Identity, Role, ServiceName};

use super::exports::reader;
use super::replicas::SLOW_TIMEOUT;
use super::{CALL_TIMEOUT, CONNECT_TIMEOUT, Cluster, Origin, Particulars, within};
use crate::archiving::Listing;
use crate::fleet::archives::Archive;
use crate::fleet::{Fleet, Service};
use crate::https::{Connection, Failure};
use crate::time::Time;

/// One that an archive has chosen, and has yet to check.
#[derive(Clone)]
pub struct ArchivedPoint {
    archive: (Identity, SocketAddr),
    origin: Option<Origin>,
    pub time: Time,
    pub particulars: Particulars,
}

/// Those that have answered, and why the others have not.
pub(super) type Answers<T> = (Vec<((Identity, SocketAddr), T)>, Vec<anyhow::Error>);

impl Cluster {
    /// What each archive that answers has of a name, and why the others don't.
    pub async fn archived(
        &self,
        fleet: &Fleet,
        origin: Option<Origin>,
        name: ServiceName,
    ) -> Result<(Vec<(Identity, Listing)>, Vec<anyhow::Error>)> {
        let (answers, failures) = self.ask_archives(fleet, origin, name, "listing", &()).await?;
        Ok((answers.into_iter().map(|((archive, _), listing)| (archive, listing)).collect(), failures))
    }

    /// The last point at or before a time, if it is no more than ten seconds older. With no time, the latest.
    pub async fn choose_point(
        &self,
        fleet: &Fleet,
        origin: Option<Origin>,
        name: ServiceName,
        at: Option<Time>,
    ) -> Result<ArchivedPoint> {
        let (answers, failures) = self.ask_archives(fleet, origin, name, "choice", &at).await?;
        // One that is silent may have a later point.
        if let Some(silence) = failures.into_iter().find(|it| at.is_none() && is_silence(it)) {
            return Err(silence.context("can't tell which point is the latest: name a time with --at"));
        }
        let points = answers.into_iter().map(|(archive, (time, particulars))| ArchivedPoint {
            archive,
            origin,
            time,
            particulars,
        });
        points.max_by_key(|it| it.time).context("no archive has answered")
    }

    /// Has the archives take a point now, before a service's memory is given up. Gives its time, if it has `--archive`.
    /// A failure is only noted: no archive may keep an operator from acting.
    pub async fn mark_present(&self, fleet: &Fleet, service: &Service) -> Option<Time> {
        service.archive?;
        let outcome = match fleet.archive_trouble(service, Time::now()).filter(|_| fleet.archives.len() < 2) {
            Some(trouble) => Err(anyhow!(trouble)),
            None => self.ask_archives(fleet, None, service.name, "point", &service.id).await,
        };
        let note = |error| {
            (self.show_note)(service.name, &format!("has only earlier points in the archive: {error:#}"))
        };
        outcome.map_err(note).ok()?.0.into_iter().map(|(_, time)| time).max()
    }

    /// An export of it. Another thread must read it.
    pub async fn open_archived(
        &self,
        name: ServiceName,
        point: &ArchivedPoint,
    ) -> Result<impl Read + Send + use<>> {
        let (route, request) = (route(point.origin, name, "export"), serde_json::to_vec(&point.time)?);
        // It first loads the whole state, in its turn. The connection notices if its machine dies meanwhile.
        let body = self.archive(point.archive).await?.send(Method::POST, &route, request.into()).await?;
        Ok(reader(point.archive.0, body, SLOW_TIMEOUT))
    }

    /// Fails unless one answers.
    async fn ask_archives<T: DeserializeOwned>(
        &self,
        fleet: &Fleet,
        origin: Option<Origin>,
        name: ServiceName,
        question: &str,
        request: &impl Serialize,
    ) -> Result<Answers<T>> {
        ensure!(
            !fleet.archives.is_empty(),
            "this cluster has no archive: name a folder of backups with --from, or see `understudy issue archive`"
        );
        let (answers, mut failures) =
            self.ask_each_archive(fleet, origin, &route(origin, name, question), request).await;
        match answers.is_empty() {
            true => Err(failures
                .drain(..)
                .next()
                .unwrap_or_else(|| anyhow!("that archive has just been revoked"))),
            false => Ok((answers, failures)),
        }
    }

    /// With an `origin`, only the one that has its copies.
    pub(super) async fn ask_each_archive<T: DeserializeOwned>(
        &self,
        fleet: &Fleet,
        origin: Option<Origin>,
        route: &str,
        request: &impl Serialize,
    ) -> Answers<T> {
        let asked =
            fleet.archives.iter().filter(|(name, _)| origin.is_none_or(|it| it.archive.0.name() == *name));
        let ask = async |(name, archive): (&String, &Archive)| {
            let archive = (Identity::new(Role::Archive, name)?, archive.address);
            let answer =
                within(CALL_TIMEOUT, self.archive(archive).await?.call(Method::POST, route, request)).await;
            anyhow::Ok((archive, answer?))
        };
        let (mut answers, mut failures) = (Vec::new(), Vec::new());
        for outcome in join_all(asked.map(ask)).await {
            match outcome {
                Ok(answer) => answers.push(answer),
                Err(failure) => failures.push(failure),
            }
        }
        failures.sort_by_key(is_silence);
        (answers, failures)
    }

    pub(super) async fn archive(
        &self,
        (archive, address): (Identity, SocketAddr),
    ) -> Result<Connection, Failure> {
        let connect = async { Ok(Connection::open(&self.credentials, address, archive.dns_name()).await?) };
        let unreachable = |cause| anyhow!("can't reach the {archive} at {address}: {cause}").into();
        within(CONNECT_TIMEOUT, connect).await.map_err(unreachable)
    }
}

/// With an `origin`, the name is that of another site's service.
fn route(origin: Option<Origin>, name: ServiceName, question: &str) -> String {
    let site = origin.map_or(String::new(), |it| format!("/sites/{}", it.site));
    format!("/v1{site}/histories/{name}/{question}")
}

fn is_silence(failure: &anyhow::Error) -> bool {
    !matches!(failure.downcast_ref(), Some(Failure::Refused(_)))
}
