//! How long a replica's node may be silent before the replica is suspected.
//!
//! A silence that ends by itself shows a machine or a network that is struggling, where a failover would only
//! add work. So the timeout grows with the lapses that were lately seen: for one node with its own, and for
//! all of them when two have had some.

use std::collections::BTreeMap;
use std::time::Duration;

use model::NodeId;
use state::Moment;

use crate::Health;
use crate::pauses::{Pauses, second_longest};
use crate::settings::heartbeats::{INTERVAL, SLOW_EVERY};
use crate::settings::timeout::{
    LAPSE_COUNTS_FOR, LONGEST, LONGEST_LAPSE, MARGIN, MARGIN_OVER_PAUSES, SHORTEST,
};

#[derive(Default)]
pub(crate) struct Timeouts {
    /// Each node's longest lapse, and when it ended.
    lapses: BTreeMap<NodeId, (Duration, Moment)>,
    pub pauses: Pauses,
}

impl Timeouts {
    /// A primary has spoken, this long after it said `last`.
    pub fn note_silence(&mut self, now: Moment, node: NodeId, last: Health, silence: Duration) {
        let lapse = silence.saturating_sub(skipped(last));
        if (INTERVAL * MARGIN..=LONGEST_LAPSE).contains(&lapse) && lapse >= self.lapse_of(node) {
            self.lapses.insert(node, (lapse, now));
        }
    }

    pub fn forget_old_lapses(&mut self, now: Moment) {
        self.lapses.retain(|_, (_, ended)| now < *ended + LAPSE_COUNTS_FOR);
    }

    /// For a replica on `node` that last said this.
    pub fn after(&self, node: NodeId, last: Option<Health>) -> Duration {
        let Some(last) = last.filter(|health| health.primary) else { return LONGEST };
        let shared = second_longest(self.lapses.values().map(|(lapse, _)| *lapse));
        let for_pauses = INTERVAL + self.pauses.expected_of(node) * MARGIN_OVER_PAUSES;
        let for_lapses = self.lapse_of(node).max(shared) * MARGIN;
        for_lapses.max(for_pauses).clamp(SHORTEST, LONGEST) + skipped(last) * MARGIN
    }

    fn lapse_of(&self, node: NodeId) -> Duration {
        self.lapses.get(&node).map_or(Duration::ZERO, |(lapse, _)| *lapse)
    }
}

/// How much further apart than a busy primary's its heartbeats are.
fn skipped(health: Health) -> Duration {
    if health.is_urgent() { Duration::ZERO } else { INTERVAL * (SLOW_EVERY - 1) }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Incarnation, Verdict};

    const PRIMARY: Health = Health::new(Verdict::Alive(Incarnation(1)), true);

    fn nodes() -> [NodeId; 3] {
        ["n1", "n2", "n3"].map(|name| name.parse().unwrap())
    }

    fn after(silences: [u64; 3]) -> Timeouts {
        let mut timeouts = Timeouts::default();
        for (node, silence) in nodes().into_iter().zip(silences) {
            timeouts.note_silence(Moment(0), node, PRIMARY, Duration::from_millis(silence));
        }
        timeouts
    }

    fn millis(timeouts: &Timeouts) -> [u128; 3] {
        nodes().map(|node| timeouts.after(node, Some(PRIMARY)).as_millis())
    }

    #[test]
    fn one_nodes_lapse_excuses_only_that_node_and_two_excuse_all() {
        assert_eq!(millis(&after([160, 80, 40])), [480, 200, 200]);
        assert_eq!(millis(&after([160, 800, 40])), [480, 1000, 480]);
    }

    #[test]
    fn an_outage_is_no_lapse_and_lapses_are_forgotten() {
        assert_eq!(millis(&after([10_000, 10_000, 40])), [200; 3]);
        let mut timeouts = after([360; 3]);
        timeouts.forget_old_lapses(Moment(0) + LAPSE_COUNTS_FOR);
        assert_eq!(millis(&timeouts), [200; 3]);
    }
}
