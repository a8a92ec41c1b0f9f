//! Frames in a stream of bytes: four bytes of length, then the body.

use bytes::{Buf, Bytes};

/// The largest frame that a peer may send once it is known.
pub const MAX_FRAME: usize = 1 << 30;

/// The length that a frame claims.
pub(crate) struct Oversized(pub usize);

/// A frame on its way in.
#[derive(Default)]
pub(crate) struct PartialFrame {
    length: Option<usize>,
    bytes: Vec<u8>,
}

impl PartialFrame {
    /// Takes bytes from the front of `input`, until a frame is whole or there are no more.
    pub fn feed(&mut self, input: &mut &[u8], limit: usize) -> Result<Option<Bytes>, Oversized> {
        loop {
            let missing = self.length.unwrap_or(size_of::<u32>()) - self.bytes.len();
            let (taken, rest) = input.split_at(missing.min(input.len()));
            self.bytes.extend_from_slice(taken);
            *input = rest;
            if taken.len() < missing {
                return Ok(None);
            }
            if self.length.take().is_some() {
                return Ok(Some(std::mem::take(&mut self.bytes).into()));
            }
            let length = self.bytes.as_slice().get_u32_le() as usize;
            if length > limit {
                return Err(Oversized(length));
            }
            *self = Self { length: Some(length), bytes: Vec::with_capacity(length) };
        }
    }
}
