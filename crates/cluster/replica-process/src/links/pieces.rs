//! Puts messages together from datagrams, which may come in any order, and keeps those in order that ask for it.
//!
//! Nothing is sent again: after a loss, the link has the rest.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use wire::NodeId;

/// A repeat that comes later than this many others is let through, which does no harm.
const REMEMBERED: usize = 1024;
/// A message that has waited this long has lost a piece, or follows one that has.
const LOST_AFTER: Duration = Duration::from_millis(300);
/// Bounds on what waits for a piece or for its turn. The oldest message gives way.
const MAX_WAITING: usize = 256;
const MAX_BYTES: usize = 32 << 20;

/// Names a message that goes both ways. Chosen at random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Twin(pub(super) u64);

/// Comes before the part of a message that one datagram holds.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Piece {
    pub twin: Twin,
    /// A message that this one must not overtake.
    pub after: Option<Twin>,
    pub number: u32,
    pub count: u32,
}

struct Partial {
    from: NodeId,
    first: Piece,
    since: Instant,
    parts: BTreeMap<u32, Vec<u8>>,
}

#[derive(Default)]
pub(super) struct Pieces {
    seen: VecDeque<Twin>,
    waiting: VecDeque<Partial>,
    bytes: usize,
}

impl Pieces {
    pub fn add(&mut self, now: Instant, from: NodeId, piece: Piece, bytes: &[u8]) {
        let place = match self.waiting.iter().rposition(|it| (it.from, it.first.twin) == (from, piece.twin)) {
            Some(place) => place,
            None if self.seen.contains(&piece.twin) => return,
            None => {
                self.waiting.push_back(Partial { from, first: piece, since: now, parts: BTreeMap::new() });
                self.waiting.len() - 1
            }
        };
        self.waiting[place].parts.entry(piece.number).or_insert_with(|| {
            self.bytes += bytes.len();
            bytes.to_vec()
        });
        while self.waiting.len() > MAX_WAITING || self.bytes > MAX_BYTES {
            self.remove(0);
        }
    }

    /// A message that is whole, and whose turn has come.
    pub fn take(&mut self) -> Option<(NodeId, Bytes)> {
        let place = self.waiting.iter().position(|Partial { first, parts, .. }| {
            parts.len() == first.count as usize && first.after.is_none_or(|after| self.seen.contains(&after))
        })?;
        let Partial { from, first, parts, .. } = self.remove(place);
        self.is_first(first.twin);
        Some((from, Vec::from_iter(parts.into_values()).concat().into()))
    }

    /// Whether this is the first of the two to arrive.
    pub fn is_first(&mut self, twin: Twin) -> bool {
        if self.seen.contains(&twin) {
            return false;
        }
        self.seen.truncate(REMEMBERED - 1);
        self.seen.push_front(twin);
        if let Some(place) = self.waiting.iter().position(|partial| partial.first.twin == twin) {
            self.remove(place);
        }
        true
    }

    /// Whether something from a node has been lost. If so, what waits for it is dropped.
    pub fn give_up_on(&mut self, now: Instant, node: NodeId) -> bool {
        let is_lost = self.waiting.iter().any(|it| it.from == node && now >= it.since + LOST_AFTER);
        while let Some(place) = self.waiting.iter().position(|it| is_lost && it.from == node) {
            self.remove(place);
        }
        is_lost
    }

    fn remove(&mut self, place: usize) -> Partial {
        let partial = self.waiting.remove(place).expect("a message waits there");
        self.bytes -= partial.parts.values().map(Vec::len).sum::<usize>();
        partial
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Message `twin` has two pieces, and follows the one before it.
    fn add(pieces: &mut Pieces, twin: u8, number: u8) -> Vec<Bytes> {
        let after = twin.checked_sub(1).map(|before| Twin(before.into()));
        let piece = Piece { twin: Twin(twin.into()), after, number: number.into(), count: 2 };
        pieces.add(Instant::now(), "n1".parse().unwrap(), piece, &[twin * 10 + number]);
        std::iter::from_fn(|| pieces.take()).map(|(_, message)| message).collect()
    }

    #[test]
    fn messages_come_whole_in_order_and_once_however_their_pieces_do() {
        let mut pieces = Pieces::default();
        assert!(
            [(1, 1), (0, 1), (1, 0)].iter().all(|(twin, number)| add(&mut pieces, *twin, *number).is_empty())
        );
        assert_eq!(add(&mut pieces, 0, 0), [&[0, 1][..], &[10, 11]]);
        assert!(add(&mut pieces, 0, 0).is_empty() && !pieces.is_first(Twin(1)));
        assert_eq!(pieces.bytes, 0);
    }

    #[test]
    fn a_piece_is_given_up_only_after_a_while() {
        let (mut pieces, node) = (Pieces::default(), "n1".parse().unwrap());
        let before = Instant::now();
        add(&mut pieces, 0, 0);
        assert!(!pieces.give_up_on(before, node));
        assert!(pieces.give_up_on(Instant::now() + LOST_AFTER, node) && pieces.waiting.is_empty());
    }

    #[test]
    fn the_link_makes_up_for_a_lost_piece() {
        let mut pieces = Pieces::default();
        assert!([(0, 0), (1, 0)].iter().all(|(twin, number)| add(&mut pieces, *twin, *number).is_empty()));
        assert!(pieces.is_first(Twin(0)));
        assert_eq!(add(&mut pieces, 1, 1), [&[10, 11][..]]);
    }
}
