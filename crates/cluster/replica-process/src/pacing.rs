//! When to cut an epoch.
//!
//! A service's epochs either have a fixed length, or follow its output. Then an answer is cut as soon
//! as the program has finished with it, unless an earlier epoch is still on its way: answers that gather
//! meanwhile share an epoch, so a busy service pays for fewer epochs than it has requests.

use std::time::{Duration, Instant};

/// How long output waits for a program that is still running, which may be about to add to it.
const LINGER: Duration = Duration::from_micros(500);
/// The time from a cut to the next, if output came while it was uncommitted. Cutting sooner would take
/// the supervisor's time from the requests that are then to come, and the slowest answers would gain nothing.
const SPACING: Duration = Duration::from_micros(800);
/// Each epoch in flight beyond this many doubles that, so that a slow commit doesn't use up the pipeline.
const EAGER_EPOCHS: usize = 8;
/// With no output waiting, less than this is not worth an epoch: nobody can tell if it is lost.
const WORTH_SHIPPING: u64 = 1 << 20;
/// How long that much may wait. The next answer would have to wait for all of it to be shipped.
const SILENT_EPOCH: Duration = Duration::from_millis(25);
/// A busy program gets this many times as long as a cut stops it, up to a limit.
const RESPITE_FACTOR: u32 = 3;
const LONGEST_RESPITE: Duration = Duration::from_millis(100);

/// What has built up in the open epoch, and what is going on around it.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Open {
    /// Whether anything waits to be released: packets, log lines or an exit.
    pub output: bool,
    pub dirty_bytes: u64,
    /// Whether it is as large as back-pressure lets it be, which bounds the pause and the size of a frame.
    pub full: bool,
    /// Whether a thread of the program runs, or is ready to.
    pub busy: bool,
    /// Earlier epochs that are not yet committed.
    pub in_flight: usize,
}

pub(super) struct Pacing {
    fixed_length: Option<Duration>,
    /// Where the grid of fixed epochs starts.
    origin: Instant,
    last_cut: Instant,
    /// When the open epoch first had output, and first had enough in it to be shipped without any.
    output_since: Option<Instant>,
    dirty_since: Option<Instant>,
    /// Whether it had output while an earlier one was in flight, so that requests must be overlapping.
    overlaps: bool,
    last_pause: Duration,
    /// The program runs until then, or cuts would starve it.
    not_before: Instant,
}

impl Pacing {
    pub fn new(now: Instant, fixed_length: Option<Duration>) -> Self {
        let fixed_length = fixed_length.map(|length| length.max(Duration::from_micros(1)));
        Self {
            fixed_length,
            origin: now,
            last_cut: now,
            output_since: None,
            dirty_since: None,
            overlaps: false,
            last_pause: Duration::ZERO,
            not_before: now,
        }
    }

    /// When the open epoch should be cut, or `None` while there is no reason to cut it.
    pub fn next_cut(&mut self, now: Instant, open: Open) -> Option<Instant> {
        if open.full {
            return Some(now);
        }
        self.output_since = self.output_since.or(open.output.then_some(now));
        self.dirty_since = self.dirty_since.or((open.dirty_bytes >= WORTH_SHIPPING).then_some(now));
        if let Some(length) = self.fixed_length {
            let from = self.output_since.into_iter().chain(self.dirty_since).min()?.max(self.not_before);
            let into_epoch = (from - self.origin).as_nanos() % length.as_nanos();
            return Some(from + length - Duration::from_nanos(into_epoch as u64));
        }
        let for_output = self.output_since.map(|since| if open.busy { since + LINGER } else { since });
        let wanted =
            for_output.into_iter().chain(self.dirty_since.map(|since| since + SILENT_EPOCH)).min()?;
        self.overlaps |= open.in_flight > 0;
        let spaced = if self.overlaps { wanted.max(self.last_cut + spacing(open.in_flight)) } else { wanted };
        Some(if open.busy { spaced.max(self.not_before) } else { spaced })
    }

    /// The size of the open epoch at which [`next_cut`](Self::next_cut) could next change its mind.
    pub fn dirty_mark(&self, full: u64) -> u64 {
        if self.dirty_since.is_some() { full } else { full.min(WORTH_SHIPPING) }
    }

    pub fn was_cut(&mut self, now: Instant) {
        (self.last_cut, self.output_since, self.dirty_since, self.overlaps) = (now, None, None, false);
    }

    /// The program goes on, after a cut that stopped it for `pause`.
    pub fn resumed(&mut self, now: Instant, pause: Duration) {
        // One long pause alone was the machine's doing, and answers should not pay for it again.
        let usual = pause.min(std::mem::replace(&mut self.last_pause, pause));
        self.not_before = now + (usual * RESPITE_FACTOR).min(LONGEST_RESPITE);
    }
}

fn spacing(in_flight: usize) -> Duration {
    SPACING * (1 << (in_flight / EAGER_EPOCHS).min(6))
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);
    const OUTPUT: Open = Open { output: true, dirty_bytes: 0, full: false, busy: false, in_flight: 0 };

    #[test]
    fn fixed_epochs_end_on_a_grid_however_late_the_last_was_cut() {
        let start = Instant::now();
        let mut pacing = Pacing::new(start, Some(10 * MS));
        assert_eq!(pacing.next_cut(start + 3 * MS, OUTPUT), Some(start + 10 * MS));
        assert_eq!(pacing.next_cut(start + 12 * MS, OUTPUT), Some(start + 10 * MS));
        pacing.was_cut(start + 12 * MS);
        assert_eq!(pacing.next_cut(start + 13 * MS, OUTPUT), Some(start + 20 * MS));
    }

    #[test]
    fn an_answer_is_cut_as_soon_as_the_program_is_idle() {
        let (start, mut pacing) = (Instant::now() + MS, Pacing::new(Instant::now(), None));
        assert_eq!(pacing.next_cut(start, Open { busy: true, ..OUTPUT }), Some(start + LINGER));
        assert_eq!(pacing.next_cut(start + LINGER / 2, OUTPUT), Some(start));
    }

    #[test]
    fn answers_gather_while_epochs_are_in_flight() {
        let start = Instant::now();
        let mut pacing = Pacing::new(start, None);
        assert_eq!(pacing.next_cut(start, Open { in_flight: 1, ..OUTPUT }), Some(start + SPACING));
        assert_eq!(
            pacing.next_cut(start, Open { in_flight: EAGER_EPOCHS, ..OUTPUT }),
            Some(start + 2 * SPACING)
        );
        assert_eq!(pacing.next_cut(start, OUTPUT), Some(start + SPACING));
        pacing.was_cut(start + SPACING);
        assert_eq!(pacing.next_cut(start + SPACING, OUTPUT), Some(start + SPACING));
    }

    #[test]
    fn slow_cuts_take_at_most_a_quarter_of_a_busy_programs_time_but_one_alone_delays_nothing() {
        let start = Instant::now();
        let mut pacing = Pacing::new(start, None);
        pacing.resumed(start, 10 * MS);
        assert_eq!(pacing.next_cut(start, Open { busy: true, ..OUTPUT }), Some(start + LINGER));
        pacing.resumed(start + 10 * MS, 10 * MS);
        assert_eq!(pacing.next_cut(start + 11 * MS, Open { busy: true, ..OUTPUT }), Some(start + 40 * MS));
        assert_eq!(pacing.next_cut(start + 11 * MS, OUTPUT), Some(start));
    }

    #[test]
    fn a_silent_program_gets_an_epoch_only_when_it_has_dirtied_much() {
        let start = Instant::now();
        let mut pacing = Pacing::new(start, None);
        let silent = |dirty_bytes| Open { dirty_bytes, ..Open::default() };
        assert_eq!(pacing.next_cut(start, silent(4096)), None);
        assert_eq!(pacing.next_cut(start, silent(WORTH_SHIPPING)), Some(start + SILENT_EPOCH));
        assert_eq!(pacing.next_cut(start, Open { full: true, ..silent(4096) }), Some(start));
    }
}
