//! Whether a service that has a standby may answer at this site.
//!
//! While this site was off, the standby may have taken the service over. So a node that starts doesn't know, and its
//! replica holds until it hears from the standby, from a peer that knows, or from an operator. Only `Taken` is ever
//! saved: `Granted` must end when the machine does.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Clearance {
    #[default]
    Unknown,
    /// It was not taken at some moment since which one or another of its nodes has been up.
    Granted,
    Taken,
}

impl Clearance {
    /// What follows from the standby's answer to a question that this node has asked since it started.
    pub fn from_standby(is_taken: bool) -> Self {
        if is_taken { Self::Taken } else { Self::Granted }
    }

    /// A peer or an operator may be out of date, so only the standby can take back a takeover.
    pub fn after_hearsay(self, heard: Self) -> Self {
        self.max(heard)
    }

    pub fn hold(self, has_bond: bool) -> Option<StandbyHold> {
        match self {
            Self::Unknown if has_bond => Some(StandbyHold::Unanswered),
            Self::Unknown | Self::Granted => None,
            Self::Taken => Some(StandbyHold::Taken),
        }
    }
}

/// Why a replica releases nothing, and confirms no lease, on account of its standby.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum StandbyHold {
    Unanswered,
    Taken,
    /// It is taken, and every lease that the replica has backed has run out.
    Fenced,
}
