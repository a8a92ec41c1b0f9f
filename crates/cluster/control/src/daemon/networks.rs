//! The further networks that a service's address may lie in. They only permit: gateways route each such service by its record.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr};

use axum::Json;
use axum::extract::State;
use ipnet::Ipv4Net;

use super::api::Api;
use super::changes::Changes;
use super::mirror::Mirror;
use crate::api::Network;
use crate::fleet::Fleet;
use crate::https::Failure;

/// This host, loopback, link-local, multicast and reserved.
const SPECIAL: [([u8; 4], u8); 4] =
    [([0; 4], 8), ([127, 0, 0, 0], 8), ([169, 254, 0, 0], 16), ([224, 0, 0, 0], 3)];

pub async fn list(State(api): State<Api>) -> Result<Json<Vec<Network>>, Failure> {
    let view = api.view().await?;
    let mirror = view.mirror.borrow();
    let describe = |network: &Ipv4Net| Network {
        network: *network,
        services: mirror.fleet.services.values().filter(|it| network.contains(&it.address)).count(),
        is_default: *network == api.service_network,
    };
    Ok(Json([&api.service_network].into_iter().chain(mirror.networks.keys()).map(describe).collect()))
}

pub async fn add(State(api): State<Api>, Json(network): Json<Ipv4Net>) -> Result<Json<()>, Failure> {
    let view = api.view().await?;
    let added = view.change(None, |mirror, changes| {
        if !mirror.networks.contains_key(&network) {
            check_new(&api, mirror, network)
                .map_err(|why| Failure::Refused(format!("can't add {network}: {why}")))?;
            changes.set_network(network, true);
            let absorbed = mirror.networks.keys().filter(|it| absorbs(network, it));
            absorbed.for_each(|it| changes.set_network(*it, false));
        }
        Ok(())
    });
    added.await.map(Json)
}

pub async fn remove(State(api): State<Api>, Json(network): Json<Ipv4Net>) -> Result<Json<()>, Failure> {
    let view = api.view().await?;
    let removed = view.change(None, |mirror, changes| {
        let user = mirror.fleet.services.values().find(|it| network.contains(&it.address));
        match user {
            _ if network == api.service_network => {
                Err(Failure::Refused(format!("{network} is the cluster's own network, and stays")))
            }
            Some(user) => Err(Failure::Refused(format!(
                "{0} has {1} in it: `understudy rm {0}` first",
                user.name, user.address
            ))),
            None => {
                changes.set_network(network, false);
                Ok(())
            }
        }
    });
    removed.await.map(Json)
}

/// For a service that is reclaimed. Only etcd had the network in which its address was given.
pub fn cover(api: &Api, mirror: &Mirror, address: Ipv4Addr, changes: &mut Changes) {
    if check_new(api, mirror, address.into()).is_ok() {
        changes.set_network(address.into(), true);
    }
}

/// A network takes the place of the single addresses in it, so that it can be added again after `reclaim`.
fn absorbs(network: Ipv4Net, other: &Ipv4Net) -> bool {
    other.prefix_len() == other.max_prefix_len() && network.contains(other)
}

fn check_new(api: &Api, mirror: &Mirror, network: Ipv4Net) -> Result<(), String> {
    let overlaps = |other: &Ipv4Net| other.contains(&network) || network.contains(other);
    let mut special =
        SPECIAL.into_iter().map(|(address, length)| Ipv4Net::new_assert(address.into(), length));
    if network != network.trunc() {
        Err(format!("that is an address in {}. Name that network, or {}/32", network.trunc(), network.addr()))
    } else if let Some(special) = special.find(overlaps) {
        Err(format!("it overlaps {special}, which no router would carry to a service"))
    } else if let Some(other) = mirror
        .networks
        .keys()
        .filter(|it| !absorbs(network, it))
        .chain([&api.service_network])
        .find(|it| overlaps(it))
    {
        Err(format!("it overlaps {other}, which the cluster has. `understudy network ls` lists them"))
    } else if let Some((address, machine)) =
        machines(api, &mirror.fleet).iter().find(|it| network.contains(it.0))
    {
        Err(format!("{machine} has {address} in it. Add smaller networks, down to a /32"))
    } else {
        Ok(())
    }
}

/// Gateways would lose the way to a machine whose address a service got.
pub fn machines(api: &Api, fleet: &Fleet) -> BTreeMap<Ipv4Addr, String> {
    let nodes = fleet.nodes.iter().map(|(name, node)| (node.address.ip(), format!("node {name}")));
    let gateways = fleet.gateways.iter().map(|(name, address)| (address.ip(), format!("gateway {name}")));
    let control_plane = api.control_plane.iter().map(|address| (*address, "the control plane".to_owned()));
    let of_version_4 = |(address, machine)| match address {
        IpAddr::V4(address) => Some((address, machine)),
        IpAddr::V6(_) => None,
    };
    control_plane.chain(gateways).chain(nodes).filter_map(of_version_4).collect()
}
