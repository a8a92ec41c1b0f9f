//! Which peers are in touch. They are asked only while the program seems to fail, and their silence ends nothing.

use std::net::SocketAddr;
use std::time::Duration;

use state::Moment;

use super::Stream;
use crate::socket::Owner;
use crate::{SocketId, Stack, State};

/// A connection whose peer has been asked, and has not shown that both ends have all that the other has sent.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Absentee {
    pub id: SocketId,
    pub is_opening: bool,
    pub asked_for: Duration,
    /// It is less if the peer answers, and has yet to repeat what was lost.
    pub silent_for: Duration,
}

impl Stack {
    /// The server outside that has yet to answer this socket's SYN.
    pub fn callee(&self, id: SocketId) -> Option<SocketAddr> {
        let connection = self.saved.connections.get(&id)?;
        (connection.state == State::SynSent && !connection.route.is_internal())
            .then_some(connection.route.peer)
    }

    /// Probes the program's peers outside, and gives those that have not caught up since an earlier call.
    pub fn ask_peers(&mut self, now: Moment) -> Vec<Absentee> {
        let outside = self.saved.connections.iter().filter(|(id, it)| {
            let is_done = it.state.peer_has_finished() && self.saved.buffers.outgoing(**id).is_empty();
            self.saved.sockets[**id].owner == Owner::Program && !it.route.is_internal() && !is_done
        });
        let outside = Vec::from_iter(outside.map(|(id, _)| *id));
        let ask = |id| {
            self.drive(id, now, |stream, outbox| {
                let (is_opening, heard) =
                    (stream.connection.state.is_opening(), stream.unsaved.history.ack_received);
                // Its SYN is the question.
                let asked = if is_opening { Some(heard) } else { stream.unsaved.asked_at };
                if !is_opening {
                    stream.unsaved.asked_at.get_or_insert(now);
                    outbox.push_segment(stream.connection.route, &stream.probe());
                }
                asked.map(|at| Absentee {
                    id,
                    is_opening,
                    asked_for: now - at,
                    silent_for: now - at.max(heard),
                })
            })?
        };
        outside.into_iter().filter_map(ask).collect()
    }
}

impl Stream<'_> {
    /// For a segment that begins at `start`. After an outage, either end may take minutes to repeat what was lost.
    pub(super) fn note_attendance(&mut self, start: i64) {
        let has_ours = !self.unsaved.retries.is_overdue() || self.unsaved.is_peer_full;
        if has_ours && start <= self.connection.received {
            self.unsaved.asked_at = None;
        }
    }
}
