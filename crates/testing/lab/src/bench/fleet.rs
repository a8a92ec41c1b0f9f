//! A cluster with many services, seen and ordered about as an operator would.

use std::fmt::Write;
use std::ops::Deref;
use std::path::Path;
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Result, ensure};
use control::health::State;
use control::status::{NodeStatus, ServiceStatus};

use super::service::Program;
use crate::dev::{Layout, Machine, TemporaryLab};
use crate::load::{Load, Plan, Target};

/// How long a wait may go on while it comes no nearer to its end.
const PATIENCE: Duration = Duration::from_secs(120);
const GLANCE: Duration = Duration::from_secs(1);

/// A real fleet starts all at once, but here one machine has to fill every heap.
const STARTS_AT_ONCE: u32 = 200;

pub struct Fleet(TemporaryLab);

impl Fleet {
    pub fn up(layout: Layout) -> Result<Self> {
        Self::of(&crate::executable("understudy")?, layout)
    }

    pub fn of(understudy: &Path, layout: Layout) -> Result<Self> {
        Ok(Self(TemporaryLab::up(layout, understudy)?))
    }

    /// Starts `s1`, `s2` and so on from one file, which grows and is applied again.
    pub fn apply(&self, services: u32, heap: u64) -> Result<()> {
        let command = Program::Dispatch.command_line(heap, self.scratch())?.words;
        let (program, flags) = (&command[0], command[1..].join(" "));
        let mut lines = String::new();
        for number in 1..=services {
            writeln!(lines, "s{number} --copy '{program}:/dispatch' -- /dispatch {flags}")?;
            if number % STARTS_AT_ONCE == 0 || number == services {
                fs::write(self.scratch().join("services"), &lines)?;
                self.order(&["apply", "--file", "services"])?;
            }
        }
        Ok(())
    }

    pub fn order(&self, arguments: &[&str]) -> Result<()> {
        self.0.order(arguments).map(drop)
    }

    /// The Nth service gets an Nth of the `busiest` rate.
    pub fn load(&self, busiest: u32, plan: &Plan) -> Result<Load> {
        self.load_at(|rank| (busiest / rank).max(1), plan)
    }

    /// Services are counted from 1.
    pub fn load_at(&self, rate: impl Fn(u32) -> u32, plan: &Plan) -> Result<Load> {
        let target = |(service, rank): (&ServiceStatus, u32)| Target {
            rate: Some(rate(rank)),
            ..Program::Dispatch.target(service.address)
        };
        let targets: Vec<_> = self.services()?.iter().zip(1..).map(target).collect();
        self.network(Machine::Clients)?.within(|| Load::start(&targets, plan))
    }

    /// Waits until each service has three current copies on machines that run, and none on the move.
    /// Returns the most that were short of a copy meanwhile.
    pub fn await_protection(&self) -> Result<usize> {
        let mut most = 0;
        await_none("services are not protected", || {
            let (mut short, others) = self.split_off_unprotected(self.services()?);
            most = most.max(short.len());
            short.extend(others.into_iter().filter(|service| !service.leaving.is_empty()));
            Ok(short)
        })?;
        Ok(most)
    }

    /// Those that are short of a copy, or had one on a machine that is dead now, and then the others.
    pub fn split_off_unprotected(
        &self,
        seen: Vec<ServiceStatus>,
    ) -> (Vec<ServiceStatus>, Vec<ServiceStatus>) {
        let mut dead = self.layout().machines();
        dead.retain(|machine| !self.is_running(*machine));
        let dead: Vec<_> = dead.iter().map(Machine::to_string).collect();
        seen.into_iter().partition(|service| {
            service.state != State::Protected
                || service.members.iter().any(|member| dead.iter().any(|name| name == member.as_str()))
        })
    }

    /// Waits until no node is more than two below the mean, in replicas or in primaries.
    pub fn await_balance(&self) -> Result<()> {
        await_none("nodes have less than their share", || {
            let mut nodes = self.nodes()?;
            let mean = |count: fn(&NodeStatus) -> usize| nodes.iter().map(count).sum::<usize>() / nodes.len();
            let (replicas, primaries) = (mean(|node| node.replicas), mean(|node| node.primaries));
            nodes.retain(|node| node.replicas + 2 < replicas || node.primaries + 2 < primaries);
            Ok(nodes)
        })
    }
}

impl Deref for Fleet {
    type Target = TemporaryLab;

    fn deref(&self) -> &TemporaryLab {
        &self.0
    }
}

fn await_none<T: std::fmt::Debug>(complaint: &str, mut left: impl FnMut() -> Result<Vec<T>>) -> Result<()> {
    let (mut fewest, mut since) = (usize::MAX, Instant::now());
    loop {
        let left = left()?;
        let Some(first) = left.first() else { return Ok(()) };
        if left.len() < fewest {
            (fewest, since) = (left.len(), Instant::now());
        }
        ensure!(since.elapsed() < PATIENCE, "{} {complaint}, such as {first:?}", left.len());
        thread::sleep(GLANCE);
    }
}
