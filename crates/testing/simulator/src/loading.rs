//! A process that takes part before it has loaded its image. That takes time, pauses as its replica says, and may fail.
//!
//! A load that finds the checkpoint damaged is a disk that is wiped meanwhile, which the storms bring.

use std::time::Duration;

use rand::Rng;
use replica::{Input, Precedence};

use crate::faults::Fault;
use crate::machine::Happening;
use crate::oracle::EpochId;
use crate::world::World;

const STEP: Duration = Duration::from_millis(50);
const MOST_STEPS: u32 = 20;
const FAILS: f64 = 0.1;
const RESTART: Duration = Duration::from_millis(100);

impl World {
    /// For a process that is starting. As a daemon has it, the one after a failed load loads before it takes part.
    /// So does one that founds a group.
    pub fn begin_load(&mut self, index: usize, is_founder: bool) {
        let machine = &mut self.machines[index];
        let is_large = self.options.loads_late && machine.disk.contents.saved.mark.index > 0;
        machine.is_unloaded = is_large && !is_founder && !machine.is_unloaded;
        let Some(process) = machine.process.as_mut().filter(|_| machine.is_unloaded) else { return };
        let image = process.image.take().expect("it is the disk's");
        process.replica.handle(machine.clock.read(self.now), Input::Loading(true));
        let steps = self.random.random_range(0..MOST_STEPS);
        self.happen_after(STEP, index, Happening::Loading { image, steps });
    }

    pub fn go_on_loading(&mut self, index: usize, image: EpochId, steps: u32) {
        let machine = &mut self.machines[index];
        let (now, Some(process)) = (machine.clock.read(self.now), &mut machine.process) else { return };
        self.summary.early_votes +=
            u64::from(process.replica.is_voter() && process.replica.status().primary.is_some());
        // The product ends a pause after a while. Without that, replicas which wait for each other show as a stall.
        if let Some(left) =
            steps.checked_sub(u32::from(process.replica.precedence(now) != Precedence::Behind))
        {
            self.happen_after(STEP, index, Happening::Loading { image, steps: left });
        } else if self.random.random_bool(FAILS) {
            self.inflict_for(Fault::KillProcess(index), RESTART);
        } else {
            (process.image, machine.is_unloaded) = (Some(image), false);
            process.replica.handle(now, Input::Loading(false));
            self.drive(index);
        }
    }
}
