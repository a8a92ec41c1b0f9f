//! When to cut an epoch.

use std::time::{Duration, Instant};

/// The length of an epoch when the service doesn't fix one.
const DEFAULT_EPOCH: Duration = Duration::from_millis(25);
/// With no output waiting, less than this is not worth an epoch: nobody can tell if it is lost.
const WORTH_SHIPPING: u64 = 1 << 20;
/// An epoch that has grown this large is cut early, which bounds the pause and the size of a frame.
const LARGEST_EPOCH: u64 = 32 << 20;
/// A pause longer than this was the machine's, and not the cut's.
const LONGEST_RESPITE: Duration = Duration::from_millis(100);

/// What has built up in the open epoch.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Open {
    /// Whether anything waits to be released: packets, log lines or an exit.
    pub output: bool,
    pub dirty_bytes: u64,
}

pub(super) struct Pacing {
    length: Duration,
    /// Where the grid of epoch boundaries starts.
    origin: Instant,
    due: Option<Instant>,
    /// The program runs for at least as long as the last cut stopped it, or slow cuts would starve it.
    not_before: Instant,
}

impl Pacing {
    pub fn new(now: Instant, length: Option<Duration>) -> Self {
        Self {
            length: length.unwrap_or(DEFAULT_EPOCH).max(Duration::from_micros(1)),
            origin: now,
            due: None,
            not_before: now,
        }
    }

    /// When the open epoch should be cut, or `None` while there is no reason to cut it.
    pub fn next_cut(&mut self, now: Instant, open: Open) -> Option<Instant> {
        if open.dirty_bytes >= LARGEST_EPOCH {
            return Some(now);
        }
        if self.due.is_none() && (open.output || open.dirty_bytes >= WORTH_SHIPPING) {
            let from = now.max(self.not_before);
            let into_epoch = (from - self.origin).as_nanos() % self.length.as_nanos();
            self.due = Some(from + self.length - Duration::from_nanos(into_epoch as u64));
        }
        self.due
    }

    /// The size of the open epoch at which [`next_cut`](Self::next_cut) could next change its mind.
    pub fn dirty_mark(&self) -> u64 {
        if self.due.is_some() { LARGEST_EPOCH } else { WORTH_SHIPPING }
    }

    pub fn was_cut(&mut self) {
        self.due = None;
    }

    /// The program goes on, after a cut that stopped it for `pause`.
    pub fn resumed(&mut self, now: Instant, pause: Duration) {
        self.not_before = now + pause.min(LONGEST_RESPITE);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);
    const OUTPUT: Open = Open { output: true, dirty_bytes: 0 };

    #[test]
    fn epochs_end_on_a_grid_however_late_the_last_was_cut() {
        let start = Instant::now();
        let mut pacing = Pacing::new(start, Some(10 * MS));
        assert_eq!(pacing.next_cut(start + 3 * MS, OUTPUT), Some(start + 10 * MS));
        assert_eq!(pacing.next_cut(start + 12 * MS, OUTPUT), Some(start + 10 * MS));
        pacing.was_cut();
        assert_eq!(pacing.next_cut(start + 13 * MS, OUTPUT), Some(start + 20 * MS));
    }

    #[test]
    fn the_program_is_stopped_for_at_most_half_the_time() {
        let start = Instant::now();
        let mut pacing = Pacing::new(start, Some(10 * MS));
        pacing.resumed(start + 28 * MS, 18 * MS);
        assert_eq!(pacing.next_cut(start + 29 * MS, OUTPUT), Some(start + 50 * MS));
    }

    #[test]
    fn a_silent_program_gets_an_epoch_only_when_it_has_dirtied_much() {
        let start = Instant::now();
        let mut pacing = Pacing::new(start, None);
        let silent = |dirty_bytes| Open { output: false, dirty_bytes };
        assert_eq!(pacing.next_cut(start, silent(4096)), None);
        assert_eq!(pacing.next_cut(start, silent(WORTH_SHIPPING)), Some(start + DEFAULT_EPOCH));
        assert_eq!(pacing.next_cut(start, silent(LARGEST_EPOCH)), Some(start));
    }
}
