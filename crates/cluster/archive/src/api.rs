//! What operators ask of the archive. None of it deletes anything.

use std::sync::Arc;

use anyhow::{Context, Result, anyhow};
use axum::body::Body;
use axum::extract::{Path, State};
use axum::routing::post;
use axum::{Json, Router};
use control::archiving::Listing;
use control::client::Particulars;
use control::https::{Failure, Routes, body_from};
use control::time::Time;
use model::{ServiceId, ServiceName};

use crate::entry::{Entry, Kind};
use crate::history::History;
use crate::keeper::Keepers;
use crate::shared::Shared;

/// A refusal names those that are nearest to the time that was asked for.
const SPANS_SHOWN: usize = 4;

type Archive = State<(Arc<Shared>, Keepers)>;

pub fn routes(shared: Arc<Shared>, keepers: Keepers) -> Routes {
    let for_viewers = Router::new().route("/v1/histories/{name}/listing", post(listing));
    let for_operators = Router::new()
        .route("/v1/histories/{name}/choice", post(choice))
        .route("/v1/histories/{name}/point", post(point))
        .route("/v1/histories/{name}/export", post(export));
    let state = (shared, keepers);
    Routes {
        for_viewers: for_viewers.with_state(state.clone()),
        for_operators: for_operators.with_state(state),
        ..Routes::default()
    }
}

async fn with_history<T: Send + 'static>(
    keepers: &Keepers,
    name: &str,
    work: impl FnOnce(ServiceName, Arc<History>) -> Result<T> + Send + 'static,
) -> Result<T, Failure> {
    let name = name.parse().map_err(Failure::refused)?;
    let history = keepers.history(name);
    let outcome =
        tokio::task::spawn_blocking(move || history.scan().and_then(|()| work(name, history))).await;
    outcome.context("the archive failed")?.map_err(Failure::refused)
}

async fn listing(State((_, keepers)): Archive, Path(name): Path<String>) -> Result<Json<Listing>, Failure> {
    with_history(&keepers, &name, |_, history| Ok(Json(history.listing()))).await
}

async fn choice(
    State((_, keepers)): Archive,
    Path(name): Path<String>,
    Json(at): Json<Option<Time>>,
) -> Result<Json<(Time, Particulars)>, Failure> {
    let work = move |name, history: Arc<History>| {
        let point = choose(&history, name, at)?;
        // A base that was folded has the same label as its last step.
        let label =
            history.label(point).or_else(|error| history.label(point.of_kind(Kind::Step)).or(Err(error)));
        let label = label.map_err(|error| unusable(&history, name, point, &error))?;
        Ok(Json((label.time, label.particulars)))
    };
    with_history(&keepers, &name, work).await
}

async fn point(
    State((_, keepers)): Archive,
    Path(name): Path<String>,
    Json(service): Json<ServiceId>,
) -> Result<Json<Time>, Failure> {
    keepers
        .take_point(name.parse().map_err(Failure::refused)?, service)
        .await
        .map(Json)
        .map_err(Failure::refused)
}

async fn export(
    State((shared, keepers)): Archive,
    Path(name): Path<String>,
    Json(time): Json<Time>,
) -> Result<Body, Failure> {
    let turn = shared.exports.clone().acquire_owned().await;
    let work = move |name, history: Arc<History>| {
        let point = Some(choose(&history, name, Some(time))?).filter(|it| it.time == time);
        let point = point.with_context(|| format!("the point of {time} has just expired"))?;
        let loaded =
            history.load_to_export(point).map_err(|error| unusable(&history, name, point, &error))?;
        let (reader, writer) = std::io::pipe()?;
        // It only saves system calls.
        let _ = rustix::pipe::fcntl_setpipe_size(&reader, 1 << 20);
        std::thread::Builder::new().name("export".into()).spawn(move || {
            // If it fails, the reader finds it cut off.
            history
                .export(loaded, writer)
                .unwrap_or_else(|error| tracing::info!("an export ended early: {error:#}"));
            drop(turn);
        })?;
        Ok(body_from(reader))
    };
    with_history(&keepers, &name, work).await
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
