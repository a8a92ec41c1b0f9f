//! While answers pile up in the tunnel, clients' segments are kept back, and then passed on all at once.
//!
//! A program that gets several of a connection's requests together answers them in one segment, and a thread's work
//! goes by segments. So a thread that is short of CPU makes itself less work, and each client pays the same delay.
//! Its socket would otherwise overflow, and whoever lost a few answers in a row would wait for seconds.

use std::time::Duration;

use bytes::Bytes;
use state::Moment;

use crate::Queue;

/// A burst is no backlog.
const BEHIND: Duration = Duration::from_millis(50);
/// One service's flood of answers must not keep the others' requests out, and clients soon send theirs again.
const LONGEST: Duration = Duration::from_millis(200);
const MOST: usize = 16_384;

#[derive(Default)]
pub(super) struct Deferral {
    since: Option<Moment>,
    /// Each with the earliest that it can have come, and where it was read.
    segments: Vec<(Moment, Queue, Bytes)>,
}

impl Deferral {
    pub fn is_on(&self) -> bool {
        self.since.is_some()
    }

    pub fn push(&mut self, came: Moment, queue: Queue, segment: Bytes) {
        self.segments.push((came, queue, segment));
    }

    /// `lag` is the age of what is left in the tunnel's queue.
    pub fn take_due(&mut self, now: Moment, lag: Duration) -> Vec<(Moment, Queue, Bytes)> {
        let is_behind = lag >= BEHIND;
        if is_behind && self.since.is_some_and(|since| now < since + LONGEST) && self.segments.len() < MOST {
            return Vec::new();
        }
        self.since = is_behind.then_some(now);
        std::mem::take(&mut self.segments)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn segments_wait_only_while_answers_pile_up_and_neither_for_long_nor_in_any_number() {
        let passed = |count, after, lag| {
            let mut deferral = Deferral::default();
            deferral.take_due(Moment(0), BEHIND);
            (0..count).for_each(|_| deferral.push(Moment(0), Queue::Device, Bytes::new()));
            (deferral.take_due(Moment(0) + after, lag).len(), deferral.is_on())
        };
        assert_eq!(passed(5, LONGEST / 2, BEHIND), (0, true));
        assert_eq!(passed(5, LONGEST / 2, Duration::ZERO), (5, false));
        assert_eq!(passed(5, LONGEST, BEHIND), (5, true));
        assert_eq!(passed(MOST, Duration::ZERO, BEHIND), (MOST, true));
    }
}
