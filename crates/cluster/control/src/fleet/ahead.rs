//! Noticing that etcd is behind the fleet, as it is once it has been wiped or restored from a backup.
//!
//! A node gets each record from etcd before it reports it, so it is never ahead otherwise. Nothing is
//! decided about such a service until `understudy reclaim` has taken its record back from the nodes.

use std::collections::BTreeMap;

use anyhow::{Result, bail, ensure};
use records::{Dispute, Tombstone};
use wire::{NodeId, ServiceId};

use super::{Fleet, Service};
use crate::health::Held;

pub const ADVICE: &str = "etcd is behind its nodes, so nothing about it can change: run `understudy reclaim`";

impl Held {
    fn is_ahead_of(&self, record: Option<&Service>, tombstone: Option<&Tombstone>) -> bool {
        match record {
            Some(it) => {
                self.generation > it.placement.generation
                    || self.generation == it.placement.generation
                        && self.digest.is_some_and(|own| own != it.record().digest())
                    || self.revision > it.intent.revision
            }
            None => tombstone.is_none_or(|it| !it.covers(self.generation)),
        }
    }
}

type Tombstones = BTreeMap<ServiceId, Tombstone>;

/// The nodes that have a later record of one service than etcd, which may have none.
pub type Ahead = BTreeMap<NodeId, Held>;

impl Fleet {
    /// Whether to believe that etcd lacks a service's latest record. One stranger's word would let any
    /// node stop the repair of any service.
    pub fn is_behind_on(&self, service: ServiceId) -> bool {
        self.ahead.get(&service).is_some_and(|ahead| {
            let is_holder = |node: &NodeId| self.services.get(&service).is_none_or(|it| it.is_held_by(*node));
            ahead.len() > 1 || ahead.keys().any(is_holder)
        })
    }

    pub fn require_latest(&self, service: &Service) -> Result<()> {
        ensure!(!self.is_behind_on(service.id), "{}: {ADVICE}", service.name);
        Ok(())
    }

    /// For a command that answers for all services, or picks among them. etcd may lack some, or have older options.
    pub fn require_all(&self) -> Result<()> {
        let behind = self.ahead.iter().filter(|(id, _)| self.is_behind_on(**id));
        if let Some(held) = behind.flat_map(|(_, ahead)| ahead.values()).next() {
            bail!("can't tell which services there are. {}: {ADVICE}", held.name);
        } else if let Some((address, why)) = self.lost.first_key_value() {
            bail!("can't tell which services there are, since etcd lacks the one at {address}: {why}");
        }
        Ok(())
    }

    /// What other records say against a service's, and what settles that.
    pub fn explain_dispute(&self, &Service { id, name, .. }: &Service) -> Option<String> {
        Some(match self.disputes.get(&id)? {
            Dispute::Overtaken(_) => ADVICE.to_owned(),
            Dispute::Removed(_) => format!(
                "it was removed or replaced, and etcd has lost that: run `understudy rm {name}` if etcd lists it, and then \
                 `understudy reclaim`. To bring it back instead: `understudy reclaim --keep {id}`"
            ),
            Dispute::Rival(rival) => format!(
                "it is {id}, and {} ({} at {}) has its name or address too: `understudy reclaim --keep ID` keeps one, \
                 and deletes the other",
                rival.id, rival.name, rival.address
            ),
        })
    }

    /// For a change that takes a new generation.
    pub fn require_undisputed(&self, service: &Service) -> Result<()> {
        match self.explain_dispute(service).filter(|_| self.disputes[&service.id].forbids_change()) {
            Some(why) => bail!("{}: {why}", service.name),
            None => self.require_latest(service),
        }
    }

    /// Whether a tombstone or a successor is known, which etcd has lost.
    pub fn was_removed(&self, id: ServiceId) -> bool {
        matches!(self.disputes.get(&id), Some(Dispute::Removed(_)))
    }

    /// For a service that has no record: etcd may only have lost that.
    pub fn require_gone(&self, service: ServiceId) -> Result<()> {
        match self.ahead.get(&service).and_then(|ahead| ahead.values().next()) {
            Some(held) => bail!("{}: {ADVICE}", held.name),
            None => Ok(()),
        }
    }

    /// What nodes say of the services that etcd has never heard of.
    pub fn unrecorded(&self) -> impl Iterator<Item = &Ahead> {
        self.ahead.iter().filter(|(id, _)| !self.services.contains_key(id)).map(|(_, ahead)| ahead)
    }

    /// After a node's reports have changed, or vanished.
    pub(crate) fn compare_reports(&mut self, node: NodeId, removed: &Tombstones) {
        self.ahead.retain(|_, ahead| {
            ahead.remove(&node);
            !ahead.is_empty()
        });
        for (id, report) in self.reports.get(&node).into_iter().flatten() {
            if let Some(held) =
                report.held.filter(|it| it.is_ahead_of(self.services.get(id), removed.get(id)))
            {
                self.ahead.entry(*id).or_default().insert(node, held);
            }
        }
    }

    /// After a service's record has been written, or removed.
    pub(crate) fn compare_record(&mut self, id: ServiceId, removed: &Tombstones) {
        let (Some(ahead), record) = (self.ahead.get_mut(&id), self.services.get(&id)) else { return };
        ahead.retain(|_, held| held.is_ahead_of(record, removed.get(&id)));
        if ahead.is_empty() {
            self.ahead.remove(&id);
        }
    }
}
