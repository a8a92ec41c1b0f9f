//! The `dispatch` command.

use std::net::{Ipv4Addr, TcpListener};
use std::process::ExitCode;

use clap::Parser;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

const BACKLOG: i32 = 4096;

/// A stateful server for tests, whose answers prove that its history is unbroken.
#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 7000)]
    port: u16,
    #[command(flatten)]
    settings: dispatch::Settings,
}

fn main() -> ExitCode {
    let Err(error) = run(&Arguments::parse()) else { return ExitCode::SUCCESS };
    eprintln!("dispatch: {error}");
    ExitCode::FAILURE
}

fn run(arguments: &Arguments) -> std::io::Result<()> {
    let most_files = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: most_files, maximum: most_files })?;
    let listener = TcpListener::bind((Ipv4Addr::UNSPECIFIED, arguments.port))?;
    rustix::net::listen(&listener, BACKLOG)?;
    dispatch::run(&listener, &arguments.settings)
}
