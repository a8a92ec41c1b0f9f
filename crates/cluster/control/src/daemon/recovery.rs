//! The control plane's part in `recover` and `restore` with `--accept-loss`: it takes the steps that
//! [`records::recovery`] gives.

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::task::Poll;

use axum::Json;
use axum::extract::State;
use futures::future::join_all;
use model::{RecordState, Recovery};
use records::Machine;
use records::founding::{Command, Progress};
use records::recovery::{self, Awaited, Case, Step};
use wire::{NodeId, Role, ServiceId, ServiceName};

use super::api::Api;
use super::changes::Changes;
use super::founding::{Attempts, is_fit, lacks_machines};
use super::lookout::{self, Majority};
use super::mirror::Mirror;
use super::missed::Inquiries;
use crate::fleet::parts::Parts;
use crate::fleet::{CommandId, CpuFeatures, Fleet, Members, NodeState, Placement, Service};
use crate::https::Failure;
use crate::placement::Planner;

/// Suspends a service for as long as `command` runs. A later command takes over from an earlier one.
pub async fn order(
    State(api): State<Api>,
    Json((id, command)): Json<(ServiceId, CommandId)>,
) -> Result<Json<()>, Failure> {
    let view = api.view().await?;
    let gateways = view.mirror.borrow().fleet.gateways.clone();
    let leases = join_all(gateways.values().map(|gateway| lookout::is_serving(*gateway, id))).await;
    let serving = gateways.keys().zip(leases).find(|(_, gets_leases)| *gets_leases);
    let suspended = view.change(None, |mirror @ Mirror { fleet, .. }, changes| {
        let Some(service @ Service { name, .. }) = fleet.services.get(&id) else {
            return mirror.require_removed(id).map_err(Failure::refused);
        };
        fleet.require_undisputed(service).map_err(Failure::refused)?;
        fleet.require_untaken(service).map_err(Failure::Refused)?;
        let mut service = match (service.state(), serving) {
            (RecordState::Live, Some((gateway, _))) => {
                return Err(Failure::Refused(format!(
                    "{gateway} still hears from a primary of {name} that has a majority, so its clients are being \
                     served, and nothing is changed. Bring its nodes back in touch, or turn them off"
                )));
            }
            (RecordState::Live, None) => service.with_record(recovery::suspend(&service.record())),
            _ if service.history.restore.is_some() => {
                return Err(Failure::Refused(format!("{name} is being restored: end that command first")));
            }
            (RecordState::Suspended, _) => service.clone(),
            _ => return Err(Failure::Refused(format!("{name} has yet to start, and needs no recovery"))),
        };
        service.history.command = command;
        changes.note_command(command);
        changes.put_service(fleet, &service);
        Ok(())
    });
    suspended.await.map(Json)
}

/// The service that a restore is to replace. If `command` has asked before, it is what that was answered.
pub fn restored_over(
    fleet: &Fleet,
    (id, name): (ServiceId, ServiceName),
    command: CommandId,
) -> Result<ControlFlow<&Service, &Service>, Failure> {
    let changed = || Failure::Refused(format!("{name} has just been changed by another command: try again"));
    let present = fleet.service_named(name).ok_or_else(changed)?;
    if present.history.command == command && (present.id != id || present.history.restore.is_some()) {
        return Ok(ControlFlow::Break(present.history.restore.as_deref().unwrap_or(present)));
    }
    fleet.require_undisputed(present).map_err(Failure::refused)?;
    let is_as_seen =
        present.id == id && present.state() == RecordState::Live && present.history.remove_by.is_none();
    is_as_seen.then_some(ControlFlow::Continue(present)).ok_or_else(changed)
}

/// A restore needs all gateways or all of the service's nodes. Its clients must not be held for one that has neither.
pub fn require_fence(fleet: &Fleet, parts: &Parts, old: &Service) -> Result<(), Failure> {
    let gateway = parts
        .of(Role::Gateway)
        .filter(|it| it.state == NodeState::Down)
        .find_map(|it| fleet.gateways.keys().find(|listed| listed.to_string() == it.name));
    match gateway.zip(old.holders().find(|node| !fleet.is_alive(*node))) {
        Some((gateway, node)) if fleet.health(old).is_serving() => Err(Failure::Refused(format!(
            "{} goes on as it is, since {gateway} and {node} are both down, and can't be told to stop serving it: \
             bring one back, or if that is off for good, run `understudy forget gateway {gateway}`",
            old.name
        ))),
        _ if fleet.awaits_standby(old) => Err(Failure::Refused(format!(
            "{} goes on as it is, since its successor could not go live either. It {}",
            old.name,
            fleet.title_trouble(old).unwrap_or_default()
        ))),
        _ => Ok(()),
    }
}

/// Only the old service's nodes know that its standby has not taken it over, and that site may be out of reach. So they
/// take the seats of others in the successor, as far as they can.
pub fn keep_cleared_nodes(fleet: &Fleet, old: &Service, cpu: &CpuFeatures, placement: &mut Placement) {
    let can_stay = |node: &NodeId| is_fit(fleet, *node) && fleet.nodes[node].can_show(cpu);
    let mut members = Vec::from_iter(old.placement.members.into_iter().filter(can_stay));
    let others = Vec::from_iter(placement.members.into_iter().filter(|it| !members.contains(it)));
    members.extend(others);
    let count = placement.members.len();
    placement.members.copy_from_slice(&members[..count]);
    (placement.hand_to, placement.addresses) =
        (Some(members[0]), fleet.addresses(placement.members.into_iter()));
}

pub fn suspend_for_restore(old: &Service, successor: &Service) -> Service {
    let mut suspended = old.with_record(recovery::suspend(&old.record()));
    suspended.history.command = successor.history.command;
    suspended.history.restore = Some(successor.clone().into());
    suspended
}

pub fn advance(
    mirror: &Mirror,
    service: &Service,
    attempts: &Attempts,
    majority: Majority,
    inquiries: &mut Inquiries,
    planner: &mut Planner,
    changes: &mut Changes,
) {
    let fleet = &mirror.fleet;
    if service.placement.standing.recovery.is_some() {
        if let Ok(live) = recovery::finish(&service.record(), &fleet.acknowledgements) {
            changes.put_service(fleet, &service.with_record(live));
        }
        return;
    }
    let successor = successor_of(fleet, service);
    // A restored etcd shows a successor as pending that may have been committed since.
    if successor.is_some_and(|it| fleet.is_behind_on(it.id) || mirror.awaits_answers_on(it.id)) {
        return;
    }
    let step = match next_step(mirror, service, attempts.failed_founders(service), |it| {
        attempts.progress(fleet, planner, it)
    }) {
        _ if majority == Majority::Heard => Step::Resume(service.record().next(RecordState::Live)),
        Step::Commit(_) if majority == Majority::Unknown => return,
        // Until then the old service can go on.
        Step::Commit(_) if successor.is_some_and(|new| would_hold(fleet, service, new)) => return,
        step => step,
    };
    match step.clone() {
        Step::Wait(_) => return,
        // Its successor is then an orphan.
        Step::Resume(live) => {
            let mut resumed = service.with_record(live);
            resumed.history.restore = None;
            changes.put_service(fleet, &resumed);
            changes.release_specs_given_up(fleet, service, &resumed);
        }
        Step::Found(recovery) => changes.put_service(
            fleet,
            &place_successor(fleet, service, recovery, attempts.failed_founders(service), planner),
        ),
        Step::DiscardSuccessor => successor.into_iter().for_each(|it| changes.remove_service(fleet, it)),
        Step::Commit(record) => {
            let mut new = successor.expect("that record is its next").with_record(record);
            if service.history.restore.is_none() {
                // An operator may have changed the old one meanwhile.
                let Poll::Ready((heritage, spec)) = inquiries.heritage(fleet, service, &new) else { return };
                if let Some(Err(error)) = spec.map(|it| changes.put_spec(&heritage.spec, &it)) {
                    return tracing::warn!(service = %service.name, "recovery can't save its spec: {error:#}");
                }
                new = Service {
                    id: new.id,
                    placement: new.placement,
                    no_room: None,
                    stand_in: None,
                    ..heritage
                };
            }
            changes.replace_service(fleet, service, &new);
            changes.release_specs_given_up(fleet, service, &new);
        }
    }
    tracing::info!(service = %service.name, "recovery: {step}");
}

/// Whether a restore's successor would wait for its standby, and the service that it replaces would not.
fn would_hold(fleet: &Fleet, old: &Service, new: &Service) -> bool {
    old.history.restore.is_some() && new.bond().is_some() && fleet.is_cleared(old) && !fleet.is_cleared(new)
}

/// Whether it is a successor whose recovery has been given up.
pub fn is_orphan(fleet: &Fleet, service: &Service) -> bool {
    service
        .predecessor()
        .is_some_and(|old| fleet.services.get(&old).is_none_or(|it| it.state() != RecordState::Suspended))
}

/// Lets the committed successors go on without a node, and says whether any was waiting for it.
pub fn excuse(fleet: &Fleet, gone: NodeId, changes: &mut Changes) -> bool {
    let excused =
        fleet.services.values().filter_map(|it| Some(it.with_record(recovery::excuse(&it.record(), gone)?)));
    excused.map(|service| changes.put_service(fleet, &service)).last().is_some()
}

fn successor_of<'a>(fleet: &'a Fleet, old: &Service) -> Option<&'a Service> {
    fleet.services.values().find(|it| it.predecessor() == Some(old.id))
}

fn next_step(
    mirror: &Mirror,
    old: &Service,
    failed: &[NodeId],
    progress: impl FnOnce(&Service) -> Progress,
) -> Step {
    let (fleet, health) = (&mirror.fleet, mirror.fleet.health(old));
    let knowing = old.holders().filter_map(|node| Some((node, health.of(node)?)));
    let knowing = Vec::from_iter(knowing.filter(|(_, it)| it.generation == old.placement.generation));
    let successor = successor_of(fleet, old).map(|it| (it.record(), progress(it)));
    let is_restore = old.history.restore.is_some();
    let next = if is_restore { recovery::next_for_restore } else { recovery::next };
    // Its successor would not know of the removal.
    let is_overruled = is_restore && old.history.remove_by.is_some();
    next(&Case {
        old: &old.record(),
        successor: successor.as_ref().map(|(record, progress)| (record, *progress)),
        command: if is_overruled { Command::Ended } else { mirror.commands.state_of(old.history.command) },
        could_serve: knowing.iter().any(|(_, it)| it.could_serve),
        acknowledgements: &fleet.acknowledgements,
        copies: knowing
            .iter()
            .filter(|(node, _)| awaited_by(fleet, old, *node).is_none())
            .filter_map(|(node, it)| Some((*node, it.stopped?.copy)))
            .collect(),
        failing: old.holders().filter(|node| !can_save(fleet, old, failed, *node)).collect(),
        in_touch: old.holders().filter(|node| fleet.is_alive(*node)).collect(),
    })
}

/// A node that is up, and may have a base file that `holder` needs. Until it says, that one's copy is unknown.
fn awaited_by(fleet: &Fleet, old: &Service, holder: NodeId) -> Option<NodeId> {
    let report = fleet.reports.get(&holder)?.get(&old.id)?;
    report.asked_in_vain.iter().copied().find(|node| fleet.is_alive(*node))
}

fn can_save(fleet: &Fleet, old: &Service, failed: &[NodeId], node: NodeId) -> bool {
    is_fit(fleet, node) && !failed.contains(&node) && !fleet.health(old).has_disk_error(node)
}

fn place_successor(
    fleet: &Fleet,
    old: &Service,
    recovery: Recovery,
    failed: &[NodeId],
    planner: &mut Planner,
) -> Service {
    let pattern = old.history.restore.as_deref().unwrap_or(old);
    let mut holders = Vec::from_iter(pattern.holders());
    holders.sort_by_key(|node| {
        (Some(*node) != recovery.source, !is_fit(fleet, *node), !can_save(fleet, old, failed, *node))
    });
    let is_unfit = |node| Some(node) != recovery.source && !is_fit(fleet, node);
    let mut members = pattern.placement.members;
    members.copy_from_slice(&holders[..pattern.placement.members.len()]);
    let mut placement = planner.place_anew(pattern, members, is_unfit);
    planner.expect(pattern, &placement);
    let mut intent = pattern.intent;
    // A node that has yet to hear of the commit must make no change which that may give up.
    if let Some(source) = recovery.source {
        intent.revision = intent.revision.min(fleet.health(old).of(source).map_or(0, |it| it.revision));
    }
    let standing = &mut placement.standing;
    standing.replaces.insert(old.id, old.placement.generation);
    (standing.state, standing.recovery, standing.is_import) =
        (RecordState::Pending, Some(recovery.into()), old.history.restore.is_some());
    Service { id: ServiceId(rand::random()), placement, intent, ..pattern.clone() }
}

/// What a suspended service waits for, and what an operator can do about it.
pub fn explain(mirror: &Mirror, service: &Service) -> String {
    let fleet = &mirror.fleet;
    // Machines that have gone past etcd's record would seem not to have saved it.
    if fleet.is_behind_on(service.id) || mirror.awaits_answers_on(service.id) {
        return "etcd shows a recovery, which may be over".to_owned();
    }
    let awaited = match service.placement.standing.recovery {
        Some(_) => recovery::finish(&service.record(), &fleet.acknowledgements).err().map(Awaited::Machines),
        None => match next_step(mirror, service, &[], |_| Progress::Forming) {
            Step::Wait(awaited) => Some(awaited),
            _ => None,
        },
    };
    match (awaited, successor_of(fleet, service)) {
        (Some(Awaited::Machines(machines)), _) => explain_wait_for(&machines),
        (Some(Awaited::Holders(nodes)), _) => explain_silence_of(fleet, service, &nodes),
        (Some(Awaited::AnyCopy), _) => {
            "recovery needs a usable copy: bring back a node that has one".to_owned()
        }
        (Some(Awaited::Successor), Some(new)) if lacks_machines(fleet, new) => {
            let needs = match new.placement.members {
                Members::Three(_) => "a second machine, and room on both disks",
                Members::Five(_) => "three machines, and room on their disks",
            };
            format!("recovery needs {needs}: bring back, add or undrain a node")
        }
        (None, Some(new)) if would_hold(fleet, service, new) => {
            "its restore waits for its standby to say that it has not taken it over".to_owned()
        }
        _ if service.history.restore.is_some() => "being restored from a backup".to_owned(),
        (Some(Awaited::Successor), Some(new)) => explain_copying(fleet, service, new),
        _ => "being recovered".to_owned(),
    }
}

fn explain_copying(fleet: &Fleet, old: &Service, new: &Service) -> String {
    let (source, moved) = (new.placement.members[0], fleet.moved_mib(new));
    let health = fleet.health(new);
    let copying = match health.forming_leader() {
        None if health.is_out_of_order(source) => format!(
            "recovery needs {source} to save its copy anew ({}): mend its disk, or take that copy with `understudy export --accept-loss`",
            health.troubles(&[source]).join("; ")
        ),
        None => format!(
            "recovery is copying from {source}, which first saves and loads its own copy ({moved} MiB moved)"
        ),
        Some(_) => {
            format!("recovery is copying from {source} ({}%, {moved} MiB moved)", fleet.copied_percent(new))
        }
    };
    match Vec::from_iter(lookout::unheard_holders(fleet, old).iter().map(NodeId::as_str))
        .join(" or ")
        .as_str()
    {
        "" => copying,
        unheard => format!(
            "{copying}, and has each gateway look for {:?} whether {unheard} still serves",
            lookout::SEARCH
        ),
    }
}

fn explain_silence_of(fleet: &Fleet, old: &Service, holders: &BTreeSet<NodeId>) -> String {
    let cause = |holder: &NodeId| {
        Some(format!(", and {holder} can't get a base file from {}", awaited_by(fleet, old, *holder)?))
    };
    format!(
        "recovery waits to hear what {} holds{}: to go on without a node, stop it",
        Vec::from_iter(holders.iter().map(NodeId::as_str)).join(", "),
        String::from_iter(holders.iter().filter_map(cause))
    )
}

fn explain_wait_for(machines: &BTreeSet<Machine>) -> String {
    let names = Vec::from_iter(machines.iter().map(Machine::to_string));
    format!(
        "recovery waits for {} to save its record: bring it back in touch or mend its disk, or if it is off for good, \
         `understudy forget {}`",
        names.join(" and "),
        names[0]
    )
}
