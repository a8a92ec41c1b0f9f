//! A service's replicas write their checkpoints one after another.
//!
//! A checkpoint slows its disk's flushes, which no client notices while the other two disks are quick.
//! But all three logs grow alike, so each replica says when it writes one, and the others wait.

use std::time::{Duration, Instant};

/// Replicas that are ready together start this far apart, so that each hears of the one before it.
const RANK_GAP: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct CheckpointTurns {
    /// Since when a checkpoint has been due with no peer writing one.
    ready_since: Option<Instant>,
}

impl CheckpointTurns {
    /// Whether to start now. `rank` is this replica's place in an order that all agree on.
    pub fn has_come(&mut self, now: Instant, is_due: bool, peer_is_writing: bool, rank: usize) -> bool {
        self.ready_since = (is_due && !peer_is_writing).then(|| self.ready_since.unwrap_or(now));
        self.ready_since.is_some_and(|since| now >= since + RANK_GAP * rank as u32)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replicas_that_are_due_together_write_one_at_a_time_though_news_is_late() {
        const WRITING: u32 = 1000;
        const NEWS: u32 = 30;
        let (zero, mut turns) = (Instant::now(), <[CheckpointTurns; 3]>::default());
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
