//! Updating many services so that a bad change reaches few: canaries first, then growing batches, each of which must
//! stay healthy for a while.
//!
//! Each service's record has the verdict on its update, so one that is run again goes on from there: see `progress`.

mod progress;
mod trial;
mod undo;

use std::cell::Cell;
use std::fmt;
use std::num::NonZeroUsize;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use control::api::{Change, Course};
use control::client::{Cluster, FailedStart, StopTroubles};
use control::fleet::{Fleet, Scope, Service, SpecDigest, Verdict};
use futures::{StreamExt, TryStreamExt, stream};
use humantime::format_duration;
use image::BlobStore;
use model::{Condition, OnUnhealthy, ServiceSpec};

use self::trial::{Failure, Sighting, Trial};
use crate::lifecycle::{Grace, parse_duration};
use crate::operator::progress_bar;
use crate::overrides::require_pending_keeps;
use crate::reloads;
use crate::update::{check_options, lacks_its_files, make_update};

pub const CALLS_AT_ONCE: usize = 16;
const HEALTHY_FOR: Duration = Duration::from_secs(10);
const BETWEEN_LOOKS: Duration = Duration::from_millis(250);
/// A program that was restarted, and has run for this long since, is not failing over and over.
const SETTLED: Duration = Duration::from_secs(60);

#[derive(clap::Args, Clone, Copy, Default)]
#[command(next_help_heading = "Rollout")]
pub struct Pace {
    /// How many services to update first. Each later batch is twice the last [default: 1]
    #[arg(long, value_name = "N")]
    canary: Option<usize>,
    /// How long each batch must stay healthy before the next begins [default: 10s]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    pub healthy_for: Option<Duration>,
    /// How long a program may take to become healthy [default: 1m, and its check's start period]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    healthy_within: Option<Duration>,
    /// After a failure, undo all that this command has updated, though those programs lose their memory again
    // Leaves the whole fleet on one version. Off because a program that has answered clients forgets what it told
    // them. Turn it on for programs that recover from their files. See journal/decisions/rollouts.md.
    #[arg(long)]
    undo_on_failure: bool,
    /// The largest batch [default: a tenth of the updates, and at least 4]
    #[arg(long, value_name = "COUNT")]
    parallel: Option<NonZeroUsize>,
}

impl Pace {
    /// Whether the operator has asked for any watching.
    pub fn is_given(&self) -> bool {
        self.canary.is_some() || self.healthy_for.or(self.healthy_within).is_some() || self.undo_on_failure
    }

    fn length(&self) -> Duration {
        self.healthy_for.unwrap_or(HEALTHY_FOR)
    }

    fn patience(&self, spec: &ServiceSpec) -> Duration {
        self.healthy_within.unwrap_or(SETTLED + spec.health_in_force().start_period.unwrap_or_default())
    }

    /// The length of each batch. Only updates that are watched fill one, so a new label can't pass for the canary.
    fn batches(&self, mut are_watched: &[bool]) -> Vec<usize> {
        let most = self.parallel.map_or((are_watched.len() / 10).max(4), NonZeroUsize::get);
        let (mut size, mut lengths) =
            (self.canary.map_or(1, |count| if count == 0 { most } else { count }), Vec::new());
        while !are_watched.is_empty() {
            let last = (0..are_watched.len()).filter(|place| are_watched[*place]).nth(size - 1);
            let length = last.map_or(are_watched.len(), |place| place + 1);
            lengths.push(length);
            (are_watched, size) = (&are_watched[length..], size.saturating_mul(2).min(most));
        }
        lengths
    }
}

/// The file and line that ask for an update, if any do. A message about it begins with them.
#[derive(Clone, Copy)]
pub struct Place<'a>(pub Option<&'a str>);

impl fmt::Display for Place<'_> {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        self.0.map_or(Ok(()), |place| write!(out, "{place}: "))
    }
}

/// One service's update.
pub struct Step<'a> {
    pub place: Place<'a>,
    /// As it was when the update was planned.
    pub service: &'a Service,
    pub old: &'a ServiceSpec,
    pub new: &'a ServiceSpec,
    pub reserve: u64,
}

impl Step<'_> {
    /// Whether it ends a program that runs, be it only by bringing the files that an earlier update waits for.
    pub fn restarts(&self, fleet: &Fleet) -> bool {
        let is_owed = !self.service.is_idle() && fleet.health(self.service).owes_restart();
        (self.starts_program() || is_owed) && fleet.may_be_running(self.service)
    }

    pub fn is_done(&self, fleet: &Fleet) -> bool {
        let is_made = fleet.health(self.service).revision() >= self.service.intent.revision;
        self.is_recorded() && is_made && !lacks_its_files(fleet, self.service)
    }

    pub fn starts_program(&self) -> bool {
        !self.old.same_program(self.new) && !self.service.is_idle()
    }

    /// Whether it brings files to a program that goes on.
    pub fn reloads(&self) -> bool {
        self.has_new_files() && self.old.same_program(self.new) && !self.service.is_idle()
    }

    fn has_new_files(&self) -> bool {
        self.old.program.files() != self.new.program.files()
    }

    /// Whether an earlier command has asked for it.
    fn is_recorded(&self) -> bool {
        (&self.service.spec, self.service.reserve) == (&SpecDigest::of(self.new), self.reserve)
    }

    /// Whether it may take from the program something that it needs.
    fn narrows(&self) -> bool {
        let Self { old, new, .. } = self;
        old.connect_to != new.connect_to
            || new.program.memory < old.program.memory
            || new.program.disk_limit() < old.program.disk_limit()
            || new.millicores.unwrap_or(u32::MAX) < old.millicores.unwrap_or(u32::MAX)
    }

    fn changes_checks(&self) -> bool {
        (self.old.health_in_force(), self.old.on_unhealthy)
            != (self.new.health_in_force(), self.new.on_unhealthy)
    }
}

/// `advice` comes before the option that goes ahead.
pub fn require_no_restart(fleet: &Fleet, steps: &[Step], advice: &str, blobs: &BlobStore) -> Result<()> {
    let mut restarted = steps.iter().filter(|it| it.restarts(fleet));
    let Some(Step { place, service, old, new, .. }) = restarted.next() else { return Ok(()) };
    let others = match restarted.count() {
        0 => String::new(),
        count => format!(" and {count} more"),
    };
    let reload = reloads::options_to_add(old, new, blobs).map(|options| {
        format!(
            "\nIf these are only settings or pages, which the program reads again while it runs, add{options}"
        )
    });
    bail!(
        "{place}nothing is changed, since {}{others} would restart, and lose all that is in memory. \
         {advice}--allow-restart goes ahead{}",
        service.name,
        reload.unwrap_or_default()
    )
}

pub struct Rollout<'a> {
    pub cluster: &'a Cluster,
    /// As it was when the steps were planned.
    pub fleet: &'a Fleet,
    pub steps: &'a [Step<'a>],
    /// The services that have their new options already, even if those have taken away the labels that picked them.
    pub unchanged: &'a [Step<'a>],
    pub pace: Pace,
    pub grace: Grace,
    pub allows_restart: bool,
    pub course: Course,
    pub blobs: &'a BlobStore,
}

/// A step that has been taken.
struct Taken<'a> {
    step: &'a Step<'a>,
    /// That of the intent which it brought.
    revision: u64,
    trial: Option<Trial>,
    failure: Option<Failure>,
    /// What its record says, if this command is to judge it.
    saved: Option<Verdict>,
}

impl<'a> Rollout<'a> {
    /// Refuses all that can be known to be wrong, before anything changes.
    pub async fn rehearse(&self) -> Result<()> {
        for step @ Step { place, service, old, new, .. } in self.steps {
            step.require_living(self.fleet)
                .and_then(|()| check_options(self.fleet, service, old, new))
                .map_err(|error| anyhow!("{place}{error:#}"))?;
            let keeps = require_pending_keeps(self.cluster, self.fleet, service, (old, new));
            keeps.await.map_err(|error| anyhow!("{place}{error:#}"))?;
        }
        if let Some(Step { service, new, .. }) =
            self.steps.iter().find(|it| it.new.option_of_protocol_8().is_some())
        {
            self.cluster.require_saved_options(service.name, new).await?;
        }
        let change = |it: &Step| Change::update(it.new.clone(), it.reserve, Course::Forward);
        let updates = Vec::from_iter(self.steps.iter().map(|it| (it.service, change(it))));
        if let Some((step, why)) = self.cluster.try_updates(&updates).await? {
            bail!("{}nothing is changed: {why}", self.steps[step].place);
        }
        self.earlier_trials(false).await?;
        let replaced =
            Vec::from_iter(self.steps.iter().filter(|it| it.has_new_files() || !it.old.same_program(it.new)));
        let progress = progress_bar("checking".to_owned(), replaced.len() as u64);
        let rehearse = async |Step { place, service, old, new, .. }: &Step| {
            let objections = self.cluster.rehearse(self.fleet, service, (old, new), self.blobs).await;
            progress.inc(1);
            let Some(objections) = objections.map_err(|error| anyhow!("{place}{error:#}"))? else {
                return Ok(());
            };
            bail!("{place}nothing is changed, since the update of {} is refused:{objections}", service.name)
        };
        // The nodes do most of the work.
        let at_once = self.fleet.nodes.len().clamp(CALLS_AT_ONCE, 8 * CALLS_AT_ONCE);
        let outcome = stream::iter(replaced).map(rehearse).buffered(at_once).try_collect().await;
        progress.finish_and_clear();
        outcome
    }

    /// `remark` follows the count in the message of a failure.
    pub async fn run(&self, remark: &str) -> Result<()> {
        let mut taken = self.earlier_trials(true).await?;
        let mut complaints = self.watch(&mut taken).await?;
        let earlier = taken.len();
        // Those that have not passed before go first and alone, or each repeat would put one more at risk.
        // Any whose verdict is lost may be such a one, so they come next.
        let (retrials, others): (Vec<_>, Vec<_>) = self.steps.iter().partition(|step| step.is_retrial());
        let (unknown, others): (Vec<_>, Vec<_>) =
            others.into_iter().partition(|step| step.service.has_lost_its_verdict());
        // One that is unwell shows little, so it is no canary for those that are well.
        let (unwell, others): (Vec<_>, Vec<_>) =
            others.into_iter().partition(|step| self.is_watched(step) && self.was_unwell(step));
        for mut rest in [&retrials[..], &unknown[..], &others[..], &unwell[..]] {
            for length in self.pace.batches(&Vec::from_iter(rest.iter().map(|step| self.is_watched(step)))) {
                if !complaints.is_empty() {
                    break;
                }
                complaints = self.take_all(rest.split_off(..length).unwrap_or_default(), &mut taken).await;
                complaints.extend(self.watch(&mut taken).await?);
            }
        }
        if complaints.is_empty() {
            return Ok(());
        }
        let has_failed = |it: &Taken| it.failure.as_ref().is_some_and(Failure::is_of_the_update);
        let is_refuted = taken.iter().any(has_failed);
        let (sound, unseen): (Vec<_>, Vec<_>) =
            taken.drain(earlier..).filter(|it| !has_failed(it)).partition(|it| it.failure.is_none());
        let (kept, advice) = match is_refuted {
            true => self.undo_sound(&sound, &mut complaints).await,
            false => (sound.len(), "\nNo update has failed, so none is undone.".to_owned()),
        };
        let done = kept + unseen.len();
        bail!(
            "stopped with {done} of {} updated{remark}. {}{advice}",
            self.steps.len(),
            complaints.join("\n")
        )
    }

    /// A higher limit or a label can't harm a program.
    fn is_watched(&self, step @ Step { service, .. }: &Step) -> bool {
        step.starts_program()
            || step.is_retrial()
            || !service.is_idle() && step.is_recorded()
            || self.fleet.may_be_running(service)
                && (step.changes_checks()
                    || step.narrows()
                    || step.reloads()
                    || self.pace.is_given() && !self.was_unwell(step))
    }

    /// Whether its program is unwell already, by no update's fault, and goes on with the same checks.
    fn was_unwell(&self, step @ Step { service, .. }: &Step) -> bool {
        let health = self.fleet.health(service);
        matches!(health.condition(), Condition::Unhealthy(_) | Condition::Unproven(_))
            && !(health.is_excused() || step.starts_program() || step.changes_checks() || step.is_recorded())
            && (!step.is_retrial() || service.history.probation.as_ref().is_some_and(|it| it.was_unwell))
    }

    /// Updates that are under way when one fails are seen through, and no other is begun. Gives what went wrong,
    /// other than with a program.
    async fn take_all(&self, batch: &[&'a Step<'a>], taken: &mut Vec<Taken<'a>>) -> Vec<String> {
        let (has_failed, mut complaints) = (Cell::new(false), Vec::new());
        let steps = stream::iter(batch.iter().copied().take_while(|_| !has_failed.get()));
        let at_once = self.pace.parallel.map_or(CALLS_AT_ONCE, |count| count.get().min(CALLS_AT_ONCE));
        let mut outcomes = steps.map(async |step| (step.place, self.take(step).await)).buffered(at_once);
        while let Some((place, outcome)) = outcomes.next().await {
            let outcome = outcome.and_then(|(it, troubles)| {
                has_failed.update(|before| before || it.failure.is_some());
                taken.push(it);
                troubles.require_none()
            });
            complaints.extend(outcome.err().map(|error| format!("{place}{error:#}")));
            has_failed.update(|before| before || !complaints.is_empty());
        }
        complaints
    }

    async fn take(&self, step: &'a Step<'a>) -> Result<(Taken<'a>, StopTroubles)> {
        let (cluster, name) = (self.cluster, step.service.name);
        let survey = cluster.survey_with_record(name).await?;
        let (fleet, service) = (&survey.fleet, survey.service(name)?);
        // An undo would go back past that change.
        ensure!(
            service.spec == step.service.spec,
            "{name} has just been changed by another command: try again"
        );
        ensure!(
            self.allows_restart || !Step { service, ..*step }.restarts(fleet),
            "{name} would restart by now, which takes --allow-restart"
        );
        // The plan was made from etcd, which may not have heard of its end.
        Step { service, ..*step }.require_living(fleet)?;
        let is_afresh = step.starts_program() || step.is_recorded();
        let restarts = if is_afresh { 0 } else { cluster.restarts_so_far(fleet, service).await };
        let is_unhealthy = !is_afresh
            && !step.changes_checks()
            && matches!(fleet.health(service).condition(), Condition::Unhealthy(_));
        // If an outage was taken for the cause, and it stays unhealthy, the next try asks no more of it.
        let was_unwell = self.was_unwell(step);
        let probation = step.probation(service, restarts, was_unwell || is_unhealthy && !step.is_retrial());
        let revision = service.intent.revision + 1;
        let (length, patience) = (self.pace.length(), self.pace.patience(step.new));
        let mut trial = Trial::new(step.new, length, patience, probation.restarts);
        trial.ignore_health(was_unwell || step.is_recorded() && probation.was_unwell);
        if is_unhealthy && step.reloads() {
            trial.await_recovery();
        }
        if !is_afresh && step.changes_checks() && step.new.on_unhealthy == OnUnhealthy::Restart {
            // A wrong check must be taken back before it can have the program restarted.
            trial.hurry(
                step.new.health_in_force().schedule().start_period.mul_f32(0.8).max(8 * BETWEEN_LOOKS),
            );
        }
        if let Some(listing) = step.new.program.listing {
            cluster.fetch_blob(fleet, service, listing, self.blobs).await?;
        }
        let (spec, probation) = (Box::new(step.new.clone()), self.is_watched(step).then_some(probation));
        let saved = probation.as_ref().map(|it| it.verdict);
        let change = Change::Update { spec, reserve: step.reserve, probation, course: self.course.clone() };
        let updated = make_update(cluster, fleet, service, change, self.grace, self.blobs).await;
        let (troubles, failure) = match updated {
            Ok(troubles) => (troubles, None),
            Err(error) => (StopTroubles::default(), Some(error.downcast::<FailedStart>()?)),
        };
        let trial = (self.is_watched(step) || failure.is_some()).then_some(trial);
        Ok((
            Taken { step, revision, trial, failure: failure.map(|it| Failure::Ended(it.reason)), saved },
            troubles,
        ))
    }

    /// Returns once each trial has passed or failed, with what became of those that failed. Those that have passed before
    /// are watched too, so that a late failure stops the rest.
    async fn watch(&self, taken: &mut [Taken<'a>]) -> Result<Vec<String>> {
        let is_open = |it: &Taken| it.trial.as_ref().is_some_and(|trial| !trial.has_passed());
        self.announce(&Vec::from_iter(taken.iter().filter(|it| is_open(it) && it.failure.is_none())));
        let (mut complaints, mut last_look) = (Vec::new(), Instant::now());
        while taken.iter().any(is_open) {
            let scope = if let [only] = taken { Scope::Service(only.step.service.name) } else { Scope::All };
            let (asked, survey) = (Instant::now(), self.cluster.survey(scope).await);
            // A look at a large fleet is work for the control plane.
            let pause = (4 * asked.elapsed()).clamp(BETWEEN_LOOKS, 4 * BETWEEN_LOOKS);
            let fleet = survey.context("the rollout has stopped, and goes on if it is run again")?.fleet;
            let passed = std::mem::replace(&mut last_look, Instant::now()).elapsed();
            let mut failed = Vec::new();
            for (place, it) in taken.iter_mut().enumerate() {
                let Some(trial) = &mut it.trial else { continue };
                let seen = Sighting::of(&fleet, it.step.service, it.revision);
                it.failure = it.failure.take().or_else(|| trial.judge(&seen, passed));
                if it.trial.take_if(|_| it.failure.is_some()).is_some() {
                    failed.push(place);
                }
            }
            self.save_verdicts(taken).await;
            let failed = Vec::from_iter(failed.into_iter().map(|place| &taken[place]));
            complaints.extend(self.settle(&fleet, &failed, complaints.is_empty()).await);
            if taken.iter().any(is_open) {
                tokio::time::sleep(pause).await;
            }
        }
        Ok(complaints)
    }

    fn announce(&self, watched: &[&Taken]) {
        let length = format_duration(self.pace.length());
        match watched {
            [] => {}
            [only] => tell!("waiting until {} has been healthy for {length}", only.step.service.name),
            [first, rest @ ..] => {
                tell!(
                    "waiting until {} and {} more have been healthy for {length}",
                    first.step.service.name,
                    rest.len()
                )
            }
        }
    }

    /// For services that have just been started, and so have nothing to go back to.
    pub async fn await_health(&self, started: &'a [Step<'a>]) -> Result<()> {
        let mut taken = Vec::from_iter(started.iter().map(|step| {
            let trial = Trial::new(step.new, self.pace.length(), self.pace.patience(step.new), 0);
            Taken {
                step,
                revision: step.service.intent.revision,
                trial: Some(trial),
                failure: None,
                saved: None,
            }
        }));
        let complaints = self.watch(&mut taken).await?;
        if complaints.is_empty() { Ok(()) } else { bail!(complaints.join("\n")) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batches_double_from_the_canaries_up_to_a_tenth() {
        let batches = |canary, parallel, are_watched: &[bool]| {
            Pace { canary, parallel: NonZeroUsize::new(parallel), ..Pace::default() }.batches(are_watched)
        };
        assert_eq!(batches(None, 0, &[true; 13]), [1, 2, 4, 4, 2]);
        assert_eq!(batches(Some(5), 0, &[true; 2400])[..8], [5, 10, 20, 40, 80, 160, 240, 240]);
        assert_eq!(batches(Some(3), 1, &[true; 5]), [3, 1, 1]);
        assert_eq!(batches(Some(0), 0, &[true; 5]), [4, 1]);
        assert_eq!(batches(Some(usize::MAX), 0, &[true; 5]), [5]);
        assert_eq!(batches(None, 0, &[false, false, true, true, false]), [3, 2]);
    }
}
