//! `understudy issue`

use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::str::FromStr;

use anyhow::{Result, ensure};
use control::home::{Home, MachineConfig, default_port};
use wire::{Identity, Role};

/// Make the folder that one daemon or operator needs, or renew its certificate
#[derive(clap::Args)]
pub struct Arguments {
    /// node, gateway, control, etcd or admin
    role: Role,
    name: String,
    /// Where the daemon will listen
    #[arg(long, value_name = "IP[:PORT]")]
    address: Option<Address>,
    /// A node's rack
    #[arg(long)]
    rack: Option<String>,
    /// Where to put it [default: issued/ROLE-NAME in the cluster's folder]
    #[arg(long, value_name = "FOLDER")]
    out: Option<PathBuf>,
}

pub fn main(home: &Home, Arguments { role, name, address, rack, out }: Arguments) -> Result<()> {
    ensure!(address.is_some() || role == Role::Admin, "say where the {role} will listen, with --address");
    ensure!(rack.is_some() || role != Role::Node, "say which rack the node is in, with --rack");
    let machine = address.map(|address| MachineConfig { rack, ..MachineConfig::at(address.of(role)) });
    issue(home, Identity::new(role, &name)?, machine, out)
}

pub fn issue(
    home: &Home,
    holder: Identity,
    machine: Option<MachineConfig>,
    out: Option<PathBuf>,
) -> Result<()> {
    let (role, name) = (holder.role(), holder.name());
    let issued = Home::new(out.unwrap_or_else(|| home.path().join(format!("issued/{role}-{name}"))))?;
    home.issue(holder, machine.as_ref(), &issued)?;
    let folder = issued.path().display();
    match machine.map(|machine| machine.listen.ip()) {
        Some(ip) => println!("Copy {folder} to {ip}, and run there: understudy {role} --home FOLDER"),
        None => println!("Give {folder} to {name}, who sets UNDERSTUDY_HOME to it."),
    }
    Ok(())
}

/// An address whose port may be left to the default.
#[derive(Clone, Copy)]
pub struct Address(IpAddr, Option<u16>);

impl Address {
    pub fn of(self, role: Role) -> SocketAddr {
        SocketAddr::new(self.0, self.1.unwrap_or(default_port(role)))
    }
}

impl FromStr for Address {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let with_port = text.parse().map(|address: SocketAddr| Self(address.ip(), Some(address.port())));
        with_port
            .or(text.parse().map(|ip| Self(ip, None)))
            .map_err(|_| "give an IP address, with or without a port")
    }
}
