//! Hosts replicas on one machine.
#![allow(unused_variables, clippy::todo)]

mod assignment;
mod config;
mod report;

use std::collections::BTreeSet;
use std::fs::File;

use anyhow::Result;
pub use assignment::{Assignment, GatewayAddress, NodeAddress, Placement};
pub use config::Config;
use image::BlobStore;
pub use report::{
    Counters, Exit, Logs, MemberReport, ProgramState, ReplicaRole, Report, Surviving, Timings, Usage,
};
use wire::{NodeId, ServiceId};

/// The hidden subcommand of this executable that must call [`run_replica`].
pub const REPLICA_SUBCOMMAND: &str = "replica";

/// A handle on the daemon, whose threads run until the process ends. Calls block, most only briefly.
#[derive(Clone)]
pub struct Node;

impl Node {
    /// Starts the daemon, and the replicas that it remembers. `on_report` is called on the daemon's
    /// thread whenever a replica's report changes, and must not block or call the node.
    pub fn start(config: Config, on_report: impl Fn(&Report) + Send + 'static) -> Result<Self> {
        todo!()
    }

    pub fn name(&self) -> NodeId {
        todo!()
    }

    /// Hosts a replica, or updates its placement. A new replica waits for the primary to take it in.
    pub fn assign(&self, assignment: Assignment) -> Result<()> {
        todo!()
    }

    /// Like `assign`, and also founds the group and starts the program. Call it once in a service's
    /// life, on one node, which must hold the spec's blobs. The other members just get `assign`.
    pub fn create(&self, assignment: Assignment) -> Result<()> {
        todo!()
    }

    /// Ends a replica, and deletes all that it kept.
    pub fn remove(&self, service: ServiceId) -> Result<()> {
        todo!()
    }

    pub fn set_gateways(&self, gateways: Vec<GatewayAddress>) -> Result<()> {
        todo!()
    }

    pub fn assignments(&self) -> Vec<Assignment> {
        todo!()
    }

    pub fn reports(&self) -> Vec<Report> {
        todo!()
    }

    pub fn usage(&self) -> Usage {
        todo!()
    }

    pub fn blobs(&self) -> &BlobStore {
        todo!()
    }

    /// Committed output from an offset on. Any replica that is current can answer.
    pub fn logs(&self, service: ServiceId, from: u64) -> Result<Logs> {
        todo!()
    }

    /// A tar archive of a file or folder of the service, from committed state, in an unnamed file.
    pub fn read_files(&self, service: ServiceId, path: &str) -> Result<File> {
        todo!()
    }

    /// What this node's copy holds, or `None` if it has nothing usable.
    pub fn surviving(&self, service: ServiceId) -> Result<Option<Surviving>> {
        todo!()
    }

    /// Goes on from this node's copy, accepting the loss of anything later. Old connections are reset.
    pub fn recover(&self, service: ServiceId) -> Result<()> {
        todo!()
    }
}

/// The CPU features that a program started here may come to depend on. Its backups need them all.
pub fn cpu_features() -> BTreeSet<String> {
    todo!()
}

/// The body of a replica process. The daemon tells it everything through its standard input.
pub fn run_replica() -> Result<()> {
    todo!()
}
