//! The `understudy` command. Each subcommand lives in the module of its name.

mod program;
mod sandbox;

use std::process::ExitCode;

use clap::Parser;

/// Runs unmodified Linux servers as fault-tolerant services.
#[derive(Parser)]
#[command(version)]
enum Command {
    /// Run a program in the sandbox, with no cluster
    Sandbox(sandbox::Arguments),
}

fn main() -> ExitCode {
    let result = match Command::parse() {
        Command::Sandbox(arguments) => sandbox::run(arguments),
    };
    result.unwrap_or_else(|error| {
        eprintln!("understudy: {error:#}");
        ExitCode::FAILURE
    })
}
