//! Bringing the program to what its operator intends: stop it, change its files and limits, start it again.
//!
//! The image records how far that has come, in the same epochs as the steps themselves. So a new primary
//! goes on where the last one was, whatever its own node has heard from the control plane.

use std::time::{Instant, SystemTime};

use anyhow::Result;
use image::Image;
use image::listing::unstow;
use model::{Assignment, Exit, Intent, ProgramState, ServiceId, ServiceSpec};
use operations::{FileUpdate, Listing, Operation, OperationId, Outcome};
use sandbox::Setup;
use serde::{Deserialize, Serialize};

use super::grace::{Grace, OUTAGE};
use super::health::Cause;
use super::operator::Requester;
use super::records;
use super::{FIRST_RESTART_DELAY, Ledger, Program, Run};

/// A revision whose files are all on this node.
pub(super) struct Update {
    intent: Intent,
    spec: ServiceSpec,
    setup: Setup,
}

/// The end of a program that an operator has asked for. It is saved with what is to follow it.
#[derive(Serialize, Deserialize)]
pub(super) struct Stopping {
    service: Option<ServiceId>,
    /// The revision for which the program was told to stop.
    begun_by: u64,
    intent: Intent,
    spec: ServiceSpec,
    #[serde(skip)]
    grace: Option<Grace>,
    pub ended: Option<Exit>,
    #[serde(default)]
    has_rebased: bool,
    #[serde(default)]
    was_killed: bool,
}

impl Stopping {
    fn new(service: Option<ServiceId>, intent: Intent, spec: ServiceSpec, ended: Option<Exit>) -> Self {
        let begun_by = intent.revision;
        Self { service, begun_by, intent, spec, grace: None, ended, has_rebased: false, was_killed: false }
    }

    pub fn killed_by(&self) -> Option<u64> {
        self.was_killed.then_some(self.begun_by)
    }

    /// It may have come with an import, or been left by a release that finishes a stop without knowing this record.
    fn is_owed(&self, service: ServiceId, done: u64) -> bool {
        self.service == Some(service) && self.intent.revision > done
    }
}

/// What the replica asks of the kernel on its own, at most once for each revision.
#[derive(Clone, Copy, Serialize)]
enum Step {
    Adopt,
    Terminate,
    Kill,
    Rebase,
    Widen,
}

impl Program {
    /// Whether `assignment` is news, for [`Program::intend`].
    pub fn is_behind(&self, assignment: &Assignment) -> bool {
        let pending = self.ledger.update.as_ref().map(|update| update.intent.revision);
        assignment.intent.revision > pending.unwrap_or(self.ledger.record.revision)
    }

    /// Whether the spec in the image may not be committed.
    pub fn is_changing(&self) -> bool {
        self.ledger.update.is_some()
            || self.ledger.stopping.is_some()
            || self.committed.revision != self.ledger.record.revision
    }

    /// What the program is being ended for, which an earlier primary may have heard and this node not.
    pub fn stop_under_way(&self) -> Option<(Intent, &ServiceSpec)> {
        self.ledger.stopping.as_ref().map(|stopping| (stopping.intent, &stopping.spec))
    }

    /// Goes on with the stop that the image is in the middle of. The grace begins again.
    pub(super) fn resume_stop(&mut self, now: Instant, assignment: &Assignment) {
        let saved: Option<Stopping> = records::stop(self.image());
        self.ledger.is_stop_saved = saved.is_some();
        let done = self.ledger.record.revision;
        if let Some(stopping) = saved.filter(|it| it.is_owed(assignment.service, done)) {
            self.pursue(now, stopping);
        } else if let Run::Sandbox(sandbox) = &mut self.run
            && !self.ledger.health.is_restarting()
        {
            // An older release may have finished one, and left the kernel's record of it.
            sandbox.forget_stop();
        }
    }

    /// Every blob that `setup` names must be on this node.
    pub fn intend(&mut self, assignment: &Assignment, setup: Setup) {
        // Once the old program has been told to end, any replica must be able to start the new one.
        if let Run::Sandbox(sandbox) = &mut self.run
            && assignment.spec.program.files() != self.ledger.spec.program.files()
        {
            setup.program.blobs_and_tree().for_each(|blob| sandbox.image_mut().need_blob(blob));
            self.ledger.changed = true;
        }
        if let Some(Stopping { intent, spec, grace, .. }) = &mut self.ledger.stopping {
            (*intent, *spec, self.ledger.changed) = (assignment.intent, assignment.spec.clone(), true);
            grace.iter_mut().for_each(|grace| grace.shorten_to(intent.grace));
        }
        self.farewell.take_if(|_| !assignment.intent.is_removal);
        self.ledger.update = Some(Update { intent: assignment.intent, spec: assignment.spec.clone(), setup });
    }

    /// Takes the next steps of an update, if there is one.
    pub fn advance_update(&mut self, now: Instant) -> Result<()> {
        let Some(update) = self.ledger.update.as_ref().filter(|_| !self.awaits_launch()) else {
            return Ok(());
        };
        let (intent, has_new_files) =
            (update.intent, update.spec.program.files() != self.ledger.spec.program.files());
        let must_end = intent.stopped
            || intent.run > self.ledger.record.run
            || self.ledger.stopping.is_some()
            || !update.spec.same_program(&self.ledger.spec);
        if self.ledger.requests.is_rebasing() || must_end && !self.end_program(now) {
            return Ok(());
        }
        if intent.is_removal && (self.awaits_readers(now) || !self.take_leave(now, intent.grace.is_zero())) {
            return Ok(());
        }
        if has_new_files && self.sandbox().is_some() {
            return self.rebase(intent);
        }
        self.finish_update(must_end)
    }

    /// A program that could never start has no sandbox to restart in. It is `Starting` again, so a promotion launches it.
    fn awaits_launch(&self) -> bool {
        matches!(self.run, Run::Stillborn(_)) && self.ledger.state == ProgramState::Starting
    }

    /// Whether that promotion is due here. It rolls back whatever is not committed.
    pub fn is_ready_for_launch(&self) -> bool {
        self.awaits_launch() && !self.ledger.changed && self.uncommitted.is_empty()
    }

    /// When [`Program::advance_update`] next has something to do.
    pub(super) fn update_deadline(&self) -> Option<Instant> {
        let (update, stopping) = (self.ledger.update.as_ref()?, self.ledger.stopping.as_ref()?);
        if let Some(farewell) = &self.farewell {
            return Some(farewell.next_look());
        }
        let may_await_readers = update.intent.is_removal && !self.ledger.requests.is_rebasing();
        stopping
            .grace
            .as_ref()
            .filter(|_| stopping.ended.is_none() || may_await_readers)
            .map(Grace::next_look)
    }

    /// Makes an image that was imported the service's own.
    pub(super) fn adopt(&mut self, assignment: &Assignment) {
        let record = &mut self.ledger.record;
        if record.service.replace(assignment.service).is_none_or(|own| own == assignment.service) {
            return;
        }
        (record.revision, record.run, self.ledger.changed) = (0, 0, true);
        let mut spec = assignment.spec.clone();
        // An update that has come during the import is still to be made, from the program that the image has.
        if assignment.intent.revision > 0 {
            spec.program.clone_from(&self.ledger.spec.program);
        }
        if let (Some(tree), Some(sandbox)) = (spec.program.tree, self.sandbox()) {
            sandbox.go_on_with_tree(tree);
        }
        let hostname = spec.program.identity.hostname.clone().unwrap_or_else(|| assignment.name.to_string());
        self.ledger.set_spec(spec);
        self.take_step(None, 0, Step::Adopt, Operation::Adopt { address: assignment.address, hostname });
    }

    /// Whether this time is not to be taken from a grace.
    pub(super) fn is_held(&self, now: Instant) -> bool {
        let is_slowed = self.is_paused || self.uncommitted.front().is_some_and(|it| it.cut_at + OUTAGE < now);
        // A removal keeps no files, so all that matters is whether output leaves, however late.
        let is_removal = self.ledger.update.as_ref().is_some_and(|it| it.intent.is_removal);
        is_slowed && (!is_removal || self.committed_at + OUTAGE < now)
    }

    /// Says whether the program has ended.
    fn end_program(&mut self, now: Instant) -> bool {
        let is_held = self.is_held(now);
        let ledger = &mut self.ledger;
        let Some(Update { intent, spec, .. }) = &ledger.update else { return false };
        match &mut ledger.stopping {
            Some(Stopping { ended: Some(_), .. }) => {}
            Some(Stopping { grace, begun_by, was_killed, .. }) => {
                let revision = *begun_by;
                let is_over = grace.take_if(|grace| grace.count(now, is_held)).is_some();
                if let (Some(grace), Run::Sandbox(sandbox)) = (grace.as_mut(), &mut self.run) {
                    grace.watch(!sandbox.is_asleep(), || sandbox.poll_run_time());
                }
                if is_over {
                    (*was_killed, ledger.changed) = (true, true);
                    self.take_step(None, revision, Step::Kill, Operation::KillAll);
                } else if grace.as_mut().is_some_and(Grace::has_just_passed_half) {
                    self.take_step(None, revision, Step::Widen, Operation::WidenStop);
                }
            }
            None => {
                let unstarted = |_| Exit { status: 0, reason: "was about to restart".into() };
                let ended = match &ledger.state {
                    ProgramState::Exited(exit) => Some(exit.clone()),
                    _ => ledger.restart_at.take().map(unstarted),
                };
                let stopping = Stopping::new(ledger.record.service, *intent, spec.clone(), ended);
                ledger.changed = true;
                self.pursue(now, stopping);
            }
        }
        self.ledger.stopping.as_ref().is_some_and(|stopping| stopping.ended.is_some())
    }

    /// Clients have what the program has left of its grace to take its last answers.
    fn awaits_readers(&mut self, now: Instant) -> bool {
        let is_held = self.is_held(now);
        let has_readers = self.sandbox().is_some_and(|sandbox| sandbox.may_have_last_readers());
        let grace = self.ledger.stopping.as_mut().and_then(|stopping| stopping.grace.as_mut());
        has_readers && self.farewell.is_none() && grace.is_some_and(|grace| !grace.count(now, is_held))
    }

    fn pursue(&mut self, now: Instant, mut stopping: Stopping) {
        stopping.grace = Some(Grace::new(now, stopping.intent.grace));
        if stopping.ended.is_none() {
            // That of the program which runs, and not of the one that is to follow it.
            let signal = self.ledger.spec.program.signal_to_stop();
            self.take_step(None, stopping.begun_by, Step::Terminate, Operation::Terminate(signal));
        }
        self.ledger.stopping = Some(stopping);
    }

    fn rebase(&mut self, intent: Intent) -> Result<()> {
        let (Run::Sandbox(sandbox), Some(update)) = (&mut self.run, &self.ledger.update) else {
            return Ok(());
        };
        let blobs = &update.setup.blobs;
        let mut old = Setup { program: unstow(&self.ledger.spec.program, blobs)?, ..update.setup.clone() };
        // The new files may need the new limit.
        old.program.memory = old.program.memory.max(update.spec.program.memory);
        let changes =
            sandbox::base::changes(&old.program, &update.setup.program, sandbox.first_files(), blobs)?;
        let mut files = FileUpdate { overrides: update.spec.overrides.clone(), ..changes };
        // The command asked that before the stop, and the program may have answered during its grace.
        files.overrides.disregards_logs &= !self.ledger.has_spoken || self.ledger.health.is_silent;
        let (hash, size) = blobs.ingest(&postcard::to_stdvec(&files)?[..], None)?;
        let needed = update.setup.program.blobs_and_tree().chain([hash]);
        needed.for_each(|blob| sandbox.image_mut().need_blob(blob));
        sandbox.expect_update(&files);
        // A rebase for an earlier revision may have ended with no restart after it.
        sandbox.reconfigure(old);
        let requester = Requester::Rebase(Box::new(update.spec.clone()));
        self.take_step(
            Some(requester),
            intent.revision,
            Step::Rebase,
            Operation::Rebase { listing: Listing { hash, size } },
        );
        Ok(())
    }

    fn finish_update(&mut self, has_ended: bool) -> Result<()> {
        let ledger = &mut self.ledger;
        let Some(Update { intent, spec, setup }) = ledger.update.take() else { return Ok(()) };
        let has_rebased = ledger.stopping.as_ref().is_some_and(|stopping| stopping.has_rebased);
        let was_killed = ledger.stopping.as_ref().is_some_and(|stopping| stopping.was_killed);
        let ended = ledger.stopping.take().and_then(|stopping| stopping.ended);
        (ledger.record.revision, ledger.record.run, ledger.changed) = (intent.revision, intent.run, true);
        let sandbox = match &mut self.run {
            Run::Sandbox(sandbox) => sandbox,
            Run::Stillborn(image) => {
                setup.program.blobs_and_tree().for_each(|blob| image.need_blob(blob));
                ledger.set_spec(spec);
                if has_ended && !intent.stopped {
                    ledger.remark(image, "the program starts again");
                    ledger.set(ProgramState::Starting);
                }
                return Ok(());
            }
        };
        sandbox.reconfigure(setup);
        // Only a rebase has given the ledger the new spec already.
        let is_same = spec.same_program(&ledger.spec) && !has_rebased;
        let cause = if is_same { Cause::Restart } else { Cause::NewProgram };
        ledger.set_spec(spec);
        match ended.filter(|_| has_ended) {
            Some(Exit { status, .. }) if intent.stopped => {
                let reason =
                    if was_killed { "was stopped by SIGKILL, when its grace ran out" } else { "was stopped" };
                ledger.set(ProgramState::Exited(Exit { status, reason: reason.to_owned() }));
            }
            Some(_) => {
                match sandbox.restart() {
                    Ok(()) => ledger.started_by_operator(sandbox.image_mut(), cause),
                    Err(sandbox::Error::Launch(cause)) => ledger.could_not_start(sandbox.image_mut(), &cause),
                    Err(error) => return Err(error.into()),
                }
                self.is_warming_up = true;
            }
            None => {}
        }
        Ok(())
    }

    fn take_step(&mut self, requester: Option<Requester>, revision: u64, step: Step, operation: Operation) {
        let name =
            postcard::to_stdvec(&(self.ledger.record.service, revision, step)).expect("it is plain data");
        self.submit(requester, OperationId(xxhash_rust::xxh3::xxh3_64(&name)), operation);
    }
}

impl Ledger {
    /// Whether the program that the image has is over, or an operator wants it to be.
    pub(super) fn is_to_end(&self, Assignment { service, intent, .. }: &Assignment) -> bool {
        let run = if self.record.is_of_another(*service) { 0 } else { self.record.run };
        let is_news = intent.revision > self.record.revision_for(*service);
        matches!(self.state, ProgramState::Exited(_)) || is_news && (intent.stopped || intent.run > run)
    }

    pub(super) fn set_spec(&mut self, spec: ServiceSpec) {
        self.health.configure(&spec);
        (self.spec, self.spec_changed, self.changed) = (spec, true, true);
    }

    pub(super) fn note_start(&mut self, cause: Cause) {
        self.health.note_start(&self.spec, cause, self.has_spoken);
        self.record.started = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        (self.started_at, self.changed) = (Instant::now(), true);
    }

    fn started_by_operator(&mut self, image: &mut Image, cause: Cause) {
        self.remark(image, "the program starts again");
        self.set(ProgramState::Running { restarts: 0 });
        self.restart_delay = FIRST_RESTART_DELAY;
        self.note_start(cause);
    }

    /// The files are those of `spec` from the epoch that is being cut on, unless that was refused.
    pub(super) fn rebased(&mut self, image: &mut Image, spec: ServiceSpec, outcome: Outcome) {
        if let Outcome::Kept(paths) = outcome {
            for path in paths {
                self.remark(image, &format!("{path:?} is not updated"));
            }
            self.stopping.iter_mut().for_each(|stopping| stopping.has_rebased = true);
            return self.set_spec(spec);
        }
        let Some(Update { intent, .. }) = self.update.take() else { return };
        (self.record.revision, self.stopping) = (intent.revision, None);
        let cause = match outcome {
            Outcome::Refused(cause) => cause,
            Outcome::Objections(lines) => lines.join("; "),
            _ => "its sandbox gave no reason".to_owned(),
        };
        self.fail(image, format!("{}: {cause}", Exit::NOT_UPDATED));
    }

    /// Gives an image that was imported the system files that [`Program::adopt`] will go on with.
    pub(super) fn change_tree(
        &mut self,
        setup: &mut Setup,
        Assignment { service, intent, spec, placement, .. }: &Assignment,
        image: &mut Image,
    ) -> Result<(), sandbox::Error> {
        let is_due = self.record.is_of_another(*service) && intent.revision == 0;
        let Some(tree) = spec.program.tree.filter(|_| is_due) else { return Ok(()) };
        for remark in sandbox::change_tree(setup, tree, placement.state_version, image)? {
            self.remark(image, &remark);
        }
        Ok(())
    }

    pub(super) fn save_stop(&mut self, image: &mut Image) {
        records::set_killed_by(image, self.killed_by);
        if std::mem::replace(&mut self.is_stop_saved, self.stopping.is_some()) || self.is_stop_saved {
            records::set_stop(image, self.stopping.as_ref());
        }
    }

    pub(super) fn save_spec(&mut self, image: &mut Image) {
        if std::mem::take(&mut self.spec_changed) {
            records::set_spec(image, &self.spec);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_saved_stop_counts_only_for_its_own_service_and_until_its_revision_is_made() {
        let (own, intent) = (ServiceId(1), Intent { revision: 4, ..Intent::default() });
        let (service, spec) = (Some(own), ServiceSpec::default());
        let stop = Stopping::new(service, intent, spec, None);
        assert!(stop.is_owed(own, 3) && !stop.is_owed(own, 4) && !stop.is_owed(ServiceId(2), 3));
    }
}
