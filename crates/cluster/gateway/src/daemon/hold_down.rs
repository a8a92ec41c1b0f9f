//! A gateway that has just started, stood still, starved or lacked a service is not healthy again at once.
//!
//! It holds what clients sent meanwhile, and they have backed off. If it drew their next tries too and then failed
//! again, as flapping machines do, each would wait twice as long.

use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};
use std::{io, thread};

const TICK: Duration = Duration::from_millis(50);
/// About when a router gives it up.
const STANDSTILL: Duration = Duration::from_millis(250);
/// A Linux client has sent again twice in this time.
const HELD_DOWN_FOR: Duration = Duration::from_millis(600);
/// Each relapse doubles the time, up to this. A router that keeps no last route has none for so long.
const LONGEST: Duration = Duration::from_millis(2400);
const RELAPSE_WITHIN: Duration = Duration::from_secs(10);

struct Times {
    last_look: Instant,
    until: Instant,
    length: Duration,
}

impl Times {
    /// It can't know how often it has crashed, so it starts as after one relapse. Then its time out of the route
    /// spans one of a client's tries, however those fall.
    fn after_start(now: Instant) -> Self {
        Self { last_look: now, until: now + 2 * HELD_DOWN_FOR, length: HELD_DOWN_FOR }
    }

    fn hold(&mut self, now: Instant, trouble_began: Instant) {
        if trouble_began >= self.until + RELAPSE_WITHIN {
            self.length = HELD_DOWN_FOR;
        } else if now >= self.until {
            self.length = LONGEST.min(2 * self.length);
        }
        // It was out of the route while it stood still, and the others may need it back.
        self.until = self.until.max(now + HELD_DOWN_FOR).max(trouble_began + self.length);
    }

    fn is_over(&mut self, now: Instant) -> bool {
        let last_look = std::mem::replace(&mut self.last_look, now);
        if now >= last_look + STANDSTILL {
            self.hold(now, last_look);
        }
        now >= self.until
    }
}

pub(super) struct HoldDown(Mutex<Times>);

impl HoldDown {
    pub fn start() -> io::Result<Arc<Self>> {
        let hold_down = Arc::new(Self(Mutex::new(Times::after_start(Instant::now()))));
        let watched = Arc::downgrade(&hold_down);
        thread::Builder::new().name("hold-down".into()).spawn(move || {
            while watched.upgrade().map(|it| it.is_over()).is_some() {
                thread::sleep(TICK);
            }
        })?;
        Ok(hold_down)
    }

    pub fn note_unfit(&self) {
        let now = Instant::now();
        self.0.lock().unwrap_or_else(PoisonError::into_inner).hold(now, now);
    }

    /// Long enough for a client's next SYN to go elsewhere, and no longer: it may be the last gateway for all others.
    pub fn step_aside(&self) {
        let mut times = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        times.until = times.until.max(Instant::now() + 2 * HELD_DOWN_FOR);
    }

    pub fn is_over(&self) -> bool {
        let mut times = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        times.is_over(Instant::now())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_standstill_holds_a_gateway_down_and_not_for_long() {
        let until = Instant::now();
        let zero = until + RELAPSE_WITHIN;
        let mut times = Times { last_look: zero, until, length: LONGEST };
        let looks = [50, 250, 650, 850, 1050, 1250].map(|ms| times.is_over(zero + Duration::from_millis(ms)));
        assert_eq!(looks, [true, true, false, false, false, true]);
    }

    #[test]
    fn a_long_standstill_counts_towards_the_time_of_a_relapse() {
        let start = Instant::now();
        let (mut times, back) = (Times::after_start(start), start + Duration::from_secs(5));
        let looks = [0, 200, 400, 600].map(|ms| times.is_over(back + Duration::from_millis(ms)));
        assert_eq!(looks, [false, false, false, true]);
    }

    #[test]
    fn a_start_holds_a_gateway_down_and_each_relapse_does_for_longer() {
        let mut now = Instant::now();
        let mut times = Times::after_start(now);
        let lengths = [(); 4].map(|()| {
            let began = now;
            while !times.is_over(now) {
                now += TICK;
            }
            times.hold(now, now);
            (now - began).as_millis()
        });
        assert_eq!(lengths, [1200, 1200, 2400, 2400]);
    }
}
