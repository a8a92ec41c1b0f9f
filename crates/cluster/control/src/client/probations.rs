//! What a rollout must know of a service before its update, and saves of it afterwards.

use anyhow::Result;
use axum::http::Method;

use super::Cluster;
use crate::api::Judgement;
use crate::fleet::{Fleet, Service};

impl Cluster {
    /// Whether its program is meant to run, and has a port for clients or has lost one.
    pub async fn is_server(&self, fleet: &Fleet, service: &Service) -> Result<bool> {
        if !service.started || service.intent.stopped {
            return Ok(false);
        }
        let (_, details) = self.details(fleet, service).await?;
        Ok(!details.ports.is_empty() || details.has_udp_port || details.lacks_a_port)
    }

    pub async fn save_verdict(&self, judgement: Judgement) -> Result<()> {
        self.decide(Method::POST, "/v1/verdicts", &judgement).await
    }
}
