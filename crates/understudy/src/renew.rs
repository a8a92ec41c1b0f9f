//! `understudy renew`

use std::fs;
use std::path::PathBuf;

use anyhow::Result;
use control::home::Home;

/// Give folders that this cluster issued new keys and certificates, even if theirs have expired
#[derive(clap::Args)]
#[command(after_help = "\
Run it where the cluster's authority is. The old certificates stay valid until they expire:
if one was stolen, use `understudy revoke`.

Examples:
  understudy renew
  understudy renew ~/.understudy/issued/node-n1")]
pub struct Arguments {
    /// [default: the cluster's own folder, and all in its `issued`]
    #[arg(value_name = "FOLDER")]
    folders: Vec<PathBuf>,
}

pub fn main(home: &Home, Arguments { mut folders }: Arguments) -> Result<()> {
    if folders.is_empty() {
        let issued = fs::read_dir(home.issued_folder()).into_iter().flatten().flatten();
        folders = issued.map(|entry| entry.path()).chain([home.path().to_owned()]).collect();
        folders.sort();
    }
    for folder in folders {
        let issued = Home::new(folder)?;
        let renewed = home.renew(&issued)?;
        let until = humantime::format_rfc3339_seconds(renewed.expiry());
        say!("{} is renewed until {until}: {}", renewed.identity(), issued.credentials_folder().display());
    }
    say!("Copy each to its holder, and restart the daemons one at a time.");
    Ok(())
}
