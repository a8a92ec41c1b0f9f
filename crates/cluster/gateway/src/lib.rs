//! Forwards packets between clients and primaries, and fences old primaries.
//!
//! [`Gateway`] is the logic, with no I/O. [`Daemon`] joins it to the clients, by AF_XDP or a TUN device, and to the tunnel.
//! All that it needs after a restart is its table. `docs/internals/replication.md` explains the fence.

#![forbid(unsafe_code)]

mod aborted;
mod clients;
mod daemon;
mod egress;
mod fence;
mod forwarder;
mod gateway;
mod late;
mod lossy;
mod orphans;
mod outbox;
mod places;
mod replay;
mod reunion;
mod ring;
mod unanswered;
mod window;
mod witness;

pub use daemon::backlog::Backlog;
pub use daemon::{Config, Daemon, Handle, Warning};
pub use egress::Daemons;
pub use gateway::{Counters, Gateway, Service, Update};
pub use ipnet::Ipv4Net;
pub use orphans::OpenFlow;
pub use places::Queue;
pub use reunion::TABLE_LASTS;
pub use routing::Rank;
pub use witness::Recovery;
pub use xdp::check as check_xdp;
