//! Which gateway a primary's packet leaves by, and whose reset counts, with no I/O.
//!
//! A [`Router`] takes what gateways say, the output that a commit has released, and the time. It gives [`Event`]s.
//! It knows nothing of terms, logs or leases.
//!
//! | to see how | read |
//! |---|---|
//! | a packet finds its gateway | `router`, `routes`, `datagrams`, `hosts` |
//! | two machines with one address are kept apart | `routes`, `datagrams`, `turns` |
//! | one that has none gets one, or its call fails | `search`, `calls` |
//! | a dead gateway is noticed, or the loss of all | `link`, `outage` |
//! | copies are bounded | `tries`, `spent` |
//! | questions are bounded | `restraint` |

#![forbid(unsafe_code)]

mod calls;
mod datagrams;
mod hosts;
mod link;
mod outage;
mod packet;
mod resets;
mod restraint;
mod router;
mod routes;
mod search;
mod spent;
#[cfg(test)]
mod tests;
mod tries;
mod turns;

pub use link::{LinkId, Way};
pub use packet::Packet;
pub use router::{Event, Router};
