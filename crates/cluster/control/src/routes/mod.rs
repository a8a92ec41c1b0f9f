//! The control plane's end inside each gateway: which nodes hold the service at each address.
//!
//! Its table has each service's latest record, from whoever has shown it. That is kept on disk, so a gateway starts and
//! forwards without etcd.

mod contact;
mod daemons;
mod file;
mod flows;
mod from_etcd;
mod from_replicas;
mod positions;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use axum::extract::Path;
use axum::http::StatusCode;
use axum::routing::get;
use axum::{Json, Router};
use gateway::{Counters, Handle, Update};
use records::{Claim, Outcome, Record, RecordState, Table};
use tokio::net::TcpListener;
use tokio::sync::watch;
use wire::{Credentials, GatewayId};

use self::contact::Contact;
use crate::home::{ClusterConfig, second_port};
use crate::store::{Store, keys};
use crate::time::stretched;
use crate::{https, kept_file, membership, metrics};

/// Bounds the work that a stream of changes makes, since each is found by comparing whole tables.
const BETWEEN_UPDATES: Duration = Duration::from_millis(20);
const READ_AGAIN_AFTER: Duration = Duration::from_millis(500);
const HEALTH_TIMEOUT: Duration = Duration::from_millis(250);

pub struct Config {
    pub cluster: ClusterConfig,
    pub credentials: Credentials,
    /// The gateway's tunnel. Its health check is at the next port.
    pub listen: SocketAddr,
    pub data: PathBuf,
}

struct Routes {
    name: GatewayId,
    config: Config,
    gateway: Handle,
    /// There is none on a disk that is new or has lost it, until etcd has been read.
    table: watch::Sender<Option<Table<Record>>>,
    /// The table as the disk has it, and as the forwarding threads have it.
    saved: watch::Sender<Table<Claim>>,
    obeyed: watch::Sender<Table<Claim>>,
    contact: Contact,
}

/// Keeps a gateway's table up to date, and answers `GET /health` for routers: with its counters once
/// it is ready, and while the forwarding threads answer. `GET /metrics` gives the same to Prometheus.
pub async fn feed(config: Config, gateway: Handle) -> Result<Infallible> {
    gateway.update(Update::Saved(crate::compat::v1::recoveries::load(&config.data)?));
    let positions = positions::load(&config.data);
    gateway.update(Update::Recalled(positions.clone()));
    let flows = flows::load(&config.data);
    gateway.update(Update::RecalledFlows(flows.clone()));
    let health = https::bind(second_port(config.listen)).await?;
    let name = config.credentials.identity().gateway().context("these are not a gateway's credentials")?;
    let loaded = file::load(&config.data).inspect_err(|error| {
        let data = config.data.display();
        tracing::error!(
            "can't read the table in {data} ({error:#}): nothing is routed until it or etcd is read"
        );
    });
    let is_unread = loaded.is_err();
    let (table, data) = (watch::Sender::new(loaded.unwrap_or(None)), config.data.clone());
    let (saved, obeyed, contact) = Default::default();
    let routes = &Routes { name, config, gateway, table, saved, obeyed, contact };
    let Routes { config, gateway, .. } = routes;
    gateway.update(Update::Followed(Default::default()));

    let keep_saved = kept_file::keep(
        routes.table.subscribe(),
        |table| table.as_ref().map_or(0, Table::count),
        move |table| table.iter().try_for_each(|table| file::save(&data, table)),
        |table| drop(routes.saved.send_replace(table.iter().flat_map(Table::claims).cloned().collect())),
    );
    let is_in_use = || routes.read(|table| table.claims().any(Claim::is_in_force));
    let follow =
        membership::take_part(&config.cluster, &config.credentials, is_in_use, |session| async move {
            from_etcd::follow(routes, &session).await
        });
    tokio::select! {
        dismissal = follow => Err(dismissal),
        never = confirm_listing(config, gateway) => Ok(never),
        outcome = routes.keep_installed() => outcome,
        outcome = keep_saved => outcome,
        outcome = positions::keep_saved(routes, positions) => outcome,
        outcome = flows::keep_saved(routes, flows) => outcome,
        Err(error) = routes.read_again(), if is_unread => Err(error),
        outcome = from_replicas::follow(routes) => outcome,
        never = serve_counters(health, &config.credentials, gateway.clone()) => Ok(never),
    }
}

impl Routes {
    fn read<T>(&self, look: impl FnOnce(&Table<Record>) -> T) -> T {
        look(self.table.borrow().as_ref().unwrap_or(&Table::default()))
    }

    /// Whether a record is worth the check of its signature.
    fn is_news(&self, claim: &Claim) -> bool {
        claim.is_in_force()
            && matches!(self.read(|it| it.judge(claim)), Outcome::Taken | Outcome::Conflict(_))
    }

    /// A read error may pass sooner than etcd comes back.
    async fn read_again(&self) -> Result<()> {
        while self.table.borrow().is_none() {
            tokio::time::sleep(READ_AGAIN_AFTER).await;
            let data = self.config.data.clone();
            if let Ok(Some(read)) = tokio::task::spawn_blocking(move || file::load(&data)).await? {
                self.table.send_modify(|table| _ = table.get_or_insert(read));
            }
        }
        Ok(())
    }

    async fn keep_installed(&self) -> Result<Infallible> {
        let (mut table, Config { cluster, listen, .. }) = (self.table.subscribe(), &self.config);
        table.wait_for(Option::is_some).await?;
        loop {
            table.mark_unchanged();
            let (services, claims) = self.read(|it| (lines_of(it), it.claims().cloned().collect()));
            let in_force = services.iter().filter(|it| it.state != RecordState::Removed);
            let nodes = in_force.flat_map(|service| service.nodes.values().copied()).collect();
            self.gateway.update(Update::Daemons(daemons::known_to_gateway(cluster, *listen, &nodes)));
            let pause = stretched(BETWEEN_UPDATES, services.len());
            self.gateway.set_table(services);
            // Each thread answers in order, so it has the table by then.
            let gateway = self.gateway.clone();
            let answer = tokio::task::spawn_blocking(move || gateway.counters(HEALTH_TIMEOUT));
            if tokio::join!(answer, tokio::time::sleep(pause)).0?.is_some() {
                self.obeyed.send_replace(claims);
                table.changed().await?;
            }
        }
    }
}

/// A gateway that was forgotten while it was cut off doesn't know that, so it asks etcd before it vouches for a disk.
/// Clients are waiting meanwhile.
async fn confirm_listing(config: &Config, gateway: &Handle) -> Infallible {
    let key = keys::GATEWAYS.key(config.credentials.identity().name());
    let hear = |listed, is_listed| {
        if is_listed {
            gateway.update(listed);
        }
    };
    Store::new(&config.cluster.etcd, &config.credentials).poll(&key, || gateway.take_questioned(), hear).await
}

/// One for each address. A tombstone gives way to any other.
fn lines_of(table: &Table<Record>) -> Vec<gateway::Service> {
    let (removed, in_force): (Vec<_>, Vec<_>) =
        table.iter().partition(|it| it.state() == RecordState::Removed);
    let line = |&Record { id, address, ref placement, .. }: &Record| {
        let nodes = placement.nodes().map(|it| (it.node, it.address)).collect();
        // A successor's own nodes hold it back until it is live. Its first packets are resets, which nothing sends again.
        let state =
            if placement.standing.recovery.is_some() { RecordState::Live } else { placement.standing.state };
        let (connect_to, is_staged) = (placement.standing.connect_to.clone(), placement.standing.is_staged);
        (address, gateway::Service { id, address, nodes, connect_to, state, is_staged })
    };
    BTreeMap::from_iter(removed.into_iter().chain(in_force).map(line)).into_values().collect()
}

#[derive(serde::Serialize)]
struct Health {
    #[serde(flatten)]
    counters: Counters,
    rank: gateway::Rank,
    protocol: u32,
    path: String,
    warnings: Vec<gateway::Warning>,
}

async fn serve_counters(listener: TcpListener, credentials: &Credentials, gateway: Handle) -> Infallible {
    let forwarders = gateway.clone();
    let seek_lease = move |Path(id): Path<String>| async move {
        let seek = move || id.parse().is_ok_and(|id| forwarders.seek_lease(id, HEALTH_TIMEOUT));
        Json(tokio::task::spawn_blocking(seek).await.unwrap_or(false))
    };
    let count = move || async move {
        let (is_ready, rank, path) = (gateway.is_ready(), gateway.rank(), gateway.path());
        let warnings = gateway.warnings();
        let answer = tokio::task::spawn_blocking(move || gateway.counters(HEALTH_TIMEOUT)).await;
        match answer {
            Ok(Some(counters)) if is_ready => {
                let counters = Counters { rejected: counters.rejected + https::rejected(), ..counters };
                Ok(Health { counters, rank, protocol: wire::Protocol::newest().version, path, warnings })
            }
            _ => Err(StatusCode::SERVICE_UNAVAILABLE),
        }
    };
    let confirmations = https::revocations::confirmations(credentials.revoked().clone());
    let (check, credentials) = (count.clone(), credentials.clone());
    let routes = Router::new().route("/health", get(move || async move { check().await.map(Json) })).route(
        "/metrics",
        get(move || async move {
            count().await.map(|it| metrics::of_gateway(&credentials, &it.counters, it.rank, &it.warnings))
        }),
    );
    https::serve_openly(listener, routes.route("/leases/{id}", get(seek_lease)).merge(confirmations)).await
}
