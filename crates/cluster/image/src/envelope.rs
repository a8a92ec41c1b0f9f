//! What epochs and export chunks are wrapped in: a kind, a version, a fixed header and a checksum.

use serde::{Deserialize, Serialize};

use crate::Error;
use crate::checksum;

const VERSION: u8 = 1;
pub const CHECKSUM: usize = 8;

/// A kind of envelope, whose header is `FIELDS` numbers.
pub struct Envelope<const FIELDS: usize>(pub u8);

impl<const FIELDS: usize> Envelope<FIELDS> {
    const HEADER: usize = 2 + 8 * FIELDS;

    pub fn header_len(&self) -> usize {
        Self::HEADER
    }

    /// A buffer with room for the header, to which the body is appended.
    pub fn begin(&self, capacity: usize) -> Vec<u8> {
        self.begin_in(Vec::with_capacity(Self::HEADER + capacity + CHECKSUM))
    }

    /// As `begin`, in a buffer that has been used.
    pub fn begin_in(&self, mut bytes: Vec<u8>) -> Vec<u8> {
        bytes.clear();
        bytes.extend([self.0, VERSION]);
        bytes.resize(Self::HEADER, 0);
        bytes
    }

    /// As far as its first byte says.
    pub fn is_kind_of(&self, bytes: &[u8]) -> bool {
        bytes.first() == Some(&self.0)
    }

    /// The buffer may have been begun for another kind with as many fields.
    pub fn seal(&self, mut bytes: Vec<u8>, header: [u64; FIELDS]) -> Vec<u8> {
        bytes[0] = self.0;
        bytes[2..Self::HEADER].copy_from_slice(header.map(u64::to_le_bytes).as_flattened());
        bytes.extend(checksum::of(&bytes).to_le_bytes());
        bytes
    }

    /// Returns the header and the body.
    pub fn unseal<'a>(&self, bytes: &'a [u8]) -> Result<([u64; FIELDS], &'a [u8]), Error> {
        if checksum::of(summed(bytes)) != checksum(bytes) {
            return Err(Error::Damaged("wrong checksum"));
        }
        self.open(bytes)
    }

    /// As `unseal`, but takes the checksum to be right.
    pub fn open<'a>(&self, bytes: &'a [u8]) -> Result<([u64; FIELDS], &'a [u8]), Error> {
        let sealed = summed(bytes);
        if sealed.len() < Self::HEADER || sealed[0] != self.0 {
            return Err(Error::Damaged("wrong kind of data"));
        }
        if sealed[1] != VERSION {
            return Err(Error::Version(sealed[1]));
        }
        Ok((self.peek(sealed).expect("it is long enough"), &sealed[Self::HEADER..]))
    }

    /// The header, which may be damaged.
    pub fn peek(&self, bytes: &[u8]) -> Option<[u64; FIELDS]> {
        let (fields, _) = bytes.get(2..Self::HEADER)?.as_chunks();
        Some(std::array::from_fn(|field| u64::from_le_bytes(fields[field])))
    }
}

fn summed(bytes: &[u8]) -> &[u8] {
    &bytes[..bytes.len().saturating_sub(CHECKSUM)]
}

/// The checksum that a sealed envelope claims.
pub fn checksum(bytes: &[u8]) -> u64 {
    bytes.last_chunk().copied().map_or(0, u64::from_le_bytes)
}

/// Appends one item to a body.
pub fn push(bytes: &mut Vec<u8>, item: &impl Serialize) {
    postcard::to_io(item, bytes).expect("plain data always serializes");
}

/// The items of a body. Nothing follows an error.
pub fn items<'a, T: Deserialize<'a>>(mut body: &'a [u8]) -> impl Iterator<Item = Result<T, Error>> {
    std::iter::from_fn(move || {
        let bytes = Some(std::mem::take(&mut body)).filter(|bytes| !bytes.is_empty())?;
        let Ok((item, rest)) = postcard::take_from_bytes(bytes) else {
            return Some(Err(Error::Damaged("malformed contents")));
        };
        body = rest;
        Some(Ok(item))
    })
}
