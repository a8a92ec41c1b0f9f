//! What a site and its standby say about who has a service. The standby's archive makes every call.
//!
//! A takeover goes by the service's name, so it holds for successors too, whose ids the standby may never have heard of.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use model::{Clearance, NodeId, ServiceId, ServiceName};
use serde::{Deserialize, Serialize};

/// The route of a node's agent that takes an [`Answer`], and gives the next [`Question`].
pub const ROUTE: &str = "/v1/clearances";

/// For each service, the last revision whose points the standby will never take over.
pub type Releases = BTreeMap<ServiceId, u64>;

/// From a control daemon.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Duties {
    /// Of all nodes. The standby saves them, since it must be heard while etcd is down.
    pub agents: BTreeMap<NodeId, SocketAddr>,
    /// For the services that have given this standby up or were removed, and those that they have replaced.
    pub releases: BTreeMap<ServiceName, Releases>,
}

/// To a control daemon. All of it is on the standby's disk.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    /// Of the file that has its marks.
    pub id: u64,
    pub taken: BTreeSet<ServiceName>,
    /// Those of the last duties that it has agreed to.
    pub released: Releases,
    /// Those that it has taken, and those that it could take and that its last duties lack. etcd may have lost them.
    #[serde(default)]
    pub claims: crate::sites::Titles,
}

/// A node's replicas that are bound to the standby which calls.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Question {
    /// Only the answer to a node's latest question counts, so none is from before its start.
    pub nonce: u64,
    pub replicas: Vec<Asker>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Asker {
    pub service: ServiceId,
    pub name: ServiceName,
    pub clearance: Clearance,
    /// See [`model::StandbyHold::Fenced`].
    pub is_fenced: bool,
    /// How many nodes may have a replica of it.
    pub holders: usize,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Answer {
    pub nonce: u64,
    /// Of the standby's marks.
    pub generation: u64,
    /// Only for the askers to which that is news.
    pub is_taken: BTreeMap<ServiceId, bool>,
}
