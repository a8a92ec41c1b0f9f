//! One gateway's lease. A stamp that it has sent is granted once a majority has followed this primary since.

use std::collections::VecDeque;

use delivery::Way;
use state::Moment;
use wire::GatewayId;
use wire::traffic::{LONGEST_LEASE, Stamp};

/// Stamps that wait for a majority. When there are more, the newest stand in for the others.
const MAX_STAMPS: usize = 16;

pub(super) struct Lease {
    pub gateway: GatewayId,
    /// Each with the round that must be confirmed before it becomes the grant, and when it came.
    stamps: VecDeque<(u64, Moment, Stamp)>,
    pub grant: Option<Stamp>,
    grant_came: Moment,
    asks: Vec<(u64, Way)>,
    /// The last that it was asked for while it was choked.
    pub replay_asked: Option<u64>,
}

impl Lease {
    pub fn new(gateway: GatewayId) -> Self {
        Self {
            gateway,
            stamps: VecDeque::new(),
            grant: None,
            grant_came: Moment::default(),
            asks: Vec::new(),
            replay_asked: None,
        }
    }

    pub fn note_stamp(&mut self, now: Moment, round: u64, stamp: Stamp) {
        if self.stamps.len() == MAX_STAMPS {
            self.stamps.pop_back();
        }
        self.stamps.push_back((round, now, stamp));
    }

    /// Returns whether an earlier one by that way still waits.
    pub fn note_ask(&mut self, round: u64, way: Way) -> bool {
        let is_repeat = self.asks.iter().any(|(_, waiting)| *waiting == way);
        // An ask that waited long for a majority is answered with the freshest stamp all the same.
        if !is_repeat {
            self.asks.push((round, way));
        }
        is_repeat
    }

    /// If not, the gateway may refuse what a backup passes on, since nothing shows how old that is.
    pub fn has_recent_grant(&self, now: Moment) -> bool {
        self.grant.is_some() && now < self.grant_came + LONGEST_LEASE
    }

    pub fn is_due(&self, confirmed: u64) -> bool {
        self.stamps.front().is_some_and(|(round, ..)| *round <= confirmed)
            || self.asks.iter().any(|(round, _)| *round <= confirmed)
    }

    /// Grants what a majority has confirmed, and returns the ways by which an answer is due.
    pub fn confirm_round(&mut self, confirmed: u64) -> Vec<Way> {
        while let Some((_, came, stamp)) = self.stamps.pop_front_if(|(round, ..)| *round <= confirmed) {
            (self.grant, self.grant_came) = (Some(stamp), came);
        }
        self.asks.extract_if(.., |(round, _)| *round <= confirmed).map(|(_, way)| way).collect()
    }
}
