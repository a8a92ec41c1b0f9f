//! TCP and UDP as plain data, with no I/O, clock or randomness of their own.
//!
//! A [`Stack`] has two sides. The program's side is socket calls that never block (`calls`). The
//! network's side (`network`) is shaped by replication: packets are made only at an epoch's cut, by
//! [`Stack::transmit`], just before the state is saved. So the state of an epoch accounts for every
//! packet that a peer can have seen. Their timers start only at [`Stack::released`], so time spent
//! held is never taken for loss.
//!
//! What a peer may rely on is saved. Estimates, timers and indexes are not: a loaded stack presumes
//! that all unacknowledged data was lost, and sends it again.
//!
//! Left out on purpose: Nagle's algorithm (epochs already gather small writes). Missing: ECN, multicast
//! beyond this stack, and IPv6 other than `::1`, a link-local address and IPv4-mapped addresses.

#![forbid(unsafe_code)]

mod aborted_calls;
mod arrivals;
mod buffers;
mod callers;
mod calls;
mod complaints;
mod connection;
mod cookies;
mod error;
mod events;
mod fragments;
mod icmp;
mod ip_options;
mod multicast;
mod network;
mod opening;
mod options;
mod packet;
mod path_mtus;
mod ports;
mod provenance;
mod socket;
mod stack;
mod time_wait;
mod timing;
mod udp;

pub use arrivals::Arrival;
pub use callers::Caller;
pub use complaints::{Complaint, Notice};
pub use connection::{Absentee, Statistics};
pub use error::{Error, Result};
pub use ip_options::{IpOptions, Link};
pub use network::{Counters, Mark};
pub use options::{GROWING_BUFFER, MAX_BUFFER, Options};
pub use path_mtus::Oversize;
pub use ports::LINK_LOCAL;
pub use socket::{Family, Info, Protocol, Ready, Received, SocketId, State};
pub use stack::{Config, Stack};
pub use udp::{Fields, Header};
