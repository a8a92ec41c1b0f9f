//! Entries of the log, and places in it.

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use wire::Term;
use wire::witness::TERMS_SKIPPED;

use crate::membership::Membership;
use crate::{Malformed, Position, compat};

pub(crate) fn is_valid_position(position: Position) -> bool {
    (position.index == 0) == (position.term.0 == 0)
        && position.index < 1 << 62
        && is_valid_term(position.term)
}

/// Leaves room above, so that no arithmetic on a peer's term can overflow.
pub(crate) fn is_valid_term(term: Term) -> bool {
    term.0 < u64::MAX << 40
}

/// Whether a rally that did without a disk may lie between two terms. It may have left out commits that nobody ever
/// saw, and have skipped from an earlier term than that disk's last.
pub(crate) fn may_have_parted(one: Term, other: Term) -> bool {
    one.0.abs_diff(other.0) >= TERMS_SKIPPED / 2
}

/// The same on the network and on disk.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    pub index: u64,
    pub term: Term,
    /// The content, then the index that was committed when it was proposed, then its [`Kind`].
    pub bytes: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    Epoch,
    /// An epoch that counts only on disk, whatever the service's durability.
    SyncedEpoch,
    Membership,
    /// An epoch that an operator may learn of, with durability `disk`.
    ReportedEpoch,
}

const TRAILER: usize = size_of::<u64>() + 1;

impl Entry {
    pub(crate) fn new(at: Position, kind: Kind, mut content: Vec<u8>, committed: u64) -> Self {
        content.reserve_exact(TRAILER);
        content.extend(committed.to_le_bytes());
        content.push(kind as u8);
        Self { index: at.index, term: at.term, bytes: content.into() }
    }

    /// The epoch's payload, if this entry is an epoch.
    pub fn epoch(&self) -> Option<Bytes> {
        (self.kind()? != Kind::Membership).then(|| self.content())
    }

    /// The voters' nodes, if this entry is a membership.
    pub fn voters(&self) -> Option<Vec<wire::NodeId>> {
        self.membership().map(|membership| membership.nodes())
    }

    /// Of a membership that has voters on record as away: those, and the gateways that a rally must then hear.
    pub fn absence(&self) -> Option<(Vec<wire::NodeId>, Vec<wire::GatewayId>)> {
        let membership = self.membership()?;
        let mut away = membership.nodes();
        away.retain(|it| membership.dropped.absent.contains(it));
        (!away.is_empty()).then(|| (away, membership.all_gateways().copied().collect()))
    }

    pub(crate) fn membership(&self) -> Option<Membership> {
        (self.kind()? == Kind::Membership).then(|| Membership::decode(&self.content()))?
    }

    pub(crate) fn position(&self) -> Position {
        Position { term: self.term, index: self.index }
    }

    pub(crate) fn needs_disk(&self) -> bool {
        self.kind() != Some(Kind::Epoch)
    }

    /// Whether it may commit, and be seen, with no gateway's knowledge.
    pub(crate) fn is_reported(&self) -> bool {
        matches!(self.kind(), Some(Kind::Membership | Kind::ReportedEpoch))
    }

    /// Lets a log that is read from disk tell how much of it is committed, at no extra write.
    pub fn committed_before(&self) -> u64 {
        let trailer = self.bytes.last_chunk::<TRAILER>().and_then(|trailer| trailer.first_chunk());
        trailer.map_or(0, |number| u64::from_le_bytes(*number))
    }

    /// Its bytes, less those of an epoch's payload. They serve as well for [`Mark::after`].
    pub fn outline(&self) -> Bytes {
        self.bytes.slice(self.epoch().map_or(0, |payload| payload.len())..)
    }

    fn kind(&self) -> Option<Kind> {
        let [.., tag] = self.bytes.last_chunk::<TRAILER>()?;
        [Kind::Epoch, Kind::SyncedEpoch, Kind::Membership, Kind::ReportedEpoch]
            .get(usize::from(*tag))
            .copied()
    }

    fn content(&self) -> Bytes {
        self.bytes.slice(..self.bytes.len() - TRAILER)
    }

    /// Checks that `entries` are well formed, and can follow `previous`.
    pub(crate) fn check_all(mut previous: Position, entries: &[Entry]) -> Result<(), Malformed> {
        for entry in entries {
            let follows = entry.index.checked_sub(1) == Some(previous.index) && entry.term >= previous.term;
            let readable = match entry.kind() {
                Some(Kind::Membership) => entry.membership().is_some_and(|membership| membership.is_valid()),
                kind => kind.is_some(),
            };
            previous = entry.position();
            if !(follows && readable && is_valid_position(previous) && entry.committed_before() < entry.index)
            {
                return Err(Malformed("log entry"));
            }
        }
        Ok(())
    }
}

/// The place in the log that an image stands for. It goes with each checkpoint and each copy.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    pub index: u64,
    pub term: Term,
    /// The replica's own. Empty at index 0.
    pub note: Vec<u8>,
}

impl Mark {
    /// Whether the two images are surely of one history, so that their indexes can be compared.
    pub fn shares_history_with(&self, other: &Self) -> bool {
        !may_have_parted(self.term, other.term)
    }

    /// Whether an image of `later` is this one's and some epochs more, if both are of committed entries of one group.
    pub fn leads_to(&self, later: &Self) -> bool {
        self.shares_history_with(later) && self.term <= later.term && self.index <= later.index
    }

    /// Of the log that follows this mark on a disk: the entries that it shows to be committed, and where those end.
    pub fn committed_part<'a>(&self, log: &'a [Entry]) -> (&'a [Entry], Self) {
        let committed = log.iter().map(Entry::committed_before).max().unwrap_or(0);
        let part = &log[..log.partition_point(|entry| entry.index <= committed)];
        let (term, index) = part.last().map_or((self.term, self.index), |last| (last.term, last.index));
        (part, Self { term, index, note: Vec::new() })
    }

    /// Of an image that has these entries too, if they can follow this mark.
    pub fn after(&self, entries: &[Entry]) -> Result<Self, Malformed> {
        let mut summary = Summary::read(self)?;
        Entry::check_all(summary.position, entries)?;
        entries.iter().for_each(|entry| summary.include(entry));
        Ok(summary.to_mark())
    }

    /// For an image that comes from another group. Nobody holds its seats, so only
    /// [`Replica::create`](crate::Replica::create) can go on from it, in a term after `term`.
    pub fn of_import(index: u64, term: Term, nodes: impl Iterator<Item = wire::NodeId>) -> Self {
        let seat = |(seat, node)| crate::membership::Member { node, id: crate::ReplicaId::vacant(seat) };
        let membership =
            Membership { voters: nodes.enumerate().map(seat).collect(), ..Membership::default() };
        Summary { position: Position { term, index }, membership, last_epoch: LastEpoch::Inherited }.to_mark()
    }
}

/// A [`Mark`] with its note read: all that is left of the entries up to it.
#[derive(Clone, Debug, Default)]
pub(crate) struct Summary {
    pub position: Position,
    pub membership: Membership,
    pub last_epoch: LastEpoch,
}

/// Who made the state that is in the image.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) enum LastEpoch {
    #[default]
    None,
    /// This group's primary of that term.
    Own(Term),
    /// Another group.
    Inherited,
}

impl Summary {
    pub fn read(mark: &Mark) -> Result<Self, Malformed> {
        let position = Position { term: mark.term, index: mark.index };
        if position == Position::default() {
            return Ok(Self::default());
        }
        let read = || {
            let ((membership, last_epoch), tail) =
                postcard::take_from_bytes::<(Membership, LastEpoch)>(&mark.note).ok()?;
            Some(Self { position, membership: membership.with_tail(tail)?, last_epoch })
        };
        read().filter(|it| it.membership.is_valid() && is_valid_position(position)).ok_or(Malformed("mark"))
    }

    pub fn to_mark(&self) -> Mark {
        let note = [encode(&(&self.membership, self.last_epoch)), self.membership.tail()].concat();
        Mark { index: self.position.index, term: self.position.term, note }
    }

    pub fn include(&mut self, entry: &Entry) {
        if compat::v1::begins_timeline(self.position.term, entry.term) && self.last_epoch != LastEpoch::None {
            self.last_epoch = LastEpoch::Inherited;
        }
        self.position = entry.position();
        match entry.membership() {
            Some(membership) => self.membership = membership,
            None => self.last_epoch = LastEpoch::Own(entry.term),
        }
    }
}

/// For what is stored: in state version 1 the tail may be missing.
pub(crate) fn decode_with_tail<T: DeserializeOwned, Tail: DeserializeOwned + Default>(
    bytes: &[u8],
) -> Option<(T, Tail)> {
    let (value, rest) = postcard::take_from_bytes(bytes).ok()?;
    Some((value, if rest.is_empty() { Tail::default() } else { postcard::from_bytes(rest).ok()? }))
}

pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("plain data always encodes")
}
