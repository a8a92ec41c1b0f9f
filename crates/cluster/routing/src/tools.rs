//! The host's programs that configure its network.

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::net::Ipv4Addr;
use std::process::{Command, Stdio};

use anyhow::{Result, anyhow, ensure};
use ipnet::Ipv4Net;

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

/// The networks of the routes that `ip route show` selects by these words. One with a metric only stands by.
pub fn routed(selectors: &[&str]) -> Result<BTreeSet<Ipv4Net>> {
    let shown = ask_ip(&[&["route", "show"], selectors].concat())?;
    let names = shown.lines().filter(|it| !it.contains(" metric ")).filter_map(|it| it.split(' ').next());
    Ok(names.filter_map(|it| it.parse().ok().or(it.parse::<Ipv4Addr>().ok().map(Ipv4Net::from))).collect())
}

pub fn ask_ip(arguments: &[&str]) -> Result<String> {
    let output = command("ip").args(arguments).output().map_err(not_run("ip", "iproute2"))?;
    ensure!(output.status.success(), "ip: {}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(String::from_utf8_lossy(&output.stdout).into_owned())
}

/// A program that may be in a folder which only root's `PATH` has.
pub fn command(program: &str) -> Command {
    // Giving the child another PATH would have it made by `fork`, which stalls every thread of a large caller.
    let path = std::env::var("PATH").unwrap_or_default() + ":/usr/sbin:/sbin";
    let found = std::env::split_paths(&path).map(|folder| folder.join(program)).find(|file| file.exists());
    Command::new(found.unwrap_or(program.into()))
}
