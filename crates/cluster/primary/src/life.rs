//! The program's life, and the steps of it that the program brings about itself: it exits, and is restarted.
//!
//! ```text
//! Starting ──► Running ◄──► AwaitingRestart
//!                │  └─────► Exited
//!                ▼
//!             Stopping ───► Stopped ◄──► Rebasing     Stopped ──► Running, Exited or Starting
//!                             ▲▼
//!                           Closing
//! ```
//!
//! An operator's revision leads to `Stopping`, or from `AwaitingRestart` and `Exited` straight to `Stopped`: see
//! [`updates`](crate::updates). Only [`Life::state`] and the [`Stop`] are saved. A new primary finds the rest again, since a
//! restored kernel repeats the program's exit, and carries out each step of a stop only once.

use std::time::Duration;

use anyhow::Result;
use model::{Exit, ProgramState, RestartPolicy, ServiceSpec};
use operations::Ticket;
use state::{Moment, RecordSink};

use crate::farewell::Farewell;
use crate::health::Cause;
use crate::ledger::Ledger;
use crate::updates::Stop;
use crate::{Primary, Sandbox, records};

pub(crate) const FIRST_RESTART_DELAY: Duration = Duration::from_millis(100);
const LONGEST_RESTART_DELAY: Duration = Duration::from_secs(30);

/// Where the program is, as of the open epoch. `F` is the [`Sandbox::Setup`].
pub enum Life<F> {
    /// It has never run, and the next promotion launches it.
    Starting,
    Running {
        restarts: u32,
    },
    /// It has exited, and its policy has it start again.
    AwaitingRestart {
        restarts: u32,
        at: Moment,
    },
    /// It stays so until an operator starts it.
    Exited(Exit),
    /// An operator has had it told to end, and it has a grace period for that.
    Stopping(Box<Stop<F>>),
    /// It has ended for an operator, and what is to follow has yet to be done.
    Stopped(Box<Stop<F>>),
    /// Its kernel is changing its files to those of `spec`.
    Rebasing {
        stop: Box<Stop<F>>,
        ticket: Ticket,
        spec: Box<ServiceSpec>,
    },
    /// The service is being removed, and its clients are being told.
    Closing {
        stop: Box<Stop<F>>,
        farewell: Farewell,
    },
}

impl<F> From<ProgramState> for Life<F> {
    fn from(state: ProgramState) -> Self {
        match state {
            ProgramState::Starting => Self::Starting,
            ProgramState::Running { restarts } => Self::Running { restarts },
            ProgramState::Exited(exit) => Self::Exited(exit),
        }
    }
}

impl<F> Life<F> {
    pub fn name(&self) -> &'static str {
        match self {
            Self::Starting => "starting",
            Self::Running { .. } => "running",
            Self::AwaitingRestart { .. } => "awaiting restart",
            Self::Exited(_) => "exited",
            Self::Stopping(_) => "stopping",
            Self::Stopped(_) => "stopped",
            Self::Rebasing { .. } => "rebasing",
            Self::Closing { .. } => "closing",
        }
    }

    /// What is saved and reported. A stop shows only once it is complete.
    pub(crate) fn state(&self) -> ProgramState {
        match self {
            Self::Starting => ProgramState::Starting,
            &(Self::Running { restarts } | Self::AwaitingRestart { restarts, .. }) => {
                ProgramState::Running { restarts }
            }
            Self::Exited(exit) => ProgramState::Exited(exit.clone()),
            Self::Stopping(stop) | Self::Stopped(stop) => stop.before.clone(),
            Self::Rebasing { stop, .. } | Self::Closing { stop, .. } => stop.before.clone(),
        }
    }

    /// Whether [`Self::state`] is `Running`.
    pub(crate) fn is_reported_running(&self) -> bool {
        matches!(self, Self::Running { .. } | Self::AwaitingRestart { .. })
            || self.stop().is_some_and(|stop| matches!(stop.before, ProgramState::Running { .. }))
    }

    /// The operator's stop that is under way.
    pub(crate) fn stop(&self) -> Option<&Stop<F>> {
        match self {
            Self::Starting | Self::Running { .. } | Self::AwaitingRestart { .. } | Self::Exited(_) => None,
            Self::Stopping(stop) | Self::Stopped(stop) => Some(stop),
            Self::Rebasing { stop, .. } | Self::Closing { stop, .. } => Some(stop),
        }
    }

    pub(crate) fn stop_mut(&mut self) -> Option<&mut Stop<F>> {
        match self {
            Self::Starting | Self::Running { .. } | Self::AwaitingRestart { .. } | Self::Exited(_) => None,
            Self::Stopping(stop) | Self::Stopped(stop) => Some(stop),
            Self::Rebasing { stop, .. } | Self::Closing { stop, .. } => Some(stop),
        }
    }

    /// Ends the stop that is under way, and goes back to what was reported during it.
    pub(crate) fn take_stop(&mut self) -> Box<Stop<F>> {
        match std::mem::replace(self, self.state().into()) {
            Self::Stopping(stop) | Self::Stopped(stop) => stop,
            Self::Rebasing { stop, .. } | Self::Closing { stop, .. } => stop,
            other => unreachable!("a program that is {} has no stop", other.name()),
        }
    }

    /// Takes the stop that is under way to another of its steps.
    pub(crate) fn move_stop(&mut self, step: impl FnOnce(Box<Stop<F>>) -> Self) {
        *self = step(self.take_stop());
    }

    pub(crate) fn check_invariants(&self) {
        let Some(stop) = self.stop() else { return };
        let name = self.name();
        debug_assert_eq!(stop.saved.ended.is_none(), matches!(self, Self::Stopping(_)), "it is {name}");
        debug_assert!(stop.saved.begun_by <= stop.saved.intent.revision, "a stop has gone back");
        if let Self::Rebasing { .. } | Self::Closing { .. } = self {
            debug_assert!(stop.setup.is_some(), "it is {name} for a revision that it has not been given");
        }
        if let Self::Closing { .. } = self {
            debug_assert!(stop.saved.intent.is_removal, "clients are reset for a service that stays");
        }
    }
}

impl<F> Ledger<F> {
    pub(crate) fn enter(&mut self, life: Life<F>) {
        (self.life, self.changed) = (life, true);
    }

    /// The program has just been launched or restarted.
    pub(crate) fn note_start(&mut self, now: Moment, restarts: u32, cause: Cause) {
        self.enter(Life::Running { restarts });
        self.health.note_start(&self.spec, cause, self.has_spoken);
        (self.started_at, self.record.started) = (now, (self.wall_clock)().as_secs());
    }

    pub(crate) fn could_not_start(&mut self, records: &mut dyn RecordSink, cause: &str) {
        self.fail(records, format!("could not start: {cause}"));
    }

    pub(crate) fn fail(&mut self, records: &mut dyn RecordSink, mut reason: String) {
        records::shorten(&mut reason);
        self.remark(records, &reason);
        self.enter(Life::Exited(Exit { status: 127, reason }));
    }

    /// The epoch that is being cut has the program's exit, which may be old news.
    pub(crate) fn note_exit(&mut self, now: Moment, records: &mut dyn RecordSink, exit: Exit) {
        match &mut self.life {
            &mut Life::Running { restarts } => self.apply_restart_policy(now, records, restarts, exit),
            Life::Stopping(stop) => {
                let remark = format!("the program was asked to stop, and {}", exit.reason);
                (stop.saved.ended, self.killed_by) = (Some(exit), stop.saved.killed_by());
                self.failed_stop = stop.saved.failed_command();
                self.life.move_stop(Life::Stopped);
                if !self.spec.program.is_staged {
                    self.remark(records, &remark);
                }
            }
            _ => {}
        }
    }

    fn apply_restart_policy(&mut self, now: Moment, records: &mut dyn RecordSink, restarts: u32, exit: Exit) {
        let policy = if self.health.is_restarting() { RestartPolicy::Always } else { self.spec.restart };
        if policy == RestartPolicy::Never || (policy == RestartPolicy::OnFailure && exit.status == 0) {
            self.remark(records, &format!("the program {}", exit.reason));
            return self.enter(Life::Exited(exit));
        }
        if now - self.started_at > LONGEST_RESTART_DELAY {
            self.restart_delay = FIRST_RESTART_DELAY;
        }
        let delay = self.restart_delay;
        self.restart_delay = (delay * 2).min(LONGEST_RESTART_DELAY);
        self.remark(records, &format!("the program {}, and restarts in {delay:?}", exit.reason));
        self.enter(Life::AwaitingRestart { restarts, at: now + delay });
    }
}

impl<S: Sandbox> Primary<S> {
    pub fn life(&self) -> &Life<S::Setup> {
        &self.ledger.life
    }

    /// See [`model::Details::has_just_ended`].
    pub fn has_just_ended(&self, now: Moment) -> bool {
        matches!(self.life(), Life::AwaitingRestart { .. })
            || matches!(self.life().state(), ProgramState::Running { restarts: 1.. })
                && now - self.ledger.started_at <= LONGEST_RESTART_DELAY
    }

    /// Says whether the delay was over, so that the next epoch has a start or a failure to tell of.
    pub(crate) fn restart_if_due(&mut self, now: Moment) -> Result<bool> {
        let Life::AwaitingRestart { restarts, at } = self.ledger.life else { return Ok(false) };
        if at <= now {
            match self.sandbox.restart()? {
                Ok(()) => self.ledger.note_start(now, restarts + 1, Cause::Exit),
                Err(cause) => self.ledger.could_not_start(self.sandbox.records_mut(), &cause),
            }
        }
        Ok(at <= now)
    }

    /// A program that could never start has no sandbox to restart in, so a promotion launches it. That rolls back
    /// whatever is not committed.
    pub(crate) fn is_ready_for_launch(&self) -> bool {
        matches!(self.life(), Life::Starting) && !self.ledger.changed && self.uncommitted.is_empty()
    }
}
