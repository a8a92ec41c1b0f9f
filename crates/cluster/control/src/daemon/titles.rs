//! The control plane's part in a takeover: it records the standby's word, takes the routes away, and ends bonds.

use std::collections::BTreeMap;

use model::{RecordState, SiteName};
use wire::{Credentials, ServiceId};

use super::changes::Changes;
use super::mirror::Mirror;
use super::view::View;
use crate::fleet::{Fleet, Service};
use crate::https::Failure;
use crate::placement::MOST_CHANGES;
use crate::sites::Parting;
use crate::store::{self, keys};
use crate::titles::{Duties, Releases, Report};

/// Of two archives with tokens for one name, each would deny the other's takeovers. So only the first hears of the nodes.
pub async fn require_same_marks(
    view: &View,
    site: SiteName,
    Report { id, .. }: &Report,
) -> Result<(), Failure> {
    let key = keys::MARKS.key(site);
    loop {
        match view.session.get::<u64>(&key).await? {
            None => {
                _ = view.session.transact(vec![store::unchanged(&key, 0)], vec![store::put(&key, id)]).await?
            }
            Some(first) if first == *id => return Ok(()),
            Some(_) => {
                return Err(Failure::Refused(format!(
                    "another archive has joined as {site}, and this one doesn't know what that has taken over: remove the \
                     site here, and add it under a new name"
                )));
            }
        }
    }
}

/// Hears a standby, and answers it.
pub async fn exchange(
    view: &View,
    site: SiteName,
    Report { taken, released, .. }: &Report,
) -> Result<Duties, Failure> {
    let is_known = |fleet: &Fleet| fleet.taken.get(&site).map_or(taken.is_empty(), |known| known == taken);
    if !is_known(&view.mirror.borrow().fleet) || !released.is_empty() {
        let noted = view.change(None, |mirror @ Mirror { fleet, .. }, changes| {
            if !is_known(fleet) {
                changes.put_taken(site, taken);
            }
            let is_released = |it: &&Service| released.get(&it.id) >= Some(&it.intent.revision);
            for service in leaving(mirror, site).filter(is_released).take(MOST_CHANGES) {
                changes.put_service(fleet, &unbound(service));
            }
            let parted = partings(mirror, site).filter(|(id, _)| released.get(id) == Some(&u64::MAX));
            parted.take(MOST_CHANGES).for_each(|(id, _)| changes.delete(&keys::PARTINGS.key(id)));
            Ok(())
        });
        noted.await?;
    }
    let mirror = view.mirror.borrow();
    let mut releases = BTreeMap::from_iter(leaving(&mirror, site).map(|it| (it.name, releases_of(it))));
    for (id, Parting { name, replaced, .. }) in partings(&mirror, site) {
        releases.entry(*name).or_default().extend(replaced.iter().chain([id]).map(|id| (*id, u64::MAX)));
    }
    Ok(Duties {
        agents: BTreeMap::from_iter(mirror.fleet.nodes.iter().map(|(name, node)| (*name, node.agent))),
        releases,
    })
}

/// The standby's last point may be of a service that this one has replaced.
fn releases_of(service: &Service) -> Releases {
    let replaced = service.placement.standing.replaces.keys().map(|id| (*id, u64::MAX));
    replaced.chain([(service.id, service.intent.revision)]).collect()
}

fn leaving(mirror: &Mirror, site: SiteName) -> impl Iterator<Item = &Service> {
    mirror.fleet.services.values().filter(move |it| it.former_standby == Some(site) && may_change(mirror, it))
}

/// A service may outlive the removal of an older record.
fn partings(mirror: &Mirror, site: SiteName) -> impl Iterator<Item = (&ServiceId, &Parting)> {
    let is_gone = |id| !mirror.fleet.services.contains_key(id) && !mirror.fleet.ahead.contains_key(id);
    mirror.partings.iter().filter(move |(id, it)| it.site == site && is_gone(*id))
}

fn may_change(mirror: &Mirror, service: &Service) -> bool {
    service.state() == RecordState::Live
        && !mirror.fleet.is_behind_on(service.id)
        && !mirror.awaits_answers_on(service.id)
}

fn unbound(service: &Service) -> Service {
    Service { former_standby: None, ..service.clone() }
}

/// The controller's step. Says whether it has changed any record.
pub fn review(mirror @ Mirror { fleet, .. }: &Mirror, own: &Credentials, changes: &mut Changes) -> bool {
    let routed = |service: &Service, is_withdrawn| Service {
        is_withdrawn,
        ..service.with_record(service.record().staged(is_withdrawn))
    };
    let next = |service: &Service| {
        if fleet.is_heard_to_be_taken(service) {
            (!service.is_staged()).then(|| routed(service, true))
        } else if service.is_withdrawn {
            fleet.health(service).is_serving().then(|| routed(service, false))
        } else {
            // `site rm` is the operator's word that it takes nothing over.
            service
                .former_standby
                .filter(|site| own.revoked().contains((*site).into()))
                .map(|_| unbound(service))
        }
    };
    let is_void = |(id, parting): &(&ServiceId, &Parting)| {
        fleet.services.contains_key(id) || own.revoked().contains(parting.site.into())
    };
    let void = mirror.partings.iter().filter(is_void).take(MOST_CHANGES);
    void.for_each(|(id, _)| changes.delete(&keys::PARTINGS.key(id)));
    let bound = fleet.services.values().filter(|it| it.bond().is_some() || it.is_withdrawn);
    let due = Vec::from_iter(bound.filter(|it| may_change(mirror, it)).filter_map(next).take(MOST_CHANGES));
    due.iter().for_each(|service| changes.put_service(fleet, service));
    !due.is_empty()
}
