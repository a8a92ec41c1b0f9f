//! A reset waits until the peer has what was written before it.
//!
//! On Linux those bytes have left by then, and seldom go missing. Ours may still be held, and nothing could send them
//! again after a failover if their connection were gone. The client would get a reset for an answer that counts.

use std::time::Duration;

use super::Stream;
use crate::socket::Owner;

impl Stream<'_> {
    /// Whether it was closed with a linger of zero, or with data unread (RFC 2525, 2.17).
    pub fn owes_reset(&self) -> bool {
        let options = &self.socket.options;
        self.socket.owner == Owner::Nobody
            && (options.linger == Some(Duration::ZERO) || self.buffers.readable(self.id, options) > 0)
    }

    /// Whether bytes are on their way out. Those that the peer has no room for are lost with a reset, as on Linux.
    /// So are all when memory is tight, since a program may close so in order to be rid of them.
    pub fn has_last_words(&self) -> bool {
        let connection = &self.connection;
        let is_sending = connection.acked < connection.sent || self.next_new().is_some();
        is_sending
            && !self.buffers.outgoing(self.id).is_empty()
            && !connection.route.is_internal()
            && !self.buffers.is_outgoing_tight()
    }
}
