//! `understudy bench`. Each benchmark starts a cluster of its own, checks every answer, and takes the
//! cluster down. Figures from different commits are compared, so options are only ever added.

mod control_plane;
mod curve;
mod density;
mod failover;
mod fleet;
mod gateways;
mod latency;
mod machine;
mod meter;
mod native;
mod neighbours;
mod program;
mod rig;
mod routing;
mod save;
mod scale;
mod sentinel;
mod service;
mod stock;
mod stream;
mod subject;
mod targets;
mod uneven;

use anyhow::Result;
use plotters::style::RGBColor;

const FONT: &str = "sans-serif";
/// For plots. The colour-blind can tell them apart.
const COLOURS: [RGBColor; 3] = [RGBColor(0, 114, 178), RGBColor(230, 159, 0), RGBColor(213, 94, 0)];

/// Measure a service on a temporary local cluster
#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    benchmark: Benchmark,
}

#[derive(Debug, clap::Subcommand)]
enum Benchmark {
    /// A full machine under the bursty load: eight services on three nodes, which share eight cores
    Machine(machine::Arguments),
    /// The same tests, for one service of 1 GB
    #[command(mut_arg("services", |it| it.default_value("1")), mut_arg("heap", |it| it.default_value("1G")))]
    Alone(machine::Arguments),
    Uneven(uneven::Arguments),
    Stock(stock::Arguments),
    Stream(stream::Arguments),
    Targets(targets::Arguments),
    Latency(latency::Arguments),
    Failover(failover::Arguments),
    Scale(scale::Arguments),
    Control(control_plane::Arguments),
    Gateways(gateways::Arguments),
    Routing(routing::Arguments),
    Sentinel(sentinel::Arguments),
    Neighbours(neighbours::Arguments),
    Density(density::Arguments),
    Save(save::Arguments),
}

pub fn command(arguments: Arguments) -> Result<()> {
    match arguments.benchmark {
        Benchmark::Machine(arguments) | Benchmark::Alone(arguments) => machine::run(&arguments),
        Benchmark::Uneven(arguments) => uneven::run(&arguments),
        Benchmark::Stock(arguments) => stock::run(&arguments),
        Benchmark::Stream(arguments) => stream::run(&arguments),
        Benchmark::Targets(arguments) => targets::run(&arguments),
        Benchmark::Latency(arguments) => latency::run(&arguments),
        Benchmark::Failover(arguments) => failover::run(&arguments),
        Benchmark::Scale(arguments) => scale::run(&arguments),
        Benchmark::Control(arguments) => control_plane::run(&arguments),
        Benchmark::Gateways(arguments) => gateways::run(&arguments),
        Benchmark::Routing(arguments) => routing::run(&arguments),
        Benchmark::Sentinel(arguments) => sentinel::run(&arguments),
        Benchmark::Neighbours(arguments) => neighbours::run(&arguments),
        Benchmark::Density(arguments) => density::run(&arguments),
        Benchmark::Save(arguments) => save::run(&arguments),
    }
}

/// Of an even number, the greater of the middle two.
fn median(values: impl Iterator<Item = f64>) -> f64 {
    let mut values: Vec<_> = values.collect();
    values.sort_by(f64::total_cmp);
    values[values.len() / 2]
}

fn greatest(values: impl Iterator<Item = f64>) -> f64 {
    values.fold(0.0, f64::max)
}

fn mebibytes(bytes: u64) -> u64 {
    bytes >> 20
}
