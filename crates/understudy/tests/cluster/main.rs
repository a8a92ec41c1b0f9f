//! End-to-end tests: the real command and daemons, on a local cluster for each test. They need root.

mod backups;
mod campaign;
mod capture;
mod census;
mod commands;
mod disks;
mod drains;
mod exits;
mod failover;
mod fleet;
mod gateways;
mod harness;
mod limits;
mod local_cluster;
mod moves;
mod neighbours;
mod operating;
mod outbound;
mod power;
mod programs;
mod replica_process;
mod reprotection;
mod scale;
mod security;
mod unlike;
mod zombies;
