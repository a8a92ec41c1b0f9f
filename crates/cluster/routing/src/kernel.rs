//! Routes in this machine's own table: for each network, equal-cost paths through the best of the gateways.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use ipnet::Ipv4Net;

use crate::news::News;
use crate::tools::{self, Tool};
use crate::watch::{USUAL_ROUND, Watch};
use crate::{Rank, blocks};

pub const USUAL_INTERVAL: Duration = USUAL_ROUND;
/// `ip` takes only so many words in a command.
const MAX_HOPS: usize = 128;
/// Marks the routes that are ours. No routing daemon is known by this number.
const PROTOCOL: &str = "118";
const RETRY_AFTER: Duration = Duration::from_millis(500);

pub struct Settings {
    /// These are routed from the start, whoever answers.
    pub networks: Vec<Ipv4Net>,
    /// Whether to route those too that the gateways name outside them.
    pub follows: bool,
    /// Where they answer checks.
    pub gateways: Vec<SocketAddrV4>,
    pub interval: Duration,
}

impl Settings {
    fn covers(&self, network: &Ipv4Net) -> bool {
        self.networks.iter().any(|it| it.contains(network))
    }
}

type Routes = BTreeMap<Ipv4Net, Vec<Ipv4Addr>>;

/// Keeps the routes up to date, for ever. They stay when this process ends.
pub fn keep_routes(settings: &Settings) -> Result<Infallible> {
    let Settings { networks, gateways, .. } = settings;
    let hops = Vec::from_iter(gateways.iter().map(|it| *it.ip()));
    ensure!(BTreeSet::from_iter(&hops).len() == hops.len(), "a gateway is named twice");
    if let Some(network) = networks.iter().find(|it| hops.iter().any(|hop| it.contains(hop))) {
        anyhow::bail!("{network} has a gateway's own address in it: name the services' network");
    }
    let (mut watch, mut news) = (Watch::new(gateways, settings.interval)?, News::follow()?);
    // After a restart, the routes that are there are better than a guess.
    while !watch.has_waited() {
        watch.turn();
    }
    let mut routes = Routes::from_iter(networks.iter().map(|network| (*network, hops.clone())));
    choose(settings, &watch, &mut routes);
    Tool::Ip.run(&changes(&left_behind(settings)?, &routes)).context(
        "can't set the routes: that takes root or CAP_NET_ADMIN, and gateways on this machine's own links",
    )?;
    let (mut installed, mut retry) = (routes.clone(), None);
    loop {
        let (has_ranks, has_news) = (watch.turn(), news.take());
        let has_lost_any = has_news && lacks_any(&installed).unwrap_or(true);
        if !has_ranks && !has_lost_any && retry.is_none_or(|at| Instant::now() < at) {
            continue;
        }
        choose(settings, &watch, &mut routes);
        if retry.is_some() || has_lost_any {
            installed.values_mut().for_each(Vec::clear);
        }
        let script = changes(&installed, &routes);
        let outcome = if script.is_empty() { Ok(()) } else { Tool::Ip.run(&script) };
        if let (Err(error), None) = (&outcome, retry) {
            tracing::warn!("can't set the routes, and will try again: {error:#}");
        }
        (installed, retry) = (routes.clone(), outcome.is_err().then(|| Instant::now() + RETRY_AFTER));
    }
}

fn choose(settings: &Settings, watch: &Watch, routes: &mut Routes) {
    let mut ways = BTreeMap::<_, Vec<_>>::from_iter(settings.networks.iter().map(|it| (*it, Vec::new())));
    for gateway in &watch.gateways {
        let holds_no_gateway = |it: &&Ipv4Net| !settings.gateways.iter().any(|hop| it.contains(hop.ip()));
        let is_allowed = |it: &&Ipv4Net| settings.follows || settings.covers(it);
        let named = gateway.networks().iter().filter(is_allowed).filter(holds_no_gateway);
        for network in BTreeSet::from_iter(named.map(Ipv4Net::trunc).chain(settings.networks.iter().copied()))
        {
            ways.entry(network).or_default().extend(gateway.rank.map(|rank| (rank, *gateway.address.ip())));
        }
    }
    routes.retain(|network, _| ways.contains_key(network));
    // With no gateway left a route stays, since a client that has none gets an error and not a stall.
    routes.extend(ways.into_iter().filter_map(|(network, ways)| Some((network, best(network, &ways)?))));
}

fn best(network: Ipv4Net, ways: &[(Rank, Ipv4Addr)]) -> Option<Vec<Ipv4Addr>> {
    let bar = ways.iter().map(|(rank, _)| rank.at_worst().number()).min()?;
    let hops = ways.iter().filter(|(rank, _)| rank.number() <= bar).map(|(_, hop)| *hop);
    let first = hops.clone().map(|hop| blocks::place(network, hop)).min()?;
    Some(hops.filter(|hop| blocks::place(network, *hop) == first).collect())
}

/// The blocks that an earlier run has routed, which would go on leading to one gateway.
fn left_behind(settings: &Settings) -> Result<Routes> {
    let networks = tools::routed(&["proto", PROTOCOL])?.into_iter();
    Ok(networks.filter(|it| settings.covers(it)).map(|it| (it, Vec::new())).collect())
}

/// A route that an operator has replaced is not lacking. The whole table may be long, so it is read last.
fn lacks_any(installed: &Routes) -> Result<bool> {
    let lacks_any = |present: BTreeSet<Ipv4Net>| installed.keys().any(|it| !present.contains(it));
    Ok(lacks_any(tools::routed(&["proto", PROTOCOL])?) && lacks_any(tools::routed(&[])?))
}

fn changes(old: &Routes, new: &Routes) -> String {
    let changed = new.iter().filter(|(network, hops)| old.get(network) != Some(hops));
    // Unlike `delete`, this succeeds if the route has gone already.
    let gone = old
        .keys()
        .filter(|it| !new.contains_key(it))
        .map(|it| format!("route flush exact {it} proto {PROTOCOL}\n"));
    changed.map(|(network, hops)| route(*network, hops) + "\n").chain(gone).collect()
}

/// The command for `ip`.
pub fn route(network: Ipv4Net, hops: &[impl std::fmt::Display]) -> String {
    let hops = String::from_iter(hops.iter().take(MAX_HOPS).map(|hop| format!(" nexthop via {hop}")));
    format!("route replace {network} proto {PROTOCOL}{hops}")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Reach;

    #[test]
    fn the_best_gateways_share_a_route_and_the_last_route_stays() {
        let (network, gateways) =
            ("10.200.0.0/16".parse().unwrap(), [1, 2, 3].map(|it| Ipv4Addr::new(192, 0, 2, it)));
        let addresses = gateways.map(|it| SocketAddrV4::new(it, 7411)).to_vec();
        let mut watch = Watch::new(&addresses, USUAL_INTERVAL).unwrap();
        let settings = Settings {
            networks: vec![network],
            follows: true,
            gateways: addresses,
            interval: USUAL_INTERVAL,
        };
        let (fit, few) = (Some(Rank::BEST), Some(Rank { reach: Reach::Few, ..Rank::BEST }));
        let leaving = Some(Rank { is_leaving: true, ..Rank::BEST });
        let doubtful = Some(Rank { sure_reach: Reach::Few, ..Rank::BEST });
        let mut routes = Routes::new();
        for (ranks, chosen) in [
            ([fit, few, fit], &[0, 2][..]),
            ([few, few, None], &[0, 1]),
            ([few, doubtful, None], &[0, 1]),
            ([few, doubtful, fit], &[1, 2]),
            ([leaving, few, None], &[1]),
            ([leaving, None, None], &[0]),
            ([None; 3], &[0]),
        ] {
            watch.gateways.iter_mut().zip(ranks).for_each(|(gateway, rank)| gateway.rank = rank);
            choose(&settings, &watch, &mut routes);
            assert_eq!(routes[&network], Vec::from_iter(chosen.iter().map(|it| gateways[*it])));
        }
    }
}
