//! The fault campaign: services under load on the real daemons, faults drawn from a seed, and a record of
//! it all that is then checked against the promises in `docs/reference/promises.md`.
//!
//! A campaign is a number of rounds, each with its own seed and a fresh cluster, so rounds run side by
//! side and one that fails can be run again alone. A round only records. The checker only reads a record,
//! which may as well come from separate machines.

mod cast;
mod check;
mod clients;
mod command;
mod draw;
mod etcd;
mod fault;
mod host;
mod record;
mod round;
mod stage;
mod summary;
mod timeline;

pub use check::{Finding, Promise, Verdict, check};
pub use command::{Arguments, command};
pub use fault::{Comeback, Fault, Strike};
pub use record::{Record, Run};
