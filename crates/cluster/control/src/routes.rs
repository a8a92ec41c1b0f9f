//! The control plane's end inside each gateway: which nodes hold the service at each address.
//!
//! The table is kept on disk, so a gateway starts and forwards without etcd.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use axum::http::StatusCode;
use axum::routing::get;
use axum::{Json, Router};
use gateway::{Counters, Handle, Update};
use tokio::net::TcpListener;
use tokio::sync::watch;
use wire::{Credentials, ServiceId, ServiceName};

use crate::fleet::Service;
use crate::home::{ClusterConfig, replace_file, second_port};
use crate::store::{Session, keys};
use crate::{daemons, https, membership, metrics};

/// Bounds the work that a stream of changes makes, since each hands over and saves the whole table.
const BETWEEN_UPDATES: Duration = Duration::from_millis(20);
const BETWEEN_SAVES: Duration = Duration::from_millis(200);
const BETWEEN_PROBES: Duration = Duration::from_millis(250);
const PROBE_TIMEOUT: Duration = Duration::from_millis(500);
const HEALTH_TIMEOUT: Duration = Duration::from_millis(250);

type Table = BTreeMap<ServiceId, Service>;

pub struct Config {
    pub cluster: ClusterConfig,
    pub credentials: Credentials,
    /// The gateway's tunnel. Its health check is at the next port.
    pub listen: SocketAddr,
    pub data: PathBuf,
}

/// Keeps a gateway's table up to date, and answers `GET /health` for routers: with its counters once
/// it is ready, and while the forwarding threads answer. `GET /metrics` gives the same to Prometheus.
pub async fn feed(config: Config, gateway: Handle) -> Result<Infallible> {
    let health = https::bind(second_port(config.listen)).await?;
    let file = config.data.join("routes.json");
    let (table, _) = watch::channel(Table::new());
    let (mut to_install, to_save) = (table.subscribe(), table.subscribe());
    if let Some(saved) = std::fs::read(&file).ok().and_then(|bytes| serde_json::from_slice(&bytes).ok()) {
        table.send_replace(saved);
    }

    let keep_installed = async {
        loop {
            to_install.changed().await?;
            let services = Vec::from_iter(to_install.borrow_and_update().values().map(route));
            let nodes = services.iter().flat_map(|service| service.nodes.values().copied()).collect();
            gateway.update(Update::Daemons(daemons::known_to_gateway(
                &config.cluster,
                config.listen,
                &nodes,
            )));
            gateway.update(Update::Replace(services));
            tokio::time::sleep(BETWEEN_UPDATES).await;
        }
    };
    let (table, forwarder, key) =
        (&table, &gateway, &keys::GATEWAYS.key(config.credentials.identity().name()));
    let is_in_use = || !table.borrow().is_empty();
    let follow =
        membership::take_part(&config.cluster, &config.credentials, is_in_use, |session| async move {
            session.register(key, &config.listen).await?;
            tokio::select! {
                outcome = follow(&session, table) => outcome,
                never = vouch_for_table(&session, forwarder) => Ok(never),
            }
        });
    tokio::select! {
        dismissal = follow => Err(dismissal),
        outcome = keep_installed => outcome,
        outcome = keep_saved(to_save, file) => outcome,
        never = serve_counters(health, &config.credentials, gateway.clone()) => Ok(never),
    }
}

/// When this is dropped, the gateway no longer takes its table to be current.
struct InTouch<'a>(&'a Handle);

impl Drop for InTouch<'_> {
    fn drop(&mut self) {
        self.0.update(Update::Current(false));
    }
}

/// Notices a loss of etcd sooner than the lease does: until then, a service that has moved is refused.
async fn vouch_for_table(session: &Session, gateway: &Handle) -> Infallible {
    let _in_touch = InTouch(gateway);
    loop {
        let answer = tokio::time::timeout(PROBE_TIMEOUT, session.revision_of(keys::SERVICES.0)).await;
        gateway.update(Update::Current(matches!(answer, Ok(Ok(_)))));
        tokio::time::sleep(BETWEEN_PROBES).await;
    }
}

async fn follow(session: &Session, table: &watch::Sender<Table>) -> Result<Infallible> {
    let mut changes = session.watch(keys::SERVICES.0).await?;
    let mut listed = Table::new();
    changes.next().await?.iter().try_for_each(|change| change.apply(keys::SERVICES.0, &mut listed))?;

    // A service that etcd has forgotten, and not removed, is still running.
    let unlisted: Vec<_> =
        table.borrow().values().filter(|it| !listed.contains_key(&it.id)).cloned().collect();
    for service in unlisted {
        let removed = session.get::<ServiceName>(&keys::REMOVED.key(service.id)).await?.is_some();
        if !removed && listed.values().all(|other| other.address != service.address) {
            listed.insert(service.id, service);
        }
    }
    table.send_replace(listed);
    loop {
        let (batch, mut outcome) = (changes.next().await?, Ok(()));
        table
            .send_modify(|table| outcome = batch.iter().try_for_each(|it| it.apply(keys::SERVICES.0, table)));
        outcome?;
    }
}

async fn keep_saved(mut table: watch::Receiver<Table>, file: PathBuf) -> Result<Infallible> {
    loop {
        table.changed().await?;
        let (contents, file) = (serde_json::to_vec(&*table.borrow_and_update())?, file.clone());
        if let Err(error) = tokio::task::spawn_blocking(move || replace_file(&file, &contents)).await? {
            tracing::warn!("a restart would need etcd: {error:#}");
        }
        tokio::time::sleep(BETWEEN_SAVES).await;
    }
}

fn route(service: &Service) -> gateway::Service {
    let nodes = service.placement.addresses.clone();
    gateway::Service {
        id: service.id,
        address: service.address,
        nodes,
        connect_to: service.connect_to.clone(),
    }
}

async fn serve_counters(listener: TcpListener, credentials: &Credentials, gateway: Handle) -> Infallible {
    let count = move || async move {
        let is_ready = gateway.is_ready();
        let answer = tokio::task::spawn_blocking(move || gateway.counters(HEALTH_TIMEOUT)).await;
        match answer {
            Ok(Some(counters)) if is_ready => {
                Ok(Counters { rejected: counters.rejected + https::rejected(), ..counters })
            }
            _ => Err(StatusCode::SERVICE_UNAVAILABLE),
        }
    };
    let (check, credentials) = (count.clone(), credentials.clone());
    let routes = Router::new().route("/health", get(move || async move { check().await.map(Json) })).route(
        "/metrics",
        get(move || async move { count().await.map(|it| metrics::of_gateway(&credentials, &it)) }),
    );
    https::serve_openly(listener, routes).await
}
