//! A cluster on one machine, with faults, workloads and checkers.

pub mod bench;
pub mod campaign;
pub mod dev;
pub mod load;
