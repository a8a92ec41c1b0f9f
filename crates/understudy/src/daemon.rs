//! What the daemons share: their settings, their logs and their limits.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use control::home::{ClusterConfig, Home, MachineConfig, create_private_folder};
pub use hosting::start_logging;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use wire::{Credentials, Role};

/// Each overrides the key of the same name in the home's `machine.toml`.
#[derive(clap::Args)]
pub struct DaemonOptions {
    /// Where to listen, which must also be how the others reach this machine
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// The daemon's disk folder [default: `data` in its home]
    #[arg(long, value_name = "FOLDER")]
    data: Option<PathBuf>,
}

pub struct Setup {
    pub cluster: ClusterConfig,
    pub credentials: Credentials,
    pub machine: MachineConfig,
    pub data: PathBuf,
}

pub fn allow_most_files() -> Result<()> {
    let most = getrlimit(Resource::Nofile).maximum;
    Ok(setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most })?)
}

impl DaemonOptions {
    /// Reads a daemon's home, and makes this process fit to be that daemon.
    pub fn set_up(self, home: &Home, role: Role) -> Result<Setup> {
        let (cluster, credentials) = (home.cluster()?, home.credentials(role)?);
        let mut machine = home.machine()?;
        machine.listen = self.listen.unwrap_or(machine.listen);
        ensure!(
            !machine.listen.ip().is_unspecified(),
            "listen on the address by which the others reach this machine"
        );
        let data = match self.data {
            Some(data) => std::path::absolute(data)?,
            None => home.data_folder(Some(&machine)),
        };
        create_private_folder(&data)?;

        allow_most_files()?;
        start_logging();
        Ok(Setup { cluster, credentials, machine, data })
    }
}
