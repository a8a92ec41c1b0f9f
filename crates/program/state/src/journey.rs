//! What is known of a client's packet, beyond its bytes. Gateways find it out, and TCP acts on it.
//! And the one thing that TCP tells the way out.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The window of a reset with which the program takes back a request. Peers ignore it, and a primary that sees it
/// drops its own copies of that request.
pub const TAKES_BACK: u16 = 1;

/// The default is for a packet that comes straight from a client.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Journey {
    /// About how long its gateway has had it.
    pub waited: Duration,
    /// It reached its gateway no longer ago than this, whatever has stood still since.
    pub age: Duration,
    pub realm: Realm,
}

impl Journey {
    /// After so long a wait TCP may ask the client before it takes a segment. A gateway that is merely slow takes less.
    pub const IN_DOUBT_AFTER: Duration = Duration::from_millis(2500);

    /// Whether its client may have timed out on it since.
    pub fn is_late(self) -> bool {
        self.waited >= Duration::from_millis(200)
    }
}

/// Where an address means one client. Machines behind different gateways may use the same addresses, so each gateway is one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Realm {
    /// All gateways whose clients' addresses are known to be unique.
    #[default]
    Shared,
    /// The gateway whose name has this hash.
    Private(u64),
}
