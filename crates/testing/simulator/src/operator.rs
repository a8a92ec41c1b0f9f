//! When a service has a right to hold, and what its operator does then.

use std::time::Duration;

use replica::{Holding, ORDER_LASTS, Refusal, Replica};
use state::Moment;
use wire::Durability;

use crate::Failure;
use crate::edge::Edge;
use crate::faults::Fault;
use crate::machine::MACHINES;
use crate::oracle::EpochId;
use crate::scenario::LOOK;
use crate::world::World;

const RECOVERY_LIMIT: Duration = Duration::from_secs(15);

impl World {
    /// Whether the service says that it can't go on, and has a right to.
    pub fn has_lost_its_state(&self) -> bool {
        let ruined = self.ruin.count;
        // Gateways stand in for one disk, unless they have lost their own memory.
        let has_had_no_grant = |edge: &Edge| edge.let_out == EpochId::default();
        let can_vouch = self.gateway_started.is_none()
            || !self.edges.iter().any(|edge| has_had_no_grant(edge) || edge.is_replacement);
        let lacks_proof = ruined > usize::from(can_vouch);
        let is_excused = |holding| match holding {
            Holding::MemoryLost => self.lost_memory && self.setup.durability == Durability::Memory,
            Holding::DisksLost(_) | Holding::AwaitingReturn(_) => lacks_proof,
            _ => ruined > 1,
        };
        let statuses = || self.machines.iter().filter_map(|machine| machine.status());
        let is_stuck = statuses().all(|status| status.holding.is_some())
            || statuses().any(|status| matches!(status.holding, Some(Holding::AnswersLost(_))));
        is_stuck && statuses().filter_map(|status| status.holding).any(is_excused)
    }

    /// Gives an order to the replica on a machine.
    pub fn order<T>(&mut self, index: usize, order: impl FnOnce(&mut Replica, Moment) -> T) -> Option<T> {
        let machine = &mut self.machines[index];
        let outcome = order(&mut machine.process.as_mut()?.replica, machine.clock.read(self.now));
        self.drive(index);
        Some(outcome)
    }

    /// Returns whether any replica took the operator's word.
    pub fn trust_disks(&mut self) -> bool {
        self.trace(format_args!("TRUST"));
        (0..MACHINES).filter(|index| self.order(*index, Replica::trust_disks) == Some(Ok(()))).count() > 0
    }

    pub fn order_recovery(&mut self, index: usize) -> Result<(), Failure> {
        self.trace(format_args!("RECOVER n{index}"));
        let unix_seconds = 1_800_000_000 + self.now.0 / 1_000_000_000;
        let outcome = self.order(index, |replica, now| replica.recover(now, unix_seconds));
        outcome
            .expect("it has a replica")
            .map_err(|why| self.failure(&format!("recovery was refused: {why}")))
    }

    /// Repeats that order for so long, or until it has been carried out or has ended.
    pub fn insist(&mut self, index: usize, span: Duration) -> Result<Result<(), Refusal>, Failure> {
        let end = self.now + span;
        let waits = |world: &Self| {
            let holding = world.machines[index].status().and_then(|status| status.holding);
            matches!(holding, Some(Holding::Recovering | Holding::StillServed(_)))
        };
        loop {
            self.run_for(LOOK)?;
            let outcome = self.order(index, |replica, now| replica.prolong_recovery(now, ORDER_LASTS));
            if self.now >= end || !waits(self) {
                // It may have been leaving, and be gone by now.
                return Ok(outcome.unwrap_or(Ok(())));
            }
        }
    }

    pub fn recover(&mut self) -> Result<(), Failure> {
        let last =
            |index: &usize| self.machines[*index].process.as_ref().map(|process| process.replica.last());
        let best = (0..MACHINES).max_by_key(last).expect("there are machines");
        if last(&best).is_some_and(|it| it.index == 0) && self.ruin.count >= 3 {
            self.summary.ended_with_no_copy = true;
            return Err(self.failure("no copy is left"));
        }
        self.summary.recoveries += 1;
        self.order_recovery(best)?;
        self.insist(best, RECOVERY_LIMIT)?
            .map_err(|why| self.failure(&format!("recovery was given up: {why}")))?;
        self.await_protection()?;
        self.run_for(Duration::from_secs(2))
    }

    /// A copy that the service went on without waits to be given up. Only an old disk can lead to that.
    pub fn empty_forked_disks(&mut self) {
        for index in 0..MACHINES {
            if self.machines[index].status().is_some_and(|status| status.holding == Some(Holding::Forked)) {
                self.oracle.require(self.ruin.count > 0, "a sound replica took itself for forked");
                let down = self.inflict(Fault::PowerCut(index)).expect("a power cut needs repair");
                self.machines[index].disk.contents = Default::default();
                self.repair(down);
            }
        }
    }
}
