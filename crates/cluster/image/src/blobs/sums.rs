//! Checksums of a blob's pieces, so that a part of it can be checked without hashing the whole.
//!
//! They are only ever made from bytes that have the blob's hash. A large blob's are kept in a file beside it, which
//! may be lost or damaged at any time, and is then made again.

use std::io::{self, ErrorKind, Read};
use std::path::{Path, PathBuf};

use state::ContentHash;

use crate::checksum;
use crate::envelope::Envelope;
use crate::store::blocks_for;

pub const PIECE: usize = 16 << 10;
/// A blob of up to this size is hashed whenever it is opened.
pub const SMALL: u64 = 256 << 10;
const READ_AT_ONCE: usize = 16 * PIECE;
/// The header is the blob's length, and a checksum of its hash.
const FILE: Envelope<2> = Envelope(b'S');

#[derive(Debug)]
pub struct Sums {
    pub len: u64,
    pieces: Vec<u64>,
}

impl Sums {
    /// Reads a stream to its end, into a buffer that is aligned to blocks, and shows all of it to `look`.
    pub fn of_stream(
        mut from: impl Read,
        mut look: impl FnMut(&[u8]) -> io::Result<()>,
    ) -> io::Result<(ContentHash, Self)> {
        let (mut hasher, mut pieces, mut buffer) = (blake3::Hasher::new(), Vec::new(), Vec::new());
        let buffer = blocks_for(&mut buffer, READ_AT_ONCE);
        loop {
            let count = fill(&mut from, buffer)?;
            hasher.update(&buffer[..count]);
            pieces.extend(buffer[..count].chunks(PIECE).map(checksum::of));
            look(&buffer[..count])?;
            if count < buffer.len() {
                return Ok((ContentHash(hasher.finalize().into()), Self { len: hasher.count(), pieces }));
            }
        }
    }

    /// None if the stream has another hash.
    pub fn of_blob(from: impl Read, blob: ContentHash) -> io::Result<Option<Self>> {
        Self::of_stream(from, |_| Ok(())).map(|(hash, sums)| (hash == blob).then_some(sums))
    }

    /// For whole pieces, from an offset at which one starts.
    pub fn vouch_for(&self, offset: u64, bytes: &[u8]) -> bool {
        let sums = self.pieces.iter().copied().skip(offset as usize / PIECE);
        bytes.chunks(PIECE).map(checksum::of).eq(sums.take(bytes.len().div_ceil(PIECE)))
    }

    pub fn path_beside(blob_path: &Path) -> PathBuf {
        blob_path.with_extension("sums")
    }

    pub fn load(blob_path: &Path, blob: ContentHash) -> Option<Self> {
        let bytes = std::fs::read(Self::path_beside(blob_path)).ok()?;
        let ([len, name], body) = FILE.unseal(&bytes).ok()?;
        let pieces = body.as_chunks().0.iter().map(|sum| u64::from_le_bytes(*sum)).collect();
        (name == checksum::of(&blob.0)).then_some(Self { len, pieces })
    }

    pub fn encode(&self, blob: ContentHash) -> Vec<u8> {
        let mut bytes = FILE.begin(8 * self.pieces.len());
        bytes.extend(self.pieces.iter().flat_map(|sum| sum.to_le_bytes()));
        FILE.seal(bytes, [self.len, checksum::of(&blob.0)])
    }
}

/// Stops short only at the end.
fn fill(from: &mut impl Read, buffer: &mut [u8]) -> io::Result<usize> {
    let mut done = 0;
    while done < buffer.len() {
        match from.read(&mut buffer[done..]) {
            Ok(0) => break,
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            read => done += read?,
        }
    }
    Ok(done)
}
