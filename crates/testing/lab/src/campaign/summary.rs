//! What a campaign prints: a few lines for each round as it ends, and the totals.

use std::collections::BTreeMap;
use std::fmt;

use anyhow::Result;

use super::Verdict;
use super::check::{Counts, Stall};
use super::record::{Micros, SECOND, seconds};

const STALL_BOUNDS: [Micros; 6] = [SECOND / 4, SECOND / 2, SECOND, 2 * SECOND, 3 * SECOND, Micros::MAX];

#[derive(Default)]
pub struct Summary {
    rounds: usize,
    failed: Vec<String>,
    faults: BTreeMap<&'static str, usize>,
    counts: Counts,
    stalls: Vec<Stall>,
    broken: BTreeMap<String, usize>,
    host_load: f64,
}

impl Summary {
    pub fn has_passed(&self) -> bool {
        self.failed.is_empty()
    }

    /// Also prints how the round went.
    pub fn add(&mut self, round: &str, verdict: Result<Verdict>) {
        self.rounds += 1;
        let verdict = match verdict {
            Ok(verdict) => verdict,
            Err(error) => {
                println!("{round}: could not be played: {error:#}");
                return self.failed.push(round.to_owned());
            }
        };
        println!(
            "{round}: {} faults, {} failovers, longest stall while servable {:.2} s, host load {:.1} a core",
            verdict.run.strikes.len(),
            verdict.counts.failovers,
            seconds(verdict.stalls.iter().map(Stall::while_servable).max().unwrap_or(0)),
            verdict.run.host.load,
        );
        for finding in &verdict.findings {
            println!("  {}", verdict.describe(finding));
            *self.broken.entry(finding.promise.to_string()).or_default() += 1;
        }
        verdict.remarks.iter().for_each(|remark| println!("  (only a remark) {}", verdict.describe(remark)));
        if !verdict.findings.is_empty() {
            self.failed.push(round.to_owned());
        }
        verdict
            .run
            .strikes
            .iter()
            .for_each(|strike| *self.faults.entry(strike.fault.kind()).or_default() += 1);
        self.counts.add(&verdict.counts);
        self.stalls.extend(verdict.stalls);
        self.host_load = self.host_load.max(verdict.run.host.load);
    }

    fn write_stalls(
        &self,
        out: &mut fmt::Formatter,
        title: &str,
        length: fn(&Stall) -> Micros,
    ) -> fmt::Result {
        write!(out, "\n{title:<18}")?;
        for (from, to) in [SECOND / 10].into_iter().chain(STALL_BOUNDS).zip(STALL_BOUNDS) {
            write!(
                out,
                "{:>9}",
                self.stalls.iter().filter(|stall| (from + 1..=to).contains(&length(stall))).count()
            )?;
        }
        write!(out, "{:>8.2} s", seconds(self.stalls.iter().map(length).max().unwrap_or(0)))
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Counts {
            answers, given_up, packets, missed_packets, fenced_packets, failovers, handovers, ..
        } = self.counts;
        let Counts { needless_failovers, protected, holding, .. } = self.counts;
        let faults: usize = self.faults.values().sum();
        writeln!(out, "faults            {faults} in {} rounds: {}", self.rounds, tally(&self.faults))?;
        writeln!(
            out,
            "checked           {answers} answers, {packets} packets ({missed_packets} not captured)"
        )?;
        if given_up > 0 {
            writeln!(out, "given up          {given_up} requests")?;
        }
        writeln!(
            out,
            "new primaries     {failovers} failovers ({needless_failovers} without a cause), {handovers} handovers"
        )?;
        writeln!(out, "old primaries     {fenced_packets} packets released that never got out")?;
        writeln!(out, "at the end        {protected} services protected, {holding} holding")?;
        writeln!(out, "host load         at most {:.1} a core", self.host_load)?;
        write!(out, "stalls, seconds    0.1-0.25     -0.5       -1       -2       -3     more   longest")?;
        self.write_stalls(out, "  in all", |stall| stall.micros.end - stall.micros.start)?;
        self.write_stalls(out, "  while servable", Stall::while_servable)?;
        if self.has_passed() {
            return write!(out, "\nEvery promise was kept.");
        }
        write!(
            out,
            "\nbroken promises   {}\nfailed            {}",
            tally(&self.broken),
            self.failed.join(" ")
        )
    }
}

fn tally(counts: &BTreeMap<impl fmt::Display, usize>) -> String {
    counts.iter().map(|(name, count)| format!("{count} {name}")).collect::<Vec<_>>().join(", ")
}
