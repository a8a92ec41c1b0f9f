//! Small libraries that are loaded into the daemons, and change what their machine seems to do.

use std::fs;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};

/// Compiles C for `LD_PRELOAD`.
pub fn build_library(text: &str, library: &Path) -> Result<()> {
    let source = library.with_extension("c");
    fs::write(&source, text)?;
    let built = Command::new("cc")
        .args(["-O2", "-shared", "-fPIC", "-o"])
        .args([library, &source])
        .output()
        .context("can't run cc: install the package build-essential")?;
    ensure!(built.status.success(), "cc: {}", String::from_utf8_lossy(&built.stderr));
    Ok(())
}
