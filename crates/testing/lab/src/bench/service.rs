//! The program that is measured, and the cluster that runs it.

use std::ops::Deref;
use std::process::Stdio;
use std::time::{Duration, Instant};
use std::{io, thread};

use anyhow::{Context, Result, ensure};
use control::health::State;
use control::status::ServiceStatus;
use wire::Durability;

use super::program::CommandLine;
pub use super::program::Program;
use crate::dev::{Lag, Lagging, Layout, Machine, TemporaryLab};
use crate::load::{Load, Plan, Report, Target};

const NAME: &str = "measured";
/// Enough to copy a large heap on a slow machine.
const PATIENCE: Duration = Duration::from_secs(300);
const SLOWNESS_MS: u32 = 200;
const GLANCE: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Options {
    #[arg(long, default_value_t = Program::Redis)]
    pub program: Program,
    /// Requests a second
    #[arg(long, default_value_t = 4000)]
    pub rate: u32,
    /// Fix the length of an epoch, as in `run`
    #[arg(long, value_name = "DURATION")]
    pub epoch: Option<humantime::Duration>,
    /// `memory` or `disk`, as in `run`
    #[arg(long, default_value_t)]
    pub durability: Durability,
    /// How many times to measure
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    pub runs: u32,
    /// Print the figures as one JSON object
    #[arg(long)]
    pub json: bool,
}

pub struct Cluster(TemporaryLab);

impl Cluster {
    /// One gateway, and disks with nothing between the node and the file system.
    pub fn start(nodes: u16) -> Result<Self> {
        Self::with(Layout { nodes, gateways: 1, ..Layout::default() })
    }

    /// As [`start`](Self::start), with the rest of the layout given.
    pub fn with(layout: Layout) -> Result<Self> {
        let layout = Layout { volatile_disks: false, ..layout };
        Ok(Self(TemporaryLab::up(layout, &crate::executable("understudy")?)?))
    }

    /// Runs the program as a service.
    pub fn protect(&self, options: &Options, heap: u64) -> Result<Target> {
        self.protect_as(NAME, options, heap, &[])
    }

    /// As [`protect`](Self::protect), with a name, and more flags for the program.
    pub fn protect_as(&self, name: &str, options: &Options, heap: u64, flags: &[String]) -> Result<Target> {
        let CommandLine { words, file } = options.program.command_line(heap, self.scratch())?;
        let command = [&words, flags].concat();
        let memory = 2 * heap + (1 << 30);
        let mut words = vec![format!("--memory={memory}"), format!("--durability={}", options.durability)];
        words.extend(options.epoch.map(|epoch| format!("--epoch={epoch}")));
        words.extend(file.map(|file| format!("--copy={0}:{0}", file.display())));
        let words = words.iter().map(String::as_str).chain(["--"]).chain(command.iter().map(String::as_str));
        self.order(&["run", name].into_iter().chain(words).collect::<Vec<_>>())?;
        Ok(options.program.target(self.status_of(name)?.address))
    }

    /// The length of an archive of one of the service's files, which is a kilobyte or two more than the file's.
    pub fn size_of(&self, path: &str) -> Result<u64> {
        let mut cp =
            self.command().args(["cp", &format!("{NAME}:{path}"), "-"]).stdout(Stdio::piped()).spawn()?;
        let size = io::copy(&mut cp.stdout.take().expect("it was piped"), &mut io::sink())?;
        ensure!(cp.wait()?.success(), "can't read {path}");
        Ok(size)
    }

    pub fn status(&self) -> Result<ServiceStatus> {
        self.status_of(NAME)
    }

    /// Waits for three current copies, with no replica on its way in or out.
    pub fn await_protection(&self) -> Result<ServiceStatus> {
        let deadline = Instant::now() + PATIENCE;
        loop {
            let status = self.status()?;
            if status.state == State::Protected && status.leaving.is_empty() && status.backups.len() == 2 {
                return Ok(status);
            }
            ensure!(Instant::now() < deadline, "the service did not become protected: {status:?}");
            thread::sleep(GLANCE);
        }
    }

    /// Returns once the heap is loaded and requests flow.
    pub fn load(&self, targets: &[Target], plan: &Plan) -> Result<Load> {
        let plan = Plan { patience: PATIENCE, ..plan.clone() };
        self.0.network(Machine::Clients)?.within(|| Load::start(targets, &plan))
    }

    /// Delays all that a node sends to the others, by less than would make its backups count as behind.
    pub fn slow_down(&self, machine: Machine) -> Result<Lagging> {
        let others: Vec<_> = self
            .0
            .layout()
            .machines()
            .into_iter()
            .filter(|it| matches!(it, Machine::Node(_)) && *it != machine)
            .collect();
        self.0.lag(machine, &others, Lag { delay_ms: SLOWNESS_MS, jitter_ms: 0, duplicate_percent: 0 })
    }

    /// Fills the heap ahead of the load that is measured.
    pub fn preload(&self, target: Target, heap: u64) -> Result<()> {
        checked(self.load(&[target], &Plan { heap: Some(heap), ..Plan::default() })?).map(drop)
    }
}

impl Deref for Cluster {
    type Target = TemporaryLab;

    fn deref(&self) -> &TemporaryLab {
        &self.0
    }
}

/// Ends a load. Figures from one with a reset or a wrong answer mean nothing.
pub fn checked(load: Load) -> Result<Report> {
    let report = load.finish()?;
    ensure!(report.ok, "clients saw violations:\n{report}");
    Ok(report)
}

pub fn primary_of(status: &ServiceStatus) -> Result<Machine> {
    Machine::of(status.primary.context("the service has no primary")?)
}
