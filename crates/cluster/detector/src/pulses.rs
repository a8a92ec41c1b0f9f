//! Noticing within 50 ms that a brisk primary's machine has fallen silent, if it has not been known to pause.
//!
//! Time counts tick by tick, so an observer that is held up finds nobody late.

use std::collections::BTreeMap;
use std::time::Duration;

use model::NodeId;
use state::Moment;

use crate::settings::heartbeats::INTERVAL;
use crate::settings::pulses::{DELAY_COUNTS_FOR, MARGIN, PROBATION, PULSE, SOONEST};

#[derive(Default)]
struct Record {
    watched: Duration,
    /// Since pulses were last begun. The word of that may come an interval before the first of them.
    expected_for: Duration,
    /// With the tick at which the node was last heard.
    silence: Duration,
    /// The longest delay that still counts, and until when.
    delay: (Duration, Moment),
}

#[derive(Default)]
pub(crate) struct Pulses {
    records: BTreeMap<NodeId, Record>,
}

impl Pulses {
    pub fn hear(&mut self, now: Moment, node: NodeId) {
        let Some(record) = self.records.get_mut(&node) else { return };
        let delay = std::mem::take(&mut record.silence).saturating_sub(PULSE);
        if delay >= record.delay.0 || now >= record.delay.1 {
            record.delay = (delay, now + DELAY_COUNTS_FOR);
        }
    }

    /// `expected` are the nodes that should be sending pulses.
    pub fn tick(&mut self, expected: &[NodeId]) {
        expected.iter().for_each(|node| _ = self.records.entry(*node).or_default());
        for (node, record) in &mut self.records {
            record.expected_for =
                if expected.contains(node) { record.expected_for + PULSE } else { Duration::ZERO };
            match record.expected_for > 2 * INTERVAL {
                true => (record.watched, record.silence) = (record.watched + PULSE, record.silence + PULSE),
                false => record.silence = Duration::ZERO,
            }
        }
    }

    pub fn is_late(&self, node: NodeId) -> bool {
        let is_late = |it: &Record| it.watched >= PROBATION && it.silence > SOONEST.max(it.delay.0 * MARGIN);
        self.records.get(&node).is_some_and(is_late)
    }
}
