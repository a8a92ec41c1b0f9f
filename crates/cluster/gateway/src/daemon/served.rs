//! The addresses that this gateway takes packets for, their routes to its device, and what it offers routers.
//!
//! A service outside the services' network has a route of its own. That follows from its record, so it needs no etcd,
//! and the machines around that address stay within reach.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::net::Ipv4Addr;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::{Context, Result};
use ipnet::Ipv4Net;
use routing::check::Offer;
use routing::tools::{self, Tool};

use super::Common;
use crate::Service;

/// Marks the routes that are ours to delete. No routing daemon is known by this number.
const PROTOCOL: &str = "117";
const RETRY_AFTER: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Served {
    network: Ipv4Net,
    /// Of the services that are not removed.
    pub addresses: Arc<BTreeSet<Ipv4Addr>>,
    has_further: bool,
}

impl Served {
    pub fn new<'a>(network: Ipv4Net, services: impl IntoIterator<Item = &'a Service>) -> Self {
        let addresses =
            BTreeSet::from_iter(services.into_iter().filter(|it| !it.is_removed()).map(|it| it.address));
        let has_further = addresses.iter().any(|it| !network.contains(it));
        Self { network: network.trunc(), addresses: Arc::new(addresses), has_further }
    }

    pub fn contains(&self, address: &Ipv4Addr) -> bool {
        self.network.contains(address) || self.has_further && self.addresses.contains(address)
    }

    pub fn with(&self, services: &[Service]) -> Self {
        Self::new(self.network, services)
    }

    fn further(&self) -> impl Iterator<Item = Ipv4Addr> {
        self.addresses.iter().copied().filter(|it| !self.network.contains(it))
    }

    fn offer(&self, by_blocks: bool) -> Offer {
        let inside = self.addresses.iter().filter(|it| by_blocks && self.network.contains(*it));
        let blocks = inside.map(|it| routing::block_of(*it)).filter(|it| self.network.contains(it));
        let all = BTreeSet::from_iter(blocks.chain(self.further().map(Ipv4Net::from)).chain([self.network]));
        Offer::new(all.into_iter().collect())
    }
}

/// Routers are offered an address only once its route here has been seen to.
pub(super) fn keep_routed(
    tables: &mpsc::Receiver<Served>,
    (device, by_blocks): (&str, bool),
    common: &Common,
) -> Result<Infallible> {
    let (mut served, mut routed, mut has_warned) = (tables.recv()?, None, false);
    loop {
        served = tables.try_iter().last().unwrap_or(served);
        let wanted = BTreeSet::from_iter(served.further());
        routed = change_routes(device, routed, &wanted).map(|()| wanted).map_or_else(
            |error| {
                if !std::mem::replace(&mut has_warned, true) {
                    tracing::warn!(
                        "can't route further addresses to {device}, and will try again: {error:#}"
                    );
                }
                None
            },
            Some,
        );
        common.standing.set_offer(served.offer(by_blocks));
        served = if routed.is_some() {
            tables.recv()?
        } else {
            tables.recv_timeout(RETRY_AFTER).unwrap_or(served)
        };
    }
}

fn change_routes(device: &str, known: Option<BTreeSet<Ipv4Addr>>, wanted: &BTreeSet<Ipv4Addr>) -> Result<()> {
    // The device and its routes outlive the process.
    let list = || {
        let shown = tools::command("ip").args(["route", "show", "dev", device, "proto", PROTOCOL]).output();
        let shown = String::from_utf8(shown.context("can't run ip")?.stdout)?;
        anyhow::Ok(shown.lines().filter_map(|line| line.split(' ').next()?.parse().ok()).collect())
    };
    let known = known.map_or_else(list, Ok)?;
    let line = |verb, address| format!("route {verb} {address} dev {device} proto {PROTOCOL}\n");
    let (new, gone) = (wanted.difference(&known), known.difference(wanted));
    let script =
        String::from_iter(new.map(|it| line("replace", it)).chain(gone.map(|it| line("delete", it))));
    if script.is_empty() { Ok(()) } else { Tool::Ip.run(&script) }
}
