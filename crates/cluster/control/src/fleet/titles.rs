//! Which services a standby has taken over, or may have. The nodes hold those by themselves: this is only what is
//! shown, refused, and withdrawn from the gateways.

use model::{ServiceName, SiteName, StandbyHold};

use super::{Fleet, Service};
use crate::sites::Parting;

impl Service {
    /// The site that may take it over.
    pub fn bond(&self) -> Option<SiteName> {
        self.standby.or(self.former_standby)
    }
}

impl Fleet {
    fn holds_for_standby(&self, service: &Service) -> impl Iterator<Item = StandbyHold> {
        service.holders().filter_map(|node| self.reports.get(&node)?.get(&service.id)?.replica.standby_hold)
    }

    pub fn is_marked(&self, site: SiteName, name: ServiceName) -> bool {
        self.taken.get(&site).is_some_and(|names| names.contains(&name))
    }

    /// By the standby's word or a node's. A restored etcd has only the latter. A node that returns beside a primary that
    /// serves is about to hear that the takeover was undone.
    pub fn is_heard_to_be_taken(&self, service: &Service) -> bool {
        service.bond().is_some_and(|site| self.is_marked(site, service.name))
            || self.holds_for_standby(service).any(|hold| hold != StandbyHold::Unanswered)
                && !self.health(service).is_serving()
    }

    pub fn is_taken(&self, service: &Service) -> bool {
        service.is_withdrawn || self.is_heard_to_be_taken(service)
    }

    /// Whether it would serve but for the silence of its standby, or will be in that state once it has a majority.
    pub fn awaits_standby(&self, service: &Service) -> bool {
        !self.is_heard_to_be_taken(service)
            && !self.health(service).is_serving()
            && self.holds_for_standby(service).next().is_some()
    }

    /// Whether a majority of its replicas say that no standby holds them back.
    pub fn is_cleared(&self, service: &Service) -> bool {
        let report = |node| self.reports.get(&node)?.get(&service.id);
        let is_cleared = |node| report(node).is_some_and(|it| it.replica.standby_hold.is_none());
        service.placement.members.are_most(is_cleared)
    }

    pub fn require_untaken(&self, service: &Service) -> Result<(), String> {
        match self.is_taken(service) {
            true => Err(format!("{} is {}", service.name, taken_by(service))),
            false => Ok(()),
        }
    }

    /// The `former_standby` of a service that is to have `standby`, and to come after `before`.
    pub fn rebind(
        &self,
        name: ServiceName,
        before: Option<&Service>,
        standby: Option<SiteName>,
    ) -> Result<Option<SiteName>, String> {
        before.map_or(Ok(()), |it| self.require_untaken(it))?;
        match (before.and_then(Service::bond), standby) {
            (bond, None) => Ok(bond),
            (Some(bond), Some(site)) if bond != site => Err(format!(
                "{bond} could still take {name} over: give it `--standby none` first, and wait until `understudy status \
                 {name}` no longer names {bond}"
            )),
            (_, Some(site)) if self.is_marked(site, name) => Err(format!(
                "{site} has taken over a service named {name}: choose another name, or once that one is removed, run \
                 `understudy takeover {name} --undo` there"
            )),
            _ => Ok(None),
        }
    }

    /// What is left of a service after its removal, unless no standby can have a point of it.
    pub fn parting_of(&self, service @ &Service { name, address, .. }: &Service) -> Option<Parting> {
        let may_have_joined = |site: &SiteName| self.sites.get(site).is_none_or(|it| it.archive.is_some());
        let site = service.bond().filter(|site| may_have_joined(site) && !service.is_pending())?;
        let replaced = service.placement.standing.replaces.keys().copied().collect();
        Some(Parting { site, name, address, replaced })
    }

    /// What its standby has to do with its state, in words.
    pub fn title_trouble(&self, service: &Service) -> Option<String> {
        let name = service.name;
        if self.is_heard_to_be_taken(service) {
            Some(taken_by(service))
        } else if self.awaits_standby(service) {
            let site = standby_of(service);
            Some(format!(
                "waits for {site} to say that it has not taken it over: if {site} is off and has not, run `understudy \
                 resume {name} --site-is-off`"
            ))
        } else {
            service
                .former_standby
                .map(|site| format!("{site} has yet to hear that it is no longer the standby"))
        }
    }
}

fn standby_of(service: &Service) -> String {
    service.bond().map_or("its standby".to_owned(), |site| site.to_string())
}

fn taken_by(service: &Service) -> String {
    format!(
        "taken over by {}, and suspended here: its copies can be exported or removed",
        standby_of(service)
    )
}
