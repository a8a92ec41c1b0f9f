//! The secrets that etcd has.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use axum::http::Method;
use model::SecretVersion;

use super::Cluster;
use crate::secret::{NewSecret, Secret};

impl Cluster {
    pub async fn secrets(&self) -> Result<BTreeMap<String, SecretVersion>> {
        self.require_secrets().await?;
        self.decide(Method::GET, "/v1/secrets", &()).await
    }

    pub async fn secret(&self, name: &str) -> Result<Option<Secret>> {
        self.require_secrets().await?;
        self.decide(Method::POST, "/v1/secrets/contents", &name).await
    }

    pub async fn set_secret(&self, secret: &NewSecret) -> Result<SecretVersion> {
        self.require_secrets().await?;
        self.decide(Method::POST, "/v1/secrets", secret).await
    }

    pub async fn remove_secret(&self, name: &str) -> Result<()> {
        self.decide(Method::DELETE, "/v1/secrets", &name).await
    }

    async fn require_secrets(&self) -> Result<()> {
        ensure!(
            !self.reference_keys().await?.is_empty(),
            "a control daemon of release 0.3 keeps no secrets: upgrade and start every control daemon first"
        );
        Ok(())
    }
}
