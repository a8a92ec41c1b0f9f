//! Runs a range of seeds, and prints the failures and the stalls.

use std::collections::BTreeMap;
use std::process::ExitCode;

use clap::Parser;
use simulator::{Mix, Options, Replicas, Summary};

const FAILURES_SHOWN: usize = 30;

/// Runs the real replica and gateway logic under a fake network, disk and clock.
#[derive(Parser)]
struct Arguments {
    /// How many seeds to run.
    #[arg(long, default_value_t = 1000)]
    seeds: u64,
    /// The first of them.
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// Replay one seed, and print what happens.
    #[arg(long, conflicts_with_all = ["seeds", "from"])]
    replay: Option<u64>,
    /// Damage messages, and look only for panics.
    // Finds panics that a peer could cause; the gain was not measured. Off because no promise can then be
    // checked. Turn it on after a change to how messages are handled. See journal/decisions/defaults.md.
    #[arg(long)]
    garble: bool,
    /// Add backlogs of files, and losses of base files, to the storms.
    // It found stalls in about one seed in 1,500. Off so that a seed goes on replaying the run that it has
    // named. `make simulate` turns it on; do so after a change to files or logs. See
    // journal/bugs/leader-with-a-lagging-image.md.
    #[arg(long)]
    files: bool,
    /// Add machines that lose most of their CPU to the storms.
    // Tries handovers from slow machines beside all other faults; it has found no bug. Off so that a seed goes on
    // replaying the run that it has named. Turn it on after a change to handovers. See
    // journal/decisions/moving-by-waits.md.
    #[arg(long)]
    slow_cores: bool,
    /// Have processes vote and acknowledge while they load their images.
    // It tries what replicas with large checkpoints do. Off so that a seed goes on replaying the run that it has
    // named. `make simulate` turns it on; do so after a change to starts or rallies. See
    // journal/decisions/voting-from-the-log.md.
    #[arg(long)]
    loads: bool,
    /// Which disks the storms may ruin.
    // The other mixes try bad disks at delicate moments; the gain was not measured. They are off because they
    // draw fewer kinds of fault. `make simulate` runs each; do so after a change to replication. See
    // journal/bugs/gaps-in-the-simulator.md.
    #[arg(long, value_enum, default_value_t)]
    mix: Mix,
    /// How many replicas the service has.
    #[arg(long, value_enum, default_value_t)]
    replicas: Replicas,
}

fn main() -> ExitCode {
    let Arguments { seeds, from, replay, garble, files, slow_cores, loads, mix, replicas } =
        Arguments::parse();
    let seeds = replay.map_or(from..from + seeds, |seed| seed..seed + 1);
    let (mut passed, mut failed) = (Vec::new(), 0);
    let options = Options {
        trace: replay.is_some(),
        garble,
        troubles_files: files,
        slows_cores: slow_cores,
        loads_late: loads,
        mix,
        replicas,
        ..Options::default()
    };
    for (seed, outcome) in simulator::run_all(seeds, options) {
        match outcome {
            Ok(summary) => passed.push(summary),
            Err(failure) => {
                failed += 1;
                if failed <= FAILURES_SHOWN {
                    println!("seed {seed}: {}", failure.0);
                }
            }
        }
    }
    let stalls = passed.iter().flat_map(|run| &run.stalls);
    print_spread("simulated stall, ms", stalls.map(|(fault, stall)| (*fault, stall.as_millis() as u32)));
    print_spread("syncs in a row", passed.iter().flat_map(|run| run.syncs_in_a_row.clone()));
    let total = |count: fn(&Summary) -> u64| passed.iter().map(count).sum::<u64>();
    println!(
        "{} seeds passed, with {} answers, {} promotions, {} copies, {} rallies of a majority and {} recoveries, \
         and {} last requests, {} of them from frozen gateways; \
         {} of them ended in a loss that nothing could notice, and {} with no copy left; {failed} failed",
        passed.len(),
        total(|run| run.answers),
        total(|run| run.promotions),
        total(|run| run.copies),
        total(|run| run.partial_rallies),
        total(|run| run.recoveries),
        total(|run| run.last_requests),
        total(|run| run.frozen_last_requests),
        total(|run| run.ended_in_undetectable_loss.into()),
        total(|run| run.ended_with_no_copy.into()),
    );
    if failed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn print_spread(unit: &str, samples: impl Iterator<Item = (&'static str, u32)>) {
    let mut by_fault = BTreeMap::<_, Vec<u32>>::new();
    samples.for_each(|(fault, sample)| by_fault.entry(fault).or_default().push(sample));
    if !by_fault.is_empty() {
        println!("{:<24}{:>8}{:>8}{:>8}{:>8}   {unit}", "fault", "count", "p50", "p99", "max");
    }
    for (fault, mut samples) in by_fault {
        samples.sort();
        let at = |percent: usize| samples[(samples.len() - 1) * percent / 100];
        println!("{fault:<24}{:>8}{:>8}{:>8}{:>8}", samples.len(), at(50), at(99), at(100));
    }
}
