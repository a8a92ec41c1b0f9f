//! The UDP ports that a node's replica processes share out among themselves.

use std::io;
use std::net::SocketAddr;

use anyhow::{Context, Result};
use hosting::Config;
use wire::Role;

/// Takes a free one, for traffic with holders of `role`. Those for gateways are even, and those for nodes are odd.
pub(super) fn bind<T>(config: &Config, role: Role, bind: impl Fn(SocketAddr) -> io::Result<T>) -> Result<T> {
    // From a random place, so that a new process seldom inherits the port that an old one had.
    let ports = config.replica_ports.clone();
    let ports = ports.clone().cycle().skip(rand::random_range(0..ports.len().max(1))).take(ports.len());
    let ports = ports.filter(|port| port.is_multiple_of(2) == (role == Role::Gateway));
    let bind = |port| bind(SocketAddr::new(config.listen.ip(), port));
    let taken =
        |bound: &io::Result<_>| bound.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::AddrInUse);
    Ok(ports.map(bind).find(|bound| !taken(bound)).context("every port for replicas is taken")??)
}
