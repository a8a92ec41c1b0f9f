//! A service's replicas write their checkpoints one after another, and a machine's replicas begin theirs apart.
//!
//! A checkpoint slows its disk's flushes, which no client notices while the other two disks are quick.
//! But all three logs grow alike, so each replica says when it writes one, and the others wait.
//! Services that began together under like loads fall due together too.

use std::time::{Duration, Instant};

use hosting::shared_times::SharedInstant;

/// Replicas that are ready together start this far apart, so that each hears of the one before it.
const RANK_GAP: Duration = Duration::from_millis(100);
/// About as long as an increment takes. A full machine's replicas then all have a turn before any is overdue.
const MACHINE_GAP: Duration = Duration::from_millis(500);

pub(super) struct CheckpointTurns {
    /// When the next may begin on this machine.
    machine_booked_until: SharedInstant,
    /// Since when a checkpoint has been due with no peer writing one.
    ready_since: Option<Instant>,
}

impl CheckpointTurns {
    pub fn new(machine_booked_until: SharedInstant) -> Self {
        Self { machine_booked_until, ready_since: None }
    }

    pub fn note_begun(&self, now: Instant) {
        self.machine_booked_until.update(|_| now + MACHINE_GAP);
    }

    /// Whether to start now. `rank` is this replica's place in an order that all agree on.
    pub fn has_come(&mut self, now: Instant, is_due: bool, peer_is_writing: bool, rank: usize) -> bool {
        self.ready_since = (is_due && !peer_is_writing).then(|| self.ready_since.unwrap_or(now));
        self.ready_since.is_some_and(|since| now >= since + RANK_GAP * rank as u32)
            && !self.is_machine_booked(now)
    }

    /// Any replica can write that time, so it is believed only so far.
    fn is_machine_booked(&self, now: Instant) -> bool {
        let left = self.machine_booked_until.get().saturating_duration_since(now);
        !left.is_zero() && left <= 2 * MACHINE_GAP
    }
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsFd;

    use hosting::shared_times::SharedTimes;

    use super::*;

    fn machine() -> SharedInstant {
        SharedTimes::open(SharedTimes::create().unwrap().as_fd()).unwrap().checkpoints_booked_until()
    }

    #[test]
    fn services_that_are_due_together_on_one_machine_begin_apart() {
        let (machine, now) = (machine(), Instant::now());
        let [mut first, mut second] = [machine; 2].map(CheckpointTurns::new);
        assert!(first.has_come(now, true, false, 0));
        first.note_begun(now);
        let turns = [MACHINE_GAP / 2, MACHINE_GAP].map(|later| second.has_come(now + later, true, false, 0));
        assert_eq!(turns, [false, true]);
    }

    #[test]
    fn replicas_that_are_due_together_write_one_at_a_time_though_news_is_late() {
        const WRITING: u32 = 1000;
        const NEWS: u32 = 30;
        let (zero, mut turns) = (Instant::now(), [(); 3].map(|()| CheckpointTurns::new(machine())));
        let mut starts = [None; 3];
        for ms in 0..10_000 {
            let is_heard = |start: &u32| (start + NEWS..start + NEWS + WRITING).contains(&ms);
            for rank in 0..3 {
                let (now, busy) =
                    (zero + Duration::from_millis(ms.into()), starts.iter().flatten().any(is_heard));
                if turns[rank].has_come(now, starts[rank].is_none(), busy, rank) {
                    starts[rank] = Some(ms);
                }
            }
        }
        assert!(
            starts.map(Option::unwrap).is_sorted_by(|first, next| first + WRITING <= *next),
            "{starts:?}"
        );
    }
}
