//! The most that the services can do, and a search for the highest rate that they carry.

use std::fmt;
use std::time::Duration;

use anyhow::Result;
use serde::Serialize;

use super::{Machine, Test};
use crate::load::Plan;

/// Requests in flight on each connection. Enough to keep a service busy while its output is held.
const DEPTH: usize = 16;
/// Three bursts.
const TRIAL: Duration = Duration::from_secs(6);
/// Of the answer, and the step by which it is lowered if a whole run doesn't bear it out.
const PRECISION: f64 = 1.1;
const LOWEST_RATE: f64 = 100.0;

#[derive(Serialize)]
struct Highest {
    test: Test,
    /// For each service.
    closed_loop: f64,
    /// Zero if none was carried.
    carried_rate: u32,
    most_p99_ms: f64,
    /// Each rate that was tried, with its worst p99.
    trials: Vec<(u32, f64)>,
}

impl Machine<'_> {
    /// Answers a second from all services together, when they always have work.
    pub(super) fn most(&self) -> Result<f64> {
        let plan = Plan { closed_loop: Some(DEPTH), ..self.plan(1) };
        Ok(self.measure(&plan, self.arguments.duration.min(TRIAL))?.answers_per_second)
    }

    pub(super) fn highest(&self) -> Result<()> {
        let (duration, most_p99_ms) = (self.arguments.duration, self.arguments.most_p99.as_secs_f64() * 1e3);
        let (closed_loop, mut trials) = (self.most()? / self.targets.len() as f64, Vec::new());
        let mut carries = |rate: f64, duration| {
            let p99_ms = self.measure(&self.plan(rate as u32), duration)?.worst.p99_ms;
            trials.push((rate as u32, p99_ms));
            anyhow::Ok(p99_ms <= most_p99_ms)
        };
        let (mut low, mut high) = (closed_loop / 2.0, closed_loop);
        while low >= LOWEST_RATE && !carries(low, duration.min(TRIAL))? {
            (low, high) = (low / 2.0, low);
        }
        while low >= LOWEST_RATE && high / low > PRECISION {
            let middle = (low * high).sqrt();
            *(if carries(middle, duration.min(TRIAL))? { &mut low } else { &mut high }) = middle;
        }
        while low >= LOWEST_RATE && duration > TRIAL && !carries(low, duration)? {
            low /= PRECISION;
        }
        let carried_rate = if low >= LOWEST_RATE { low as u32 } else { 0 };
        self.arguments.rig.print(&Highest {
            test: Test::Highest,
            closed_loop,
            carried_rate,
            most_p99_ms,
            trials,
        })
    }
}

impl fmt::Display for Highest {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Self { closed_loop, carried_rate, most_p99_ms, .. } = self;
        write!(out, "highest: {carried_rate}/s each with p99 within {most_p99_ms} ms, ")?;
        write!(out, "and {closed_loop:.0}/s each in a closed loop")?;
        self.trials.iter().try_for_each(|(rate, p99)| write!(out, "\n  {rate}/s: worst p99 {p99:.2} ms"))
    }
}
