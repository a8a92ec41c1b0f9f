//! When a service has a right to hold, and what its operator does then.

use std::time::Duration;

use records::founding::Command;
use records::{RecordState, recovery};
use replica::{Holding, Replica};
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
        let ruined = self.ruin.count + usize::from(self.ruin.lacks_a_copy);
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
        (0..MACHINES)
            .filter(|index| {
                self.order(*index, |it, now| it.trust_disks(now, wire::Trust::NotRolledBack)) == Some(Ok(()))
            })
            .count()
            > 0
    }

    pub fn order_recovery(&mut self) {
        self.trace(format_args!("RECOVER"));
        self.command = Command::Running;
        if let Some(live) = self.changeable().filter(|it| it.state() == RecordState::Live) {
            self.write(recovery::suspend(&live));
        }
    }

    pub fn is_live(&self) -> bool {
        self.etcd.record.as_ref().is_some_and(|it| it.state() == RecordState::Live)
    }

    /// Until a founding or a recovery is finished, or given up.
    pub fn await_live(&mut self) -> Result<(), Failure> {
        let limit = self.now + RECOVERY_LIMIT;
        while !self.is_live() {
            if self.now >= limit {
                return Err(self.failure("the record did not go live"));
            }
            self.run_for(LOOK)?;
        }
        self.command = Command::Ended;
        Ok(())
    }

    pub fn recover(&mut self) -> Result<(), Failure> {
        let mut processes = self.machines.iter().filter_map(|machine| machine.process.as_ref());
        if processes.all(|process| process.replica.last().index == 0) && self.ruin.count >= 3 {
            self.summary.ended_with_no_copy = true;
            return Err(self.failure("no copy is left"));
        }
        self.order_recovery();
        self.await_live()?;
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
