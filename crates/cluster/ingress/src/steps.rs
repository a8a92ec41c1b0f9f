//! Giving the program input in steps, so that it is through with an abandoned request before it sees a newer one.
//!
//! A server takes what comes together in an order of its own. So what came clearly later than a request whose client has
//! since hung up waits until the program sleeps. A replay is divided beforehand, and other input as it goes in, by the
//! program's [unfinished](crate::unfinished) requests.
//!
//! A program may never sleep, so steps have a limit. That is in the program's own time: it stands still while we pause
//! the program, start its host processes, or have no core for it.

use std::time::Duration;

use sabotage::Bug;

use crate::time::{Nanos, nanos};

/// Requests that are 0.1 s apart seem at least so far apart, however roughly their gateways have dated them.
pub(crate) const APART: Nanos = nanos(Duration::from_millis(30));
/// For all steps between two cuts. A failover must still fit in the promised stall.
pub(crate) const LONGEST: Nanos = nanos(Duration::from_millis(500));
/// Over any longer time, steps get one part in so many. Or those that they have made clients give up would draw more.
const REST: Nanos = 8;
/// A program that runs for this long in steps with nothing to read, and doesn't sleep, may never do so.
const AFTER_READING: Nanos = nanos(Duration::from_millis(10));
/// Its steps last at most so many times their limit, however little it gets to run.
const MOST_STRETCH: Nanos = 4;
/// The program is looked at after a 16th of the step so far, within these bounds.
const LOOKS: (Nanos, Nanos) = (nanos(Duration::from_micros(250)), nanos(Duration::from_millis(5)));

/// What the program is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Activity {
    Asleep,
    /// It is awake, and not for a client.
    Computing,
    Serving,
}

/// How the program stands at a turn.
#[derive(Clone, Copy, Debug)]
pub struct Progress {
    pub activity: Activity,
    pub is_paused: bool,
    /// The bytes in its sockets.
    pub unread: u64,
    /// For how long it has had a core since the last turn. Only [a step](crate::Ingress::awaits_program) needs that.
    pub ran: Duration,
}

/// One that has gone in, and that the program is at work on.
struct Step {
    began: Nanos,
    looked: Nanos,
    /// For how much longer the program may only compute.
    share: Nanos,
    /// How much of the time for all steps it has used.
    used: Nanos,
}

#[derive(Default)]
pub(crate) struct Steps {
    /// How many of the queue's entries end a step.
    left: u32,
    current: Option<Step>,
    /// For all steps. More input gets no more time before a cut, or it could keep all epochs off.
    time_left: Option<Nanos>,
    /// When steps will have all of their time again.
    rested: Nanos,
    /// Counts up to [`AFTER_READING`].
    after_reading: Nanos,
}

impl Steps {
    pub fn are_under_way(&self) -> bool {
        self.left > 0 || self.bar_input()
    }

    pub fn bar_input(&self) -> bool {
        self.current.is_some()
    }

    /// When the one that the program is at work on began, and when it was last looked at.
    pub fn current(&self) -> Option<(Nanos, Nanos)> {
        self.current.as_ref().map(|it| (it.began, it.looked))
    }

    pub fn deadline(&self, now: Nanos) -> Option<Nanos> {
        let (step, time_left) = self.current.as_ref().zip(self.time_left)?;
        Some(now + ((now - step.began) / 16).min(time_left).clamp(LOOKS.0, LOOKS.1))
    }

    /// The queue is about to be divided anew.
    pub fn restart(&mut self) {
        // The program may still be at work on a step that has gone in.
        (self.left, self.time_left) = (0, self.time_left.filter(|_| self.bar_input()));
    }

    pub fn note_cut(&mut self) {
        self.time_left = self.time_left.filter(|_| self.are_under_way());
    }

    fn time_left(&mut self, now: Nanos) -> Nanos {
        let used = if sabotage::is(Bug::StepsBreedSteps) { 0 } else { (self.rested - now).max(0) / REST };
        *self.time_left.get_or_insert(LONGEST - used)
    }

    /// Ends a step with an entry of the queue, unless the time for steps is used up.
    pub fn plan(&mut self, now: Nanos, ends_step: &mut bool) {
        if self.time_left(now) > 0 {
            self.left += u32::from(!std::mem::replace(ends_step, true));
        }
    }

    /// Such an entry has gone in.
    pub fn begin_planned(&mut self, now: Nanos) {
        self.begin(now, self.left);
        self.left -= 1;
    }

    /// Ends a step with what has gone in, unless the time for steps is used up. Others may follow.
    /// A program that `is_restless` was computing before, so no sleep is to be expected of it.
    pub fn begin_unplanned(&mut self, now: Nanos, is_restless: bool) {
        self.begin(now, self.left + 2);
        if let Some(step) =
            self.current.as_mut().filter(|_| is_restless && !sabotage::is(Bug::StepsBreedSteps))
        {
            (step.share, self.after_reading) = (step.share.min(AFTER_READING), AFTER_READING);
        }
    }

    fn begin(&mut self, now: Nanos, shares: u32) {
        let time_left = self.time_left(now);
        let step = Step { began: now, looked: now, share: time_left / Nanos::from(shares), used: 0 };
        self.current = (time_left > 0).then_some(step);
    }

    /// Says whether that ends a step.
    pub fn note_progress(&mut self, now: Nanos, activity: Activity, is_reading: bool, ran: Duration) -> bool {
        if activity == Activity::Asleep {
            self.after_reading = 0;
        }
        let (Some(step), Some(time_left)) = (&mut self.current, &mut self.time_left) else { return false };
        let looked = std::mem::replace(&mut step.looked, now);
        let passed = (now - looked).max(0);
        let ran = nanos(ran).min(passed);
        let may_never_sleep = !is_reading && self.after_reading >= AFTER_READING;
        let (used, mut tiring) =
            if may_never_sleep { (ran.max(passed / MOST_STRETCH), passed) } else { (ran, ran) };
        self.after_reading += if is_reading || activity == Activity::Asleep { 0 } else { ran };
        (step.share, step.used, *time_left) = (step.share - used, step.used + used, *time_left - used);
        let is_over = match activity {
            Activity::Asleep => true,
            Activity::Computing if !is_reading => step.share <= 0,
            _ => *time_left <= 0,
        };
        // If each step took a whole pause, input would come faster than it went in. A program that sleeps catches up.
        if is_over && activity != Activity::Asleep {
            let uncounted = ((now - step.began).min(LONGEST) / MOST_STRETCH - step.used).max(0);
            (*time_left, tiring) = (*time_left - uncounted, tiring + uncounted * MOST_STRETCH);
        }
        self.rested = (self.rested.max(looked) + tiring * REST).min(now + LONGEST * REST);
        self.current.take_if(|_| is_over).is_some()
    }

    /// Lets all the rest go in at once.
    pub fn cut_short(&mut self) {
        (self.current, self.time_left) = (None, Some(0));
    }
}
