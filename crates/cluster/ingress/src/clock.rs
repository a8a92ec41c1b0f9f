//! The offset between a gateway's clock and ours, bounded from both sides.
//!
//! A message was made before it came, so the quickest one gives a lower bound. And it was made after whatever it shows
//! that the gateway knew, so the quickest round trip gives an upper bound. No queue or pause can make either wrong.
//! The two differ by the length of the path, there and back.

use std::time::Duration;

use crate::time::{LONG_AGO, Nanos, nanos};

/// The bounds widen by 0.1% of elapsed time, to allow for drift.
pub(crate) const DRIFT: Nanos = 1000;
/// The fault model lets two clocks' rates differ by 2%. An order with that margin would drop last requests after any
/// long hold, so only a packet's greatest age has it.
const WORST_DRIFT: Nanos = 50;
/// The quickest message is remembered for one to two such periods, which is time enough for routes to leave a queue.
/// A delay that lasts longer counts as the length of the path.
const PERIOD: Nanos = nanos(Duration::from_secs(15));
/// A peak of the lag decays by a quarter of elapsed time.
const LAG_DECAY: Nanos = 4;
/// What has piled up during a standstill comes within this time.
const BURST: Nanos = nanos(Duration::from_millis(50));

#[derive(Clone, Copy)]
pub(crate) struct PeerClock {
    /// The least that it is ahead of ours, by the last period and by this one.
    least: [Nanos; 2],
    period_ends: Nanos,
    /// The most that it is ahead, and the same with the worst drift.
    most: Nanos,
    most_at_worst: Nanos,
    /// The closest that these bounds have been. It widens as they do, but not in a silence, so no one delay lengthens it.
    shortest_trip: Nanos,
    /// Whether a round trip has begun since its first message. A standstill may have stretched the first one.
    is_trip_confirmed: bool,
    /// How far it seemed ahead by the slowest message of each of the last bursts, the latest first, and when that ends.
    bursts: [Nanos; 3],
    burst_ends: Nanos,
    /// The same by the recent delays that have recurred.
    slowest: Nanos,
    /// The latest of its readings, and how far it seemed ahead by that.
    last: (Nanos, Nanos),
    /// Its gateway may have stood still with all that came just then, which no earlier message can show.
    first_heard: Nanos,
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
            shortest_trip: -LONG_AGO,
            is_trip_confirmed: false,
            bursts: [-LONG_AGO; 3],
            burst_ends: now,
            slowest: -LONG_AGO,
            last: (LONG_AGO, -LONG_AGO),
            first_heard: now,
            heard: now,
        }
    }

    /// A message has come `now` that it made `at` its own time, and after `made_after` by ours.
    pub fn note_message(&mut self, now: Nanos, at: Nanos, made_after: Option<Nanos>) {
        let silence = (now - self.heard).max(0);
        self.note_lag(now, silence, at);
        self.heard += silence;
        (self.least, self.most) = (self.least.map(|it| it - silence / DRIFT), self.most + silence / DRIFT);
        self.most_at_worst += silence / WORST_DRIFT;
        self.shortest_trip += 2 * silence.min(BURST) / DRIFT;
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

    /// A gateway, a relay or this process may have stood still with a burst of messages. That says nothing of the next
    /// one. So a delay is remembered only if it recurs, and not in the next burst, which may be the rest of the same.
    fn note_lag(&mut self, now: Nanos, silence: Nanos, at: Nanos) {
        if now >= self.burst_ends {
            (self.bursts, self.burst_ends) = ([-LONG_AGO, self.bursts[0], self.bursts[1]], now + BURST);
        }
        self.bursts[0] = self.bursts[0].min(at - now);
        self.slowest = (self.slowest + silence / LAG_DECAY).min(self.bursts[0].max(self.bursts[2]));
        self.last = self.last.max((at, at - now));
    }

    /// What it made `at` its own time was made after `asked`.
    pub fn note_round_trip(&mut self, at: Nanos, asked: Nanos) {
        (self.most, self.most_at_worst) = (self.most.min(at - asked), self.most_at_worst.min(at - asked));
        // They are higher only if its clock has stood still.
        self.least = self.least.map(|it| it.min(self.most));
        self.shortest_trip = self.shortest_trip.min(self.most - self.least[0].max(self.least[1]));
        self.is_trip_confirmed |= asked > self.first_heard;
    }

    /// The length of its path, there and back. Until that is confirmed, it is no more than was known `before`.
    pub fn trip(&self, before: Nanos) -> Nanos {
        if self.is_trip_confirmed { self.shortest_trip } else { self.shortest_trip.min(before) }
    }

    /// Within how long it answers, even if the way there has lately become as slow as the way here.
    pub fn reach(&self) -> Nanos {
        let lag = self.least[0].max(self.least[1]) - self.slowest;
        if self.is_trip_confirmed { self.shortest_trip + 2 * lag.max(0) } else { 0 }
    }

    /// For how long even its quickest message may have been held up, if its path is known to take `path`.
    pub fn unexplained(&self, path: Nanos) -> Nanos {
        if self.is_trip_confirmed { 0 } else { (self.shortest_trip - path).max(0) }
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
        self.has_round_trip().then(|| self.most - self.slowest.min(self.last.1))
    }
}
