//! What a node's daemon and its replica processes share: the channel between them, the folder on disk, and
//! the machine's link.

#![deny(unsafe_code)]

pub mod blob_requests;
pub mod board;
pub mod channel;
mod config;
pub mod damage;
pub mod earlier;
pub mod family;
pub mod favour;
pub mod folder;
pub mod frames;
pub mod impatient;
mod logging;
pub mod marker;
pub mod points;
pub mod reordering;
pub mod run_queue;
pub mod second_chance;
mod shared_memory;
pub mod shared_times;
pub mod topology;
pub mod trace;
pub mod uplink;

pub use config::Config;
pub use logging::{LogStyle, start_logging};

/// The replica process's executable, which lies beside the daemon's.
pub const REPLICA_EXECUTABLE: &str = "understudy-replica";
