//! What is known of a client's packet, beyond its bytes. Gateways find it out, and TCP acts on it.

use std::time::Duration;

use serde::{Deserialize, Serialize};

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
