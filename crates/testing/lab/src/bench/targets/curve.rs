//! Latency against load, for each contender.

use anyhow::Result;

use super::{Field, Part};
use crate::bench::curve::{LATENCIES_MS, Line, draw};
use crate::bench::mebibytes;

impl Field<'_> {
    pub(super) fn curve(&self) -> Result<()> {
        let mut lines = Vec::new();
        for contender in Part::Curve.contenders() {
            let (subject, mut trial) = (&self.subjects[contender], self.reference());
            let mut line = Line { name: subject.label(), points: Vec::new() };
            for &rate in &self.arguments.rates {
                trial.plan.rate = rate;
                let latency = subject.measure(&trial)?.latency;
                println!("{}, {rate}/s: {latency}", line.name);
                line.points.push((rate.into(), latency));
                if latency.p99_ms > LATENCIES_MS.end {
                    break;
                }
            }
            lines.push(line);
        }
        let title = format!("{} with {} MiB", self.arguments.options.program, mebibytes(self.arguments.heap));
        self.arguments.plot.iter().try_for_each(|file| draw(file, &title, &lines))
    }
}
