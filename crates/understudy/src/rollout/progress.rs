//! What earlier commands have found, and saving what this one finds.
//!
//! An update that no rollout has made has no verdict on record, and is judged by how its service looks.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use control::api::Judgement;
use control::fleet::{Fleet, Probation, Scope, Service, SpecDigest, Verdict};
use futures::{StreamExt, TryStreamExt, stream};
use model::Condition;

use super::trial::{Failure, Sighting, Trial};
use super::undo::explain_casualty;
use super::{CALLS_AT_ONCE, Rollout, SETTLED, Step, Taken};

impl Step<'_> {
    /// On the options that the service had when this was planned.
    pub(super) fn verdict(&self) -> Option<Verdict> {
        self.service.probation().map(|it| it.verdict)
    }

    fn is_unsettled(&self) -> bool {
        matches!(self.verdict(), Some(Verdict::Open | Verdict::Failed))
    }

    /// Whether the service has not passed its last trial, and still has those options or is put at risk again.
    pub(super) fn is_retrial(&self) -> bool {
        let not_passed = self.service.history.probation.as_ref().filter(|it| it.verdict != Verdict::Passed);
        let is_risky = self.starts_program() || self.changes_checks() || self.narrows() || self.reloads();
        let is_at_risk = not_passed.is_some_and(|it| is_risky || it.spec == SpecDigest::of(self.new));
        !self.service.is_idle() && (self.is_unsettled() || is_at_risk)
    }

    /// What a later command needs to judge this step, which is about to be taken. `service` is as it is now.
    pub(super) fn probation(&self, service: &Service, restarts: u32, was_unwell: bool) -> Probation {
        if let Some(begun) = service.probation().filter(|_| self.is_recorded()) {
            return Probation { verdict: Verdict::Open, ..begun.clone() };
        }
        Probation {
            spec: SpecDigest::of(self.new),
            verdict: Verdict::Open,
            was_server: !self.new.is_job,
            restarts,
            was_unwell,
            labels: service.labels.clone(),
        }
    }

    /// An undo to options that had not passed, as `spec`, brings their verdict back too.
    pub(super) fn probation_after_undo(&self, spec: SpecDigest, is_afresh: bool) -> Option<Probation> {
        let before = self.service.probation().filter(|_| self.is_unsettled())?;
        let restarts = if is_afresh { 0 } else { before.restarts };
        Some(Probation { spec, restarts, ..before.clone() })
    }

    /// A canary that has ended could show nothing, so the next service would take its place. One that
    /// turns out to be a job shows its status.
    pub(super) fn require_living(&self, fleet: &Fleet) -> Result<()> {
        let name = self.service.name;
        ensure!(
            !self.is_retrial()
                || self.starts_program()
                || self.is_recorded()
                || self.new.is_job && !self.old.is_job
                || fleet.may_be_running(self.service),
            "{name} has ended under an earlier update, and this one would not start it: \
             `understudy start {name}` to try it again, or `understudy stop {name}` to go on without it"
        );
        Ok(())
    }
}

impl<'a> Rollout<'a> {
    /// Fails while a service that has been updated already has failed. What is wrong with one is likely to be wrong
    /// with the next, so each repeat of a failed rollout would take down one more. If `are_wanted`, gives those that
    /// are still to be watched.
    pub(super) async fn earlier_trials(&self, are_wanted: bool) -> Result<Vec<Taken<'a>>> {
        let has_risks =
            self.steps.iter().any(|it| self.is_watched(it) && self.fleet.may_be_running(it.service));
        let matters = |it: &&Step| {
            !it.service.is_idle() && (it.is_unsettled() || has_risks && it.service.has_been_updated())
        };
        // A new label mends nothing, and no trial follows it.
        let unjudged = |it: &&Step| it.service.has_lost_its_verdict() && !self.is_watched(it);
        let updated = self.unchanged.iter().chain(self.steps.iter().filter(unjudged));
        let updated = Vec::from_iter(updated.filter(matters));
        if updated.is_empty() {
            return Ok(Vec::new());
        }
        let all = self.cluster.survey(Scope::All).await?.fleet;
        let looks = stream::iter(updated).map(|step| self.earlier_trial(&all, step, are_wanted));
        let looks: Vec<_> = looks.buffered(CALLS_AT_ONCE).try_collect().await?;
        Ok(looks.into_iter().flatten().collect())
    }

    async fn earlier_trial(
        &self,
        all: &Fleet,
        step: &'a Step<'a>,
        is_wanted: bool,
    ) -> Result<Option<Taken<'a>>> {
        let (service, revision) = (step.service, step.service.intent.revision);
        // Its nodes may only have lost etcd.
        let fleet = match all.health(service).is_serving() {
            true => all,
            false => &self.cluster.survey_patiently(service.name).await?,
        };
        let seen = Sighting::of(fleet, service, revision);
        let age =
            if is_wanted || seen.restarts() > 0 { self.age(fleet, service).await } else { Duration::MAX };
        let forgiven = match service.probation() {
            Some(probation) if step.is_unsettled() => probation.restarts,
            _ if age > SETTLED => seen.restarts(),
            _ => 0,
        };
        let (length, patience) = (self.pace.length(), self.pace.patience(step.new));
        let mut trial = Trial::new(step.new, length, patience, forgiven);
        trial.ignore_health(service.probation().is_some_and(|it| it.was_unwell));
        let on_record = (step.verdict() == Some(Verdict::Failed))
            .then(|| Failure::Unwell("did not stay healthy while it was watched".to_owned()));
        if let Some(failure) = trial.judge(&seen, Duration::ZERO).or(on_record) {
            bail!(explain_casualty(step, &failure));
        }
        let is_amiss = !matches!(seen.condition, Condition::Healthy | Condition::Unknown);
        if step.verdict() == Some(Verdict::Passed) && !is_amiss {
            trial.pass();
        }
        let is_watched =
            step.is_unsettled() || service.has_lost_its_verdict() || is_amiss || age < length + patience;
        let saved = step.is_unsettled().then_some(Verdict::Open);
        Ok(is_watched.then_some(Taken { step, revision, trial: Some(trial), failure: None, saved }))
    }

    /// Of its program. It is zero if no replica tells.
    async fn age(&self, fleet: &Fleet, service: &Service) -> Duration {
        self.cluster.details(fleet, service).await.map(|(_, details)| details.age()).unwrap_or_default()
    }

    /// One that can't be saved stays open, and the next command watches that service again.
    pub(super) async fn save_verdicts(&self, taken: &mut [Taken<'_>]) {
        let news = taken.iter_mut().filter_map(|it| {
            let verdict = match &it.failure {
                Some(Failure::Ended(_) | Failure::Finished(_) | Failure::Unwell(_)) => Verdict::Failed,
                None if it.trial.as_ref()?.has_passed() => Verdict::Passed,
                // One that was only slow may yet pass, with no further restart.
                _ => return None,
            };
            (std::mem::replace(it.saved.as_mut()?, verdict) != verdict).then_some((
                it.step.service,
                it.revision,
                verdict,
            ))
        });
        let save = async |(service, revision, verdict): (&Service, _, _)| {
            if let Err(error) =
                self.cluster.save_verdict(Judgement { service: service.id, revision, verdict }).await
            {
                tell!(
                    "the verdict on {} is not saved, so the next rollout watches it again: {error:#}",
                    service.name
                );
            }
        };
        stream::iter(news).for_each_concurrent(CALLS_AT_ONCE, save).await;
    }
}
