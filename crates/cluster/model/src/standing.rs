//! What a service's record says besides where its replicas are. The crate `records` gives it its meaning.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{Destination, NodeId, ServiceId, Surviving};

/// It is signed with the placement, changes only with its generation, and travels wherever that does.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "Encoded", into = "Encoded")]
pub struct Standing {
    pub state: RecordState,
    /// Whether its address is only reserved: no gateway announces it, or passes a packet for it. In all else it goes by
    /// its `state`, so it is repaired, moved and recovered like any other.
    pub is_staged: bool,
    /// Earlier services with this name or address, each up to a generation. It has no effect while this one is pending.
    pub replaces: BTreeMap<ServiceId, u64>,
    /// Set on the successor of a recovery or a restore, until that is live.
    pub recovery: Option<Box<Recovery>>,
    /// Whether it goes on from an export, which a command uploads to its first member.
    pub is_import: bool,
    /// As in the spec, which gateways may not read.
    pub connect_to: Vec<Destination>,
}

/// Staging is written as a state that release 0.3 can't read, where a field would be ignored and the address announced.
/// Other records keep their bytes, and so their digests and signatures.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
struct Encoded {
    state: EncodedState,
    replaces: BTreeMap<ServiceId, u64>,
    recovery: Option<Box<Recovery>>,
    is_import: bool,
    connect_to: Vec<Destination>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
enum EncodedState {
    Pending,
    #[default]
    Live,
    Suspended,
    Removed,
    StagedPending,
    Staged,
    StagedSuspended,
}

impl From<Standing> for Encoded {
    fn from(Standing { state, is_staged, replaces, recovery, is_import, connect_to }: Standing) -> Self {
        let state = match (state, is_staged) {
            (RecordState::Pending, false) => EncodedState::Pending,
            (RecordState::Live, false) => EncodedState::Live,
            (RecordState::Suspended, false) => EncodedState::Suspended,
            (RecordState::Removed, _) => EncodedState::Removed,
            (RecordState::Pending, true) => EncodedState::StagedPending,
            (RecordState::Live, true) => EncodedState::Staged,
            (RecordState::Suspended, true) => EncodedState::StagedSuspended,
        };
        Self { state, replaces, recovery, is_import, connect_to }
    }
}

impl From<Encoded> for Standing {
    fn from(Encoded { state, replaces, recovery, is_import, connect_to }: Encoded) -> Self {
        let (state, is_staged) = match state {
            EncodedState::Pending => (RecordState::Pending, false),
            EncodedState::Live => (RecordState::Live, false),
            EncodedState::Suspended => (RecordState::Suspended, false),
            EncodedState::Removed => (RecordState::Removed, false),
            EncodedState::StagedPending => (RecordState::Pending, true),
            EncodedState::Staged => (RecordState::Live, true),
            EncodedState::StagedSuspended => (RecordState::Suspended, true),
        };
        Self { state, is_staged, replaces, recovery, is_import, connect_to }
    }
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
