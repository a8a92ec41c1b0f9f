//! `understudy bench uneven`: what clients see when a machine turns slow, and how many primaries move for it.

use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use std::{fmt, thread};

use anyhow::{Context, Result};
use serde::Serialize;

use super::greatest;
use super::program::{Program, succeed};
use super::rig::{self, Apart, Cores, PATIENCE, Rig, Status};
use super::service::checked;
use crate::dev::SLOWNESS_PERIOD;
use crate::load::{Impatience, Latency, Load, Plan, preload};
use crate::parallel::at_once;

/// Before the fault. By then the primaries are spread, and have found their pace.
const CALM: Duration = Duration::from_secs(6);
const THIEFS_PERIOD: Duration = Duration::from_millis(10);
const WRITERS: usize = 20;
const WRITING: [&str; 3] = ["--dirty-rate=400M", "--dirty-pattern=random", "--dirty-region=8M"];

/// One machine turns slow under the bursty load. Each node has cores of its own, and all else has the clients'
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// What goes wrong, each time on a new cluster
    #[arg(long, default_value = "steal,freeze,flush,link", value_delimiter = ',')]
    test: Vec<Test>,
    /// The percentage of the CPU that `steal` and `freeze` take. Each is tried
    #[arg(long, value_name = "PERCENT,...", default_value = "30,60,90", value_delimiter = ',')]
    #[arg(value_parser = clap::value_parser!(u8).range(1..=95))]
    share: Vec<u8>,
    /// Take that share by degrees, and reach it at the end
    #[arg(long)]
    by_degrees: bool,
    /// Strike every node, so that no move can help
    #[arg(long)]
    everywhere: bool,
    /// How long each flush takes in `flush`
    #[arg(long, value_name = "DURATION", default_value = "400ms", value_parser = humantime::parse_duration)]
    slow_flush: Duration,
    /// What the link carries in `link`, each way
    #[arg(long, value_name = "N", default_value_t = 10, value_parser = clap::value_parser!(u32).range(1..))]
    slow_mbit: u32,
    /// They divide `--cores` between them
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u16).range(3..))]
    nodes: u16,
    #[arg(long, default_value_t = Program::Threaded)]
    program: Program,
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u8).range(1..200))]
    services: u8,
    #[arg(long, value_name = "SIZE", default_value = "64M", value_parser = dispatch::parse_size)]
    heap: u64,
    /// Mean requests a second to each service
    #[arg(long, default_value_t = 10_000, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    #[command(flatten)]
    impatience: Impatience,
    /// How long the fault lasts
    #[arg(long, default_value = "20s", value_parser = humantime::parse_duration)]
    duration: Duration,
    #[command(flatten)]
    rig: rig::Options,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize)]
#[serde(rename_all = "lowercase")]
enum Test {
    /// Nothing
    Calm,
    /// A real-time loop takes a share of each of the machine's cores
    Steal,
    /// The whole machine stands still for a share of the time, as with `dev fault slow`
    Freeze,
    /// Its disk is slow to flush
    Flush,
    /// Its link is slow
    Link,
    /// Twenty more services each try to dirty 400 MB/s, on all machines
    Writers,
}

#[derive(Serialize)]
struct Outcome {
    test: Test,
    share: Option<u8>,
    /// Each of these three is the worst service's.
    p99_before_ms: f64,
    p99_ms: f64,
    longest_wait_ms: f64,
    /// How many primaries the busiest node had, before and after. It is the one that is struck.
    led: [usize; 2],
    services: usize,
    changes_of_primary: u64,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    for &test in &arguments.test {
        let shares = match test {
            Test::Steal | Test::Freeze => Vec::from_iter(arguments.share.iter().copied().map(Some)),
            _ => vec![None],
        };
        shares.into_iter().try_for_each(|share| arguments.rig.print(&measure(arguments, test, share)?))?;
    }
    Ok(())
}

fn measure(arguments: &Arguments, test: Test, share: Option<u8>) -> Result<Outcome> {
    let Arguments { program, heap, rate, impatience, .. } = *arguments;
    let (rig, nodes) = Rig::up_apart(&arguments.rig, arguments.nodes)?;
    let line = program.command_line(heap, rig.scratch())?;
    let targets = at_once(0..arguments.services, |number| {
        let target = program.target(rig.start(&format!("s{number}"), &line, 3 * heap + (1 << 30))?);
        rig.as_client(|| preload(target, heap, PATIENCE)).map(|()| target)
    })?;
    rig.await_protection()?;
    let (seed, threads) = (rand::random(), Some(rig.client_cores.0.len()));
    let plan = Plan { rate, impatience, seed, threads, patience: PATIENCE, ..Plan::default() };
    let load = rig.as_client(|| {
        Load::start(&targets, &Plan { bursty: true, keep_waits: true, warm_up: CALM / 2, ..plan })
    })?;
    thread::sleep(CALM);
    if test == Test::Writers {
        let line = Program::Dispatch.command_line(1 << 20, rig.scratch())?.and(WRITING.map(String::from));
        at_once(0..WRITERS, |number| rig.start(&format!("w{number}"), &line, 1 << 30))?;
    }

    let before = rig.services()?;
    let busiest = nodes.iter().max_by_key(|node| led_by(node, &before)).context("it has nodes")?;
    let victims = nodes.iter().filter(|node| arguments.everywhere || node.machine == busiest.machine);
    let fault = Fault { arguments, share: share.unwrap_or(0), began: Instant::now(), is_over: false.into() };
    let after = thread::scope(|scope| {
        let striking = scope.spawn(|| at_once(victims, |node| fault.strike(&rig, test, node)));
        thread::sleep(arguments.duration);
        let after = rig.services();
        fault.is_over.store(true, Ordering::Relaxed);
        striking.join().expect("striking doesn't panic").and(after)
    })?;
    let report = checked(load)?;

    let worst = |is_struck: bool, figure: fn(Latency) -> f64| {
        greatest(report.services.iter().map(|service| {
            figure(Latency::of(service.waits.iter().filter(|it| (it.answered >= fault.began) == is_struck)))
        }))
    };
    let terms = |services: &[Status]| services.iter().map(|it| it.term).sum::<u64>();
    Ok(Outcome {
        test,
        share,
        p99_before_ms: worst(false, |it| it.p99_ms),
        p99_ms: worst(true, |it| it.p99_ms),
        longest_wait_ms: worst(true, |it| it.max_ms),
        led: [&before, &after].map(|services| led_by(busiest, services)),
        services: after.len(),
        changes_of_primary: terms(&after).saturating_sub(terms(&before)),
    })
}

fn led_by(node: &Apart, services: &[Status]) -> usize {
    services.iter().filter(|it| it.primary == Some(node.machine.to_string())).count()
}

struct Fault<'a> {
    arguments: &'a Arguments,
    share: u8,
    began: Instant,
    is_over: AtomicBool,
}

impl Fault<'_> {
    fn strike(&self, rig: &Rig, test: Test, node: &Apart) -> Result<()> {
        match test {
            Test::Calm | Test::Writers => Ok(()),
            Test::Flush => node.disk.set_least_flush(self.arguments.slow_flush),
            Test::Link => rig.lab()?.cap_link(node.machine, self.arguments.slow_mbit),
            Test::Steal => at_once(&node.cores.0, |core| {
                self.keep_taking(&Cores(vec![*core]), THIEFS_PERIOD, |span| {
                    let began = Instant::now();
                    while began.elapsed() < span {}
                    Ok(())
                })
            })
            .map(drop),
            Test::Freeze => {
                let lab = rig.lab()?;
                self.keep_taking(&rig.client_cores, SLOWNESS_PERIOD, |span| {
                    lab.stand_still(node.machine, span)
                })
            }
        }
    }

    /// Takes its share of each period, on a thread that comes before all others on these cores.
    fn keep_taking(
        &self,
        cores: &Cores,
        period: Duration,
        take: impl Fn(Duration) -> Result<()>,
    ) -> Result<()> {
        cores.enter()?;
        succeed(Command::new("chrt").args(["--fifo", "--pid", "99", &rustix::thread::gettid().to_string()]))?;
        while !self.is_over.load(Ordering::Relaxed) {
            let reached = self.began.elapsed().div_duration_f64(self.arguments.duration).min(1.0);
            let part = if self.arguments.by_degrees { reached } else { 1.0 };
            let taken = period.mul_f64(part * f64::from(self.share) / 100.0);
            take(taken)?;
            thread::sleep(period - taken);
        }
        Ok(())
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Self { p99_before_ms, p99_ms, longest_wait_ms, led: [before, after], .. } = self;
        self.test.serialize(&mut *out)?;
        self.share.iter().try_for_each(|share| write!(out, " {share}%"))?;
        write!(out, ": longest wait {longest_wait_ms:.0} ms, p99 {p99_before_ms:.0} to {p99_ms:.0} ms; ")?;
        write!(out, "it led {before}, then {after}; {} changes in {}", self.changes_of_primary, self.services)
    }
}
