//! When a link sends its datagrams twice.
//!
//! On a long path that loses a few packets, nearly every epoch waits for a repair. A second copy spares it that, if
//! the path has room for one. Only a trial shows that: the copies end as soon as the round trip grows.

use std::time::{Duration, Instant};

/// From this round trip on, repairs take so long that clients fall behind.
const LONG: Duration = Duration::from_millis(80);
/// Doubling hides most of the loss that calls for it, so it goes on for this long after any.
const LASTS: Duration = Duration::from_secs(10);
/// A datagram of up to this many bytes, such as a backup's answer, costs so little that one loss is reason enough.
const SMALL: usize = 256;
/// A queue stands if every round trip for that long is this much over the shortest since the doubling began.
const QUEUE: Duration = Duration::from_millis(50);
const QUEUE_STANDS: Duration = Duration::from_millis(200);
/// A path that had no room is left alone for this long.
const NEXT_TRIAL: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Doubling {
    trial: Option<Trial>,
    barred_until: Option<Instant>,
    round_trip: Duration,
    lost_at: Option<Instant>,
}

struct Trial {
    began: Instant,
    /// It is never forgotten, or a queue that grows slowly would not show.
    shortest: Duration,
    queued_since: Option<Instant>,
}

impl Doubling {
    /// Of one packet, and not smoothed.
    pub fn note_round_trip(&mut self, now: Instant, round_trip: Duration) {
        self.round_trip = round_trip;
        if !self.is_called_for(now) {
            self.trial = None;
        }
        let Some(trial) = &mut self.trial else { return };
        trial.shortest = trial.shortest.min(round_trip);
        trial.queued_since = (round_trip > trial.shortest + QUEUE).then(|| trial.queued_since.unwrap_or(now));
        if trial.queued_since.is_some_and(|since| now >= since + QUEUE_STANDS) {
            self.give_up(now);
        }
    }

    /// `is_lossy` says whether the path loses much, though it seems to have room.
    pub fn note_loss(&mut self, now: Instant, is_lossy: bool) {
        self.lost_at = Some(now);
        if is_lossy && self.is_called_for(now) && self.barred_until.is_none_or(|until| now >= until) {
            self.trial.get_or_insert(Trial { began: now, shortest: self.round_trip, queued_since: None });
        }
    }

    /// The path is full.
    pub fn give_up(&mut self, now: Instant) {
        if self.trial.take().is_some() {
            self.barred_until = Some(now + NEXT_TRIAL);
        }
    }

    fn is_called_for(&self, now: Instant) -> bool {
        self.round_trip >= LONG && self.lost_at.is_some_and(|at| now < at + LASTS)
    }

    pub fn is_on(&self) -> bool {
        self.trial.is_some()
    }

    pub fn was_on(&self, at: Instant) -> bool {
        self.trial.as_ref().is_some_and(|trial| at >= trial.began)
    }

    /// Whether a run of datagrams of this size should be sent twice.
    pub fn doubles(&self, now: Instant, size: usize) -> bool {
        self.is_called_for(now) && (self.is_on() || size <= SMALL)
    }
}
