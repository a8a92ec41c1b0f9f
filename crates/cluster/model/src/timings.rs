//! A histogram of durations, small enough to travel with every count.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::bounds::{Bounded, Cuts};

/// The upper bounds of all buckets but the last.
const BOUNDS_MICROS: [u64; 15] = [
    100, 250, 500, 1_000, 2_000, 3_000, 5_000, 10_000, 25_000, 50_000, 100_000, 250_000, 500_000, 1_000_000,
    3_000_000,
];

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Timings {
    pub count: u64,
    pub total: Duration,
    buckets: [u64; BOUNDS_MICROS.len() + 1],
}

impl Timings {
    pub fn add(&mut self, span: Duration) {
        self.add_times(span, 1);
    }

    pub fn add_times(&mut self, span: Duration, times: u32) {
        self.count += u64::from(times);
        self.total += span * times;
        let bucket = BOUNDS_MICROS.partition_point(|bound| Duration::from_micros(*bound) < span);
        self.buckets[bucket] += u64::from(times);
    }

    /// Each bucket's upper bound in seconds, and how many spans fell into it.
    pub fn buckets(&self) -> impl Iterator<Item = (f64, u64)> {
        let bounds = BOUNDS_MICROS.into_iter().map(|micros| micros as f64 / 1e6);
        bounds.chain([f64::INFINITY]).zip(self.buckets)
    }

    /// What has been added since these timings were `earlier`.
    pub fn since(&self, earlier: &Self) -> Self {
        Self {
            count: self.count.saturating_sub(earlier.count),
            total: self.total.saturating_sub(earlier.total),
            buckets: std::array::from_fn(|index| self.buckets[index].saturating_sub(earlier.buckets[index])),
        }
    }

    /// The seconds that this share of the spans stayed within, if each bucket is filled evenly.
    pub fn quantile(&self, share: f64) -> Option<f64> {
        let (mut rank, mut lower) = (share * self.count as f64, 0.0);
        for (upper, count) in self.buckets() {
            if count > 0 && rank <= count as f64 {
                return Some(if upper.is_finite() {
                    lower + (upper - lower) * rank / count as f64
                } else {
                    lower
                });
            }
            (rank, lower) = (rank - count as f64, upper);
        }
        None
    }
}

impl Bounded for Timings {
    fn bound(&mut self, cuts: &mut Cuts) {
        let Self { count, buckets, total: _ } = self;
        buckets.iter_mut().chain([count]).for_each(|figure| cuts.figure(figure));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantiles_are_of_what_came_since() {
        let mut timings = Timings::default();
        timings.add(Duration::from_secs(60));
        let earlier = timings.clone();
        assert_eq!(earlier.quantile(0.5), Some(3.0));
        assert_eq!(timings.since(&earlier).quantile(0.5), None);
        (0..10).for_each(|_| timings.add(Duration::from_millis(2)));
        assert_eq!(timings.since(&earlier).quantile(0.5), Some(0.0015));
    }
}
