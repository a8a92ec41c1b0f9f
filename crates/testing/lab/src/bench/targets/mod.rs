//! `understudy bench targets`: one program's figures, each beside its target.
//!
//! Loading a heap takes longer than measuring it. So every setup gets a cluster of its own, all are
//! loaded at once, and then one at a time is measured while the others are idle.

mod curve;
mod parts;
mod verdict;

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use wire::Durability;

use super::service::{Options, Program};
use super::subject::{Outcome, Setup, Subject, Trial};
use crate::load::Plan;
use crate::parallel::at_once;

const BASELINES_EPOCH: Duration = Duration::from_millis(25);

/// Latency, costs and throughput of one program, each beside its yardstick and its target
#[derive(Debug, clap::Args)]
#[command(mut_arg("runs", |runs| runs.default_value("3")))]
pub struct Arguments {
    #[command(flatten)]
    options: Options,
    #[arg(long, default_value = "latency,heap,costs,throughput,curve,backups", value_delimiter = ',')]
    parts: Vec<Part>,
    /// Resident, incompressible data, loaded beforehand
    #[arg(long, value_name = "SIZE", default_value = "1G", value_parser = dispatch::parse_size)]
    heap: u64,
    #[arg(long, value_name = "SIZE", default_value = "200M", value_parser = dispatch::parse_size)]
    small_heap: u64,
    #[arg(long, value_name = "SIZE", default_value = "2G", value_parser = dispatch::parse_size)]
    large_heap: u64,
    /// How long each run is measured
    #[arg(long, default_value = "10s")]
    duration: humantime::Duration,
    /// How long the load runs before that
    #[arg(long, value_name = "DURATION", default_value = "2s")]
    warm_up: humantime::Duration,
    /// The curve's loads, in requests a second. Each gets one run
    #[arg(
        long,
        value_name = "N,...",
        default_value = "1000,2000,4000,8000,16000,32000",
        value_delimiter = ','
    )]
    rates: Vec<u32>,
    /// Draw the curve in this SVG file
    #[arg(long, value_name = "FILE")]
    plot: Option<PathBuf>,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Part {
    /// Beside native, and the other durability
    Latency,
    /// The large heap against the small one
    Heap,
    /// Bytes, cores and memory, and cores when idle
    Costs,
    /// On 500 connections, and on one
    Throughput,
    /// Latency against load
    Curve,
    /// With a paused backup, and with a slow one
    Backups,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Contender {
    Native,
    RedisWait,
    /// As the options say.
    Main,
    OtherDurability,
    /// The baseline's epochs, with today's deltas.
    FixedEpochs,
    SmallHeap,
    LargeHeap,
}

struct Field<'a> {
    arguments: &'a Arguments,
    subjects: BTreeMap<Contender, Subject>,
    /// At the reference load.
    outcomes: BTreeMap<Contender, Outcome>,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    ensure!(!arguments.options.json, "for JSON, use `bench latency --json` on each setup");
    let is_possible =
        |it: &Contender| *it != Contender::RedisWait || arguments.options.program == Program::Redis;
    let contenders: BTreeSet<_> =
        arguments.parts.iter().flat_map(|part| part.contenders()).copied().filter(is_possible).collect();
    let began = Instant::now();
    let subjects = at_once(contenders, |contender| Ok((contender, contender.start(arguments)?)))?;
    println!("{} setups were loaded in {:.0?}", subjects.len(), began.elapsed());

    let mut field = Field { arguments, subjects: subjects.into_iter().collect(), outcomes: BTreeMap::new() };
    arguments.parts.iter().try_for_each(|part| match part {
        Part::Latency => field.latency(),
        Part::Heap => field.heap(),
        Part::Costs => field.costs(),
        Part::Throughput => field.throughput(),
        Part::Curve => field.curve(),
        Part::Backups => field.backups(),
    })
}

impl Part {
    fn contenders(self) -> &'static [Contender] {
        use Contender::*;
        match self {
            Self::Latency => &[Native, RedisWait, Main, OtherDurability, FixedEpochs],
            Self::Heap => &[SmallHeap, LargeHeap],
            Self::Costs => &[Native, RedisWait, Main],
            Self::Throughput => &[Native, Main],
            Self::Curve => &[Native, Main, FixedEpochs],
            Self::Backups => &[Main],
        }
    }
}

impl Contender {
    fn start(self, arguments: &Arguments) -> Result<Subject> {
        let Arguments { mut options, mut heap, .. } = *arguments;
        let mut setup = Setup::Protected;
        match self {
            Self::Native => setup = Setup::Native,
            Self::RedisWait => setup = Setup::RedisWait,
            Self::Main => {}
            Self::OtherDurability if options.durability == Durability::Disk => {
                options.durability = Durability::Memory;
            }
            Self::OtherDurability => options.durability = Durability::Disk,
            Self::FixedEpochs => options.epoch = Some(BASELINES_EPOCH.into()),
            Self::SmallHeap => heap = arguments.small_heap,
            Self::LargeHeap => heap = arguments.large_heap,
        }
        Subject::start(setup, options, heap)
    }
}

impl Field<'_> {
    fn reference(&self) -> Trial {
        let Arguments { options, warm_up, duration, .. } = *self.arguments;
        let plan = Plan { rate: options.rate, warm_up: *warm_up, ..Plan::default() };
        Trial { plan, duration: *duration, backup: None }
    }

    /// Runs a trial as often as the options say.
    fn measure(&self, contender: Contender, trial: &Trial) -> Result<Outcome> {
        let subject = &self.subjects[&contender];
        let runs = (0..self.arguments.options.runs).map(|_| subject.measure(trial));
        Ok(subject.sum_up(runs.collect::<Result<_>>()?))
    }

    /// Fills in `outcomes` for those of a part's contenders that an earlier part has not.
    fn measure_at_reference_load(&mut self, part: Part) -> Result<()> {
        for &contender in part.contenders() {
            if self.subjects.contains_key(&contender) && !self.outcomes.contains_key(&contender) {
                let outcome = self.measure(contender, &self.reference())?;
                println!("{outcome}");
                self.outcomes.insert(contender, outcome);
            }
        }
        Ok(())
    }
}
