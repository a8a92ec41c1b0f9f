//! The host's programs that configure its network.

use std::io::{self, Write};
use std::process::{Command, Stdio};

use anyhow::{Result, anyhow, ensure};

/// Each of them reads a script.
#[derive(Clone, Copy)]
pub enum Tool {
    Ip,
    Tc,
    Nft,
}

impl Tool {
    pub fn run(self, script: &str) -> Result<()> {
        let (program, flag, package) = match self {
            Self::Ip => ("ip", "-batch", "iproute2"),
            Self::Tc => ("tc", "-batch", "iproute2"),
            Self::Nft => ("nft", "-f", "nftables"),
        };
        let mut child = command(program)
            .args([flag, "-"])
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::piped())
            .spawn()
            .map_err(not_run(program, package))?;
        let written = writeln!(child.stdin.take().expect("it is piped"), "{script}");
        let output = child.wait_with_output()?;
        ensure!(output.status.success(), "{program}: {}", String::from_utf8_lossy(&output.stderr).trim());
        Ok(written?)
    }
}

/// Says why a program didn't start.
pub fn not_run(program: &str, package: &str) -> impl FnOnce(io::Error) -> anyhow::Error {
    move |error| match error.kind() {
        io::ErrorKind::NotFound => anyhow!("can't run {program}: install the package {package}"),
        _ => anyhow!("can't run {program}: {error}"),
    }
}

/// A program that may be in a folder which only root's `PATH` has.
pub fn command(program: &str) -> Command {
    // Giving the child another PATH would have it made by `fork`, which stalls every thread of a large caller.
    let path = std::env::var("PATH").unwrap_or_default() + ":/usr/sbin:/sbin";
    let found = std::env::split_paths(&path).map(|folder| folder.join(program)).find(|file| file.exists());
    Command::new(found.unwrap_or(program.into()))
}
