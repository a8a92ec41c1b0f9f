//! The last step of a removal. Nothing repeats a packet once its service is gone, so that stays until clients are told.

use std::time::Duration;

use replica::Replica;
use state::Moment;

use crate::grace::Grace;
use crate::{Life, Order, Primary, Sandbox};

/// A client that can be reached has had the promised stall by then.
const LONGEST: Duration = Duration::from_secs(3);
/// A gateway may confirm one that is then lost.
const RESETS_EVERY: Duration = Duration::from_millis(700);

/// How far a service that is [closing](Life::Closing) has come.
pub struct Farewell {
    time: Grace,
    next_resets: Moment,
    /// Both as of the end of the last turn.
    has_told_all: bool,
    lacks_gateways: bool,
}

impl Farewell {
    fn new(now: Moment) -> Self {
        Self { time: Grace::new(now, LONGEST), next_resets: now, has_told_all: false, lacks_gateways: false }
    }

    pub(crate) fn next_look(&self) -> Moment {
        self.time.next_look()
    }
}

impl<S: Sandbox> Primary<S> {
    /// Resets the clients that would wait for more, and says whether the service may go. It is then `Stopped` again.
    pub(crate) fn take_leave(&mut self, now: Moment) -> bool {
        if !self.sandbox.has_program() {
            return true;
        }
        let (is_held, life) = (self.is_held(now), &mut self.ledger.life);
        if let Life::Stopped(_) = life {
            life.move_stop(|stop| Life::Closing { stop, farewell: Farewell::new(now) });
        }
        let Life::Closing { stop, farewell } = life else { unreachable!("only a stopped service closes") };
        if now >= farewell.next_resets {
            farewell.next_resets = now + RESETS_EVERY;
            self.sandbox.tell(Order::SendOwedResets);
        }
        let is_over = farewell.time.count(now, is_held || farewell.lacks_gateways);
        let may_go = farewell.has_told_all || is_over || stop.saved.intent.grace.is_zero();
        if may_go {
            life.move_stop(Life::Stopped);
        }
        may_go
    }

    /// At the end of each turn, when no packet is between the program and the replica.
    pub(crate) fn review_farewell(&mut self, lacks_gateways: bool, replica: &Replica) {
        let Life::Closing { farewell, .. } = &mut self.ledger.life else { return };
        let is_making_output = self.cut_began.is_some() || self.uncommitted.iter().any(|it| it.has_packets);
        farewell.has_told_all =
            !self.sandbox.may_have_untold_peers() && !is_making_output && !replica.has_output_on_its_way();
        farewell.lacks_gateways = lacks_gateways;
    }

    /// See [`model::Report::awaits_gateway`].
    pub fn awaits_gateway(&self) -> bool {
        matches!(self.life(), Life::Closing { farewell, .. } if farewell.lacks_gateways && !farewell.has_told_all)
    }
}
