//! Noticing within 25 ms that a brisk primary's machine has fallen silent, if it has not been known to pause.
//!
//! No more than a pulse's time counts from one look to the next, so an observer that is held up finds nobody late.

use std::collections::BTreeMap;
use std::time::Duration;

use model::NodeId;
use state::Moment;

use crate::pauses::{Longest, Pauses};
use crate::settings::heartbeats::INTERVAL;
use crate::settings::link::PRESSURE_COUNTS_FOR;
use crate::settings::pulses::{GRACE, GRACE_IF_STEADY, MARGIN, PROBATION, PULSE, STEADY_AFTER};

#[derive(Default)]
struct Record {
    watched: Duration,
    /// Since pulses were last begun. The word of that may come an interval before the first of them.
    expected_for: Duration,
    /// When the first and the last pulse since the last look arrived, as far as that is known.
    arrivals: Option<[Option<Moment>; 2]>,
    /// As of the last look.
    silence: Duration,
    delay: Longest,
    /// What machines' own word gives reason to expect.
    pause: Duration,
    pressed_until: Option<Moment>,
}

impl Record {
    /// By how much a pulse may be overdue. `None` while there is too little to go by.
    fn grace(&self) -> Option<Duration> {
        let is_steady = self.watched >= STEADY_AFTER && self.pressed_until.is_none();
        let least = if is_steady { GRACE_IF_STEADY } else { GRACE };
        (self.watched >= PROBATION).then(|| least.max(self.delay.span.max(self.pause) * MARGIN))
    }
}

#[derive(Default)]
pub(crate) struct Pulses {
    records: BTreeMap<NodeId, Record>,
    last_look: Moment,
    /// The time that has counted.
    awake: Moment,
}

impl Pulses {
    pub fn hear(&mut self, node: NodeId, arrived: Option<Moment>) {
        if let Some(record) = self.records.get_mut(&node) {
            record.arrivals.get_or_insert([arrived; 2])[1] = arrived;
        }
    }

    /// Such a machine may pause for longer than it has so far.
    pub fn note_pressure(&mut self, node: NodeId) {
        self.records.entry(node).and_modify(|it| it.pressed_until = Some(self.awake + PRESSURE_COUNTS_FOR));
    }

    /// `expected` are the nodes that should be sending pulses.
    pub fn look(&mut self, now: Moment, expected: &[NodeId], pauses: &Pauses) {
        let step = (now - std::mem::replace(&mut self.last_look, now)).min(PULSE);
        let age = |arrived: Option<Moment>| arrived.map_or(Duration::ZERO, |at| (now - at).min(step));
        self.awake = self.awake + step;
        expected.iter().for_each(|node| _ = self.records.entry(*node).or_default());
        for (node, record) in &mut self.records {
            record.pause = pauses.expected_of(*node);
            record.pressed_until.take_if(|until| self.awake >= *until);
            record.expected_for =
                if expected.contains(node) { record.expected_for + step } else { Duration::ZERO };
            let arrivals = record.arrivals.take();
            if record.expected_for <= 2 * INTERVAL {
                record.silence = Duration::ZERO;
                continue;
            }
            record.watched += step;
            record.silence += step;
            if let Some([first, last]) = arrivals {
                record.delay.note(self.awake, record.silence.saturating_sub(age(first) + PULSE));
                record.silence = age(last);
            }
        }
    }

    pub fn grace(&self, node: NodeId) -> Option<Duration> {
        self.records.get(&node)?.grace()
    }

    pub fn is_late(&self, node: NodeId) -> bool {
        self.grace(node).is_some_and(|grace| self.records[&node].silence >= PULSE + grace)
    }

    /// When the next node will be late, if that is before the next pulse is due.
    pub fn next_look(&self) -> Option<Moment> {
        let left = self.records.values().filter_map(|it| (PULSE + it.grace()?).checked_sub(it.silence));
        left.filter(|left| !left.is_zero() && *left < PULSE).min().map(|left| self.last_look + left)
    }
}
