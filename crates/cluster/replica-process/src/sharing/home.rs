//! When a primary should keep to one core of its own.
//!
//! It and its program run in turn, and Linux moves them about: each start is then cold, and two services wait for one
//! core while another is idle. A *home* ends both. Only the primary's own thread is bound to it. The program is woken
//! there, but what it runs side by side, as in a garbage collection, may have any core.

use std::time::{Duration, Instant};

use budget::settings::home::{BETTER_ELSEWHERE, LEAST_WORK, PERIOD, SERVING};

/// How long the primary's thread has run and has waited for a core so far, and how long its program has had requests in hand.
#[derive(Clone, Copy, Default)]
pub(super) struct Spent {
    pub running: Duration,
    pub queued: Duration,
    pub serving: Duration,
}

#[derive(Default)]
pub(super) struct Home {
    /// The last review, and what had been spent then, if that was of interest.
    last: Option<(Instant, Option<Spent>)>,
    has_output: bool,
    pub is_wanted: bool,
    /// Whether one carrier is too few for the program's requests, and there are cores for more.
    pub is_outgrown: bool,
}

impl Home {
    pub fn note_output(&mut self) {
        self.has_output = true;
    }

    /// Returns whether a period has ended.
    pub fn review(
        &mut self,
        now: Instant,
        idle_share: f64,
        is_overloaded: bool,
        spent: impl FnOnce() -> Spent,
    ) -> bool {
        if self.last.is_some_and(|(at, _)| now < at + PERIOD) {
            return false;
        }
        let spent = std::mem::take(&mut self.has_output).then(spent);
        let last = self.last.replace((now, spent));
        let share = |part: fn(Spent) -> Duration| {
            let since = |(at, before): (Instant, Option<Spent>)| {
                Some(part(spent?).saturating_sub(part(before?)).div_duration_f64(now - at))
            };
            last.and_then(since).unwrap_or(0.0)
        };
        let has_room = idle_share > BETTER_ELSEWHERE;
        let is_crowded = self.is_wanted && is_overloaded && has_room;
        // One that others keep from running has no less to do.
        let denied = if self.is_wanted { share(|it| it.queued) } else { 0.0 };
        self.is_wanted = share(|it| it.running) + denied >= LEAST_WORK && !is_crowded;
        let enough = if self.is_outgrown { SERVING.start } else { SERVING.end };
        self.is_outgrown = has_room && share(|it| it.serving) >= enough;
        true
    }

    /// A home is given up at the first review without output, which an idle replica must wake for.
    pub fn deadline(&self) -> Option<Instant> {
        self.last.filter(|_| self.is_wanted).map(|(at, _)| at + PERIOD)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    struct Bench {
        home: Home,
        now: Instant,
        spent: Spent,
    }

    impl Bench {
        fn settled() -> Self {
            let mut bench = Self { home: Home::default(), now: Instant::now(), spent: Spent::default() };
            assert!(!bench.serve(0.2, 0.1, false).is_wanted && bench.serve(0.2, 0.1, false).is_wanted);
            bench
        }

        /// The primary and its program each take this share of a period.
        fn serve(&mut self, share: f64, idle_share: f64, is_overloaded: bool) -> &Home {
            let spent = self.spent.running + PERIOD.mul_f64(share);
            (self.now, self.spent) =
                (self.now + PERIOD, Spent { running: spent, serving: spent, ..self.spent });
            self.home.note_output();
            assert!(self.home.review(self.now, idle_share, is_overloaded, || self.spent));
            &self.home
        }
    }

    #[test]
    fn a_home_is_for_a_busy_service_on_any_machine() {
        for (share, idle_share, stays) in [(0.3, 0.1, true), (0.02, 0.1, false), (0.5, 0.8, true)] {
            assert_eq!(
                Bench::settled().serve(share, idle_share, false).is_wanted,
                stays,
                "{share} {idle_share}"
            );
        }
    }

    #[test]
    fn waiting_for_a_core_keeps_a_home_but_earns_none() {
        let mut bench = Bench::settled();
        let stays = [0.9, 0.0, 0.9].map(|queued| {
            bench.spent.queued += PERIOD.mul_f64(queued);
            bench.serve(0.02, 0.0, false).is_wanted
        });
        assert_eq!(stays, [true, false, false]);
    }

    #[test]
    fn a_crowded_home_is_left_only_if_other_cores_have_time_and_another_is_then_tried() {
        let mut bench = Bench::settled();
        let stays = [0.02, 0.3, 0.3].map(|idle_share| bench.serve(0.3, idle_share, true).is_wanted);
        assert_eq!(stays, [true, false, true]);
    }

    #[test]
    fn a_program_that_is_mostly_serving_gets_more_carriers_while_cores_are_idle() {
        let mut bench = Bench::settled();
        let periods = [(0.4, 0.5), (0.8, 0.5), (0.4, 0.5), (0.1, 0.5), (0.8, 0.02)];
        let outgrown = periods.map(|(share, idle_share)| bench.serve(share, idle_share, false).is_outgrown);
        assert_eq!(outgrown, [false, true, true, false, false]);
    }

    #[test]
    fn an_idle_service_gives_its_home_up() {
        let mut home = Bench::settled().home;
        home.review(home.deadline().unwrap(), 0.1, false, || unreachable!("it has had no output"));
        assert!(!home.is_wanted && home.deadline().is_none());
    }
}
