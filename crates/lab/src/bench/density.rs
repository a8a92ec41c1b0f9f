//! `understudy bench density`

use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};

use super::service::{Cluster, Options, checked};
use super::{greatest, median};
use crate::load::{Plan, Report, Target};
use crate::parallel::at_once;

const NODES: u16 = 3;
const WARM_UP: Duration = Duration::from_secs(3);

/// The worst p99 on three nodes that are full of services at the reference load, against one service alone
#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    options: Options,
    /// On each node, which then has twice as many backups
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u16).range(1..))]
    primaries: u16,
    /// Resident, incompressible data in each service, loaded beforehand
    #[arg(long, value_name = "SIZE", default_value = "200M", value_parser = dispatch::parse_size)]
    heap: u64,
    /// How long each run is measured
    #[arg(long, default_value = "20s")]
    duration: humantime::Duration,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let (options, cluster) = (&arguments.options, Cluster::start(NODES)?);
    let start = |number| cluster.protect_as(&format!("service-{number}"), options, arguments.heap, &[]);
    let mut targets = vec![start(0)?];
    cluster.preload(targets[0], arguments.heap)?;
    let alone = (0..options.runs).map(|_| Ok(measure(&cluster, &targets, arguments)?.total.latency.p99_ms));
    let alone_ms = median(alone.collect::<Result<Vec<_>>>()?.into_iter());
    // One at a time, so that they are spread evenly.
    let others: Vec<_> = (1..NODES * arguments.primaries).map(start).collect::<Result<_>>()?;
    at_once(&others, |target| cluster.preload(*target, arguments.heap))?;
    targets.extend(others);
    for _ in 0..options.runs {
        let report = measure(&cluster, &targets, arguments)?;
        let p99s = || report.services.iter().map(|service| service.figures.latency.p99_ms);
        let (program, services, median_ms, worst_ms) =
            (options.program, targets.len(), median(p99s()), greatest(p99s()));
        if options.json {
            let figures = serde_json::json!({
                "program": program, "services": services, "send_lag": report.send_lag,
                "alone_p99_ms": alone_ms, "median_p99_ms": median_ms, "worst_p99_ms": worst_ms,
            });
            println!("{figures}");
        } else {
            println!("{program}: p99 {alone_ms:.3} ms alone; of {services}, the median is {median_ms:.3} ms");
            println!("  the worst is {worst_ms:.3} ms, {:.2} times one alone", worst_ms / alone_ms);
            println!("  the load's own lag: {}", report.send_lag);
        }
    }
    Ok(())
}

fn measure(cluster: &Cluster, targets: &[Target], arguments: &Arguments) -> Result<Report> {
    let terms = || cluster.services().map(|all| all.iter().map(|service| service.term).collect::<Vec<_>>());
    let before = terms()?;
    let load =
        cluster.load(targets, &Plan { rate: arguments.options.rate, warm_up: WARM_UP, ..Plan::default() })?;
    thread::sleep(WARM_UP + *arguments.duration);
    let report = checked(load)?;
    ensure!(terms()? == before, "a service failed over, with no fault to cause it");
    Ok(report)
}
