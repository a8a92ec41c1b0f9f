//! When a replica is let off its service's limit on processor time.
//!
//! That limit is sized for the program. Loading, restoring or copying an image takes far more, and clients or the
//! service's protection wait for it. Only the replica can say that it is at such work, so the time is rationed.

use std::time::{Duration, Instant};

use hosting::channel::Notice;

use crate::ReplicaRole;
use crate::allowance::Allowance;

/// Leave is given for this long at a time.
const SPELL: Duration = Duration::from_secs(1);
const SPELLS: Allowance = Allowance::new(120, Duration::from_secs(60));
/// A replica may have to wait for a primary for hours, and must not spend its ration on that.
const AFTER_NEWS: Duration = Duration::from_secs(5);

/// It outlives the replica's processes.
pub(super) struct CpuLeave {
    spells: Allowance,
    ends: Option<Instant>,
    state: State,
    is_copying: bool,
}

#[derive(Clone, Copy)]
enum State {
    Loading,
    /// With the time of its last report. It may be applying its log, or restoring the program.
    Leaderless(Instant),
    Following,
    Primary,
}

impl CpuLeave {
    pub fn new() -> Self {
        Self { spells: SPELLS, ends: None, state: State::Loading, is_copying: false }
    }

    pub fn note_new_process(&mut self) {
        (self.state, self.is_copying) = (State::Loading, false);
    }

    pub fn note(&mut self, now: Instant, notice: &Notice) {
        match notice {
            Notice::Report(it) if it.role == ReplicaRole::Primary => self.state = State::Primary,
            Notice::Report(it) if it.primary.is_some() => self.state = State::Following,
            Notice::Report(_) => self.state = State::Leaderless(now),
            Notice::Copying(it) => self.is_copying = it.sending || it.receiving,
            _ => {}
        }
    }

    /// If it has leave, says when to ask again.
    pub fn review(&mut self, now: Instant) -> Option<Duration> {
        let is_wanted = match self.state {
            State::Loading => true,
            State::Leaderless(reported) => self.is_copying || now < reported + AFTER_NEWS,
            State::Following => self.is_copying,
            State::Primary => false,
        };
        self.ends.take_if(|ends| now >= *ends);
        if is_wanted && self.ends.is_none() {
            self.ends = self.spells.take(now).ok().map(|()| now + SPELL);
        }
        self.ends.filter(|_| is_wanted).map(|ends| ends - now)
    }
}

#[cfg(test)]
mod tests {
    use hosting::channel::Copying;

    use super::*;
    use crate::Report;

    #[test]
    fn a_primary_has_no_leave_though_it_copies() {
        let (mut leave, now) = (CpuLeave::new(), Instant::now());
        leave.note(now, &Notice::Copying(Copying { sending: true, ..Copying::default() }));
        assert!(leave.review(now).is_some());
        leave.note(now, &Notice::Report(Report { role: ReplicaRole::Primary, ..Report::default() }));
        assert!(leave.review(now).is_none());
    }

    #[test]
    fn a_replica_that_is_always_loading_has_three_minutes_of_its_first_hour() {
        let (mut leave, start) = (CpuLeave::new(), Instant::now());
        let has_leave = |second: &u32| {
            leave.note_new_process();
            leave.review(start + SPELL * *second).is_some()
        };
        assert_eq!((0..=3600).filter(has_leave).count(), 180);
    }
}
