//! A new service whose first node fails before the group is formed.
//!
//! The order to found it ends with that replica's process. It is never given twice, since a disk that was rolled back
//! would then found a second group. The command removes the service, and starts over under a new id.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use tokio::time::Instant;
use wire::ServiceId;

use super::Cluster;
use crate::fleet::{Fleet, Service};

/// In this time replicas that have restarted ask the gateways, and go on by themselves if they can.
const GRACE: Duration = Duration::from_secs(2);
/// A group's first entry is its membership. The program starts only when that is committed.
const OPENING: u64 = 1;

#[derive(Default)]
pub(super) struct FalseStarts {
    suspected_since: BTreeMap<ServiceId, Instant>,
}

impl FalseStarts {
    /// Removes the service, and says so, if it can never start and has answered nobody. `admitted` is its first record.
    pub async fn withdraw(&mut self, cluster: &Cluster, fleet: &Fleet, admitted: &Service) -> Result<bool> {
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
        // Whatever the founder has committed, one of these has stored.
        for node in service.holders().filter(|node| *node != admitted.placement.members[0]) {
            let copy = cluster.surviving(&fleet, service, node).await;
            if !copy.is_ok_and(|copy| copy.is_none_or(|it| it.index <= OPENING)) {
                return Ok(false);
            }
        }
        cluster.remove(service.id).await.map(|()| true)
    }
}

fn lost<'a>(fleet: &'a Fleet, admitted: &Service) -> Option<&'a Service> {
    fleet.services.get(&admitted.id).filter(|it| fleet.has_lost_founder(it, admitted.placement.members[0]))
}
