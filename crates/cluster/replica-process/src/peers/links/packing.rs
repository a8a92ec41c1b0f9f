//! Compression of a link's messages, which pays only while they have to wait for the machine's link.

use anyhow::{Result, ensure};
use bytes::Bytes;

/// Smaller messages gain little, and larger ones would stop the event loop for too long.
const SIZES: std::ops::RangeInclusive<usize> = 4 << 10..=4 << 20;
/// After a message that would not shrink, this many are sent as they are.
const SKIPS: u32 = 32;

#[derive(Default)]
pub(super) struct Packer {
    skips_left: u32,
}

impl Packer {
    /// `None` if the message should go as it is.
    pub fn pack(&mut self, parts: &[Bytes]) -> Option<Bytes> {
        let size: usize = parts.iter().map(Bytes::len).sum();
        if !SIZES.contains(&size) {
            return None;
        }
        if self.skips_left > 0 {
            self.skips_left -= 1;
            return None;
        }
        let packed = lz4_flex::compress_prepend_size(&parts.concat());
        if packed.len() > size / 8 * 7 {
            self.skips_left = SKIPS;
            return None;
        }
        Some(packed.into())
    }
}

pub(super) fn unpack(packed: &[u8]) -> Result<Bytes> {
    let (size, block) = lz4_flex::block::uncompressed_size(packed)?;
    ensure!(SIZES.contains(&size), "a packed message of {size} bytes");
    Ok(lz4_flex::decompress(block, size)?.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_packed_message_comes_back_whole() {
        let parts = [Bytes::from("header"), Bytes::from(vec![7; 100_000])];
        assert_eq!(unpack(&Packer::default().pack(&parts).unwrap()).unwrap(), parts.concat());
    }

    #[test]
    fn random_bytes_go_as_they_are() {
        assert_eq!(Packer::default().pack(&[(0..100_000).map(|_| rand::random::<u8>()).collect()]), None);
    }

    #[test]
    fn a_claim_of_a_huge_size_is_refused() {
        assert!(unpack(&[0xff; 8]).is_err());
    }
}
