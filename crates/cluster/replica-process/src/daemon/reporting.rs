//! Tells the daemon how the replica is, whenever that changes.

use std::os::fd::{AsFd, OwnedFd};
use std::time::Duration;

use anyhow::Result;
use budget::Standing;
use detector::Waiting;
use detector::settings::moves::{BULKY, NOTICEABLE};
use hosting::board::Board;
use hosting::channel::{Copying, Notice};
use hosting::trace::{Event, Trace};
use model::{Cause, Counters, MemberReport, RecordState, ReplicaRole, Report, Stopped};
use primary::{Felt, records};
use replica::{Holding, MemberStatus, Replica, Role, Status};
use wire::NodeId;

use super::Daemon;
use super::copy_progress::CopyProgress;
use crate::disk::Disk;
use crate::service::{Founding, Service};
use crate::timed_replica::TimedReplica;

#[derive(Default)]
pub(super) struct Reported {
    pub last: Option<Report>,
    copying: Copying,
    board: Option<Board>,
    has_waiting_clients: bool,
    /// The time in which the last post has said that another would follow.
    promised: Option<Duration>,
    copied: CopyProgress,
    /// Follows the counter only at each ping, since a report is a write to etcd.
    differences: u64,
    dropped_witnesses: Vec<wire::GatewayId>,
}

impl Reported {
    fn member(&self, &MemberStatus { node, voter, current, .. }: &MemberStatus) -> MemberReport {
        let copied_percent = self.copied.percent(node);
        MemberReport { node, voter, current, copied_percent }
    }
}

impl Daemon {
    pub fn note_copied(&mut self, node: NodeId, percent: u8) {
        self.reported.copied.note(node, percent);
    }

    /// The primary, as last reported.
    pub fn primary(&self) -> Option<NodeId> {
        self.reported.last.as_ref()?.primary
    }

    pub fn report_copying(&mut self, copying: Copying) -> Result<()> {
        if std::mem::replace(&mut self.reported.copying, copying) != copying {
            self.send(&Notice::Copying(copying))?;
        }
        Ok(())
    }

    pub fn take_board(&mut self, file: OwnedFd) -> Result<()> {
        self.reported.board = Some(shortage::outlast(|| Board::open(file.as_fd()))?);
        Ok(())
    }

    /// The daemon decides whether another machine would do better. None would for a service that is at its own limit.
    pub fn report_waits(
        &mut self,
        felt: &Felt,
        replica: &Replica,
        standing: Standing,
        is_at_own_limit: bool,
    ) -> Result<()> {
        let reported = &mut self.reported;
        // What came meanwhile may have yet to be read, and so to be timed.
        let overdue = reported.promised.map_or(Duration::ZERO, |within| felt.span.saturating_sub(within));
        let wait = felt.wait.saturating_sub(felt.causes[Cause::Disk]).max(overdue);
        let may_move = !is_at_own_limit && felt.causes[Cause::OwnLimit].is_zero();
        let do_wait = wait >= NOTICEABLE && may_move;
        let next_within = felt.next_within.filter(|_| may_move);
        let waiting = (do_wait || next_within.is_some()).then(|| Waiting {
            wait,
            used: felt.used as f32,
            used_by_all: None,
            starved: felt.starved as f32,
            is_for_network: 2 * (felt.causes[Cause::Link] + felt.causes[Cause::Backups]) >= wait,
            is_bulky: standing.is_heavy || replica.uncommitted_bytes() >= BULKY,
            heirs: replica.successors(),
            next_within,
            is_silent: false,
        });
        reported.promised = next_within;
        reported.board.iter_mut().for_each(|board| board.post(waiting.as_ref()));
        if std::mem::replace(&mut reported.has_waiting_clients, do_wait) || do_wait {
            self.send(&Notice::Waiting(do_wait))?;
        }
        Ok(())
    }

    pub fn report(
        &mut self,
        (replica, status): (&Replica, &Status),
        service: &Service,
        disk: &Disk,
        standing: Standing,
        trace: &mut Trace,
    ) -> Result<()> {
        let (reported, primary, sandbox) = (&mut self.reported, service.primary(), service.sandbox());
        reported.copied.follow(&status.members);
        if reported.dropped_witnesses != status.dropped_witnesses {
            for gateway in
                status.dropped_witnesses.iter().filter(|it| !reported.dropped_witnesses.contains(it))
            {
                tracing::info!(
                    "does without {gateway} as a witness, since it is silent while a copy is missing"
                );
            }
            reported.dropped_witnesses.clone_from(&status.dropped_witnesses);
        }
        let is_suspended = service.assignment.placement.standing.state == RecordState::Suspended;
        let report = Report {
            service: service.assignment.service,
            generation: status.generation,
            role: match status.role {
                Role::Waiting => ReplicaRole::Waiting,
                Role::Learner => ReplicaRole::Learner,
                Role::Backup => ReplicaRole::Backup,
                Role::Primary => ReplicaRole::Primary,
            },
            term: status.term,
            primary: status.primary,
            members: status.members.iter().map(|member| reported.member(member)).collect(),
            program: match primary {
                Some(primary) => primary.committed().state.clone(),
                None => records::program_state(service.image()),
            },
            revision: match primary {
                Some(primary) => primary.committed().revision,
                None => records::record(service.image())
                    .revision_for(records::identity(service.image(), service.assignment.service)),
            },
            killed_by: primary
                .map_or_else(|| records::killed_by(service.image()), |it| it.committed().killed_by),
            failed_stop: primary.map_or_else(
                || records::failed_stop(service.image()),
                |it| it.committed().failed_stop.clone(),
            ),
            refused_files: primary.map_or_else(
                || records::refused_files(service.image()),
                |it| it.committed().refused_files.clone(),
            ),
            owes_restart: service.owes_restart(),
            unsupported_calls: sandbox.map_or_else(Vec::new, |it| it.unsupported_calls()),
            unmet: sandbox.map(|it| it.unmet().clone()).unwrap_or_default(),
            system_files_percent: None,
            foreign_files: primary.map_or_else(Vec::new, |it| it.foreign_files()),
            stopped_process: sandbox.and_then(|it| it.quarantined()),
            warming_up: primary.is_some_and(|it| it.is_warming_up()),
            condition: primary.map(|it| it.condition()).unwrap_or_default(),
            is_excused: primary.is_some_and(|it| it.is_excused()),
            handed_over: status.handed_over,
            flight: None,
            disk_warnings: primary.map_or(0, |it| it.committed().disk.warnings),
            differences: reported.differences,
            holding: status.holding.as_ref().map(|why| match why {
                Holding::ProgramFails(_) => format!("on {}, {why}: {}", service.node, service.program_error),
                Holding::Suspended if service.standby_hold().is_some() => "it has a majority".to_owned(),
                Holding::Forked => format!("on {}, {why}", service.node),
                _ if status.awaited_witnesses.is_empty() => why.to_string(),
                _ => {
                    let gateways = Vec::from_iter(status.awaited_witnesses.iter().map(|it| it.as_str()));
                    format!("{why} (gateways awaited as witnesses: {})", gateways.join(", "))
                }
            }),
            awaits_gateway: primary.is_some_and(|it| it.awaits_gateway()),
            awaits_upload: service.founding == Founding::AwaitsUpload,
            first_files: service.first_fetch.state(),
            could_serve: status.holding == Some(Holding::Suspended),
            stopped: (is_suspended && status.is_quiet).then(|| Stopped { copy: service.surviving(replica) }),
            standby_hold: service.standby_hold().map(|hold| match hold {
                model::StandbyHold::Taken if status.is_quiet => model::StandbyHold::Fenced,
                hold => hold,
            }),
            forked: status.holding == Some(Holding::Forked),
            changing: status.is_changing,
            has_left: status.has_left,
            disk_error: disk.trouble(),
            obstacle: sandbox::Sandbox::obstacle_to(service.image()).map(|it| it.to_string()),
            lacks_memory: false,
            keeps_ending: false,
            is_empty: service.image().index() == 0 && replica.unsettled_epochs().next().is_none(),
            throttled: standing.complaint(),
            presses_machine: standing.presses_machine(),
        };
        if reported.last.as_ref() != Some(&report) {
            tracing::debug!(?report);
            trace.write(|| Event::Reported(report.clone().into()))?;
            let known_error = reported.last.as_ref().and_then(|last| last.disk_error.as_ref());
            if let Some(error) = report.disk_error.as_ref().filter(|error| Some(*error) != known_error) {
                tracing::warn!("{error}: going on from memory, and trying again");
            }
            // A vote counts only from disk.
            let votes = |it: &Report| {
                matches!(it.role, ReplicaRole::Backup | ReplicaRole::Primary) && it.disk_error.is_none()
            };
            if votes(&report) && !reported.last.as_ref().is_some_and(votes) {
                tracing::info!(term = %report.term, resumed = replica.is_resumed(), "has its vote");
                disk.repaired();
            }
            self.channel.send(&Notice::Report(report.clone()))?;
            reported.last = Some(report);
        }
        Ok(())
    }

    /// Answers a ping.
    pub fn pong(
        &mut self,
        counted: &Counters,
        rejected: u64,
        replica: &TimedReplica,
        service: &Service,
    ) -> Result<()> {
        let Some(image) = service.loaded_image() else {
            return self
                .send(&Notice::Pong(Counters { age: replica.clock.zero.elapsed(), ..counted.clone() }));
        };
        // The kernel also counts what is allocated and not yet written.
        let (memory, allocated) = match service.primary() {
            Some(primary) => (primary.sandbox().memory_bytes(), primary.committed().disk.bytes),
            None => (image.touched_bytes(), 0),
        };
        let copies = service.sandbox().map(|it| it.copies()).unwrap_or_default();
        let counters = Counters {
            age: replica.clock.zero.elapsed(),
            memory_bytes: memory + image.file_overhead(),
            memory_limit: service.assignment.spec.program.memory,
            duplicate_bytes: copies.all,
            needed_duplicate_bytes: copies.needed,
            connections: service.sandbox().map_or(0, |it| it.open_connections()),
            file_bytes: image.file_bytes().max(allocated),
            file_limit: service.assignment.spec.program.disk_limit(),
            uncommitted_bytes: replica.uncommitted_bytes(),
            lag: replica.lag(),
            rejected,
            waits: counted.waits.clone().filter(|_| service.primary().is_some()),
            ..counted.clone()
        };
        self.reported.differences = counters.differences;
        tracing::trace!(?counters);
        self.send(&Notice::Pong(counters))
    }
}
