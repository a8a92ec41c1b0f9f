//! Restarts on disks whose every sync takes 100 to 400 ms. Each sync that waits for another then shows in the stall.

use std::time::Duration;

use rand::Rng;
use wire::Durability;

use crate::Failure;
use crate::faults::Fault;
use crate::scenario::STALL_LIMIT;
use crate::world::{Event, Setup, World};

/// Long enough for every client that asks at all to have asked.
const OUTAGE: Duration = Duration::from_millis(1500);

/// Counts the longest run of syncs, on any disks, of which each began after the last had ended.
#[derive(Default)]
pub struct SyncChain {
    pub length: u32,
    /// That, when the first request had been carried out and committed.
    pub at_first_answer: Option<u32>,
}

impl Setup {
    /// With the product's own limits, since a small window would only add round trips.
    pub fn with_slow_syncs(self, random: &mut impl Rng) -> Self {
        let least_sync = Duration::from_millis(random.random_range(100..=400));
        Self { least_sync, durability: Durability::Disk, limits: Default::default(), ..self }
    }
}

impl World {
    pub fn restart_on_slow_disks(&mut self) -> Result<(), Failure> {
        let all = self.shuffled_members();
        let each =
            |machines: &[usize], fault: fn(_) -> _| Vec::from_iter(machines.iter().copied().map(fault));
        let (lost, left) = all.split_at(all.len() / 2);
        self.restart("power cut", &each(&all, Fault::PowerCut))?;
        self.restart("all killed", &each(&all, Fault::KillProcess))?;
        self.strike(each(lost, Fault::PowerCut));
        self.expect_service("a machine was lost")?;
        self.restart("two killed, one lost", &each(left, Fault::KillProcess))?;
        self.restart("one killed, one lost", &Vec::from_iter(self.primary().map(Fault::KillProcess)))?;
        self.restart("reboot, one lost", &Vec::from_iter(self.primary().map(Fault::PowerCut)))
    }

    fn restart(&mut self, name: &'static str, faults: &[Fault]) -> Result<(), Failure> {
        // A store syncs its log as it opens, which is the first of the run.
        for down in self.strike(faults.iter().cloned()) {
            self.after(OUTAGE + self.setup.least_sync, Event::Repair(down));
        }
        self.run_for(OUTAGE)?;
        self.sync_chain = SyncChain { length: 1, at_first_answer: None };
        self.expect_service(name)?;
        self.summary.stalls.push((name, self.check_stalls(name)?));
        let count =
            self.sync_chain.at_first_answer.ok_or_else(|| self.failure("no request was carried out"))?;
        self.summary.syncs_in_a_row.push((name, count));
        self.run_for(STALL_LIMIT)
    }
}
