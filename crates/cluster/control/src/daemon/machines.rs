//! Operators' calls about machines: draining, cordoning, maintaining and forgetting them.

use super::addresses::{self};
use super::api::Api;
use super::changes::Changes;
use super::mirror::Mirror;
use super::recovery;
use crate::api::{Absence, LONGEST_ABSENCE};
use crate::fleet::{Fleet, Maintenance, Service};
use crate::home::second_port;
use crate::https::Failure;
use crate::placement::{Planner, check_maintenance};
use crate::store::keys;
use crate::time::Time;
use anyhow::Context;
use axum::Json;
use axum::extract::State;
use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::time::Duration;
use tokio::net::TcpStream;
use tokio::time::timeout;
use wire::{GatewayId, NodeId, Role};

/// How long a gateway that is to be forgotten has to show that it still runs.
const SIGN_OF_LIFE: Duration = Duration::from_millis(500);

pub async fn drain(State(api): State<Api>, Json(nodes): Json<BTreeSet<NodeId>>) -> Result<Json<()>, Failure> {
    let view = api.view().await?;
    let begun = view.change(None, |Mirror { fleet, .. }, changes| {
        check_names(fleet, &nodes)?;
        let new: Vec<_> = nodes.iter().copied().filter(|node| !fleet.draining.contains(node)).collect();
        Planner::new(fleet)
            .check_drain(&new)
            .map_err(|why| Failure::Refused(format!("can't drain: {why}")))?;
        new.iter().for_each(|node| changes.set_mark(&keys::DRAINS, *node, true));
        Ok(())
    });
    begun.await.map(Json)
}

pub async fn undrain(
    State(api): State<Api>,
    Json(nodes): Json<BTreeSet<NodeId>>,
) -> Result<Json<()>, Failure> {
    change_each(&api, &nodes, |changes, node| changes.set_mark(&keys::DRAINS, node, false)).await
}

pub async fn cordon(
    State(api): State<Api>,
    Json(nodes): Json<BTreeSet<NodeId>>,
) -> Result<Json<()>, Failure> {
    change_each(&api, &nodes, |changes, node| changes.set_mark(&keys::CORDONS, node, true)).await
}

pub async fn uncordon(
    State(api): State<Api>,
    Json(nodes): Json<BTreeSet<NodeId>>,
) -> Result<Json<()>, Failure> {
    change_each(&api, &nodes, |changes, node| changes.set_mark(&keys::CORDONS, node, false)).await
}

/// Of two that are asked for at once, the second is judged with the first in view, as every decision is.
pub async fn maintain(
    State(api): State<Api>,
    Json(Absence { nodes, length }): Json<Absence>,
) -> Result<Json<Time>, Failure> {
    let view = api.view().await?;
    let until = Time(Time::now().0.saturating_add(length.min(LONGEST_ABSENCE).as_millis() as u64));
    let begun = view.change(None, |Mirror { fleet, .. }, changes| {
        check_names(fleet, &nodes)?;
        let parts = api.parts.borrow().with_gateways(&fleet.gateways);
        parts.of(Role::Etcd).next().context("it has yet to hear from etcd's members")?;
        check_maintenance(fleet, &parts, &nodes)
            .map_err(|why| Failure::Refused(format!("can't begin maintenance: {why}")))?;
        let maintenance = Maintenance { until, left: Some(length.min(LONGEST_ABSENCE)), is_cut_short: false };
        nodes.iter().for_each(|node| changes.set_maintenance(*node, Some(maintenance)));
        Ok(until)
    });
    begun.await.map(Json)
}

pub async fn end_maintenance(
    State(api): State<Api>,
    Json(nodes): Json<BTreeSet<NodeId>>,
) -> Result<Json<()>, Failure> {
    change_each(&api, &nodes, |changes, node| changes.set_maintenance(node, None)).await
}

async fn change_each(
    api: &Api,
    nodes: &BTreeSet<NodeId>,
    change: impl Fn(&mut Changes, NodeId),
) -> Result<Json<()>, Failure> {
    let view = api.view().await?;
    let changed = view.change(None, |mirror, changes| {
        check_names(&mirror.fleet, nodes)?;
        nodes.iter().for_each(|node| change(changes, *node));
        Ok(())
    });
    changed.await.map(Json)
}

pub async fn forget_node(State(api): State<Api>, Json(node): Json<NodeId>) -> Result<Json<()>, Failure> {
    let view = api.view().await?;
    let forgotten = view.change(None, |Mirror { fleet, .. }, changes| {
        // A service that can't change its members yet could never be drained.
        let was_awaited = !fleet.is_alive(node) && recovery::excuse(fleet, node, changes);
        match fleet.replicas_on(node) {
            0 if fleet.is_alive(node) => Err(Failure::Refused(format!("{node} is running: stop it first"))),
            count @ 1.. if !was_awaited => Err(Failure::Refused(format!(
                "{count} services still count on {node}: run `understudy drain {node}` first"
            ))),
            _ => {
                changes.forget_node(node);
                Ok(())
            }
        }
    });
    forgotten.await.map(Json)
}

pub async fn forget_gateway(
    State(api): State<Api>,
    Json(gateway): Json<GatewayId>,
) -> Result<Json<()>, Failure> {
    let view = api.view().await?;
    let address = view.mirror.borrow().fleet.gateways.get(&gateway).copied();
    if let Some(address) = address
        && let Ok(Ok(_)) = timeout(SIGN_OF_LIFE, TcpStream::connect(second_port(address))).await
    {
        return Err(Failure::Refused(format!(
            "{gateway} is running: take it out of your routes, and stop it first"
        )));
    }
    let forgotten = view.change(None, |_, changes| {
        changes.forget_gateway(gateway);
        Ok(())
    });
    forgotten.await.map(Json)
}

pub async fn forget_address(
    State(api): State<Api>,
    Json(address): Json<Ipv4Addr>,
) -> Result<Json<()>, Failure> {
    let view = api.view().await?;
    let forgotten = view.change(None, |mirror @ Mirror { fleet, registry, .. }, changes| {
        if let Some(Service { name, .. }) = fleet.services.values().find(|it| it.address == address) {
            return Err(Failure::Refused(format!("{name} has {address}: `understudy rm {name}` frees it")));
        } else if let Some(claims) =
            addresses::claimed(mirror).get(&address).filter(|it| !it.are_only_rosters())
        {
            return Err(Failure::Refused(format!("{address} is in use: {}", claims.explain(address))));
        }
        let there = registry.lost().map(|(it, _)| it).filter(|it| it.address == address && it.is_in_force());
        BTreeSet::from_iter(there.map(|it| it.id)).into_iter().for_each(|id| changes.strike_off(id, address));
        Ok(())
    });
    forgotten.await.map(Json)
}

fn check_names(fleet: &Fleet, nodes: &BTreeSet<NodeId>) -> Result<(), Failure> {
    match nodes.iter().find(|node| !fleet.nodes.contains_key(node)) {
        Some(node) => {
            Err(Failure::Refused(format!("there is no node named {node}: `understudy nodes` lists them")))
        }
        None => Ok(()),
    }
}
