//! `understudy bench latency`

use anyhow::{Result, ensure};

use super::service::{Options, Program};
use super::subject::{Affliction, Setup, Subject, Trial};
use crate::load::Plan;

/// Latency at the reference load, and what it costs in bytes, cores and memory
#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    options: Options,
    /// Resident, incompressible data, loaded beforehand
    #[arg(long, value_name = "SIZE", default_value = "1G", value_parser = dispatch::parse_size)]
    heap: u64,
    /// How long each run is measured
    #[arg(long, default_value = "20s")]
    duration: humantime::Duration,
    /// How long the load runs before that
    #[arg(long, value_name = "DURATION", default_value = "5s")]
    warm_up: humantime::Duration,
    /// Long-lived, pipelined connections
    #[arg(long, default_value_t = 64)]
    connections: usize,
    /// Ignore the rate, and keep this many requests in flight on each connection
    #[arg(long, value_name = "DEPTH")]
    closed_loop: Option<usize>,
    /// Measure the program without Understudy
    #[arg(long, conflicts_with_all = ["epoch", "durability"])]
    native: bool,
    /// Measure Redis without Understudy, with two replicas of its own and `WAIT 1` after each write
    #[arg(long, conflicts_with_all = ["epoch", "durability", "native"])]
    redis_wait: bool,
    /// Afflict one backup, from the end of the warm-up
    #[arg(long, conflicts_with_all = ["native", "redis_wait"])]
    backup: Option<Affliction>,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let Arguments { options, connections, closed_loop, backup, .. } = *arguments;
    let setup = match (arguments.native, arguments.redis_wait) {
        (true, _) => Setup::Native,
        (_, true) => Setup::RedisWait,
        _ => Setup::Protected,
    };
    ensure!(
        !arguments.redis_wait || options.program == Program::Redis,
        "--redis-wait goes with --program redis"
    );
    let subject = Subject::start(setup, options, arguments.heap)?;
    let plan =
        Plan { rate: options.rate, warm_up: *arguments.warm_up, connections, closed_loop, ..Plan::default() };
    let trial = Trial { plan, duration: *arguments.duration, backup };

    let mut runs = Vec::new();
    for number in 1..=options.runs {
        let run = subject.measure(&trial)?;
        if !options.json {
            println!("run {number}: {run}");
        }
        runs.push(run);
    }
    let outcome = subject.sum_up(runs);
    println!("{}", if options.json { serde_json::to_string(&outcome)? } else { outcome.to_string() });
    Ok(())
}
