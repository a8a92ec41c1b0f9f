//! The other clusters that keep standby copies of this one's services, as each has last reported itself.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use model::SiteName;
use serde::{Deserialize, Serialize};
use wire::{ServiceId, ServiceName};

use super::archives::{Archive, Behind};
use super::{Fleet, Service};
use crate::sites::Titles;
use crate::time::Time;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Site {
    /// There is none until it has used its token.
    pub archive: Option<Archive>,
    /// Each copy has all that clients were told until then, by the clock of a control daemon.
    pub copies: BTreeMap<ServiceId, Time>,
    /// See [`crate::titles::Report::claims`]. Only control daemons have these.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub claims: Titles,
}

impl Site {
    pub fn behind(&self) -> Option<&Behind> {
        self.archive.as_ref().map(|it| &it.behind)
    }

    /// Why it gets no points of any service, or of this one.
    pub fn trouble(&self, name: SiteName, service: Option<ServiceId>, now: Time) -> Option<String> {
        match &self.archive {
            None => Some(format!("the standby {name} has yet to join: see `understudy site add --help`")),
            Some(archive) => archive.trouble(service, now).map(|why| format!("the standby {name} {why}")),
        }
    }
}

impl Fleet {
    /// Why a service's standby gets no points just now, in words.
    pub fn standby_trouble(&self, service: &Service, now: Time) -> Option<String> {
        let name = service.standby.filter(|_| !self.is_taken(service) && !self.is_from_nodes)?;
        match self.sites.get(&name) {
            Some(site) => site.trouble(name, Some(service.id), now),
            None if self.is_behind_on(service.id) => {
                Some(format!("the standby {name} has not been heard since etcd went back"))
            }
            None => Some(format!("its standby {name} is no site of this cluster: give it another --standby")),
        }
    }

    /// The most that a takeover would lose, if its standby is known to have a copy.
    pub fn standby_age(&self, service: &Service, now: Time) -> Option<Duration> {
        Some(now.since(*self.sites.get(&service.standby?)?.copies.get(&service.id)?))
    }

    pub fn require_site(&self, service: ServiceName, standby: Option<SiteName>) -> Result<(), String> {
        match standby.filter(|site| !self.sites.contains_key(site)) {
            None => Ok(()),
            Some(site) => Err(format!(
                "{service} can't have --standby {site}, since there is no such site: add it with `understudy site add \
                 {site}`, or give --standby none"
            )),
        }
    }
}
