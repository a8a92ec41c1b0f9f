//! An epoch's bytes: the operations that lead from one index to the next, in order.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use state::{ContentHash, ObjectId, RecordKey};

use crate::diff::Runs;
use crate::envelope::{self, Envelope};
use crate::files::Base;
use crate::{ALL_PAGES, Error, Pages, Region, records};

/// The header is the index before the epoch, and its own.
pub const EPOCH: Envelope<2> = Envelope(b'E');
/// Nearly all epochs name no blob. They say so, which spares each replica a search before it may store them.
pub const WITHOUT_BLOBS: Envelope<2> = Envelope(b'e');

/// How a primary describes what changed. A backup applies either.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Encoding {
    /// Only the words that changed.
    #[default]
    Deltas,
    /// Those, compressed where that pays.
    PackedDeltas,
}

/// Stored logs depend on the order of these, and of their fields.
#[derive(Debug, Serialize, Deserialize)]
pub enum Op<'a> {
    Create {
        object: ObjectId,
    },
    Clone {
        parent: ObjectId,
        child: ObjectId,
    },
    Drop {
        object: ObjectId,
    },
    Zero {
        object: ObjectId,
        pages: Pages,
    },
    Move {
        object: ObjectId,
        from: Pages,
        to: u64,
    },
    Patch {
        object: ObjectId,
        page: u64,
        #[serde(borrow)]
        runs: Runs<'a>,
    },
    PutRecord {
        key: RecordKey,
        #[serde(with = "serde_bytes")]
        value: &'a [u8],
    },
    /// Cuts or pads the record to `len`, and then changes it.
    PatchRecord {
        key: RecordKey,
        len: u16,
        #[serde(borrow)]
        runs: Runs<'a>,
    },
    DeleteRecord {
        key: RecordKey,
    },
    /// All of an epoch's operations, which take `len` bytes and name no blob, compressed.
    Packed {
        len: usize,
        #[serde(with = "serde_bytes")]
        ops: &'a [u8],
    },
    /// What a region should hold by now. It changes nothing.
    Check {
        region: Region,
        checksum: u64,
    },
    DeleteRecords {
        keys: Range<RecordKey>,
    },
    /// `Drop`, `Zero` and `Patch` apply to files too.
    CreateFile {
        file: ObjectId,
        base: Option<Base>,
    },
    PutFilePage {
        file: ObjectId,
        page: u64,
        #[serde(with = "serde_bytes")]
        trimmed: &'a [u8],
    },
    /// Unlike `Zero`, this lets the file's base show.
    ForgetFilePages {
        file: ObjectId,
        pages: Pages,
    },
}

/// Whether there are some pages, and an object can have them.
pub fn is_valid(pages: &Pages) -> bool {
    pages.start < pages.end && pages.end <= ALL_PAGES.end
}

pub fn envelope_of(epoch: &[u8]) -> Envelope<2> {
    if WITHOUT_BLOBS.is_kind_of(epoch) { WITHOUT_BLOBS } else { EPOCH }
}

/// Fails if an epoch is not as it was cut.
pub fn check_epoch(epoch: &[u8]) -> Result<(), Error> {
    envelope_of(epoch).unseal(epoch).map(drop)
}

/// The blobs that a sound epoch adds to the image's needs.
pub fn blobs_needed(epoch: &[u8]) -> Result<Vec<ContentHash>, Error> {
    if WITHOUT_BLOBS.is_kind_of(epoch) {
        return Ok(Vec::new());
    }
    let (_, body) = EPOCH.unseal(epoch)?;
    let mut blobs = Vec::new();
    for op in envelope::items(body) {
        if let Op::PutRecord { key, value } = op? {
            blobs.extend(records::as_blob(key, value));
        }
    }
    Ok(blobs)
}
