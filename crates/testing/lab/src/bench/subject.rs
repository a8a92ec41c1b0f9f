//! One program in one setup, loaded with its heap, and what a run of the load on it shows.

use std::fmt;
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde::Serialize;

use super::meter::{Meter, Usage};
use super::service::{Cluster, Options, Program, checked, primary_of};
use super::{greatest, mebibytes, median, native};
use crate::dev::{Action, Machine};
use crate::load::{Latency, Plan, Target};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Setup {
    Native,
    /// Redis with two replicas of its own.
    RedisWait,
    Protected,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Affliction {
    Paused,
    Slow,
}

/// What is done to a subject in one run.
#[derive(Clone)]
pub struct Trial {
    pub plan: Plan,
    pub duration: Duration,
    /// Of one backup, from the end of the warm-up.
    pub backup: Option<Affliction>,
}

pub struct Subject {
    pub cluster: Cluster,
    pub target: Target,
    setup: Setup,
    options: Options,
    heap: u64,
}

#[derive(Serialize)]
pub struct Outcome {
    program: Program,
    setup: String,
    heap_bytes: u64,
    /// Each figure's median over the runs.
    #[serde(flatten)]
    median: Summary,
    worst_p99_ms: f64,
    pub runs: Vec<Run>,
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
pub struct Run {
    #[serde(flatten)]
    pub latency: Latency,
    pub answers_per_second: f64,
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
pub enum Role {
    Primary,
    Backup,
    Gateway,
}

impl Subject {
    /// Starts a cluster of its own, and returns once the heap is loaded.
    pub fn start(setup: Setup, options: Options, heap: u64) -> Result<Self> {
        let cluster = Cluster::start(3)?;
        let target = match setup {
            Setup::Native => native::start(&cluster, options.program, heap)?,
            Setup::RedisWait => native::start_replicated_redis(&cluster)?,
            Setup::Protected => cluster.protect(&options, heap)?,
        };
        cluster.preload(target, heap)?;
        Ok(Self { cluster, target, setup, options, heap })
    }

    pub fn measure(&self, trial: &Trial) -> Result<Run> {
        let plan = Plan { redis_wait: self.setup == Setup::RedisWait, ..trial.plan.clone() };
        let term = || (self.setup == Setup::Protected).then(|| self.cluster.status().map(|it| it.term));
        let (cast, first_term) = (self.roles()?, term().transpose()?);

        let load = self.cluster.load(&[self.target], &plan)?;
        thread::sleep(plan.warm_up);
        let meters: Result<Vec<_>> =
            cast.iter().map(|(_, machine)| Meter::start(&self.cluster, *machine)).collect();
        match (trial.backup, cast.iter().find(|(role, _)| *role == Role::Backup)) {
            (Some(affliction), Some(&(_, backup))) => self.afflict(backup, affliction, trial.duration)?,
            _ => thread::sleep(trial.duration),
        }
        let read = |(&(role, _), meter): (_, Meter)| Ok(MachineUsage { role, usage: meter.read()? });
        let machines = cast.iter().zip(meters?).map(read).collect::<Result<_>>()?;
        let report = checked(load)?;
        ensure!(term().transpose()? == first_term, "the service failed over, with no fault to cause it");

        let (total, send_lag) = (report.total, report.send_lag);
        let (latency, answers_per_second, checked) = (total.latency, total.answers_per_second, total.checked);
        Ok(Run { latency, answers_per_second, checked, send_lag, machines })
    }

    fn afflict(&self, backup: Machine, affliction: Affliction, duration: Duration) -> Result<()> {
        match affliction {
            Affliction::Paused => {
                self.cluster.fault(Action::Pause, &[backup.into()])?;
                thread::sleep(duration);
                self.cluster.fault(Action::Resume, &[backup.into()])
            }
            Affliction::Slow => self.cluster.slow_down(backup).map(|_lagging| thread::sleep(duration)),
        }
    }

    /// The machines on a request's path.
    pub fn roles(&self) -> Result<Vec<(Role, Machine)>> {
        let mut roles = vec![(Role::Primary, native::SERVER)];
        match self.setup {
            Setup::Native => {}
            Setup::RedisWait => roles.extend(native::REDIS_REPLICAS.map(|machine| (Role::Backup, machine))),
            Setup::Protected => {
                let status = self.cluster.await_protection()?;
                roles = vec![(Role::Primary, primary_of(&status)?)];
                for backup in status.backups {
                    roles.push((Role::Backup, Machine::of(backup)?));
                }
                roles.push((Role::Gateway, Machine::Gateway(1)));
            }
        }
        Ok(roles)
    }

    pub fn label(&self) -> String {
        let durability = self.options.durability;
        match (self.setup, self.options.epoch) {
            (Setup::Native, _) => "native".to_owned(),
            (Setup::RedisWait, _) => "two replicas and WAIT 1".to_owned(),
            (Setup::Protected, Some(epoch)) => format!("understudy, {durability}, {epoch} epochs"),
            (Setup::Protected, None) => format!("understudy, {durability}"),
        }
    }

    pub fn sum_up(&self, runs: Vec<Run>) -> Outcome {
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
        let (program, setup) = (self.options.program, self.label());
        Outcome { program, setup, heap_bytes: self.heap, median, worst_p99_ms, runs }
    }
}

impl Run {
    pub fn cores(&self) -> f64 {
        self.machines.iter().map(|machine| machine.usage.cores).sum()
    }

    pub fn bytes_per_second_to_a_backup(&self) -> f64 {
        greatest(self.usage_of(Role::Backup).map(|usage| usage.received_bytes_per_second))
    }

    pub fn memory_bytes(&self, role: Role) -> f64 {
        greatest(self.usage_of(role).map(|usage| usage.memory_bytes as f64))
    }

    fn usage_of(&self, role: Role) -> impl Iterator<Item = Usage> {
        self.machines.iter().filter(move |machine| machine.role == role).map(|machine| machine.usage)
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
