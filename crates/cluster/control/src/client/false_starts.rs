//! A new service whose first node fails before the group is formed.
//!
//! The order to found it ends with that replica's process. It is never given twice, since a disk that was rolled back
//! would then found a second group. The command removes the service, and starts over under a new id.
//!
//! That removal may be delayed for any time. So it is asked for only when every node has answered, and none could ever
//! start the service. A founder that is silent may still have its order, and one that answers may still get it, so that
//! is called off first. Last, it notes on its disk that nothing may start the service there.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use axum::http::Method;
use model::ProgramState;
use tokio::time::Instant;
use wire::{Durability, ServiceId, Term};

use super::{CALL_TIMEOUT, Cluster, within};
use crate::fleet::{Fleet, Service};
use crate::https::Failure;

/// In this time replicas that have restarted ask the gateways, and go on by themselves if they can.
const GRACE: Duration = Duration::from_secs(2);
/// That of an imported image, until a group is founded on it.
const IMPORTED: Term = Term(1);

#[derive(Default)]
pub(super) struct FalseStarts {
    suspected_since: BTreeMap<ServiceId, Instant>,
}

impl FalseStarts {
    /// Removes the service, and says so, if it can never start and has answered nobody. `admitted` is its first record.
    pub async fn withdraw(
        &mut self,
        cluster: &Cluster,
        fleet: &Fleet,
        admitted: &Service,
        durability: Durability,
    ) -> Result<bool> {
        if lost(fleet, admitted).is_none() {
            self.suspected_since.remove(&admitted.id);
            return Ok(false);
        } else if self.suspected_since.entry(admitted.id).or_insert_with(Instant::now).elapsed() < GRACE {
            return Ok(false);
        }
        self.suspected_since.remove(&admitted.id);
        cluster.remove_if_it_can_never_start(fleet, admitted, durability).await
    }
}

/// Why the first node has not confirmed an order to found a service.
pub(super) struct Unconfirmed {
    pub failure: Failure,
    /// Whether it may have been carried out, or may be yet.
    may_stand: bool,
}

impl Unconfirmed {
    /// For the call that carries the order.
    pub fn after_sending(failure: Failure) -> Self {
        Self { may_stand: matches!(failure, Failure::Unavailable(_)), failure }
    }

    pub fn before_sending(failure: Failure) -> Self {
        Self { may_stand: false, failure }
    }
}

impl Cluster {
    /// Removes a service whose founding has failed, and says whether it has. In doubt it stays.
    pub(super) async fn withdraw(
        &self,
        admitted: &Service,
        order: &Unconfirmed,
        durability: Durability,
    ) -> Result<bool> {
        let fleet = self.survey_patiently(admitted.name).await?;
        let has_run = |it: &Service| it.started || *fleet.health(it).program() != ProgramState::Starting;
        if fleet.services.get(&admitted.id).is_some_and(has_run) {
            Ok(false)
        } else if order.may_stand {
            self.remove_if_it_can_never_start(&fleet, admitted, durability).await
        } else {
            self.remove_unless_changed(admitted).await.map(|()| true)
        }
    }

    /// Says whether it has. `fleet` and `admitted` may be of any age.
    pub async fn remove_if_it_can_never_start(
        &self,
        fleet: &Fleet,
        admitted: &Service,
        durability: Durability,
    ) -> Result<bool> {
        let founder = admitted.placement.members[0];
        let path = |action| format!("/v1/replicas/{}/{action}", admitted.id);
        let call_off = async {
            self.agent(fleet, founder).await?.call::<u64>(Method::POST, &path("call-off"), &()).await
        };
        let Ok(call_off) = within(CALL_TIMEOUT, call_off).await else { return Ok(false) };
        // Only what the nodes say from now on counts.
        let fleet = self.survey_patiently(admitted.name).await?;
        let Some(service) = lost(&fleet, admitted) else { return Ok(false) };
        for node in
            service.holders().filter(|node| *node != founder || fleet.has_replica(founder, service.id))
        {
            let can_never_lead = match self.surviving(&fleet, service, node).await {
                Ok(None) => true,
                // In `memory` mode only the process that began a term may go on from it.
                Ok(Some(copy)) if node == founder && !copy.was_set_aside => {
                    let is_bare_image =
                        copy.term == IMPORTED && fleet.reports[&node][&service.id].replica.import_cut_short;
                    is_bare_image || durability == Durability::Memory
                }
                Ok(Some(_)) | Err(_) => false,
            };
            if !can_never_lead {
                return Ok(false);
            }
        }
        let abandon = async {
            self.agent(&fleet, founder).await?.call::<()>(Method::POST, &path("abandon"), &call_off).await
        };
        if within(CALL_TIMEOUT, abandon).await.is_err() {
            return Ok(false);
        }
        self.remove_unless_changed(service).await.map(|()| true)
    }
}

fn lost<'a>(fleet: &'a Fleet, admitted: &Service) -> Option<&'a Service> {
    let founder = admitted.placement.members[0];
    let service = fleet.services.get(&admitted.id).filter(|_| fleet.reports.contains_key(&founder));
    service.filter(|it| fleet.has_lost_founder(it, founder))
}
