//! Bringing etcd up to the records that machines hold, and settling conflicts between records.

use std::collections::{BTreeMap, BTreeSet};

use axum::Json;
use axum::extract::State;
use records::{Claim, Dispute, RecordState, Support};
use wire::{ServiceId, ServiceSpec};

use super::addresses::any_address;
use super::api::Api;
use super::changes::Changes;
use super::mirror::Mirror;
use super::revisions::removal_due;
use crate::agent::Founding;
use crate::api::Reclaimed;
use crate::fleet::{Fleet, Placement, Service, SpecDigest};
use crate::https::Failure;
use crate::store::keys;
use crate::time::Time;

pub async fn reclaim(State(api): State<Api>, Json(reclaimed): Json<Reclaimed>) -> Result<Json<()>, Failure> {
    let view = api.view().await?;
    view.change(None, |mirror, changes| write(&api, mirror, reclaimed.clone(), changes)).await.map(Json)
}

/// The operator's word that the machines in touch are all that there is to hear from.
pub async fn finish(State(api): State<Api>) -> Result<Json<()>, Failure> {
    let view = api.view().await?;
    let finished = view.change(None, |mirror @ Mirror { fleet, plan, registry, .. }, changes| {
        // Nodes that were away for a removal then delete their copies, and no signature covers this. So it takes every gateway.
        for (claim, support) in registry.lost().filter(|(it, _)| it.state == RecordState::Removed) {
            let is_vouched_for =
                support.is_believed() && has_gateway(support) && !may_be_routed(mirror, claim.id);
            let is_latest = fleet.disputes.get(&claim.id) == Some(&Dispute::Removed(claim.clone()));
            if is_vouched_for && is_latest && !fleet.services.contains_key(&claim.id) {
                changes.restore_tombstone(claim);
            }
        }
        if !plan.is_whole {
            changes.declare_whole(plan.last_address.or_else(|| any_address(api.service_network)));
        }
        Ok(())
    });
    finished.await.map(Json)
}

/// The services whose present specs this daemon can't open, as when a generated key is lost with all control daemons.
pub async fn without_specs(State(api): State<Api>) -> Result<Json<BTreeSet<ServiceId>>, Failure> {
    let view = api.view().await?;
    let (specs, ring) = (view.session.watch(keys::SPECS).await?.next().await?, view.keys.ring());
    let closed =
        specs.iter().filter(|it| it.bytes().is_some_and(|value| ring.open(it.key(), value).is_err()));
    let closed = BTreeSet::from_iter(closed.filter_map(|it| it.name(keys::SPECS).map(SpecDigest)));
    let services = &view.mirror.borrow().fleet.services;
    Ok(Json(services.values().filter(|it| closed.contains(&it.spec)).map(|it| it.id).collect()))
}

/// Stores a spec anew, if any service has its digest.
pub async fn take_spec(State(api): State<Api>, Json(spec): Json<ServiceSpec>) -> Result<Json<()>, Failure> {
    let (view, digest) = (api.view().await?, SpecDigest::of(&spec));
    let taken = view.change(None, |mirror, changes| {
        if mirror.fleet.services.values().any(|it| it.spec == digest) {
            changes.put_spec(&digest, &spec).map_err(Failure::refused)?;
        }
        Ok(())
    });
    taken.await.map(Json)
}

fn has_gateway(support: &Support) -> bool {
    support.machines().any(|it| it.node().is_none())
}

/// Whether a gateway has a service that etcd lacks in force, or has yet to tell.
fn may_be_routed(Mirror { fleet, registry, heard_gateways, .. }: &Mirror, id: ServiceId) -> bool {
    !fleet.acknowledgements.gateways.is_subset(heard_gateways)
        || registry.lost().any(|(it, support)| it.id == id && it.is_in_force() && has_gateway(support))
}

fn write(
    api: &Api,
    mirror: &Mirror,
    Reclaimed { id, held, keep }: Reclaimed,
    changes: &mut Changes,
) -> Result<(), Failure> {
    let Mirror { fleet, registry, .. } = mirror;
    let known = fleet.services.get(&id);
    let mut service = match (held.filter(|it| it.service.id == id && fleet.ahead.contains_key(&id)), known) {
        (Some(held), _) => later_of(fleet, held, changes)?,
        (None, Some(known)) if keep => known.clone(),
        (None, None) if keep => {
            return Err(Failure::Refused(format!("neither etcd nor a node in touch has {id}")));
        }
        (None, _) => return Ok(()),
    };
    let (own, predecessor) = (service.record().claim(), service.predecessor());
    let listed_rivals = fleet.services.values().filter(|it| {
        it.record().claim().clashes_with(&own) && it.predecessor() != Some(id) && predecessor != Some(it.id)
    });
    for rival @ Service { name, address, .. } in listed_rivals.clone() {
        // To users a recovered service is the same one, and `rm` would sound like its end.
        let is_predecessor = own.replaces.get(&rival.id) >= Some(&rival.placement.generation)
            && rival.state() == RecordState::Suspended;
        // Its predecessor has gone on since. Had it been committed all the same, it would outlive this tombstone.
        let was_called_off = rival.predecessor().is_some_and(|old| {
            rival.is_pending() && own.replaces.get(&old) > rival.placement.standing.replaces.get(&old)
        });
        if !keep && !is_predecessor && (!was_called_off || fleet.is_behind_on(rival.id)) {
            return Err(Failure::Refused(format!(
                "etcd has another service, {name} at {address}. If that was removed or recovered after the backup, \
                 `understudy reclaim --keep {id}` deletes it, and takes this one. If it has no copy, \
                 `understudy rm {name}` also removes it, and leaves this one alone"
            )));
        }
    }
    if keep {
        let mut replaces = BTreeMap::new();
        let on_nodes = fleet.ahead.iter().flat_map(|(id, ahead)| {
            ahead.values().map(|it| Claim {
                id: *id,
                generation: it.generation,
                name: it.name,
                address: it.address,
                ..own.clone()
            })
        });
        let (rivals, others): (Vec<_>, Vec<_>) =
            registry.known().cloned().chain(on_nodes).partition(|it| it.clashes_with(&own));
        // A machine that gives a bystander this name must not have it deleted.
        for rival in rivals.iter().filter(|rival| others.iter().all(|it| it.id != rival.id)) {
            let up_to = replaces.entry(rival.id).or_default();
            *up_to = rival.generation.max(*up_to);
        }
        service.placement.standing.replaces.extend(replaces);
        call_off_removal(&mut service);
    } else if registry.known().any(|it| matches!(Dispute::between(&own, it), Some(Dispute::Removed(_)))) {
        let why = fleet.explain_dispute(&service);
        return Err(Failure::Refused(why.unwrap_or_else(|| "it was removed or replaced".to_owned())));
    }
    for mut rival in listed_rivals.cloned() {
        // Its nodes may hold a later record than etcd does.
        let up_to = service.placement.standing.replaces.get(&rival.id).copied().unwrap_or(0);
        rival.placement.generation = rival.placement.generation.max(up_to);
        changes.remove_record(&rival, keep || rival.is_pending());
    }
    outbid(mirror, &mut service);
    changes.revoke_tombstone(&service);
    let replaced = service.placement.standing.replaces.iter().filter(|_| !service.is_pending());
    for (&replaced, &up_to) in replaced.filter(|(id, _)| !fleet.services.contains_key(id)) {
        if !registry.listing.has_removed(replaced, up_to) {
            changes.put_tombstone(replaced, up_to);
        }
    }
    super::networks::cover(api, mirror, service.address, changes);
    changes.put_service(fleet, &service);
    let given_up =
        known.into_iter().flat_map(Service::specs).filter(|old| service.specs().all(|it| it != *old));
    given_up.for_each(|old| changes.release_spec(fleet, &service, old));
    Ok(())
}

/// Its program may have been told to end already, so it stays stopped.
fn call_off_removal(service: &mut Service) {
    if service.history.remove_by.take().is_some() {
        service.intent.is_removal = false;
        service.intent.revision = service.intent.revision.saturating_add(1);
    }
}

/// The services whose nodes are not ahead of etcd, although another machine is. A gateway may have saved a suspension
/// just before etcd went back, and would drop their packets for ever.
pub fn outbidding(mirror: &Mirror) -> impl Iterator<Item = Service> {
    mirror.fleet.disputes.iter().filter_map(|(id, dispute)| {
        let Dispute::Overtaken(later) = dispute else { return None };
        let mut service = mirror.fleet.services.get(id).filter(|_| !mirror.fleet.is_behind_on(*id))?.clone();
        outbid(mirror, &mut service);
        // One that is being recovered may have only one copy left.
        let has_spoken = |node| mirror.has_answered(node) && !mirror.fleet.lacks_copy(node, *id);
        let is_heard = mirror.have_most_answered(&service)
            || later.state == RecordState::Suspended
                && service.state() == later.state
                && service.holders().any(has_spoken);
        // A successor that was committed takes its predecessor's place only by `reclaim`.
        (is_heard && mirror.fleet.services[id].predecessor().is_none()).then_some(service)
    })
}

/// Gives a service the latest placement that anyone can prove, in a generation that reaches every machine.
fn outbid(Mirror { registry, .. }: &Mirror, service: &mut Service) {
    let (id, own) = (service.id, service.placement.generation);
    let later = registry.believed().filter(|it| it.id == id && it.generation > own && it.is_in_force());
    let proven = later.filter_map(|it| Placement::of(registry.proof_of(it)?.placement.clone())).last();
    service.placement = proven.unwrap_or_else(|| service.placement.clone());
    let used = registry
        .known()
        .filter_map(|it| if it.id == id { Some(it.generation) } else { it.replaces.get(&id).copied() });
    (service.placement.generation, service.placement.hand_to) =
        (used.fold(own, u64::max).saturating_add(1), None);
}

/// Of the placement, and of the intent with its spec, it takes whichever is later: etcd's or the nodes'.
fn later_of(
    fleet: &Fleet,
    Founding { service: held, mut spec }: Founding,
    changes: &mut Changes,
) -> Result<Service, Failure> {
    let known = fleet.services.get(&held.id);
    let mut service = known.cloned().unwrap_or_else(|| {
        let cpu = spec.program.cpu_features.iter().flatten().map(String::as_str).collect();
        let mut service = Service { cpu, ..held.clone() };
        service.history.created = Time::now();
        service
    });
    if known.is_none_or(|known| known.intent.revision < held.intent.revision) {
        spec.program.cpu_features.clone_from(&service.asked_cpu);
        (service.spec, service.intent) = (SpecDigest::of(&spec), held.intent);
        (service.history.previous_spec, service.history.last_change) = (None, 0);
        service.history.remove_by = held.intent.is_removal.then(|| removal_due(held.intent.grace));
        service.history.note_limits(&spec);
        service.connect_to.clone_from(&spec.connect_to);
        service.labels.clone_from(&spec.labels);
        (service.archive, service.standby) = (spec.archive, spec.standby);
        service.former_standby = held.former_standby;
        changes.put_spec(&service.spec, &spec).map_err(Failure::refused)?;
    }
    if service.placement.generation <= held.placement.generation {
        (service.placement, service.is_withdrawn) = (held.placement, held.is_withdrawn);
    }
    service.started |= held.started;
    Ok(service)
}
