//! Frames between replicas, over QUIC and without blocking.
//!
//! Each process has one [`Socket`], and a [`Link`] for each peer. Its port changes with each start, so the
//! two ends first meet over [`tls`](crate::tls) at a node's fixed port, and tell each other theirs. That
//! [`Introduction`] also settles the protocol's version, and nothing is read from anyone else.
//!
//! `quinn-proto` recovers from loss and encrypts. The timers, the congestion window, the `order` of packets and the
//! `fragments` of large ones are ours: `journal/decisions/quic.md` and `journal/decisions/large-packets.md` say why.

mod congestion;
mod doubling;
mod fragments;
mod lane;
mod link;
mod numbers;
mod order;
mod socket;

pub use self::lane::Lane;
pub use self::link::{Error, Introduction, Link};
pub use self::socket::{Datagrams, Socket};
