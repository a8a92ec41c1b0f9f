//! How much a program has lately asked of its machine: whether it is throttled, and whether it is *heavy*.
//!
//! What it uses can't tell. On a crowded link a heavy program ships less than a light one, since it gets
//! only its share. So it is heavy if it changes memory in bulk, and sends its clients little for that.

use std::time::{Duration, Instant};

const PERIOD: Duration = Duration::from_secs(1);
/// A program is throttled from a period in which it waits for this long, until one in which it waits for
/// a quarter of that. So reports don't flicker.
const THROTTLED_FROM: Duration = Duration::from_millis(200);
/// A server that is only catching up on requests waits for less.
const NEARLY_ALL: Duration = Duration::from_millis(850);
/// A program is heavy from a period in which it dirties this much in bulk: for each second that it may run, and
/// for each packet that it sends. A server at the reference load dirties up to 30 kB for a packet.
const HEAVY_FROM: Bulk = Bulk { for_a_second: 8e6, for_a_packet: 128e3 };
const HEAVY_UNTIL: Bulk = Bulk { for_a_second: 2e6, for_a_packet: 64e3 };

/// Bytes of pages.
struct Bulk {
    for_a_second: f64,
    for_a_packet: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Bottleneck {
    Link,
    Backups,
    /// It gives way to them.
    Neighbours,
}

impl Bottleneck {
    const ALL: [Self; 3] = [Self::Link, Self::Backups, Self::Neighbours];
}

impl std::fmt::Display for Bottleneck {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        out.write_str(match self {
            Self::Link => "it changes memory faster than its share of the machine's link can carry",
            Self::Backups => "it changes memory faster than its backups can receive and store it",
            Self::Neighbours => {
                "it changes memory faster than its share of the machine's cores and disk allows"
            }
        })
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Verdict {
    pub throttled_by: Option<Bottleneck>,
    pub heavy: bool,
    pub always_waits: bool,
    /// It has had so little of this machine that one large epoch would hold its output for seconds.
    pub needs_small_epochs: bool,
}

#[derive(Default)]
struct Period {
    start: Option<Instant>,
    /// For each [`Bottleneck`].
    waited: [Duration; Bottleneck::ALL.len()],
    bulk: u64,
    packets: u64,
}

#[derive(Default)]
pub(super) struct Appetite {
    waiting: Option<(Instant, Bottleneck)>,
    period: Period,
    verdict: Verdict,
}

impl Appetite {
    /// Says what the program waits for from now on, if anything.
    pub fn note_waiting(&mut self, now: Instant, cause: Option<Bottleneck>) {
        if let Some((since, cause)) = std::mem::replace(&mut self.waiting, cause.map(|cause| (now, cause))) {
            self.period.waited[cause as usize] += now - since;
        }
    }

    /// `bulk` is the bytes of pages that it dirtied, if it was a large one.
    pub fn note_epoch(&mut self, bulk: u64, packets: usize) {
        self.period.bulk += bulk;
        self.period.packets += packets as u64;
    }

    /// Starts a period afresh, and lets the last verdict stand.
    pub fn skip(&mut self) {
        (self.waiting, self.period) = Default::default();
    }

    /// `lost` is asked once in a period, for the time that the program has gone without a core by giving way.
    pub fn verdict(&mut self, now: Instant, lost: impl FnOnce() -> Duration) -> Verdict {
        let length = now - *self.period.start.get_or_insert(now);
        if length >= PERIOD {
            self.period.waited[Bottleneck::Neighbours as usize] += lost();
            let period =
                std::mem::replace(&mut self.period, Period { start: Some(now), ..Period::default() });
            self.verdict = period.judge(length, self.verdict);
        }
        self.verdict
    }
}

impl Period {
    fn judge(&self, length: Duration, last: Verdict) -> Verdict {
        let waited: Duration = self.waited.iter().sum();
        let is_throttled =
            waited >= if last.throttled_by.is_some() { THROTTLED_FROM / 4 } else { THROTTLED_FROM };
        let cause = Bottleneck::ALL.into_iter().max_by_key(|cause| self.waited[*cause as usize]);

        let ran = length.saturating_sub(waited).as_secs_f64();
        let Bulk { for_a_second, for_a_packet } = if last.heavy { HEAVY_UNTIL } else { HEAVY_FROM };
        let plenty = (for_a_second * ran).max(for_a_packet * self.packets as f64);
        let (throttled_by, always_waits) = (cause.filter(|_| is_throttled), waited >= NEARLY_ALL);
        // It may have waited too long to cut any epoch.
        let heavy = self.bulk as f64 > plenty || last.heavy && always_waits;
        let needs_small_epochs = match throttled_by {
            Some(Bottleneck::Link | Bottleneck::Neighbours) => always_waits || last.needs_small_epochs,
            Some(Bottleneck::Backups) => last.needs_small_epochs,
            None => false,
        };
        Verdict { throttled_by, heavy, always_waits, needs_small_epochs }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The verdict after each second, in which a program waits so many ms, dirties so many MB and sends packets.
    fn verdicts<const N: usize>(seconds: [(u64, u64, usize); N]) -> [Verdict; N] {
        let (mut appetite, mut now) = (Appetite::default(), Instant::now());
        appetite.verdict(now, Duration::default);
        seconds.map(|(millis, megabytes, packets)| {
            appetite.note_waiting(now, Some(Bottleneck::Link));
            appetite.note_waiting(now + Duration::from_millis(millis), None);
            appetite.note_epoch(megabytes * 1_000_000, packets);
            now += PERIOD;
            appetite.verdict(now, Duration::default)
        })
    }

    #[test]
    fn only_long_waits_count_as_throttling() {
        let (waits, link) = ([100, 500, 100, 0].map(|millis| (millis, 0, 0)), Some(Bottleneck::Link));
        assert_eq!(verdicts(waits).map(|it| it.throttled_by), [None, link, link, None]);
    }

    #[test]
    fn a_program_that_dirties_much_for_few_answers_is_heavy_even_once_it_is_slowed() {
        let seconds = [(0, 400, 20), (0, 5, 20), (950, 0, 20), (0, 1, 20)];
        assert_eq!(verdicts(seconds).map(|it| it.heavy), [true, true, true, false]);
    }

    #[test]
    fn epochs_are_kept_small_from_when_it_does_little_but_wait_until_it_is_not_throttled() {
        let seconds = [500, 900, 300, 0].map(|millis| (millis, 2, 20));
        assert_eq!(verdicts(seconds).map(|it| it.needs_small_epochs), [false, true, true, false]);
    }

    #[test]
    fn a_busy_server_is_light_even_while_it_catches_up() {
        let seconds = [(0, 64, 4000), (0, 250, 16_000), (700, 60, 2000)];
        assert_eq!(verdicts(seconds).map(|it| it.heavy), [false; 3]);
    }
}
