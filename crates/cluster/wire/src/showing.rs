//! How a replica shows its service's record to a gateway. A record may not fit one message.

use std::net::Ipv4Addr;

use serde::{Deserialize, Serialize};

use crate::{Placement, ServiceName};

const PIECE_BYTES: usize = 1280;
const MOST_PIECES: u8 = 32;

/// A record, without the id that each message has.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shown {
    pub name: ServiceName,
    pub address: Ipv4Addr,
    pub placement: Placement,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    pub index: u8,
    is_last: bool,
    bytes: Vec<u8>,
}

impl Shown {
    pub fn pieces(&self) -> Vec<Piece> {
        let whole = postcard::to_stdvec(self).expect("plain data serializes");
        let last = (whole.len() - 1) / PIECE_BYTES;
        let piece =
            |(index, bytes): (u8, &[u8])| Piece { index, is_last: last == index.into(), bytes: bytes.into() };
        (0..MOST_PIECES).zip(whole.chunks(PIECE_BYTES)).map(piece).collect()
    }
}

/// If a piece is lost, the record is shown again as a whole. Its signature shows whether the pieces belong together.
#[derive(Default)]
pub struct Assembly(Vec<u8>);

impl Assembly {
    pub fn add(&mut self, Piece { index, is_last, bytes }: Piece) -> Option<Shown> {
        let start = usize::from(index) * PIECE_BYTES;
        self.0.truncate(start);
        (self.0.len() == start && index < MOST_PIECES).then(|| self.0.extend(bytes))?;
        is_last.then(|| postcard::from_bytes(&self.0).ok())?
    }
}
