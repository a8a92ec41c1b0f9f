//! Who else has a service's name or address, at another site. Whatever makes a service answer here asks this first.
//!
//! A standby has a service from its first point until it has promised to take that no more, so a removal ends nothing
//! by itself. An origin has the address of each service whose copy is kept here.

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;

use model::SiteName;
use wire::{Credentials, ServiceName};

use super::mirror::Mirror;
use crate::api::{Admission, Wanted};
use crate::fleet::Fleet;
use crate::sites::Ledger;

/// A service that is about to answer at this site.
#[derive(Clone, Copy)]
pub struct Starter {
    pub name: ServiceName,
    /// Unless it is to get a free one.
    pub address: Option<Ipv4Addr>,
    pub standby: Option<SiteName>,
    /// It has marked its copy, and has the operator's word that the other site is off.
    pub is_takeover: bool,
    /// It has answered here at that address before, and has kept it since or has the operator's word.
    pub is_native: bool,
}

impl Starter {
    /// One that replaces a service has only what that had.
    pub fn of(admission: &Admission, &Wanted { name, address, ref spec, .. }: &Wanted) -> Option<Self> {
        let (standby, restoration) = (admission.specs.get(spec)?.standby, admission.restorations.get(&name));
        let is_takeover = restoration.is_some_and(|it| it.takeover.is_some());
        let is_native = restoration.is_some_and(|it| it.is_native);
        restoration.is_none_or(|it| it.over.is_none()).then_some(Self {
            name,
            address,
            standby,
            is_takeover,
            is_native,
        })
    }
}

#[derive(Clone, Copy)]
enum Holder {
    Standby(SiteName, ServiceName),
    Origin(SiteName, ServiceName),
}

pub struct Elsewhere<'a> {
    fleet: &'a Fleet,
    own: &'a Credentials,
    /// The standbys that have taken a name over, or still could.
    names: BTreeMap<ServiceName, BTreeSet<SiteName>>,
    addresses: BTreeMap<Ipv4Addr, Vec<Holder>>,
    pub has_origins: bool,
}

impl<'a> Elsewhere<'a> {
    pub fn new(mirror @ Mirror { fleet, .. }: &'a Mirror, own: &'a Credentials) -> Self {
        let (names, addresses) = Default::default();
        let mut all = Self { fleet, own, names, addresses, has_origins: false };
        let marks =
            fleet.taken.iter().flat_map(|(site, names)| names.iter().map(|name| (*site, *name, None)));
        let claims = fleet.sites.iter().flat_map(|(site, record)| {
            record.claims.iter().map(|(name, address)| (*site, *name, Some(*address)))
        });
        let partings = mirror.partings.values().map(|it| (it.site, it.name, Some(it.address)));
        for (site, name, address) in marks.chain(claims).chain(partings) {
            if !all.is_removed(site) {
                all.names.entry(name).or_default().insert(site);
                address.into_iter().for_each(|it| all.note(it, Holder::Standby(site, name)));
            }
        }
        let kept = mirror.origins.iter().filter(|(archive, _)| fleet.archives.contains_key(*archive));
        for (site, services) in kept.flat_map(|(_, origins)| origins) {
            all.has_origins = true;
            services.iter().for_each(|(name, address)| all.note(*address, Holder::Origin(*site, *name)));
        }
        for (key, ledger) in &mirror.takeovers {
            if let Some((address, (site, name))) = ledger.returning.zip(Ledger::subject(key)) {
                all.note(address, Holder::Origin(site, name));
            }
        }
        all
    }

    /// One that a standby has taken over, or still could, though no service here need have it.
    pub fn name_held_by(&self, site: SiteName) -> Option<ServiceName> {
        self.names.iter().find(|(_, sites)| sites.contains(&site)).map(|(name, _)| *name)
    }

    fn note(&mut self, address: Ipv4Addr, holder: Holder) {
        self.addresses.entry(address).or_default().push(holder);
    }

    /// `site rm` is the operator's word that it answers for nothing.
    fn is_removed(&self, site: SiteName) -> bool {
        self.own.revoked().contains(site.into())
    }

    pub fn addresses(&self) -> impl Iterator<Item = Ipv4Addr> {
        self.addresses.keys().copied()
    }

    pub fn require_free(
        &self,
        Starter { name, address, standby, is_takeover, is_native }: Starter,
    ) -> Result<(), String> {
        // One with the same standby holds until that has answered for its name.
        let stands_in_the_way = |site: &&SiteName| {
            !is_takeover && (standby != Some(**site) || self.fleet.is_marked(**site, name))
        };
        if let Some(&site) = self.names.get(&name).into_iter().flatten().find(stands_in_the_way) {
            return Err(format!("{name} can't start, since {}", self.explain(site, name)));
        }
        let Some(address) = address else { return Ok(()) };
        self.addresses.get(&address).into_iter().flatten().try_for_each(|holder| match *holder {
            Holder::Standby(site, other) if other != name => {
                Err(format!("{name} can't have {address}, which was {other}'s, since {}", self.explain(site, other)))
            }
            Holder::Origin(site, other) if !(is_takeover || is_native && other != name) => Err(format!(
                "{name} can't have {address}, since {other} has that at {site}, and both sites would answer. Choose \
                 another address. To go on in the place of {other}, see `understudy takeover {other} --from {site}`. \
                 To restore this cluster's own service of another name there, if no client reaches both, add --site-is-off"
            )),
            _ => Ok(()),
        })
    }

    /// Whether all of an admission's new services are free to start.
    pub fn lets_in(&self, admission: &Admission) -> bool {
        admission
            .services
            .iter()
            .filter_map(|it| Starter::of(admission, it))
            .all(|it| self.require_free(it).is_ok())
    }

    /// A state was saved while `site` could take its service over. A cluster that has lost etcd has lost the marks too.
    pub fn require_heard(
        &self,
        name: ServiceName,
        standby: Option<SiteName>,
        site: SiteName,
    ) -> Result<(), String> {
        let record = self.fleet.sites.get(&site);
        match record.is_some_and(|it| it.archive.is_some() || standby == Some(site)) || self.is_removed(site)
        {
            true => Ok(()),
            false => Err(format!(
                "{name} had the standby {site}, which may have taken it over, and this cluster has not heard from that \
                 site. Mend the link, and try again. If {site} is off for good, or you are sure that it has not taken \
                 {name} and never will, add --standby none"
            )),
        }
    }

    fn explain(&self, site: SiteName, name: ServiceName) -> String {
        let (what, remedy) = match self.fleet.is_marked(site, name) {
            true => (
                format!("has taken over a service named {name}"),
                format!("Once that one is removed, run `understudy takeover {name} --undo` there"),
            ),
            false => (
                format!("may take over an earlier service named {name}, or may have done so"),
                format!(
                    "Try again once {site} has heard of its removal, or give the new {name} `--standby {site}`"
                ),
            ),
        };
        format!(
            "{site} {what}, and both sites would answer. {remedy}. If {site} is off for good: `understudy site rm \
             {site} --site-is-off`"
        )
    }
}
