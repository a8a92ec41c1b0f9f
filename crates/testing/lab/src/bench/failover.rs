//! `understudy bench failover`

use std::fmt;

use anyhow::{Result, ensure};
use serde::Serialize;

use super::service::{Cluster, Options, checked, primary_of};
use super::{greatest, mebibytes, median};
use crate::dev::{Action, Machine};
use crate::load::{Plan, Target};

/// How many seconds' worth of answers come before each fault, and after it.
const SECONDS_AROUND_A_FAULT: u64 = 2;

/// The longest stall of any connection, new ones included, when the primary's machine fails or is drained
#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    options: Options,
    /// Resident, incompressible data, loaded beforehand
    #[arg(long, value_name = "SIZE,...", default_value = "200M,2G", value_delimiter = ',')]
    #[arg(value_parser = dispatch::parse_size)]
    heap: Vec<u64>,
    #[arg(long, default_value = "kill,pause,isolate,drain,kill-beside-slow-backup", value_delimiter = ',')]
    fault: Vec<Fault>,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
enum Fault {
    Kill,
    Pause,
    Isolate,
    Drain,
    /// The next primary needs that backup for its majority
    KillBesideSlowBackup,
}

#[derive(Serialize)]
struct Case {
    heap_bytes: u64,
    fault: Fault,
    /// The longest stall in each run.
    stalls_ms: Vec<f64>,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let options = &arguments.options;
    let mut cases = Vec::new();
    for &heap in &arguments.heap {
        // A drain needs a fourth node to move to.
        let cluster = Cluster::start(4)?;
        let target = cluster.protect(options, heap)?;
        cluster.preload(target, heap)?;
        for &fault in &arguments.fault {
            let stalls = (0..options.runs).map(|_| measure(&cluster, target, options.rate, fault));
            let case = Case { heap_bytes: heap, fault, stalls_ms: stalls.collect::<Result<_>>()? };
            if !options.json {
                println!("{}, {case}", options.program);
            }
            cases.push(case);
        }
    }
    let (program, longest) = (options.program, greatest(cases.iter().map(Case::longest)));
    if options.json {
        println!(
            "{}",
            serde_json::json!({ "program": program, "longest_stall_ms": longest, "cases": cases })
        );
    } else {
        println!("{program}: no reset and no wrong answer; longest stall {longest:.1} ms");
    }
    Ok(())
}

fn measure(cluster: &Cluster, target: Target, rate: u32, fault: Fault) -> Result<f64> {
    let status = cluster.await_protection()?;
    let victim = primary_of(&status)?;
    let load = cluster.load(&[target], &Plan { rate, opening: 4, ..Plan::default() })?;
    let wait = || load.wait_for_answers(SECONDS_AROUND_A_FAULT * u64::from(rate));
    let strike = |action| cluster.fault(action, &[victim.into()]);
    let order = |command| cluster.order(&[command, victim.to_string().as_str()]).map(drop);

    let slow = matches!(fault, Fault::KillBesideSlowBackup)
        .then(|| cluster.slow_down(Machine::of(status.backups[0])?));
    let slow = slow.transpose()?;
    wait()?;
    match fault {
        Fault::Kill | Fault::KillBesideSlowBackup => strike(Action::Kill)?,
        Fault::Pause => strike(Action::Pause)?,
        Fault::Isolate => strike(Action::Isolate)?,
        Fault::Drain => order("drain")?,
    }
    let flowed = wait();
    drop(slow);
    let report = checked(load)?;
    flowed?;
    ensure!(primary_of(&cluster.status()?)? != victim, "{victim} is still the primary");
    match fault {
        Fault::Kill | Fault::KillBesideSlowBackup => strike(Action::Restart)?,
        Fault::Pause => strike(Action::Resume)?,
        Fault::Isolate => strike(Action::Heal)?,
        Fault::Drain => order("undrain")?,
    }
    Ok(report.total.longest_stall_ms)
}

impl Case {
    fn longest(&self) -> f64 {
        greatest(self.stalls_ms.iter().copied())
    }
}

impl fmt::Display for Case {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{} MiB, ", mebibytes(self.heap_bytes))?;
        self.fault.serialize(&mut *out)?;
        write!(out, ": longest stall {:.1} ms", self.longest())?;
        if self.stalls_ms.len() > 1 {
            let median = median(self.stalls_ms.iter().copied());
            write!(out, " (median of {} runs: {median:.1} ms)", self.stalls_ms.len())?;
        }
        Ok(())
    }
}
