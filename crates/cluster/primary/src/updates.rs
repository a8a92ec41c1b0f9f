//! Bringing the program to what its operator intends: stop it, change its files and limits, start it again.
//!
//! The image records how far that has come, in the same epochs as the steps themselves. So a new primary
//! goes on where the last one was, whatever its own node has heard from the control plane.

use anyhow::Result;
use model::{Exit, FailedStop, Intent, ProgramState, ServiceId, ServiceSpec};
use operations::{Operation, OperationId, Outcome, Ticket};
use serde::{Deserialize, Serialize};
use state::{Moment, RecordSink};

use crate::grace::{Grace, OUTAGE};
use crate::health::Cause;
use crate::ledger::Ledger;
use crate::life::{FIRST_RESTART_DELAY, Life};
use crate::{Primary, Sandbox, commands, records};

/// What an operator wants, with all of its files on this node.
pub struct Revision<F> {
    pub intent: Intent,
    pub spec: ServiceSpec,
    pub setup: F,
}

/// The end of a program that an operator has asked for, and what is to follow it.
pub struct Stop<F> {
    pub(crate) saved: SavedStop,
    /// What was reported when it began.
    pub(crate) before: ProgramState,
    /// Of the revision that is to follow. A primary that has inherited the stop takes no step until it has this.
    pub(crate) setup: Option<F>,
    /// None once it has run out and the program has been killed.
    pub(crate) grace: Option<Grace>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct SavedStop {
    service: Option<ServiceId>,
    /// The revision for which the program was told to stop. A later one may have replaced it in `intent`.
    pub begun_by: u64,
    pub intent: Intent,
    pub spec: ServiceSpec,
    pub ended: Option<Exit>,
    #[serde(default)]
    has_rebased: bool,
    #[serde(default)]
    was_killed: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    failure: Option<String>,
}

impl SavedStop {
    fn new(service: Option<ServiceId>, intent: Intent, spec: ServiceSpec, ended: Option<Exit>) -> Self {
        let begun_by = intent.revision;
        Self { service, begun_by, intent, spec, ended, has_rebased: false, was_killed: false, failure: None }
    }

    pub fn killed_by(&self) -> Option<u64> {
        self.was_killed.then_some(self.begun_by)
    }

    pub fn failed_command(&self) -> Option<FailedStop> {
        Some(FailedStop { revision: self.begun_by, what: self.failure.clone()? })
    }

    /// It may have come with an import, or been left by a release that finishes a stop without knowing this record.
    pub fn is_owed(&self, service: ServiceId, done: u64) -> bool {
        self.service == Some(service) && self.intent.revision > done
    }
}

/// What the primary asks of the kernel on its own, at most once for each revision.
#[derive(Clone, Copy, Serialize)]
pub(crate) enum Step {
    Adopt,
    Terminate,
    Kill,
    Rebase,
    Widen,
    Reload,
}

impl<S: Sandbox> Primary<S> {
    /// Whether the spec in the image may not be committed.
    pub fn is_changing(&self) -> bool {
        matches!(self.life(), Life::Starting)
            || self.life().stop().is_some()
            || self.ledger.reload.is_some()
            || self.committed.revision != self.ledger.record.revision
    }

    /// The latest revision that it has been given, if it takes another now. One that comes during a relaunch is left to
    /// the next primary.
    pub(crate) fn takes_revisions_after(&self) -> Option<u64> {
        let pending = self.life().stop().filter(|stop| stop.setup.is_some());
        let latest = pending.map_or(self.ledger.record.revision, |stop| stop.saved.intent.revision);
        (!matches!(self.life(), Life::Starting) && self.ledger.reload.is_none()).then_some(latest)
    }

    /// Carries a revision out at once if the program can go on. Otherwise it begins a stop, or replaces what is to
    /// follow the one that is under way.
    pub(crate) fn intend(&mut self, now: Moment, revision: Revision<S::Setup>) -> Result<()> {
        let Revision { intent, spec, setup } = revision;
        debug_assert!(self.takes_revisions_after().is_some_and(|latest| intent.revision > latest));
        let ledger = &mut self.ledger;
        ledger.changed = true;
        // Once the old program has been told to end, any replica must be able to start the new one.
        let has_new_files = self.sandbox.has_program() && spec.program.files() != ledger.spec.program.files();
        if has_new_files {
            self.sandbox.require_files(&setup);
        }
        let must_end = intent.stopped || intent.run > ledger.record.run || !spec.same_program(&ledger.spec);
        if let Some(stop) = ledger.life.stop_mut() {
            (stop.saved.intent, stop.saved.spec, stop.setup) = (intent, spec, Some(setup));
            stop.grace.iter_mut().for_each(|grace| grace.shorten_to(intent.grace));
            if matches!(ledger.life, Life::Closing { .. }) && !intent.is_removal {
                ledger.life.move_stop(Life::Stopped);
            }
        } else if must_end {
            let ended = match &ledger.life {
                Life::Exited(exit) => Some(exit.clone()),
                Life::AwaitingRestart { .. } => {
                    Some(Exit { status: 0, reason: "was about to restart".into() })
                }
                _ => None,
            };
            let saved = SavedStop::new(ledger.record.service, intent, spec, ended);
            self.begin_stop(now, saved, Some(setup));
            // Even with no grace at all, the signal gets a turn to take effect.
            if let Life::Stopping(_) = self.life() {
                return Ok(());
            }
        } else if has_new_files {
            self.begin_reload(Revision { intent, spec, setup })?;
        } else {
            self.apply(Revision { intent, spec, setup });
        }
        self.advance_stop(now)
    }

    /// Also goes on with the stop of an earlier primary, whose grace then begins again.
    pub(crate) fn begin_stop(&mut self, now: Moment, saved: SavedStop, setup: Option<S::Setup>) {
        let (revision, grace) = (saved.begun_by, Some(Grace::new(now, saved.intent.grace)));
        let stop = Box::new(Stop { saved, before: self.life().state(), setup, grace });
        if stop.saved.ended.is_some() {
            self.ledger.life = Life::Stopped(stop);
        } else {
            self.ledger.life = Life::Stopping(stop);
            // That of the program which runs, and not of the one that is to follow it.
            self.take_step(revision, Step::Terminate, commands::termination(&self.ledger.spec));
        }
    }

    /// Takes the next steps of the stop that is under way, if any is due.
    pub(crate) fn advance_stop(&mut self, now: Moment) -> Result<()> {
        let Some(stop) = self.life().stop().filter(|stop| stop.setup.is_some()) else { return Ok(()) };
        let has_new_files = stop.saved.spec.program.files() != self.ledger.spec.program.files();
        let is_removal = stop.saved.intent.is_removal;
        match self.life() {
            Life::Stopping(_) => self.count_grace(now),
            Life::Rebasing { .. } => {}
            _ => {
                if is_removal && (self.awaits_readers(now) || !self.take_leave(now)) {
                    return Ok(());
                }
                if has_new_files && self.sandbox.has_program() {
                    self.rebase()?
                } else {
                    self.finish_stop(now)?
                }
            }
        }
        Ok(())
    }

    /// Whether this time is not to be taken from a grace.
    pub(crate) fn is_held(&self, now: Moment) -> bool {
        let is_slowed = self.is_paused || self.is_commit_overdue(now);
        // A removal keeps no files, so all that matters is whether output leaves, however late.
        let is_removal = self.life().stop().is_some_and(|stop| stop.saved.intent.is_removal);
        is_slowed && (!is_removal || self.committed_at + OUTAGE < now)
    }

    /// Widens the signal when half of the grace is over, and kills the program when all of it is.
    fn count_grace(&mut self, now: Moment) {
        let is_held = self.is_held(now);
        let Life::Stopping(stop) = &mut self.ledger.life else { return };
        let (revision, Some(grace)) = (stop.saved.begun_by, &mut stop.grace) else { return };
        if grace.count(now, is_held) {
            (stop.grace, stop.saved.was_killed, self.ledger.changed) = (None, true, true);
            self.take_step(revision, Step::Kill, Operation::KillAll);
            return;
        }
        grace.watch(!self.sandbox.is_asleep(), || self.sandbox.poll_run_time());
        if grace.has_just_passed_half() {
            self.take_step(revision, Step::Widen, Operation::WidenStop);
        }
    }

    /// Clients have what the program has left of its grace to take its last answers.
    fn awaits_readers(&mut self, now: Moment) -> bool {
        let is_held = self.is_held(now);
        let Life::Stopped(stop) = &mut self.ledger.life else { return false };
        self.sandbox.may_have_last_readers() && stop.grace.as_mut().is_some_and(|it| !it.count(now, is_held))
    }

    fn rebase(&mut self) -> Result<()> {
        let ledger = &self.ledger;
        let Life::Stopped(stop) = &ledger.life else { unreachable!("only a stopped program is rebased") };
        let (spec, revision) = (Box::new(stop.saved.spec.clone()), stop.saved.intent.revision);
        let setup = stop.setup.as_ref().expect("no step is taken without it");
        let listing = self.sandbox.prepare_rebase(&ledger.spec, &spec, setup)?;
        let ticket = self.take_step(revision, Step::Rebase, Operation::Rebase { listing });
        self.ledger.life.move_stop(|stop| Life::Rebasing { stop, ticket, spec });
        Ok(())
    }

    /// Makes a revision the present one. Its command takes effect at the program's next start.
    fn apply(&mut self, Revision { intent, spec, setup }: Revision<S::Setup>) {
        (self.ledger.record.revision, self.ledger.record.run) = (intent.revision, intent.run);
        self.ledger.refused_files = None;
        self.ledger.set_spec(spec);
        if self.sandbox.has_program() {
            self.sandbox.reconfigure(setup);
        } else {
            self.sandbox.require_files(&setup);
        }
    }

    fn finish_stop(&mut self, now: Moment) -> Result<()> {
        let Stop { saved, setup, .. } = *self.ledger.life.take_stop();
        let SavedStop { intent, spec, ended, has_rebased, was_killed, .. } = saved;
        let (exit, setup) = ended.zip(setup).expect("a stop is finished after the exit, and with its files");
        // Only a rebase has given the ledger the new spec already.
        let is_same = spec.same_program(&self.ledger.spec) && !has_rebased;
        self.apply(Revision { intent, spec, setup });
        let Self { ledger, sandbox, .. } = self;
        match (sandbox.has_program(), intent.stopped) {
            // It keeps the reason why it could not start.
            (false, true) => {}
            (false, false) => {
                ledger.remark(sandbox.records_mut(), "the program starts again");
                ledger.enter(Life::Starting);
            }
            (true, true) => {
                let reason =
                    if was_killed { "was stopped by SIGKILL, when its grace ran out" } else { "was stopped" };
                ledger.enter(Life::Exited(Exit { reason: reason.to_owned(), ..exit }));
            }
            (true, false) => {
                match sandbox.restart()? {
                    Ok(()) => {
                        let remark = if ledger.spec.program.is_staged {
                            "the service is staged"
                        } else {
                            "the program starts again"
                        };
                        ledger.remark(sandbox.records_mut(), remark);
                        ledger.restart_delay = FIRST_RESTART_DELAY;
                        ledger.note_start(now, 0, if is_same { Cause::Restart } else { Cause::NewProgram });
                    }
                    Err(cause) => ledger.could_not_start(sandbox.records_mut(), &cause),
                }
                self.is_warming_up = true;
            }
        }
        Ok(())
    }

    /// Every primary gives a step the same id, so the kernel takes it once, however often it is asked.
    pub(crate) fn take_step(&mut self, revision: u64, step: Step, operation: Operation) -> Ticket {
        let name =
            postcard::to_stdvec(&(self.ledger.record.service, revision, step)).expect("it is plain data");
        self.submit(OperationId(xxhash_rust::xxh3::xxh3_64(&name)), operation)
    }
}

impl<F> Ledger<F> {
    pub(crate) fn note_failed_stop_command(&mut self, records: &mut dyn RecordSink, what: &str) {
        let mut what = what.to_owned();
        records::shorten(&mut what);
        self.remark(records, &format!("the stop command {what}, so the stop signal follows"));
        self.life.stop_mut().into_iter().for_each(|stop| stop.saved.failure = Some(what.clone()));
    }

    /// If that answers the rebase, the files are the new ones from the epoch that is being cut on, or it was refused.
    pub(crate) fn note_answer(&mut self, records: &mut dyn RecordSink, answered: Ticket, outcome: Outcome) {
        let Life::Rebasing { stop, ticket, spec } = &mut self.life else { return };
        if *ticket != answered {
            return;
        }
        let cause = match outcome {
            Outcome::Kept(paths) => {
                stop.saved.has_rebased = true;
                let spec = std::mem::take(&mut **spec);
                self.life.move_stop(Life::Stopped);
                paths.iter().for_each(|path| self.remark(records, &format!("{path:?} is not updated")));
                return self.set_spec(spec);
            }
            refusal => refusal_in(refusal),
        };
        (self.record.revision, self.refused_files) = (stop.saved.intent.revision, None);
        self.fail(records, format!("{}: {cause}", Exit::NOT_UPDATED));
    }
}

pub(crate) fn refusal_in(outcome: Outcome) -> String {
    match outcome {
        Outcome::Refused(cause) => cause,
        Outcome::Objections(lines) => lines.join("; "),
        _ => "its sandbox gave no reason".to_owned(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_saved_stop_counts_only_for_its_own_service_and_until_its_revision_is_made() {
        let (own, intent) = (ServiceId(1), Intent { revision: 4, ..Intent::default() });
        let (service, spec) = (Some(own), ServiceSpec::default());
        let stop = SavedStop::new(service, intent, spec, None);
        assert!(stop.is_owed(own, 3) && !stop.is_owed(own, 4) && !stop.is_owed(ServiceId(2), 3));
    }
}
