//! The epoch that follows a program's last output.
//!
//! What a program does in silence is done again after a failover, and a timer that it has set meanwhile starts over.
//! A client that waits for that would be late by as long as it had waited. So traffic is followed by one more epoch,
//! and that by another for as long as the program is found at work. One that only ticks is found asleep, and left alone.

use std::time::Duration;

use state::Moment;

/// This much of a client's wait may start over, and a failover must still fit in the promised stall.
const DELAY: Duration = Duration::from_millis(500);

pub(crate) struct FollowUp {
    due: Option<Moment>,
}

impl FollowUp {
    /// The last primary may have owed one.
    pub fn new(now: Moment) -> Self {
        Self { due: Some(now + DELAY) }
    }

    pub fn due(&self) -> Option<Moment> {
        self.due
    }

    /// A datagram is not acknowledged, and so brings no epoch by itself.
    pub fn note_request(&mut self, now: Moment) {
        self.due.get_or_insert(now + DELAY);
    }

    pub fn note_cut(&mut self, ended: Moment, cut: &budget::Cut) {
        // A log line or a scrub may bring a cut before the program has set its timer.
        let owed = self.due.filter(|due| *due > ended);
        self.due = (cut.packets > 0 || cut.reading.is_awake).then_some(ended + DELAY).or(owed);
    }
}

#[cfg(test)]
mod tests {
    use budget::{Cut, Reading};

    use super::*;

    #[test]
    fn epochs_follow_until_one_has_no_packets_and_finds_the_program_asleep() {
        let now = Moment(0);
        let mut follow_up = FollowUp::new(now);
        assert_eq!(follow_up.due(), Some(now + DELAY));
        for (packets, is_awake, is_followed) in [(1, false, true), (0, true, true), (0, false, false)] {
            let (due, reading) = (follow_up.due().unwrap(), Reading { is_awake, ..Reading::default() });
            follow_up.note_cut(due, &Cut { packets, reading, ..Cut::default() });
            assert_eq!(follow_up.due(), is_followed.then_some(due + DELAY));
        }
        follow_up.note_request(now + 5 * DELAY);
        follow_up.note_request(now + 6 * DELAY);
        assert_eq!(follow_up.due(), Some(now + 6 * DELAY), "a stream of requests puts it off");
    }

    #[test]
    fn an_early_epoch_without_packets_leaves_the_follow_up_due() {
        let now = Moment(0);
        let mut follow_up = FollowUp::new(now);
        follow_up.note_cut(now + DELAY / 10, &Cut::default());
        assert_eq!(follow_up.due(), Some(now + DELAY));
    }
}
