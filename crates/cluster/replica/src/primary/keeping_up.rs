//! Whether a replica stores entries as fast as they come. A primary judges its own disk and its backups by this one rule.

use detector::settings::replica::OVERDUE;
use state::Moment;

pub(super) struct KeepingUp {
    /// The log's end at some moment, to time how long the replica takes to get there.
    pub goal: Option<(u64, Moment)>,
    pub is_so: bool,
}

impl KeepingUp {
    pub fn new(is_so: bool) -> Self {
        Self { goal: None, is_so }
    }

    pub fn review(&mut self, now: Moment, stored: u64, last: u64) {
        match self.goal {
            _ if stored >= last => (self.is_so, self.goal) = (true, None),
            Some((goal, set)) if stored < goal => self.is_so &= now < set + OVERDUE,
            Some((_, set)) => (self.is_so, self.goal) = (now < set + OVERDUE, Some((last, now))),
            None => self.goal = Some((last, now)),
        }
    }

    /// When it ceases to, unless it stores more.
    pub fn lasts_until(&self) -> Option<Moment> {
        self.goal.filter(|_| self.is_so).map(|(_, set)| set + OVERDUE)
    }
}
