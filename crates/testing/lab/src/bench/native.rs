//! The yardsticks: the same program with no Understudy, on the same machines and the same switch.

use std::process::Command;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use super::service::Program;
use crate::dev::{Machine, TemporaryLab};
use crate::load::{Protocol, Target};

pub const SERVER: Machine = Machine::Node(1);
pub const REDIS_REPLICAS: [Machine; 2] = [Machine::Node(2), Machine::Node(3)];
const PATIENCE: Duration = Duration::from_secs(60);

pub fn start(lab: &TemporaryLab, program: Program, heap: u64) -> Result<Target> {
    lab.spawn(SERVER, &command(lab, program, heap)?)?;
    Ok(program.target(SERVER.address()))
}

/// Redis, with its files in its machine's folder.
pub fn start_saving_redis(lab: &TemporaryLab) -> Result<Target> {
    lab.spawn(SERVER, command(lab, Program::Redis, 0)?.arg("--dir").arg(lab.folder(SERVER)))?;
    Ok(Program::Redis.target(SERVER.address()))
}

/// Redis with two replicas of its own. Returns when both follow it.
pub fn start_replicated_redis(lab: &TemporaryLab) -> Result<Target> {
    let (address, port) = (SERVER.address().to_string(), Protocol::Redis.port().to_string());
    lab.spawn(
        SERVER,
        command(lab, Program::Redis, 0)?.args(["--repl-diskless-sync-delay", "0"]).args(
            // Loading the heap must not outrun the replicas so far that they are dropped.
            ["--client-output-buffer-limit", "replica", "0", "0", "0"],
        ),
    )?;
    for replica in REDIS_REPLICAS {
        let mut redis = command(lab, Program::Redis, 0)?;
        lab.spawn(replica, redis.args(["--replicaof", &address, &port, "--dir"]).arg(lab.folder(replica)))?;
    }
    let ask = || Ok(Command::new("redis-cli").args(["-h", &address, "info", "replication"]).output()?.stdout);
    let deadline = Instant::now() + PATIENCE;
    while String::from_utf8(lab.network(Machine::Clients)?.within(ask)?)?.matches("state=online").count() < 2
    {
        ensure!(Instant::now() < deadline, "Redis's replicas did not come online");
        thread::sleep(Duration::from_millis(100));
    }
    Ok(Program::Redis.target(SERVER.address()))
}

fn command(lab: &TemporaryLab, program: Program, heap: u64) -> Result<Command> {
    let words = program.command_line(heap, lab.scratch())?.words;
    let mut command = Command::new(&words[0]);
    command.args(&words[1..]);
    Ok(command)
}
