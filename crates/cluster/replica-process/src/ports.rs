//! The UDP ports that a node's replica processes share out among themselves.

use std::io;
use std::net::SocketAddr;

use anyhow::{Context, Result};
use hosting::Config;
use wire::{Credentials, Role, tunnel};

/// Takes a free one, for a tunnel to holders of `roles`. Those for gateways are even, and those for nodes are odd.
pub(super) fn bind(
    config: &Config,
    credentials: &Credentials,
    roles: &'static [Role],
) -> Result<tunnel::Socket> {
    // From a random place, so that a new process seldom inherits the port that an old one had.
    let ports = config.replica_ports.clone();
    let ports = ports.clone().cycle().skip(rand::random_range(0..ports.len().max(1))).take(ports.len());
    let ports = ports.filter(|port| port.is_multiple_of(2) == roles.contains(&Role::Gateway));
    let bind =
        |port| tunnel::Socket::bind(SocketAddr::new(config.listen.ip(), port), credentials.clone(), roles);
    let taken =
        |bound: &io::Result<_>| bound.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::AddrInUse);
    Ok(ports.map(bind).find(|bound| !taken(bound)).context("every port for replicas is taken")??)
}
