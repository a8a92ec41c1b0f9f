//! Which replicas have failed, and which are only slow, with no I/O and no clock.
//!
//! Each node judges its own replicas' processes, each with a [`Watchdog`], since only there can a process
//! that is working or waiting for a core be told from one that is stuck. Its [`Detector`] sends those verdicts
//! to the nodes that share a service, in heartbeats, and suspects the nodes whose heartbeats stop, and the primaries whose links are bad.
//! It also says which of its own primaries should hand over, because their clients wait for its cores.
//! A replica gives up on a peer only by a [`Verdict`], or when one that is neither suspected nor busy leaves
//! it without an answer. A wrong verdict costs time, never safety.
//!
//! Every number is in [`settings`].

#![forbid(unsafe_code)]

mod compat;
mod delay;
mod echo;
mod heartbeat;
mod link;
mod loss;
mod moves;
mod pauses;
mod peers;
mod pulses;
pub mod settings;
mod slowness;
mod timeout;
mod watchdog;

pub use compat::protocol6::Shortage;
pub use heartbeat::{Activity, Detector, Health, Heartbeat, Incarnation, Verdict};
pub use moves::{Reading, Waiting};
pub use peers::{Cause, Peer};
pub use watchdog::{Duty, Sample, ThreadState, Watchdog};
