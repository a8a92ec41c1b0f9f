//! The controller's part in founding: it judges how far each pending service has come, and takes the step that
//! [`records::founding`] gives.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use model::{FirstFiles, RecordState, ReplicaRole};
use records::founding::{self, Command, Progress, Step};
use wire::{NodeId, ServiceId, ServiceName};

use super::changes::Changes;
use super::mirror::Mirror;
use crate::fleet::{Fleet, Placement, Service};
use crate::placement::{Planner, stragglers};
use crate::sites::{Ledger, Takeover};

/// For replicas that all run to form their group.
const TIME_TO_FORM: Duration = Duration::from_secs(10);
/// The same, while one has yet to start, or to load an image.
const TIME_TO_START: Duration = Duration::from_secs(45);
/// For the last members to copy their system files, once most have theirs.
const TIME_TO_FOLLOW: Duration = Duration::from_secs(20);
/// The same for the program's files, beyond the time that starting over would cost: as long again as it has taken so far.
const TIME_TO_FETCH: Duration = Duration::from_secs(3);

/// Since when each pending service has got no further. Each new id gets twice the time, so slow machines do get done.
#[derive(Default)]
pub struct Attempts(BTreeMap<ServiceName, Attempt>);

struct Attempt {
    id: ServiceId,
    earlier: u32,
    began: Instant,
    idle_since: Instant,
    moved_mib: u64,
    /// Those of this and earlier attempts that formed no group. An idle old replica may not know that its disk fails.
    failed_founders: Vec<NodeId>,
    have_all_started: bool,
    has_stragglers_since: Option<Instant>,
}

impl Attempt {
    fn is_overdue(&self) -> bool {
        self.has_had(if self.have_all_started { TIME_TO_FORM } else { TIME_TO_START }, self.idle_since)
    }

    fn has_had(&self, time: Duration, since: Instant) -> bool {
        since.elapsed() >= time * (1 << self.earlier.min(8))
    }
}

impl Attempts {
    pub fn observe(&mut self, fleet: &Fleet) {
        let (mut before, now) = (std::mem::take(&mut self.0), Instant::now());
        for service in fleet.services.values().filter(|it| it.is_pending()) {
            let health = fleet.health(service);
            let has_started =
                |node| health.of(node).is_some_and(|it| it.generation > 0 || it.holding.is_some());
            let have_all_started =
                fit_members(fleet, service).all(has_started) && !fleet.awaits_upload(service);
            let last = before.get(&service.name).filter(|it| it.id == service.id);
            let has_stragglers_since = (!stragglers(service, &health).is_empty())
                .then(|| last.and_then(|it| it.has_stragglers_since).unwrap_or(now));
            let began = last.map_or(now, |it| it.began);
            let moved_mib = fleet.moved_mib(service).max(last.map_or(0, |it| it.moved_mib));
            let mut failed_founders =
                before.get(&service.name).map_or(Vec::new(), |it| it.failed_founders.clone());
            let fresh = |earlier| Attempt {
                id: service.id,
                earlier,
                began,
                idle_since: now,
                moved_mib,
                failed_founders: Vec::new(),
                have_all_started,
                has_stragglers_since,
            };
            let attempt = match before.remove(&service.name) {
                Some(last) if last.id != service.id => fresh(last.earlier + 1),
                Some(last)
                    if is_busy(fleet, service)
                        || moved_mib > last.moved_mib
                        || have_all_started && !last.have_all_started =>
                {
                    fresh(last.earlier)
                }
                last => last.unwrap_or(fresh(0)),
            };
            if attempt.is_overdue() && health.forming_leader().is_none() {
                failed_founders.push(service.placement.members[0]);
                failed_founders.dedup();
            }
            self.0.insert(service.name, Attempt { has_stragglers_since, failed_founders, ..attempt });
        }
        let suspended = fleet.services.values().filter(|it| it.state() == RecordState::Suspended);
        self.0.extend(suspended.filter_map(|it| before.remove_entry(&it.name)));
    }

    pub fn failed_founders(&self, service: &Service) -> &[NodeId] {
        self.0.get(&service.name).map_or(&[], |attempt| &attempt.failed_founders)
    }

    fn is_overdue(&self, service: &Service) -> bool {
        self.0.get(&service.name).is_some_and(Attempt::is_overdue)
    }

    /// A place without the members whose files it has awaited for too long, if there is one.
    fn place_without_stragglers(
        &self,
        fleet: &Fleet,
        planner: &Planner,
        service: &Service,
    ) -> Option<Placement> {
        let attempt = self.0.get(&service.name)?;
        let since = attempt.has_stragglers_since?;
        let time = match fleet.health(service).system_files_percent() {
            Some(_) => TIME_TO_FOLLOW,
            None => TIME_TO_FETCH + (since - attempt.began),
        };
        let is_due = attempt.has_had(time, since);
        is_due.then(|| planner.place_without_stragglers(service))?
    }

    pub fn progress(&self, fleet: &Fleet, planner: &Planner, service: &Service) -> Progress {
        let (health, members) = (fleet.health(service), service.placement.members);
        let (copies, is_overdue) = (copies(fleet, service).len(), self.is_overdue(service));
        let can_save = |node: &NodeId| !health.is_out_of_order(*node);
        // A recovery must do with the machines that are left, and an import with the disks that work.
        let are_enough = members.is_majority(copies)
            && match service.predecessor() {
                Some(_) => copies >= fit_members(fleet, service).filter(can_save).count() || is_overdue,
                None if service.placement.standing.is_import => {
                    copies >= members.into_iter().filter(can_save).count()
                }
                None => copies == members.len(),
            };
        if are_enough && (service.predecessor().is_some() || health.system_files_percent().is_none()) {
            Progress::HasCopies
        } else if is_overdue
            || planner.place_anew(service, members, |it| !is_fit(fleet, it)).members != members
        {
            Progress::Stuck
        } else if fleet.awaits_upload(service) {
            Progress::AwaitsUpload
        } else {
            Progress::Forming
        }
    }

    /// Without the members that have not joined. If none has, the first is taken to be at fault.
    fn place_anew(&self, fleet: &Fleet, planner: &Planner, service: &Service) -> Placement {
        let (mut members, copies) = (service.placement.members, copies(fleet, service));
        let mut suspects = Vec::new();
        if self.is_overdue(service) {
            suspects.extend(members.into_iter().filter(|node| !copies.contains(node)));
            if copies.is_empty() {
                suspects.truncate(1);
                members.rotate_left(1);
            }
        }
        planner.place_anew(service, members, |node| !is_fit(fleet, node) || suspects.contains(&node))
    }
}

pub fn advance(
    mirror: &Mirror,
    service: &Service,
    attempts: &Attempts,
    planner: &mut Planner,
    changes: &mut Changes,
) {
    let fleet = &mirror.fleet;
    let (progress, command) =
        (attempts.progress(fleet, planner, service), mirror.commands.state_of(service.history.command));
    // Without its command it could not start over, and does better to wait.
    let may_move = (progress, command) == (Progress::Forming, Command::Running);
    let quicker = may_move.then(|| attempts.place_without_stragglers(fleet, planner, service)).flatten();
    let step = founding::next(if quicker.is_some() { Progress::Stuck } else { progress }, command);
    match step {
        Step::Wait => return,
        Step::GoLive => {
            let live = service.with_record(service.record().next(RecordState::Live));
            match service.history.takeover {
                Some(Takeover { site, latest, .. }) => {
                    let ledger = Ledger { used: Some(latest), ..mirror.ledger(site, service.name) };
                    changes.put_taken_over(fleet, &live, site, ledger);
                }
                None => changes.put_service(fleet, &live),
            }
        }
        Step::Discard => changes.remove_service(fleet, service),
        Step::StartOver => {
            let placement = quicker.unwrap_or_else(|| attempts.place_anew(fleet, planner, service));
            planner.expect(service, &placement);
            changes.replace_service(
                fleet,
                service,
                &Service { id: ServiceId(rand::random()), placement, ..service.clone() },
            );
        }
    }
    tracing::info!(service = %service.name, ?step, "founding");
}

/// Whether a new replica could start there.
pub fn is_fit(fleet: &Fleet, node: NodeId) -> bool {
    fleet.is_alive(node)
        && fleet.nodes.get(&node).is_some_and(|it| !it.disk_hangs && !it.disk_is_full && !it.is_stopping)
}

pub fn lacks_machines(fleet: &Fleet, service: &Service) -> bool {
    !service.placement.members.are_most(|node| is_fit(fleet, node))
}

fn fit_members(fleet: &Fleet, service: &Service) -> impl Iterator<Item = NodeId> {
    service.placement.members.into_iter().filter(|node| is_fit(fleet, *node))
}

/// The members that have a vote and all of the log, by their own word and their leader's, and could launch the program.
fn copies(fleet: &Fleet, service: &Service) -> Vec<NodeId> {
    let health = fleet.health(service);
    // One member can keep the first entry from being committed, until the service is live and a gateway witnesses it.
    let is_settled = |it: &&model::Report| it.could_serve || it.members.iter().any(|seat| !seat.current);
    let seats = health.forming_leader().filter(|it| !it.changing).filter(is_settled);
    let seats = seats.into_iter().flat_map(|it| &it.members);
    let is_sound = |node: &NodeId| {
        seats.clone().any(|seat| seat.node == *node && seat.voter && seat.current)
            && health.of(*node).is_some_and(|it| {
                it.role == ReplicaRole::Backup && it.disk_error.is_none() && it.first_files.is_none()
            })
    };
    service.placement.members.into_iter().filter(is_sound).collect()
}

/// Whether it waits for something that a new id would only have to wait for again.
fn is_busy(fleet: &Fleet, service: &Service) -> bool {
    let health = fleet.health(service);
    let mut seats = health.forming_leader().into_iter().flat_map(|it| &it.members);
    fleet.awaits_upload(service)
        || health.system_files_percent().is_some()
        || fit_members(fleet, service)
            .any(|node| health.of(node).is_some_and(|it| it.first_files == Some(FirstFiles::Coming)))
        || seats.any(|seat| {
            seat.copied_percent.is_some() && is_fit(fleet, seat.node) && !health.has_disk_error(seat.node)
        })
        || service.predecessor().is_some() && lacks_machines(fleet, service)
}
