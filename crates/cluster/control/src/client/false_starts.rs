//! A new service whose first node fails before the group is formed.
//!
//! The order to found it ends with that replica's process. It is never given twice, since a disk that was rolled back
//! would then found a second group. The command removes the service, and starts over under a new id.
//!
//! That removal may be delayed for any time. So it is asked for only when every node has answered, and none could ever
//! start the service. A founder that is silent may still have its order.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use tokio::time::Instant;
use wire::{Durability, ServiceId, Term};

use super::Cluster;
use crate::fleet::{Fleet, Service};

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
        // Those of a large fleet are not asked for a survey of all, and what they have published may be old.
        let fleet = cluster.survey_patiently(admitted.name).await?;
        let Some(service) = lost(&fleet, admitted) else { return Ok(false) };
        let founder = admitted.placement.members[0];
        for node in
            service.holders().filter(|node| *node != founder || fleet.has_replica(founder, service.id))
        {
            let can_never_lead = match cluster.surviving(&fleet, service, node).await {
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
        cluster.remove(service.id).await.map(|()| true)
    }
}

fn lost<'a>(fleet: &'a Fleet, admitted: &Service) -> Option<&'a Service> {
    let founder = admitted.placement.members[0];
    let service = fleet.services.get(&admitted.id).filter(|_| fleet.reports.contains_key(&founder));
    service.filter(|it| fleet.has_lost_founder(it, founder))
}
