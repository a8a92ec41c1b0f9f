//! The last step of a removal. Nothing repeats a packet once its service is gone, so that stays until clients are told.

use std::time::{Duration, Instant};

use super::grace::Grace;
use super::{Program, Run};

/// A client that can be reached has had the promised stall by then.
const LONGEST: Duration = Duration::from_secs(3);
/// A gateway may confirm one that is then lost.
const RESETS_EVERY: Duration = Duration::from_millis(700);

pub(super) struct Farewell {
    time: Grace,
    next_resets: Instant,
    /// Both as of the end of the last turn.
    has_told_all: bool,
    lacks_gateways: bool,
}

impl Farewell {
    fn new(now: Instant) -> Self {
        Self { time: Grace::new(now, LONGEST), next_resets: now, has_told_all: false, lacks_gateways: false }
    }

    pub fn next_look(&self) -> Instant {
        self.time.next_look()
    }
}

impl Program {
    /// Resets the clients that would wait for more, and says whether the service may go.
    pub(super) fn take_leave(&mut self, now: Instant, is_forced: bool) -> bool {
        let is_held = self.is_held(now);
        let Run::Sandbox(sandbox) = &mut self.run else { return true };
        let farewell = self.farewell.get_or_insert_with(|| Farewell::new(now));
        if now >= farewell.next_resets {
            farewell.next_resets = now + RESETS_EVERY;
            sandbox.send_owed_resets();
        }
        let is_over = farewell.time.count(now, is_held || farewell.lacks_gateways);
        self.farewell.take_if(|it| it.has_told_all || is_over || is_forced).is_some()
    }

    /// At the end of each turn, when no packet is between the program and the replica.
    pub fn review_farewell(&mut self, lacks_gateways: bool, is_output_on_its_way: impl FnOnce() -> bool) {
        let (Some(farewell), Run::Sandbox(sandbox)) = (&mut self.farewell, &self.run) else { return };
        let is_making_output = self.stopped_at.is_some() || self.uncommitted.iter().any(|it| it.has_packets);
        farewell.has_told_all =
            !sandbox.may_have_untold_peers() && !is_making_output && !is_output_on_its_way();
        farewell.lacks_gateways = lacks_gateways;
    }

    /// See [`model::Report::awaits_gateway`].
    pub fn awaits_gateway(&self) -> bool {
        self.farewell.as_ref().is_some_and(|it| it.lacks_gateways && !it.has_told_all)
    }
}
