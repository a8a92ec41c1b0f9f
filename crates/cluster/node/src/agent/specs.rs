//! Getting the specs of this node's services, which it may not read in etcd.
//!
//! The control daemons are asked first, and then the service's other nodes: a placement that is in etcd must be
//! carried out even if no control daemon is left.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use axum::http::Method;
use control::fleet::Service;
use control::https::Connection;
use futures::FutureExt;
use futures::future::select_ok;
use model::{NodeAddress, ServiceSpec};
use tokio::time::{sleep, timeout};
use wire::Role;

use super::Agent;

/// One that is dead or cut off must not hold up a rebuild, so the next is asked this much later.
const STAGGER: Duration = Duration::from_millis(200);
const TIMEOUT: Duration = Duration::from_secs(10);

pub async fn fetch(agent: &Agent, service: &Service) -> Result<ServiceSpec> {
    let first = rand::random_range(0..agent.control.len().max(1));
    let daemons = agent.control.iter().cycle().skip(first).take(agent.control.len());
    let daemons = daemons.map(|&address| ask_daemon(agent, service, address).boxed());
    let peers = service.placement.addresses.iter().filter(|(node, _)| **node != agent.name);
    let peers =
        peers.map(|(&node, &address)| ask_peer(agent, service, NodeAddress { node, address }).boxed());
    let asks = Vec::from_iter((0..).zip(daemons.chain(peers)).map(|(turn, ask)| {
        Box::pin(async move {
            sleep(STAGGER * turn).await;
            ask.await
        })
    }));
    ensure!(!asks.is_empty(), "there is no control daemon");
    let answer = async { anyhow::Ok(timeout(TIMEOUT, select_ok(asks)).await??.0) };
    answer.await.with_context(|| format!("no control daemon or node gives the spec of {}", service.name))
}

async fn ask_daemon(agent: &Agent, service: &Service, address: SocketAddr) -> Result<ServiceSpec> {
    let mut daemon = Connection::open(&agent.credentials, address, Role::Control.dns_name()).await?;
    Ok(daemon.call(Method::POST, "/v1/own-spec", &(service.id, &service.spec)).await?)
}

async fn ask_peer(agent: &Agent, service: &Service, peer: NodeAddress) -> Result<ServiceSpec> {
    let id = service.id;
    let spec = agent.ask(move |node| node.fetch_spec(id, peer)).await?;
    service.spec.matching(spec, &service.asked_cpu).with_context(|| format!("{} has another spec", peer.node))
}
