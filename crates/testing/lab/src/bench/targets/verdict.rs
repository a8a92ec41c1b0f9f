//! A figure from several runs, and how it stands against its target.

use std::fmt;

use crate::bench::subject::{Outcome, Run};
use crate::bench::{greatest, median};

/// One value from each run.
pub struct Figure(pub Vec<f64>);

#[derive(Clone, Copy)]
pub enum Bound {
    AtMost(f64),
    AtLeast(f64),
}

impl Figure {
    pub fn of(outcome: &Outcome, value: impl Fn(&Run) -> f64) -> Self {
        Self(outcome.runs.iter().map(value).collect())
    }

    pub fn median(&self) -> f64 {
        median(self.0.iter().copied())
    }

    /// As a multiple of the yardstick's median.
    pub fn against(&self, yardstick: &Self) -> Self {
        Self(self.0.iter().map(|value| value / yardstick.median()).collect())
    }

    pub fn judge(&self, name: &str, bound: Bound) {
        println!("  {name}: {}", self.verdict(bound));
    }

    fn verdict(&self, bound: Bound) -> String {
        let values = self.0.iter().copied();
        let worst = match bound {
            Bound::AtMost(_) => greatest(values),
            Bound::AtLeast(_) => values.fold(f64::INFINITY, f64::min),
        };
        let verdict = match (bound.admits(self.median()), bound.admits(worst)) {
            (true, true) => "met",
            (true, false) => "MISSED by the worst run",
            (false, _) => "MISSED",
        };
        format!("{:.2}, worst run {worst:.2}; {bound}: {verdict}", self.median())
    }
}

impl Bound {
    fn admits(self, value: f64) -> bool {
        match self {
            Self::AtMost(most) => value <= most,
            Self::AtLeast(least) => value >= least,
        }
    }
}

impl fmt::Display for Bound {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::AtMost(most) => write!(out, "at most {most}"),
            Self::AtLeast(least) => write!(out, "at least {least}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_target_is_met_only_if_every_run_meets_it() {
        let verdict = |bound| Figure(vec![3.0, 1.0, 2.0]).verdict(bound);
        assert_eq!(verdict(Bound::AtMost(3.0)), "2.00, worst run 3.00; at most 3: met");
        assert_eq!(verdict(Bound::AtLeast(2.0)), "2.00, worst run 1.00; at least 2: MISSED by the worst run");
        assert_eq!(verdict(Bound::AtMost(1.5)), "2.00, worst run 3.00; at most 1.5: MISSED");
    }
}
