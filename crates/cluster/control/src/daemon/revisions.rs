//! Operators' changes to a service that exists. They are only recorded here: its primary carries them out.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use axum::Json;
use axum::extract::{Path, State};
use model::{RecordState, Replicas, ServiceId, ServiceSpec};

use super::api::Api;
use super::changes::Changes;
use super::elsewhere::{Elsewhere, Starter};
use super::mirror::Mirror;
use crate::api::{Change, Course, Revision, check_fixed_options, check_known_options};
use crate::fleet::{History, Placement, Service, SpecDigest};
use crate::https::Failure;
use crate::placement::{Planner, TIME_TO_KILL};
use crate::time::Time;

/// When a removal that begins now should be over.
pub(super) fn removal_due(grace: Duration) -> Time {
    SystemTime::now().checked_add(grace.saturating_add(TIME_TO_KILL)).map_or(Time(u64::MAX), Time::from)
}

pub async fn spec(
    State(api): State<Api>,
    Json(digest): Json<SpecDigest>,
) -> Result<Json<ServiceSpec>, Failure> {
    let spec = api.view().await?.spec(&digest).await?;
    spec.map(Json).ok_or(Failure::refused("the service has just changed: try again"))
}

/// Answers with the service as it is afterwards, or with nothing if it is gone.
pub async fn revise(
    State(api): State<Api>,
    Path(id): Path<String>,
    Json(revision): Json<Revision>,
) -> Result<Json<Option<Service>>, Failure> {
    let (id, view): (ServiceId, _) = (id.parse().map_err(Failure::refused)?, api.view().await?);
    let digest = view.mirror.borrow().fleet.services.get(&id).map(|service| service.spec.clone());
    let current = match &digest {
        Some(digest) => view.spec(digest).await?,
        None => None,
    };
    let revised = view.change(None, |mirror, changes| match mirror.fleet.services.get(&id) {
        Some(service) if service.history.last_change != revision.token => {
            let current = current.as_ref().filter(|_| Some(&service.spec) == digest.as_ref());
            if matches!(revision.change, Change::Stage) {
                api.parts.borrow().with_gateways(&mirror.fleet.gateways).require_staging(service.name)?;
            }
            if matches!(revision.change, Change::Start) && service.is_staged() && !service.is_withdrawn {
                let &Service { name, address, standby, .. } = service;
                let is_native = service.history.has_served;
                let starter =
                    Starter { name, address: Some(address), standby, is_takeover: false, is_native };
                Elsewhere::new(mirror, &view.credentials).require_free(starter).map_err(Failure::Refused)?;
            }
            apply(mirror, service, current, &revision, changes).map(Some)
        }
        None => mirror.require_removed(id).map(|()| None).map_err(Failure::refused),
        done => Ok(done.cloned()),
    });
    revised.await.map(Json)
}

/// Answers with the place of the first that [`revise`] would refuse, and why. It changes nothing.
pub async fn try_out(
    State(api): State<Api>,
    Json(revisions): Json<Vec<(ServiceId, Revision)>>,
) -> Result<Json<Option<(usize, String)>>, Failure> {
    let (view, mut specs) = (api.view().await?, BTreeMap::new());
    for (id, _) in &revisions {
        let digest = view.mirror.borrow().fleet.services.get(id).map(|service| service.spec.clone());
        if let Some(digest) = digest.filter(|it| !specs.contains_key(it)) {
            specs.insert(digest.clone(), view.spec(&digest).await?);
        }
    }
    let first = view.rehearse(|mirror, changes| {
        revisions.iter().enumerate().find_map(|(place, (id, revision))| {
            let Some(service) = mirror.fleet.services.get(id) else {
                return Some((place, Failure::refused("it has just been removed")));
            };
            let current = specs.get(&service.spec).and_then(Option::as_ref);
            Some((place, apply(mirror, service, current, revision, changes).err()?))
        })
    });
    match first.await {
        None => Ok(Json(None)),
        Some((place, Failure::Refused(why))) => Ok(Json(Some((place, why)))),
        Some((_, failure)) => Err(failure),
    }
}

/// Whether every node has all of a spec's fields. A control daemon that lacks some doesn't know this call.
pub async fn saves_all_options(State(api): State<Api>) -> Result<Json<bool>, Failure> {
    let view = api.view().await?;
    Ok(Json(view.mirror.borrow().fleet.nodes.values().all(|it| it.versions.knows_all_options())))
}

fn apply(
    mirror @ Mirror { fleet, .. }: &Mirror,
    before: &Service,
    current: Option<&ServiceSpec>,
    revision: &Revision,
    changes: &mut Changes,
) -> Result<Service, Failure> {
    let (name, mut service, mut grace) = (before.name, before.clone(), revision.grace);
    fleet.require_latest(before).map_err(Failure::refused)?;
    let is_removal = matches!(revision.change, Change::Remove);
    if before.history.remove_by.is_some() && !is_removal {
        return Err(Failure::Refused(format!("{name} is being removed")));
    } else if before.history.restore.is_some() && !is_removal {
        return Err(Failure::Refused(format!("{name} is being restored: try again afterwards")));
    } else if before.intent.revision != revision.after && !is_removal {
        return Err(Failure::Refused(format!("{name} has just been changed by another command: try again")));
    }
    if !is_removal {
        fleet.require_untaken(before).map_err(Failure::Refused)?;
    }
    let was_staged = before.is_staged() || current.is_some_and(|it| it.program.is_staged);
    match revision.change {
        Change::Stage if !before.is_idle() => {
            return Err(Failure::Refused(format!(
                "{name} has just been started by another command: try again"
            )));
        }
        Change::Stage => service = restaged(mirror, before, current, true, changes)?,
        Change::Start if was_staged => service = restaged(mirror, before, current, false, changes)?,
        _ => {}
    }
    service.history.has_served |= matches!(revision.change, Change::Stage) && !was_staged;
    let intent = &mut service.intent;
    intent.is_removal = is_removal;
    match &revision.change {
        // Whether it has exited is for the caller to find out, from the nodes: reports are late.
        Change::Start if !intent.stopped && !was_staged => return Ok(service),
        Change::Start | Change::Restart | Change::Stage => {
            (intent.stopped, intent.run) = (false, intent.run + 1)
        }
        Change::Stop => intent.stopped = true,
        Change::Remove => (intent.stopped, service.history.remove_by) = (true, Some(removal_due(grace))),
        Change::Update { spec, reserve, course, .. } => {
            let current = current.ok_or(Failure::Refused(format!("{name} has just changed: try again")))?;
            if let Some(option) = current.option_of_protocol_8().filter(|_| revision.protocol < 8) {
                return Err(Failure::Refused(format!(
                    "{name} is left as it is, since this command would drop its {option}: use that of release 0.5 or later"
                )));
            }
            check_fixed_options(fleet, before, current, spec).map_err(Failure::Refused)?;
            match current.same_program(spec) {
                // A new limit must not hurry a stop that is under way.
                true => grace = intent.grace,
                false => intent.run += 1,
            }
            intent.earlier_memory = intent.earlier_memory.max(current.program.memory);
            (service.spec, service.reserve) = (SpecDigest::of(spec), *reserve);
            [current, spec].into_iter().for_each(|spec| service.history.note_limits(spec));
            service.labels.clone_from(&spec.labels);
            (service.archive, service.standby) = (spec.archive, spec.standby);
            service.former_standby =
                fleet.rebind(name, Some(before), spec.standby).map_err(Failure::Refused)?;
            service.asked_cpu = spec.program.cpu_features.clone().or(service.asked_cpu);
            let is_resized = before.placement.members.replicas() != spec.replicas;
            if is_resized {
                service.placement = resized(mirror, before, spec.replicas)?;
            }
            if is_resized || service.connect_to != spec.connect_to {
                fleet.require_undisputed(before).map_err(Failure::refused)?;
                service.connect_to.clone_from(&spec.connect_to);
                service.placement.generation += 1;
            }
            if (&service.spec, service.reserve) != (&before.spec, before.reserve) {
                let History { previous_spec, previous_reserve, is_undone, .. } = &mut service.history;
                (*previous_spec, *previous_reserve, *is_undone) = match course {
                    Course::Retraction(Some(previous)) => {
                        let digest = SpecDigest::of(&previous.spec);
                        changes.put_spec(&digest, &previous.spec).map_err(Failure::refused)?;
                        (Some(digest), previous.reserve, previous.is_undone)
                    }
                    _ => {
                        (Some(before.spec.clone()), Some(before.reserve), !matches!(course, Course::Forward))
                    }
                };
                changes.put_spec(&service.spec, spec).map_err(Failure::refused)?;
            }
        }
    }
    (service.intent.revision, service.intent.grace) = (before.intent.revision + 1, grace);
    service.history.last_change = revision.token;
    super::probations::follow(before, current, &revision.change, &mut service);
    changes.put_service(fleet, &service);
    changes.release_specs_given_up(fleet, before, &service);
    Ok(service)
}

/// Its spec tells the primary, and its record the gateways. This is no update, so none is undone to it.
fn restaged(
    Mirror { fleet, .. }: &Mirror,
    before: &Service,
    current: Option<&ServiceSpec>,
    is_staged: bool,
    changes: &mut Changes,
) -> Result<Service, Failure> {
    let name = before.name;
    let mut spec = current.cloned().ok_or(Failure::Refused(format!("{name} has just changed: try again")))?;
    if before.state() != RecordState::Live {
        return Err(Failure::Refused(format!(
            "{name} is getting its copies: see `understudy status {name}`, and try again"
        )));
    }
    fleet.require_undisputed(before).map_err(Failure::refused)?;
    spec.program.is_staged = is_staged;
    check_known_options(fleet, before, &spec).map_err(Failure::Refused)?;
    let service =
        Service { spec: SpecDigest::of(&spec), ..before.with_record(before.record().staged(is_staged)) };
    changes.put_spec(&service.spec, &spec).map_err(Failure::refused)?;
    Ok(service)
}

/// Like any other move, it needs a majority: without one, any replica may hold the last good copy.
fn resized(mirror: &Mirror, service: &Service, replicas: Replicas) -> Result<Placement, Failure> {
    let refusal = |why: &dyn std::fmt::Display| {
        Failure::Refused(format!("{} can't change to {} replicas: {why}", service.name, replicas.in_words()))
    };
    if service.state() != RecordState::Live
        || mirror.awaits_answers_on(service.id)
        || !mirror.fleet.health(service).can_change()
    {
        return Err(refusal(&"it has no majority of current copies. See `understudy status`"));
    }
    Planner::new(&mirror.fleet).resize(service, replicas).map_err(|why| refusal(&why))
}
