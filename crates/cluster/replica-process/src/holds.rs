//! When the service could answer nobody, as far as this replica can tell. Clients' bytes don't age in that time.
//!
//! A replica that knows of no primary, stands still or has yet to start can't see whether the others serve. But no
//! answer leaves without an epoch. So once it is the primary, such time is a hold if it came after the last epoch.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use state::Moment;

/// The daemon pings a replica every second, so one that has had no turn for this long has stood still.
pub(super) const STANDSTILL: Duration = Duration::from_secs(2);
/// Earlier ones are forgotten, and so count as time in which the service could answer.
const MAX_SPANS: usize = 64;

pub(super) struct Holds {
    ended: VecDeque<Range<Moment>>,
    /// The beginning of one that goes on.
    since: Option<Moment>,
    pub last_turn: Moment,
}

impl Holds {
    /// For a process that has just started.
    pub fn new(now: Moment) -> Self {
        Self { ended: VecDeque::new(), since: Some(Moment(0)), last_turn: now }
    }

    /// Returns whether that ends a hold, which was a standstill of this process.
    pub fn note_turn(&mut self, now: Moment) -> bool {
        let last = std::mem::replace(&mut self.last_turn, now);
        let has_stood_still = self.since.is_none() && now >= last + STANDSTILL;
        if has_stood_still {
            self.push(last..now);
        }
        has_stood_still
    }

    pub fn begin(&mut self, now: Moment) {
        self.since.get_or_insert(now);
    }

    /// Returns whether there was one.
    pub fn end(&mut self, now: Moment) -> bool {
        self.since.take().map(|since| self.push(since..now)).is_some()
    }

    fn push(&mut self, span: Range<Moment>) {
        if self.ended.len() == MAX_SPANS {
            self.ended.pop_front();
        }
        self.ended.push_back(span);
    }

    /// Something that has happened at `moment` may have been answered.
    pub fn forget_before(&mut self, moment: Moment) {
        self.ended.retain(|span| span.end > moment);
        self.ended.iter_mut().for_each(|span| span.start = span.start.max(moment));
    }

    /// For how much of the `last` time until `now` the service has held.
    pub fn within(&self, last: Duration, now: Moment) -> Duration {
        let spans = self.ended.iter().cloned().chain(self.since.map(|since| since..now));
        spans.map(|span| (now - span.start).min(last).saturating_sub(now - span.end)).sum()
    }
}
