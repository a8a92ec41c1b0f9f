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
mod contact;
pub mod daemon;
mod daemons;
pub mod events;
pub mod fleet;
pub mod front;
pub mod health;
pub mod home;
pub mod https;
mod kept_file;
pub mod membership;
pub mod metrics;
pub mod overview;
pub mod parts;
pub mod placement;
mod provisional;
mod recoveries;
mod removed_routes;
mod route_table;
pub mod routes;
mod runtime;
mod shown;
pub mod size;
pub mod status;
pub mod store;
pub mod tokens;
pub mod unlisted;
pub mod usages;
pub mod versions;

pub use runtime::block_on;
pub use store::{LARGEST_VALUE, etcd_leader, readmit_etcd_member};
