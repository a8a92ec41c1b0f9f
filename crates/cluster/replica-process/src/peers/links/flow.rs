//! The part of a link that moves its bytes: its QUIC connection, and its turns on the machine's network.

use std::time::{Duration, Instant};

use budget::settings::link::{CONTENDED_FOR, LEVEL_WITHIN, TELLING_WAIT, WORTH_PACKING};
use budget::settings::window::COMMIT_TIME;
use hosting::uplink::{Standing, Turns, Uplink};
use wire::quic;

/// What a link takes in one round of turns, so that each has as much to send as the others.
pub(super) const ROUND: usize = 192 << 10;

pub(super) struct Flow {
    pub quic: quic::Link,
    turns: Turns,
    /// Set while its backlog waits for a turn on the machine's link.
    turn_at: Option<Instant>,
    /// Set for as long as a commit should take, after it had to wait long for one. A burst of its own also waits,
    /// and if that counted for longer, the link would be blamed for a slow disk and the program starved.
    waited_until: Option<Instant>,
    /// Set for much longer, if its turns came so slowly that compressing would have been quicker.
    contended_until: Option<Instant>,
}

/// What decides a flow's share of the turns.
#[derive(Clone, Copy, Default)]
pub(super) struct Share {
    /// The smallest backlog of any link.
    pub least: usize,
    pub heavy: bool,
}

/// What others want to know of a flow, which another thread may have.
#[derive(Clone, Copy)]
pub(super) struct Readings {
    pub is_established: bool,
    pub backlog: usize,
    pub is_contended: bool,
    pub is_worth_packing: bool,
    pub is_lossy: bool,
    pub silent_since: Option<Instant>,
    pub round_trips: Option<(Duration, Duration)>,
}

impl Flow {
    pub fn new(quic: quic::Link, uplink: Uplink) -> Self {
        Self { quic, turns: Turns::new(uplink), turn_at: None, waited_until: None, contended_until: None }
    }

    pub fn readings(&self) -> Readings {
        Readings {
            is_established: self.quic.is_established(),
            backlog: self.quic.backlog(),
            is_contended: self.turn_at.or(self.waited_until).is_some(),
            is_worth_packing: self.contended_until.is_some(),
            is_lossy: self.quic.is_lossy(),
            silent_since: self.quic.silent_since(),
            round_trips: self.quic.round_trips(),
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.turn_at.into_iter().chain(self.quic.deadline()).min()
    }

    /// Lets a round of the backlog go, as far as its turns allow. Says how much that was.
    pub fn take_turns(&mut self, now: Instant, Share { least, heavy }: Share) -> Result<usize, quic::Error> {
        let backlog = self.quic.backlog();
        let standing = Standing { heavy, behind: backlog > 2 * least + LEVEL_WITHIN };
        self.turn_at =
            self.turns.take(now, backlog.min(ROUND), standing, |limit| self.quic.hand_over(now, limit))?;
        self.waited_until.take_if(|until| now >= *until);
        self.contended_until.take_if(|until| now >= *until);
        if self.turn_at.is_some_and(|at| at >= now + TELLING_WAIT) {
            self.waited_until = Some(now + COMMIT_TIME);
            if self.turns.is_slower_than(now, WORTH_PACKING) {
                self.contended_until = Some(now + CONTENDED_FOR);
            }
        }
        Ok(backlog - self.quic.backlog())
    }
}
