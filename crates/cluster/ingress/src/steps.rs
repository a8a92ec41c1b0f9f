//! Giving the program a replay in steps, so that it is through with an abandoned request before it sees a newer one.
//!
//! A server that uses `poll` or `select`, or has a thread for each connection, takes what comes together in an order of
//! its own. So what came clearly later than a request whose client has since hung up waits until the program sleeps.
//! The same goes for a backlog, as after a standstill that was too brief for a replay.

use std::collections::BTreeMap;
use std::time::Duration;

use sabotage::Bug;
use state::Journey;
use wire::packet::{Flow, Headers};

use crate::time::{Nanos, nanos};

/// Requests that are 0.1 s apart seem at least so far apart, however roughly their gateways have dated them.
pub(crate) const APART: Nanos = nanos(Duration::from_millis(30));
/// For all steps of a replay. A failover must still fit in the promised stall.
const LONGEST: Nanos = nanos(Duration::from_millis(500));
/// Over any longer time, steps get one part in so many. Or those that they have made clients give up would draw more.
const REST: Nanos = 8;
const LOOK_EVERY: Nanos = nanos(Duration::from_micros(250));
/// A request that went in longer ago is not part of the same backlog.
const RECENT: Nanos = nanos(Journey::PROMPT_WITHIN);
const MOST_LATE: usize = 1 << 16;

/// What the program is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Activity {
    Asleep,
    /// It is awake, and not for a client.
    Computing,
    Serving,
}

/// Late requests that have just come, each with when it did and how late it was.
#[derive(Default)]
pub(crate) struct Backlog {
    requests: BTreeMap<Flow, (Nanos, Nanos)>,
    last: Option<Nanos>,
    /// The latest of those whose resets have followed.
    aborted: Option<(Nanos, Nanos)>,
}

impl Backlog {
    /// Says whether the packet is a request that has caught up with an aborted one.
    pub fn note(&mut self, now: Nanos, headers: &Headers, journey: &Journey) -> bool {
        if self.last.is_some_and(|last| now >= last + RECENT) || self.requests.len() > MOST_LATE {
            *self = Self::default();
        }
        // Steps keep ACKs back, and so draw repeats. If those counted as a backlog, steps would breed steps.
        let is_drawn = journey.is_repeat && !journey.is_in_doubt() && !sabotage::is(Bug::StepsBreedSteps);
        let is_late = !journey.is_prompt() && !is_drawn;
        if self.last.is_none() && !is_late {
            return false;
        }
        let is_recent = |(at, _): &(Nanos, Nanos)| now < *at + RECENT;
        // A gateway that was frozen dates all of its backlog alike.
        let is_ahead =
            |(_, late): &mut (Nanos, Nanos)| nanos(journey.elapsed) - nanos(journey.doubt) + APART <= *late;
        self.aborted = self.aborted.filter(is_recent);
        let has_caught_up = crate::is_request(headers) && self.aborted.take_if(is_ahead).is_some();
        match headers.tcp {
            Some(segment) if segment.reset => {
                let request = self.requests.remove(&headers.inbound_flow()).filter(is_recent);
                self.aborted = self.aborted.into_iter().chain(request).max_by_key(|(_, late)| *late);
            }
            Some(segment) if segment.has_data() && is_late => {
                self.requests.insert(headers.inbound_flow(), (now, nanos(journey.elapsed)));
                self.last = Some(now);
            }
            _ => {}
        }
        has_caught_up
    }
}

#[derive(Default)]
pub(crate) struct Steps {
    /// How many of the queue's entries end a step.
    left: u32,
    /// While the program is at work on a step: until when it may only compute, since it may never sleep.
    share_ends: Option<Nanos>,
    /// When all steps are over. More backlog gets no more time before a cut, or it could keep all epochs off.
    limit: Option<Nanos>,
    /// When the program was last looked at in a step, and when steps will have all of their time again.
    looked: Nanos,
    rested: Nanos,
}

impl Steps {
    pub fn are_under_way(&self) -> bool {
        self.left > 0 || self.share_ends.is_some()
    }

    pub fn bar_input(&self) -> bool {
        self.share_ends.is_some()
    }

    pub fn deadline(&self, now: Nanos) -> Option<Nanos> {
        self.share_ends.and(self.limit).map(|limit| limit.min(now + LOOK_EVERY))
    }

    /// The queue is about to be divided anew.
    pub fn restart(&mut self) {
        // The program may still be at work on a step that has gone in.
        (self.left, self.limit) = (0, self.share_ends.and(self.limit));
    }

    pub fn note_cut(&mut self) {
        self.limit = self.limit.filter(|_| self.are_under_way());
    }

    /// Ends a step with `last` in the queue, or with what has gone in, unless the time for steps is used up.
    pub fn plan(&mut self, now: Nanos, last: Option<&mut bool>) {
        let used = if sabotage::is(Bug::StepsBreedSteps) { 0 } else { (self.rested - now).max(0) / REST };
        let limit = *self.limit.get_or_insert(now + LONGEST - used);
        self.looked = if self.bar_input() { self.looked } else { now };
        match last {
            _ if now >= limit => {}
            Some(ends_step) => self.left += u32::from(!std::mem::replace(ends_step, true)),
            // Other steps may follow.
            None => _ = self.share_ends.get_or_insert(limit.min(now + LONGEST / 2)),
        }
    }

    /// The last entry of a step has gone in.
    pub fn begin(&mut self, now: Nanos) {
        let time_left = self.limit.map(|limit| limit - now).filter(|it| *it > 0);
        self.share_ends = time_left.map(|it| now + it / Nanos::from(self.left));
        (self.left, self.looked) = (self.left - 1, now);
    }

    pub fn note_activity(&mut self, now: Nanos, activity: Activity) {
        if self.bar_input() {
            let looked = std::mem::replace(&mut self.looked, now);
            self.rested = (self.rested.max(looked) + (now - looked) * REST).min(now + LONGEST * REST);
        }
        self.share_ends = self.share_ends.filter(|share_ends| match activity {
            Activity::Asleep => false,
            Activity::Computing => now < *share_ends,
            Activity::Serving => Some(now) < self.limit,
        });
    }

    /// Lets all the rest go in at once.
    pub fn cut_short(&mut self, now: Nanos) {
        (self.share_ends, self.limit) = (None, Some(now));
    }
}
