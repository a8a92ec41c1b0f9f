//! Tells the daemon how the replica is, whenever that changes.

use std::collections::BTreeMap;
use std::time::Instant;

use anyhow::Result;
use hosting::channel::{Copying, Notice};
use hosting::trace::Event;
use model::{Counters, MemberReport, ReplicaRole, Report};
use replica::{Holding, MemberStatus, Role};
use wire::NodeId;

use super::{Part, Process, records};

const PROGRESS_STEP: u8 = 5;

#[derive(Default)]
pub(super) struct Reporting {
    last: Option<Report>,
    /// Why the sandbox last failed here.
    pub program_error: String,
    copying: Copying,
    /// On a primary: how far each copy has come.
    copied: BTreeMap<NodeId, u8>,
    /// On the receiver of a copy: what it last said.
    told_percent: u8,
    /// Follows the counter only at each ping, since a report is a write to etcd.
    pub differences: u64,
}

impl Reporting {
    pub fn note_copied(&mut self, node: NodeId, percent: u8) {
        self.copied.insert(node, percent);
    }

    /// Whom to tell what, if this replica's copy has come another step.
    pub fn progress_to_tell(&mut self, percent: u8) -> Option<(NodeId, u8)> {
        let percent = percent - percent % PROGRESS_STEP;
        let primary = self.last.as_ref()?.primary?;
        (std::mem::replace(&mut self.told_percent, percent) != percent).then_some((primary, percent))
    }

    fn member(&self, &MemberStatus { node, voter, current, copying }: &MemberStatus) -> MemberReport {
        let copied_percent = copying.then(|| self.copied.get(&node).copied().unwrap_or(0));
        MemberReport { node, voter, current, copied_percent }
    }
}

impl Process {
    pub(super) fn report(&mut self) -> Result<()> {
        let (status, reporting) = (self.replica.status(), &mut self.reporting);
        reporting.copied.retain(|node, _| status.members.iter().any(|it| it.node == *node && it.copying));
        if let Some(program) = self.part.program()
            && !matches!(status.holding, None | Some(Holding::CatchingUp))
        {
            program.budget.note_outage();
        }
        let throttled = self.sharing.standing.complaint().filter(|_| status.holding.is_none());

        // Others estimate: of the live replicas, all but the one that is being copied to.
        let copies =
            if status.role == Role::Primary { status.current_voters() } else { self.links.count_alive() };
        let copying = self.copies.review(copies as u8);
        let can_wait = status.role == Role::Learner && copies > 1;
        self.disk.install_gently(can_wait && self.sharing.should_write_gently(Instant::now()));
        if std::mem::replace(&mut reporting.copying, copying) != copying {
            self.daemon.send(&Notice::Copying(copying))?;
        }

        let report = Report {
            service: self.assignment.service,
            generation: status.generation,
            role: match status.role {
                Role::Waiting => ReplicaRole::Waiting,
                Role::Learner => ReplicaRole::Learner,
                Role::Backup => ReplicaRole::Backup,
                Role::Primary => ReplicaRole::Primary,
            },
            term: status.term,
            primary: status.primary,
            members: status.members.iter().map(|member| reporting.member(member)).collect(),
            program: match &self.part {
                Part::Primary(program, _) => program.committed.state.clone(),
                backup => records::program_state(backup.image()),
            },
            revision: match &self.part {
                Part::Primary(program, _) => program.committed.revision,
                backup => records::record(backup.image()).revision_for(self.assignment.service),
            },
            unsupported_calls: match &self.part {
                Part::Primary(program, _) => program.unsupported_calls(),
                _ => Vec::new(),
            },
            warming_up: matches!(&self.part, Part::Primary(program, _) if program.is_warming_up),
            handed_over: status.handed_over,
            disk_warnings: match &self.part {
                Part::Primary(program, _) => program.committed.disk.warnings,
                _ => 0,
            },
            differences: reporting.differences,
            holding: status.holding.map(|why| match why {
                Holding::ProgramFails(_) => format!("on {}, {why}: {}", self.name, reporting.program_error),
                _ => why.to_string(),
            }),
            disk_error: self.disk.trouble().map(|error| error.to_string()),
            throttled,
        };
        if reporting.last.as_ref() != Some(&report) {
            tracing::debug!(?report);
            self.trace.write(|| Event::Reported(report.clone()))?;
            let known_error = reporting.last.as_ref().and_then(|last| last.disk_error.as_ref());
            if let Some(error) = report.disk_error.as_ref().filter(|error| Some(*error) != known_error) {
                tracing::warn!("{error}: going on from memory, and trying again");
            }
            // A vote counts only from disk.
            let votes = |it: &Report| {
                matches!(it.role, ReplicaRole::Backup | ReplicaRole::Primary) && it.disk_error.is_none()
            };
            if votes(&report) && !reporting.last.as_ref().is_some_and(votes) {
                tracing::info!(term = %report.term, resumed = self.replica.is_resumed(), "has its vote");
                self.disk.repaired();
            }
            self.daemon.send(&Notice::Report(report.clone()))?;
            reporting.last = Some(report);
        }
        Ok(())
    }

    pub(super) fn count(&self) -> Counters {
        let image = self.part.image();
        // The kernel also counts what is allocated and not yet written.
        let (memory, allocated) = match &self.part {
            Part::Primary(program, _) => (program.memory_bytes(), program.committed.disk.bytes),
            _ => (image.touched_bytes(), 0),
        };
        Counters {
            age: self.clock.zero.elapsed(),
            memory_bytes: memory + image.file_overhead(),
            file_bytes: image.file_bytes().max(allocated),
            file_limit: self.assignment.spec.program.disk_limit(),
            uncommitted_bytes: self.replica.uncommitted_bytes(),
            lag: self.replica.lag(),
            rejected: self.links.rejected + self.gateways.rejected(),
            ..self.counters.clone()
        }
    }
}
