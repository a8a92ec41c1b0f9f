//! For how long what is read from one of the host's queues may have lain there.
//!
//! Linux doesn't say, and it keeps a queue for as long as its reader stands still. But all that is in a queue came
//! after it was last found empty, and after any moment since which as much has been read as it holds.

use std::time::Duration;

use state::{Journey, Moment};

/// A thread whose queues have not been empty for this long is behind.
pub(super) const BEHIND_AFTER: Duration = Duration::from_millis(50);
/// After a standstill this long the whole machine may have stood still, with packets in its card.
const STANDSTILL: Duration = Journey::PROMPT_WITHIN;
/// Those reach the queue within a tenth of its length, and within this time.
const AFTERMATH: Duration = Duration::from_millis(100);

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
        let last_look = std::mem::replace(&mut self.last_look, began);
        if began >= last_look + STANDSTILL {
            self.doubtful_until = began + ((began - last_look) / 10).min(AFTERMATH);
            // Or a thread that stands still between all of its looks would have ever older dates.
            self.since = if is_empty { last_look } else { self.since };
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
    fn what_comes_just_after_a_brief_standstill_may_have_lain_in_the_card() {
        let mut backlog = Backlog::new(at(0), 100);
        for (now, since) in [(50, 50), (350, 50), (379, 50), (380, 380), (680, 380), (980, 680)] {
            backlog.note_read(at(now), 1, true);
            assert_eq!(backlog.since(), at(since), "{now}");
        }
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
