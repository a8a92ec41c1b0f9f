//! Writing back a service's record, which an operator has taken from its nodes.

use axum::Json;
use axum::extract::State;

use super::api::Api;
use super::changes::Changes;
use crate::agent::Founding;
use crate::events::Time;
use crate::fleet::{Fleet, Service, SpecDigest};
use crate::https::Failure;

pub async fn reclaim(State(api): State<Api>, Json(held): Json<Founding>) -> Result<Json<()>, Failure> {
    let view = api.view().await?;
    view.change(None, |mirror, changes| write(&mirror.fleet, held.clone(), changes)).await.map(Json)
}

/// Of the placement, and of the intent with its spec, it takes whichever is later: etcd's or the nodes'.
fn write(
    fleet: &Fleet,
    Founding { service: held, mut spec }: Founding,
    changes: &mut Changes,
) -> Result<(), Failure> {
    if !fleet.ahead.contains_key(&held.id) {
        return Ok(());
    }
    let clashes = |it: &&Service| it.id != held.id && (it.name == held.name || it.address == held.address);
    if let Some(Service { name, address, .. }) = fleet.services.values().find(clashes) {
        return Err(Failure::Refused(format!(
            "etcd has another service, {name} at {address}. If that was removed after the backup, `understudy rm {name}` \
             removes it again, and leaves this one alone. If it is in use, see \"A lost etcd\" in the guide to operations"
        )));
    }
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
        service.history.note_limits(&spec);
        service.connect_to.clone_from(&spec.connect_to);
        changes.put_spec(&service.spec, &spec).map_err(Failure::refused)?;
    }
    if service.placement.generation <= held.placement.generation {
        service.placement = held.placement;
    }
    // A new generation reaches every node, and lets those that are not named delete what they have.
    service.placement.generation = service.placement.generation.saturating_add(1);
    (service.placement.hand_to, service.started) = (None, service.started || held.started);
    changes.revoke_tombstone(&service);
    changes.put_service(fleet, &service);
    let given_up =
        known.into_iter().flat_map(Service::specs).filter(|old| service.specs().all(|it| it != *old));
    given_up.for_each(|old| changes.release_spec(fleet, &service, old));
    Ok(())
}
