//! For how long what is read from one of the host's queues may have lain there.
//!
//! Linux doesn't say, and it keeps a queue for as long as its reader stands still. But all that is in a queue came
//! after it was last found empty, and after any moment since which as much has been read as it holds.

use std::time::Duration;

use state::Moment;

/// A thread whose queues have not been empty for this long is behind.
pub(super) const BEHIND_AFTER: Duration = Duration::from_millis(50);
/// After a standstill this long the whole machine may have stood still, with packets in its card.
const STANDSTILL: Duration = Duration::from_secs(1);
/// Those reach the queue within this time.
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
    fn a_queue_that_never_empties_is_no_older_than_twice_its_length() {
        let mut backlog = Backlog::new(at(0), 100);
        for now in 20..1000 {
            backlog.note_read(at(now), 10, false);
            assert!(now < 40 || (at(now - 20)..=at(now - 10)).contains(&backlog.since()), "{now}");
        }
    }
}
