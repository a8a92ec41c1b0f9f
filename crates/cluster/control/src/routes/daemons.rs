//! Where the cluster's own daemons listen, as far as a gateway can tell. Services are kept away from there.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, SocketAddr};

use gateway::Daemons;
use ipnet::Ipv4Net;
use wire::{Destination, Role};

use crate::home::{ClusterConfig, default_port, second_port};

/// As in a node's settings, unless they say otherwise.
const REPLICA_PORTS: std::ops::RangeInclusive<u16> = 12_000..=15_999;
/// Where clouds hand a machine its credentials.
const METADATA_SERVICE: Ipv4Addr = Ipv4Addr::new(169, 254, 169, 254);

/// A gateway knows of no other gateway, and of no node that is empty. So their usual ports are closed everywhere.
pub fn known_to_gateway(cluster: &ClusterConfig, own: SocketAddr, nodes: &BTreeSet<SocketAddr>) -> Daemons {
    let machine = |address: &SocketAddr| match address {
        SocketAddr::V4(address) => Some(Ipv4Net::from(*address.ip())),
        SocketAddr::V6(_) => None,
    };
    let known =
        cluster.etcd.iter().chain(&cluster.control).chain(nodes).chain([&own]).filter_map(|address| {
            let network = if address.ip().is_unspecified() { Ipv4Net::default() } else { machine(address)? };
            Some(Destination { network, ports: address.port()..=second_port(*address).port() })
        });
    let replicas =
        nodes.iter().filter_map(machine).map(|network| Destination { network, ports: REPLICA_PORTS });
    let usual = [Role::Node, Role::Gateway].map(default_port);
    let usual = usual.map(|port| Destination { network: Ipv4Net::default(), ports: port..=port + 1 });
    let metadata = Destination { network: METADATA_SERVICE.into(), ports: 80..=80 };
    let listeners = known.chain(replicas).chain(usual).chain([metadata]).collect();
    Daemons { listeners, services: Some(cluster.service_network) }
}
