//! What a service's record says besides where its replicas are. The crate `records` gives it its meaning.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{Destination, NodeId, ServiceId, Term};

/// It is signed with the placement, changes only with its generation, and travels wherever that does.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(default)]
pub struct Standing {
    pub state: RecordState,
    /// Earlier services with this name or address, each up to a generation. It has no effect while this one is pending.
    pub replaces: BTreeMap<ServiceId, u64>,
    /// Set on both the old service and its successor while a recovery is under way.
    pub recovery: Option<Box<Recovery>>,
    /// As in the spec, which gateways may not read.
    pub connect_to: Vec<Destination>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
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
    /// The node whose copy the successor starts from, once that is chosen.
    pub source: Option<NodeId>,
    pub fence: Fence,
    /// The successor's terms begin above this.
    pub term: Term,
}

/// All output needs a holder and a gateway, so it ends once either set has stopped.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Fence {
    Gateways,
    /// Those of the old service.
    Holders(BTreeSet<NodeId>),
}
