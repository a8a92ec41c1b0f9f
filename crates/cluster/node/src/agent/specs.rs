//! Asking the control daemons for the specs of this node's services, which it may not read in etcd.

use std::time::Duration;

use anyhow::{Context, Result};
use axum::http::Method;
use control::fleet::Service;
use control::https::Connection;
use futures::future::select_ok;
use model::ServiceSpec;
use tokio::time::{sleep, timeout};
use wire::Role;

use super::Agent;

/// A control daemon that is dead or cut off must not hold up a rebuild, so the next is asked this much later.
const STAGGER: Duration = Duration::from_millis(200);
const TIMEOUT: Duration = Duration::from_secs(10);

pub async fn fetch(agent: &Agent, service: &Service) -> Result<ServiceSpec> {
    let first = rand::random_range(0..agent.control.len().max(1));
    let daemons = agent.control.iter().cycle().skip(first).take(agent.control.len());
    let asks = Vec::from_iter((0..).zip(daemons).map(|(turn, &address)| {
        Box::pin(async move {
            sleep(STAGGER * turn).await;
            let mut daemon = Connection::open(&agent.credentials, address, Role::Control.dns_name()).await?;
            anyhow::Ok(daemon.call(Method::POST, "/v1/own-spec", &(service.id, &service.spec)).await?)
        })
    }));
    anyhow::ensure!(!asks.is_empty(), "there is no control daemon");
    let answer = async { anyhow::Ok(timeout(TIMEOUT, select_ok(asks)).await??.0) };
    answer.await.with_context(|| format!("no control daemon gives the spec of {}", service.name))
}
