//! Two stacks in simulated time. A seed replays a failure.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use state::Moment;
use tcp::Options;

use crate::transfer::{Endpoint, Link};

#[derive(Debug)]
struct Trial {
    seed: u64,
    length: usize,
    bad_share: f64,
    /// The time between steps. An epoch is held for one step or more.
    step: Duration,
    held_steps: u32,
    takeover_chance: f64,
    buffer: u32,
}

impl Trial {
    /// Returns the simulated time taken.
    fn run(&self) -> Duration {
        println!("{self:?}");
        let options = Options { send_buffer: self.buffer, receive_buffer: self.buffer, ..Options::default() };
        let mut ends = [Endpoint::server(1400, self.length, options), Endpoint::client(1400, self.length)];
        let mut links = [0, 1].map(|side| Link::new(self.seed * 2 + side, self.bad_share, self.step));
        let mut random = StdRng::seed_from_u64(self.seed);
        let mut now = Moment(0);
        while !ends.iter().all(Endpoint::is_done) {
            now = now + self.step;
            assert!(now - Moment(0) < Duration::from_secs(300), "the transfer is stuck");
            for (side, end) in ends.iter_mut().enumerate() {
                while let Some(packet) = links[1 - side].arrival(now) {
                    end.receive(now, packet);
                }
                end.step(now, self.step * self.held_steps);
                end.release(now).into_iter().for_each(|packet| links[side].send(now, packet));
                if random.random_bool(self.takeover_chance) {
                    end.take_over(now);
                }
            }
        }
        assert_eq!(ends.map(|end| end.stack.counters().resets_sent), [0, 0]);
        now - Moment(0)
    }
}

const MILLISECOND: Duration = Duration::from_millis(1);

#[test]
fn streams_stay_whole_under_loss_held_output_and_takeovers() {
    for seed in crate::seeds(400) {
        let mut random = StdRng::seed_from_u64(seed);
        let trial = Trial {
            seed,
            length: 1 << random.random_range(0..20),
            bad_share: random.random_range(0.0..0.2),
            step: MILLISECOND,
            held_steps: random.random_range(0..8),
            takeover_chance: [0.0, 0.003, 0.05][random.random_range(0..3)],
            buffer: 1 << random.random_range(12..23),
        };
        trial.run();
    }
}

#[test]
fn streams_stay_whole_with_a_restore_after_every_step() {
    for seed in 0..10 {
        let (length, buffer) = (200_000, 8192 << seed);
        Trial {
            seed,
            length,
            bad_share: 0.1,
            step: MILLISECOND,
            held_steps: 0,
            takeover_chance: 1.0,
            buffer,
        }
        .run();
    }
}

#[test]
fn long_epochs_still_carry_megabytes_a_round_trip() {
    let (length, step, buffer) = (64 << 20, 25 * MILLISECOND, Options::default().send_buffer);
    let taken =
        Trial { seed: 0, length, bad_share: 0.0, step, held_steps: 0, takeover_chance: 0.0, buffer }.run();
    let round_trips = taken.div_duration_f64(2 * step);
    assert!(round_trips < 32.0, "{round_trips}");
}
