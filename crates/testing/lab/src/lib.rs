//! A cluster on one machine, with faults, workloads and checkers.

pub mod bench;
pub mod campaign;
pub mod dev;
pub mod load;
mod parallel;

/// The longest that any connection may stall, whatever fails.
pub const PROMISED_STALL: std::time::Duration = std::time::Duration::from_secs(3);
