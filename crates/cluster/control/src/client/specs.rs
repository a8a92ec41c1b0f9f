//! What commands need for specs that are sealed: the keys of references, and a way back if the sealing key is lost.

use std::collections::BTreeSet;

use anyhow::{Result, bail};
use axum::http::Method;
use serde::de::DeserializeOwned;
use wire::ServiceId;

use super::{CALL_TIMEOUT, Cluster, persist, within};
use crate::agent::Founding;
use crate::fleet::{Fleet, Service};
use crate::https::Failure;

impl Cluster {
    /// The preferred one comes first. There is none until the control daemons have been upgraded to 0.4.
    pub async fn reference_keys(&self) -> Result<Vec<[u8; 32]>> {
        self.get_if_offered("/v1/reference-keys").await
    }

    /// Whether a spec may have the options of this release. A daemon of the last would drop them, and report success.
    pub async fn saves_all_options(&self) -> Result<bool> {
        self.get_if_offered("/v1/options").await
    }

    pub async fn require_saved_options(
        &self,
        name: model::ServiceName,
        spec: &model::ServiceSpec,
    ) -> Result<()> {
        let Some(option) = spec.option_of_protocol_8() else { return Ok(()) };
        anyhow::ensure!(
            self.saves_all_options().await?,
            "{name} can't have {option} yet, since release 0.4 would drop it: upgrade every control daemon and node \
             first, and `understudy forget` those that are gone"
        );
        Ok(())
    }

    /// The services whose present specs the control plane can't open.
    pub async fn services_without_specs(&self) -> Result<BTreeSet<ServiceId>> {
        self.get_if_offered("/v1/reclaimed/specs").await
    }

    /// One node's word will do, since the service's record has the spec's digest.
    pub async fn reclaim_spec(&self, fleet: &Fleet, service: &Service) -> Result<()> {
        let path = format!("/v1/replicas/{}/record", service.id);
        for node in service.holders() {
            let held =
                within(CALL_TIMEOUT, async { self.agent(fleet, node).await?.get::<Founding>(&path).await });
            if let Some(spec) =
                held.await.ok().and_then(|it| service.spec.matching(it.spec, &service.asked_cpu))
            {
                return self.decide(Method::POST, "/v1/reclaimed/specs", &spec).await;
            }
        }
        bail!(
            "the key of its spec is lost, and none of its nodes gives that spec: bring one back, and try again"
        )
    }

    async fn get_if_offered<T: DeserializeOwned + Default>(&self, path: &str) -> Result<T> {
        self.ask_if_offered(Method::GET, path, &()).await
    }

    /// For a call that only a control daemon of an earlier release refuses.
    pub(super) async fn ask_if_offered<T: DeserializeOwned + Default>(
        &self,
        method: Method,
        path: &str,
        request: &impl serde::Serialize,
    ) -> Result<T> {
        persist(async || match self.call(method.clone(), path, request).await {
            Err(Failure::Refused(_)) => Ok(T::default()),
            outcome => outcome,
        })
        .await
    }
}
