//! What operators ask of archives.

use std::io::Read;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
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
use crate::time::{Time, When};

/// Another archive's point is taken in the place of a damaged one if it is no more than so much older.
const STANDS_IN_FOR: Duration = Duration::from_secs(10);
const NO_CLOCK: &str =
    "an archive of release 0.4 doesn't tell its time: upgrade it, or give --at one that --list shows";

/// One that an archive has chosen, and has yet to check.
#[derive(Clone)]
pub struct ArchivedPoint {
    pub archive: (Identity, SocketAddr),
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

    /// Each archive's last point at or before a time, if that is no more than ten seconds older, or with no time its latest.
    /// The latest of them comes first, and the others may stand in for it.
    pub async fn choose_points(
        &self,
        fleet: &Fleet,
        origin: Option<Origin>,
        name: ServiceName,
        at: Option<When>,
    ) -> Result<Vec<ArchivedPoint>> {
        let choose = async |archive, mut connection: Connection| {
            let now = match (connection.call(Method::POST, &route(origin, name, "time"), &()).await, at) {
                (Err(Failure::Refused(_)), Some(When::Ago(..))) => return Err(Failure::refused(NO_CLOCK)),
                (Err(Failure::Refused(_)), _) => Time::now(),
                (now, _) => now?,
            };
            let (asked, route) = (at.map(|it| it.by_clock(now)), route(origin, name, "choice"));
            let (time, particulars) = connection.call(Method::POST, &route, &asked).await?;
            // Two archives' clocks may differ.
            Ok((asked.unwrap_or(now).since(time), ArchivedPoint { archive, origin, time, particulars }))
        };
        let (answers, failures) = require_one(fleet, self.talk_to_each_archive(fleet, origin, choose).await)?;
        // One that is silent may have a later point.
        if let Some(silence) = failures.into_iter().find(|it| at.is_none() && is_silence(it)) {
            return Err(silence.context("can't tell which point is the latest: name a time with --at"));
        }
        let mut offers = Vec::from_iter(answers.into_iter().map(|(_, offer)| offer));
        offers.sort_by_key(|(age, _)| *age);
        let (least, service) = (offers[0].0, offers[0].1.particulars.id);
        offers.retain(|(age, it)| it.particulars.id == service && *age <= least + STANDS_IN_FOR);
        Ok(offers.into_iter().map(|(_, point)| point).collect())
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
        require_one(
            fleet,
            self.ask_each_archive(fleet, origin, &route(origin, name, question), request).await,
        )
    }

    pub(super) async fn ask_each_archive<T: DeserializeOwned>(
        &self,
        fleet: &Fleet,
        origin: Option<Origin>,
        route: &str,
        request: &impl Serialize,
    ) -> Answers<T> {
        let ask = async |_, mut connection: Connection| connection.call(Method::POST, route, request).await;
        self.talk_to_each_archive(fleet, origin, ask).await
    }

    /// With an `origin`, only to the one that has its copies.
    async fn talk_to_each_archive<T>(
        &self,
        fleet: &Fleet,
        origin: Option<Origin>,
        talk: impl AsyncFn((Identity, SocketAddr), Connection) -> Result<T, Failure>,
    ) -> Answers<T> {
        let asked =
            fleet.archives.iter().filter(|(name, _)| origin.is_none_or(|it| it.archive.0.name() == *name));
        let ask = async |(name, archive): (&String, &Archive)| {
            let archive = (Identity::new(Role::Archive, name)?, archive.address);
            anyhow::Ok((archive, within(CALL_TIMEOUT, talk(archive, self.archive(archive).await?)).await?))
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

fn require_one<T>(fleet: &Fleet, (answers, mut failures): Answers<T>) -> Result<Answers<T>> {
    ensure!(
        !fleet.archives.is_empty(),
        "this cluster has no archive: name a folder of backups with --from, or see `understudy issue archive`"
    );
    match answers.is_empty() {
        true => {
            Err(failures.drain(..).next().unwrap_or_else(|| anyhow!("that archive has just been revoked")))
        }
        false => Ok((answers, failures)),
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
