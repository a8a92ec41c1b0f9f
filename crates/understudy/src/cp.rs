//! `understudy cp`

use std::fs;
use std::io::{self, Seek};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use control::fleet::Scope;
use control::home::Home;
use wire::ServiceName;

use crate::operator::with_cluster;

/// Copy a file or folder out of a service, also one that has exited
#[derive(clap::Args)]
#[command(after_help = "Example:\n  understudy cp kv:/data/dump.rdb .")]
pub struct Arguments {
    #[arg(value_name = "NAME:PATH", value_parser = parse_source)]
    source: (ServiceName, String),
    /// A folder to put it in, a new name for it, or - for a tar archive on standard output
    destination: PathBuf,
}

pub fn main(home: &Home, Arguments { source: (name, path), destination }: Arguments) -> Result<()> {
    with_cluster(home, async |cluster| {
        let survey = cluster.survey(Scope::Service(name)).await?;
        let (fleet, service) = (&survey.fleet, survey.service(name)?);
        if destination == Path::new("-") {
            return cluster.read_files(fleet, service, &path, &mut io::stdout().lock()).await;
        }
        let mut archive = tempfile::tempfile()?;
        cluster.read_files(fleet, service, &path, &mut archive).await?;
        archive.rewind()?;
        unpack(archive, &destination).with_context(|| format!("can't write {}", destination.display()))
    })
}

/// The archive has one thing at its top. The program chose every name in it, and `tar` lets none of
/// them lead outside the folder that it unpacks into.
fn unpack(archive: fs::File, destination: &Path) -> io::Result<()> {
    let mut archive = tar::Archive::new(archive);
    if destination.is_dir() {
        return archive.unpack(destination);
    }
    let beside = std::path::absolute(destination)?.with_file_name("");
    let scratch = tempfile::tempdir_in(beside)?;
    archive.unpack(scratch.path())?;
    match &fs::read_dir(scratch.path())?.collect::<io::Result<Vec<_>>>()?[..] {
        [only] => fs::rename(only.path(), destination),
        _ => fs::rename(scratch.path(), destination),
    }
}

fn parse_source(text: &str) -> Result<(ServiceName, String), String> {
    let (name, path) = text.split_once(':').ok_or("write it as NAME:PATH; files go in with `run --copy`")?;
    Ok((name.parse().map_err(|error: wire::BadName| error.to_string())?, path.to_owned()))
}
