//! The `understudy` command. Each subcommand lives in the module of its name.

use clap::Parser;

/// Runs unmodified Linux servers as fault-tolerant services.
#[derive(Parser)]
#[command(version)]
struct Arguments {}

fn main() {
    Arguments::parse();
}
