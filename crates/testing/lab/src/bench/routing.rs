//! `understudy bench routing`

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use super::service::{Cluster, Options, checked};
use crate::dev::{GatewayFault, Layout, Machine};
use crate::load::{Plan, Target};

const VICTIM: Machine = Machine::Gateway(1);
const PATIENCE: Duration = Duration::from_secs(60);

/// The longest wait of any request when one of two gateways fails
#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    options: Options,
    /// Route by BGP and BFD, and not with `understudy route`
    #[arg(long)]
    bgp: bool,
    #[arg(long, default_value = "stop,kill,freeze,cut,cut-from-nodes,large-packets", value_delimiter = ',')]
    fault: Vec<GatewayFault>,
}

pub fn run(Arguments { options, bgp, fault: faults }: &Arguments) -> Result<()> {
    let cluster = Cluster::with(Layout { nodes: 3, bgp: *bgp, ..Layout::default() })?;
    let target = cluster.protect(options, 1 << 20)?;
    for &fault in faults {
        let waits = (0..options.runs).map(|_| measure(&cluster, target, options.rate, fault));
        let waits = waits.collect::<Result<Vec<_>>>()?;
        if options.json {
            println!("{}", serde_json::json!({ "bgp": bgp, "fault": fault, "longest_waits_ms": waits }));
        } else {
            println!("{fault:?}: no reset and no wrong answer; longest waits {waits:.0?} ms");
        }
    }
    Ok(())
}

fn measure(cluster: &Cluster, target: Target, rate: u32, fault: GatewayFault) -> Result<f64> {
    await_route(cluster, true)?;
    let load = cluster.load(&[target], &Plan { rate, ..Plan::default() })?;
    load.wait_for_answers(rate.into())?;
    cluster.strike_gateway(VICTIM, fault)?;
    await_route(cluster, false)?;
    load.wait_for_answers(rate.into())?;
    let report = checked(load)?;
    cluster.mend_gateway(VICTIM, fault)?;
    Ok(report.total.longest_wait_ms)
}

fn await_route(cluster: &Cluster, has_victim: bool) -> Result<()> {
    let deadline = Instant::now() + PATIENCE;
    while cluster.route()?.contains(&VICTIM) != has_victim {
        ensure!(Instant::now() < deadline, "the route did not change");
        thread::sleep(Duration::from_millis(100));
    }
    Ok(())
}
