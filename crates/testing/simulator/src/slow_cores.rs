//! Machines that stand still for a share of the time. Their replicas really do. What a primary's clients feel, and what
//! a daemon reads of its machine, follows from that share, since the simulated program takes no time.

use std::time::Duration;

use detector::settings::moves::NOTICEABLE;
use detector::{Reading, Waiting};
use rand::Rng;
use replica::Input;
use state::Moment;

use crate::faults::Fault;
use crate::machine::{Happening, MACHINES};
use crate::world::World;

const PERIOD: Duration = Duration::from_millis(20);
/// Of a machine's one core.
const NEEDED_BY_A_PRIMARY: f32 = 0.6;

impl World {
    /// How long an event for that machine's replica must wait.
    pub fn stands_still_for(&self, index: usize) -> Duration {
        let into_period = Duration::from_nanos(self.now.0 % PERIOD.as_nanos() as u64);
        (PERIOD * self.machines[index].withheld_percent.into() / 100).saturating_sub(into_period)
    }

    pub fn slow_some_machines(&mut self) {
        for index in 0..MACHINES {
            if self.random.random_bool(if self.primary() == Some(index) { 0.7 } else { 0.1 }) {
                let percent = self.random.random_range(30..=90);
                self.inflict_for_a_while(Fault::SlowCores(index, percent));
            }
        }
    }

    /// Gives a daemon what it learns of its cores and of its clients in one tick, which is `span` long.
    pub fn feel_cores(&mut self, index: usize, span: Duration) {
        let machine = &mut self.machines[index];
        let (now, daemon): (Moment, _) = (machine.clock.read(self.now), &mut machine.daemon);
        let withheld = f32::from(machine.withheld_percent) / 100.0;
        let used = if daemon.has_primary { NEEDED_BY_A_PRIMARY.min(1.0 - withheld) } else { 0.0 };
        if daemon.detector.wants_readings() {
            let idle = if daemon.is_starved { 0.0 } else { 1.0 - used };
            let threads = if daemon.is_starved { 100.0 } else { 1.0 + used };
            let share = daemon.detector.wants_trial().then_some((1.0 - withheld) / threads);
            daemon.detector.note_reading(Reading { idle, usually_idle: idle, withheld, cores: 1, share });
        }
        let worked_off = span.mul_f32((1.0 - withheld) / NEEDED_BY_A_PRIMARY);
        daemon.backlog = (daemon.backlog + span).saturating_sub(worked_off) * daemon.has_primary.into();
        if daemon.hang.is_none() {
            let process = machine.process.as_ref().filter(|_| daemon.backlog >= NOTICEABLE);
            let waiting = |heirs| Waiting { wait: daemon.backlog, used, heirs, ..Waiting::default() };
            daemon.waiting = process.map(|it| (now, waiting(it.replica.successors())));
        }
    }

    pub fn pass_handovers(&mut self, index: usize) {
        let detector = &mut self.machines[index].daemon.detector;
        detector.flights();
        for (_, heir) in detector.handovers() {
            self.trace(format_args!("n{index} should hand over to {heir}"));
            self.summary.flights += 1;
            self.happen_after(Duration::ZERO, index, Happening::Input(Input::HandOver(heir)));
        }
    }
}
