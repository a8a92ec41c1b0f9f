//! What `setsockopt` sets. An accepted connection starts with its listener's options.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The most that a socket buffers in each direction.
pub const MAX_BUFFER: u32 = 8 << 20;
/// A receive buffer whose size the program has not chosen, and which may grow to this. Chosen sizes are doubled, so none is odd.
pub const GROWING_BUFFER: u32 = (4 << 20) + 1;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Options {
    pub reuse_address: bool,
    pub reuse_port: bool,
    pub v6_only: bool,
    pub broadcast: bool,
    pub no_delay: bool,
    pub cork: bool,
    /// Whether an urgent byte is read among the others (`SO_OOBINLINE`).
    pub urgent_inline: bool,
    pub keep_alive: bool,
    pub keep_idle_seconds: u16,
    pub keep_interval_seconds: u16,
    pub keep_count: u8,
    /// Zero makes `close` reset the connection. For other values, see [`Stack::lingers`](crate::Stack::lingers).
    pub linger: Option<Duration>,
    /// How long sent data may go unacknowledged before the connection fails (`TCP_USER_TIMEOUT`).
    pub user_timeout: Option<Duration>,
    /// As `getsockopt` reports it, so already doubled. At most [`MAX_BUFFER`] of it is used.
    pub send_buffer: u32,
    /// As `send_buffer`, or [`GROWING_BUFFER`].
    pub receive_buffer: u32,
    /// How many bytes make a connection readable (`SO_RCVLOWAT`).
    pub receive_low_water: u32,
    /// The most that new connections put in a segment, or ask for (`TCP_MAXSEG`).
    pub max_segment: Option<u16>,
    /// How long a listener keeps a connection from `accept` while it brings no data (`TCP_DEFER_ACCEPT`).
    /// A connection has this until it can be accepted.
    pub defer_accept_seconds: u16,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            reuse_address: false,
            reuse_port: false,
            v6_only: false,
            broadcast: false,
            no_delay: false,
            cork: false,
            urgent_inline: false,
            keep_alive: false,
            keep_idle_seconds: 7200,
            keep_interval_seconds: 75,
            keep_count: 9,
            linger: None,
            user_timeout: None,
            // Held output stretches the round trip to tens of milliseconds. Empty buffers cost nothing.
            send_buffer: 4 << 20,
            receive_buffer: GROWING_BUFFER,
            receive_low_water: 1,
            max_segment: None,
            defer_accept_seconds: 0,
        }
    }
}
