//! Puts off the start of timed tests while the hypervisor withholds CPU. It changes no limit, and repeats nothing.

use std::time::Duration;

use crate::host::Times;

/// The span over which stolen time is judged.
const WINDOW: Duration = Duration::from_secs(1);
/// The host withholds CPU if it takes this share of what the cores asked for, and at least half a core.
const STOLEN_SHARE: f64 = 0.15;
const STOLEN_CORES: f64 = 0.5;
/// A whole run waits no longer than this, so that it ends on a host that is never calm.
const PATIENCE: Duration = Duration::from_secs(10 * 60);

/// Times are since the run began.
#[derive(Default)]
pub struct Calm {
    last_reading: (Duration, Times),
    is_withheld: bool,
    /// How long starts have been put off.
    pub waited: Duration,
}

impl Calm {
    pub fn note(&mut self, now: Duration, times: Times) {
        let (then, earlier) = self.last_reading;
        let span = now - then;
        if span < WINDOW {
            return;
        }
        if !self.lets_timed_tests_start() {
            self.waited += span;
        }
        let Times { busy, stolen } = times.since(earlier);
        self.is_withheld =
            stolen >= STOLEN_CORES * span.as_secs_f64() && stolen >= STOLEN_SHARE * (busy + stolen);
        self.last_reading = (now, times);
    }

    pub fn lets_timed_tests_start(&self) -> bool {
        !self.is_withheld || self.waited >= PATIENCE
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether timed tests may start after each second, of which these are the busy and the stolen cores.
    fn verdicts(seconds: impl IntoIterator<Item = (f64, f64)>) -> Vec<bool> {
        let (mut calm, mut times) = (Calm::default(), Times::default());
        let mut after = |(second, (busy, stolen)): (u64, (f64, f64))| {
            times = Times { busy: times.busy + busy, stolen: times.stolen + stolen };
            calm.note(Duration::from_secs(second), times);
            calm.lets_timed_tests_start()
        };
        (1..).zip(seconds).map(&mut after).collect()
    }

    #[test]
    fn timed_tests_wait_only_while_much_cpu_is_stolen() {
        let seconds = [(10.0, 0.0), (10.0, 5.0), (10.0, 1.0), (0.1, 0.1), (2.0, 1.0), (2.0, 0.0)];
        assert_eq!(verdicts(seconds), [true, false, true, true, false, true]);
    }

    #[test]
    fn a_host_that_is_never_calm_delays_the_run_by_a_bounded_time() {
        let verdicts = verdicts(std::iter::repeat_n((10.0, 5.0), 2000));
        assert_eq!(verdicts.iter().filter(|may_start| !**may_start).count() as u64, PATIENCE.as_secs());
        assert!(verdicts[1999]);
    }
}
