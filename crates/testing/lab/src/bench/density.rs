//! `understudy bench density`

use std::fmt;
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde::Serialize;

use super::meter::Meter;
use super::service::{Cluster, Options, checked};
use super::{greatest, median};
use crate::dev::{Layout, Machine};
use crate::load::{Latency, Plan, Target};
use crate::parallel::at_once;

const NODES: u16 = 3;
const WARM_UP: Duration = Duration::from_secs(3);

/// The worst p99 on three nodes that are full of services at the reference load, against one service alone
#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    options: Options,
    /// On each node, which then has twice as many backups. Each number is measured in turn
    #[arg(long, value_name = "N,...", default_value = "8", value_delimiter = ',')]
    primaries: Vec<u16>,
    /// Each is one thread, and one alone can't carry 24 services' load
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..))]
    gateways: u16,
    /// Resident, incompressible data in each service, loaded beforehand
    #[arg(long, value_name = "SIZE", default_value = "200M", value_parser = dispatch::parse_size)]
    heap: u64,
    /// How long each run is measured
    #[arg(long, default_value = "20s")]
    duration: humantime::Duration,
}

#[derive(Serialize)]
struct Run {
    services: usize,
    p50_ms: f64,
    /// Over the services.
    median_p99_ms: f64,
    worst_p99_ms: f64,
    /// How late the load generator itself was.
    send_lag: Latency,
    nodes_cores: f64,
    gateways_cores: f64,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let (options, gateways) = (&arguments.options, arguments.gateways);
    let cluster = Cluster::with(Layout { nodes: NODES, gateways, ..Layout::default() })?;
    let (mut targets, mut alone_ms) = (Vec::new(), None);
    for services in [1].into_iter().chain(arguments.primaries.iter().map(|each| each * NODES)) {
        // They are started one at a time, so that they are spread evenly.
        let start = |number| cluster.protect_as(&format!("service-{number}"), options, arguments.heap, &[]);
        let added: Vec<_> = (targets.len()..services.into()).map(start).collect::<Result<_>>()?;
        at_once(&added, |target| cluster.preload(*target, arguments.heap))?;
        targets.extend(added);

        let runs: Vec<_> =
            (0..options.runs).map(|_| measure(&cluster, &targets, arguments)).collect::<Result<_>>()?;
        let alone_ms = *alone_ms.get_or_insert(median(runs.iter().map(|run| run.worst_p99_ms)));
        for run in runs {
            if options.json {
                println!(
                    "{}",
                    serde_json::json!({ "program": options.program, "alone_p99_ms": alone_ms, "run": run })
                );
            } else {
                println!(
                    "{}, {run}; the worst is {:.2} times one alone",
                    options.program,
                    run.worst_p99_ms / alone_ms
                );
            }
        }
    }
    Ok(())
}

fn measure(cluster: &Cluster, targets: &[Target], arguments: &Arguments) -> Result<Run> {
    let terms = || cluster.services().map(|all| all.iter().map(|service| service.term).collect::<Vec<_>>());
    let before = terms()?;
    let load =
        cluster.load(targets, &Plan { rate: arguments.options.rate, warm_up: WARM_UP, ..Plan::default() })?;
    thread::sleep(WARM_UP);
    let meters = |count, machine: fn(u16) -> Machine| -> Result<Vec<_>> {
        (1..=count).map(|number| Meter::start(cluster, machine(number))).collect()
    };
    let (nodes, gateways) = (meters(NODES, Machine::Node)?, meters(arguments.gateways, Machine::Gateway)?);
    thread::sleep(*arguments.duration);
    let cores = |meters: Vec<Meter>| meters.iter().map(|meter| Ok(meter.read()?.cores)).sum::<Result<f64>>();
    let (nodes_cores, gateways_cores) = (cores(nodes)?, cores(gateways)?);
    let report = checked(load)?;
    ensure!(terms()? == before, "a service failed over, with no fault to cause it");

    let p99s = || report.services.iter().map(|service| service.figures.latency.p99_ms);
    Ok(Run {
        services: targets.len(),
        p50_ms: report.total.latency.p50_ms,
        median_p99_ms: median(p99s()),
        worst_p99_ms: greatest(p99s()),
        send_lag: report.send_lag,
        nodes_cores,
        gateways_cores,
    })
}

impl fmt::Display for Run {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Self { services, p50_ms, median_p99_ms, worst_p99_ms, nodes_cores, gateways_cores, .. } = self;
        write!(out, "{services} on {nodes_cores:.1} + {gateways_cores:.1} cores: p50 {p50_ms:.2} ms, ")?;
        write!(
            out,
            "p99 {median_p99_ms:.2} to {worst_p99_ms:.2} ms (the load's lag {:.2})",
            self.send_lag.p99_ms
        )
    }
}
