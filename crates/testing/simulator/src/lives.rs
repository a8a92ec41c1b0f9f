//! An operator stops, starts, updates and removes the service, and its primary fails at some step of each change.
//!
//! Each step must be taken once and in its order, whichever primaries take them, and a removal must leave no client waiting.

use std::time::Duration;

use model::{Intent, ProgramState, RestartPolicy, ServiceSpec};
use primary::Life;
use rand::Rng;
use rand::seq::IndexedRandom;
use state::ContentHash;

use crate::Failure;
use crate::faults::{Fault, isolation};
use crate::machine::MACHINES;
use crate::oracle::EpochId;
use crate::program::{Release, Step};
use crate::scenario::{LOOK, STALL_LIMIT};
use crate::world::{Event, World};

const CHANGES: usize = 4;
/// A pause of up to a second is not told from the program's own slowness, and so is taken from this.
const GRACE: Duration = Duration::from_millis(1200);
/// For each primary, since that begins the grace again, and a removal's wait of 3 s for its clients.
const CHANGE_LIMIT: Duration = Duration::from_secs(5);
/// Each of two failovers may be followed by a handover to the preferred primary.
const MOST_PRIMARIES: u64 = 5;
const DEAF: &str = "deaf";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Change {
    Stop,
    Start,
    Restart,
    Update,
    /// The program exits by itself, and its policy has it start again.
    Crash,
    Remove,
}

impl Change {
    /// The [names](Life::name) of those that the program's life goes through.
    fn stages(self) -> &'static [&'static str] {
        match self {
            Self::Stop => &["stopping", "stopped", "exited"],
            Self::Start => &["running"],
            Self::Restart => &["stopping", "stopped", "running"],
            Self::Update => &["stopping", "stopped", "rebasing", "running"],
            Self::Crash => &["awaiting restart", "running"],
            Self::Remove => &["stopping", "stopped", "closing", "exited"],
        }
    }
}

/// What the operator has last asked for.
#[derive(Clone)]
pub struct Wish {
    pub spec: ServiceSpec,
    pub intent: Intent,
}

impl Default for Wish {
    fn default() -> Self {
        Self { spec: Release::default().spec(), intent: Intent { grace: GRACE, ..Intent::default() } }
    }
}

impl Release {
    fn spec(self) -> ServiceSpec {
        let mut spec = ServiceSpec { restart: RestartPolicy::Always, ..ServiceSpec::default() };
        spec.program.command = vec![if self.ignores_signals { DEAF } else { "server" }.to_owned()];
        spec.stop_command = self.has_stop_script().then(|| "stop".to_owned());
        spec.program.listing = Some(ContentHash([self.number; 32]));
        spec
    }

    pub fn of(spec: &ServiceSpec) -> Self {
        let number = spec.program.listing.map_or(0, |it| it.0[0]);
        Self { number, ignores_signals: spec.program.command == [DEAF] }
    }
}

/// The stages of life at which primaries are still to fail, the next one last.
#[derive(Default)]
pub struct Traps {
    stages: Vec<&'static str>,
    /// The stage that the latest primary was last seen at. Only a change springs a trap.
    seen: &'static str,
    has_sprung: bool,
}

impl World {
    pub fn change_the_service(&mut self) -> Result<(), Failure> {
        for _ in 0..CHANGES {
            let choices: &[_] = match self.wish.intent.stopped {
                true => &[Change::Start],
                false => &[Change::Stop, Change::Restart, Change::Update, Change::Update, Change::Crash],
            };
            let change = *choices.choose(&mut self.random).expect("there are choices");
            self.make(change)?;
            self.await_calm()?;
        }
        if self.wish.intent.stopped {
            self.make(Change::Start)?;
            self.await_calm()?;
        }
        self.make(Change::Remove)?;
        // The controller deletes the replicas as soon as one reports that.
        self.is_loaded = false;
        self.strike((0..MACHINES).map(Fault::PowerCut));
        self.run_for(LOOK)?;
        match self.clients.iter().position(|it| it.is_connected()) {
            Some(client) => Err(self.failure(&format!("a removal left client {client} waiting"))),
            None => self.check_no_repeats(),
        }
    }

    fn await_calm(&mut self) -> Result<(), Failure> {
        // The last trap's fault may be yet to strike.
        self.run_for(LOOK)?;
        self.run_for(self.calm_at - self.now)?;
        self.await_protection()?;
        if !self.wish.intent.stopped {
            self.await_answers(self.now, "a change of the service")?;
        }
        Ok(())
    }

    /// Until a primary reports it as committed.
    fn make(&mut self, change: Change) -> Result<(), Failure> {
        self.trace(format_args!("CHANGE {change:?}"));
        let before =
            self.committed_steps().ok_or_else(|| self.failure("the primary was lost for no reason"))?;
        let (stages, count) = (change.stages(), self.random.random_range(1..=2));
        let mut places = Vec::from_iter((0..count).map(|_| self.random.random_range(0..stages.len())));
        places.sort();
        let stages = places.into_iter().rev().map(|it| stages[it]).collect();
        self.traps = Traps { stages, has_sprung: false, seen: self.traps.seen };
        let (expected, began, promotions) = (self.ask_for(change), self.now, self.summary.promotions);
        self.due_steps.extend(&expected);
        let is_made = |world: &Self| {
            let primary = world.machines[world.primary()?].process.as_ref()?.primary.as_ref()?;
            let steps = world.committed_steps()?.split_off(before.len().min(world.committed_steps()?.len()));
            let is_over = primary.committed().revision == world.wish.intent.revision
                && matches!(primary.committed().state, ProgramState::Exited(_)) == world.wish.intent.stopped
                && (change != Change::Crash || matches!(steps.last(), Some(Step::Started(_))));
            is_over.then_some(steps)
        };
        // The first primary can do nothing while it is struck, and its successor's time begins only at the promotion.
        let mut struck = Duration::ZERO;
        while self.now
            < began
                + match self.summary.promotions - promotions {
                    0 => CHANGE_LIMIT + struck.min(STALL_LIMIT),
                    more => CHANGE_LIMIT * (1 + more).min(MOST_PRIMARIES) as u32,
                }
        {
            self.run_for(LOOK / 5)?;
            struck += LOOK / 5 * u32::from(self.now < self.calm_at);
            match is_made(self) {
                // Only the wait for a successor is excused.
                Some(_) if self.summary.promotions == promotions && self.now > began + CHANGE_LIMIT => break,
                Some(steps) if steps == expected => {
                    self.traps.stages.clear();
                    return Ok(());
                }
                Some(steps) => {
                    return Err(self.failure(&format!("{change:?} took {steps:?}, and not {expected:?}")));
                }
                // A failover has undone the exit, so the program meets its cause again.
                None if change == Change::Crash && self.committed_steps().as_ref() == Some(&before) => {
                    self.crash()
                }
                None => {}
            }
        }
        Err(self.failure(&format!("{change:?} was not carried out")))
    }

    /// Returns the steps that are to follow.
    fn ask_for(&mut self, change: Change) -> Vec<Step> {
        let (old, intent) = (Release::of(&self.wish.spec), &mut self.wish.intent);
        let mut steps = match change {
            Change::Start => vec![],
            Change::Crash => return vec![Step::Ended, Step::Started(old.number)],
            _ if old.ignores_signals => vec![Step::Signalled, Step::Killed, Step::Ended],
            _ => vec![Step::Signalled, Step::Ended],
        };
        if old.has_stop_script() && change != Change::Start {
            steps.insert(0, Step::RanScript);
        }
        (intent.revision, intent.is_removal) = (intent.revision + 1, change == Change::Remove);
        intent.stopped = matches!(change, Change::Stop | Change::Remove);
        if change == Change::Update {
            self.wish.spec =
                Release { number: old.number + 1, ignores_signals: self.random.random_bool(0.3) }.spec();
            steps.push(Step::Rebased(old.number + 1));
        }
        if !intent.stopped {
            intent.run += 1;
            steps.push(Step::Started(Release::of(&self.wish.spec).number));
        }
        self.spread_placement();
        steps
    }

    fn crash(&mut self) {
        let Some(index) = self.primary().filter(|it| self.backlogs[*it].is_none()) else { return };
        let process = self.machines[index].process.as_mut().filter(|it| it.unsettled.is_empty());
        let program = process.and_then(|it| it.primary.as_mut()?.sandbox_mut().program.as_mut());
        if let Some(program) = program.filter(|it| it.deeds.steps.is_empty()) {
            program.end(self.now, 1);
            self.drive(index);
        }
    }

    /// All that has happened to the program, as of the primary's last commit.
    fn committed_steps(&self) -> Option<Vec<Step>> {
        Some(self.oracle.steps_until(self.machines[self.primary()?].process.as_ref()?.whole_image()?))
    }

    /// For a committed epoch, in any mix. Clients excuse the resets of a program that has ended, so this must not.
    pub fn check_steps(&mut self, epoch: EpochId) {
        if !self.oracle.changes(epoch).deeds.steps.is_empty() {
            let steps = self.oracle.steps_until(epoch);
            if !self.due_steps.starts_with(&steps) {
                self.oracle.fail(format!("the program took {steps:?}, and not {:?}", self.due_steps));
            }
        }
    }

    /// A primary has taken a turn.
    pub fn watch_life(&mut self, index: usize, life: &Life<Release>) {
        let Traps { stages, seen, has_sprung } = &mut self.traps;
        if std::mem::replace(seen, life.name()) == life.name()
            || stages.pop_if(|it| *it == life.name()).is_none()
        {
            return;
        }
        // The same stage may be wanted again, of the next primary.
        *seen = "";
        // A service bears the loss of one machine at a time.
        let faults = [
            Fault::KillProgram(index),
            Fault::KillProcess(index),
            Fault::PowerCut(index),
            Fault::Pause(index),
            isolation(index, true, true),
        ];
        let count = if std::mem::replace(has_sprung, true) { 1 } else { faults.len() };
        let fault = faults[..count].choose(&mut self.random).expect("there are choices").clone();
        // By then the epoch of that step may be anywhere between its cut and its commit.
        let delay =
            self.up_to(2 * (self.setup.sync_time + 2 * self.setup.latency)) * self.random.random_range(0..=1);
        self.summary.failed_stages.insert(life.name());
        self.after(delay, Event::Strike(fault));
    }
}
