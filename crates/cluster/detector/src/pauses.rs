//! How long machines have lately stood still, by their own word.
//!
//! A host that withholds time does so in spells, and to all of its guests. An observer would learn that only from a
//! silence that it has already taken for a crash, and only of a machine that sends pulses. Each machine knows it all along.

use std::collections::BTreeMap;
use std::time::Duration;

use model::NodeId;
use state::Moment;

use crate::settings::pulses::DELAY_COUNTS_FOR;
use crate::settings::timeout::SHORTEST;

/// The longest of some spans, for as long as that counts.
#[derive(Clone, Copy, Default)]
pub(crate) struct Longest {
    pub span: Duration,
    until: Moment,
    /// The longest of those since, which takes its place then.
    next: (Duration, Moment),
}

impl Longest {
    pub fn note(&mut self, now: Moment, span: Duration) {
        if now >= self.until {
            (self.span, self.until) = std::mem::take(&mut self.next);
        }
        if span >= self.span || now >= self.until {
            *self = Self { span, until: now + DELAY_COUNTS_FOR, next: Default::default() };
        } else if span >= self.next.0 && now + DELAY_COUNTS_FOR / 2 >= self.until {
            self.next = (span, now + DELAY_COUNTS_FOR);
        }
    }
}

#[derive(Default)]
pub(crate) struct Pauses {
    own: Longest,
    told: BTreeMap<NodeId, Duration>,
    /// What at least two machines have had, as of the last review.
    shared: Duration,
}

impl Pauses {
    /// A longer one was a failure or a [lapse](crate::timeout), and says little about the next minutes.
    pub fn note_own(&mut self, now: Moment, pause: Duration) {
        self.own.note(now, if pause < SHORTEST { pause } else { Duration::ZERO });
    }

    pub fn own(&self) -> Duration {
        self.own.span
    }

    pub fn hear(&mut self, node: NodeId, pause: Duration) {
        self.told.insert(node, pause.min(SHORTEST));
    }

    /// A machine that is no longer heard can't say that it has become steady.
    pub fn review(&mut self, is_heard: impl Fn(NodeId) -> bool) {
        self.told.retain(|node, _| is_heard(*node));
        self.shared = second_longest(self.told.values().copied().chain([self.own.span]));
    }

    /// One machine's pauses excuse only that machine, and those of two excuse all.
    pub fn expected_of(&self, node: NodeId) -> Duration {
        self.told.get(&node).map_or(self.shared, |told| self.shared.max(*told))
    }
}

pub(crate) fn second_longest(spans: impl Iterator<Item = Duration>) -> Duration {
    let two =
        spans.fold([Duration::ZERO; 2], |[first, second], it| [first.max(it), second.max(first.min(it))]);
    two[1]
}
