//! The calls that only look: the web page, events, and what Prometheus asks for.

use std::sync::Arc;

use axum::extract::State;
use axum::http::header;
use axum::routing::{MethodRouter, get, post};
use axum::{Json, Router};
use serde_json::{Value, json};
use wire::Credentials;

use super::activity::Meter;
use super::api::Api;
use super::history::History;
use crate::events::Event;
use crate::fleet::Scope;
use crate::fleet::parts::Parts;
use crate::home::second_port;
use crate::https::{Failure, Routes};
use crate::metrics::{self, Scrape};
use crate::overview::{Overview, ServiceOverview};
use crate::page::PAGE_FILES;
use crate::status::NodeStatus;
use crate::time::Time;

const EVENTS_ON_THE_PAGE: usize = 200;
/// Has the browser refuse anything that doesn't come from where the page did.
const PAGE_POLICY: &str = "default-src 'self'; img-src data:; frame-ancestors 'none'";

struct Observer {
    api: Api,
    credentials: Credentials,
    history: Arc<History>,
    meter: Meter,
}

type Shared = State<Arc<Observer>>;

pub fn routes(api: Api, credentials: Credentials, history: Arc<History>) -> Routes {
    let observer = Arc::new(Observer { api, meter: Meter::new(credentials.clone()), credentials, history });
    let add =
        |routes: Router<_>, (name, kind, text)| routes.route(&format!("/page/{name}"), file(kind, text));
    let for_viewers = (PAGE_FILES.into_iter().fold(Router::new(), add))
        .route("/v1/events", post(events))
        .route("/v1/events/of", post(events_of))
        .route("/v1/parts", get(parts))
        .route("/page/overview", get(overview))
        .with_state(observer.clone());
    let for_onlookers = Router::new()
        .route("/v1/alive", get(async || Json(())))
        .route("/metrics", get(metrics))
        .route("/v1/targets/nodes", get(node_targets))
        .route("/v1/targets/gateways", get(gateway_targets))
        .with_state(observer);
    Routes { for_viewers, for_onlookers, ..Routes::default() }
}

fn file(kind: &'static str, text: &'static str) -> MethodRouter<Arc<Observer>> {
    get(async move || ([(header::CONTENT_TYPE, kind), (header::CONTENT_SECURITY_POLICY, PAGE_POLICY)], text))
}

async fn events(State(observer): Shared, Json(after): Json<Time>) -> Json<Vec<Event>> {
    Json(observer.history.events(after, usize::MAX))
}

async fn parts(State(observer): Shared) -> Json<Parts> {
    let (gateways, parts) = (
        observer.api.view_as_it_is().ok().map(|view| view.mirror.borrow().fleet.gateways.clone()),
        observer.api.parts.borrow(),
    );
    Json(gateways.map_or_else(|| parts.clone(), |gateways| parts.with_gateways(&gateways)))
}

async fn events_of(State(observer): Shared, Json(subject): Json<String>) -> Json<Vec<Event>> {
    Json(observer.history.events_of(&subject))
}

async fn overview(State(observer): Shared) -> Result<Json<Overview>, Failure> {
    let view = observer.api.view().await?;
    let agents: Vec<_> = {
        let fleet = &view.mirror.borrow().fleet;
        let alive = fleet.nodes.iter().filter(|(name, _)| fleet.is_alive(**name));
        alive.map(|(name, node)| (*name, node.agent)).collect()
    };
    let activities = observer.meter.activities(&agents).await;
    let (drains, events) = (observer.history.drains(), observer.history.events(Time(0), EVENTS_ON_THE_PAGE));
    let fleet = &observer.api.fleet(&view, Scope::All);
    let (nodes, services) = (NodeStatus::all(fleet), ServiceOverview::all(fleet, &activities));
    let (parts, troubles) = (fleet.parts.clone(), fleet.parts.troubles());
    let headroom = crate::placement::Headroom::of(fleet).map(|it| (it.shortfall.is_none(), it.to_string()));
    Ok(Json(Overview { nodes, services, drains, events, parts, troubles, headroom }))
}

async fn metrics(State(observer): Shared) -> Scrape {
    let view = observer.api.view().await.ok();
    let mirror = view.as_ref().map(|view| view.mirror.borrow());
    metrics::of_control(&observer.credentials, mirror.as_ref().map(|it| (&it.fleet, &it.backups)))
}

/// In the form of Prometheus's HTTP discovery.
async fn node_targets(State(observer): Shared) -> Result<Json<Vec<Value>>, Failure> {
    let view = observer.api.view().await?;
    let nodes = &view.mirror.borrow().fleet.nodes;
    let targets = nodes
        .iter()
        .map(|(name, it)| json!({"targets": [it.agent], "labels": {"node": name, "rack": it.rack}}));
    Ok(Json(targets.collect()))
}

async fn gateway_targets(State(observer): Shared) -> Result<Json<Vec<Value>>, Failure> {
    let view = observer.api.view().await?;
    let gateways = &view.mirror.borrow().fleet.gateways;
    let targets =
        gateways.iter().map(|(name, it)| json!({"targets": [second_port(*it)], "labels": {"gateway": name}}));
    Ok(Json(targets.collect()))
}
