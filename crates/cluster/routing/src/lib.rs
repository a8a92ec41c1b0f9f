//! Keeps clients' routes on the gateways that can serve them.
//!
//! Each gateway answers a [`check`] with its [`Rank`]. It can't know whether another would do better, so it never
//! withdraws while it forwards: routers choose the best of those that answer. [`kernel`] is such a router for Linux,
//! and [`bgp`] passes one gateway's rank on to others.

pub mod bgp;
mod blocks;
pub mod check;
pub mod kernel;
pub mod netlink;
pub mod news;
pub mod path_mtu;
mod rank;
pub mod tools;
mod watch;

pub use blocks::block_of;
pub use rank::{Rank, Reach};
pub use watch::ask;
