//! `understudy bench latency`

use std::fmt;
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde::Serialize;

use super::meter::{Meter, Usage};
use super::service::{Cluster, Options, Program, checked, machine_of, primary_of};
use super::{greatest, mebibytes, median, native};
use crate::dev::{Action, Machine};
use crate::load::{Latency, Plan, Target};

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

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
enum Affliction {
    Paused,
    Slow,
}

#[derive(Serialize)]
struct Outcome {
    program: Program,
    setup: String,
    heap_bytes: u64,
    /// Each figure's median over the runs.
    #[serde(flatten)]
    median: Summary,
    worst_p99_ms: f64,
    runs: Vec<Run>,
}

#[derive(Serialize)]
struct Summary {
    #[serde(flatten)]
    latency: Latency,
    answers_per_second: f64,
    bytes_per_second_to_a_backup: f64,
    cores: f64,
}

#[derive(Serialize)]
struct Run {
    #[serde(flatten)]
    latency: Latency,
    answers_per_second: f64,
    checked: u64,
    /// How late the load generator itself was, which shows how noisy the machine is.
    send_lag: Latency,
    machines: Vec<MachineUsage>,
}

#[derive(Serialize)]
struct MachineUsage {
    role: Role,
    #[serde(flatten)]
    usage: Usage,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
enum Role {
    Primary,
    Backup,
    Gateway,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let Options { program, runs: count, json, .. } = arguments.options;
    ensure!(!arguments.redis_wait || program == Program::Redis, "--redis-wait goes with --program redis");
    let cluster = Cluster::start(3)?;
    let target = match (arguments.native, arguments.redis_wait) {
        (true, _) => native::start(&cluster.0, program, arguments.heap)?,
        (_, true) => native::start_replicated_redis(&cluster.0)?,
        _ => cluster.protect(&arguments.options, arguments.heap)?,
    };
    cluster.preload(target, arguments.heap)?;

    let mut runs = Vec::new();
    for number in 1..=count {
        let run = measure(&cluster, target, arguments)?;
        if !json {
            println!("run {number}: {run}");
        }
        runs.push(run);
    }
    let outcome = Outcome::of(arguments, runs);
    println!("{}", if json { serde_json::to_string(&outcome)? } else { outcome.to_string() });
    Ok(())
}

fn measure(cluster: &Cluster, target: Target, arguments: &Arguments) -> Result<Run> {
    let Arguments { connections, closed_loop, redis_wait, .. } = *arguments;
    let (rate, warm_up) = (arguments.options.rate, *arguments.warm_up);
    let plan = Plan { rate, warm_up, connections, closed_loop, redis_wait, ..Plan::default() };
    let cast = roles(cluster, arguments)?;

    let load = cluster.load(&[target], &plan)?;
    thread::sleep(warm_up);
    let meters: Result<Vec<_>> = cast.iter().map(|(_, machine)| Meter::start(&cluster.0, *machine)).collect();
    match (arguments.backup, cast.iter().find(|(role, _)| *role == Role::Backup)) {
        (Some(affliction), Some(&(_, backup))) => afflict(cluster, backup, affliction, *arguments.duration)?,
        _ => thread::sleep(*arguments.duration),
    }
    let read = |(&(role, _), meter): (_, Meter)| Ok(MachineUsage { role, usage: meter.read()? });
    let machines = cast.iter().zip(meters?).map(read).collect::<Result<_>>()?;
    let report = checked(load)?;
    ensure!(roles(cluster, arguments)? == cast, "the service failed over, with no fault to cause it");

    let (total, send_lag) = (report.total, report.send_lag);
    let (latency, answers_per_second, checked) = (total.latency, total.answers_per_second, total.checked);
    Ok(Run { latency, answers_per_second, checked, send_lag, machines })
}

fn afflict(cluster: &Cluster, backup: Machine, affliction: Affliction, duration: Duration) -> Result<()> {
    match affliction {
        Affliction::Paused => {
            cluster.0.fault(Action::Pause, &[backup.into()])?;
            thread::sleep(duration);
            cluster.0.fault(Action::Resume, &[backup.into()])
        }
        Affliction::Slow => cluster.slow_down(backup).map(|_lagging| thread::sleep(duration)),
    }
}

/// The machines on a request's path.
fn roles(cluster: &Cluster, arguments: &Arguments) -> Result<Vec<(Role, Machine)>> {
    let mut roles = vec![(Role::Primary, native::SERVER)];
    if arguments.redis_wait {
        roles.extend(native::REDIS_REPLICAS.map(|machine| (Role::Backup, machine)));
    } else if !arguments.native {
        let status = cluster.await_protection()?;
        roles = vec![(Role::Primary, primary_of(&status)?)];
        for backup in status.backups {
            roles.push((Role::Backup, machine_of(backup)?));
        }
        roles.push((Role::Gateway, Machine::Gateway(1)));
    }
    Ok(roles)
}

impl Run {
    fn cores(&self) -> f64 {
        self.machines.iter().map(|machine| machine.usage.cores).sum()
    }

    fn bytes_per_second_to_a_backup(&self) -> f64 {
        let backups = self.machines.iter().filter(|machine| machine.role == Role::Backup);
        greatest(backups.map(|backup| backup.usage.received_bytes_per_second))
    }
}

impl Outcome {
    fn of(arguments: &Arguments, runs: Vec<Run>) -> Self {
        let Options { program, epoch, durability, .. } = arguments.options;
        let setup = match epoch {
            _ if arguments.native => "native".to_owned(),
            _ if arguments.redis_wait => "two replicas and WAIT 1".to_owned(),
            Some(epoch) => format!("understudy, {durability}, {epoch} epochs"),
            None => format!("understudy, {durability}"),
        };
        let median = |figure: fn(&Run) -> f64| median(runs.iter().map(figure));
        let median = Summary {
            latency: Latency {
                p50_ms: median(|run| run.latency.p50_ms),
                p99_ms: median(|run| run.latency.p99_ms),
                p999_ms: median(|run| run.latency.p999_ms),
                max_ms: median(|run| run.latency.max_ms),
            },
            answers_per_second: median(|run| run.answers_per_second),
            bytes_per_second_to_a_backup: median(Run::bytes_per_second_to_a_backup),
            cores: median(Run::cores),
        };
        let worst_p99_ms = greatest(runs.iter().map(|run| run.latency.p99_ms));
        Self { program, setup, heap_bytes: arguments.heap, median, worst_p99_ms, runs }
    }
}

impl fmt::Display for Run {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        writeln!(out, "{}", self.latency)?;
        writeln!(out, "  {:.0} answers a second, {} checked", self.answers_per_second, self.checked)?;
        write!(out, "  the load's own lag: {}", self.send_lag)?;
        for MachineUsage { role, usage } in &self.machines {
            out.write_str("\n  ")?;
            role.serialize(&mut *out)?;
            write!(out, "\t{usage}")?;
        }
        Ok(())
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Self { program, setup, worst_p99_ms, .. } = self;
        let Summary { latency, answers_per_second, bytes_per_second_to_a_backup: bytes, cores } = self.median;
        write!(out, "{program}, {} MiB, {setup}: {answers_per_second:.0}/s, ", mebibytes(self.heap_bytes))?;
        write!(out, "{latency}, {:.2} MB/s to a backup, {cores:.3} cores", bytes / 1e6)?;
        if self.runs.len() > 1 {
            write!(out, " (medians of {} runs; the worst run's p99: {worst_p99_ms:.3} ms)", self.runs.len())?;
        }
        Ok(())
    }
}
