//! Whether this machine is so short of processor time that slowness is no sign of failure.
//!
//! One replica that is slow to answer the daemon has itself to blame. When several are, it is the machine.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use wire::ServiceId;

const SLOW_ANSWER: Duration = Duration::from_millis(250);
const REMEMBERED_FOR: Duration = Duration::from_secs(5);
const SEVERAL: usize = 2;

#[derive(Default)]
pub(super) struct Overload {
    /// The last few replicas that were slow, and when.
    slow: Mutex<Vec<(ServiceId, Instant)>>,
}

impl Overload {
    pub fn note_answer(&self, service: ServiceId, asked: Instant, now: Instant) {
        if now - asked >= SLOW_ANSWER {
            let mut slow = self.slow.lock();
            slow.retain(|(other, _)| *other != service);
            slow.insert(0, (service, now));
            slow.truncate(SEVERAL);
        }
    }

    pub fn holds(&self, now: Instant) -> bool {
        self.slow.lock().get(SEVERAL - 1).is_some_and(|(_, at)| now < *at + REMEMBERED_FOR)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_takes_two_slow_replicas_and_soon_passes() {
        let (overload, asked) = (Overload::default(), Instant::now());
        let now = asked + SLOW_ANSWER;
        for (service, answered) in [(1, now), (1, now), (2, asked)] {
            overload.note_answer(ServiceId(service), asked, answered);
        }
        assert!(!overload.holds(now));
        overload.note_answer(ServiceId(2), asked, now);
        assert!(overload.holds(now) && !overload.holds(now + REMEMBERED_FOR));
    }
}
