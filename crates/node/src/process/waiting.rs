//! Whether a program waits so much that it should be reported as throttled, and for what.

use std::time::{Duration, Instant};

const PERIOD: Duration = Duration::from_secs(1);
/// A program is throttled from a period in which it waits for this long, until one in which it waits for
/// a quarter of that. So reports don't flicker.
const THROTTLED_FROM: Duration = Duration::from_millis(200);
/// A server that is only catching up on requests waits for less, and so keeps its larger share of the link.
const NEARLY_ALL: Duration = Duration::from_millis(850);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Bottleneck {
    Link,
    Backups,
}

impl std::fmt::Display for Bottleneck {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        out.write_str(match self {
            Self::Link => "it changes memory faster than its share of the machine's link can carry",
            Self::Backups => "it changes memory faster than its backups can receive and store it",
        })
    }
}

#[derive(Default)]
pub(super) struct Waiting {
    current: Option<(Instant, Bottleneck)>,
    period_start: Option<Instant>,
    for_link: Duration,
    for_backups: Duration,
    verdict: Option<Bottleneck>,
    /// Whether it did little else in the last period.
    pub is_nearly_all: bool,
}

impl Waiting {
    /// Says what the program waits for from now on, if anything.
    pub fn note(&mut self, now: Instant, cause: Option<Bottleneck>) {
        match std::mem::replace(&mut self.current, cause.map(|cause| (now, cause))) {
            Some((since, Bottleneck::Link)) => self.for_link += now - since,
            Some((since, Bottleneck::Backups)) => self.for_backups += now - since,
            None => {}
        }
    }

    pub fn throttled_by(&mut self, now: Instant) -> Option<Bottleneck> {
        if now >= *self.period_start.get_or_insert(now) + PERIOD {
            let enough = if self.verdict.is_some() { THROTTLED_FROM / 4 } else { THROTTLED_FROM };
            let cause =
                if self.for_link >= self.for_backups { Bottleneck::Link } else { Bottleneck::Backups };
            let verdict = (self.for_link + self.for_backups >= enough).then_some(cause);
            let is_nearly_all = self.for_link + self.for_backups >= NEARLY_ALL;
            *self = Self {
                current: self.current,
                period_start: Some(now),
                verdict,
                is_nearly_all,
                ..Self::default()
            };
        }
        self.verdict
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_long_waits_count_as_throttling() {
        let (mut waiting, mut now) = (Waiting::default(), Instant::now());
        waiting.throttled_by(now);
        let mut after_waiting = |millis| {
            waiting.note(now, Some(Bottleneck::Link));
            waiting.note(now + Duration::from_millis(millis), None);
            now += PERIOD;
            waiting.throttled_by(now)
        };
        let link = Some(Bottleneck::Link);
        assert_eq!([100, 500, 100, 0].map(&mut after_waiting), [None, link, link, None]);
    }
}
