//! `understudy bench stock`: Debian's servers as they come, under the tools that people load them with.

mod servers;
mod tools;

use std::collections::BTreeMap;
use std::fmt;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use serde::Serialize;

use self::servers::Server;
use self::tools::Tool;
use super::median;
use super::rig::{self, Rig, Setup};

const MEMORY: u64 = 4 << 30;

/// Stock servers' rates: natively on one core, in the sandbox alone on two, and protected on eight
#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[arg(long, default_value = "redis,nginx,tomcat,mariadb,memcached,postgres", value_delimiter = ',')]
    server: Vec<Server>,
    /// `--cores` counts for the protected one
    #[arg(long, default_value = "native,sandbox,protected", value_delimiter = ',')]
    setup: Vec<Setup>,
    #[arg(long, default_value_t = 256, value_parser = clap::value_parser!(u16).range(1..))]
    connections: u16,
    /// How long each run is measured
    #[arg(long, default_value = "20s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// How long the load runs before that
    #[arg(long, value_name = "DURATION", default_value = "10s", value_parser = humantime::parse_duration)]
    warm_up: Duration,
    /// How many times to measure
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    runs: u32,
    #[command(flatten)]
    rig: rig::Options,
}

#[derive(Serialize)]
struct Case {
    server: Server,
    setup: Setup,
    cores: usize,
    /// From the command to the first right answer.
    seconds_to_start: f64,
    /// Of each run.
    requests_per_second: Vec<f64>,
    /// Of the median, if native was measured first.
    share_of_native: Option<f64>,
}

#[derive(Serialize)]
struct Summary {
    setup: Setup,
    geometric_mean_share: f64,
    least_share: f64,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let mut shares = BTreeMap::<Setup, Vec<f64>>::new();
    for &server in &arguments.server {
        let mut native = None;
        for &setup in &arguments.setup {
            let mut case = measure(arguments, server, setup).with_context(|| format!("{server}, {setup}"))?;
            let rate = median(case.requests_per_second.iter().copied());
            case.share_of_native = native.map(|native| rate / native);
            native = native.or((setup == Setup::Native).then_some(rate));
            shares.entry(setup).or_default().extend(case.share_of_native);
            arguments.rig.print(&case)?;
        }
    }
    for (setup, shares) in shares.into_iter().filter(|(_, shares)| shares.len() > 1) {
        arguments.rig.print(&Summary {
            setup,
            geometric_mean_share: shares.iter().product::<f64>().powf(1.0 / shares.len() as f64),
            least_share: shares.into_iter().fold(f64::INFINITY, f64::min),
        })?;
    }
    Ok(())
}

fn measure(arguments: &Arguments, server: Server, setup: Setup) -> Result<Case> {
    let mut options = arguments.rig.clone();
    options.cores = match setup {
        Setup::Native => Some(1),
        Setup::Sandbox => Some(2),
        Setup::Protected => options.cores,
    };
    let rig = Rig::up(setup, &options, 3)?;
    let (name, line) = (server.to_string(), server.install(rig.scratch())?);

    let start = Instant::now();
    let address = rig.start(&name, &line, MEMORY)?;
    rig.await_that(&name, || Ok(rig.as_client(|| server.check(address)).is_ok()))?;
    let seconds_to_start = start.elapsed().as_secs_f64();

    let tool =
        Tool { server, address, connections: arguments.connections, threads: rig.client_cores.0.len() };
    rig.as_client(|| tool.prepare())?;
    rig.await_protection()?;
    let pace = rig.as_client(|| tool.warm_up(arguments.warm_up))?;
    let runs = (0..arguments.runs).map(|_| rig.as_client(|| tool.run(arguments.duration, pace)));
    let requests_per_second = runs.collect::<Result<_>>()?;
    rig.as_client(|| server.check(address)).context("it no longer answers rightly")?;
    Ok(Case {
        server,
        setup,
        cores: rig.cores.0.len(),
        seconds_to_start,
        requests_per_second,
        share_of_native: None,
    })
}

impl fmt::Display for Case {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Self { server, setup, cores, seconds_to_start, requests_per_second, .. } = self;
        write!(out, "{server}, {setup}, cores: {cores}; starts in {seconds_to_start:.1} s; ")?;
        write!(out, "requests a second: {requests_per_second:.0?}")?;
        self.share_of_native.map_or(Ok(()), |share| write!(out, ", {:.0}% of native", 100.0 * share))
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let [mean, least] = [self.geometric_mean_share, self.least_share].map(|share| 100.0 * share);
        write!(out, "{}: a geometric mean of {mean:.0}% of native, and at least {least:.0}%", self.setup)
    }
}
