//! `understudy-lab`: the commands that try Understudy out, to which `understudy` hands over.

use std::path::PathBuf;
use std::process::ExitCode;

use clap::{Parser, Subcommand};
use control::home::Home;

/// Runs Understudy on one machine, loads it, breaks it and measures it.
#[derive(Parser)]
#[command(version, bin_name = "understudy")]
struct Arguments {
    /// The folder with a cluster's settings and credentials [default: ~/.understudy]
    #[arg(long, env = "UNDERSTUDY_HOME", global = true, value_name = "FOLDER", hide_env_values = true)]
    home: Option<PathBuf>,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    Dev(lab::dev::Arguments),
    Load(Box<lab::load::Arguments>),
    Bench(Box<lab::bench::Arguments>),
    Campaign(lab::campaign::Arguments),
}

fn main() -> ExitCode {
    let Arguments { home, command } = Arguments::parse();
    let outcome = match command {
        Command::Dev(arguments) => {
            Home::or_default(home).and_then(|home| lab::dev::command(&home, arguments))
        }
        Command::Load(arguments) => lab::load::command(*arguments),
        Command::Bench(arguments) => lab::bench::command(*arguments),
        Command::Campaign(arguments) => lab::campaign::command(arguments),
    };
    outcome
        .inspect_err(|error| eprintln!("understudy: {error:#}"))
        .map_or(ExitCode::FAILURE, |()| ExitCode::SUCCESS)
}
