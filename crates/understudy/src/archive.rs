//! `understudy archive`

use std::path::PathBuf;

use anyhow::Result;
use control::home::Home;
use vault::Key;
use wire::Role;

use crate::daemon::{DaemonOptions, Setup};

/// Run an archive, which keeps the history of each service that has --archive
#[derive(clap::Args)]
#[command(after_help = "\
It has no vote, and no service waits for it. Without --key, whoever can read its folder has those programs' secrets.

Example:
  understudy archive --home /etc/understudy/archive --data /var/lib/understudy/archive")]
pub struct Arguments {
    #[command(flatten)]
    daemon: DaemonOptions,
    /// Encrypt with the passphrase or random bytes in this file. A folder has one key, or none, from its first start on
    // Keeps the programs' secrets from whoever gets the disk. Off because a lost key loses all history. Turn it on if you
    // have a safe place for the key. See journal/decisions/archive.md.
    #[arg(long, value_name = "FILE", env = "UNDERSTUDY_ARCHIVE_KEY", hide_env_values = true)]
    key: Option<PathBuf>,
}

pub fn main(home: &Home, arguments: Arguments) -> Result<()> {
    let key = arguments.key.as_deref().map(Key::read).transpose()?;
    let Setup { cluster, credentials, machine, data } = arguments.daemon.set_up(home, Role::Archive)?;
    let runtime = tokio::runtime::Builder::new_multi_thread().enable_all().build()?;
    let Err(error) =
        runtime.block_on(archive::run((home, &data), key.as_ref(), (cluster, credentials), machine.listen));
    // Its threads may be in the middle of a point.
    runtime.shutdown_background();
    Err(error)
}
