//! The wire format: a fixed little-endian header, then a payload. Requests may be pipelined, and
//! are answered in order. A request that makes no sense closes the connection.

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

pub const VALUE_SIZE: usize = 256;
pub const LONGEST_PAYLOAD: usize = 256 << 20;

pub type Value = [u8; VALUE_SIZE];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation {
    /// Answers with the number of keys, as eight bytes.
    Count = 1,
    /// Answers with the key's value.
    Get,
    /// Stores the payload as the key's value, and answers with the old one.
    Set,
    /// Answers with the payload, which may be large: a bulk transfer in both directions.
    Echo,
    /// Appends the payload to the journal, and answers once it is synced.
    Save,
    /// Answers with the whole journal.
    ReadJournal,
    /// Answers with the bytes that the background thread has dirtied so far, as eight bytes.
    Dirtied,
}

#[derive(Clone, Copy, Debug, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct Request {
    operation: U32,
    pub length: U32,
    pub key: U64,
}

impl Request {
    /// Appends a request to `out`, and returns its digest.
    pub fn write(operation: Operation, key: u64, payload: &[u8], out: &mut Vec<u8>) -> u64 {
        let header = Self {
            operation: (operation as u32).into(),
            length: (payload.len() as u32).into(),
            key: key.into(),
        };
        out.extend_from_slice(header.as_bytes());
        out.extend_from_slice(payload);
        header.digest(payload)
    }

    pub fn operation(&self) -> Option<Operation> {
        use Operation::*;
        [Count, Get, Set, Echo, Save, ReadJournal, Dirtied]
            .into_iter()
            .find(|known| *known as u32 == self.operation.get())
    }

    pub fn digest(&self, payload: &[u8]) -> u64 {
        xxh3_64_with_seed(payload, xxh3_64(self.as_bytes()))
    }
}

#[derive(Clone, Copy, Debug, Default, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct Answer {
    /// Counts all answers, on all connections, from 1.
    pub sequence: U64,
    pub random: U64,
    pub monotonic_ns: U64,
    pub wall_ns: U64,
    /// The `hash` of the answer before.
    pub previous: U64,
    pub hash: U64,
    pub length: U64,
}

impl Answer {
    /// What `hash` must be: it covers the other fields, the request and the payload.
    pub fn due_hash(&self, request_digest: u64, payload: &[u8]) -> u64 {
        let header = Self { hash: request_digest.into(), ..*self };
        xxh3_64_with_seed(payload, xxh3_64(header.as_bytes()))
    }

    /// The answer at the start of `bytes`, with its payload, if all of it is there.
    pub fn parse(bytes: &[u8]) -> Option<(Self, &[u8])> {
        let (answer, rest) = Self::read_from_prefix(bytes).ok()?;
        Some((answer, rest.get(..answer.length.get() as usize)?))
    }
}

/// Incompressible bytes that follow from a seed.
pub fn fill(seed: u64, bytes: &mut [u8]) {
    let start = xxh3_64(&seed.to_le_bytes());
    let word = |index: usize| xxh3_64(&start.wrapping_add(index as u64).to_le_bytes()).to_le_bytes();
    let (words, rest) = bytes.as_chunks_mut();
    words.iter_mut().enumerate().for_each(|(index, bytes)| *bytes = word(index));
    rest.copy_from_slice(&word(words.len())[..rest.len()]);
}

/// A value that starts with a stamp, and whose other bytes follow from the key and the stamp.
/// Each key starts out with the value for stamp 0.
pub fn stamped_value(key: u64, stamp: u64) -> Value {
    let mut value = [0; VALUE_SIZE];
    value[..8].copy_from_slice(&stamp.to_le_bytes());
    fill(xxh3_64_with_seed(&key.to_le_bytes(), stamp), &mut value[8..]);
    value
}
