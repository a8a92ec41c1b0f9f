//! Noticing that etcd is behind the fleet, as it is once it has been wiped or restored from a backup.
//!
//! A node gets each record from etcd before it reports it, so it is never ahead otherwise. Nothing is
//! decided about such a service until `understudy reclaim` has taken its record back from the nodes.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;

use anyhow::{Result, bail, ensure};
use serde::{Deserialize, Serialize};
use wire::{NodeId, ServiceId, ServiceName};

use crate::fleet::{Fleet, Service};

pub const ADVICE: &str = "etcd is behind its nodes, so nothing about it can change: run `understudy reclaim`";

/// Which record a node keeps a replica by.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Held {
    pub name: ServiceName,
    pub address: Ipv4Addr,
    pub generation: u64,
    pub revision: u64,
}

impl Held {
    fn is_ahead_of(&self, record: Option<&Service>, tombstone: Option<&Tombstone>) -> bool {
        match record {
            Some(it) => self.generation > it.placement.generation || self.revision > it.intent.revision,
            None => tombstone.is_none_or(|it| !it.covers(self.generation)),
        }
    }
}

/// What a service's removal leaves in etcd.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Tombstone {
    /// Of the record that was removed. One out of a backup shows a service with no copy, if that has moved since
    /// to nodes that are out of touch.
    UpTo { generation: u64 },
    /// As earlier builds wrote it.
    Named(ServiceName),
}

pub type Tombstones = BTreeMap<ServiceId, Tombstone>;

impl Tombstone {
    /// It takes a service off the nodes' rosters, and removes no replica and no route.
    pub const OF_ADDRESS: Self = Self::UpTo { generation: 0 };

    pub fn of(service: &Service) -> Self {
        Self::UpTo { generation: service.placement.generation }
    }

    /// Whether a replica or a route of this generation is to go.
    pub fn covers(self, held: u64) -> bool {
        held <= self.generation()
    }

    pub fn generation(self) -> u64 {
        if let Self::UpTo { generation } = self { generation } else { u64::MAX }
    }
}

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
