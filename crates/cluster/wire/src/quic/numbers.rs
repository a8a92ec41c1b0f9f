//! Numbers on packets that the receiver can read before QUIC does, so as to put them in [order](super::order).
//!
//! QUIC's own are sealed. Ours travel in the first half of the connection's id, which the receiver has left blank, and
//! blanks again. So a packet grows by nothing.

use quinn_proto::{ConnectionId, ConnectionIdGenerator};

/// Set in the first byte of the handshake's packets, which get no number.
const LONG_HEADER: u8 = 0x80;
const BLANK: [u8; 4] = [0; 4];

fn field(packet: &mut [u8]) -> Option<&mut [u8; 4]> {
    packet.split_first_mut().filter(|(first, _)| **first & LONG_HEADER == 0)?.1.first_chunk_mut()
}

pub(super) struct Numbering(u32);

impl Numbering {
    /// It starts anywhere, so that what is left over from an earlier link doesn't seem to be a little ahead.
    pub fn new() -> Self {
        Self(rand::random())
    }

    pub fn mark(&mut self, packet: &mut [u8]) {
        if let Some(field) = field(packet) {
            self.0 = self.0.wrapping_add(1);
            *field = self.0.to_le_bytes();
        }
    }
}

/// Leaves the packet as it was sealed.
pub(super) fn take_number(packet: &mut [u8]) -> Option<u32> {
    field(packet).map(|field| u32::from_le_bytes(std::mem::replace(field, BLANK)))
}

pub(super) struct HalfBlankIds;

impl ConnectionIdGenerator for HalfBlankIds {
    fn generate_cid(&mut self) -> ConnectionId {
        ConnectionId::new([BLANK, rand::random()].as_flattened())
    }

    fn cid_len(&self) -> usize {
        2 * BLANK.len()
    }

    fn cid_lifetime(&self) -> Option<std::time::Duration> {
        None
    }
}
