//! Compression of an epoch's operations.
//!
//! A request's bytes are in an epoch several times: in the program's buffers, its heap, its registers and
//! the socket's queue. Packing halves a server's epochs, once for both backups and all three disks.

use std::borrow::Cow;
use std::ops::RangeInclusive;

use crate::epoch::Op;
use crate::{Error, envelope};

/// Smaller epochs gain little. Larger ones would hold up the program, and are packed only by a full link.
const SIZES: RangeInclusive<usize> = 512..=128 << 10;
/// After an epoch that would not shrink, this many are left as they are.
const SKIPS: u32 = 16;

#[derive(Default)]
pub struct Packer {
    skips_left: u32,
    packed: Vec<u8>,
}

impl Packer {
    /// One operation that stands for all of `ops`, if that is worth it.
    pub fn pack(&mut self, ops: &[u8]) -> Option<Op<'_>> {
        if !SIZES.contains(&ops.len()) {
            return None;
        }
        if self.skips_left > 0 {
            self.skips_left -= 1;
            return None;
        }
        self.packed.resize(self.packed.len().max(lz4_flex::block::get_maximum_output_size(ops.len())), 0);
        let size = lz4_flex::compress_into(ops, &mut self.packed).expect("there is room for the worst case");
        if size > ops.len() / 8 * 7 {
            self.skips_left = SKIPS;
            return None;
        }
        Some(Op::Packed { len: ops.len(), ops: &self.packed[..size] })
    }
}

/// The operations of an epoch's body, whether or not they are packed.
pub fn unpack(body: &[u8]) -> Result<Cow<'_, [u8]>, Error> {
    let mut items = envelope::items(body);
    let Some(Ok(Op::Packed { len, ops })) = items.next() else { return Ok(body.into()) };
    let is_whole = SIZES.contains(&len) && items.next().is_none();
    let unpacked = is_whole.then(|| lz4_flex::decompress(ops, len).ok()).flatten();
    unpacked.map(Cow::from).ok_or(Error::Damaged("packed operations are malformed"))
}
