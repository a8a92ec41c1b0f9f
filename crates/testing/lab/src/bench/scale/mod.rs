//! `understudy bench scale`: a fleet of small services on this one machine, under uneven load, while
//! racks fail and nodes are drained. One connection to each service lasts through all of it.

mod events;
mod evidence;
mod host;
mod observer;
mod plot;
mod summary;

use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use self::events::{Event, Stage};
use self::observer::Observer;
use self::summary::{Idle, Summary};
use super::fleet::Fleet;
use crate::PROMISED_STALL;
use crate::dev::Layout;
use crate::load::Plan;

const PRIMARIES_PER_NODE: u32 = 8;

/// Stalls, repair times and idle cost of a whole fleet, while racks fail and nodes are drained
#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[arg(long, default_value_t = 300)]
    nodes: u16,
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u16).range(4..))]
    racks: u16,
    /// With three or more, each rack that has a member of etcd has a gateway too
    #[arg(long, default_value_t = 4)]
    gateways: u16,
    /// [default: 8 for each node]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    services: Option<u32>,
    /// Each service's resident, incompressible data
    #[arg(long, default_value = "4M", value_parser = dispatch::parse_size)]
    heap: u64,
    /// Requests a second to the busiest service. The Nth gets an Nth of that, and at least one
    #[arg(long, default_value_t = 100)]
    busiest: u32,
    /// What happens, in this order. Give the flag with no value for nothing
    #[arg(long, default_value = "kill,pause,flap,drain", value_delimiter = ',', num_args = 0..)]
    events: Vec<Event>,
    /// How many nodes are drained at once
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u16).range(1..))]
    drained: u16,
    /// How long the fleet is measured while idle, and then under load before anything fails
    #[arg(long, default_value = "10s", value_parser = humantime::parse_duration)]
    calm: Duration,
    /// Have the controller wait only a second or two before it replaces replicas or evens out load
    // Shortens a test by waits of 8 and 30 s; the gain was not measured. Off because a short reboot then
    // costs whole copies. Turn it on where those waits are not what is tested. See journal/decisions/defaults.md.
    #[arg(long)]
    impatient: bool,
    /// Draw latency, unprotected services and rebuild traffic over time in this SVG file
    #[arg(long, value_name = "FILE")]
    plot: Option<PathBuf>,
    /// Print the figures as one JSON object
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let &Arguments { nodes, racks, gateways, impatient, calm, .. } = arguments;
    let services = arguments.services.unwrap_or(u32::from(nodes) * PRIMARIES_PER_NODE);
    host::check_room(nodes, services)?;
    let layout = Layout { nodes, racks, gateways, impatient, volatile_disks: false, ..Layout::default() };
    let fleet = Fleet::up(layout)?;

    let began = Instant::now();
    fleet.apply(services, arguments.heap)?;
    let apply_seconds = began.elapsed().as_secs_f64();
    eprintln!("{services} services are protected after {apply_seconds:.1} s");
    let idle = Idle::measure(&fleet, calm)?;

    let plan = Plan { connections: 1, max_stall: Some(PROMISED_STALL), ..Plan::default() };
    let load = fleet.load(arguments.busiest, &plan)?;
    let observer = Observer::start(&fleet)?;
    let mut stage = Stage::new(&fleet, &load, arguments.drained);
    let calmly = || {
        thread::sleep(calm);
        Ok(())
    };
    let played = stage.phase("calm", calmly);
    let played = played.and_then(|()| arguments.events.iter().try_for_each(|event| stage.play(*event)));

    // What the clients saw is worth showing even if the fleet never recovered.
    let (phases, samples, report) = (stage.phases, observer.finish()?, load.finish()?);
    let summary = Summary::new(nodes, apply_seconds, idle, &phases, &samples, &report);
    if let Some(file) = &arguments.plot {
        plot::draw(file, &summary.title(), &phases, &samples, &report)?;
    }
    println!("{}", if arguments.json { serde_json::to_string(&summary)? } else { summary.to_string() });
    evidence::show(&fleet, &report)?;
    ensure!(report.ok, "clients saw violations:\n{report}");
    played
}

fn unix_seconds() -> f64 {
    std::time::SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64()
}
