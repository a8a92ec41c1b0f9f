//! What operators ask of a node directly. None of it needs etcd or a control daemon.

use std::io::BufRead;
use std::time::Duration;

use anyhow::{Context, Result};
use axum::body::Body;
use axum::extract::{Path, State};
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use control::agent::{Founding, Holdings};
use control::https::{self, Failure, Routes};
use control::metrics::{self, Scrape};
use control::overview::Sample;
use control::titles;
use futures::TryStreamExt;
use hosting::channel::Extent;
use model::{Details, InForce, Logs, ServiceSpec, Surviving, Trust, Usage};
use operations::{Operation, OperationId, Outcome};
use state::ContentHash;
use tokio_util::io::{StreamReader, SyncIoBridge};
use wire::witness::Position;
use wire::{Identity, Role, ServiceId};

use super::{Agent, assignments, reports};

type Answer<T> = Result<Json<T>, Failure>;

pub fn routes(agent: Agent) -> Routes {
    let for_onlookers = Router::new()
        .route("/metrics", get(metrics))
        .route("/v1/usage", get(usage))
        .with_state(agent.clone());
    let for_viewers = Router::new()
        .route("/v1/holdings", get(holdings))
        .route("/v1/replicas/{id}/samples", get(samples))
        .route("/v1/replicas/{id}/details", get(details))
        .with_state(agent.clone());
    let for_control_daemons =
        Router::new().route("/v1/replicas/{id}/in-force", get(in_force)).with_state(agent.clone());
    let for_archives = Router::new()
        .route("/v1/replicas/{id}/point", get(commit_for_point).post(point))
        .route("/v1/replicas/{id}/point/blob", post(blob_of_point))
        .route("/v1/replicas/{id}/point/blobs", post(blobs_of_point))
        .route(titles::ROUTE, post(clearances))
        .with_state(agent.clone());
    let for_operators = Router::new()
        .route("/v1/blobs", post(upload))
        .route("/v1/trees/capture", post(capture_tree))
        .route("/v1/trees/gather", post(gather_tree))
        .route("/v1/trees/progress", get(system_files_percent))
        .route("/v1/blobs/missing", post(missing))
        .route("/v1/blobs/contents", post(download))
        .route("/v1/replicas/{id}/logs/{from}", get(logs))
        .route("/v1/replicas/{id}/files", post(|agent, id, path| files(agent, id, path, Extent::Committed)))
        .route(
            "/v1/replicas/{id}/surviving/files",
            post(|agent, id, path| files(agent, id, path, Extent::Logged)),
        )
        .route("/v1/replicas/{id}/settled/files", post(settled_files))
        .route("/v1/replicas/{id}/operations", post(operate))
        .route("/v1/replicas/{id}/rehearsal", post(rehearse))
        .route("/v1/replicas/{id}/uploaded", post(uploaded))
        .route("/v1/imports", post(import))
        .route("/v1/replicas/{id}/export", get(commit).post(export))
        .route("/v1/replicas/{id}/record", get(record))
        .route("/v1/replicas/{id}/blobs", post(stock))
        .route("/v1/replicas/{id}/surviving", get(surviving))
        .route("/v1/replicas/{id}/surviving/in-use", get(copy_in_use))
        .route("/v1/replicas/{id}/trust-disks", post(trust_disks))
        .route("/v1/replicas/{id}/resume", post(resume))
        .with_state(agent);
    Routes {
        for_operators,
        for_viewers,
        for_onlookers,
        for_control_daemons,
        for_archives,
        ..Routes::default()
    }
}

impl Agent {
    async fn answer<T: Send + 'static>(
        &self,
        call: impl FnOnce(&crate::Node) -> Result<T> + Send + 'static,
    ) -> Answer<T> {
        self.ask(call).await.map(Json).map_err(Failure::refused)
    }

    async fn ask_for_archive<T: Send + 'static>(
        &self,
        (caller, id): (Identity, String),
        call: impl FnOnce(&crate::Node, ServiceId) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let service = id.parse()?;
        self.ask(move |node| node.require_archived(service, caller.site()).and_then(|()| call(node, service)))
            .await
    }
}

async fn commit_for_point(
    State(agent): State<Agent>,
    Extension(caller): Extension<Identity>,
    Path(id): Path<String>,
) -> Answer<Position> {
    Ok(Json(agent.ask_for_archive((caller, id), crate::Node::commit).await?))
}

async fn point(
    State(agent): State<Agent>,
    Extension(caller): Extension<Identity>,
    Path(id): Path<String>,
    Json(request): Json<hosting::points::Request>,
) -> Result<Body, Failure> {
    let request = hosting::points::Request { site: caller.site(), ..request };
    let point =
        agent.ask_for_archive((caller, id), move |node, service| node.point(service, request)).await?;
    Ok(https::body_from(agent.node.in_turns(point)))
}

async fn blobs_of_point(
    State(agent): State<Agent>,
    Extension(caller): Extension<Identity>,
    Path(id): Path<String>,
    Json(blobs): Json<Vec<ContentHash>>,
) -> Result<Body, Failure> {
    let store = agent.ask_for_archive((caller, id), crate::Node::blobs_of).await?;
    let opened = blobs.into_iter().map(move |blob| store.open_blob(blob));
    Ok(https::body_from(agent.node.in_turns(hosting::points::join_blobs(opened))))
}

/// An archive of release 0.4 asks for one at a time.
async fn blob_of_point(
    State(agent): State<Agent>,
    Extension(caller): Extension<Identity>,
    Path(id): Path<String>,
    Json(blob): Json<ContentHash>,
) -> Result<Body, Failure> {
    let blob = agent
        .ask_for_archive((caller, id), move |node, service| Ok(node.blobs_of(service)?.open_blob(blob)?))
        .await?;
    Ok(https::body_from(agent.node.in_turns(blob)))
}

async fn clearances(
    State(agent): State<Agent>,
    Extension(caller): Extension<Identity>,
    Json(answer): Json<titles::Answer>,
) -> Answer<titles::Question> {
    let site = caller.site().ok_or(Failure::refused("only a standby site may say that"))?;
    agent.answer(move |node| Ok(node.hear_standby(site, &answer))).await
}

async fn resume(State(agent): State<Agent>, Path(id): Path<String>) -> Answer<()> {
    agent.answer(move |node| node.resume(id.parse()?)).await
}

async fn holdings(State(agent): State<Agent>) -> Answer<Holdings> {
    let services =
        |node: &crate::Node| node.assignments().into_iter().filter_map(assignments::remembered).collect();
    agent.answer(move |node| Ok(Holdings { services: services(node), reports: reports::gather(node) })).await
}

async fn record(State(agent): State<Agent>, Path(id): Path<String>) -> Answer<Founding> {
    let read = move |node: &crate::Node| {
        let assignment = node.assignment(id.parse()?).context("it has no replica of that service")?;
        let spec = assignment.spec.clone();
        Ok(Founding {
            service: assignments::remembered(assignment).context("its placement is incomplete")?,
            spec,
        })
    };
    agent.answer(read).await
}

async fn usage(State(agent): State<Agent>) -> Answer<Usage> {
    let Json(usage) = agent.answer(|node| Ok(node.usage_with_cpu())).await?;
    Ok(Json(Usage { rejected: usage.rejected + https::rejected(), ..usage }))
}

async fn metrics(State(agent): State<Agent>) -> Result<Scrape, Failure> {
    let Json(usage) = usage(State(agent.clone())).await?;
    let Json(holdings) = holdings(State(agent.clone())).await?;
    Ok(metrics::of_node(&agent.credentials, &holdings, &usage))
}

async fn capture_tree(State(agent): State<Agent>, Json(age): Json<Duration>) -> Answer<ContentHash> {
    agent.answer(move |node| node.capture_tree(age)).await
}

async fn gather_tree(
    State(agent): State<Agent>,
    Json((tree, sources)): Json<(ContentHash, Vec<crate::NodeAddress>)>,
) -> Answer<Vec<ContentHash>> {
    Ok(Json(agent.ask(move |node| node.gather_tree(tree, &sources)).await?))
}

async fn system_files_percent(State(agent): State<Agent>) -> Answer<Option<u8>> {
    agent.answer(|node| Ok(node.system_files_percent())).await
}

async fn missing(
    State(agent): State<Agent>,
    Json(blobs): Json<Vec<ContentHash>>,
) -> Answer<Vec<ContentHash>> {
    agent.answer(|node| Ok(node.missing_blobs(blobs))).await
}

async fn upload(State(agent): State<Agent>, body: Body) -> Answer<ContentHash> {
    let contents = blocking_reader(body);
    agent.answer(|node| Ok(node.blobs().ingest(contents, None)?.0)).await
}

async fn uploaded(State(agent): State<Agent>, Path(id): Path<String>) -> Answer<()> {
    Ok(Json(agent.ask(move |node| node.note_upload(id.parse()?)).await?))
}

async fn logs(State(agent): State<Agent>, Path((id, from)): Path<(String, u64)>) -> Answer<Logs> {
    agent.answer(move |node| node.logs(id.parse()?, from)).await
}

/// Sends a tar archive.
async fn files(
    State(agent): State<Agent>,
    Path(id): Path<String>,
    Json(path): Json<String>,
    extent: Extent,
) -> Result<Body, Failure> {
    let Json(archive) = agent.answer(move |node| node.read_files(id.parse()?, &path, extent)).await?;
    let archive = archive.with_context(|| format!("{} is behind", agent.name))?;
    Ok(https::body_from(agent.node.in_turns(archive)))
}

async fn settled_files(
    agent: State<Agent>,
    id: Path<String>,
    Json((path, at_least)): Json<(String, Position)>,
) -> Result<Body, Failure> {
    files(agent, id, Json(path), Extent::Settled { at_least }).await
}

async fn operate(
    State(agent): State<Agent>,
    Path(service): Path<String>,
    Json((id, operation)): Json<(OperationId, Operation)>,
) -> Answer<Outcome> {
    Ok(Json(agent.ask(move |node| node.operate(service.parse()?, id, operation)).await?))
}

async fn rehearse(
    State(agent): State<Agent>,
    Path(id): Path<String>,
    Json(spec): Json<ServiceSpec>,
) -> Answer<Outcome> {
    Ok(Json(agent.ask(move |node| node.rehearse(id.parse()?, &spec)).await?))
}

async fn details(
    State(agent): State<Agent>,
    Extension(caller): Extension<Identity>,
    Path(id): Path<String>,
) -> Answer<(ServiceSpec, Details)> {
    let (spec, details) = agent.ask(move |node| node.details(id.parse()?)).await?;
    Ok(Json((if caller.role() == Role::Admin { spec } else { spec.outline() }, details)))
}

async fn samples(State(agent): State<Agent>, Path(id): Path<String>) -> Answer<Vec<Sample>> {
    Ok(Json(agent.samples.of(id.parse().map_err(Failure::refused)?)))
}

async fn commit(State(agent): State<Agent>, Path(id): Path<String>) -> Answer<Position> {
    agent.answer(move |node| node.commit(id.parse()?)).await
}

async fn export(
    State(agent): State<Agent>,
    Path(id): Path<String>,
    Json(at_least): Json<Option<Position>>,
) -> Result<Body, Failure> {
    let export = agent.ask(move |node| node.export(id.parse()?, at_least)).await?;
    Ok(https::body_from(agent.node.in_turns(export)))
}

/// The body is a line of JSON with the id and the base files' hashes, and then a snapshot.
async fn import(State(agent): State<Agent>, body: Body) -> Answer<()> {
    let mut contents = blocking_reader(body);
    let import = move |node: &crate::Node| {
        let mut line = String::new();
        contents.read_line(&mut line)?;
        let (service, blobs): (_, Vec<_>) = serde_json::from_str(&line)?;
        node.import(service, &blobs, contents)
    };
    agent.answer(import).await
}

fn blocking_reader(body: Body) -> impl BufRead + Send {
    SyncIoBridge::new(StreamReader::new(body.into_data_stream().map_err(std::io::Error::other)))
}

async fn stock(
    State(agent): State<Agent>,
    Path(id): Path<String>,
    Json(blobs): Json<Vec<ContentHash>>,
) -> Answer<()> {
    Ok(Json(agent.ask(move |node| node.stock(id.parse()?, &blobs)).await?))
}

async fn download(State(agent): State<Agent>, Json(blob): Json<ContentHash>) -> Result<Body, Failure> {
    Ok(https::body_from(agent.ask(move |node| Ok(node.blobs().open_blob(blob)?)).await?))
}

async fn surviving(State(agent): State<Agent>, Path(id): Path<String>) -> Answer<Option<Surviving>> {
    agent.answer(move |node| node.surviving(id.parse()?)).await
}

async fn copy_in_use(State(agent): State<Agent>, Path(id): Path<String>) -> Answer<Option<Surviving>> {
    agent.answer(move |node| node.copy_in_use(id.parse()?)).await
}

async fn in_force(State(agent): State<Agent>, Path(id): Path<String>) -> Answer<Option<InForce>> {
    agent.answer(move |node| node.in_force(id.parse()?)).await
}

async fn trust_disks(
    State(agent): State<Agent>,
    Path(id): Path<String>,
    Json(trust): Json<Trust>,
) -> Answer<()> {
    agent.answer(move |node| node.trust_disks(id.parse::<ServiceId>()?, trust)).await
}
