//! How TCP tells a primary of the requests that it has asked to be timed. None of this is ever saved.

use std::num::NonZeroU64;

use serde::{Deserialize, Serialize};

/// Names a timed request. Later ones have greater numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RequestNumber(NonZeroU64);

impl Default for RequestNumber {
    fn default() -> Self {
        Self(NonZeroU64::MIN)
    }
}

impl RequestNumber {
    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

/// A question about one that the program keeps waiting: what does it wait for?
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Look {
    pub number: RequestNumber,
    pub age: std::time::Duration,
}

/// What has become of one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Progress {
    /// It waits in a socket. This or `Void` comes first.
    Queued,
    Read,
    /// The program has written to its client. A later write may turn out to be the answer instead.
    Written,
    /// The last write was the answer.
    Answered,
    /// Its connection has failed before the program could answer.
    Abandoned,
    /// It was no request, or needs no answer.
    Void,
}
