//! The addresses of removed services, which a gateway that was out of touch may still route to them.
//!
//! A removed service's nodes may have been cut off with that gateway, and would answer its successor's clients.
//! So an address is not given out again until every listed gateway has heard of the removal.

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;

use wire::{GatewayId, ServiceId};

use crate::fleet::Fleet;
use crate::store::{Change, Revision, keys};

#[derive(Default)]
pub struct Vacated {
    removals: BTreeMap<ServiceId, (Ipv4Addr, Revision)>,
    /// Up to which each gateway has said that its table is up to date.
    followed: BTreeMap<GatewayId, Revision>,
}

impl Vacated {
    pub fn apply(&mut self, change: &Change) {
        if let Some(id) = change.name(keys::VACATED.0) {
            match change.value().ok().flatten() {
                Some(address) => self.removals.insert(id, (address, change.revision())),
                None => self.removals.remove(&id),
            };
        } else if let Some(gateway) = change.name(keys::PRESENT.0).filter(|_| change.lease().is_some()) {
            // An earlier release names no revision.
            self.followed.insert(gateway, change.value().ok().flatten().unwrap_or(change.revision()));
        }
    }

    fn unaware_of(&self, removal: Revision, fleet: &Fleet) -> Option<GatewayId> {
        fleet.gateways.keys().copied().find(|it| self.followed.get(it).is_none_or(|it| *it < removal))
    }

    /// Each with a gateway that may still route it.
    pub fn still_routed(
        &self,
        fleet: &Fleet,
        harmless: &BTreeSet<ServiceId>,
    ) -> BTreeMap<Ipv4Addr, GatewayId> {
        let unaware = |&(address, removal): &_| Some((address, self.unaware_of(removal, fleet)?));
        self.removals
            .iter()
            .filter(|(id, _)| !harmless.contains(id))
            .map(|(_, it)| it)
            .filter_map(unaware)
            .collect()
    }

    /// The removals that every gateway has heard of.
    pub fn settled(&self, fleet: &Fleet) -> impl Iterator<Item = ServiceId> {
        self.removals.iter().filter(|(_, it)| self.unaware_of(it.1, fleet).is_none()).map(|(id, _)| *id)
    }
}
