//! A control daemon's copy of what etcd holds, and what follows from it.

use super::changes::Plan;
use super::commands::Commands;
use crate::compat::v1::Stored;
use crate::fleet::{Fleet, Service};
use crate::reporting;
use crate::sites::{Ledger, Parting, Titles};
use crate::store::{Change, Revision, keys};
use anyhow::{Result, ensure};
use records::{Claim, Digest, Fence, Machine, RecordState, Registry, Tombstone, Verdict, merge};
use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;
use std::time::Duration;
use tokio::time::Instant;
use wire::{Credentials, GatewayId, NodeId, ServiceId};

/// How long a node's reports outlive its lease. An etcd leader that wakes from a pause revokes every lease
/// that it thinks is overdue, and the living take this long to notice and write their reports again.
pub const LINGER: Duration = Duration::from_secs(2);

#[derive(Clone, Default)]
pub struct Mirror {
    pub fleet: Fleet,
    pub plan: Plan,
    pub plan_revision: Revision,
    pub controllers_lease: Option<i64>,
    /// When each node that has lost its lease is to be taken for down.
    pub lingering: BTreeMap<NodeId, Instant>,
    pub registry: Registry,
    /// Until when operators' calls wait. Set if etcd has gone back, or has services and this daemon can't tell.
    pub patient_until: Option<Instant>,
    /// A report from before this may have come out of a backup, though nothing shows that etcd has gone back: this
    /// daemon may have been out of touch ever since.
    pub roll_call: Revision,
    /// The nodes with such reports.
    pub unanswered: BTreeSet<NodeId>,
    /// Those that have told what they hold since etcd last went back.
    pub heard_gateways: BTreeSet<GatewayId>,
    vacated: BTreeMap<ServiceId, Ipv4Addr>,
    pub networks: BTreeMap<ipnet::Ipv4Net, ()>,
    pub backups: BTreeMap<wire::ServiceName, crate::api::LastBackup>,
    pub takeovers: BTreeMap<String, Ledger>,
    pub partings: BTreeMap<ServiceId, Parting>,
    /// By archive.
    pub origins: BTreeMap<String, BTreeMap<model::SiteName, Titles>>,
    pub commands: Commands,
}

impl Mirror {
    pub fn ledger(&self, site: model::SiteName, name: wire::ServiceName) -> Ledger {
        self.takeovers.get(&Ledger::key(site, name)).copied().unwrap_or_default()
    }

    fn apply(&mut self, change: &Change, judge: &Credentials) -> Result<()> {
        self.hear_machines(change, judge);
        let (fleet, listing) = (&mut self.fleet, &mut self.registry.listing);
        change.apply_claim(keys::NODES.0, &mut fleet.nodes);
        change.apply_claim(keys::GATEWAYS.0, &mut fleet.gateways);
        change.apply(keys::MAINTENANCE.0, &mut fleet.maintained)?;
        change.apply(keys::VACATED.0, &mut self.vacated)?;
        change.apply(keys::ARCHIVES.0, &mut fleet.archives)?;
        change.apply(keys::TAKEN.0, &mut fleet.taken)?;
        change.apply(keys::SITES.0, &mut fleet.sites)?;
        change.apply(keys::TAKEOVERS.0, &mut self.takeovers)?;
        change.apply(keys::PARTINGS.0, &mut self.partings)?;
        change.apply(keys::ORIGINS.0, &mut self.origins)?;
        change.apply(keys::BACKUPS.0, &mut self.backups)?;
        change.apply(keys::NETWORKS.0, &mut self.networks)?;
        if let Some(id) = change.name(keys::SERVICES.0) {
            if let Some(service) = change.value::<Service>()? {
                let claim = service.record().claim();
                listing.removed.remove(&id);
                for (&replaced, &generation) in claim.replaces.iter().filter(|_| claim.is_in_force()) {
                    if !listing.has_removed(replaced, generation) {
                        listing.removed.insert(replaced, Tombstone::UpTo { generation });
                        fleet.compare_record(replaced, &listing.removed);
                    }
                }
                listing.claims.insert(id, claim);
                fleet.services.insert(id, service);
            } else if let Some(service) = fleet.services.remove(&id) {
                listing.removed.insert(id, Tombstone::UpTo { generation: service.placement.generation });
                if listing.claims.get(&id).is_some_and(|it| it.state != RecordState::Removed) {
                    listing.claims.remove(&id);
                }
            }
            fleet.compare_record(id, &listing.removed);
        } else if let Some(node) = change.name(keys::REPORTS.0) {
            match change.claim() {
                Some(reports) => {
                    fleet.reports.insert(node, reports);
                    fleet.compare_reports(node, &listing.removed);
                    self.lingering.remove(&node);
                    match change.revision() < self.roll_call {
                        true => self.unanswered.insert(node),
                        false => self.unanswered.remove(&node),
                    };
                }
                None => drop(self.lingering.insert(node, Instant::now() + LINGER)),
            }
        } else if let Some(id) = change.name(keys::ROSTER.0) {
            match change.value::<Stored<Ipv4Addr>>()? {
                Some(Stored::Claim(claim)) if !claim.is_in_force() => {
                    if !listing.has_removed(id, claim.generation) {
                        listing.removed.insert(id, Tombstone::UpTo { generation: claim.generation });
                        fleet.compare_record(id, &listing.removed);
                    }
                    listing.claims.insert(id, claim);
                }
                Some(_) => {}
                None => {
                    listing.claims.remove(&id);
                    listing.removed.entry(id).or_insert(Tombstone::OF_ADDRESS);
                }
            }
        } else if let Some(node) = change.name(keys::DRAINS.0) {
            match change.value()? {
                Some(()) => fleet.draining.insert(node),
                None => fleet.draining.remove(&node),
            };
        } else if let Some(node) = change.name(keys::CORDONS.0) {
            match change.value()? {
                Some(()) => fleet.cordoned.insert(node),
                None => fleet.cordoned.remove(&node),
            };
        } else if change.key() == keys::COMMAND && change.revision() > self.roll_call {
            change.value()?.into_iter().for_each(|command| self.commands.hear(command));
        } else if change.key() == keys::PLAN {
            (self.plan, self.plan_revision) = (change.value()?.unwrap_or_default(), change.revision());
        } else if change.key() == keys::CONTROLLER {
            (fleet.controller, self.controllers_lease) = (change.value()?, change.lease());
        }
        Ok(())
    }

    /// Their nonsense must not stop anyone else.
    fn hear_machines(&mut self, change: &Change, judge: &Credentials) {
        if let Some((from, claims)) = reporting::remembered_in(change) {
            self.registry.hear_claims(from, claims);
        } else if let Some(from) = change.name(keys::OFFERED.0) {
            let records = change.value().ok().flatten().unwrap_or_default();
            self.registry.hear_records(from, records, |record| reporting::is_signed(judge, record));
        } else if let Some(from) = change.name(keys::SAVED.0).filter(|_| change.revision() > self.roll_call) {
            // What a machine has saved stays saved when its lease runs out.
            let Ok(Some(saved)) = change.value() else { return };
            self.fleet.acknowledgements.saved.insert(from, saved);
            if let Machine::Gateway(gateway) = from {
                self.heard_gateways.insert(gateway);
            }
        }
    }

    /// Takes over what the last view knew, and says whether etcd may have gone back since one that was trusted.
    pub fn succeed(&mut self, earlier: &Self) -> bool {
        let has_gone_back = self.plan_revision < earlier.plan_revision;
        self.heard_gateways.extend(earlier.heard_gateways.iter().filter(|_| !has_gone_back));
        has_gone_back || earlier.patient_until.is_some_and(|time| Instant::now() < time)
    }

    /// Whether a node is alive, by a report that can't have come out of a backup.
    pub fn has_answered(&self, node: NodeId) -> bool {
        self.fleet.is_alive(node) && !self.unanswered.contains(&node)
    }

    /// Whether a service's record must stay as it is, since a later one is known, or its holders may have moved on from
    /// what a backup shows. A majority with copies speaks for it, so that one that never answers can't pin it.
    pub fn awaits_answers_on(&self, id: ServiceId) -> bool {
        let awaits = |it: &Service| {
            it.holders().any(|node| self.unanswered.contains(&node)) && !self.have_most_answered(it)
        };
        self.fleet.disputes.get(&id).is_some_and(|it| it.forbids_change())
            || self.fleet.services.get(&id).is_some_and(awaits)
    }

    pub fn have_most_answered(&self, service: &Service) -> bool {
        let has_copy = |node| {
            let report = self.fleet.reports.get(&node).and_then(|reports| reports.get(&service.id));
            report.is_some_and(|it| it.replica.generation > 0 && !it.replica.is_empty)
        };
        let heard = service.holders().filter(|node| self.has_answered(*node) && has_copy(*node));
        service.placement.members.is_majority(heard.count())
    }

    /// Whether a claim that etcd lacks still holds its name and address.
    pub fn may_be_running(&self, claim: &Claim) -> bool {
        claim.is_in_force() && !self.fleet.services.contains_key(&claim.id)
    }

    /// For a service that has no record. Only a tombstone shows that etcd has not just lost it, with its nodes away.
    pub fn require_removed(&self, id: ServiceId) -> Result<()> {
        self.fleet.require_gone(id)?;
        ensure!(
            self.registry.listing.removed.contains_key(&id),
            "etcd has lost the service {id}, which may still run: once its nodes are in touch, run \
             `understudy reclaim`, and try again"
        );
        Ok(())
    }

    /// Whether no machine can be hiding that a service has outlived its removal.
    pub fn is_gone(&self, id: ServiceId) -> bool {
        self.registry.listing.has_removed(id, 1)
            && !self.fleet.ahead.contains_key(&id)
            && self.registry.lost().all(|(it, _)| it.id != id || !it.is_in_force())
            && self.fleet.nodes.keys().all(|node| self.has_answered(*node))
            && self.fleet.acknowledgements.gateways.is_subset(&self.heard_gateways)
    }

    /// A removed service's nodes may have been cut off with a gateway, and would answer its successor's clients.
    fn unaware_of_removal(&self, id: ServiceId) -> Option<Machine> {
        let tombstone = Digest::of_tombstone(id, self.registry.listing.removed.get(&id)?.generation());
        self.fleet.acknowledgements.awaited(&Fence::Gateways, tombstone).pop_first()
    }

    /// The addresses of removed services, each with a gateway that has yet to save the tombstone.
    pub fn still_routed(&self) -> BTreeMap<Ipv4Addr, Machine> {
        self.vacated
            .iter()
            .filter_map(|(id, address)| Some((*address, self.unaware_of_removal(*id)?)))
            .collect()
    }

    /// The removals that every gateway has saved, and the tombstones that a later record at their address carries.
    pub fn spent_keys(&self) -> Vec<String> {
        let claims = &self.registry.listing.claims;
        let carried = claims.values().flat_map(|later| {
            let earlier = later.replaces.keys().filter_map(|id| claims.get(id));
            earlier
                .filter(|it| it.state == RecordState::Removed && it.address == later.address)
                .filter(|it| merge(it, later) == Verdict::Take && !self.vacated.contains_key(&it.id))
        });
        let carried = BTreeSet::from_iter(carried.map(|it| keys::ROSTER.key(it.id)));
        let saved = self.vacated.keys().filter(|id| self.unaware_of_removal(**id).is_none());
        saved.map(|id| keys::VACATED.key(id)).chain(carried).collect()
    }

    pub fn take_in(&mut self, changes: &[Change], judge: &Credentials) -> Result<()> {
        changes.iter().try_for_each(|change| self.apply(change, judge))?;
        if changes.iter().any(|change| !change.key().starts_with(keys::REPORTS.0)) {
            self.registry.review();
            self.fleet.disputes = self.registry.disputes();
        }
        let now = Instant::now();
        for (node, _) in self.lingering.extract_if(.., |_, until| *until <= now) {
            self.fleet.reports.remove(&node);
            self.unanswered.remove(&node);
            self.fleet.compare_reports(node, &self.registry.listing.removed);
        }
        self.fleet.acknowledgements.gateways =
            self.fleet.gateways.keys().copied().chain(self.fleet.unlisted_gateways()).collect();
        Ok(())
    }
}
