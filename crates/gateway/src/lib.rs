//! Forwards packets between clients and primaries, and fences old primaries.
#![allow(unused_variables, clippy::todo)]
pub use ipnet::Ipv4Net;
use serde::{Deserialize, Serialize};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Config {
    /// The folder with this gateway's credentials, which also give it its name.
    pub credentials: PathBuf,
    /// The tunnel's UDP address.
    pub listen: SocketAddr,
    /// The name of the TUN device to make.
    pub device: String,
    /// The range of service addresses, which is routed to the device.
    pub services: Ipv4Net,
    /// Clients on other machines that this gateway can deliver to. It always serves its own machine.
    pub clients: Vec<Ipv4Net>,
    /// Where the table is kept, so that a gateway can start with etcd down.
    pub table_file: Option<PathBuf>,
}

/// A line of the gateway's table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Service {
    pub id: wire::ServiceId,
    pub address: Ipv4Addr,
    /// The daemons of the nodes that may have a replica, leaving ones included.
    pub nodes: Vec<SocketAddr>,
}

#[derive(Clone, Debug)]
pub enum Update {
    /// The whole table.
    Replace(Vec<Service>),
    Put(Service),
    Remove(wire::ServiceId),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    pub packets_in: u64,
    pub packets_out: u64,
}

pub struct Daemon;
#[derive(Clone)]
pub struct Handle;

impl Daemon {
    /// Makes the device and its route, binds the tunnel, and loads the table's file.
    pub fn start(config: Config) -> anyhow::Result<(Daemon, Handle)> {
        todo!()
    }
    /// Forwards on this thread until `Handle::stop`.
    pub fn run(self) -> anyhow::Result<()> {
        todo!()
    }
}

impl Handle {
    pub fn update(&self, update: Update) {
        todo!()
    }
    /// Asks the forwarding thread, so an answer also shows that it is well.
    pub fn counters(&self, patience: std::time::Duration) -> Option<Counters> {
        todo!()
    }
    pub fn stop(&self) {
        todo!()
    }
}
