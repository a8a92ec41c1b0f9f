//! What a gateway remembers of a service's log, and how replicas ask for it.
//!
//! Every answer to a client passes a gateway, so the gateways know what no disk can show: that it is old.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Term;

/// A rally that lacks a voter's disk can't know which terms that voter has seen. It skips this many.
pub const TERMS_SKIPPED: u64 = 1024;
/// A gateway vouches only if etcd has listed it this lately. A rally's deciding question comes a longest lease
/// after each of its replicas started, so no disk among them can have lost word that the gateway was forgotten.
pub const LISTING_LASTS: Duration = Duration::from_secs(1);

/// A place in the log. Ordered as logs are compared: the later term wins, and then the longer log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    pub term: Term,
    pub index: u64,
}

/// What a rally left out of the log, if its disks were old ones: all after its best log, and before its term.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gap {
    pub after: Position,
    pub before: Term,
}

impl Gap {
    pub fn contains(self, position: Position) -> bool {
        self.after < position && position.term < self.before
    }
}

/// A MAC that only a service's replicas can make or check. A full packet leaves room for no longer one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seal(pub [u8; 5]);

/// The rest of what a primary said along with a committed position, and its seal on all of that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proof {
    /// The entry before its term's first, if it said that.
    pub follows: Option<Position>,
    pub seal: Seal,
}

/// A term, and the replica that wants to lead it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Candidacy {
    pub term: Term,
    pub candidate: u64,
    pub seal: Seal,
}

impl Candidacy {
    /// The first term that `candidate` may ask for after this, whatever has come of this one.
    pub fn next_for(self, candidate: u64) -> Term {
        Term(self.term.0.saturating_add(if candidate == self.candidate { 0 } else { TERMS_SKIPPED }))
    }
}

/// From a replica that has no primary.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Question {
    /// Comes back with the answer.
    pub number: u64,
    pub purpose: Purpose,
    /// If not, the gateway need not ask etcd whether it is still listed.
    pub wants_vouching: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    Look,
    /// The gateway backs this candidacy, unless it knows of something after `last`, or of a rival.
    Rally {
        candidacy: Candidacy,
        last: Position,
    },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    /// The latest position that it has heard to be committed.
    pub committed: Position,
    pub proof: Proof,
    /// Whether that covers all that a gateway of this name has ever let out or recorded.
    pub is_complete: bool,
    /// Whether etcd has lately listed it, so that none has taken its place.
    pub is_listed: bool,
    /// What a primary said that has turned up, and lacks `committed`. Nothing is let out after that.
    pub contradiction: Option<(Position, Proof)>,
    /// The last rally that it has backed.
    pub backs: Candidacy,
}
