//! What operators ask of the archive. None of it deletes anything, but the removal of a site.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow};
use axum::body::Body;
use axum::extract::{Path, State};
use axum::routing::post;
use axum::{Json, Router};
use control::archiving::Listing;
use control::client::Particulars;
use control::https::{Failure, Routes, body_from};
use control::sites::{Followed, Invited, StandbyCopy};
use control::time::Time;
use hosting::impatient::Impatient;
use model::{ServiceId, ServiceName, SiteName};
use serde::Deserialize;

use crate::entry::Entry;
use crate::history::History;
use crate::keeper::Keepers;
use crate::shared::Shared;
use crate::sites::{Site, Sites};

/// A refusal names those that are nearest to the time that was asked for.
const SPANS_SHOWN: usize = 4;

#[derive(Clone)]
struct Daemon {
    shared: Arc<Shared>,
    keepers: Keepers,
    sites: Arc<Sites>,
}

/// A history of the cluster's own, or of another site's.
#[derive(Deserialize)]
struct Place {
    site: Option<SiteName>,
    name: ServiceName,
}

type Archive = State<Daemon>;
type Answer<T> = Result<Json<T>, Failure>;

pub fn routes(shared: Arc<Shared>, keepers: Keepers, sites: Arc<Sites>) -> Routes {
    let (mut for_viewers, mut for_operators) = (Router::new(), Router::new());
    for history in ["/v1/histories/{name}", "/v1/sites/{site}/histories/{name}"] {
        for_viewers = for_viewers.route(&format!("{history}/listing"), post(listing));
        for_operators = for_operators
            .route(&format!("{history}/time"), post(time))
            .route(&format!("{history}/choice"), post(choice))
            .route(&format!("{history}/export"), post(export));
    }
    let for_viewers =
        for_viewers.route("/v1/followed", post(followed)).route("/v1/sites/{site}/copies", post(copies));
    let for_operators = for_operators
        .route("/v1/histories/{name}/point", post(point))
        .route("/v1/sites/{site}/access", post(add_site))
        .route("/v1/sites/{site}/removal", post(remove_site))
        .route("/v1/sites/{site}/histories/{name}/takeover", post(take))
        .route("/v1/sites/{site}/histories/{name}/fence", post(fence))
        .route("/v1/sites/{site}/histories/{name}/end", post(finish))
        .route("/v1/sites/{site}/histories/{name}/return", post(give_back));
    let state = Daemon { shared, keepers, sites };
    Routes {
        for_viewers: for_viewers.with_state(state.clone()),
        for_operators: for_operators.with_state(state),
        ..Routes::default()
    }
}

async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T, Failure> {
    tokio::task::spawn_blocking(work).await.context("the archive failed")?.map_err(Failure::refused)
}

impl Daemon {
    fn site(&self, site: SiteName) -> Result<Arc<Site>, Failure> {
        self.sites.get(site).map_err(Failure::refused)
    }

    async fn with_history<T: Send + 'static>(
        &self,
        Place { site, name }: Place,
        work: impl FnOnce(ServiceName, Arc<History>) -> Result<T> + Send + 'static,
    ) -> Result<T, Failure> {
        let history = match site {
            Some(site) => self.site(site)?.keepers.history(name),
            None => self.keepers.history(name),
        };
        blocking(move || history.scan().and_then(|()| work(name, history))).await
    }

    async fn with_copy<T: Send + 'static>(
        &self,
        (site, name): (SiteName, ServiceName),
        work: impl FnOnce(&Site, ServiceName, &History) -> Result<T> + Send + 'static,
    ) -> Answer<T> {
        let (place, site) = (Place { site: Some(site), name }, self.site(site)?);
        self.with_history(place, move |name, history| work(&site, name, &history)).await.map(Json)
    }
}

async fn followed(State(daemon): Archive) -> Answer<BTreeMap<SiteName, Followed>> {
    blocking(move || Ok(Json(daemon.sites.describe()))).await
}

async fn copies(State(daemon): Archive, Path(site): Path<SiteName>) -> Answer<Vec<StandbyCopy>> {
    let site = daemon.site(site)?;
    blocking(move || site.copies()).await.map(Json)
}

/// These two go on though the caller hangs up.
async fn add_site(
    State(daemon): Archive,
    Path(site): Path<SiteName>,
    Json(Invited { token }): Json<Invited>,
) -> Answer<()> {
    blocking(move || daemon.shared.runtime.block_on(daemon.sites.add(site, token.parse()?))).await.map(Json)
}

async fn remove_site(State(daemon): Archive, Path(site): Path<SiteName>) -> Answer<()> {
    blocking(move || daemon.shared.runtime.block_on(daemon.sites.remove(site))).await.map(Json)
}

async fn take(
    State(daemon): Archive,
    Path(copy): Path<(SiteName, ServiceName)>,
    Json(time): Json<Time>,
) -> Answer<Time> {
    daemon.with_copy(copy, move |site, name, history| site.take(name, history, time)).await
}

async fn fence(State(daemon): Archive, Path((site, name)): Path<(SiteName, ServiceName)>) -> Answer<usize> {
    daemon.site(site)?.titles.fenced(name).await.map(Json).map_err(Failure::refused)
}

async fn finish(State(daemon): Archive, Path(copy): Path<(SiteName, ServiceName)>) -> Answer<()> {
    daemon.with_copy(copy, Site::finish).await
}

async fn give_back(
    State(daemon): Archive,
    Path(copy): Path<(SiteName, ServiceName)>,
    Json(seen): Json<u64>,
) -> Answer<()> {
    daemon.with_copy(copy, move |site, name, _| site.titles.give_back(name, seen)).await
}

async fn listing(State(daemon): Archive, Path(place): Path<Place>) -> Answer<Listing> {
    daemon.with_history(place, |_, history| Ok(Json(history.listing()))).await
}

/// By the clock that dates those points.
async fn time(State(daemon): Archive, Path(Place { site, .. }): Path<Place>) -> Answer<Time> {
    let shared =
        site.map_or(Ok(daemon.shared.clone()), |site| daemon.site(site).map(|it| it.shared.clone()))?;
    Ok(Json(shared.now_by_any_clock()))
}

async fn choice(
    State(daemon): Archive,
    Path(place): Path<Place>,
    Json(at): Json<Option<Time>>,
) -> Answer<(Time, Particulars)> {
    let work = move |name, history: Arc<History>| {
        let point = choose(&history, name, at)?;
        let label = history.any_label(point).map_err(|error| unusable(&history, name, point, &error))?;
        Ok(Json((label.time, label.particulars)))
    };
    daemon.with_history(place, work).await
}

async fn point(
    State(daemon): Archive,
    Path(name): Path<ServiceName>,
    Json(service): Json<ServiceId>,
) -> Answer<Time> {
    daemon.keepers.take_point(name, service).await.map(Json).map_err(Failure::refused)
}

async fn export(
    State(daemon): Archive,
    Path(place): Path<Place>,
    Json(time): Json<Time>,
) -> Result<Body, Failure> {
    let turn = daemon.shared.exports.clone().acquire_owned().await;
    let work = move |name, history: Arc<History>| {
        let point = Some(choose(&history, name, Some(time))?).filter(|it| it.time == time);
        let point = point.with_context(|| format!("the point of {time} has just expired"))?;
        let loaded =
            history.load_to_export(point).map_err(|error| unusable(&history, name, point, &error))?;
        let (reader, writer) = std::io::pipe()?;
        // It only saves system calls.
        let _ = rustix::pipe::fcntl_setpipe_size(&reader, 1 << 20);
        let writer = Impatient::new(writer)?;
        std::thread::Builder::new().name("export".into()).spawn(move || {
            // If it fails, the reader finds it cut off.
            history
                .export(loaded, writer)
                .unwrap_or_else(|error| tracing::info!("an export ended early: {error:#}"));
            drop(turn);
        })?;
        Ok(body_from(reader))
    };
    daemon.with_history(place, work).await
}

fn choose(history: &History, name: ServiceName, at: Option<Time>) -> Result<Entry> {
    let chosen = history.timeline().choose(at);
    chosen.ok_or_else(|| match at.filter(|_| !history.timeline().files.is_empty()) {
        Some(at) => {
            anyhow!("the archive has no point of {name} in the 10 s up to {at}. {}", spans_near(history, at))
        }
        None => anyhow!("the archive has no point of {name}: a service gets them from `--archive DURATION`"),
    })
}

fn unusable(history: &History, name: ServiceName, point: Entry, error: &anyhow::Error) -> anyhow::Error {
    anyhow!("{name} as of {} can't be restored: {error:#}. {}", point.time, spans_near(history, point.time))
}

fn spans_near(history: &History, time: Time) -> String {
    let mut spans = history.timeline().listing().spans;
    let more = if spans.len() > SPANS_SHOWN { ", and more: see --list" } else { "" };
    spans.sort_by_key(|it| time.since(it.to).max(it.from.since(time)));
    spans.truncate(SPANS_SHOWN);
    spans.sort_by_key(|it| it.from);
    match Vec::from_iter(spans.iter().map(|it| format!("from {} to {}", it.from, it.to))).join(", ") {
        none if none.is_empty() => "It has no other sound one".to_owned(),
        spans => format!("It has those {spans}{more}"),
    }
}
