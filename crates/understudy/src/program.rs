//! The options that say what a program is and what it sees, which `sandbox` and `run` share.

use std::path::PathBuf;

use anyhow::{Context, Result};
use control::size::parse_size;
use image::BlobStore;
use sandbox::base::{self, CopySpec};
use tempfile::TempDir;
use wire::ProgramSpec;

#[derive(clap::Args, Clone, Debug, PartialEq)]
#[command(next_help_heading = "Program options")]
pub struct ProgramOptions {
    /// Set an environment variable
    #[arg(long, short, value_name = "KEY=VALUE", value_parser = parse_variable)]
    env: Vec<String>,
    /// Copy a file or folder in at the start
    #[arg(long, value_name = "HOST_PATH[:GUEST_PATH]")]
    copy: Vec<CopySpec>,
    /// The folder to start in
    #[arg(long, short, value_name = "DIR")]
    workdir: Option<String>,
    /// Take the files, and by default the command, from an image, and not from this machine
    #[arg(long, value_name = "OCI_LAYOUT_OR_TAR")]
    image: Option<PathBuf>,
    /// The limit on pages touched, the program's files included
    #[arg(long, short, value_name = "SIZE", default_value = "4G", value_parser = parse_size)]
    memory: u64,
    /// Hide every processor feature but these, named as in /proc/cpuinfo
    #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
    cpu_features: Option<Vec<String>>,
    /// The program and its arguments
    #[arg(value_name = "COMMAND", trailing_var_arg = true, required_unless_present = "image")]
    command: Vec<String>,
}

impl ProgramOptions {
    /// Puts the contents of the image and of the copies in `blobs`.
    pub fn into_spec(self, blobs: &BlobStore) -> Result<ProgramSpec> {
        let Self { env, copy, workdir, image, memory, cpu_features, command } = self;
        let mut spec = ProgramSpec { command, env, workdir, memory, cpu_features, ..ProgramSpec::default() };
        if let Some(path) = image {
            let advice = || {
                format!(
                    "can't use the image {}, which should be an OCI layout or a tar of one",
                    path.display()
                )
            };
            base::use_image(&mut spec, &path, blobs).with_context(advice)?;
        }
        for copy in &copy {
            base::add_copy(&mut spec, copy, blobs)?;
        }
        Ok(spec)
    }
}

/// A private blob store that lasts as long as the folder beside it.
pub fn scratch_blobs() -> Result<(BlobStore, TempDir)> {
    let private = std::os::unix::fs::PermissionsExt::from_mode(0o700);
    let folder = tempfile::Builder::new().prefix("understudy-").permissions(private).tempdir();
    let folder = folder.context("can't make a temporary folder: set TMPDIR to one that has room")?;
    Ok((BlobStore::open(folder.path())?, folder))
}

fn parse_variable(text: &str) -> Result<String, &'static str> {
    match text.split_once('=') {
        Some((key, _)) if !key.is_empty() => Ok(text.into()),
        _ => Err("write it as KEY=VALUE"),
    }
}
