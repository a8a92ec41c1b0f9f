//! Frames between replicas, over QUIC and without blocking.
//!
//! Each process has one [`Socket`], and a [`Link`] for each peer. Its port changes with each start, so the
//! two ends first meet over [`tls`](crate::tls) at a node's fixed port, and tell each other theirs. That
//! [`Introduction`] also settles the protocol's version, and nothing is read from anyone else.
//!
//! `quinn-proto` recovers from loss and encrypts. The timers and the congestion window are ours:
//! `journal/quic.md` says why.

mod congestion;
mod doubling;
mod lane;
mod link;
mod socket;

pub use self::lane::Lane;
pub use self::link::{Error, Introduction, Link};
pub use self::socket::{Datagrams, Socket};
