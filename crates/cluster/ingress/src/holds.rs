//! When the service could answer nobody, as far as this replica can tell. Clients' bytes don't age in that time.
//!
//! A replica that knows of no primary, stands still or has yet to start can't see whether the others serve. But no
//! answer leaves without an epoch. So once it is the primary, such time is a hold if it came after the last epoch.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use state::Moment;

use crate::time::{LONG_AGO, Nanos, nanos, reading};

/// The daemon pings a replica every second, so one that has had no turn for this long has stood still.
pub const STANDSTILL: Duration = Duration::from_secs(2);
/// Earlier ones are forgotten, and so count as time in which the service could answer.
const MAX_SPANS: usize = 64;

/// A replica keeps one from its start, and gives a copy to each [`Ingress`](crate::Ingress).
#[derive(Clone)]
pub struct Holds {
    ended: VecDeque<Range<Nanos>>,
    /// The beginning of one that goes on.
    since: Option<Nanos>,
    pub(crate) last_turn: Nanos,
}

impl Holds {
    /// For a process that has just started.
    pub fn new(now: Moment) -> Self {
        Self { ended: VecDeque::new(), since: Some(LONG_AGO), last_turn: reading(now) }
    }

    /// Follows every turn. Returns whether a hold has ended.
    pub fn note(&mut self, now: Moment, is_holding: bool) -> bool {
        let (has_stood_still, now) = (self.note_turn(now), self.last_turn);
        let ended = self.since.take_if(|_| !is_holding).map(|since| self.push(since..now));
        self.since = self.since.or(is_holding.then_some(now));
        has_stood_still || ended.is_some()
    }

    /// Returns whether that ends a hold, which was a standstill of this process.
    pub(crate) fn note_turn(&mut self, now: Moment) -> bool {
        let (last, now) = (self.last_turn, reading(now).max(self.last_turn));
        let has_stood_still = self.since.is_none() && now >= last + nanos(STANDSTILL);
        if has_stood_still {
            self.push(last..now);
        }
        self.last_turn = now;
        has_stood_still
    }

    fn push(&mut self, span: Range<Nanos>) {
        if self.ended.len() == MAX_SPANS {
            self.ended.pop_front();
        }
        self.ended.push_back(span);
    }

    /// Something that has happened at `moment` may have been answered.
    pub(crate) fn forget_before(&mut self, moment: Nanos) {
        self.ended.retain(|span| span.end > moment);
        self.ended.iter_mut().for_each(|span| span.start = span.start.max(moment));
        self.since = self.since.map(|since| since.max(moment));
    }

    /// For how long the service has held since `moment`.
    pub(crate) fn since(&self, moment: Nanos) -> Nanos {
        let spans = self.ended.iter().cloned().chain(self.since.map(|since| since..self.last_turn));
        spans.map(|span| (span.end - span.start.max(moment)).max(0)).sum()
    }
}
