//! The yardsticks: the same program with no Understudy, on the same machines and the same switch.

use std::process::Command;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use super::service::Program;
use crate::dev::{Lab, Machine};
use crate::load::Target;

pub const SERVER: Machine = Machine::Node(1);
pub const REDIS_REPLICAS: [Machine; 2] = [Machine::Node(2), Machine::Node(3)];
const PATIENCE: Duration = Duration::from_secs(60);

pub fn start(lab: &Lab, program: Program, heap: u64) -> Result<Target> {
    lab.spawn(SERVER, &command(program, heap)?)?;
    Ok(program.target(SERVER.address()))
}

/// Redis with two replicas of its own. Returns when both follow it.
pub fn start_replicated_redis(lab: &Lab) -> Result<Target> {
    let (address, port) = (SERVER.address().to_string(), Program::Redis.port().to_string());
    lab.spawn(
        SERVER,
        command(Program::Redis, 0)?.args(["--repl-diskless-sync-delay", "0"]).args(
            // Loading the heap must not outrun the replicas so far that they are dropped.
            ["--client-output-buffer-limit", "replica", "0", "0", "0"],
        ),
    )?;
    for replica in REDIS_REPLICAS {
        let mut redis = command(Program::Redis, 0)?;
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

fn command(program: Program, heap: u64) -> Result<Command> {
    let words = program.command_line(heap)?;
    let mut command = Command::new(&words[0]);
    command.args(&words[1..]);
    Ok(command)
}
