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

/// A thread goes before one that may have a request only if it was woken at most this much later. After that the
/// request's client may have given it up, and the later thread may have the one that replaces it.
pub(crate) const LONGEST_LEAD: Duration = Duration::from_millis(100);
/// When a new thread counts as woken. Requests that came far apart may be accepted together, so it has no lead at all.
pub(crate) const AFTER_ALL: Moment = Moment(u64::MAX);

/// Whom a thread may pass, and who may pass it.
#[derive(Clone, Copy)]
pub(crate) struct Standing {
    pub sleep: Duration,
    pub woken_at: Moment,
    pub may_have_request: bool,
}

/// It holds all that a choice among a thousand depends on, so that they are searched without a look at any.
#[derive(Clone, Copy)]
struct Entry {
    space: SpaceId,
    /// The best of its threads that have come since it joined.
    standing: Standing,
    /// The least goes first in the turns that go by sleep.
    rank: Moment,
    /// Those that were woken later don't pass it.
    passable_until: Moment,
}

impl Entry {
    fn new(space: SpaceId, standing: Standing, now: Moment) -> Self {
        let Standing { sleep, woken_at, may_have_request } = standing;
        let rank = match () {
            () if sleep == AWAITED => Moment(0),
            // After busy processes, and before idle ones.
            () if woken_at == AFTER_ALL => now + LONGEST_LEAD,
            () => now + sleep.saturating_mul(WAIT_FOR_SLEEP),
        };
        let passable_until = if may_have_request { now + LONGEST_LEAD } else { AFTER_ALL };
        Self { space, standing, rank, passable_until }
    }

    fn is_awaited(&self) -> bool {
        self.standing.sleep == AWAITED
    }
}

#[derive(Default)]
pub(crate) struct Line {
    entries: VecDeque<Entry>,
    /// How many are [`AWAITED`]. Mostly none, and then nobody looks for them.
    awaited: usize,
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
        self.entries.iter().filter(|entry| entry.is_awaited()).map(|entry| entry.space).take(self.awaited)
    }

    pub fn count_awaited(&self) -> usize {
        self.awaited
    }

    pub fn join(&mut self, space: SpaceId, standing: Standing, now: Moment) {
        self.entries.push_back(Entry::new(space, standing, now));
        self.awaited += usize::from(standing.sleep == AWAITED);
    }

    /// Another thread has come, in a space that has waited `since` then.
    pub fn note_thread(&mut self, space: SpaceId, standing: Standing, since: Moment) {
        let Some(entry) = self.entries.iter_mut().find(|entry| entry.space == space) else { return };
        let new = Entry::new(space, standing, since);
        self.awaited += usize::from(new.is_awaited() && !entry.is_awaited());
        (entry.standing.sleep, entry.rank) =
            (entry.standing.sleep.min(standing.sleep), entry.rank.min(new.rank));
        entry.standing.woken_at = entry.standing.woken_at.min(standing.woken_at);
        entry.standing.may_have_request |= standing.may_have_request;
        entry.passable_until = entry.passable_until.min(new.passable_until);
    }

    /// Gives its standing, if it was in line.
    pub fn leave(&mut self, space: SpaceId) -> Option<Standing> {
        let place = self.spaces().position(|other| other == space)?;
        let entry = self.entries.remove(place)?;
        self.awaited -= usize::from(entry.is_awaited());
        Some(entry.standing)
    }

    pub fn send_back(&mut self, space: SpaceId, now: Moment) {
        self.leave(space).inspect(|&it| self.join(space, Standing { woken_at: now, ..it }, now));
    }

    /// Of those that are wanted, and may pass all before them, the one that slept most briefly for how long it has waited.
    pub fn briefest_sleeper(&self, is_wanted: impl Fn(SpaceId) -> bool) -> Option<SpaceId> {
        let mut entries = self.entries.iter();
        let first = entries.find(|entry| is_wanted(entry.space))?;
        let (mut best, mut limit) = (first, first.passable_until);
        for entry in entries {
            let may_pass = entry.is_awaited() || entry.standing.woken_at <= limit;
            let is_better = may_pass && entry.rank < best.rank;
            if (is_better || entry.passable_until < limit) && is_wanted(entry.space) {
                best = if is_better { entry } else { best };
                limit = limit.min(entry.passable_until);
            }
        }
        Some(best.space)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Clone, Copy)]
    enum Kind {
        New,
        Busy,
        Heir,
        Idle,
        Leaving,
    }
    use Kind::*;

    /// Each comes at so many milliseconds. Gives their order, if all turns went by sleep.
    fn order_of(arrivals: &[(Kind, u64)]) -> Vec<u64> {
        let mut line = Line::default();
        for (number, &(kind, ms)) in (0..).zip(arrivals) {
            let now = Moment(1) + Duration::from_millis(ms);
            let (sleep, woken_at) = match kind {
                New => (BRIEFEST_SLEEP, AFTER_ALL),
                Busy => (Duration::from_millis(1), now),
                Heir => (AWAITED, now),
                Idle | Leaving => (Duration::from_secs(60), now),
            };
            let may_have_request = !matches!(kind, Leaving);
            line.join(SpaceId(number), Standing { sleep, woken_at, may_have_request }, now);
        }
        let next = || line.briefest_sleeper(|_| true).inspect(|&space| _ = line.leave(space));
        std::iter::from_fn(next).map(|space| space.0).collect()
    }

    #[test]
    fn a_new_process_passes_only_those_that_have_no_request() {
        assert_eq!(order_of(&[(New, 0), (New, 0), (Idle, 0), (New, 1)]), [0, 1, 2, 3]);
        assert_eq!(order_of(&[(Leaving, 0), (Leaving, 0), (New, 500), (New, 500)]), [2, 3, 0, 1]);
        assert_eq!(order_of(&[(Leaving, 0), (Idle, 0), (New, 1)]), [0, 1, 2]);
    }

    #[test]
    fn a_busy_process_passes_no_request_that_is_much_older() {
        assert_eq!(order_of(&[(Idle, 0), (New, 0), (Busy, 50), (Busy, 150)])[3], 3);
        assert_eq!(order_of(&[(New, 0), (New, 0), (Busy, 50), (Busy, 150)])[3], 3);
        assert_eq!(order_of(&[(Idle, 0), (Busy, 50)]), [1, 0]);
        assert_eq!(order_of(&[(Leaving, 0), (Busy, 5000)]), [1, 0]);
    }

    #[test]
    fn a_process_that_others_wait_for_passes_all() {
        assert_eq!(order_of(&[(New, 0), (Idle, 0), (Heir, 5000)])[0], 2);
    }
}
