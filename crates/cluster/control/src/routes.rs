//! The control plane's end inside each gateway: which nodes hold the service at each address.
//!
//! The table is kept on disk, so a gateway starts and forwards without etcd.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::pin::pin;
use std::time::Duration;

use anyhow::Result;
use axum::http::StatusCode;
use axum::routing::get;
use axum::{Json, Router};
use gateway::{Counters, Handle, Update};
use tokio::net::TcpListener;
use tokio::sync::{Notify, watch};
use wire::{Credentials, ServiceId};

use crate::ahead::Tombstone;
use crate::contact::Contact;
use crate::fleet::Service;
use crate::home::{ClusterConfig, second_port};
use crate::kept_file::KeptFile;
use crate::provisional::{self, ProvisionalRoutes};
use crate::recoveries::Recoveries;
use crate::removed_routes::RemovedRoutes;
use crate::route_table::{Table, Waiting};
use crate::shown::{self, Shown};
use crate::store::{Change, Revision, Session, Store, keys};
use crate::unlisted::{self, Unlisted};
use crate::{daemons, https, membership, metrics};

/// Bounds the work that a stream of changes makes, since each hands over the whole table.
const BETWEEN_UPDATES: Duration = Duration::from_millis(20);
/// A roll call is answered after this long, whatever the disk does.
const WAIT_FOR_DISK: Duration = Duration::from_millis(100);
const HEALTH_TIMEOUT: Duration = Duration::from_millis(250);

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
    let recoveries = Recoveries::load(&config.data)?;
    recoveries.install(&gateway);
    let health = https::bind(second_port(config.listen)).await?;
    let file = &KeptFile::at(config.data.join("routes.json"));
    let (table, _) = watch::channel(Table::new());
    let (mut to_install, to_save) = (table.subscribe(), table.subscribe());
    if let Some(saved) = file.load() {
        table.send_replace(saved);
    }
    let shown_file = &KeptFile::at(config.data.join("shown.json"));
    let (shown, mut newly_shown) = watch::channel::<Shown>(shown_file.load().unwrap_or_default());
    let provisional_file = &KeptFile::at(config.data.join("provisional.json"));
    let (provisional, mut newly_provided) =
        watch::channel::<ProvisionalRoutes>(provisional_file.load().unwrap_or_default());
    let removed_file = &KeptFile::at(config.data.join("removed.json"));
    let (removed, _) = watch::channel::<RemovedRoutes>(removed_file.load().unwrap_or_default());

    let contact = &Contact::default();
    gateway.update(Update::Followed(Default::default()));

    let keep_installed = async {
        loop {
            tokio::select! {
                changed = to_install.changed() => changed?,
                changed = newly_shown.changed() => changed?,
                changed = newly_provided.changed() => changed?,
            }
            let mut services = {
                let shown = newly_shown.borrow_and_update();
                Vec::from_iter(to_install.borrow_and_update().values().map(|service| route(service, &shown)))
            };
            provisional::add_to(&mut services, &newly_provided.borrow_and_update());
            let nodes = services.iter().flat_map(|service| service.nodes.values().copied()).collect();
            gateway.update(Update::Daemons(daemons::known_to_gateway(
                &config.cluster,
                config.listen,
                &nodes,
            )));
            removed.borrow().add_to(&mut services);
            gateway.update(Update::Replace(services));
            tokio::time::sleep(BETWEEN_UPDATES).await;
        }
    };
    let (table, shown, gateway, identity) = (&table, &shown, &gateway, &config.credentials.identity());
    let (provisional, removed, is_in_use) = (&provisional, &removed, || !table.borrow().is_empty());
    let follow =
        membership::take_part(&config.cluster, &config.credentials, is_in_use, |session| async move {
            let (name, has_table) = (identity.name(), Notify::new());
            let (followed, to_answer) = watch::channel(Revision::default());
            let (tables, told) = ((table, removed), (gateway, &has_table, &followed));
            tokio::select! {
                outcome = follow(&session, name, config.listen, tables, shown, provisional, told) => outcome,
                outcome = answer_calls(&session, name, to_answer, [file, provisional_file]) => outcome,
                never = contact.keep_up(&session, &has_table, gateway) => Ok(never),
            }
        });
    tokio::select! {
        dismissal = follow => Err(dismissal),
        never = confirm_listing(&config, gateway) => Ok(never),
        outcome = keep_installed => outcome,
        outcome = file.keep(to_save) => outcome,
        outcome = shown::follow(gateway, &config.credentials, table, shown, removed, contact) => outcome,
        outcome = removed_file.keep(removed.subscribe()) => outcome,
        outcome = recoveries.keep(gateway) => outcome,
        outcome = shown_file.keep(shown.subscribe()) => outcome,
        outcome = provisional_file.keep(provisional.subscribe()) => outcome,
        never = serve_counters(health, &config.credentials, gateway.clone()) => Ok(never),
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

async fn follow(
    session: &Session,
    name: &str,
    listen: SocketAddr,
    (table, removed): (&watch::Sender<Table>, &watch::Sender<RemovedRoutes>),
    shown: &watch::Sender<Shown>,
    provisional: &watch::Sender<ProvisionalRoutes>,
    (gateway, has_table, followed): (&Handle, &Notify, &watch::Sender<Revision>),
) -> Result<Infallible> {
    let (mut changes, mut roll_calls) =
        (session.watch(keys::SERVICES.0).await?, session.watch(keys::ECHO).await?);
    let mut provided = ProvisionalRoutes::new();
    let mut batch = records(changes.next().await?, &mut provided)?;
    // It may have heard of a move only from the service's nodes.
    let later_than = |service: &Service, recorded: Option<u64>| {
        let placement = shown::latest(service, &shown.borrow());
        (Some(placement.generation) > recorded).then(|| {
            Unlisted::placed(service.id, service.known_as(), placement, service.connect_to.clone())
                .created_at(service.history.created)
        })
    };

    let note_removal = |id, generation| {
        let service = table.borrow().get(&id).cloned();
        service.into_iter().for_each(|it| removed.send_modify(|removed| removed.insert(it, generation)));
    };
    let mut revivals = removed.subscribe();

    // A service that etcd has forgotten, and not removed, is still running.
    let mut listed =
        BTreeMap::from_iter(batch.iter().flat_map(|(_, it)| it).map(|it| (it.id, it.placement.generation)));
    let lacking =
        Vec::from_iter(table.borrow().values().filter_map(|it| later_than(it, listed.get(&it.id).copied())));
    let mut unlisted = BTreeMap::new();
    for route @ Unlisted(id, _, generation, ..) in lacking {
        match session.get::<Tombstone>(&keys::REMOVED.key(id)).await? {
            Some(tombstone) if tombstone.covers(generation) => {
                note_removal(id, tombstone.generation());
                batch.insert(0, (id, None));
            }
            _ => drop(unlisted.insert(id, route)),
        }
    }
    // Its nodes may be out of touch, and its address must not be given out again.
    let key = keys::UNLISTED.key(name);
    unlisted::tell(session, &key, unlisted.values()).await?;
    let listing = keys::GATEWAYS.key(name);
    if session.revision_of(&listing).await? == 0 {
        gateway.update(Update::Forgotten);
    }
    session.register(&listing, &listen).await?;
    let mut waiting = Waiting::default();
    // Its address is given out again only after an answer.
    let mut has_removal = false;
    loop {
        for service in batch.iter().flat_map(|(_, record)| record) {
            removed.send_if_modified(|removed| removed.forget_at(service));
        }
        table.send_modify(|table| {
            batch.into_iter().for_each(|(id, record)| waiting.take_in(table, id, record))
        });
        // Only now, or a service that is reclaimed would be without a route for a moment.
        if *provisional.borrow() != provided {
            provisional.send_replace(provided.clone());
        }
        has_table.notify_one();
        if has_removal {
            followed.send_replace(changes.revision());
        }
        batch = loop {
            tokio::select! {
                changes = changes.next() => break records(changes?, &mut provided)?,
                call = roll_calls.next() => call?,
                // A route that has come back is judged as if it were removed only now.
                _ = revivals.changed() => {
                    let is_back = |id: &ServiceId| !listed.contains_key(id) && !unlisted.contains_key(id);
                    let back = Vec::from_iter(table.borrow().keys().copied().filter(is_back));
                    for id in &back {
                        let tombstone = session.get::<Tombstone>(&keys::REMOVED.key(id)).await?;
                        listed.extend(tombstone.map(|it| (*id, it.generation())));
                    }
                    break back.into_iter().map(|id| (id, None)).collect();
                }
            };
            followed.send_replace(changes.revision());
        };
        has_removal = batch.iter().any(|(_, record)| record.is_none());
        // So is one that has moved on from the record that was removed.
        let mut has_news = false;
        batch.retain(|(id, record)| {
            if let Some(service) = record {
                listed.insert(*id, service.placement.generation);
                return true;
            }
            let recorded = listed.remove(id);
            let Some(later) = table.borrow().get(id).and_then(|it| later_than(it, recorded)) else {
                note_removal(*id, recorded.unwrap_or(u64::MAX));
                unlisted.remove(id);
                return true;
            };
            unlisted.insert(*id, later);
            has_news = true;
            false
        });
        if has_news {
            unlisted::tell(session, &key, unlisted.values()).await?;
        }
    }
}

/// The other changes are made in `provided`.
fn records(
    changes: Vec<Change>,
    provided: &mut ProvisionalRoutes,
) -> Result<Vec<(ServiceId, Option<Service>)>> {
    changes.iter().try_for_each(|change| change.apply(keys::PROVISIONAL.0, provided))?;
    let named = changes.iter().filter_map(|change| Some((change.name(keys::SERVICES.0)?, change)));
    named.map(|(id, change)| Ok((id, change.value()?))).collect()
}

/// Answers each roll call, and says up to which revision the routes are saved. A restart would bring back any other.
async fn answer_calls(
    session: &Session,
    name: &str,
    mut followed: watch::Receiver<Revision>,
    files: [&KeptFile; 2],
) -> Result<Infallible> {
    let answer = async |revision: Revision| {
        let present = session.put_while_alive(&keys::PRESENT.key(name), &revision);
        session.transact(Vec::new(), vec![present]).await
    };
    let (mut calls, mut saved) = (followed.clone(), Revision::default());
    loop {
        followed.changed().await?;
        let revision = *followed.borrow_and_update();
        let mut flushed = pin!(async { tokio::join!(files[0].flush(), files[1].flush()) });
        while tokio::time::timeout(WAIT_FOR_DISK, &mut flushed).await.is_err() {
            if calls.has_changed()? {
                calls.mark_unchanged();
                answer(saved).await?;
            }
        }
        saved = revision;
        answer(saved).await?;
    }
}

fn route(service: &Service, shown: &Shown) -> gateway::Service {
    let nodes = shown::latest(service, shown).nodes().map(|it| (it.node, it.address)).collect();
    gateway::Service {
        id: service.id,
        address: service.address,
        nodes,
        connect_to: service.connect_to.clone(),
        is_removed: false,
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
