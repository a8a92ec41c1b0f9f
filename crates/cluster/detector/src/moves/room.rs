//! What a machine has to spare, from readings that are taken only while some clients wait.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use state::Moment;

use crate::settings::moves::{BY_CHANCE, LATELY, READINGS, ROBBED, SCATTER_COUNTS_FOR, SLOWER_BY};

/// Of one [`READING`](crate::settings::moves::READING), or of one stop that is longer.
#[derive(Clone, Copy, Debug, Default)]
pub struct Reading {
    /// How many cores had nothing to do.
    pub idle: f32,
    /// The same over the last seconds.
    pub usually_idle: f32,
    /// The share of the time in which not even a real-time thread could run.
    pub withheld: f32,
    pub cores: usize,
    /// During a [trial](crate::Detector::wants_trial): the share of the time in which its thread ran.
    pub share: Option<f32>,
}

/// What a backup's machine tells a primary's. Each figure errs on the side of staying.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Room {
    /// In cores, less those of the primaries that it has just welcomed.
    pub spare: f32,
    pub usually_spare: f32,
    /// In the last few readings, and in the last second's. Where time is withheld in random bursts, only the second
    /// can tell machines apart.
    pub withheld: [f32; 2],
    /// The mean of the latter, with no allowance.
    pub usually_withheld: f32,
    /// Of a core, for a further thread beside those primaries, if a trial has just shown that.
    pub share: Option<f32>,
    /// How many those primaries are.
    pub arrivals: u8,
    /// Whether the clients of its own primaries have lately been served in time.
    pub keeps_up: bool,
}

/// How much the withheld share differs from one reading to the next. A lasting change hardly shows in that.
#[derive(Default)]
struct Scatter {
    variance: f32,
    count: usize,
    updated: Moment,
}

impl Scatter {
    fn note(&mut self, now: Moment, step: f32) {
        let is_stale = now >= std::mem::replace(&mut self.updated, now) + SCATTER_COUNTS_FOR;
        self.count = if is_stale { 1 } else { (self.count + 1).min(4 * LATELY) };
        self.variance += (step * step / 2.0 - self.variance) / self.count as f32;
    }
}

#[derive(Default)]
pub(super) struct Gauge {
    /// The latest, oldest first.
    readings: VecDeque<Reading>,
    scatter: Scatter,
}

impl Gauge {
    pub fn note(&mut self, now: Moment, mut reading: Reading) {
        if let Some(last) = self.readings.back() {
            self.scatter.note(now, reading.withheld - last.withheld);
            // A trial uses up the idle time.
            reading.idle = if reading.share.is_some() { last.idle } else { reading.idle };
        }
        if self.readings.len() == LATELY {
            self.readings.pop_front();
        }
        self.readings.push_back(reading);
    }

    /// The readings have ended. The next time, a machine that was unsteady is likely to be so again.
    pub fn pause(&mut self) {
        self.readings.clear();
    }

    pub fn is_robbed(&self) -> bool {
        self.readings.len() >= READINGS.start - 1 && self.mean(READINGS.end, |it| it.withheld) >= ROBBED
    }

    pub fn cores(&self) -> f32 {
        self.readings.back().map_or(1, |it| it.cores.max(1)) as f32
    }

    fn last(&self, count: usize) -> impl ExactSizeIterator<Item = &Reading> {
        self.readings.iter().rev().take(count)
    }

    fn mean(&self, count: usize, figure: impl Fn(&Reading) -> f32) -> f32 {
        self.last(count).map(figure).sum::<f32>() / self.last(count).len() as f32
    }

    fn room(&self, count: usize, withheld: [f32; 2]) -> Room {
        // What is withheld comes in pieces, behind which requests queue. So such a machine's idle cores are worth less.
        let spare = self.mean(count, |it| it.idle * (1.0 - it.withheld));
        let usually_spare = self.mean(READINGS.start, |it| it.usually_idle * (1.0 - it.withheld));
        let usually_withheld = self.mean(LATELY, |it| it.withheld);
        Room { spare, usually_spare, withheld, usually_withheld, ..Room::FULL }
    }

    /// As a place to go to: by its worst reading, or by what a machine like it could show by chance.
    pub fn at_worst(&self) -> Option<Room> {
        (self.readings.len() >= READINGS.start - 1).then_some(())?;
        let worst = self.last(READINGS.start).map(|it| it.withheld).fold(0.0, f32::max);
        let [briefly, lately] = [(READINGS.end, BY_CHANCE.0), (LATELY, BY_CHANCE.1)]
            .map(|(count, times)| self.mean(count, |it| it.withheld) + times * self.scatter.variance.sqrt());
        let now = self.mean(READINGS.start, |it| it.withheld);
        Some(self.room(READINGS.start, [briefly.max(worst), lately.max(now)]))
    }

    /// As a place to leave: by its best reading, and over a time that includes that of the other machine's readings.
    /// So neither one stop nor a shortage that both have looks like a difference.
    pub fn at_best(&self) -> Option<Room> {
        (self.readings.len() >= READINGS.start).then_some(())?;
        let best = self.last(READINGS.start).map(|it| it.withheld).fold(1.0, f32::min);
        let lately = self.last(LATELY).map(|it| it.withheld).sum::<f32>() / LATELY as f32;
        Some(self.room(READINGS.end, [best, lately.min(self.mean(READINGS.end, |it| it.withheld))]))
    }
}

impl Room {
    /// Of a machine from which nothing is withheld, and that has nothing to spare.
    pub const FULL: Self = Self {
        spare: 0.0,
        usually_spare: 0.0,
        withheld: [0.0; 2],
        usually_withheld: 0.0,
        share: None,
        arrivals: 0,
        keeps_up: false,
    };

    /// Of a place to leave.
    pub fn surely_withheld(self) -> f32 {
        self.withheld[0].max(self.withheld[1])
    }

    pub fn is_slower_than(self, other: Self) -> bool {
        self.withheld.iter().zip(other.withheld).any(|(own, others)| *own >= others + SLOWER_BY)
    }
}
