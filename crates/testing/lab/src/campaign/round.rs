//! One round: a fresh cluster, its services and their load, some episodes of faults, and the record.

use std::fs;
use std::net::SocketAddrV4;
use std::path::Path;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use clap::ValueEnum;
use rand::prelude::*;
use wire::ServiceName;

use super::cast::Program;
use super::draw::{Kind, episode};
use super::etcd::EtcdWatch;
use super::host::Watch;
use super::stage::{Loads, Stage, is_past_mending};
use super::{Record, Run};
use crate::dev::{Layout, Machine, Target, TemporaryLab};
use crate::load::{Impatience, Load, Plan, preload};
use crate::parallel::at_once;

/// Between episodes, so that each failover has fresh state to carry.
const CALM: Duration = Duration::from_millis(300);
/// A round ends after this many episodes in a row with nothing to strike, and the checker says what was wrong.
const MOST_MISSES: usize = 10;
/// Enough for a large heap on a slow machine.
const FILLING: Duration = Duration::from_secs(300);

#[derive(Clone, Debug, clap::Args)]
pub struct Settings {
    #[arg(long, default_value_t = Layout::default().nodes)]
    nodes: u16,
    /// They take turns at the programs, and at the two durability modes
    #[arg(long, default_value_t = 6, value_parser = clap::value_parser!(u16).range(1..))]
    services: u16,
    /// [default: all]
    #[arg(long, value_delimiter = ',')]
    programs: Vec<Program>,
    /// Draw only these kinds of fault [default: all]
    #[arg(long, value_delimiter = ',', value_name = "KINDS")]
    only: Vec<Kind>,
    /// Requests a second, for each service
    #[arg(long, default_value_t = 300)]
    rate: u32,
    /// Send them as the benchmarks do, at random and in bursts
    #[arg(long)]
    bursty: bool,
    /// The busy connections to each service
    #[arg(long, default_value_t = 8)]
    connections: usize,
    #[command(flatten)]
    impatience: Impatience,
    /// The data in each service
    #[arg(long, default_value = "4M", value_parser = dispatch::parse_size)]
    heap: u64,
    /// How long the cluster may take to mend after an episode of faults
    #[arg(long, default_value = "60s", value_name = "DURATION")]
    mending: humantime::Duration,
    /// Fix the length of an epoch
    #[arg(long, value_name = "DURATION")]
    epoch: Option<humantime::Duration>,
}

pub struct Round<'a> {
    pub settings: &'a Settings,
    pub seed: u64,
    pub faults: usize,
    pub record: &'a Record,
    /// The `understudy` command.
    pub understudy: &'a Path,
}

impl Round<'_> {
    /// Leaves a record, and nothing else.
    pub fn play(&self) -> Result<()> {
        let layout = Layout { nodes: self.settings.nodes, instrumented: true, ..Layout::default() };
        let lab = TemporaryLab::up(layout, self.understudy)?;
        std::os::unix::fs::symlink(self.record.0.join(Record::TRACES), lab.traces())?;
        let played = lab.network(Machine::Clients)?.within(|| self.play_on(&lab));
        for machine in lab.layout().machines().into_iter().chain([Machine::Clients]) {
            fs::copy(lab.log(machine), self.record.path(Record::LOGS, &machine.to_string()))?;
        }
        played
    }

    fn play_on(&self, lab: &TemporaryLab) -> Result<()> {
        let output = lab.capture_output(&self.record.path(Record::CAPTURES, "gateways.pcap"))?;
        let surroundings = lab.capture_surroundings(&self.record.0.join(Record::SURROUNDINGS))?;
        let loads =
            at_once(0..usize::from(self.settings.services), |number| self.start_service(lab, number))?;
        let loads = Loads::from_iter(loads);

        let mut stage = Stage::new(lab, &loads, self.settings.mending.into(), self.seed)?;
        let mut random = StdRng::seed_from_u64(self.seed);
        let (mut services, mut mended) = stage.await_mending()?;
        let (watch, etcd) = (Watch::start(lab.scratch())?, EtcdWatch::start(lab)?);
        let mut misses = 0;
        while mended && stage.strikes.len() < self.faults && misses < MOST_MISSES {
            let struck_before = stage.strikes.len();
            services.retain(|service| !is_past_mending(service));
            if services.is_empty() {
                break;
            }
            thread::sleep(CALM);
            stage.play(&episode(
                random.random(),
                or_all(&self.settings.only),
                lab.layout(),
                &services,
                stage.gone(),
            ))?;
            misses = if stage.strikes.len() == struck_before { misses + 1 } else { 0 };
            (services, mended) = stage.await_mending()?;
        }
        let services = if mended { stage.await_mending()?.0 } else { services };

        let Stage { strikes, stuck_drains, refusals, .. } = stage;
        at_once(loads, |(name, (_, load))| {
            let report = serde_json::to_vec(&load.finish()?)?;
            Ok(fs::write(self.record.path(Record::LOADS, &format!("{name}.json")), report)?)
        })?;
        surroundings.finish()?;
        self.record.save_run(&Run {
            gateways: lab.layout().resolve(Target::Gateways)?,
            strikes,
            services,
            stuck_drains,
            refusals: refusals.into_inner().expect("no step has panicked"),
            etcd_silences: etcd.finish()?,
            clock_error_micros: 0,
            missed_packets: output.finish()?,
            host: watch.finish()?,
        })
    }

    fn start_service(
        &self,
        lab: &TemporaryLab,
        number: usize,
    ) -> Result<(ServiceName, (SocketAddrV4, Load))> {
        let (settings, programs) = (self.settings, or_all(&self.settings.programs));
        let program = programs[number % programs.len()];
        let turn = (number % programs.len() + number / programs.len()) as u64;
        let durability = if self.seed.wrapping_add(turn).is_multiple_of(2) { "disk" } else { "memory" };
        let name = format!("{}{number}-{durability}", program.name());

        let scratch = lab.scratch().join(&name);
        fs::create_dir_all(&scratch)?;
        let mut run = vec!["run".into(), name.clone(), format!("--durability={durability}")];
        run.extend(settings.epoch.map(|epoch| format!("--epoch={epoch}")));
        run.extend(program.arguments(self.understudy, &scratch, settings.heap)?);
        lab.order(&run)?;

        let address = SocketAddrV4::new(lab.status_of(&name)?.address, program.protocol().port());
        // Bulk transfers would fill the disk with captures if every service had them.
        let bulk = usize::from(self.seed % u64::from(settings.services) == number as u64);
        let plan = Plan {
            rate: settings.rate,
            bursty: settings.bursty,
            connections: settings.connections,
            impatience: settings.impatience,
            saves: 0.01,
            heap: Some(settings.heap),
            idle: 2,
            opening: 1,
            half_closed: bulk,
            transfers: bulk,
            patience: Duration::from_secs(15),
            history: Some(self.record.path(Record::HISTORIES, &format!("{name}.jsonl"))),
            seed: self.seed,
            ..Plan::default()
        };
        let target = program.protocol().at(*address.ip());
        preload(target, settings.heap, FILLING)?;
        Ok((name.parse()?, (address, Load::start(&[target], &plan)?)))
    }
}

fn or_all<T: ValueEnum>(chosen: &[T]) -> &[T] {
    if chosen.is_empty() { T::value_variants() } else { chosen }
}
