//! Operators' calls that admit services, and remove them.

use super::addresses::{self, Addresses};
use super::api::Api;
use super::changes::Changes;
use super::elsewhere::{Elsewhere, Starter};
use super::mirror::Mirror;
use super::recovery;
use super::view::PATIENCE;
use crate::api::{Admission, Wanted};
use crate::fleet::ahead::ADVICE;
use crate::fleet::{Fleet, History, Service};
use crate::https::Failure;
use crate::placement::{Planner, Refusal};
use crate::time::Time;
use axum::Json;
use axum::extract::{Path, State};
use axum::http::Uri;
use model::{Intent, RecordState};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use tokio::time::timeout;
use wire::{Credentials, ServiceId};

/// While a decision is made, the daemon renews no lease, and any other daemon's decision voids it.
const PLACED_AT_ONCE: usize = 100;

/// A call that is repeated goes on from where the last has got to.
pub async fn admit(
    State(api): State<Api>,
    Json(admission): Json<Admission>,
) -> Result<Json<Vec<Service>>, Failure> {
    decide(&api, &admission, false).await.map(Json)
}

/// Refuses as [`admit`] would, and admits nothing.
pub async fn try_out(State(api): State<Api>, Json(admission): Json<Admission>) -> Result<Json<()>, Failure> {
    decide(&api, &admission, true).await.map(|_| Json(()))
}

async fn decide(api: &Api, admission: &Admission, is_trial: bool) -> Result<Vec<Service>, Failure> {
    let view = api.view().await?;
    let (mut mirror, network) = (view.mirror.clone(), api.service_network);
    // A standby that is in touch lets go of a removed service within moments.
    let own = &view.credentials;
    let is_clear = |mirror: &Mirror| {
        addresses::awaited(mirror, admission, network).is_none()
            && Elsewhere::new(mirror, own).lets_in(admission)
    };
    let _ = timeout(PATIENCE, mirror.wait_for(is_clear)).await.is_ok();
    let all = &admission.services[..];
    let placed = {
        let mirror = view.mirror.borrow();
        let placed_as = placed_earlier(&mirror.fleet, admission);
        all.iter().take_while(|it| placed_as(it).is_some()).count()
    };
    // If one is refused, none is placed.
    if is_trial || all.len() > PLACED_AT_ONCE && placed == 0 {
        let vetted =
            view.rehearse(|mirror, changes| place(admission, all, mirror, (api, own), changes)).await?;
        if is_trial {
            return Ok(vetted);
        }
    }
    let (mut admitted, mut end) = (Vec::new(), placed);
    loop {
        end = all.len().min(end + PLACED_AT_ONCE);
        let part = &all[admitted.len()..end];
        match view.change(None, |mirror, changes| place(admission, part, mirror, (api, own), changes)).await {
            // The fleet has changed since all were vetted.
            Err(Failure::Refused(why)) if !admitted.is_empty() => {
                let count = admitted.len();
                return Err(Failure::Refused(format!(
                    "{why}. The {count} before it were placed: see `understudy status`"
                )));
            }
            outcome => admitted.extend(outcome?),
        }
        if end == all.len() {
            return Ok(admitted);
        }
    }
}

/// Finds what an earlier call has made of a service. If that has started over since, it has another id.
fn placed_earlier<'a>(fleet: &'a Fleet, admission: &Admission) -> impl Fn(&Wanted) -> Option<&'a Service> {
    let own = fleet.services.values().filter(|it| it.history.command == admission.command);
    let by_name =
        BTreeMap::from_iter(own.filter(|_| admission.restorations.is_empty()).map(|it| (it.name, it)));
    move |wanted| {
        fleet
            .services
            .get(&wanted.id)
            .or(by_name.get(&wanted.name).copied().filter(|it| it.spec == wanted.spec))
    }
}

fn place(
    admission: &Admission,
    part: &[Wanted],
    mirror @ Mirror { fleet, registry, .. }: &Mirror,
    (api, own): (&Api, &Credentials),
    changes: &mut Changes,
) -> Result<Vec<Service>, Failure> {
    changes.plan.is_whole |= admission.is_first;
    changes.note_command(admission.command);
    let mut planner = Planner::new(fleet);
    let mut names: BTreeSet<_> = fleet.services.values().map(|service| service.name).collect();
    // One that etcd has already is written too, since its key may be lost.
    let mut specs = BTreeSet::new();
    // Each takes a look at every node.
    let mut cpus = BTreeMap::new();
    let awaited = addresses::awaited(mirror, admission, api.service_network);
    let elsewhere = Elsewhere::new(mirror, own);
    let mut addresses = Addresses::new(mirror, admission, api, &elsewhere);
    let lost = registry.believed().filter(|it| mirror.may_be_running(it) && !fleet.was_removed(it.id));
    let lost_names = BTreeSet::from_iter(lost.map(|it| it.name));
    let placed_as = placed_earlier(fleet, admission);
    let mut admit_one = |wanted @ Wanted { id, name, spec, reserve, address: choice }: &'_ Wanted| {
        if let Some(earlier) = placed_as(wanted) {
            return Ok(earlier.clone());
        }
        let restoration = admission.restorations.get(name);
        let old = match restoration.and_then(|it| it.over) {
            Some(old) => match recovery::restored_over(fleet, (old, *name), admission.command)? {
                ControlFlow::Continue(old) => names.take(name).and(Some(old)),
                ControlFlow::Break(earlier) => return Ok(earlier.clone()),
            },
            None => None,
        };
        old.map_or(Ok(()), |old| recovery::require_fence(fleet, &api.parts.borrow(), old))?;
        if fleet.unrecorded().any(|ahead| ahead.values().filter(|held| held.name == *name).count() > 1) {
            return Err(Failure::Refused(format!("{name} already exists, and {ADVICE}")));
        } else if choice.is_none() && lost_names.contains(name) {
            return Err(Failure::Refused(format!(
                "{name} already exists, on nodes that are out of touch, and {ADVICE} when they are back. If they are \
                 gone for good, give the new one an --address"
            )));
        } else if !names.insert(*name) {
            let advice = format!("choose another name, or remove it with `understudy rm {name}`");
            return Err(Failure::Refused(format!("{name} already exists: {advice}")));
        }
        if let Some(why) = &awaited {
            return Err(Failure::Refused(format!("{name} can't start yet: {why}")));
        }
        let (digest, contents) =
            admission.specs.get_key_value(spec).ok_or(Failure::refused("a spec is missing"))?;
        Starter::of(admission, wanted)
            .map_or(Ok(()), |it| elsewhere.require_free(it))
            .map_err(Failure::Refused)?;
        for &site in restoration.iter().flat_map(|it| &it.standbys) {
            elsewhere.require_heard(*name, contents.standby, site).map_err(Failure::Refused)?;
        }
        let former_standby = fleet.rebind(*name, old, contents.standby).map_err(Failure::Refused)?;
        let takeover = restoration.and_then(|it| it.takeover);
        takeover
            .map_or(Ok(()), |it| mirror.ledger(it.site, *name).admit(*name, it))
            .map_err(Failure::Refused)?;
        if takeover.is_some_and(|it| it.is_repeat) && !changes.plan.is_whole {
            return Err(Failure::Refused(format!(
                "an earlier takeover of {name} may have gone live, and etcd may have lost that: bring all nodes back, run \
                 `understudy reclaim`, and try again"
            )));
        }
        fleet.require_known_options(*name, contents).map_err(Failure::Refused)?;
        fleet.require_site(*name, contents.standby).map_err(Failure::Refused)?;
        if contents.program.is_staged {
            api.parts.borrow().with_gateways(&fleet.gateways).require_staging(*name)?;
        } else if old.is_some_and(Service::is_staged) {
            return Err(Failure::Refused(format!(
                "{name} is staged, and that backup would take its address: `understudy start` or `rm` it first"
            )));
        }
        let asked = restoration.map_or(&contents.program.cpu_features, |it| &it.seen_cpu).as_deref();
        let cpu = cpus.entry(asked).or_insert_with(|| fleet.cpu_for(asked)).clone();
        let mut placement = planner
            .admit_of_size(*id, contents.replicas, (*reserve, takeover.map(|it| it.size)), &cpu)
            .or_else(|why| {
                // As in a recovery, it must do with the machines that are left, and with the room of the old one.
                let alike =
                    old.filter(|it| (it.placement.members.replicas(), &it.cpu) == (contents.replicas, &cpu));
                let mut placement =
                    alike.map(|it| planner.place_anew(it, it.placement.members, |_| false)).ok_or(why)?;
                placement.state_version = fleet.state_version();
                Ok(placement)
            })
            .map_err(|why: Refusal| Failure::Refused(format!("{name} doesn't fit: {why}")))?;
        if let Some(old) = old.filter(|_| contents.standby.or(former_standby).is_some()) {
            recovery::keep_cleared_nodes(fleet, old, &cpu, &mut placement);
        }
        (placement.standing.state, placement.standing.is_import) =
            (RecordState::Pending, admission.is_import);
        placement.standing.is_staged = contents.program.is_staged;
        let address = match old.filter(|it| Some(it.address) == *choice) {
            Some(old) => old.address,
            None => addresses.take(*name, *choice).map_err(Failure::Refused)?,
        };
        placement.standing.replaces = registry.replaced_by_new(old.map(|it| it.id), *name, address);
        if specs.insert(digest) {
            changes.put_spec(digest, contents).map_err(Failure::refused)?;
        }
        let (id, name, spec, reserve) = (*id, *name, spec.clone(), *reserve);
        let (intent, mut history) = (
            Intent { stopped: restoration.is_some_and(|it| it.is_stopped), ..Intent::default() },
            History { created: Time::now(), command: admission.command, ..History::default() },
        );
        history.note_limits(contents);
        (history.restored_from, history.takeover) = (restoration.map(|it| it.backup), takeover);
        let service = Service {
            id,
            name,
            address,
            spec,
            reserve,
            connect_to: contents.connect_to.clone(),
            labels: contents.labels.clone(),
            archive: contents.archive,
            standby: contents.standby,
            former_standby,
            is_withdrawn: false,
            cpu,
            asked_cpu: contents.program.cpu_features.clone(),
            started: false,
            no_room: None,
            stand_in: None,
            placement,
            intent,
            history,
        };
        changes.plan.last_address = if choice.is_some() { changes.plan.last_address } else { Some(address) };
        match old {
            Some(old) => changes.put_service(fleet, &recovery::suspend_for_restore(old, &service)),
            None => changes.put_service(fleet, &service),
        }
        Ok(service)
    };
    part.iter().map(&mut admit_one).collect()
}

/// With `?revision=N`, only a service that no operator has changed since then. With `?pending`, only one that is.
pub async fn remove(State(api): State<Api>, Path(id): Path<String>, uri: Uri) -> Result<Json<()>, Failure> {
    let id: ServiceId = id.parse().map_err(Failure::refused)?;
    let view = api.view().await?;
    let removed = view.change(None, |mirror, changes| {
        if let Some(service) = mirror.fleet.services.get(&id) {
            mirror.fleet.require_latest(service).map_err(Failure::refused)?;
            let holds = |condition| match condition {
                "pending" => service.is_pending(),
                _ => condition == format!("revision={}", service.intent.revision),
            };
            if !uri.query().is_none_or(holds) {
                return Err(Failure::Refused(format!(
                    "{} has been changed meanwhile, and is kept",
                    service.name
                )));
            }
            changes.remove_service(&mirror.fleet, service);
            return Ok(());
        }
        mirror.require_removed(id).map_err(Failure::refused)
    });
    removed.await.map(Json)
}
