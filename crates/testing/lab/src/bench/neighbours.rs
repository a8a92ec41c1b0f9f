//! `understudy bench neighbours`

use std::collections::BTreeMap;
use std::fmt;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use control::health::State;
use control::home::{Home, second_port};
use control::https::Connection;
use control::status::ServiceStatus;
use node::Timings;
use serde::Serialize;
use wire::{NodeId, Role, ServiceId};

use super::meter::{Meter, Usage};
use super::service::{Cluster, Options, Program, checked};
use super::{greatest, mebibytes};
use crate::dev::{Layout, Machine};
use crate::load::{Latency, Plan, Report, Target};
use crate::parallel::at_once;

const NODES: u16 = 3;
const CROWDED: &str = "n1";
const NEIGHBOURS_HEAP: u64 = 64 << 20;
/// Each offender goes round this much memory, which is too much for its pages to stay hot.
const DIRTY_REGION: u64 = 16 << 20;
const OFFENDERS_HEAP: u64 = 1 << 20;
const WARM_UP: Duration = Duration::from_secs(2);

/// What a well-behaved service suffers from programs on its node that dirty more than the link can carry
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// For the well-behaved service. The offenders have the same durability
    #[command(flatten)]
    options: Options,
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u16).range(1..))]
    offenders: u16,
    /// What each offender tries to dirty in a second
    #[arg(long, value_name = "SIZE", default_value = "400M", value_parser = dispatch::parse_size)]
    dirty_rate: u64,
    #[arg(long, default_value = "sparse,random", value_delimiter = ',', value_parser = ["sparse", "random"])]
    dirty_pattern: Vec<String>,
    /// Requests a second to each offender, whose answers show how long its output is held
    #[arg(long, default_value_t = 20)]
    offenders_rate: u32,
    #[arg(long, value_name = "N,...", default_value = "10000,1000", value_delimiter = ',')]
    link_mbit: Vec<u32>,
    /// How long each run is measured
    #[arg(long, default_value = "10s")]
    duration: humantime::Duration,
}

#[derive(Serialize)]
struct Case {
    link_mbit: u32,
    pattern: String,
    /// The run with the median p99.
    quiet: Latency,
    crowded: Latency,
    /// How late the load generator itself was in the crowd.
    send_lag: Latency,
    /// Includes the time that an offender waits to run, so it is more than its output is held.
    offenders: Latency,
    /// Of any output on the crowded node, from its cut to its release.
    longest_hold_ms: f64,
    /// How many services `status` gives each reason for.
    throttled: BTreeMap<String, usize>,
    degraded: usize,
    failovers: usize,
    /// The crowded node is the first.
    nodes: Vec<Usage>,
    programs_memory_bytes: u64,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    for &link_mbit in &arguments.link_mbit {
        for pattern in &arguments.dirty_pattern {
            measure(arguments, link_mbit, pattern)?;
        }
    }
    Ok(())
}

fn measure(arguments: &Arguments, link_mbit: u32, pattern: &str) -> Result<()> {
    let options = &arguments.options;
    let cluster =
        Cluster::with(Layout { nodes: NODES, gateways: 1, link_mbit: Some(link_mbit), ..Layout::default() })?;
    let mut seats = Seats::on(&cluster, CROWDED.parse()?, usize::from(arguments.offenders) + 1)?;
    let neighbour = seats.take(|name| cluster.protect_as(name, options, NEIGHBOURS_HEAP, &[]))?;
    cluster.preload(neighbour, NEIGHBOURS_HEAP)?;
    let plan = Plan { rate: options.rate, warm_up: WARM_UP, ..Plan::default() };
    let run_quietly = |_| {
        let load = cluster.load(&[neighbour], &plan)?;
        thread::sleep(WARM_UP + *arguments.duration);
        Ok(checked(load)?.total.latency)
    };
    let mut quiet_runs: Vec<_> = (0..options.runs).map(run_quietly).collect::<Result<_>>()?;
    quiet_runs.sort_by(|one, other| one.p99_ms.total_cmp(&other.p99_ms));
    let quiet = quiet_runs[quiet_runs.len() / 2];

    let flags = [
        format!("--dirty-rate={}", arguments.dirty_rate),
        format!("--dirty-pattern={pattern}"),
        format!("--dirty-region={DIRTY_REGION}"),
    ];
    let offending = Options { program: Program::Dispatch, epoch: None, ..*options };
    let start = |_| seats.take(|name| cluster.protect_as(name, &offending, OFFENDERS_HEAP, &flags));
    let offenders: Vec<_> = (0..arguments.offenders).map(start).collect::<Result<_>>()?;
    let offenders_plan =
        Plan { rate: arguments.offenders_rate, connections: 2, threads: Some(1), ..plan.clone() };

    for _ in 0..options.runs {
        let before = seats.occupants()?;
        let loads = [cluster.load(&offenders, &offenders_plan)?, cluster.load(&[neighbour], &plan)?];
        thread::sleep(WARM_UP);
        let holds_before = holds(&cluster, CROWDED.parse()?)?;
        let meter = |number| Meter::start(&cluster, Machine::Node(number));
        let meters: Vec<_> = (1..=NODES).map(meter).collect::<Result<_>>()?;
        thread::sleep(*arguments.duration);
        let nodes = meters.iter().map(Meter::read).collect::<Result<_>>()?;
        let holds_after = holds(&cluster, CROWDED.parse()?)?;
        let after = seats.occupants()?;
        let [offenders, crowded]: [Result<Report>; 2] = loads.map(checked);
        let crowded = crowded?;
        let mut throttled = BTreeMap::new();
        for why in after.iter().filter_map(|it| it.throttled.clone()) {
            *throttled.entry(why).or_default() += 1;
        }
        let case = Case {
            link_mbit,
            pattern: pattern.into(),
            quiet,
            crowded: crowded.total.latency,
            send_lag: crowded.send_lag,
            offenders: offenders?.total.latency,
            longest_hold_ms: longest_hold_ms(&holds_before, &holds_after),
            throttled,
            degraded: after.iter().filter(|it| it.state != State::Protected).count(),
            failovers: before.iter().zip(&after).filter(|(before, after)| before.term != after.term).count(),
            nodes,
            programs_memory_bytes: after.iter().map(|it| it.memory).sum(),
        };
        println!("{}", if options.json { serde_json::to_string(&case)? } else { case.to_string() });
    }
    Ok(())
}

type Holds = BTreeMap<ServiceId, Timings>;

fn holds(cluster: &Cluster, node: Machine) -> Result<Holds> {
    let operator = cluster.home().credentials(Role::Admin)?;
    let agent = second_port(Home::new(cluster.folder(node))?.machine()?.listen);
    let ask = async {
        let mut agent = Connection::open(&operator, agent, Role::Node.dns_name()).await?;
        anyhow::Ok(agent.get::<node::Usage>("/v1/usage").await?)
    };
    let usage = cluster.network(Machine::Clients)?.block_on(ask)?;
    Ok(usage.replicas.into_iter().map(|(service, counters)| (service, counters.hold)).collect())
}

/// Between two readings, rounded up to the bound of a bucket.
fn longest_hold_ms(before: &Holds, after: &Holds) -> f64 {
    let between: Vec<_> =
        after.iter().filter_map(|(service, holds)| Some(holds.since(before.get(service)?))).collect();
    let used = between.iter().flat_map(Timings::buckets).filter(|(_, count)| *count > 0);
    greatest(used.map(|(seconds, _)| seconds * 1e3))
}

/// Puts primaries on one node. Control spreads them evenly, so every node first gets as many idle ones,
/// and those of the chosen node are then replaced one by one.
struct Seats<'a> {
    cluster: &'a Cluster,
    node: NodeId,
    idle: Vec<String>,
    taken: Vec<String>,
}

impl<'a> Seats<'a> {
    fn on(cluster: &'a Cluster, node: NodeId, count: usize) -> Result<Self> {
        let run_idle = |number| cluster.order(&["run", &format!("idle-{number}"), "--", "sleep", "infinity"]);
        at_once(0..count * usize::from(NODES), run_idle)?;
        let here = cluster.services()?.into_iter().filter(|service| service.primary == Some(node));
        Ok(Self {
            cluster,
            node,
            idle: here.map(|service| service.name.to_string()).collect(),
            taken: Vec::new(),
        })
    }

    fn take(&mut self, start: impl FnOnce(&str) -> Result<Target>) -> Result<Target> {
        self.cluster.order(&["rm", &self.idle.pop().context("primaries were not spread evenly")?])?;
        let name = format!("busy-{}", self.taken.len());
        let target = start(&name)?;
        ensure!(self.cluster.status_of(&name)?.primary == Some(self.node), "{name} is not on {}", self.node);
        self.taken.push(name);
        Ok(target)
    }

    fn occupants(&self) -> Result<Vec<ServiceStatus>> {
        let is_seated = |service: &ServiceStatus| self.taken.contains(&service.name.to_string());
        Ok(self.cluster.services()?.into_iter().filter(is_seated).collect())
    }
}

impl fmt::Display for Case {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Self { link_mbit, pattern, quiet, crowded, throttled, degraded, failovers, .. } = self;
        writeln!(
            out,
            "{link_mbit} Mb/s, {pattern}: p99 is {:.2} times the quiet one",
            crowded.p99_ms / quiet.p99_ms
        )?;
        writeln!(out, "  quiet:     {quiet}\n  crowded:   {crowded}\n  offenders: {}", self.offenders)?;
        writeln!(out, "  output was held for at most {:.0} ms", self.longest_hold_ms)?;
        writeln!(out, "  the load's own lag: {}", self.send_lag)?;
        throttled.iter().try_for_each(|(why, count)| writeln!(out, "  {count} throttled: {why}"))?;
        let memory = mebibytes(self.programs_memory_bytes);
        write!(out, "  {degraded} degraded, {failovers} failed over; programs hold {memory} MiB")?;
        self.nodes.iter().zip(1..).try_for_each(|(usage, number)| write!(out, "\n  n{number}\t{usage}"))
    }
}
