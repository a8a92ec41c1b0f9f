//! When a primary and its program should keep to one core of their own.
//!
//! They run in turn, and on a busy machine Linux moves them about: each start is then cold, and two services wait
//! for one core while another is idle. A *home* ends both. It suits only a service that is busy and yet fits one core.

use std::time::{Duration, Instant};

use budget::settings::home::{BETTER_ELSEWHERE, BUSY_MACHINE, CORES, MOST_PROCESSES, PARALLEL_CUTS, PERIOD};
use hosting::family;

#[derive(Default)]
pub(super) struct Home {
    /// The last review, and the service's CPU time then, if that was of interest.
    last: Option<(Instant, Option<Duration>)>,
    /// Cuts in a row at which several of the program's threads were computing.
    parallel_cuts: u32,
    has_output: bool,
    pub is_wanted: bool,
}

impl Home {
    /// A collection can't wait for the next review.
    pub fn note_cut(&mut self, has_output: bool, is_parallel: bool) {
        self.has_output |= has_output;
        self.parallel_cuts = if is_parallel { self.parallel_cuts.saturating_add(1) } else { 0 };
        self.is_wanted &= self.parallel_cuts < PARALLEL_CUTS;
    }

    /// Returns whether a period has ended.
    pub fn review(
        &mut self,
        now: Instant,
        idle_share: f64,
        is_overloaded: bool,
        cpu_time: impl FnOnce() -> Option<Duration>,
    ) -> bool {
        if self.last.is_some_and(|(at, _)| now < at + PERIOD) {
            return false;
        }
        let is_of_interest = std::mem::take(&mut self.has_output) && idle_share < BUSY_MACHINE;
        let spent = is_of_interest.then(cpu_time).flatten();
        let cores = self
            .last
            .replace((now, spent))
            .and_then(|(at, before)| Some(spent?.saturating_sub(before?).div_duration_f64(now - at)));
        let is_crowded = self.is_wanted && is_overloaded && idle_share > BETTER_ELSEWHERE;
        self.is_wanted =
            cores.is_some_and(|it| CORES.contains(&it)) && !is_crowded && self.parallel_cuts < PARALLEL_CUTS;
        true
    }

    /// A home is given up at the first review without output, which an idle replica must wake for.
    pub fn deadline(&self) -> Option<Instant> {
        self.last.filter(|_| self.is_wanted).map(|(at, _)| at + PERIOD)
    }
}

/// Of this replica and its program, unless that has too many processes for a home.
pub(super) fn own_cpu_time() -> Option<Duration> {
    let members = Vec::from_iter(family::members(rustix::process::getpid()).take(MOST_PROCESSES + 1));
    (members.len() <= MOST_PROCESSES).then(|| members.iter().map(family::Member::cpu_time).sum())
}

#[cfg(test)]
mod tests {
    use super::*;

    struct Bench {
        home: Home,
        now: Instant,
        spent: Duration,
    }

    impl Bench {
        fn settled() -> Self {
            let mut bench = Self { home: Home::default(), now: Instant::now(), spent: Duration::ZERO };
            assert!(!bench.serve(0.5, 0.1, false) && bench.serve(0.5, 0.1, false));
            bench
        }

        fn serve(&mut self, cores: f64, idle_share: f64, is_overloaded: bool) -> bool {
            (self.now, self.spent) = (self.now + PERIOD, self.spent + PERIOD.mul_f64(cores));
            self.home.note_cut(true, false);
            assert!(self.home.review(self.now, idle_share, is_overloaded, || Some(self.spent)));
            self.home.is_wanted
        }
    }

    #[test]
    fn a_home_is_for_a_busy_service_that_fits_one_core_of_a_busy_machine() {
        for (cores, idle_share, stays) in
            [(0.6, 0.1, true), (0.05, 0.1, false), (0.99, 0.1, false), (0.6, 0.8, false)]
        {
            assert_eq!(Bench::settled().serve(cores, idle_share, false), stays, "{cores} {idle_share}");
        }
    }

    #[test]
    fn a_crowded_home_is_left_only_if_other_cores_have_time_and_another_is_then_tried() {
        let mut bench = Bench::settled();
        assert_eq!(
            [0.02, 0.3, 0.3].map(|idle_share| bench.serve(0.5, idle_share, true)),
            [true, false, true]
        );
    }

    #[test]
    fn threads_that_compute_side_by_side_leave_at_once() {
        let mut bench = Bench::settled();
        bench.home.note_cut(false, true);
        assert!(bench.home.is_wanted);
        (1..PARALLEL_CUTS).for_each(|_| bench.home.note_cut(false, true));
        assert!(!bench.home.is_wanted);
    }

    #[test]
    fn an_idle_service_gives_its_home_up() {
        let mut home = Bench::settled().home;
        home.review(home.deadline().unwrap(), 0.1, false, || unreachable!("it has had no output"));
        assert!(!home.is_wanted && home.deadline().is_none());
    }
}
