//! `understudy bench save`

use std::fmt;
use std::process::{Command, Output};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde::Serialize;

use super::meter::Meter;
use super::service::{Cluster, Options, Program, checked};
use super::{mebibytes, native};
use crate::dev::Machine;
use crate::load::{Latency, Plan, Target};

const WARM_UP: Duration = Duration::from_secs(5);
const GLANCE: Duration = Duration::from_millis(500);

/// What clients and backups see of a `BGSAVE`: Redis forks, and the child writes the whole heap to a file
#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    options: Options,
    /// Resident, incompressible data, loaded beforehand
    #[arg(long, value_name = "SIZE", default_value = "2G", value_parser = dispatch::parse_size)]
    heap: u64,
    /// Save without compressing. The compressor rewrites a table of 256 KiB all the time, which is shipped too
    #[arg(long)]
    uncompressed: bool,
    /// Measure Redis without Understudy
    #[arg(long, conflicts_with_all = ["epoch", "durability"])]
    native: bool,
}

#[derive(Serialize)]
struct Save {
    native: bool,
    heap_bytes: u64,
    seconds: f64,
    /// Of the requests made meanwhile. The maximum is the stall.
    #[serde(flatten)]
    latency: Latency,
    /// The file is state like any other, so this much has to reach the backups.
    file_bytes: u64,
    /// Beyond what the load alone sent it beforehand.
    bytes_to_a_backup: u64,
}

struct Redis<'a> {
    cluster: &'a Cluster,
    target: Target,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    ensure!(arguments.options.program == Program::Redis, "only Redis saves in the background");
    let cluster = Cluster::start(3)?;
    let target = match arguments.native {
        true => native::start_saving_redis(&cluster)?,
        false => cluster.protect(&arguments.options, arguments.heap)?,
    };
    cluster.preload(target, arguments.heap)?;
    let redis = Redis { cluster: &cluster, target };
    redis.ask(&["config", "set", "rdbcompression", if arguments.uncompressed { "no" } else { "yes" }])?;
    for _ in 0..arguments.options.runs {
        let save = measure(&redis, arguments)?;
        println!("{}", if arguments.options.json { serde_json::to_string(&save)? } else { save.to_string() });
    }
    Ok(())
}

fn measure(redis: &Redis, arguments: &Arguments) -> Result<Save> {
    let Redis { cluster, target } = *redis;
    let backup = match arguments.native {
        true => native::REDIS_REPLICAS[0],
        false => Machine::of(cluster.await_protection()?.backups[0])?,
    };
    let plan = Plan { rate: arguments.options.rate, warm_up: WARM_UP, ..Plan::default() };
    let load = cluster.load(&[target], &plan)?;
    let before = Meter::start(cluster, backup)?;
    thread::sleep(WARM_UP);
    let usual_rate = before.read()?.received_bytes_per_second;

    let (meter, start) = (Meter::start(cluster, backup)?, Instant::now());
    redis.save()?;
    let (seconds, rate) = (start.elapsed().as_secs_f64(), meter.read()?.received_bytes_per_second);
    let latency = checked(load)?.total.latency;
    let file_bytes = match arguments.native {
        true => {
            cluster.folder(native::SERVER).join("dump.rdb").metadata().context("Redis left no file")?.len()
        }
        false => cluster.size_of("/dump.rdb")?,
    };
    Ok(Save {
        native: arguments.native,
        heap_bytes: arguments.heap,
        seconds,
        latency,
        file_bytes,
        bytes_to_a_backup: ((rate - usual_rate) * seconds) as u64,
    })
}

impl Redis<'_> {
    fn ask(&self, words: &[&str]) -> Result<String> {
        let address = self.target.address.ip().to_string();
        let ask = || Ok(Command::new("redis-cli").args(["-h", &address]).args(words).output()?);
        let Output { status, stdout, stderr } = self.cluster.network(Machine::Clients)?.within(ask)?;
        ensure!(status.success(), "redis-cli: {}", String::from_utf8_lossy(&stderr).trim_end());
        Ok(String::from_utf8(stdout)?)
    }

    fn save(&self) -> Result<()> {
        let answer = self.ask(&["bgsave"])?;
        ensure!(answer.contains("started"), "Redis answered BGSAVE with {answer}");
        loop {
            thread::sleep(GLANCE);
            let state = self.ask(&["info", "persistence"])?;
            if !state.contains("rdb_bgsave_in_progress:1") {
                ensure!(state.contains("rdb_last_bgsave_status:ok"), "the save failed:\n{state}");
                return Ok(());
            }
        }
    }
}

impl fmt::Display for Save {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Self { seconds, latency, .. } = self;
        let setup = if self.native { "native" } else { "understudy" };
        let [heap, file, sent] = [self.heap_bytes, self.file_bytes, self.bytes_to_a_backup].map(mebibytes);
        write!(out, "BGSAVE of {heap} MiB, {setup}: {seconds:.1} s, {latency}, a file of {file} MiB")?;
        if self.native { Ok(()) } else { write!(out, ", {sent} MiB more than usual to a backup") }
    }
}
