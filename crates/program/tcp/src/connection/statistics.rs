//! What `TCP_INFO` says of a socket.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use state::{Map, Moment};

use super::{Connection, WINDOW_SHIFT};
use crate::packet::HEADERS;
use crate::socket::Role;
use crate::{SocketId, Stack};

/// How far off an idle time may be after a takeover. So a busy connection needs no record for them.
const PRECISION: Duration = Duration::from_millis(100);

/// Servers close idle clients by these times, so they outlast a takeover.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct History {
    pub data_sent: Moment,
    pub data_received: Moment,
    pub(super) ack_received: Moment,
    pub(super) resent: u32,
}

/// Only those that don't follow from their connections.
pub(crate) type Histories = Map<SocketId, History, 116>;

impl History {
    pub fn presumed(connection: &Connection) -> Self {
        let last = connection.last_active;
        Self { data_sent: last, data_received: last, ack_received: last, resent: 0 }
    }

    pub fn save(self, id: SocketId, connection: &Connection, saved: &mut Histories) {
        let earliest = self.data_sent.min(self.data_received).min(self.ack_received);
        if self.resent == 0 && connection.last_active < earliest + PRECISION {
            saved.remove(&id);
        } else if saved.get(&id) != Some(&self) {
            saved.insert(id, self);
        }
    }
}

/// What does not apply to a socket is zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Statistics {
    /// For a listener: how many connections wait to be accepted, and how many may.
    pub queue: Option<[u32; 2]>,
    pub since_data_sent: Duration,
    pub since_data_received: Duration,
    pub since_ack_received: Duration,
    /// With a FIN, and with the SYN of a connection that was opened here.
    pub bytes_acknowledged: u64,
    pub bytes_received: u64,
    pub bytes_unsent: u64,
    pub path_mtu: u32,
    pub has_sack: bool,
    pub has_timestamps: bool,
    /// The peer's and ours.
    pub window_shifts: Option<[u8; 2]>,
    pub receive_window: u32,
    pub timeout: Duration,
    pub round_trip_variation: Duration,
    /// Since the peer last answered.
    pub timeouts: u8,
    pub keep_alives: u8,
    // These count segments.
    pub unacknowledged: u32,
    pub lost: u32,
    pub resent: u32,
    pub congestion_window: u32,
    pub slow_start_threshold: u32,
}

impl Stack {
    pub fn statistics(&self, now: Moment, id: SocketId) -> Statistics {
        let socket = &self.saved.sockets[id];
        let route = socket.peer.map(|peer| crate::packet::Route { local: socket.local, peer });
        let link_mtu =
            route.map_or(
                0,
                |route| if route.is_internal() { u16::MAX } else { self.path_mtu(now, route.peer.ip()) },
            );
        let Some((connection, unsaved)) = self.saved.connections.get(&id).zip(self.unsaved.get(&id)) else {
            let waiting = self.backlogs.get(&id).map_or(0, |backlog| backlog.ready_count() as u32);
            let queue =
                if let Role::Listening { backlog } = socket.role { Some([waiting, backlog]) } else { None };
            return Statistics { queue, path_mtu: link_mtu.into(), ..Statistics::default() };
        };
        let (history, written) = (unsaved.history, self.saved.buffers.outgoing(id).len() as i64);
        let [timeouts, keep_alives] = unsaved.retries.unanswered();
        Statistics {
            since_data_sent: now - history.data_sent,
            since_data_received: now - history.data_received,
            since_ack_received: now - history.ack_received,
            bytes_acknowledged: (connection.acked - i64::from(!socket.holds_port)).max(0) as u64,
            bytes_received: (connection.received - 1).max(0) as u64,
            bytes_unsent: (connection.buffer_start() + written - connection.sent.max(1)).max(0) as u64,
            path_mtu: link_mtu
                .min(connection.segment_size.saturating_add(HEADERS + unsaved.options_length()))
                .into(),
            has_sack: connection.sack,
            has_timestamps: unsaved.first_echo.is_some(),
            window_shifts: connection.peer_shift.map(|peers| [peers, WINDOW_SHIFT]),
            receive_window: (connection.edge - connection.received).max(0) as u32,
            timeouts,
            keep_alives,
            resent: history.resent,
            ..unsaved.flight.statistics()
        }
    }
}
