//! The clients' one route to the services: equal-cost paths through the gateways that are healthy.
//!
//! This is what a top-of-rack switch does with BFD. The check is answered by the gateway's process and
//! not by its kernel, so a paused gateway counts as dead.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use ipnet::Ipv4Net;

use super::namespace::Tool;

/// `ip` takes only so many words in a command.
const MAX_HOPS: usize = 128;
const CHECK_EVERY: Duration = Duration::from_millis(100);
/// With the interval, less than the 0.6 s at which a Linux client resends for the second time.
const CHECK_TIMEOUT: Duration = Duration::from_millis(300);

/// Keeps the route to `services` up to date in the current namespace, for ever. `gateways` are the
/// addresses of their health checks.
pub fn route_through_healthy_gateways(services: Ipv4Net, gateways: &[SocketAddr]) -> Result<()> {
    let (results, checks) = mpsc::channel();
    for (index, &gateway) in gateways.iter().enumerate() {
        let results = results.clone();
        thread::spawn(move || {
            while results.send((index, is_healthy(gateway))).is_ok() {
                thread::sleep(CHECK_EVERY);
            }
        });
    }
    let mut healthy = vec![true; gateways.len()];
    for (index, result) in checks {
        if std::mem::replace(&mut healthy[index], result) == result {
            continue;
        }
        tracing::info!(gateway = %gateways[index].ip(), healthy = result, "a gateway's health changed");
        let hops = gateways.iter().zip(&healthy).filter(|(_, healthy)| **healthy);
        let hops: Vec<_> = hops.map(|(gateway, _)| gateway.ip()).collect();
        // With none left the route stays, since a client that has no route gets an error and not a stall.
        if !hops.is_empty() {
            Tool::Ip.run(&route(services, &hops))?;
        }
    }
    Ok(())
}

pub(super) fn route(services: Ipv4Net, gateways: &[impl std::fmt::Display]) -> String {
    let hops: String =
        gateways.iter().take(MAX_HOPS).map(|gateway| format!(" nexthop via {gateway}")).collect();
    format!("route replace {services}{hops}")
}

pub(super) fn is_healthy(gateway: SocketAddr) -> bool {
    check(gateway).unwrap_or(false)
}

fn check(gateway: SocketAddr) -> std::io::Result<bool> {
    let mut stream = TcpStream::connect_timeout(&gateway, CHECK_TIMEOUT)?;
    stream.set_read_timeout(Some(CHECK_TIMEOUT))?;
    stream.write_all(b"GET /health HTTP/1.0\r\n\r\n")?;
    let mut answer = String::new();
    stream.read_to_string(&mut answer)?;
    Ok(answer.split(' ').nth(1) == Some("200"))
}
