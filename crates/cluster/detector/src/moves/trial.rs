//! Finding out what share of a core an ordinary thread gets on this machine, by running one.
//!
//! Idle time can't tell two runnable threads a core from twenty, nor either from work that gives way to all else. But a
//! trial takes its share from the services. So it is short, and is made only for a primary that is denied cores and has
//! found no idle ones.
//!
//! One trial is a sample of one core's queue, and those of like machines often differ threefold. So smaller differences
//! are judged by the mean of several.

use std::collections::VecDeque;
use std::time::Duration;

use state::Moment;

use crate::settings::moves::{
    BETWEEN_TRIALS, CHRONIC, LINGER, MOST_PAUSE_BETWEEN_CALLS, READING, TRIAL, TRIAL_HOLDS_FOR,
    TRIALS_IN_A_MEAN,
};

#[derive(Default)]
pub(super) struct Trial {
    /// The shares so far, while one is under way.
    shares: Option<Vec<f32>>,
    /// When the last one ended.
    ended: Option<Moment>,
    /// What the last few have found, the latest first.
    found: VecDeque<f32>,
}

impl Trial {
    pub fn is_under_way(&self) -> bool {
        self.shares.is_some()
    }

    pub fn begin_if_due(&mut self, now: Moment) {
        if self.ended.is_none_or(|ended| now >= ended + BETWEEN_TRIALS) {
            self.shares.get_or_insert_default();
        }
    }

    pub fn note(&mut self, now: Moment, share: f32) {
        self.shares.iter_mut().for_each(|shares| shares.push(share));
        if let Some(shares) = self.shares.take_if(|shares| shares.len() == TRIAL) {
            self.ended = Some(now);
            self.found.push_front(shares.iter().sum::<f32>() / TRIAL as f32);
            self.found.truncate(TRIALS_IN_A_MEAN.end);
        }
    }

    /// What one has just found.
    pub fn latest(&self, now: Moment) -> Option<f32> {
        self.ended.filter(|ended| now < *ended + TRIAL_HOLDS_FOR).and(self.found.front().copied())
    }

    /// Of that one and those before it, once there are several.
    pub fn mean(&self, now: Moment) -> Option<f32> {
        self.latest(now).filter(|_| self.found.len() >= TRIALS_IN_A_MEAN.start)?;
        Some(self.found.iter().sum::<f32>() / self.found.len() as f32)
    }

    /// For a place to go to.
    pub fn at_worst(&self, now: Moment) -> Option<f32> {
        self.latest(now).into_iter().chain(self.mean(now)).reduce(f32::min)
    }
}

/// When a machine calls for trials, its own and its backups'. While they are in vain, it does so ever more seldom.
#[derive(Default)]
pub(super) struct Calls {
    /// When the last one began, and how long the pause after it is.
    last: Option<(Moment, Duration)>,
    /// When the first of those in a row began. Chance can spoil a few.
    first: Moment,
}

impl Calls {
    /// Until the trials have ended, and been heard of.
    const LASTS: Duration = READING.saturating_mul(TRIAL as u32 + 3);

    pub fn call_if_due(&mut self, now: Moment) {
        self.last.take_if(|(began, pause)| now >= *began + 2 * *pause + LINGER);
        match self.last {
            None => (self.last, self.first) = (Some((now, BETWEEN_TRIALS)), now),
            Some((began, pause)) if now >= began + Self::LASTS + pause => {
                let pause = if now < self.first + CHRONIC { pause } else { 2 * pause };
                self.last = Some((now, pause.min(MOST_PAUSE_BETWEEN_CALLS)))
            }
            Some(_) => {}
        }
    }

    pub fn is_calling(&self, now: Moment) -> bool {
        self.last.is_some_and(|(began, _)| now < began + Self::LASTS)
    }

    /// The last one was not in vain.
    pub fn note_departure(&mut self) {
        self.last.iter_mut().for_each(|(_, pause)| *pause = BETWEEN_TRIALS);
    }
}
