//! How often one replica may have something done that all services share the cost of.

use std::time::{Duration, Instant};

pub struct Allowance {
    interval: Duration,
    burst: u32,
    /// When it will be whole again.
    whole: Option<Instant>,
}

impl Allowance {
    /// `burst` times at once, and then once in each `interval`.
    pub const fn new(burst: u32, interval: Duration) -> Self {
        Self { interval, burst, whole: None }
    }

    /// If none is left, says how long to wait.
    pub fn take(&mut self, now: Instant) -> Result<(), Duration> {
        let whole = self.whole.map_or(now, |whole| whole.max(now)) + self.interval;
        match (whole - now).checked_sub(self.interval * self.burst).filter(|wait| !wait.is_zero()) {
            Some(wait) => return Err(wait),
            None => self.whole = Some(whole),
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_is_followed_by_a_steady_rate() {
        let (start, second) = (Instant::now(), Duration::from_secs(1));
        let mut allowance = Allowance::new(2, second);
        assert_eq!([0; 3].map(|_| allowance.take(start)), [Ok(()), Ok(()), Err(second)]);
        assert_eq!([0; 2].map(|_| allowance.take(start + second)), [Ok(()), Err(second)]);
        assert_eq!([0; 3].map(|_| allowance.take(start + 60 * second).is_ok()), [true, true, false]);
    }
}
