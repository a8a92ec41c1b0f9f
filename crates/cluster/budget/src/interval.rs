//! The time between epochs.
//!
//! An epoch costs the primary, a backup and two disks about the same however little it holds. So the interval
//! is a multiple of the time that this has lately taken: the busier the machines or the slower their disks,
//! the more requests share an epoch, and on an idle machine the multiple is smaller.
//! Input waits for the interval's end too, and is then served in one run.

use std::ops::Range;
use std::time::Duration;

use state::Moment;

use crate::Open;
use crate::clients::Clients;
use crate::settings::interval::{
    COST_FACTOR, DOUBLES_EVERY, ESTIMATE_STEP, FEW_PACKETS, IDLE_COST_FACTOR, IDLE_SHARES, LONGEST,
    LONGEST_FOR_FEW, LONGEST_RUN, ROOMY_LONGEST, ROOMY_SHARES, SHORTEST, SILENT, WHILE_BEHIND,
    WORTH_SHIPPING,
};

pub(crate) struct Interval {
    /// Where the grid of fixed epochs starts, and their length.
    fixed: Option<(Moment, Duration)>,
    /// It follows the median cost of an epoch, which no hiccup moves far.
    length: Duration,
    pub last_cut: Moment,
    /// The last cut that followed an intake. Full epochs may come faster than input is taken.
    gathers_since: Moment,
    /// When input was first taken for the open epoch, and last.
    intakes: Option<(Moment, Moment)>,
    /// When the open epoch first had output, and first had enough in it to be shipped without any.
    output_since: Option<Moment>,
    dirty_since: Option<Moment>,
    last_pause: Duration,
    last_packets: usize,
    /// A busy program runs until then, or cuts would starve it.
    runs_until: Moment,
}

impl Interval {
    pub fn new(now: Moment, fixed_length: Option<Duration>) -> Self {
        Self {
            fixed: fixed_length.map(|length| (now, length.max(Duration::from_micros(1)))),
            length: SHORTEST,
            last_cut: now,
            gathers_since: now,
            intakes: None,
            output_since: None,
            dirty_since: None,
            last_pause: Duration::ZERO,
            last_packets: 0,
            runs_until: now,
        }
    }

    /// When the open epoch should be cut, or `None` while there is no reason to cut it.
    pub fn cut_at(&mut self, now: Moment, open: Open, clients: &Clients, in_flight: usize) -> Option<Moment> {
        self.output_since = self.output_since.or(open.has_output.then_some(now));
        self.dirty_since = self.dirty_since.or((open.dirty_bytes >= WORTH_SHIPPING).then_some(now));
        if let Some((origin, length)) = self.fixed {
            let from = self.output_since.into_iter().chain(self.dirty_since).min()?.max(self.runs_until);
            let into_epoch = (from - origin).as_nanos() % length.as_nanos();
            return Some(from + (length - Duration::from_nanos(into_epoch as u64)));
        }
        let silent = self.dirty_since.map(|since| since + SILENT);
        let for_output = self.output_since.map(|since| {
            // Input that has gathered is served first.
            let due_intake = self.gathers_until(clients).map(|end| end + self.grace());
            let intake = self.intakes.map(|(first, _)| first).or(due_intake).unwrap_or(since);
            let ready = since.max(intake) + if open.is_busy { self.grace() } else { Duration::ZERO };
            let is_early = in_flight == 0 && clients.are_mostly_waiting();
            let shortest = SHORTEST * (1 << (in_flight / DOUBLES_EVERY));
            if is_early { ready } else { ready.max(self.last_cut + self.length.max(shortest)) }
        });
        let wanted = for_output.into_iter().chain(silent).min()?;
        let wanted = if open.is_behind { wanted.max(self.last_cut + WHILE_BEHIND) } else { wanted };
        Some(if open.is_busy { wanted.max(self.runs_until) } else { wanted })
    }

    pub fn is_fixed(&self) -> bool {
        self.fixed.is_some()
    }

    /// Until when input is left where it is.
    pub fn input_at(&self, open: Open, clients: &Clients) -> Moment {
        match self.intakes {
            None => self.gathers_until(clients).unwrap_or(self.last_cut),
            // It would only keep the program from finishing the answers that it has begun.
            Some((_, last)) if open.is_busy && open.has_output => last + self.grace(),
            _ => self.last_cut,
        }
    }

    fn gathers_until(&self, clients: &Clients) -> Option<Moment> {
        (clients.keep_coming() && self.fixed.is_none()).then(|| self.gathers_since + self.length)
    }

    /// How long output waits for a program that is still running, and may be about to add to it.
    fn grace(&self) -> Duration {
        self.length / 2
    }

    /// The size of the open epoch at which [`cut_at`](Self::cut_at) could next change its mind.
    pub fn dirty_mark(&self) -> u64 {
        if self.dirty_since.is_some() { u64::MAX } else { WORTH_SHIPPING }
    }

    pub fn note_intake(&mut self, now: Moment) {
        self.intakes = Some((self.intakes.map_or(now, |(first, _)| first), now));
    }

    /// A cut began at `began`, and stopped the program for `pause`.
    pub fn note_cut(&mut self, began: Moment, pause: Duration, packets: usize) {
        self.last_packets = packets;
        if self.intakes.take().is_some() {
            self.gathers_since = began;
        }
        (self.last_cut, self.output_since, self.dirty_since) = (began, None, None);
        // One long pause alone was the machine's doing, and answers should not pay for it again.
        let usual = pause.min(std::mem::replace(&mut self.last_pause, pause));
        self.runs_until = began + pause + (usual * COST_FACTOR).min(LONGEST_RUN);
    }

    /// An epoch took this long from its cut to its commit, apart from its time on the wire.
    pub fn note_cost(&mut self, cost: Duration, idle_share: f64) {
        let blend = |shares: Range<f64>, busy: f64, idle: f64| {
            busy + (idle - busy) * ((idle_share - shares.start) / (shares.end - shares.start)).clamp(0.0, 1.0)
        };
        let factor = blend(IDLE_SHARES, COST_FACTOR.into(), IDLE_COST_FACTOR);
        let longest =
            Duration::from_secs_f64(blend(ROOMY_SHARES, LONGEST.as_secs_f64(), ROOMY_LONGEST.as_secs_f64()));
        let step = self.length / ESTIMATE_STEP;
        let is_for_few = (1..FEW_PACKETS).contains(&self.last_packets);
        let aim = if is_for_few { LONGEST_FOR_FEW } else { cost.mul_f64(factor).clamp(SHORTEST, longest) };
        self.length = aim.clamp(self.length - step, self.length + step);
    }
}
