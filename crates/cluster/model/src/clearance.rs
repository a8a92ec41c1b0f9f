//! Whether a service that has a standby may answer at this site.
//!
//! While this site was off, the standby may have taken the service over. So a node that starts doesn't know, and its
//! replica holds until it hears from the standby, from a peer that knows, or from an operator. Only `Taken` is ever
//! saved: `Granted` must end when the machine does.

use serde::{Deserialize, Serialize};

/// Each is as of a generation of the standby's marks, which grows when one is made or undone.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Clearance {
    #[default]
    Unknown,
    /// It was not taken at some moment since which one or another of its nodes has been up.
    Granted(u64),
    Taken(u64),
}

impl Clearance {
    /// By an operator, or by running with no standby. It lifts no takeover.
    pub const ASSUMED: Self = Self::Granted(0);

    pub fn from_standby(is_taken: bool, generation: u64) -> Self {
        if is_taken { Self::Taken(generation) } else { Self::Granted(generation) }
    }

    pub fn is_granted(self) -> bool {
        matches!(self, Self::Granted(_))
    }

    pub fn is_taken(self) -> bool {
        matches!(self, Self::Taken(_))
    }

    /// A peer may be out of date: it may have missed a takeover, or that one was undone.
    pub fn after_hearsay(self, heard: Self) -> Self {
        std::cmp::max_by_key(self, heard, |it| match *it {
            Self::Unknown => None,
            Self::Granted(generation) | Self::Taken(generation) => Some((generation, it.is_taken())),
        })
    }

    /// A bond ends only while the service is not taken, so without one, word of a takeover is out of date.
    pub fn hold(self, has_bond: bool) -> Option<StandbyHold> {
        match self {
            Self::Unknown if has_bond => Some(StandbyHold::Unanswered),
            Self::Taken(_) if has_bond => Some(StandbyHold::Taken),
            _ => None,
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

#[cfg(test)]
mod tests {
    use super::Clearance::{self, *};

    #[test]
    fn hearsay_neither_lifts_a_later_takeover_nor_brings_back_one_that_was_undone() {
        let oldest_first =
            [Unknown, Clearance::ASSUMED, Granted(1), Taken(2), Granted(3), Taken(3), Taken(4)];
        for (place, earlier) in oldest_first.into_iter().enumerate() {
            for &later in &oldest_first[place..] {
                assert_eq!([earlier.after_hearsay(later), later.after_hearsay(earlier)], [later; 2]);
            }
        }
    }
}
