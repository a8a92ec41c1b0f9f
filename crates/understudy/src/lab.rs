//! Handing over to `understudy-lab`, which has the test equipment, so that the daemons link none of it.

use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::process::Command;

use anyhow::{Context, Result};

#[derive(clap::Args)]
#[command(disable_help_flag = true)]
pub struct Arguments {
    /// Add --help to see them
    #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
    arguments: Vec<OsString>,
}

/// Returns only if it can't.
pub fn hand_over() -> Result<()> {
    let lab = std::env::current_exe()?.with_file_name("understudy-lab");
    let error = Command::new(&lab).args(std::env::args_os().skip(1)).exec();
    Err(error)
        .with_context(|| format!("can't run {}: install the package, or the crate `lab` too", lab.display()))
}
