//! What a machine has to spare, from readings that are taken only while some clients wait.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::settings::moves::{READINGS, SLOWER_BY};

/// Of one [`READING`](crate::settings::moves::READING), or of one stop that is longer.
#[derive(Clone, Copy, Debug, Default)]
pub struct Reading {
    /// How many cores had nothing to do.
    pub idle: f32,
    /// The same over the last seconds.
    pub usually_idle: f32,
    /// The share of the time in which not even a real-time thread could run.
    pub withheld: f32,
}

/// What a backup's machine tells a primary's. Each figure errs on the side of staying.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Room {
    /// In cores, less those of the primaries that it has just welcomed.
    pub spare: f32,
    pub usually_spare: f32,
    pub withheld: f32,
    /// How many those are.
    pub arrivals: u8,
}

/// The latest readings, oldest first.
#[derive(Default)]
pub(super) struct Gauge(VecDeque<Reading>);

impl Gauge {
    pub fn note(&mut self, reading: Reading) {
        if self.0.len() == READINGS.end {
            self.0.pop_front();
        }
        self.0.push_back(reading);
    }

    fn last(&self, count: usize) -> impl ExactSizeIterator<Item = &Reading> {
        self.0.iter().rev().take(count)
    }

    /// What is withheld comes in pieces, behind which requests queue. So such a machine's idle cores are worth less.
    fn spare(&self, count: usize, idle: fn(&Reading) -> f32) -> f32 {
        self.last(count).map(|it| idle(it) * (1.0 - it.withheld)).sum::<f32>() / self.last(count).len() as f32
    }

    fn room(&self, count: usize, withheld: f32) -> Room {
        let usually_spare = self.spare(READINGS.start, |it| it.usually_idle);
        Room { spare: self.spare(count, |it| it.idle), usually_spare, withheld, arrivals: 0 }
    }

    /// As a place to go to: by its worst reading.
    pub fn at_worst(&self) -> Option<Room> {
        let withheld = self.last(READINGS.start).map(|it| it.withheld).fold(0.0, f32::max);
        (self.0.len() >= READINGS.start - 1).then(|| self.room(READINGS.start, withheld))
    }

    /// As a place to leave: by its best reading, and over a time that includes that of the other machine's readings.
    /// So neither one stop nor a shortage that both have looks like a difference.
    pub fn at_best(&self) -> Option<Room> {
        let withheld = self.last(READINGS.start).map(|it| it.withheld).fold(1.0, f32::min);
        (self.0.len() >= READINGS.start).then(|| self.room(READINGS.end, withheld))
    }
}

impl Room {
    /// Of a machine from which nothing is withheld, and that has nothing to spare.
    pub const FULL: Self = Self { spare: 0.0, usually_spare: 0.0, withheld: 0.0, arrivals: 0 };

    pub fn is_slower_than(self, other: Self) -> bool {
        self.withheld >= other.withheld + SLOWER_BY
    }
}
