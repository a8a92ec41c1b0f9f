//! Saving what a rollout has found.

use anyhow::Result;
use axum::http::Method;

use super::Cluster;
use crate::api::Judgement;

impl Cluster {
    pub async fn save_verdict(&self, judgement: Judgement) -> Result<()> {
        self.decide(Method::POST, "/v1/verdicts", &judgement).await
    }
}
