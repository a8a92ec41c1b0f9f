//! Whether this machine is so short of processor time that slowness is no sign of failure.
//!
//! One replica that is slow to answer the daemon has itself to blame. When several are, it is the machine.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use wire::ServiceId;

const REMEMBERED_FOR: Duration = Duration::from_secs(5);
const SEVERAL: usize = 2;

#[derive(Default)]
pub(super) struct Overload {
    /// The last few replicas that were slow, and when.
    slow: Mutex<Vec<(ServiceId, Instant)>>,
}

impl Overload {
    pub fn note_slow(&self, service: ServiceId, now: Instant) {
        let mut slow = self.slow.lock();
        slow.retain(|(other, _)| *other != service);
        slow.insert(0, (service, now));
        slow.truncate(SEVERAL);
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
        let (overload, now) = (Overload::default(), Instant::now());
        (0..3).for_each(|_| overload.note_slow(ServiceId(1), now));
        assert!(!overload.holds(now));
        overload.note_slow(ServiceId(2), now);
        assert!(overload.holds(now) && !overload.holds(now + REMEMBERED_FOR));
    }
}
