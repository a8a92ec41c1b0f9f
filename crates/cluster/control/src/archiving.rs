//! What an archive says to control daemons and to operators.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use model::SiteName;
use serde::{Deserialize, Serialize};
use wire::{ServiceId, ServiceName};

use crate::api::Network;
use crate::fleet::Fleet;
use crate::fleet::archives::Behind;
use crate::sites::Kept;
use crate::time::Time;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub address: SocketAddr,
    pub behind: Behind,
    /// The services that it has points of or takes points of, that its last duties lack, and that it doesn't know to have ended.
    pub open: Vec<ServiceId>,
    /// A standby's: each copy has all that clients were told until so long ago.
    #[serde(default)]
    pub ages: BTreeMap<ServiceId, Duration>,
    #[serde(default)]
    pub titles: crate::titles::Report,
    /// To its own cluster. Release 0.4 doesn't tell.
    #[serde(default)]
    pub origins: Option<BTreeMap<SiteName, Kept>>,
}

/// A control daemon's answer to a [`Report`].
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Duties {
    /// Only the nodes, and the services that are to be archived.
    pub fleet: Fleet,
    pub networks: Vec<Network>,
    /// Those of the open ones that have a tombstone, or a record without `--archive`, or for a standby without its name.
    pub ended: Vec<ServiceId>,
    /// A standby's. A takeover needs so much room.
    #[serde(default)]
    pub sizes: BTreeMap<ServiceId, crate::sites::Size>,
    /// By their DNS names.
    pub revoked: Vec<String>,
    /// The archive checks its own clock by it.
    pub time: Time,
    #[serde(default)]
    pub titles: crate::titles::Duties,
    /// Of those that are [being taken](Kept::being_taken), the ones that have gone live.
    #[serde(default)]
    pub gone_live: Vec<(SiteName, ServiceName, Time)>,
}

/// What `restore --list` shows of one name. Scripts depend on these fields.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Listing {
    /// Oldest first.
    pub spans: Vec<Span>,
    pub marks: Vec<Mark>,
    /// What has been found wrong with its files. No span has the points that need those.
    pub damaged: Vec<String>,
    pub bytes: u64,
}

/// Points of one service in a row, so close that any time between the first and the last can be asked for.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Span {
    pub from: Time,
    pub to: Time,
    pub points: usize,
}

/// The last point before something happened.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Mark {
    pub time: Time,
    pub before: Occasion,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Occasion {
    /// The program ended by itself.
    Crash,
    Stop,
    /// Or a restart.
    Update,
    /// The service was removed, recovered or restored, or lost its `--archive`.
    End,
}

impl std::fmt::Display for Occasion {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.serialize(out)
    }
}
