//! `understudy control`: the API, which every daemon serves, and the controller, which one runs.
//!
//! A daemon keeps nothing on disk. It holds a copy of the fleet, fed by one watch, for as long as it is
//! in touch with etcd.

mod api;
mod changes;
mod controller;
mod view;

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, Weak};

use anyhow::Result;
pub use api::{Admission, Wanted};
use wire::Credentials;

use crate::home::ClusterConfig;
use crate::https;
use crate::placement::Patience;
use crate::store::Store;
use view::View;

pub async fn run(
    cluster: ClusterConfig,
    credentials: Credentials,
    listen: SocketAddr,
    patience: Patience,
) -> Result<Infallible> {
    let listener = https::bind(listen).await?;
    let current = Arc::new(Mutex::new(Weak::new()));
    let routes = api::routes(current.clone(), cluster.service_network);
    let (name, current) = (credentials.identity(), &current);
    let store = Store::new(&cluster.etcd, &credentials);
    let follow = store.while_connected(|session| async move {
        session.restrict_access().await?;
        let (view, feed) = View::load(session).await?;
        *current.lock().expect("nothing panics while holding it") = Arc::downgrade(&view);
        tokio::select! {
            outcome = feed => outcome,
            outcome = controller::stand(&view, name.name(), patience) => outcome,
        }
    });
    tokio::select! {
        never = follow => Ok(never),
        never = https::serve(listener, &credentials, routes) => Ok(never),
    }
}
