//! A receive buffer that grows only as it is read.
//!
//! What waits in a buffer is the service's state, and is shipped to the backups while it waits. So the backlog of a
//! program that has fallen behind is left with its clients, who also pack it into full segments.

use std::time::Duration;

use state::Moment;

use super::Stream;
use crate::{GROWING_BUFFER, Options};

/// The first buffer on Linux, which programs may count on.
const FIRST_SIZE: u32 = 128 << 10;
/// A new window reaches the peer only when its epoch has committed, which this allows for.
const HOLD: Duration = Duration::from_millis(250);

#[derive(Debug)]
pub(super) struct Autotuning {
    size: u32,
    /// How much the program has read since when.
    read: usize,
    since: Moment,
}

impl Autotuning {
    /// A loaded connection goes on with the size that it has `promised`: its unread bytes, and its window.
    pub fn new(promised: usize) -> Self {
        Self { size: bounded(promised).max(FIRST_SIZE), read: 0, since: Moment(0) }
    }

    fn size(&self, options: &Options) -> u32 {
        match options.receive_buffer {
            GROWING_BUFFER => self.size.max(options.receive_low_water.saturating_mul(2)).min(GROWING_BUFFER),
            chosen => chosen,
        }
    }
}

fn bounded(size: usize) -> u32 {
    size.min(GROWING_BUFFER as usize) as u32
}

impl Stream<'_> {
    /// How much the incoming buffer may hold. Within the service, unread bytes are shipped wherever they lie.
    pub(super) fn receive_limit(&self) -> usize {
        let options = &self.socket.options;
        let is_internal = self.connection.route.is_internal();
        let size = if is_internal { options.receive_buffer } else { self.unsaved.autotuning.size(options) };
        // Only as it fills, since a window can't be taken back.
        let extra = match self.buffers.room_owed(self.id, options) {
            0 => 0,
            owed => owed.min(self.buffers.incoming(self.id).len()),
        };
        self.buffers.incoming_limit(size) + extra
    }

    /// A program that keeps up gets room for twice what it reads in a round trip, so that its peer can speed up.
    pub fn note_read(&mut self, count: usize) {
        let period = self.unsaved.round_trip() + HOLD;
        let keeps_up = self.buffers.incoming(self.id).len() <= self.receive_limit() / 4;
        let tuning = &mut self.unsaved.autotuning;
        if self.now >= tuning.since + period {
            (tuning.since, tuning.read) = (self.now, 0);
        }
        tuning.read += count;
        if keeps_up {
            tuning.size = tuning.size.max(bounded(2 * tuning.read));
        }
        self.reconsider_window();
    }
}
