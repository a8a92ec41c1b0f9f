//! Which addresses may be those of services that etcd has lost.
//!
//! Such a service's nodes say so, but they may all be out of touch. So the gateways are asked too, and no
//! address is picked while enough of both are silent to hide a service.

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;

use wire::GatewayId;

use crate::ahead::Route;
use crate::fleet::{COPIES, Fleet};
use crate::store::{Change, Revision, keys};

#[derive(Default)]
pub struct Addresses {
    /// Of the services that this daemon knew before etcd went back.
    pub earlier: BTreeSet<Ipv4Addr>,
    unlisted: BTreeMap<GatewayId, Vec<Route>>,
    /// An answer from before this may have come out of a backup.
    roll_call: Revision,
    heard: BTreeSet<GatewayId>,
}

impl Addresses {
    pub fn new(roll_call: Revision) -> Self {
        Self { roll_call, ..Self::default() }
    }

    pub fn apply(&mut self, change: &Change) {
        if let Some(gateway) = change.name(keys::UNLISTED.0) {
            self.unlisted.insert(gateway, change.value().ok().flatten().unwrap_or_default());
        } else if change.lease().is_some() && change.revision() > self.roll_call {
            self.heard.extend(change.name::<GatewayId>(keys::PRESENT.0));
        }
    }

    /// Takes over what this daemon's last view knew, which was of `lost` if etcd has gone back since.
    pub fn succeed(&mut self, earlier: &Self, lost: Option<&Fleet>) {
        self.earlier.clone_from(&earlier.earlier);
        match lost {
            Some(lost) => self.earlier.extend(lost.services.values().map(|service| service.address)),
            None => self.heard.extend(&earlier.heard),
        }
    }

    pub fn unlisted(&self) -> impl Iterator<Item = &Route> {
        self.unlisted.values().flatten()
    }

    /// How many of those each gateway has named.
    pub fn counts(&self) -> impl Iterator<Item = (GatewayId, usize)> {
        self.unlisted.iter().map(|(gateway, routes)| (*gateway, routes.len()))
    }

    /// A gateway that may route to a service which nobody in touch knows of.
    pub fn awaited(&self, fleet: &Fleet, has_only_fresh_reports: bool) -> Option<GatewayId> {
        // etcd has lost it, and so perhaps nodes too. It takes two nodes' word, as all such news does.
        let mut lost = fleet.reports.keys().filter_map(|node| fleet.nodes.get(node)?.unlisted_gateway);
        lost.nth(1).or_else(|| {
            let is_heard = |gateway: &&GatewayId| self.heard.contains(gateway);
            let down = fleet.nodes.keys().filter(|node| !fleet.is_alive(**node)).count();
            // Otherwise one dead gateway would stop `run` after each start of a control daemon.
            let others_would_know = has_only_fresh_reports
                && down < COPIES
                && fleet.ahead.is_empty()
                && fleet.gateways.keys().any(|it| is_heard(&it));
            fleet.gateways.keys().find(|it| !is_heard(it) && !others_would_know).copied()
        })
    }
}
