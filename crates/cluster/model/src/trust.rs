//! What an operator can vouch for, so that a service that holds may go on from its disks.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Trust {
    /// No disk that answers is an old copy, so a majority of them is enough.
    NotRolledBack,
    /// A service with durability `memory` has released nothing since it last synced. That takes all of its disks.
    Synced,
}
