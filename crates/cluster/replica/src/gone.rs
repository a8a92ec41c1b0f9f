//! The belief that a peer's process has ended.

use detector::settings::replica::SKEW;
use state::Moment;

#[derive(Clone, Copy, Default)]
pub(crate) struct Gone {
    reported: Option<Moment>,
}

impl Gone {
    pub fn report(&mut self, now: Moment) {
        self.reported = Some(now);
    }

    /// A message that comes well after the report shows that it was a false alarm.
    pub fn note_heard(&mut self, now: Moment) {
        self.reported.take_if(|reported| now >= *reported + SKEW);
    }

    pub fn is_believed(self) -> bool {
        self.reported.is_some()
    }
}
