//! Whether clients wait for long work, which goes faster if the program is disturbed less.
//!
//! Its other clients pay for that. So it ends after a while: connections that nobody means to accept, or a child that
//! never ends, would have them pay for good.

use std::time::Duration;

use kernel::Kernel;
use state::Moment;

/// More spaces and connections than this, waiting for their turns, take several epochs to serve.
pub(crate) const CROWD: usize = 40;
/// A close that has waited this long for another process is not waiting for a brief job.
const LATE_CLOSE: Duration = Duration::from_millis(250);
const LONGEST_SPELL: Duration = Duration::from_secs(10);
/// A spell is over only once its cause has been gone for this long.
const BETWEEN_SPELLS: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Arrears {
    crowd: Spell,
    close: Spell,
}

impl Arrears {
    /// Reading the clock takes a host call, so `now` is asked only in a spell.
    pub fn review(&mut self, kernel: &Kernel, ready_spaces: usize, now: impl Fn() -> Moment) -> bool {
        let has_crowd = ready_spaces + kernel.unaccepted_connections() > CROWD;
        let has_late_close = kernel.oldest_held_close().is_some_and(|since| now() >= since + LATE_CLOSE);
        self.crowd.review(has_crowd, &now) | self.close.review(has_late_close, &now)
    }
}

#[derive(Default)]
struct Spell {
    began: Option<Moment>,
    gone_since: Option<Moment>,
}

impl Spell {
    /// Says whether the cause is there, and still counts.
    fn review(&mut self, has_cause: bool, now: impl Fn() -> Moment) -> bool {
        if self.gone_since.is_some_and(|since| now() >= since + BETWEEN_SPELLS) {
            *self = Self::default();
        }
        if has_cause {
            self.gone_since = None;
            return now() < *self.began.get_or_insert_with(&now) + LONGEST_SPELL;
        }
        if self.began.is_some() {
            self.gone_since.get_or_insert_with(now);
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cause_that_lasts_counts_again_only_once_it_has_been_gone_for_a_while() {
        let mut spell = Spell::default();
        let mut at = |ms, has_cause| spell.review(has_cause, || Moment(0) + Duration::from_millis(ms));
        assert!(!at(0, false) && at(5_000, true) && at(14_000, true));
        assert!(!at(15_000, true) && !at(60_000, true));
        assert!(!at(60_100, false) && !at(60_200, true));
        assert!(!at(60_300, false) && at(62_000, true));
    }
}
