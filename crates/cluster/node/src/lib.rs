//! The daemon that hosts replicas on one machine.
//!
//! A [`Node`] runs one process for each replica, so that the failure of one service touches no other. Its
//! [`agent`] joins it to the control plane.

#![deny(unsafe_code)]

pub mod agent;
mod allowance;
mod daemon;

pub use daemon::{FetchRequest, Node, can_hide_cpu_features, cpu_features, try_jail};
pub use detector::Heartbeat;
pub use hosting::folder::{self, Folder};
pub use hosting::{Config, REPLICA_EXECUTABLE, trace};
pub use model::{
    Assignment, Counters, Exit, GatewayAddress, Logs, MemberReport, NodeAddress, Placement, ProgramState,
    ReplicaRole, Report, Surviving, Timings, Usage,
};
