//! The archives, as each has last reported itself.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use wire::{ServiceId, ServiceName};

use super::{Fleet, Service};
use crate::time::Time;

/// An archive's record is written again this often, so that its silence shows.
pub const HEARD_EVERY: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Archive {
    pub address: SocketAddr,
    /// By the clock of a control daemon.
    pub heard: Time,
    pub behind: Behind,
}

/// The services of which an archive has no recent point, by the reason.
pub type Behind = BTreeMap<String, BTreeSet<ServiceId>>;

impl Fleet {
    /// Why a service that is to be archived gets no points just now, in words.
    pub fn archive_trouble(&self, service: &Service, now: Time) -> Option<String> {
        service
            .archive
            .filter(|_| !self.is_from_nodes)
            .and_then(|_| self.trouble_of_archived(service.id, now))
    }

    /// The names of the services that etcd has lost, and of which one of these has no recent point.
    pub fn lost_and_behind<'a>(&self, archives: impl Iterator<Item = &'a Archive>) -> BTreeSet<ServiceName> {
        let behind = archives.flat_map(|it| it.behind.values().flatten());
        let lost = behind.filter(|id| !self.services.contains_key(id)).filter_map(|id| self.ahead.get(id));
        let names = lost.flat_map(|ahead| ahead.values().map(|held| held.name));
        names.filter(|name| self.service_named(*name).is_none()).collect()
    }

    fn trouble_of_archived(&self, service: ServiceId, now: Time) -> Option<String> {
        if self.archives.is_empty() {
            return Some("no archive has joined: see `understudy issue archive`".to_owned());
        }
        let trouble = |(name, archive): (_, &Archive)| {
            archive.trouble(Some(service), now).map(|why| format!("the archive {name} {why}"))
        };
        self.archives.iter().find_map(trouble)
    }
}

impl Archive {
    /// Why it gets no points of any service, or of this one: the rest of a sentence about it.
    pub(super) fn trouble(&self, service: Option<ServiceId>, now: Time) -> Option<String> {
        if now.since(self.heard) > 3 * HEARD_EVERY {
            return Some(format!("has been silent since {}", self.heard));
        }
        let (why, _) =
            self.behind.iter().find(|(_, services)| service.is_some_and(|it| services.contains(&it)))?;
        Some(format!("is behind: {why}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_archive_that_is_absent_silent_or_behind_is_a_trouble() {
        let (mut fleet, service) = (Fleet::default(), ServiceId(1));
        let trouble = |fleet: &Fleet, now| fleet.trouble_of_archived(service, Time(now)).unwrap_or_default();
        assert!(trouble(&fleet, 0).contains("no archive has joined"));
        let mut archive =
            Archive { address: "192.0.2.1:7430".parse().unwrap(), heard: Time(0), behind: Behind::new() };
        fleet.archives.insert("a1".into(), archive.clone());
        assert!(trouble(&fleet, 30_000).is_empty() && trouble(&fleet, 30_001).contains("a1 has been silent"));
        archive.behind.insert("its disk is full".into(), [service].into());
        fleet.archives.insert("a2".into(), archive);
        assert_eq!(trouble(&fleet, 0), "the archive a2 is behind: its disk is full");
    }
}
