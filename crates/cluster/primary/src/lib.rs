//! What a replica does while it runs the program: it lets input in, cuts epochs, judges the program's health, and takes
//! the program through its [`Life`].
//!
//! It does no I/O and reads no clock, so the product and the simulator run the same code. Each of them supplies a
//! [`Sandbox`], which stands for the image and the program, and a [`Host`], which stands for the rest of the process.
//! A [`Primary`] is made by [`Primary::promote`], and ends with [`Primary::demote`]. In between, its host repeats this:
//!
//! 1. [`turn`] does all that is due, in its one right order.
//! 2. [`Primary::prepare_run`] says whether clients' packets are to wake the host.
//! 3. [`Primary::run`] runs the program until it needs attention, the host does, or a [`Timer`] expires.
//!
//! No timer brings the step that follows a cut. Its commit does, so a turn must follow each [`Primary::settle`] that
//! comes outside one. Every [`Moment`] is of the [`replica::Replica`]'s clock.

#![forbid(unsafe_code)]

mod commands;
mod connect_to;
mod denial;
mod epochs;
mod farewell;
mod follow_up;
mod grace;
pub mod health;
mod host;
mod input;
mod ledger;
mod life;
mod machines;
mod operator;
mod orphans;
mod promotion;
mod receipts;
pub mod records;
mod reloads;
mod ring;
mod run_time;
mod sandbox;
mod scrub;
#[cfg(test)]
mod tests;
mod timers;
mod turn;
mod updates;
mod waits;

use std::collections::VecDeque;

use budget::{Budget, Plan};
use ingress::Ingress;
use model::ServiceId;
use state::Moment;
use wire::Term;

use self::epochs::Uncommitted;
use self::follow_up::FollowUp;
pub use self::host::{Host, Parts, Received};
use self::ledger::Ledger;
pub use self::ledger::Visible;
pub use self::life::Life;
use self::operator::{Command, Requests};
pub use self::promotion::{NotPromoted, Promotion};
use self::receipts::Receipts;
use self::run_time::RunTime;
pub use self::sandbox::{Cut, DiskUse, Launch, Order, Output, Purpose, Run, Sandbox, Woken};
use self::scrub::ScrubPace;
pub use self::timers::Timer;
pub use self::turn::turn;
pub use self::updates::Revision;
use self::waits::Waits;
pub use self::waits::{Contention, Felt};

pub struct Primary<S: Sandbox> {
    service: ServiceId,
    term: Term,
    sandbox: S,
    ledger: Ledger<S::Setup>,

    ingress: Ingress<Command>,
    receipts: Receipts,
    requests: Requests,
    /// Whether the gateways had sent more than the last turn took.
    has_input_left: bool,
    /// Whether packets have been delivered since the program last ran.
    has_input: bool,
    /// What the last [`Order::InputDelayed`] has said.
    has_told_of_delay: bool,
    /// For the queue's steps.
    run_time: RunTime,
    /// How many of the program's packets this primary has refused.
    forbidden: u64,
    waits: Waits,
    /// When the host last said how the program fares for cores.
    contention_at: Moment,

    budget: Budget,
    /// The latest plan, when it was made, and whether the program was busy then.
    plan: Plan,
    planned_at: Moment,
    was_busy: bool,
    /// Whether the program was kept from running when it last had its turn.
    is_paused: bool,
    is_warming_up: bool,
    scrub: ScrubPace,
    follow_up: FollowUp,
    wants_follow_up: bool,

    /// Of the last cut, until the program has resumed from it.
    cut_began: Option<Moment>,
    /// In the order of their indexes, which all lie above `committed_index`.
    uncommitted: VecDeque<Uncommitted>,
    committed_index: u64,
    committed_at: Moment,
    committed: Visible,
}

impl<S: Sandbox> Primary<S> {
    pub fn term(&self) -> Term {
        self.term
    }

    pub fn sandbox(&self) -> &S {
        &self.sandbox
    }

    /// For what only this kind of host does with it. A change of the image needs [`Self::want_epoch`].
    pub fn sandbox_mut(&mut self) -> &mut S {
        &mut self.sandbox
    }

    /// As of the last committed epoch.
    pub fn committed(&self) -> &Visible {
        &self.committed
    }

    /// Whether the program has yet to fall asleep for the first time since an operator started it.
    pub fn is_warming_up(&self) -> bool {
        self.is_warming_up
    }

    /// They hold between any two calls from the host.
    fn check_invariants(&self) {
        let life = self.life();
        life.check_invariants();
        if self.sandbox.has_program() {
            debug_assert!(!matches!(life, Life::Starting), "a program would be launched twice");
        } else {
            debug_assert!(matches!(life, Life::Starting | Life::Exited(_)), "no program is {}", life.name());
        }
        if let Some(stop) = life.stop() {
            debug_assert!(stop.saved.intent.revision > self.ledger.record.revision, "a stop is made twice");
        }
        debug_assert!(
            self.ledger.changed || self.ledger.is_stop_saved || life.stop().is_none(),
            "a stop is unsaved"
        );
        debug_assert!(self.committed.revision <= self.ledger.record.revision, "the revision has gone back");
        debug_assert!(self.uncommitted.front().is_none_or(|it| it.index > self.committed_index));
    }
}
