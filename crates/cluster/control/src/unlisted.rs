//! What nodes and gateways tell etcd of the services that it lacks, so that their addresses are not given out again.

use std::net::Ipv4Addr;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use wire::{Credentials, Destination, Placement, ServiceId, ServiceName};

use crate::events::Time;
use crate::front::LARGEST_REPORTS;
use crate::store::Session;

/// A service's id, address and generation, and perhaps its signed placement. A roster gives the generation 0.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Unlisted(
    pub ServiceId,
    pub Ipv4Addr,
    pub u64,
    #[serde(default, skip_serializing_if = "Option::is_none")] pub Option<Box<Proof>>,
);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Proof {
    pub name: ServiceName,
    pub placement: Placement,
    pub connect_to: Vec<Destination>,
    /// Only gateways know this, and no signature covers it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub created: Option<Time>,
}

impl Unlisted {
    pub fn on_roster(id: ServiceId, address: Ipv4Addr) -> Self {
        Self(id, address, 0, None)
    }

    pub fn placed(
        id: ServiceId,
        (name, address): (ServiceName, Ipv4Addr),
        placement: Placement,
        connect_to: Vec<Destination>,
    ) -> Self {
        Self(
            id,
            address,
            placement.generation,
            Some(Proof { name, placement, connect_to, created: None }.into()),
        )
    }

    pub fn created_at(mut self, time: Time) -> Self {
        self.3.iter_mut().for_each(|proof| proof.created = Some(time));
        self
    }

    pub fn is_proven(&self, credentials: &Credentials) -> bool {
        let Self(id, address, generation, proof) = self;
        proof.as_deref().is_some_and(|Proof { name, placement, .. }| {
            placement.generation == *generation && credentials.can_trace_as(*id, (*name, *address), placement)
        })
    }
}

pub async fn tell(session: &Session, key: &str, all: impl Iterator<Item = &Unlisted>) -> Result<()> {
    let all = fit(all.collect());
    if !all.is_empty() || session.revision_of(key).await? != 0 {
        session.register(key, &all).await?;
    }
    Ok(())
}

/// As many as one value holds, and then as many of their proofs.
fn fit(all: Vec<&Unlisted>) -> Vec<Unlisted> {
    let mut room = LARGEST_REPORTS - 1;
    let mut take = |bytes: usize| room.checked_sub(bytes).map(|left| room = left).is_some();
    let bare =
        all.iter().map(|Unlisted(id, address, generation, _)| Unlisted(*id, *address, *generation, None));
    let mut fitting = Vec::from_iter(bare.take_while(|it| take(size(it))));
    for (kept, whole) in fitting.iter_mut().zip(all) {
        kept.3 = whole.3.as_ref().filter(|proof| take(size(proof))).cloned();
    }
    fitting
}

/// With the comma before it.
fn size(value: &impl Serialize) -> usize {
    serde_json::to_vec(value).expect("it is plain data").len() + 1
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_list_loses_its_proofs_before_its_addresses() {
        let known_as = ("kv".parse().unwrap(), Ipv4Addr::BROADCAST);
        let one = Unlisted::placed(ServiceId(u64::MAX), known_as, Placement::default(), Vec::new());
        for count in [16_000, 60_000] {
            let fitting = fit(vec![&one; count]);
            assert!(
                fitting.len() >= 16_000 && serde_json::to_vec(&fitting).unwrap().len() <= LARGEST_REPORTS
            );
            assert_eq!(fitting[0].3.is_some(), count == 16_000);
        }
    }
}
