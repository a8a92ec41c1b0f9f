//! The offset between a gateway's clock and ours, bounded from both sides.
//!
//! A message was made before it came, so the quickest one gives a lower bound. And it was made after whatever it shows
//! that the gateway knew, so the quickest round trip gives an upper bound. No queue or pause can make either wrong.

use std::time::Duration;

use state::Journey;

use crate::time::{LONG_AGO, Nanos, nanos};

/// The bounds widen by 0.1% of elapsed time, to allow for drift.
const DRIFT: Nanos = 1000;
/// The fault model lets two clocks' rates differ by 2%. An order with that margin would drop last requests after any
/// long hold, so only a packet's greatest age has it.
const WORST_DRIFT: Nanos = 50;
/// The quickest message is remembered for one to two such periods, which is time enough for routes to leave a queue.
/// A delay that lasts longer counts as the length of the path.
const PERIOD: Nanos = nanos(Duration::from_secs(15));
/// A peak of the lag decays by a quarter of elapsed time.
const LAG_DECAY: Nanos = 4;

#[derive(Clone, Copy)]
pub(crate) struct PeerClock {
    /// The least that it is ahead of ours, by the last period and by this one.
    least: [Nanos; 2],
    period_ends: Nanos,
    /// The most that it is ahead, and the same with the worst drift.
    most: Nanos,
    most_at_worst: Nanos,
    /// How far it seemed ahead by the slowest of its recent messages.
    slowest: Nanos,
    /// Until a message has followed those that ended a silence: when they came, and `slowest` before them.
    burst: Option<(Nanos, Nanos)>,
    /// When its last message came.
    pub heard: Nanos,
}

impl PeerClock {
    pub fn new(now: Nanos) -> Self {
        let (most, most_at_worst) = (-LONG_AGO, -LONG_AGO);
        Self {
            least: [LONG_AGO; 2],
            period_ends: now + PERIOD,
            most,
            most_at_worst,
            slowest: LONG_AGO,
            burst: Some((now, -LONG_AGO)),
            heard: now,
        }
    }

    /// A message has come `now` that it made `at` its own time, and after `made_after` by ours.
    pub fn note_message(&mut self, now: Nanos, at: Nanos, made_after: Option<Nanos>) {
        let silence = (now - self.heard).max(0);
        self.note_lag(now, silence, at - now);
        self.heard += silence;
        (self.least, self.most) = (self.least.map(|it| it - silence / DRIFT), self.most + silence / DRIFT);
        self.most_at_worst += silence / WORST_DRIFT;
        if now >= self.period_ends {
            (self.least, self.period_ends) = ([self.least[1], LONG_AGO], now + PERIOD);
        }
        self.least[1] = self.least[1].max(at - now);
        // Its clock runs fast, or ours has stood still.
        if self.most < at - now {
            self.most_at_worst = if self.most_at_worst < at - now { -LONG_AGO } else { self.most_at_worst };
            self.most = self.most_at_worst;
        }
        made_after.into_iter().for_each(|asked| self.note_round_trip(at, asked));
    }

    /// What has piled up while either side stood still comes all at once. Only the quickest of those messages, and of
    /// the next one, shows the path.
    fn note_lag(&mut self, now: Nanos, silence: Nanos, ahead: Nanos) {
        if let Some((_, before)) = self.burst {
            self.slowest = self.slowest.max(ahead).min(before);
        }
        if self.burst.is_none_or(|(came, _)| now >= came + nanos(Journey::LOOK_EVERY)) {
            let before = self.slowest + silence / LAG_DECAY;
            self.burst = (silence > nanos(Journey::PROMPT_WITHIN)).then_some((now, before));
            self.slowest = before.min(ahead);
        }
    }

    /// What it made `at` its own time was made after `asked`.
    pub fn note_round_trip(&mut self, at: Nanos, asked: Nanos) {
        (self.most, self.most_at_worst) = (self.most.min(at - asked), self.most_at_worst.min(at - asked));
        // They are higher only if its clock has stood still.
        self.least = self.least.map(|it| it.min(self.most));
    }

    pub fn has_round_trip(&self) -> bool {
        self.most < -LONG_AGO
    }

    /// The earliest that our clock can have read when it read `at`.
    pub fn earliest(&self, at: Nanos) -> Nanos {
        at - self.most
    }

    /// The same with the worst drift, for an earlier reading that a message made `at` tells of.
    pub fn earliest_at_worst(&self, earlier: Nanos, at: Nanos) -> Nanos {
        earlier - self.most_at_worst - (at - earlier) / WORST_DRIFT
    }

    /// The latest that our clock can have read when it read `at`.
    pub fn latest(&self, at: Nanos) -> Nanos {
        at - self.least[0].max(self.least[1])
    }

    /// The most that it can have read when ours read `ours`. It may have run fast since its last message.
    pub fn at_most(&self, ours: Nanos) -> Nanos {
        ours + self.most + (ours - self.heard).max(0) / DRIFT
    }

    /// The greatest age that its recent messages may have had when they came, if anything bounds that.
    pub fn lag(&self) -> Option<Nanos> {
        self.has_round_trip().then(|| self.most - self.slowest)
    }
}
