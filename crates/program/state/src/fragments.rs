//! Joining IP fragments, for TCP, a primary's queue and gateways. Those that wait are not saved: any packet may be lost.

use std::collections::{BTreeMap, VecDeque};
use std::net::Ipv4Addr;
use std::time::Duration;

use crate::Moment;

const MAX_PACKETS: usize = 64;
const MAX_PIECES: usize = 256;
const LIFETIME: Duration = Duration::from_secs(30);

pub struct Fragment<'a> {
    /// Its source, protocol and identification.
    pub name: (Ipv4Addr, u8, u16),
    pub offset: usize,
    pub is_last: bool,
    pub bytes: &'a [u8],
}

/// A packet's body.
pub struct Joined {
    pub body: Vec<u8>,
    /// When the oldest of its fragments came.
    pub came: Moment,
}

/// A fragment is empty, or its packet has too many or is too long.
#[derive(Debug)]
pub struct BadFragment;

struct Partial {
    name: (Ipv4Addr, u8, u16),
    came: Moment,
    pieces: BTreeMap<usize, Vec<u8>>,
    length: Option<usize>,
}

impl Partial {
    fn is_whole(&self) -> bool {
        let end = self
            .pieces
            .iter()
            .try_fold(0, |end, (offset, piece)| (*offset == end).then(|| end + piece.len()));
        end.is_some() && end == self.length
    }
}

/// The packets that lack some fragment, oldest first.
#[derive(Default)]
pub struct Fragments(VecDeque<Partial>);

impl Fragments {
    /// Takes a fragment of a body of `longest` bytes at most, and returns that if this was the last one missing.
    pub fn join(
        &mut self,
        came: Moment,
        Fragment { name, offset, is_last, bytes }: Fragment,
        longest: usize,
    ) -> Result<Option<Joined>, BadFragment> {
        if bytes.is_empty() || offset + bytes.len() > longest {
            return Err(BadFragment);
        }
        self.0.retain(|partial| came - partial.came < LIFETIME);
        let index = self.0.iter().position(|partial| partial.name == name).unwrap_or_else(|| {
            if self.0.len() == MAX_PACKETS {
                self.0.pop_front();
            }
            self.0.push_back(Partial { name, came, pieces: BTreeMap::new(), length: None });
            self.0.len() - 1
        });

        let partial = &mut self.0[index];
        partial.came = partial.came.min(came);
        partial.pieces.insert(offset, bytes.to_vec());
        if is_last {
            partial.length = Some(offset + bytes.len());
        }
        if partial.pieces.len() > MAX_PIECES || partial.pieces.values().map(Vec::len).sum::<usize>() > longest
        {
            self.0.remove(index);
            return Err(BadFragment);
        }
        let whole = if partial.is_whole() { self.0.remove(index) } else { None };
        Ok(whole.map(|it| Joined { body: it.pieces.into_values().flatten().collect(), came: it.came }))
    }
}
