//! The tables that a program or its clients can make long. Their text is made a piece at a time.
//!
//! A piece goes on from the key of a row, and not from a count of rows or bytes. So whatever changes between two reads,
//! each row is whole, and one that was there all the time comes exactly once.

use serde::{Deserialize, Serialize};
use state::Key;

/// A piece ends with the row that takes it to this length. A longer row is cut.
const PIECE: usize = 64 << 10;

/// Where a piece begins.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Start {
    /// In the file.
    pub offset: u64,
    rows_before: u64,
    key: (u64, u64),
}

/// A piece that is being made.
pub(crate) struct Listing {
    start: Start,
    pub(super) text: Vec<u8>,
    /// Nothing if this piece is the last.
    pub(super) next: Option<Start>,
}

impl Listing {
    pub(super) fn new(start: Start) -> Self {
        Self { start, text: Vec::new(), next: None }
    }

    /// No row before this one is wanted.
    pub fn first<K: Key>(&self) -> K {
        K::unpack(self.start.key.0, self.start.key.1)
    }

    pub fn heading(&mut self, line: &str) {
        if self.start.offset == 0 {
            self.text.extend([line, "\n"].concat().into_bytes());
        }
    }

    /// Takes rows from the [first](Self::first) on, in the order of their keys. `describe` gets each with its number.
    pub fn rows<K: Key, Row, Text: AsRef<[u8]>>(
        &mut self,
        rows: impl Iterator<Item = (K, Row)>,
        mut describe: impl FnMut(u64, Row) -> Text,
    ) {
        for (number, (key, row)) in (self.start.rows_before..).zip(rows) {
            if self.text.len() >= PIECE {
                let offset = self.start.offset + self.text.len() as u64;
                self.next = Some(Start { offset, rows_before: number, key: key.pack() });
                return;
            }
            match describe(number, row).as_ref() {
                text if text.len() > PIECE => self.text.extend(text[..PIECE].iter().chain(b"\n")),
                text => self.text.extend_from_slice(text),
            }
        }
    }
}
