//! Letting a service go on without its standby's word.

use anyhow::{Result, anyhow};
use axum::http::Method;
use futures::future::join_all;

use super::{CALL_TIMEOUT, Cluster, within};
use crate::fleet::{Fleet, Service};
use crate::https::Failure;

impl Cluster {
    /// It needs no etcd. One node is enough, since that tells the others.
    pub async fn resume(&self, fleet: &Fleet, service: &Service) -> Result<()> {
        fleet.require_untaken(service).map_err(anyhow::Error::msg)?;
        let route = format!("/v1/replicas/{}/resume", service.id);
        let tell = async |node| {
            within(CALL_TIMEOUT, self.agent(fleet, node).await?.call::<()>(Method::POST, &route, &())).await
        };
        let mut outcomes = join_all(service.holders().filter(|node| fleet.is_alive(*node)).map(tell)).await;
        outcomes.sort_by_key(|it| (!matches!(it, Err(Failure::Refused(_))), it.is_err()));
        let outcome =
            outcomes.into_iter().next().unwrap_or_else(|| Err(anyhow!("none of its nodes answers").into()));
        outcome.map_err(|failure| anyhow!("can't resume {}: {failure}", service.name))
    }
}
