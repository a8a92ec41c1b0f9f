//! Asking every daemon whether it has saved a revocation. etcd's fronts need no asking: they read etcd at each call.

use std::net::SocketAddr;
use std::time::Duration;

use axum::extract::Path;
use axum::routing::get;
use axum::{Json, Router};
use futures::StreamExt;
use tokio::time::{sleep, timeout};
use wire::{Credentials, Identity, Role};

use super::api::Api;
use crate::home::{ClusterConfig, second_port};
use crate::https::revocations::{Confirmation, path_to_confirm};
use crate::https::{Connection, Failure};
use crate::time::POLL;

const PATIENCE: Duration = Duration::from_secs(3);
const ASKED_AT_ONCE: usize = 256;

pub fn routes(api: Api, cluster: &ClusterConfig, own: Credentials) -> Router {
    let control = cluster.control.clone();
    let answer = move |Path(name)| unconfirmed(api, control, own, name);
    Router::new().route("/v1/revoked/{name}/unconfirmed", get(answer))
}

/// A sentence for each daemon that has not confirmed it.
async fn unconfirmed(
    api: Api,
    control: Vec<SocketAddr>,
    own: Credentials,
    name: String,
) -> Result<Json<Vec<String>>, Failure> {
    let holder = Identity::from_dns_name(&name).ok_or(Failure::refused("that is no holder's name"))?;
    let mut daemons = Vec::from_iter(control.into_iter().map(|address| (None, address)));
    {
        let view = api.view().await?;
        let fleet = &view.mirror.borrow().fleet;
        daemons.extend(fleet.nodes.iter().map(|(name, node)| (Some(Identity::from(*name)), node.agent)));
        daemons.extend(fleet.gateways.iter().map(|(name, at)| (Some((*name).into()), second_port(*at))));
        let archives = fleet.archives.iter();
        daemons.extend(
            archives
                .filter_map(|(name, it)| Some((Some(Identity::new(Role::Archive, name).ok()?), it.address))),
        );
    }
    daemons.retain(|(name, _)| !name.is_some_and(|it| it == holder || own.revoked().contains(it)));
    let asks = futures::stream::iter(daemons).map(|(name, address)| objection(&own, holder, name, address));
    let objections: Vec<_> = asks.buffered(ASKED_AT_ONCE).collect().await;
    Ok(Json(objections.into_iter().flatten().collect()))
}

/// A daemon with no name is a control daemon.
async fn objection(
    own: &Credentials,
    holder: Identity,
    name: Option<Identity>,
    address: SocketAddr,
) -> Option<String> {
    let mut last = None::<Confirmation>;
    let ask = async {
        let mut daemon = match name {
            Some(name) if name.role() == Role::Gateway => Connection::open_plain(address).await?,
            _ => {
                Connection::open(own, address, name.map_or(Role::Control.dns_name(), |it| it.dns_name()))
                    .await?
            }
        };
        while *last.insert(daemon.get(&path_to_confirm(holder)).await?) != Confirmation::Saved {
            sleep(POLL).await;
        }
        anyhow::Ok(())
    };
    let _ = timeout(PATIENCE, ask).await;
    let trouble = match last {
        Some(Confirmation::Saved) => return None,
        Some(Confirmation::Unsaved) => "it refuses that key, but has yet to save that: look at its disk",
        Some(Confirmation::Unknown) => "it takes that key until it reaches etcd",
        None => "it gives no answer, and may take that key until it reaches etcd",
    };
    let who = name.map_or(format!("the control daemon at {address}"), |it| it.to_string());
    Some(format!("{who} has not confirmed it: {trouble}"))
}
