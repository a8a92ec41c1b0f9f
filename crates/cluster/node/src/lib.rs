//! Hosts replicas on one machine.
//!
//! A [`Node`] is the daemon. It runs one process for each replica, [`run_replica`], so that the failure
//! of one service touches no other.

#![deny(unsafe_code)]

mod assignment;
mod channel;
mod config;
mod daemon;
mod damage;
mod folder;
pub mod listing;
mod process;
mod report;
mod slate;
mod timings;
pub mod trace;
mod uplink;

pub use assignment::{Assignment, GatewayAddress, NodeAddress, Placement};
pub use config::Config;
pub use daemon::{Node, can_hide_cpu_features, cpu_features};
pub use process::run_replica;
pub use report::{Counters, Exit, Logs, MemberReport, ProgramState, ReplicaRole, Report, Surviving, Usage};
pub use timings::Timings;

/// What nodes say to each other, besides [`replica::Message`]. Stored fixtures guard these encodings.
pub mod messages {
    pub use crate::daemon::Beat;
    pub use crate::process::{Heading, Offer, Piece};
}

/// The hidden subcommand of this executable that must call [`run_replica`].
pub const REPLICA_SUBCOMMAND: &str = "replica";
