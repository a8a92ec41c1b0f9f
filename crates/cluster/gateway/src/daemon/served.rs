//! The addresses that this gateway takes packets for, their routes to its device, and what it offers routers.
//!
//! A service outside the services' network has a route of its own. That follows from its record, so it needs no etcd,
//! and the machines around that address stay within reach.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::net::Ipv4Addr;
use std::sync::atomic::Ordering;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use ipnet::Ipv4Net;
use routing::check::Offer;
use routing::news::News;
use routing::tools::{self, Tool};
use wire::traffic::MTU;

use super::{Common, Config};
use crate::Service;

/// Marks the routes that are ours to delete. No routing daemon is known by this number.
const PROTOCOL: &str = "117";
const RETRY_AFTER: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_millis(100);

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Served {
    network: Ipv4Net,
    /// Of the services that are neither removed nor staged.
    pub addresses: Arc<BTreeSet<Ipv4Addr>>,
    has_further: bool,
}

impl Served {
    pub fn new<'a>(network: Ipv4Net, services: impl IntoIterator<Item = &'a Service>) -> Self {
        let addresses = BTreeSet::from_iter(
            services.into_iter().filter(|it| !it.is_removed() && !it.is_staged).map(|it| it.address),
        );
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

    fn routes(&self) -> BTreeSet<Ipv4Net> {
        self.further().map(Ipv4Net::from).chain([self.network]).collect()
    }

    fn offer(&self, by_blocks: bool) -> Offer {
        let inside = self.addresses.iter().filter(|it| by_blocks && self.network.contains(*it));
        let blocks = inside.map(|it| routing::block_of(*it)).filter(|it| self.network.contains(it));
        let all = BTreeSet::from_iter(blocks.chain(self.routes()));
        Offer::new(all.into_iter().collect())
    }
}

/// Routers are offered an address only once its route here has been seen to. What the machine drops is put back, and
/// until that has worked the gateway is not fit.
pub(super) fn keep_routed(
    tables: &mpsc::Receiver<Served>,
    config: &Config,
    common: &Common,
) -> Result<Infallible> {
    let (mut news, mut served) = (News::follow()?, tables.recv()?);
    let (mut retry, mut is_new, mut routed) = (None, true, None);
    loop {
        let has_other_routes = is_new && routed.replace(served.routes()) != routed;
        if news.take() || has_other_routes || retry.is_some_and(|at| Instant::now() >= at) {
            let outcome = mend_routes(&config.device, &served);
            note_forwarding(config, common);
            match (&outcome, common.standing.lacks_routes.swap(outcome.is_err(), Ordering::Relaxed)) {
                (Err(error), false) => tracing::warn!("clients can't get through this gateway: {error:#}"),
                (Ok(()), true) => tracing::info!("clients can get through this gateway again"),
                _ => {}
            }
            retry = outcome.is_err().then(|| Instant::now() + RETRY_AFTER);
        }
        if is_new {
            common.standing.set_offer(served.offer(config.blocks));
        }
        let next = tables.recv_timeout(LOOK_EVERY).into_iter().chain(tables.try_iter()).last();
        (is_new, served) = (next.is_some(), next.unwrap_or(served));
    }
}

fn mend_routes(device: &str, served: &Served) -> Result<()> {
    let (link, wanted) = (tools::ask_ip(&["link", "show", "dev", device])?, served.routes());
    let mut script = String::new();
    if !link.contains(",UP") || !link.contains(&format!(" mtu {MTU} ")) {
        script += &format!("link set dev {device} up mtu {MTU}\n");
    }
    for network in wanted.difference(&tools::routed(&["dev", device])?) {
        let protocol = if *network == served.network { "boot" } else { PROTOCOL };
        script += &format!("route replace {network} dev {device} proto {protocol}\n");
    }
    // The device and its routes outlive the process.
    for network in tools::routed(&["dev", device, "proto", PROTOCOL])?.difference(&wanted) {
        script += &format!("route delete {network} dev {device} proto {PROTOCOL}\n");
    }
    if script.is_empty() {
        return Ok(());
    }
    Tool::Ip.run(&script).with_context(|| format!("can't route the services to {device}, and will try again"))
}

/// That is the operator's setting, and clients on this machine do without it.
fn note_forwarding(config: &Config, common: &Common) {
    let setting = std::fs::read(format!("/proc/sys/net/ipv4/conf/{}/forwarding", config.device));
    let is_off = !config.clients.is_empty() && setting.is_ok_and(|it| it.starts_with(b"0"));
    if !common.standing.lacks_forwarding.swap(is_off, Ordering::Relaxed) && is_off {
        tracing::warn!("clients on other machines get no answer: run `sysctl net.ipv4.ip_forward=1`");
    }
}
