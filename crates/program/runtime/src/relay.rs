//! Whether the program is a *relay*: processes that each run briefly, and then hand the CPU to the next.
//!
//! Waking an idle core costs more than such a turn, and with a lock between them every request waits for it. So a relay
//! does better on one core, where a hand-over is a plain switch. The supervisor keeps its carriers there.

use std::time::Duration;

use state::Moment;

const PERIOD: Duration = Duration::from_millis(200);
/// With fewer in a period, they cost little wherever they happen.
const MANY_HANDOVERS: u32 = 40;
/// A turn of this length pays for waking another core, and for the waits for the kernel's lock that follow.
const WORTH_A_CORE: Duration = Duration::from_micros(150);
/// One odd period changes nothing.
const BELIEVED_FOR: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct Relay {
    since: Moment,
    handovers: u32,
    /// Those to a thread that could as well have run beside the last.
    parallel: u32,
    /// How long all threads have run.
    ran: Duration,
    until: Moment,
    /// As of the last turn.
    pub is_on: bool,
}

impl Relay {
    pub fn note_turn(&mut self, now: Moment) {
        self.is_on = now < self.until;
    }

    /// Processes start one at a time anyway, so there is no need to wait for the evidence.
    pub fn note_cold_crowd(&mut self, now: Moment) {
        (self.until, self.is_on) = (self.until.max(now + PERIOD), true);
    }

    pub fn note_run(&mut self, ran: Duration) {
        self.ran += ran;
    }

    /// A lock's heir could not have run beside the thread that held it.
    pub fn note_handover(&mut self, usual_burst: Duration, is_to_heir: bool, now: Moment) {
        self.handovers += 1;
        self.parallel += u32::from(usual_burst >= WORTH_A_CORE && !is_to_heir);
        let span = now - self.since;
        if span < PERIOD {
            return;
        }
        let are_many = PERIOD * self.handovers >= span.saturating_mul(MANY_HANDOVERS);
        // The supervisor and the hand-overs take the other half of a core.
        let needs_cores = self.ran > span / 2;
        let is_relay = are_many && !(needs_cores && self.parallel > self.handovers / 2);
        *self = Self {
            since: now,
            until: if is_relay { now + BELIEVED_FOR } else { self.until },
            ..Self::default()
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_relay(in_a_second: u32, micros_each: u64, wait_for_a_lock: bool) -> bool {
        let (mut relay, mut now) = (Relay::default(), Moment(0));
        for _ in 0..in_a_second {
            now = now + Duration::from_secs(1) / in_a_second;
            relay.note_run(Duration::from_micros(micros_each));
            relay.note_handover(Duration::from_micros(micros_each), wait_for_a_lock, now);
        }
        now < relay.until
    }

    #[test]
    fn processes_that_often_hand_over_are_a_relay_unless_more_cores_would_help() {
        assert!(is_relay(1000, 300, false) && is_relay(20_000, 40, false) && is_relay(4000, 300, true));
        assert!(!is_relay(20, 40, false) && !is_relay(4000, 300, false));
    }
}
