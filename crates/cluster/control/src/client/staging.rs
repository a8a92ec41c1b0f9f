//! Giving a service's address back to the machine that it has come from.

use std::time::Duration;

use anyhow::{Result, ensure};
use axum::http::Method;
use image::BlobStore;
use tokio::time::{Instant, sleep};

use super::{Cluster, POLL, StopTroubles, persist};
use crate::api::{Change, check_known_options};
use crate::fleet::{Fleet, Scope, Service};

const TIME_TO_WITHDRAW: Duration = Duration::from_secs(15);

impl Cluster {
    /// Stops the program while its clients can still be told, and then stages the service. Returns once no gateway has
    /// the address. It can be interrupted and repeated.
    pub async fn stage(
        &self,
        fleet: &Fleet,
        service: &Service,
        grace: Option<Duration>,
        blobs: &BlobStore,
    ) -> Result<StopTroubles> {
        let (name, mut spec) = (service.name, self.spec(&service.spec).await?);
        spec.program.is_staged = true;
        check_known_options(fleet, service, &spec).map_err(anyhow::Error::msg)?;
        persist(async || {
            self.call::<Fleet>(Method::POST, "/v1/fleet", &Scope::Service(name))
                .await?
                .parts
                .require_staging(name)
        })
        .await?;
        let mut troubles = StopTroubles::default();
        if !service.is_staged() {
            troubles = self.change(fleet, service, Change::Stop, grace, blobs).await?;
        }
        let survey = self.survey(Scope::Service(name)).await?;
        let staged = self.change(&survey.fleet, survey.same_service(service)?, Change::Stage, grace, blobs);
        troubles.0.extend(staged.await?.0);
        let began = Instant::now();
        loop {
            let fleet = self.fleet(Scope::Service(name)).await?;
            let now = fleet.service_named(name).filter(|it| it.is_staged() && it.is_same_to_users(service));
            let Some(now) = now else {
                anyhow::bail!("{name} has been started or removed by another command")
            };
            let Some(gateways) = fleet.announcers.get(&now.id) else { return Ok(troubles) };
            ensure!(
                began.elapsed() < TIME_TO_WITHDRAW,
                "{name} is staged, but {} may still announce {}: bring it back, or stop it and `understudy forget` it. \
                 Then give this command again",
                gateways.join(" and "),
                now.address
            );
            sleep(POLL).await;
        }
    }
}
