//! A gateway that has just stood still is not healthy again at once.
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

struct Times {
    last_look: Instant,
    until: Instant,
}

impl Times {
    fn is_over(&mut self, now: Instant) -> bool {
        if now >= std::mem::replace(&mut self.last_look, now) + STANDSTILL {
            self.until = now + HELD_DOWN_FOR;
        }
        now >= self.until
    }
}

pub(super) struct HoldDown(Mutex<Times>);

impl HoldDown {
    pub fn start() -> io::Result<Arc<Self>> {
        let now = Instant::now();
        let hold_down = Arc::new(Self(Mutex::new(Times { last_look: now, until: now })));
        let watched = Arc::downgrade(&hold_down);
        thread::Builder::new().name("hold-down".into()).spawn(move || {
            while watched.upgrade().map(|it| it.is_over()).is_some() {
                thread::sleep(TICK);
            }
        })?;
        Ok(hold_down)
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
        let zero = Instant::now();
        let mut times = Times { last_look: zero, until: zero };
        let looks = [50, 250, 650, 850, 1050, 1250].map(|ms| times.is_over(zero + Duration::from_millis(ms)));
        assert_eq!(looks, [true, true, false, false, false, true]);
    }
}
