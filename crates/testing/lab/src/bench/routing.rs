//! `understudy bench routing`

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use super::service::{Cluster, Options, checked, primary_of};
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
    /// In place of those, cut it off together with the primary's node, and then with a backup's
    #[arg(long, conflicts_with = "fault")]
    with_rack: bool,
}

pub fn run(Arguments { options, bgp, fault: faults, with_rack }: &Arguments) -> Result<()> {
    let cluster = Cluster::with(Layout { nodes: 3, bgp: *bgp, ..Layout::default() })?;
    let target = cluster.protect(options, 1 << 20)?;
    let print = |fault: serde_json::Value, measure: &dyn Fn() -> Result<f64>| {
        let waits = (0..options.runs).map(|_| measure()).collect::<Result<Vec<_>>>()?;
        if options.json {
            println!("{}", serde_json::json!({ "bgp": bgp, "fault": fault, "longest_waits_ms": waits }));
        } else {
            let fault = fault.as_str().unwrap_or_default();
            println!("{fault}: no reset and no wrong answer; longest waits {waits:.0?} ms");
        }
        anyhow::Ok(())
    };
    if *with_rack {
        let cut_off_with = |is_primary: bool| {
            let status = cluster.await_protection()?;
            let node = if is_primary { primary_of(&status)? } else { Machine::of(status.backups[0])? };
            let wait = measure(&cluster, target, options.rate, || cluster.cut_off_together([VICTIM, node]))?;
            cluster.heal_all().map(|()| wait)
        };
        print("cut-with-primary".into(), &|| cut_off_with(true))?;
        return print("cut-with-backup".into(), &|| cut_off_with(false));
    }
    faults.iter().try_for_each(|&fault| {
        print(serde_json::json!(fault), &|| {
            let wait = measure(&cluster, target, options.rate, || cluster.strike_gateway(VICTIM, fault))?;
            cluster.mend_gateway(VICTIM, fault).map(|()| wait)
        })
    })
}

fn measure(cluster: &Cluster, target: Target, rate: u32, strike: impl FnOnce() -> Result<()>) -> Result<f64> {
    await_route(cluster, true)?;
    let load = cluster.load(&[target], &Plan { rate, ..Plan::default() })?;
    load.wait_for_answers(rate.into())?;
    strike()?;
    await_route(cluster, false)?;
    load.wait_for_answers(rate.into())?;
    Ok(checked(load)?.total.longest_wait_ms)
}

fn await_route(cluster: &Cluster, has_victim: bool) -> Result<()> {
    let deadline = Instant::now() + PATIENCE;
    while cluster.route()?.contains(&VICTIM) != has_victim {
        ensure!(Instant::now() < deadline, "the route did not change");
        thread::sleep(Duration::from_millis(100));
    }
    Ok(())
}
