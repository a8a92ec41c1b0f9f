//! Carries out what the replica asks for.

use std::time::Instant;

use anyhow::{Result, bail};
use bytes::Bytes;
use hosting::trace::{Event, packet_hash};
use replica::{Action, Input, Start, SyncId};
use sandbox::NotStarted;
use wire::traffic::{Outbound, OutboundBody};
use wire::{GatewayId, Term};

use super::program::Program;
use super::{Part, Process};

impl Process {
    pub(super) fn act(&mut self) -> Result<()> {
        // Storing and acknowledging a new epoch is on a client's path, and applying an old one is not.
        let mut unapplied = Vec::new();
        let mut now = Instant::now();
        loop {
            let action = self.replica.poll(self.clock.moment(now));
            if !action.as_ref().is_some_and(may_pass_unapplied) {
                self.apply(now, &mut unapplied)?;
            }
            let Some(action) = action else { return Ok(()) };
            let is_brief = is_brief(&action);
            match (action, &mut self.part) {
                (Action::Send { to, message }, _) => self.links.send_message(to, &message),
                (Action::ToGateway { to, message }, _) => self.send_to_gateway(to, message)?,
                (Action::Deliver(packet), Part::Primary(program, _)) => {
                    self.counters.packets_in += 1;
                    program.deliver(now, &packet);
                }

                (Action::Apply { index, epoch }, Part::Backup(_)) => unapplied.push((index, epoch)),
                (Action::Settle(index), Part::Primary(program, _)) => {
                    program.settle(now, index, &mut self.counters)
                }
                (Action::Promote { term, start }, _) => self.promote(term, start)?,
                (Action::Demote, _) => self.demote(),
                (Action::Copy { source, whole }, _) => {
                    self.counters.copies += 1;
                    self.begin_import(source, whole);
                }
                (Action::AbortCopy, _) => self.abandon_import(),

                (Action::Append(entry), _) => self.disk.append(entry)?,
                (Action::SetMeta(meta), _) => self.disk.set_meta(&meta),
                (Action::SetMarker(marker), _) => self.disk.marker.set(marker),
                (Action::Install { mark, basis }, part) => self.disk.install(mark, basis, part.image()),
                (Action::Sync(id), _) => self.sync(now, id)?,
                // The daemon removes it when etcd says so. Until then it may be wanted again, and goes on as it is.
                (Action::Retire, _) => tracing::debug!("dismissed"),

                (Action::Deliver(_) | Action::Apply { .. } | Action::Settle(_), _) => {
                    bail!("the replica is mistaken about whether it is the primary")
                }
            }
            if !is_brief {
                now = Instant::now();
            }
        }
    }

    fn sync(&mut self, now: Instant, id: SyncId) -> Result<()> {
        // An epoch's way through a backup is the longer one, so it starts first.
        self.links.flush(now);
        self.disk.sync(id, self.replica.is_idle_while_syncing());
        self.hear_disk(Instant::now())
    }

    fn apply(&mut self, now: Instant, epochs: &mut Vec<(u64, Bytes)>) -> Result<()> {
        if let (Part::Backup(image), false) = (&mut self.part, epochs.is_empty()) {
            self.links.flush(now);
            self.sharing.note_work(now);
            epochs.drain(..).try_for_each(|(index, epoch)| image.apply(index, &epoch))?;
            self.report_differences();
        }
        Ok(())
    }

    fn send_to_gateway(&mut self, to: GatewayId, message: Outbound) -> Result<()> {
        if let OutboundBody::Packet { packet, .. } = &message.body {
            self.counters.packets_out += 1;
            self.trace.write(|| Event::Released { term: message.term, packet: packet_hash(packet) })?;
        }
        self.gateways.send(to, &message);
        Ok(())
    }

    fn promote(&mut self, term: Term, start: Start) -> Result<()> {
        // The gateways and peers can start on the new term while the program is restored.
        self.flush();
        let setup = match self.setup_for(self.part.image()) {
            Ok(setup) => setup,
            Err(error) => return self.give_up_program(&error),
        };
        let Part::Backup(image) = std::mem::replace(&mut self.part, Part::Changing) else {
            bail!("a primary was promoted");
        };
        self.sharing.start_afresh()?;
        let began = Instant::now();
        let mut program = match Program::promote(began, setup, &self.assignment, *image, start) {
            Ok(program) => program,
            Err(NotStarted { error, mut image }) => {
                image.roll_back();
                self.part = Part::Backup(image);
                return self.give_up_program(&error.into());
            }
        };
        if let Some(sandbox) = program.sandbox() {
            sandbox.prepare_large_files(self.large_files.preparer());
        }
        program.upgrade_state(self.assignment.placement.state_version);
        let handed_over = self.replica.status().handed_over;
        self.counters.handovers += u64::from(handed_over);
        self.counters.failovers += u64::from(!handed_over && start != Start::Fresh);
        tracing::info!(%term, ?start, handed_over, took = ?began.elapsed(), "promoted");
        self.part = Part::Primary(Box::new(program), term);
        Ok(())
    }

    /// A failed sandbox has committed nothing of its failure, and this copy of the image is as good as any.
    pub(super) fn outlive_sandbox(&mut self, error: anyhow::Error) -> Result<()> {
        if !error.is::<sandbox::Error>() || !matches!(self.part, Part::Primary(..)) {
            return Err(error);
        }
        self.give_up_program(&error)?;
        self.act()
    }

    fn give_up_program(&mut self, error: &anyhow::Error) -> Result<()> {
        let error = format!("{error:#}");
        tracing::warn!("stepping down: {error}");
        self.trace.write(|| Event::Failed { error: error.clone() })?;
        self.reporting.program_error = error;
        self.tell(Input::ProgramFailed);
        Ok(())
    }

    fn demote(&mut self) {
        // A successor need not wait for the program to be ended.
        self.flush();
        self.part = match std::mem::replace(&mut self.part, Part::Changing) {
            Part::Primary(program, term) => {
                tracing::info!(%term, "demoted");
                Part::Backup(Box::new(program.demote()))
            }
            backup => backup,
        };
    }
}

/// Whether the clock need not be read again after an action. On a primary each reading is a system call.
fn is_brief(action: &Action) -> bool {
    use Action::*;
    matches!(
        action,
        Deliver(_) | SetMarker(_) | Send { .. } | ToGateway { .. } | Append(_) | Apply { .. } | Settle(_)
    )
}

/// Whether an action neither reads the image nor changes whose it is.
fn may_pass_unapplied(action: &Action) -> bool {
    matches!(
        action,
        Action::Apply { .. }
            | Action::Send { .. }
            | Action::Append(_)
            | Action::Sync(_)
            | Action::SetMarker(_)
    )
}
