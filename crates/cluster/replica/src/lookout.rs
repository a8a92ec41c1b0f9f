//! Before a recovery: whether the old group lives on, out of this replica's reach and within a gateway's.
//!
//! Each question makes a gateway look for a primary, so its first answers can't know of one. Only the time that it
//! is seen to have looked in vain counts. Its silence counts only once it has lasted as long.

use std::collections::BTreeMap;
use std::time::Duration;

use state::Moment;
use wire::GatewayId;
use wire::traffic::LONGEST_LEASE;

/// A majority that takes longer than a lease to answer can let nothing out. It gets as long again to elect a primary.
const ENOUGH: Duration = LONGEST_LEASE.saturating_mul(2);
pub(crate) const INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct Lookout {
    since: Moment,
    searches: BTreeMap<GatewayId, Search>,
}

struct Search {
    last_answer: Moment,
    in_vain: Duration,
    has_found: bool,
}

impl Search {
    fn is_over(&self, now: Moment) -> bool {
        self.in_vain >= ENOUGH || now >= self.last_answer + ENOUGH
    }
}

impl Lookout {
    pub fn new(now: Moment) -> Self {
        Self { since: now, searches: BTreeMap::new() }
    }

    /// For so long this replica asked nothing and read nothing.
    pub fn excuse(&mut self, delay: Duration) {
        let answers = self.searches.values_mut().map(|search| &mut search.last_answer);
        answers.chain([&mut self.since]).for_each(|at| *at = *at + delay);
    }

    pub fn on_answer(&mut self, now: Moment, gateway: GatewayId, is_leased: bool) {
        let fresh = |has_found| Search { last_answer: now, in_vain: Duration::ZERO, has_found };
        let search = self.searches.entry(gateway).or_insert(fresh(false));
        if is_leased {
            *search = fresh(true);
        } else {
            // Between answers that are further apart, it may have stood still, or been out of reach.
            search.in_vain += (now - search.last_answer).min(INTERVAL);
            search.last_answer = now;
        }
    }

    pub fn has_found_nothing(&self, now: Moment) -> bool {
        now >= self.since + ENOUGH && self.searches.values().all(|search| search.is_over(now))
    }

    pub fn is_in_touch(&self, now: Moment, gateway: GatewayId) -> bool {
        self.searches.get(&gateway).is_some_and(|search| now < search.last_answer + ENOUGH)
    }

    /// A gateway that has lately heard of a majority.
    pub fn finder(&self, now: Moment) -> Option<GatewayId> {
        self.searches.iter().find(|(_, it)| it.has_found && !it.is_over(now)).map(|(gateway, _)| *gateway)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn answers_that_come_seldom_or_all_at_once_count_for_no_more_than_the_search_that_they_show() {
        let (gateway, mut now) = ("g1".parse().unwrap(), Moment::default());
        let mut lookout = Lookout::new(now);
        let mut ends_after = |answers, gap| {
            for _ in 0..answers {
                now = now + gap;
                lookout.on_answer(now, gateway, false);
            }
            lookout.has_found_nothing(now)
        };
        assert!(!ends_after(10, ENOUGH / 2));
        assert!(!ends_after(100, Duration::ZERO));
        assert!(ends_after(15, INTERVAL));
    }
}
