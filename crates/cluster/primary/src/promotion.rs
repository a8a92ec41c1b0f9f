//! How a primary begins, from the image's records, and how it ends.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use anyhow::Result;
use budget::Budget;
use ingress::{Holds, Ingress};
use model::{Assignment, NodeId, ServiceId};
use operations::Operation;
use replica::{Input, Replica, Start};
use state::Moment;
use wire::{GatewayId, Term};

use crate::follow_up::FollowUp;
use crate::health::Cause;
use crate::ledger::Ledger;
use crate::operator::Requests;
use crate::scrub::ScrubPace;
use crate::updates::Step;
use crate::{DiskUse, Life, Order, Primary, Purpose, Sandbox, records};

/// A [`replica::Action::Promote`], and what the host knows when it comes.
pub struct Promotion<'a> {
    pub began: Moment,
    pub term: Term,
    pub start: Start,
    pub node: NodeId,
    /// If the image is in the middle of a stop that this node has not heard of, this is brought up to it.
    pub assignment: &'a mut Assignment,
    pub gateways: BTreeSet<GatewayId>,
    pub holds: &'a Holds,
    /// It is told where the service's subscribers are.
    pub replica: &'a mut Replica,
    /// Random, for the ids of operations that no other primary repeats.
    pub seed: u64,
}

/// This machine can't run the program, so another is to get its turn. The image must be rolled back.
pub struct NotPromoted<S> {
    pub error: anyhow::Error,
    pub sandbox: S,
}

impl<S: Sandbox> Primary<S> {
    /// Restores or launches the program in a `sandbox` that has only its image so far. `setup` is that of the image's
    /// [spec](records::spec), or else of the assignment's. `clock` is read once, when the program is there.
    pub fn promote(
        promotion: Promotion,
        mut sandbox: S,
        setup: S::Setup,
        clock: impl FnOnce() -> Moment,
    ) -> Result<Self, NotPromoted<S>> {
        let Promotion { began, term, start, node, assignment, gateways, holds, replica, seed } = promotion;
        if let Err(error) = records::require_readable(sandbox.records()) {
            return Err(NotPromoted { error, sandbox });
        }
        let service = records::identity(sandbox.records(), assignment.service);
        let own = Assignment { service, ..assignment.clone() };
        let mut ledger = Ledger::load(began, &sandbox, &own);
        let revision = ledger.record.revision_for(service);
        let committed = crate::Visible { revision, ..ledger.visible(DiskUse::default()) };
        let budget = Budget::new(began, ledger.spec.epoch);
        let is_warming_up = matches!(ledger.life, Life::Starting);
        let started = if sandbox.can_restore() {
            ledger.restore(&mut sandbox, setup, &own, start)
        } else {
            ledger.launch(began, &mut sandbox, setup, &own)
        };
        if let Err(error) = started {
            return Err(NotPromoted { error, sandbox });
        }

        let now = clock();
        let epoch_age = if start == Start::Fresh { Duration::ZERO } else { sandbox.since_last_cut() };
        let mut primary = Self {
            service: assignment.service,
            term,
            ingress: Ingress::new(began, now, holds.clone(), epoch_age, gateways, sandbox.records()),
            sandbox,
            ledger,
            receipts: Default::default(),
            requests: Requests::new(seed),
            has_input_left: false,
            has_input: false,
            has_told_of_delay: false,
            run_time: crate::RunTime::new(now, crate::input::RUN_TIME_EVERY),
            forbidden: 0,
            waits: crate::Waits::new(began),
            contention_at: began,
            plan: Default::default(),
            planned_at: now,
            budget,
            was_busy: false,
            is_paused: false,
            is_warming_up,
            scrub: ScrubPace::new(began),
            follow_up: FollowUp::new(now),
            wants_follow_up: false,
            cut_began: None,
            uncommitted: VecDeque::new(),
            committed_index: 0,
            committed_at: began,
            committed,
        };
        primary.resume_stop(began, service, assignment);
        primary.adopt(&own);
        primary.arrive_on(node);
        replica.handle(now, Input::Writers(primary.writers()));
        primary.check_invariants();
        Ok(primary)
    }

    /// For [`replica::Action::Demote`]. The host ends the program, and rolls the image back to the last commit. The
    /// gateways keep whatever input has waited here, for the next primary.
    pub fn demote(self) -> S {
        self.sandbox
    }

    /// Goes on with the stop that the image is in the middle of.
    fn resume_stop(&mut self, now: Moment, service: ServiceId, assignment: &mut Assignment) {
        let done = self.ledger.record.revision;
        if let Some(saved) = records::stop(self.sandbox.records()).filter(|it| it.is_owed(service, done)) {
            if saved.intent.revision > assignment.intent.revision {
                (assignment.spec, assignment.intent) = (saved.spec.clone(), saved.intent);
            }
            self.begin_stop(now, saved, None);
        } else if !self.ledger.health.is_restarting() {
            // An older release may have finished one, and left the kernel's record of it.
            self.sandbox.tell(Order::ForgetStop);
        }
    }

    /// Makes an image that was imported the service's own.
    fn adopt(&mut self, assignment: &Assignment) {
        let record = &mut self.ledger.record;
        if record.service.replace(assignment.service).is_none_or(|own| own == assignment.service) {
            return;
        }
        (record.revision, record.run) = (0, 0);
        let mut spec = assignment.spec.clone();
        // An update that has come during the import is still to be made, from the program that the image has.
        if assignment.intent.revision > 0 {
            spec.program.clone_from(&self.ledger.spec.program);
        }
        spec.program.tree.into_iter().for_each(|tree| self.sandbox.go_on_with_tree(tree));
        let hostname = spec.program.identity.hostname.clone().unwrap_or_else(|| assignment.name.to_string());
        self.ledger.set_spec(spec);
        self.ledger.orphans.adopt(self.sandbox.records_mut(), assignment.address);
        self.take_step(0, Step::Adopt, Operation::Adopt { address: assignment.address, hostname });
    }
}

impl<F> Ledger<F> {
    fn restore(
        &mut self,
        sandbox: &mut impl Sandbox<Setup = F>,
        mut setup: F,
        assignment: &Assignment,
        start: Start,
    ) -> Result<()> {
        let purpose = match start {
            _ if self.is_to_end(assignment) => Purpose::End,
            Start::Recovered => Purpose::Recover,
            Start::Fresh | Start::Resume => Purpose::GoOn,
        };
        let is_imported = self.record.is_of_another(assignment.service);
        // These are the system files that `adopt` will go on with.
        if let Some(tree) =
            assignment.spec.program.tree.filter(|_| is_imported && assignment.intent.revision == 0)
        {
            for remark in sandbox.change_tree(&mut setup, tree, assignment.placement.state_version)? {
                self.remark(sandbox.records_mut(), &remark);
            }
        }
        sandbox.restore(setup, purpose)?;
        // Only an image that no primary has cut says so.
        if let Life::Starting = self.life {
            self.enter(Life::Running { restarts: 0 });
        }
        if is_imported {
            self.remark(sandbox.records_mut(), &format!("imported as {}", assignment.name));
        } else if start == Start::Recovered {
            sandbox.tell(Order::ResetConnections);
            self.remark(sandbox.records_mut(), "recovered from a copy that may lack the last answers");
            // Any other recovery delivers it, since it was acknowledged.
            if records::kept_failing(sandbox.records()) {
                sandbox.tell(Order::DropUnreadInput);
                self.remark(sandbox.records_mut(), "dropped unread input, since the program kept failing");
            }
        }
        Ok(())
    }

    /// A program that has failed to start is tried again only when an operator asks.
    fn launch(
        &mut self,
        now: Moment,
        sandbox: &mut impl Sandbox<Setup = F>,
        setup: F,
        assignment: &Assignment,
    ) -> Result<()> {
        if let Life::Starting = self.life {
            self.record.run = self.record.run.max(assignment.intent.run);
            match sandbox.launch(setup, assignment.placement.state_version)? {
                Ok(()) => self.note_start(now, 0, Cause::NewProgram),
                Err(cause) => self.could_not_start(sandbox.records_mut(), &cause),
            }
        }
        Ok(())
    }

    /// Whether the program that the image has is over, or an operator wants it to be.
    fn is_to_end(&self, Assignment { service, intent, .. }: &Assignment) -> bool {
        let run = if self.record.is_of_another(*service) { 0 } else { self.record.run };
        let is_news = intent.revision > self.record.revision_for(*service);
        matches!(self.life, Life::Exited(_)) || is_news && (intent.stopped || intent.run > run)
    }
}
