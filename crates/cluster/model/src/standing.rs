//! What a service's record says besides where its replicas are. The crate `records` gives it its meaning.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{Destination, NodeId, ServiceId, Surviving};

/// It is signed with the placement, changes only with its generation, and travels wherever that does.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(default)]
pub struct Standing {
    pub state: RecordState,
    /// Earlier services with this name or address, each up to a generation. It has no effect while this one is pending.
    pub replaces: BTreeMap<ServiceId, u64>,
    /// Set on the successor of a recovery or a restore, until that is live.
    pub recovery: Option<Box<Recovery>>,
    /// Whether it goes on from an export, which a command uploads to its first member.
    pub is_import: bool,
    /// As in the spec, which gateways may not read.
    pub connect_to: Vec<Destination>,
}

impl Standing {
    /// A restore's successor is fenced as a recovery's is, and in all else is an import.
    pub fn recovery_from_copy(&self) -> Option<&Recovery> {
        self.recovery.as_deref().filter(|_| !self.is_import)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum RecordState {
    /// It is getting its copies. It has no route and displaces nothing, so its id can be thrown away.
    Pending,
    #[default]
    Live,
    /// It keeps its name and address, and its group goes on. Only its packets stop.
    Suspended,
    /// A tombstone, for this generation and all earlier ones.
    Removed,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Recovery {
    /// The service that it takes over from.
    pub of: ServiceId,
    /// The node whose copy it starts from, unless that has been declared gone since. A restore has none.
    pub source: Option<NodeId>,
    pub fence: Fence,
    /// How far that copy goes. The successor's terms begin above its term.
    pub copy: Surviving,
}

/// All output needs a holder and a gateway, so it ends once either set has stopped.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Fence {
    Gateways,
    /// Those of the old service.
    Holders(BTreeSet<NodeId>),
}
