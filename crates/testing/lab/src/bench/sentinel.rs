//! `understudy bench sentinel`: the yardstick for a failover.

use std::fs;
use std::process::Command;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use super::native::{self, REDIS_REPLICAS, SERVER};
use super::service::Cluster;
use crate::dev::{Action, Machine, TemporaryLab};
use crate::load::Protocol;

const PORT: u16 = 26379;
const PATIENCE: Duration = Duration::from_secs(120);
const GLANCE: Duration = Duration::from_millis(5);

/// How long Redis Sentinel takes to name a new master that takes writes. Its clients must also reconnect
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// Sentinel's `down-after-milliseconds`. Its own default is 30s; this one is Understudy's patience
    #[arg(long, value_name = "DURATION", default_value = "200ms")]
    down_after: humantime::Duration,
    #[arg(long, default_value_t = 3)]
    runs: u32,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    for _ in 0..arguments.runs {
        let took = measure(&*Cluster::start(3)?, *arguments.down_after)?;
        println!(
            "Redis Sentinel, down after {}: a new master in {} ms",
            arguments.down_after,
            took.as_millis()
        );
    }
    Ok(())
}

fn measure(lab: &TemporaryLab, down_after: Duration) -> Result<Duration> {
    native::start_replicated_redis(lab)?;
    let (redis_port, down_after) = (Protocol::Redis.port(), down_after.as_millis());
    let settings = format!(
        "port {PORT}\nprotected-mode no\nsentinel monitor it {} {redis_port} 2\n\
         sentinel down-after-milliseconds it {down_after}\nsentinel failover-timeout it 2000\n",
        SERVER.address()
    );
    for machine in [SERVER].into_iter().chain(REDIS_REPLICAS) {
        let file = lab.folder(machine).join("sentinel.conf");
        fs::write(&file, &settings)?;
        lab.spawn(machine, Command::new("redis-server").arg(file).arg("--sentinel"))?;
    }
    let ask = |machine: Machine, port: u16, question: &str| {
        let mut command = Command::new("redis-cli");
        command
            .args(["-h", &machine.address().to_string(), "-p", &port.to_string()])
            .args(question.split(' '));
        lab.network(Machine::Clients)?.within(|| Ok(String::from_utf8(command.output()?.stdout)?))
    };
    for machine in REDIS_REPLICAS {
        let knows_all = |it: String| it.contains("num-slaves\n2") && it.contains("num-other-sentinels\n2");
        wait_until(|| ask(machine, PORT, "sentinel master it").map(knows_all))?;
    }

    lab.fault(Action::Kill, &[SERVER.into()])?;
    let killed = Instant::now();
    wait_until(|| {
        for sentinel in REDIS_REPLICAS {
            let named = ask(sentinel, PORT, "sentinel get-master-addr-by-name it")?;
            let is_named = |machine: &Machine| named.lines().next() == Some(&machine.address().to_string());
            if let Some(master) = REDIS_REPLICAS.into_iter().find(is_named) {
                return Ok(ask(master, redis_port, "set key value")?.starts_with("OK"));
            }
        }
        Ok(false)
    })?;
    Ok(killed.elapsed())
}

fn wait_until(mut holds: impl FnMut() -> Result<bool>) -> Result<()> {
    let deadline = Instant::now() + PATIENCE;
    while !holds()? {
        ensure!(Instant::now() < deadline, "gave up waiting for Sentinel");
        thread::sleep(GLANCE);
    }
    Ok(())
}
