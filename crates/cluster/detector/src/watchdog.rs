//! Whether a replica's process on this machine is stuck, or only slow.
//!
//! A process that is late with an answer is judged by what its main thread does. One that is working, as on
//! a large restore, or waiting for a core, is busy: another would have the same work, and a failover adds to it.
//! Only a primary that has led for long is given up for long work, so work that the program's state causes is done twice at most.
//! One that lacks cores [moves](crate::moves) if another machine has them.
//! Time counts look by look, so a pause of the whole machine, or of the watchdog, is no evidence.

use std::time::Duration;

use state::Moment;

use crate::settings::process::{BLOCKED, ENDLESS, KILLED, LONG_WORK, LOOK, PING, STARVED};
use crate::{Incarnation, Shortage, Verdict};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ThreadState {
    Runnable,
    Asleep,
    Stopped,
}

/// What the host's kernel says of the main thread.
#[derive(Clone, Copy, Debug)]
pub struct Sample {
    pub state: ThreadState,
    /// Its processor time so far.
    pub has_run: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Duty {
    Ping,
    /// It has owed an answer for this long.
    Kill(Duration),
}

#[derive(Clone, Copy, Default)]
struct Lateness {
    total: Duration,
    has_run: Option<Duration>,
    /// Since it last ran.
    asleep: Duration,
    starved: Duration,
    /// In which it did not lack a core.
    working: Duration,
    is_stopped: bool,
    /// Whether it had been primary for so long that this can't be its predecessor's work again.
    is_settled: bool,
}

#[derive(Clone, Copy, Default)]
enum Phase {
    /// No process runs, or one is loading its image, which takes as long as it takes.
    #[default]
    Absent,
    Answered(Incarnation),
    Asked(Incarnation, Lateness),
    /// It is being killed. Freeing a large image takes a while, and its peers need not wait for that.
    Ending,
}

/// It outlives the replica's processes.
#[derive(Default)]
pub struct Watchdog {
    phase: Phase,
    last_incarnation: Option<Incarnation>,
    /// When to ping or to look.
    due: Moment,
    /// When an answer is, or was, expected.
    expected: Moment,
    endless_loops: u32,
    primary_since: Option<Moment>,
    /// The host has no memory for the process. It is then suspected, but not killed: another would get none either.
    pub awaits_memory: bool,
}

impl Watchdog {
    /// The process has spoken. Pings keep to multiples of their period, so that more talk can't put one off.
    pub fn note_answer(&mut self, now: Moment, incarnation: Incarnation, is_urgent: bool) {
        let period = if is_urgent { PING.0 } else { PING.1 }.as_nanos() as u64;
        let due = Moment((now.0 / period + 1) * period);
        (self.phase, self.due, self.expected) = (Phase::Answered(incarnation), due, due);
    }

    pub fn note_role(&mut self, now: Moment, is_primary: bool) {
        self.primary_since = is_primary.then(|| self.primary_since.unwrap_or(now));
    }

    pub fn note_ending(&mut self) {
        self.phase = Phase::Ending;
    }

    pub fn note_ended(&mut self, incarnation: Incarnation) {
        (self.phase, self.last_incarnation, self.primary_since) = (Phase::Absent, Some(incarnation), None);
    }

    pub fn owes_answer(&self) -> bool {
        matches!(self.phase, Phase::Asked(..))
    }

    /// When to call [`advance`](Self::advance).
    pub fn deadline(&self) -> Option<Moment> {
        matches!(self.phase, Phase::Answered(_) | Phase::Asked(..)).then_some(self.due)
    }

    /// `sample` is needed only while an answer is owed.
    pub fn advance(&mut self, now: Moment, sample: Option<Sample>) -> Option<Duty> {
        self.deadline().filter(|due| now >= *due)?;
        self.due = now + LOOK;
        let (late, sample) = match &mut self.phase {
            Phase::Asked(_, late) => (late, sample?),
            Phase::Answered(incarnation) => {
                let is_settled = self.primary_since.is_some_and(|since| now >= since + ENDLESS);
                self.phase = Phase::Asked(*incarnation, Lateness { is_settled, ..Lateness::default() });
                return Some(Duty::Ping);
            }
            Phase::Absent | Phase::Ending => return None,
        };
        let ran =
            sample.has_run.saturating_sub(late.has_run.replace(sample.has_run).unwrap_or(sample.has_run));
        let is_runnable = sample.state == ThreadState::Runnable;
        (late.total, late.is_stopped) = (late.total + LOOK, sample.state == ThreadState::Stopped);
        if !ran.is_zero() {
            (late.asleep, late.starved) = Default::default();
            late.working += if is_runnable { ran.min(LOOK) } else { LOOK };
        } else if is_runnable {
            late.starved += LOOK;
        } else {
            late.asleep += LOOK;
        }
        if self.awaits_memory {
            (late.asleep, late.working) = (late.asleep.min(BLOCKED), late.working.min(LONG_WORK));
        }
        let is_endless = late.working >= ENDLESS.saturating_mul(2u32.saturating_pow(self.endless_loops));
        self.endless_loops += u32::from(is_endless);
        (is_endless || late.asleep >= KILLED).then_some(Duty::Kill(late.total))
    }

    pub fn shortage(&self) -> Shortage {
        match self.phase {
            Phase::Asked(_, late) if late.starved >= STARVED => Shortage::Total,
            _ => Shortage::None,
        }
    }

    /// `None` while the first process is starting. It takes evidence to be suspected, and none to be busy, so
    /// this is right even if whoever calls `advance` is short of a core too.
    pub fn verdict(&self, now: Moment) -> Option<Verdict> {
        Some(match self.phase {
            Phase::Absent => Verdict::Gone(self.last_incarnation?),
            Phase::Ending => Verdict::Stuck,
            Phase::Asked(_, late) if late.is_stopped || late.asleep >= BLOCKED => Verdict::Stuck,
            Phase::Asked(_, late) if late.is_settled && late.working >= LONG_WORK => Verdict::Stuck,
            Phase::Answered(incarnation) | Phase::Asked(incarnation, _)
                if now >= self.expected + 2 * LOOK =>
            {
                Verdict::Busy(incarnation)
            }
            Phase::Answered(incarnation) | Phase::Asked(incarnation, _) => Verdict::Alive(incarnation),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INCARNATION: Incarnation = Incarnation(1);

    #[test]
    fn a_process_that_awaits_memory_is_suspected_and_never_killed() {
        let mut watchdog = Watchdog { awaits_memory: true, ..Watchdog::default() };
        watchdog.note_answer(Moment(0), INCARNATION, true);
        let (end, sample) = (Moment(0) + 2 * KILLED, Sample { state: ThreadState::Asleep, has_run: LOOK });
        while let Some(now) = watchdog.deadline().filter(|now| *now < end) {
            assert!(!matches!(watchdog.advance(now, Some(sample)), Some(Duty::Kill(_))));
        }
        assert_eq!(watchdog.verdict(end), Some(Verdict::Stuck));
    }

    /// A process that never answers its ping, and runs this much between looks. Returns the milliseconds until
    /// it is busy, suspected and killed, within ten minutes.
    fn fate(watchdog: &mut Watchdog, state: ThreadState, runs: Duration) -> [Option<u128>; 3] {
        watchdog.note_answer(Moment(0), INCARNATION, true);
        let (pinged, mut fate) = (watchdog.deadline().unwrap(), [None; 3]);
        assert_eq!(watchdog.advance(pinged, None), Some(Duty::Ping));
        for look in 1..6000 {
            let now = pinged + LOOK * look;
            let duty = watchdog.advance(now, Some(Sample { state, has_run: runs * look }));
            let verdict = watchdog.verdict(now);
            let events = [
                verdict == Some(Verdict::Busy(INCARNATION)),
                verdict == Some(Verdict::Stuck),
                duty.is_some(),
            ];
            for (first, is_now) in fate.iter_mut().zip(events) {
                *first = first.or(is_now.then_some((now - pinged).as_millis()));
            }
            if duty.is_some() {
                break;
            }
        }
        fate
    }

    #[test]
    fn a_process_that_is_stopped_or_blocked_is_suspected_and_much_later_killed() {
        let fate = |state| fate(&mut Watchdog::default(), state, Duration::ZERO);
        assert_eq!(fate(ThreadState::Stopped), [None, Some(100), Some(30_000)]);
        assert_eq!(fate(ThreadState::Asleep), [Some(200), Some(1500), Some(30_000)]);
    }

    #[test]
    fn a_process_that_is_short_of_a_core_is_only_busy() {
        for runs in [LOOK / 100, Duration::ZERO] {
            assert_eq!(fate(&mut Watchdog::default(), ThreadState::Runnable, runs), [Some(200), None, None]);
        }
    }

    #[test]
    fn work_that_seems_endless_gets_twice_as_long_in_each_new_process() {
        let mut watchdog = Watchdog::default();
        let fates = [(); 3].map(|()| fate(&mut watchdog, ThreadState::Runnable, LOOK));
        assert_eq!(fates, [60_100, 120_100, 240_100].map(|killed| [Some(200), None, Some(killed)]));
    }

    #[test]
    fn a_watchdog_that_was_held_up_suspects_nobody() {
        let (mut watchdog, later) = (Watchdog::default(), Moment(0) + KILLED * 2);
        watchdog.note_answer(Moment(0), INCARNATION, true);
        watchdog.advance(Moment(0) + PING.0, None);
        let sample = Sample { state: ThreadState::Asleep, has_run: Duration::ZERO };
        assert_eq!(watchdog.advance(later, Some(sample)), None);
        assert_eq!(watchdog.verdict(later), Some(Verdict::Busy(INCARNATION)));
    }
}
