//! What a node is told: which replicas to host, and where their peers are.

use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use state::StateVersion;

use crate::{GatewayId, NodeId, ServiceId, ServiceName, ServiceSpec, Signature, SiteName, Standing};

/// An order to host a replica of a service.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Assignment {
    pub service: ServiceId,
    pub name: ServiceName,
    /// The service's own address.
    pub address: Ipv4Addr,
    pub spec: ServiceSpec,
    pub placement: Placement,
    #[serde(default)]
    pub intent: Intent,
    /// A standby that the spec no longer names, until that has promised to take nothing over.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub former_standby: Option<SiteName>,
    /// The generation of a [takeover](crate::Clearance::Taken) that this node has heard of. Only the node sets it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub taken: Option<u64>,
}

impl Assignment {
    /// The site that may take the service over.
    pub fn bond(&self) -> Option<SiteName> {
        self.spec.standby.or(self.former_standby)
    }
}

/// What the operator wants of the program, besides its spec. The primary brings that about.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Intent {
    /// Grows with each change of the intent or the spec. An older one is ignored.
    pub revision: u64,
    /// Grows each time that the program is to start afresh.
    pub run: u64,
    pub stopped: bool,
    /// How long the program has between `SIGTERM` and `SIGKILL`.
    pub grace: Duration,
    /// Whether the service is deleted once it has stopped.
    #[serde(default)]
    pub is_removal: bool,
    /// The highest `--memory` of earlier specs. What replicas have stored may still take that much to load.
    #[serde(default)]
    pub earlier_memory: u64,
}

impl Intent {
    /// A grace lasts up to this many times as long for a program that has to wait for cores.
    pub const MOST_STRETCH: u32 = 10;
}

/// Where a service should be. Its primary moves the group towards this, one safe step at a time.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Placement {
    /// Grows with each change. An older placement is ignored.
    pub generation: u64,
    pub members: Vec<NodeAddress>,
    /// Nodes that are no longer wanted, and may still be in the group. They keep their replicas until told.
    pub leaving: Vec<NodeAddress>,
    pub preferred_primary: Option<NodeId>,
    /// Every node that may hold a replica reads this version.
    pub state_version: StateVersion,
    #[serde(default)]
    pub standing: Standing,
    /// Without one it is believed only from etcd, an operator, or one's own disk.
    #[serde(default)]
    pub signature: Option<Signature>,
}

impl Placement {
    /// Every node that may hold a replica.
    pub fn nodes(&self) -> impl Iterator<Item = &NodeAddress> {
        self.members.iter().chain(&self.leaving)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NodeAddress {
    pub node: NodeId,
    /// Its daemon's TCP and UDP port.
    pub address: SocketAddr,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GatewayAddress {
    pub gateway: GatewayId,
    /// Its tunnel's UDP port.
    pub address: SocketAddr,
}
