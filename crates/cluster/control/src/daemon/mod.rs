//! `understudy control`: the API, which every daemon serves, and the controller, which one runs.
//!
//! A daemon keeps on disk only the revoked names and its [keyring](crate::keyring). It holds a copy of the fleet, fed by one watch, for as long as it is
//! in touch with etcd.

mod activity;
mod addresses;
mod admission;
mod api;
mod archive;
mod archives;
mod backups;
mod changes;
mod commands;
mod confirmations;
mod controller;
mod elsewhere;
mod founding;
mod history;
mod holders;
mod joining;
mod key_sharing;
mod lookout;
mod machines;
mod mirror;
mod missed;
mod networks;
mod observation;
mod operators;
mod probations;
mod probes;
mod reclaiming;
mod recovery;
mod resealing;
mod revisions;
mod secrets;
mod sites;
mod titles;
mod transactions;
mod upkeep;
mod view;

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, Weak};

use anyhow::Result;
use wire::Credentials;

use crate::home::{ClusterConfig, Home, second_port};
use crate::placement::Timeouts;
use crate::store::{self, Store, keys};
use crate::versions::Versions;
use crate::{https, membership};
use api::Api;
use archive::Archive;
use history::History;
use key_sharing::SharedKeys;
use view::View;

pub async fn run(
    (home, data): (&Home, PathBuf),
    cluster: ClusterConfig,
    credentials: Credentials,
    listen: SocketAddr,
    timeouts: Timeouts,
) -> Result<Infallible> {
    let (listener, door) = (https::bind(listen).await?, https::bind(second_port(listen)).await?);
    let current = Arc::new(Mutex::new(Weak::new()));
    let history = Arc::new(History::default());
    let control_plane = cluster.etcd.iter().chain(&cluster.control).map(SocketAddr::ip).collect();
    let api = Api {
        view: current.clone(),
        service_network: cluster.service_network,
        control_plane,
        parts: Default::default(),
    };
    let mut routes = observation::routes(api.clone(), credentials.clone(), history.clone());
    routes.for_operators = routes
        .for_operators
        .merge(operators::routes(api.clone()))
        .merge(holders::for_operators(api.clone(), credentials.clone()));
    routes.for_operators =
        routes.for_operators.merge(confirmations::routes(api.clone(), &cluster, credentials.clone()));
    routes.for_operators = routes.for_operators.merge(joining::for_operators(api.clone()));
    routes.for_viewers = routes.for_viewers.merge(operators::for_viewers(api.clone()));
    routes.for_archives = archives::routes(api.clone());
    routes.for_members = Some(holders::for_members(api.clone(), credentials.clone()));
    let shared_keys = &SharedKeys::load(home.credentials_folder(), data);
    routes.for_operators = routes.for_operators.merge(key_sharing::for_operators(shared_keys.clone()));
    routes.for_control_daemons = key_sharing::for_control_daemons(shared_keys.clone());
    let (name, credentials, current, history) = (credentials.identity(), &credentials, &current, &history);
    let (store, cluster) = (&Store::new(&cluster.etcd, credentials), &cluster);
    let (last_lease, last_mirror) = (&Cell::new(None), &RefCell::new(None));
    let follow = store.while_connected(|session| async move {
        // What took this daemon's lease may have taken the nodes' too, and a new view would show them all as down.
        if last_lease.get().is_some_and(|lease| lease != session.lease()) {
            tokio::time::sleep(mirror::LINGER).await;
        }
        last_lease.set(Some(session.lease()));
        holders::repeat_revocations(&session, credentials).await?;
        session.transact(Vec::new(), vec![store::put(keys::VERSIONS, &Versions::of_this_build())]).await?;
        let archive = Archive::open(&session, history).await?;
        let earlier = last_mirror.borrow().clone();
        let (view, feed) =
            View::load(session.clone(), credentials.clone(), shared_keys.clone(), earlier).await?;
        last_mirror.replace(Some(view.mirror.clone()));
        *current.lock().expect("nothing panics while holding it") = Arc::downgrade(&view);
        tokio::select! {
            outcome = feed => outcome,
            Err(error) = membership::follow_revocations(&session, cluster, credentials) => Err(error),
            outcome = history.follow(&view) => outcome,
            outcome = archive.keep(&view) => outcome,
            never = resealing::run(&view, store, &cluster.etcd) => Ok(never),
            outcome = controller::stand(&view, name.name(), timeouts) => outcome,
        }
    });
    tokio::select! {
        outcome = follow => outcome,
        never = probes::run(cluster, credentials, &api, history) => Ok(never),
        never = shared_keys.share(&cluster.control, credentials) => Ok(never),
        never = upkeep::run(store, &cluster.etcd, &api) => Ok(never),
        never = https::serve_openly(door, joining::for_strangers(api.clone())) => Ok(never),
        never = https::serve(listener, credentials, routes) => Ok(never),
    }
}
