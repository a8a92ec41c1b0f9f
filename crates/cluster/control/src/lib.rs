//! What should run where: placement, drains and the API. None of it is on the path of a request or of
//! a failover.
//!
//! ```text
//!  client ──► daemon: API, controller ◄──► etcd ◄──► front ◄──► agent, in each node
//!    │                                                  └─────► routes, in each gateway
//!    └── files, logs and fresh status ────────────────────────► agent
//! ```
//!
//! Four jobs stand side by side, and none imports another: the control [`daemon`], the command's [`client`], etcd's
//! [`front`] and a gateway's [`routes`]. They share, from the bottom up:
//!
//! - the data: [`health`] and [`fleet`]
//! - pure functions of it: [`placement`], [`status`], [`events`] and [`overview`]
//! - what is said: [`api`] to control daemons, [`agent`] to nodes, [`archiving`] and [`titles`] by archives,
//!   [`sites`] of other clusters, and [`tokens`] to new machines
//! - the ways to say it: [`https`], and to etcd [`store`], [`reporting`] and [`membership`]

#![forbid(unsafe_code)]

pub mod agent;
pub mod api;
pub mod archiving;
pub mod client;
pub mod compat;
pub mod daemon;
pub mod events;
pub mod fleet;
pub mod front;
pub mod health;
pub mod home;
pub mod https;
pub mod kept_file;
pub mod keyring;
mod members;
pub mod membership;
pub mod metrics;
pub mod order;
pub mod overview;
mod page;
pub mod placement;
pub mod reporting;
pub mod routes;
mod runtime;
pub mod secret;
pub mod sites;
pub mod size;
pub mod status;
pub mod store;
pub mod time;
pub mod titles;
pub mod tokens;
pub mod usages;
pub mod versions;

pub use runtime::block_on;
pub use store::{LARGEST_VALUE, etcd_leader, readmit_etcd_member};
