//! Whether one service has come through its update, judged from one look after another.

use std::fmt;
use std::time::Duration;

use control::fleet::{Fleet, Service};
use humantime::format_duration;
use model::{Check, Condition, ProgramState, ServiceSpec};
use wire::Term;

/// Longer than any failover.
const LONGEST_OUTAGE: Duration = Duration::from_secs(60);
/// A command that has stood still has seen nothing meanwhile.
const LONGEST_GAP: Duration = Duration::from_secs(3);

#[derive(Debug, PartialEq)]
pub(super) enum Failure {
    /// It has lost its memory by itself.
    Ended(String),
    /// So it has, with status 0, and is no job.
    Finished(String),
    Unwell(String),
    /// It has not become healthy in time.
    Late(String),
    /// It says nothing of the update.
    Unseen(String),
}

impl Failure {
    pub fn is_of_the_update(&self) -> bool {
        !matches!(self, Self::Unseen(_))
    }
}

impl fmt::Display for Failure {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let (Self::Ended(why)
        | Self::Finished(why)
        | Self::Unwell(why)
        | Self::Late(why)
        | Self::Unseen(why)) = self;
        out.write_str(why)
    }
}

pub(super) struct Sighting<'a> {
    /// Whether another command has removed or stopped it, or has changed it again.
    is_superseded: bool,
    is_serving: bool,
    /// Whether an outage may be behind its condition.
    is_excused: bool,
    term: Term,
    /// Nothing until its replicas tell of the update.
    program: Option<&'a ProgramState>,
    pub condition: &'a Condition,
}

impl<'a> Sighting<'a> {
    pub fn of(fleet: &'a Fleet, service: &'a Service, revision: u64) -> Self {
        let now = fleet.services.get(&service.id);
        let health = fleet.health(now.unwrap_or(service));
        Self {
            is_superseded: now.map_or(fleet.was_removed(service.id), |it| it.intent.revision > revision),
            is_serving: health.is_serving(),
            is_excused: health.is_excused(),
            term: health.term(),
            program: Some(health.program()).filter(|_| health.revision() >= revision),
            condition: health.condition(),
        }
    }

    pub fn restarts(&self) -> u32 {
        if let Some(ProgramState::Running { restarts }) = self.program { *restarts } else { 0 }
    }
}

pub(super) struct Trial {
    length: Duration,
    patience: Duration,
    forgiven_restarts: u32,
    is_job: bool,
    is_unchecked: bool,
    /// Only its program's end fails it.
    ignores_health: bool,
    /// It was unhealthy before, and has not been healthy since, so that says nothing yet.
    is_recovering: bool,
    /// Its update must be taken back in time, whatever keeps it from passing.
    is_urgent: bool,
    /// So far, without a break and under one primary: the next needs time to notice a hang again.
    healthy_for: Option<(Term, Duration)>,
    unwell_for: Duration,
    unseen_for: Duration,
    has_passed: bool,
}

impl Trial {
    pub fn new(spec: &ServiceSpec, length: Duration, patience: Duration, forgiven_restarts: u32) -> Self {
        let is_unchecked = spec.health.check == Some(Check::Off);
        let (healthy_for, unwell_for, unseen_for, has_passed) = Default::default();
        Self {
            length,
            patience,
            forgiven_restarts,
            is_job: spec.is_job,
            is_unchecked,
            ignores_health: false,
            is_recovering: false,
            is_urgent: false,
            healthy_for,
            unwell_for,
            unseen_for,
            has_passed,
        }
    }

    /// For an update that could do harm if it stayed for over `most` without passing, and whose undo does none.
    pub fn hurry(&mut self, most: Duration) {
        (self.patience, self.is_urgent) = (self.patience.min(most), true);
    }

    /// For a program that was unwell before.
    pub fn ignore_health(&mut self, was_unwell: bool) {
        self.ignores_health = was_unwell;
    }

    /// For a program that is unhealthy, and that the update has to mend.
    pub fn await_recovery(&mut self) {
        self.is_recovering = true;
    }

    /// It may still fail.
    pub fn has_passed(&self) -> bool {
        self.has_passed
    }

    /// An earlier command has seen it through.
    pub fn pass(&mut self) {
        self.has_passed = true;
    }

    /// `passed` is the time since the last look.
    pub fn judge(&mut self, seen: &Sighting, passed: Duration) -> Option<Failure> {
        let (passed, healthy_for) = (passed.min(LONGEST_GAP), self.healthy_for.take());
        let (condition, is_excused) = match self.ignores_health {
            true => (&Condition::Healthy, false),
            false => (seen.condition, seen.is_excused),
        };
        let why = match (seen.program, condition) {
            _ if seen.is_superseded => {
                return (!self.has_passed)
                    .then(|| Failure::Unseen("was changed by another command".to_owned()));
            }
            (Some(ProgramState::Exited(exit)), _) if exit.status == 0 => {
                self.has_passed |= self.is_job;
                return (!self.is_job).then(|| Failure::Finished(exit.reason.clone()));
            }
            (Some(ProgramState::Exited(exit)), _) => return Some(Failure::Ended(exit.reason.clone())),
            _ if seen.restarts() > self.forgiven_restarts => {
                return Some(Failure::Ended("exited, and was started again".to_owned()));
            }
            _ if seen.program.is_none() || !seen.is_serving || is_excused && !self.is_urgent => {
                // No further batch may begin until it is known whose fault that is.
                self.has_passed &= !(is_excused && matches!(condition, Condition::Unhealthy(_)));
                self.unseen_for += passed;
                let why = || {
                    Failure::Unseen(
                        "is not serving or is out of reach, so its update can't be judged".to_owned(),
                    )
                };
                return (!self.has_passed && self.unseen_for > LONGEST_OUTAGE).then(why);
            }
            (_, Condition::Unhealthy(why)) if self.is_recovering => why,
            (_, Condition::Unhealthy(why)) => return Some(Failure::Unwell(why.clone())),
            (_, condition) if *condition == Condition::Healthy || self.is_unchecked => {
                let so_far =
                    healthy_for.filter(|it| it.0 == seen.term).map_or(Duration::ZERO, |it| it.1 + passed);
                (self.healthy_for, self.is_recovering) = (Some((seen.term, so_far)), false);
                self.has_passed |= so_far >= self.length;
                return None;
            }
            (_, Condition::Unproven(why)) => why,
            _ => "is not steadily healthy",
        };
        self.unwell_for += passed;
        let patience = format_duration(Duration::from_secs(self.patience.as_secs()));
        (!self.has_passed && self.unwell_for > self.patience)
            .then(|| Failure::Late(format!("{why}, after {patience}")))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RUNNING: &ProgramState = &ProgramState::Running { restarts: 0 };

    /// A letter for each second: healthy, doubtful, unhealthy, held, restarted, finished, an old report,
    /// unhealthy and excused, or healthy under a new primary.
    fn outcome(story: &str, is_job: bool) -> Result<bool, Failure> {
        outcome_after(|_| {}, story, is_job)
    }

    fn outcome_after(prepare: fn(&mut Trial), story: &str, is_job: bool) -> Result<bool, Failure> {
        let [length, patience, second] = [3, 5, 1].map(Duration::from_secs);
        let mut trial = Trial::new(&ServiceSpec { is_job, ..ServiceSpec::default() }, length, patience, 0);
        prepare(&mut trial);
        let well = || Sighting {
            is_superseded: false,
            is_serving: true,
            is_excused: false,
            term: Term(1),
            program: Some(RUNNING),
            condition: &Condition::Healthy,
        };
        let finished = ProgramState::Exited(model::Exit { status: 0, reason: "finished".into() });
        let unhealthy = Condition::Unhealthy("hangs".into());
        for letter in story.chars() {
            let seen = match letter {
                'd' => Sighting { condition: &Condition::Doubtful, ..well() },
                'u' => Sighting { condition: &unhealthy, ..well() },
                '-' => Sighting { is_serving: false, ..well() },
                'r' => Sighting { program: Some(&ProgramState::Running { restarts: 1 }), ..well() },
                'f' => Sighting { program: Some(&finished), ..well() },
                'e' => Sighting { condition: &unhealthy, is_excused: true, ..well() },
                'n' => Sighting { term: Term(2), ..well() },
                'o' => Sighting { program: None, ..well() },
                _ => well(),
            };
            trial.judge(&seen, second).map_or(Ok(()), Err)?;
        }
        Ok(trial.has_passed())
    }

    #[test]
    fn only_health_without_a_break_passes() {
        assert_eq!(
            ["hhhh", "ddhhhh", "hhhhddddddd"].map(|it| outcome(it, false)),
            [Ok(true), Ok(true), Ok(true)]
        );
        assert_eq!(
            ["hhhdhhh", "hhh-hhh", "ooooooh"].map(|it| outcome(it, false)),
            [Ok(false), Ok(false), Ok(false)]
        );
        assert!(matches!(outcome("ddhddhdd", false), Err(Failure::Late(_))));
    }

    #[test]
    fn a_failure_counts_after_the_pass_too_and_only_a_job_may_finish() {
        assert_eq!(outcome("hhhhhu", false), Err(Failure::Unwell("hangs".into())));
        assert!(matches!(outcome("hhhhhr", false), Err(Failure::Ended(_))));
        assert_eq!(
            [true, false].map(|it| outcome("hf", it)),
            [Ok(true), Err(Failure::Finished("finished".into()))]
        );
    }

    #[test]
    fn one_that_was_unwell_before_fails_only_by_its_end_or_has_time_to_recover() {
        let unwell = |story| outcome_after(|it| it.ignore_health(true), story, false);
        assert_eq!(["uuu", "uuuu"].map(unwell), [Ok(false), Ok(true)]);
        assert!(matches!(unwell("uur"), Err(Failure::Ended(_))));
        let recovering = |story| outcome_after(Trial::await_recovery, story, false);
        assert_eq!(recovering("uuuhhhh"), Ok(true));
        assert!(matches!(
            ["uhu", "uuuuuu"].map(recovering),
            [Err(Failure::Unwell(_)), Err(Failure::Late(_))]
        ));
    }

    #[test]
    fn health_before_a_failover_and_after_it_do_not_add_up() {
        assert_eq!(["hhhnnn", "hhhnnnn"].map(|it| outcome(it, false)), [Ok(false), Ok(true)]);
    }

    #[test]
    fn a_failure_that_an_outage_may_have_caused_is_not_the_updates() {
        assert_eq!(outcome(&format!("{}hhhh", "e".repeat(50)), false), Ok(true));
        assert!(matches!(outcome(&"e".repeat(70), false), Err(Failure::Unseen(_))));
        assert_eq!(outcome("hhhhhe", false), Ok(false));
        assert!(matches!(outcome("eeeu", false), Err(Failure::Unwell(_))));
    }

    #[test]
    fn an_outage_is_never_taken_for_the_updates_failure() {
        assert_eq!(outcome(&format!("d{}dhhhh", "-".repeat(50)), false), Ok(true));
        assert!(matches!(outcome(&"-".repeat(70), false), Err(Failure::Unseen(_))));
    }
}
