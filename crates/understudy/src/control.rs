//! `understudy control`

use std::time::Duration;

use anyhow::Result;
use control::home::Home;
use control::placement::Timeouts;
use wire::Role;

use crate::daemon::{DaemonOptions, Setup};

const THREADS: usize = 4;

/// Run a control daemon: the API, and the controller when it is elected
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  understudy control --home /etc/understudy/control --data /var/lib/understudy/control"
)]
pub struct Arguments {
    #[command(flatten)]
    daemon: DaemonOptions,
    /// How long a node may be down, after the seven seconds that it takes to tell, before its replicas are replaced [default: 8s]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    grace: Option<Duration>,
    /// How long a node must be up before load is moved to it for balance [default: 30s]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    settle: Option<Duration>,
}

pub fn main(home: &Home, arguments: Arguments) -> Result<()> {
    let Setup { cluster, credentials, machine, data } = arguments.daemon.set_up(home, Role::Control)?;
    let usual = Timeouts::default();
    let timeouts = Timeouts {
        grace: arguments.grace.unwrap_or(usual.grace),
        settle: arguments.settle.unwrap_or(usual.settle),
        ..usual
    };
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(THREADS).enable_all().build()?;
    let Err(error) =
        runtime.block_on(control::daemon::run((home, data), cluster, credentials, machine.listen, timeouts));
    Err(error)
}
