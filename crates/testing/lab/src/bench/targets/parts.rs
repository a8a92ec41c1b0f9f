//! What each part measures, and its targets.

use std::process::Command;
use std::thread;
use std::time::Instant;

use anyhow::{Context, Result, ensure};

use super::Contender::{self, LargeHeap, Main, Native, RedisWait, SmallHeap};
use super::verdict::Bound::{AtLeast, AtMost};
use super::verdict::Figure;
use super::{Field, Part};
use crate::bench::meter::{self, Meter};
use crate::bench::service::Program;
use crate::bench::subject::{Affliction, Role, Run, Subject, Trial};
use crate::dev::Machine;

const MANY_CONNECTIONS: usize = 500;
/// What a replica may hold beyond its multiple of the program's memory.
const MEMORY_ALLOWANCE: f64 = 32e6;

fn p99(run: &Run) -> f64 {
    run.latency.p99_ms
}

impl Field<'_> {
    pub(super) fn latency(&mut self) -> Result<()> {
        self.measure_at_reference_load(Part::Latency)?;
        self.figure(Main, p99).judge("p99, ms", AtMost(4.5));
        self.figure(Main, |run| run.latency.p50_ms).judge("p50, ms", AtMost(2.0));
        Ok(())
    }

    pub(super) fn heap(&mut self) -> Result<()> {
        self.measure_at_reference_load(Part::Heap)?;
        let growth =
            |value: fn(&Run) -> f64| self.figure(LargeHeap, value).against(&self.figure(SmallHeap, value));
        growth(p99).judge("p99, large heap over small", AtMost(1.5));
        growth(Run::cores).judge("cores, large heap over small", AtMost(1.5));
        Ok(())
    }

    pub(super) fn costs(&mut self) -> Result<()> {
        self.measure_at_reference_load(Part::Costs)?;
        if self.subjects.contains_key(&RedisWait) {
            let cores = self.figure(Main, Run::cores).against(&self.figure(RedisWait, Run::cores));
            cores.judge("cores, over those with WAIT 1", AtMost(2.5));
        }
        let native = self.figure(Native, |run| run.memory_bytes(Role::Primary));
        for (name, role, most) in [("the primary", Role::Primary, 1.5), ("a backup", Role::Backup, 1.1)] {
            let memory = self.figure(Main, |run| run.memory_bytes(role) - MEMORY_ALLOWANCE).against(&native);
            let name =
                format!("memory of {name} less 32 MB, over the native {:.0} MB", native.median() / 1e6);
            memory.judge(&name, AtMost(most));
        }
        let idle =
            (0..self.arguments.options.runs).map(|_| idle_percent(&self.subjects[&Main], &self.reference()));
        let (replicas, machines) = idle.collect::<Result<_>>()?;
        Figure(replicas).judge("idle, % of a core for three replicas and the program", AtMost(0.5));
        println!(
            "  with three nodes' daemons and a gateway, which all services share: {:.2}",
            Figure(machines).median()
        );
        Ok(())
    }

    pub(super) fn throughput(&self) -> Result<()> {
        let alone = self.closed_loop(Main, 1)?;
        alone.judge("answers a second with one request in flight", AtLeast(1000.0));
        let (native, main) =
            (self.closed_loop(Native, MANY_CONNECTIONS)?, self.closed_loop(Main, MANY_CONNECTIONS)?);
        let compare = |name, main: &Figure, native: &Figure| {
            let name = format!("{name}, {:.0}/s over the native {:.0}/s", main.median(), native.median());
            main.against(native).judge(&name, AtLeast(0.5));
        };
        compare("500 checked connections", &main, &native);
        if self.arguments.options.program == Program::Redis {
            let runs = |contender, expected: Figure| {
                let requests = expected.median() * self.arguments.duration.as_secs_f64();
                let run = |_| redis_benchmark(&self.subjects[&contender], requests as u64);
                (0..self.arguments.options.runs).map(run).collect::<Result<_>>().map(Figure)
            };
            compare("redis-benchmark -c 500", &runs(Main, main)?, &runs(Native, native)?);
        }
        Ok(())
    }

    pub(super) fn backups(&mut self) -> Result<()> {
        self.measure_at_reference_load(Part::Backups)?;
        for (name, affliction) in [("paused", Affliction::Paused), ("slow", Affliction::Slow)] {
            let afflicted = self.measure(Main, &Trial { backup: Some(affliction), ..self.reference() })?;
            let growth = Figure::of(&afflicted, p99).against(&self.figure(Main, p99));
            growth.judge(&format!("p99 with a {name} backup, over the usual"), AtMost(1.5));
        }
        Ok(())
    }

    fn figure(&self, contender: Contender, value: impl Fn(&Run) -> f64) -> Figure {
        Figure::of(&self.outcomes[&contender], value)
    }

    /// Answers a second, with one request in flight on each connection.
    fn closed_loop(&self, contender: Contender, connections: usize) -> Result<Figure> {
        let mut trial = self.reference();
        (trial.plan.connections, trial.plan.closed_loop) = (connections, Some(1));
        Ok(Figure::of(&self.measure(contender, &trial)?, |run| run.answers_per_second))
    }
}

/// The share of a core that a service with no clients uses: by its own processes, and by its whole machines.
fn idle_percent(subject: &Subject, trial: &Trial) -> Result<(f64, f64)> {
    let (lab, name) = (&subject.cluster, subject.cluster.status()?.name);
    let machines: Vec<_> = subject.roles()?.into_iter().map(|(_, machine)| machine).collect();
    let of_machine =
        |&machine| lab.supervisor(machine, name).into_iter().chain(lab.program_processes(machine, name));
    let processes: Vec<_> = machines.iter().flat_map(of_machine).collect();
    thread::sleep(trial.plan.warm_up);

    let meters: Vec<_> = machines.iter().map(|machine| Meter::start(lab, *machine)).collect::<Result<_>>()?;
    let (began, before) = (Instant::now(), meter::cpu_time(&processes));
    thread::sleep(trial.duration);
    let own = meter::cpu_time(&processes).saturating_sub(before);
    let whole = meters.iter().map(|meter| Ok(meter.read()?.cores)).sum::<Result<f64>>()?;
    Ok((own.div_duration_f64(began.elapsed()) * 100.0, whole * 100.0))
}

/// Requests a second, half of them `SET` and half `GET`. It checks no answers, and leaves our keys alone.
fn redis_benchmark(subject: &Subject, requests: u64) -> Result<f64> {
    let (address, each) = (subject.target.address, requests / 2);
    let flags = format!(
        "-h {} -p {} -c {MANY_CONNECTIONS} -n {each} -t set,get -d 256 -r 100000 --csv",
        address.ip(),
        address.port()
    );
    let run =
        || Command::new("redis-benchmark").args(flags.split(' ')).output().context("no redis-benchmark");
    let output = subject.cluster.network(Machine::Clients)?.within(run)?;
    let table = String::from_utf8(output.stdout)?;
    let rates: Vec<f64> =
        table.lines().filter_map(|row| row.split(',').nth(1)?.trim_matches('"').parse().ok()).collect();
    ensure!(rates.len() == 2, "redis-benchmark failed: {}", String::from_utf8_lossy(&output.stderr));
    Ok(2.0 / (1.0 / rates[0] + 1.0 / rates[1]))
}
