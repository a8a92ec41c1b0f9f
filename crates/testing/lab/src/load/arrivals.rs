//! When requests are due.

use std::ops::Range;
use std::time::{Duration, Instant};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rand_distr::Exp1;

const BURST: Duration = Duration::from_millis(200);
/// From the end of one burst to the start of the next.
const CALM: Range<Duration> = Duration::from_millis(1300)..Duration::from_millis(2300);
/// The rate is doubled for a tenth of the time.
const MEAN_OVER_CALM: f64 = 1.1;

/// Poisson arrivals, whose rate doubles for 200 ms about every 2 s.
pub(super) struct Bursts {
    random: StdRng,
    /// The one under way, or the next.
    burst: Range<Instant>,
}

impl Bursts {
    pub fn new(seed: u64, now: Instant) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let start = now + CALM.end.mul_f64(random.random());
        Self { random, burst: start..start + BURST }
    }

    pub fn after(&mut self, mut last: Instant, mean_rate: u32) -> Instant {
        loop {
            while last >= self.burst.end {
                let start = self.burst.end + self.random.random_range(CALM);
                self.burst = start..start + BURST;
            }
            let (factor, change) =
                if last < self.burst.start { (1.0, self.burst.start) } else { (2.0, self.burst.end) };
            let rate = factor * f64::from(mean_rate) / MEAN_OVER_CALM;
            let next = last + Duration::from_secs_f64(self.random.sample::<f64, _>(Exp1) / rate);
            if next < change {
                return next;
            }
            // A Poisson process has no memory, so it can be drawn anew from where its rate changes.
            last = change;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_mean_rate_is_kept_and_a_tenth_of_the_time_has_twice_the_rest() {
        let start = Instant::now();
        let (mut bursts, mut at, mut counts) = (Bursts::new(1, start), start, [0; 10_000]);
        while let Some(count) = counts.get_mut((at - start).as_millis() as usize / 20) {
            *count += 1;
            at = bursts.after(at, 4000);
        }
        assert!((795_000..805_000).contains(&counts.iter().sum::<u32>()));
        counts.sort();
        assert!((70..78).contains(&counts[4500]) && (138..150).contains(&counts[9500]));
    }
}
