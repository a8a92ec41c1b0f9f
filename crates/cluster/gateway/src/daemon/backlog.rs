//! For how long what is read from one of the host's queues may have lain there.
//!
//! Linux doesn't say, and it keeps a queue for as long as its reader stands still. But all that is in a queue came
//! after it was last found empty, and after any moment since which as much has been read as it holds.

use std::collections::VecDeque;
use std::time::Duration;

use state::{Journey, Moment};
use wire::traffic::Inbound;

/// An idle queue is looked at this often, or a packet that ends a silence could be as old as that.
pub(super) const LOOK_EVERY: Duration = Journey::LOOK_EVERY;
/// After a standstill this long the whole machine may have stood still, with packets in its card.
const STANDSTILL: Duration = Duration::from_secs(1);
/// Those reach the queue within this time.
const AFTERMATH: Duration = Duration::from_millis(100);
const STANDSTILLS_KEPT: usize = 256;

pub struct Backlog {
    capacity: usize,
    since: Moment,
    /// A later moment, and how much has been read after it.
    next: (Moment, usize),
    pub last_look: Moment,
    doubtful_until: Moment,
}

impl Backlog {
    pub fn new(now: Moment, capacity: usize) -> Self {
        Self { capacity, since: now, next: (now, 0), last_look: now, doubtful_until: now }
    }

    /// The earliest that whatever is read next can have come.
    pub fn since(&self) -> Moment {
        self.since
    }

    /// Reading began at `began`, took `amount`, and may have gone on until nothing was left.
    pub fn note_read(&mut self, began: Moment, amount: usize, is_empty: bool) {
        if began >= std::mem::replace(&mut self.last_look, began) + STANDSTILL {
            self.doubtful_until = began + AFTERMATH;
        }
        self.next.1 += amount;
        if began < self.doubtful_until {
            self.next = (began, 0);
        } else if is_empty {
            (self.since, self.next) = (began, (began, 0));
        } else if self.next.1 >= self.capacity {
            // The next count starts with the next reading, which is after `began`.
            (self.since, self.next) = (self.next.0, (began, 0));
        }
    }
}

/// When a thread has stood still. All that came meanwhile is dated by the start of that, however late it came.
pub struct Standstills {
    last_seen: Moment,
    /// When each began, and when the last packet that it has held up can have come.
    spans: VecDeque<(Moment, Moment)>,
}

impl Standstills {
    pub fn new(now: Moment) -> Self {
        Self { last_seen: now, spans: VecDeque::new() }
    }

    pub fn note_running(&mut self, now: Moment) {
        let began = std::mem::replace(&mut self.last_seen, now);
        if now >= began + Journey::PROMPT_WITHIN {
            if self.spans.len() == STANDSTILLS_KEPT {
                self.spans.pop_front();
            }
            self.spans.push_back((began, if now >= began + STANDSTILL { now + AFTERMATH } else { now }));
        }
    }

    /// Says in a message of packets how much later than their date they may have come.
    pub fn date(&self, message: &mut Inbound) {
        let doubt = self.doubt(Moment(message.stamp.nanos).earlier_by(message.source.waited()));
        if !doubt.is_zero() && message.body.has_packets() {
            message.source.set_doubt(doubt);
        }
    }

    /// How much later than its date a packet may have come. A queue was last found empty a little before a standstill,
    /// and the bytes before a reset are dated one look after that, in whole milliseconds.
    fn doubt(&self, date: Moment) -> Duration {
        let mut later = self.spans.iter().rev().take_while(|(_, ended)| date < *ended);
        later
            .find(|(began, _)| {
                (began.earlier_by(LOOK_EVERY)..*began + Journey::PROMPT_WITHIN).contains(&date)
            })
            .map_or(Duration::ZERO, |(_, ended)| *ended - date)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(millis: u64) -> Moment {
        Moment(millis * 1_000_000)
    }

    #[test]
    fn what_is_read_after_a_standstill_is_as_old_as_that() {
        let mut backlog = Backlog::new(at(0), 100);
        backlog.note_read(at(50), 1, true);
        backlog.note_read(at(9000), 100, false);
        backlog.note_read(at(9001), 10, true);
        assert_eq!(backlog.since(), at(50));
        backlog.note_read(at(9100), 0, true);
        assert_eq!(backlog.since(), at(9100));
    }

    #[test]
    fn only_what_a_standstill_has_held_up_is_in_doubt_and_it_stays_so() {
        let mut standstills = Standstills::new(at(0));
        for now in [50, 100, 150, 750, 800, 850, 900, 2900, 2950] {
            standstills.note_running(at(now));
        }
        let doubts = [50, 130, 150, 750, 800, 900, 3000].map(|date| standstills.doubt(at(date)).as_millis());
        assert_eq!(doubts, [0, 620, 600, 0, 0, 2100, 0]);
    }

    #[test]
    fn the_bytes_before_a_reset_stay_in_doubt_though_they_are_dated_a_look_later() {
        let mut standstills = Standstills::new(at(100));
        standstills.note_running(at(700));
        assert_eq!([150, 151].map(|date| standstills.doubt(at(date)).as_millis()), [550, 549]);
    }

    #[test]
    fn a_queue_that_never_empties_is_no_older_than_twice_its_length() {
        let mut backlog = Backlog::new(at(0), 100);
        for now in 20..1000 {
            backlog.note_read(at(now), 10, false);
            assert!(now < 40 || (at(now - 20)..=at(now - 10)).contains(&backlog.since()), "{now}");
        }
    }
}
