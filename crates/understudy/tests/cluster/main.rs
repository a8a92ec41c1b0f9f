//! End-to-end tests: the real command and daemons, on a local cluster for each test. They need root.

mod commands;
mod fleet;
mod harness;
mod local_cluster;
mod replica_process;
