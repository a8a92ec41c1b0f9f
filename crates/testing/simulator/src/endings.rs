//! Faults that are never repaired, or not for long: machines that are lost for good, an input that makes
//! every primary's sandbox fail, work that takes seconds wherever it is done, and a machine that goes deaf
//! while another copies from it.

use std::time::Duration;

use detector::ThreadState;
use rand::Rng;
use rand::seq::SliceRandom;
use replica::Holding;
use wire::Durability;

use crate::faults::{Fault, isolation, links_around};
use crate::scenario::{LOOK, STALL_LIMIT};
use crate::world::{Event, World};
use crate::{Failure, Replicas};

/// As long as a daemon takes to start another process.
const RESTART: Duration = Duration::from_millis(200);
const POISONED_FOR: Duration = Duration::from_secs(10);
/// Each replica tries after 0.25, 0.5, 1, 2 and 4 s.
const MOST_TRIES: u64 = 6;

impl World {
    pub fn ending(&mut self) -> Result<(), Failure> {
        match self.random.random_range(0..10) {
            0 => self.poison(),
            1..4 => self.lose_a_machine(),
            4 => self.be_slow(),
            5 => self.deafen_a_source(),
            6 if self.size() == 3 => self.lose_two_machines(),
            7 => self.recover_in_vain(),
            _ => Ok(()),
        }
    }

    /// A group of five loses two. Before they are replaced, two of the others restart.
    fn lose_a_machine(&mut self) -> Result<(), Failure> {
        let members = self.shuffled_members();
        let lost =
            self.strike([&members[0]].into_iter().chain(members.get(4)).map(|it| Fault::PowerCut(*it)));
        self.expect_service("a machine was lost")?;
        if self.setup.durability == Durability::Disk {
            let victims = &members[1..self.random.random_range(2..=3)];
            let downs = Vec::from_iter(victims.iter().filter_map(|it| self.inflict(Fault::KillProcess(*it))));
            self.clients.iter_mut().for_each(|client| client.restart_timing(self.now));
            self.run_for(RESTART)?;
            downs.into_iter().for_each(|down| self.repair(down));
            self.run_for(STALL_LIMIT)?;
            self.check_stalls("a process restarted beside a lost machine")?;
        }
        let must_remember = self.primary().filter(|_| self.setup.durability == Durability::Memory);
        let victim = if must_remember == Some(members[1]) { members[2] } else { members[1] };
        self.reboot_beside_the_lost(victim)?;
        // A group of five needs all machines.
        if self.options.replicas != Replicas::Three {
            lost.into_iter().for_each(|down| self.repair(down));
        }
        self.inflict(Fault::Drain(members[0]));
        self.await_protection()
    }

    /// Only the gateways can show that its disk is not an old one. If one has restarted, an operator must.
    fn reboot_beside_the_lost(&mut self, victim: usize) -> Result<(), Failure> {
        let restarts_gateway = self.gateway_started.is_some() || self.random.random();
        let faults = [Some(Fault::PowerCut(victim)), restarts_gateway.then_some(Fault::KillGateway(0))];
        let downs = Vec::from_iter(faults.into_iter().flatten().filter_map(|fault| self.inflict(fault)));
        downs.into_iter().for_each(|down| self.repair(down));
        if !restarts_gateway {
            return self.expect_service("a machine rebooted beside a lost one");
        }
        self.run_for(Duration::from_secs(3))?;
        let mut statuses = self.machines.iter().filter_map(|machine| machine.status());
        if !statuses.all(|status| matches!(status.holding, Some(Holding::AwaitingReturn(_)))) {
            return Err(self.failure("a rebooted replica did not wait for the lost machine"));
        }
        let is_accepted = self.trust_disks();
        self.oracle.require(is_accepted, "no replica took the operator's word");
        self.clients.iter_mut().for_each(|client| client.stop_backing_off(self.now));
        self.expect_service("an operator vouched for the disks")
    }

    /// Two machines stay off, and the copy that is left goes on with new ones.
    fn lose_two_machines(&mut self) -> Result<(), Failure> {
        let mut lost = self.shuffled_members();
        let survivor = lost.remove(0);
        lost.iter().for_each(|index| _ = self.inflict(Fault::PowerCut(*index)));
        self.gone.extend(lost);
        self.oracle.saved_data_may_be_lost = true;
        self.run_for(STALL_LIMIT)?;
        if self.machines[survivor].status().is_none_or(|status| status.holding.is_none()) {
            return Err(self.failure("a lone copy does not say that it holds"));
        }
        self.recover()?;
        self.expect_service("one copy was told to go on")
    }

    /// A recovery is ordered while one copy is only cut off from the other two, and then they meet again.
    fn recover_in_vain(&mut self) -> Result<(), Failure> {
        let stale = self.shuffled_members()[0];
        let cut = self.inflict(Fault::Cut(links_around(&[stale]))).expect("a cut is repaired");
        self.expect_service("a machine was cut off")?;
        let service = self.service;
        self.order_recovery();
        self.await_live()?;
        self.repair(cut);
        self.await_protection()?;
        self.expect_service("an order to recover came to nothing")?;
        if self.service != service {
            return Err(self.failure("a stale copy was recovered beside a living majority"));
        }
        Ok(())
    }

    pub fn shuffled_members(&mut self) -> Vec<usize> {
        let mut members = self.members();
        assert_eq!(members.len(), self.size());
        members.shuffle(&mut self.random);
        members
    }

    pub fn expect_service(&mut self, cause: &str) -> Result<(), Failure> {
        self.clients.iter_mut().for_each(|client| client.restart_timing(self.now));
        self.run_for(STALL_LIMIT + LOOK)?;
        self.check_stalls(cause).map(drop)
    }

    /// Any replicas are busy for seconds, and then a restore takes as long. Neither may depose anyone.
    fn be_slow(&mut self) -> Result<(), Failure> {
        let before = self.summary.promotions;
        for member in self.members() {
            let long = self.up_to(Duration::from_secs(8));
            let busy = self.inflict(Fault::Hang(member, ThreadState::Runnable)).expect("a hang ends");
            self.after(long, Event::Repair(busy));
        }
        self.run_for(Duration::from_secs(8))?;
        self.expect_service("replicas were busy")?;
        self.await_protection()?;

        self.place(self.desired.members.clone(), None);
        self.run_for(Duration::from_secs(1))?;
        self.restore_time = Duration::from_secs(5);
        self.primary().and_then(|primary| self.inflict(Fault::KillProgram(primary)));
        self.run_for(self.restore_time + Duration::from_secs(1))?;
        self.expect_service("a slow restore")?;
        self.restore_time = Duration::ZERO;
        if self.summary.promotions != before + 1 {
            return Err(self.failure("a replica that was only slow was deposed"));
        }
        Ok(())
    }

    /// The other two must finish the copy between them.
    fn deafen_a_source(&mut self) -> Result<(), Failure> {
        let backup =
            self.members().into_iter().find(|it| Some(*it) != self.primary()).expect("it has backups");
        let paused = self.inflict(Fault::Pause(backup)).expect("a pause ends");
        self.run_for(Duration::from_secs(4))?;
        self.repair(paused);
        for _ in 0..1000 {
            if let Some(source) = self.machines[backup].process.as_ref().and_then(|it| it.copies_from()) {
                let cut = self.inflict(isolation(source, true, false)).expect("a cut is repaired");
                self.expect_service("the source of a copy went deaf")?;
                self.repair(cut);
                break;
            }
            self.run_for(Duration::from_micros(500))?;
        }
        self.await_protection()
    }

    fn poison(&mut self) -> Result<(), Failure> {
        let (before, end) = (self.summary.promotions, self.now + POISONED_FOR);
        let says_why = |world: &Self| {
            let mut statuses = world.machines.iter().filter_map(|machine| machine.status());
            statuses.all(|status| matches!(status.holding, Some(Holding::ProgramFails(_))))
        };
        self.trace(format_args!("POISON"));
        self.is_poisoned = true;
        let mut has_said_why = false;
        while self.now < end {
            self.run_for(LOOK)?;
            has_said_why |= says_why(self);
        }
        self.is_poisoned = false;
        if self.summary.promotions - before > MOST_TRIES * self.size() as u64 || !has_said_why {
            return Err(self.failure("failovers that brought no progress did not back off"));
        }
        // The longest wait that a replica can have come to, after earlier failures.
        self.run_for(Duration::from_secs(32))?;
        self.expect_service("the poison was gone")?;
        self.await_protection()
    }
}
