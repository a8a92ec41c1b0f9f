//! The spaces that have woken threads, in the order in which they came.

use std::collections::VecDeque;
use std::time::Duration;

use kernel::SpaceId;
use state::Moment;

/// What a thread counts as having slept if others may be waiting for it, and the least for any other.
pub(crate) const AWAITED: Duration = Duration::ZERO;
pub(crate) const BRIEFEST_SLEEP: Duration = Duration::from_nanos(1);
/// Waiting in line makes up for having slept longer, at this rate. Else the briefest sleepers could take all such turns.
const WAIT_FOR_SLEEP: u32 = 4;

/// It holds all that a choice among a thousand depends on, so that they are searched without a look at any.
#[derive(Clone, Copy)]
struct Entry {
    space: SpaceId,
    /// The shortest of its threads that have come since it joined.
    sleep: Duration,
    /// The least goes first in the turns that go by sleep.
    rank: Moment,
}

impl Entry {
    fn new(space: SpaceId, sleep: Duration, now: Moment) -> Self {
        let rank = if sleep == AWAITED { Moment(0) } else { now + sleep.saturating_mul(WAIT_FOR_SLEEP) };
        Self { space, sleep, rank }
    }
}

#[derive(Default)]
pub(crate) struct Line {
    entries: VecDeque<Entry>,
    /// How many are [`AWAITED`], and how many have the [`BRIEFEST_SLEEP`]. Mostly none, and then nobody looks for them.
    counts: [usize; 2],
}

impl Line {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn spaces(&self) -> impl Iterator<Item = SpaceId> {
        self.entries.iter().map(|entry| entry.space)
    }

    pub fn awaited(&self) -> impl Iterator<Item = SpaceId> {
        self.entries
            .iter()
            .filter(|entry| entry.sleep == AWAITED)
            .map(|entry| entry.space)
            .take(self.counts[0])
    }

    pub fn count_awaited(&self) -> usize {
        self.counts[0]
    }

    pub fn count_briefest(&self) -> usize {
        self.counts[1]
    }

    fn count(&mut self, sleep: Duration, change: isize) {
        if let Some(kind) = [AWAITED, BRIEFEST_SLEEP].iter().position(|it| *it == sleep) {
            self.counts[kind] = self.counts[kind].strict_add_signed(change);
        }
    }

    pub fn join(&mut self, space: SpaceId, sleep: Duration, now: Moment) {
        self.entries.push_back(Entry::new(space, sleep, now));
        self.count(sleep, 1);
    }

    /// Another thread has come, in a space that has waited `since` then.
    pub fn note_sleep(&mut self, space: SpaceId, sleep: Duration, since: Moment) {
        if let Some(entry) =
            self.entries.iter_mut().find(|entry| entry.space == space).filter(|it| sleep < it.sleep)
        {
            let before = std::mem::replace(entry, Entry::new(space, sleep, since));
            self.count(before.sleep, -1);
            self.count(sleep, 1);
        }
    }

    /// Gives its sleep, if it was in line.
    pub fn leave(&mut self, space: SpaceId) -> Option<Duration> {
        let place = self.spaces().position(|other| other == space)?;
        self.entries.remove(place).map(|entry| entry.sleep).inspect(|&sleep| self.count(sleep, -1))
    }

    pub fn send_back(&mut self, space: SpaceId, now: Moment) {
        self.leave(space).inspect(|&sleep| self.join(space, sleep, now));
    }

    /// Of those that are wanted, the one that slept most briefly, for how long it has waited.
    pub fn briefest_sleeper(&self, is_wanted: impl Fn(SpaceId) -> bool) -> Option<SpaceId> {
        let better = |best: Option<Entry>, entry: &Entry| {
            let is_better = best.is_none_or(|best| entry.rank < best.rank) && is_wanted(entry.space);
            if is_better { Some(*entry) } else { best }
        };
        self.entries.iter().fold(None, better).map(|entry| entry.space)
    }
}
