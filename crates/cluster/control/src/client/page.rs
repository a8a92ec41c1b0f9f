//! Lets a browser, which has no certificate, see the control plane's pages.
//!
//! A service's own page is filled from here, since a control daemon may not read its log.

use anyhow::Result;
use axum::body::Body;
use axum::extract::{Path, State};
use axum::http::{Method, Uri};
use axum::response::Response;
use axum::routing::get;
use axum::{Json, Router};
use futures::future::join_all;
use serde::Serialize;
use tokio::net::TcpListener;
use wire::{Role, ServiceName};

use super::{CALL_TIMEOUT, CONNECT_TIMEOUT, Cluster, unreachable, within};
use crate::events::Event;
use crate::fleet::Scope;
use crate::https::Failure;
use crate::overview::Sample;
use crate::page::PAGE_FILES;
use crate::status::ServiceDescription;

const LOG_BYTES_SHOWN: usize = 32 << 10;
const EVENTS_SHOWN: usize = 100;

#[derive(Serialize)]
struct ServicePage {
    #[serde(flatten)]
    description: ServiceDescription,
    /// Oldest first, as are the events.
    samples: Vec<Sample>,
    events: Vec<Event>,
    log: String,
}

impl Cluster {
    /// Serves the pages at `/{token}/`, and nothing else of the API.
    pub async fn relay_page(&self, listener: TcpListener, token: &str) -> std::io::Result<()> {
        let add = |routes: Router<Self>, file| routes.route(&format!("/{token}/{file}"), get(relay));
        let files = PAGE_FILES.iter().map(|(name, ..)| *name).chain(["overview"]);
        let routes =
            files.fold(Router::new(), add).route(&format!("/{token}/services/{{name}}"), get(service));
        axum::serve(listener, routes.with_state(self.clone())).await
    }

    async fn service_page(&self, name: ServiceName) -> Result<ServicePage> {
        let survey = self.survey(Scope::Service(name)).await?;
        let (fleet, service) = (&survey.fleet, survey.service(name)?);
        // Each node has those of the times when it was the primary.
        let samples_on = async |node| {
            let path = format!("/v1/replicas/{}/samples", service.id);
            within(CONNECT_TIMEOUT, self.agent(fleet, node).await?.get::<Vec<Sample>>(&path)).await
        };
        let samples = join_all(service.holders().filter(|node| fleet.is_alive(*node)).map(samples_on)).await;
        let mut samples = Vec::from_iter(samples.into_iter().flatten().flatten());
        samples.sort_by_key(|sample| sample.time);

        let mut events: Vec<Event> =
            self.ask_any(Method::POST, "/v1/events/of", &name).await.unwrap_or_default();
        events.drain(..events.len().saturating_sub(EVENTS_SHOWN));
        let log = match self.credentials.identity().role() {
            Role::Viewer => b"A viewer can't read the log.".into(),
            _ => self.logs(fleet, service, 0).await.map(|logs| logs.bytes).unwrap_or_default(),
        };
        let log = String::from_utf8_lossy(&log[log.len().saturating_sub(LOG_BYTES_SHOWN)..]).into_owned();
        Ok(ServicePage { description: self.describe(fleet, service).await, samples, events, log })
    }
}

async fn relay(State(cluster): State<Cluster>, address: Uri) -> Result<Response, Failure> {
    let path = format!("/page/{}", address.path().rsplit('/').next().unwrap_or_default());
    let mut control = cluster.control().await.map_err(unreachable)?;
    within(CALL_TIMEOUT, control.exchange(Method::GET, &path, Body::empty())).await
}

async fn service(
    State(cluster): State<Cluster>,
    Path(name): Path<String>,
) -> Result<Json<ServicePage>, Failure> {
    let name = name.parse().map_err(Failure::refused)?;
    // The survey borrows its closures in a way that the compiler can't show to be fit for another thread.
    let page = tokio::task::spawn_blocking(move || crate::block_on(cluster.service_page(name)));
    Ok(Json(page.await.map_err(Failure::refused)??))
}
