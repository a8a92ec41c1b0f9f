//! What should run where: placement, drains and the API. None of it is on the path of a request or of
//! a failover.
//!
//! ```text
//!  client ──► daemon: API, controller ◄──► etcd ◄──► front ◄──► agent, in each node
//!    │                                                  └─────► routes, in each gateway
//!    └── files, logs and fresh status ────────────────────────► agent
//! ```
//!
//! [`fleet`] is the data, [`placement`], [`health`] and [`events`] are pure functions of it, and the rest moves it about.

#![forbid(unsafe_code)]

pub mod agent;
pub mod ahead;
mod audit;
pub mod client;
pub mod daemon;
mod daemons;
pub mod events;
pub mod fleet;
pub mod front;
pub mod health;
pub mod home;
pub mod https;
pub mod kept_file;
pub mod membership;
pub mod metrics;
pub mod overview;
pub mod parts;
pub mod placement;
mod recoveries;
pub mod reporting;
pub mod routes;
mod runtime;
pub mod size;
pub mod status;
pub mod store;
pub mod tokens;
pub mod usages;
pub mod versions;

pub use runtime::block_on;
pub use store::{LARGEST_VALUE, etcd_leader, readmit_etcd_member};
