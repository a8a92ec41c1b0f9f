//! Every port that a running cluster listens on, and the count of what each has turned away.

use std::fs;
use std::io::{Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpStream};

use control::home::Home;
use control::https::Connection;
use lab::dev::Machine;
use serde::de::DeserializeOwned;
use wire::tls::Route;
use wire::{Credentials, Role};

use crate::harness::{TestCluster, await_value};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    /// A node's TCP port, for one of the processes behind it.
    Node(Route),
    Heartbeats,
    ReplicaTunnel,
    ReplicaLinks,
    Agent,
    GatewayTunnel,
    GatewayHealth,
    GatewayRank,
    Control,
    Joining,
    EtcdClients,
    EtcdPeers,
}

#[derive(Clone, Copy, Debug)]
pub struct Door {
    pub machine: Machine,
    pub address: SocketAddr,
    pub kind: Kind,
}

impl Door {
    /// From the kernel's own tables, so a port that nobody thought of here fails the test.
    pub fn all(cluster: &TestCluster) -> Vec<Self> {
        let mut doors = Vec::new();
        for machine in cluster.lab.layout().machines() {
            for protocol in ["tcp", "udp", "tcp6", "udp6"] {
                for address in listening(cluster, machine, protocol) {
                    let kinds = match (machine, protocol, address.port()) {
                        (Machine::Node(_), "tcp", 7400) => routes(cluster, machine).map(Kind::Node).collect(),
                        (Machine::Node(_), "udp", 7400) => vec![Kind::Heartbeats],
                        (Machine::Node(_), "tcp", 7401) => vec![Kind::Agent],
                        (Machine::Node(_), "udp", port @ 12_000..16_000) => {
                            vec![if port % 2 == 0 { Kind::ReplicaTunnel } else { Kind::ReplicaLinks }]
                        }
                        (Machine::Gateway(_), "udp", 7410) => vec![Kind::GatewayTunnel],
                        (Machine::Gateway(_), "tcp", 7411) => vec![Kind::GatewayHealth],
                        (Machine::Gateway(_), "udp", 7411) => vec![Kind::GatewayRank],
                        (Machine::Control(_), "tcp", 7420) => vec![Kind::Control],
                        (Machine::Control(_), "tcp", 7421) => vec![Kind::Joining],
                        (Machine::Etcd(_), "tcp", 2379) => vec![Kind::EtcdClients],
                        (Machine::Etcd(_), "tcp", 2380) => vec![Kind::EtcdPeers],
                        _ => panic!("{machine} listens on {protocol} {address}, which nothing attacks"),
                    };
                    assert_eq!(address.ip(), machine.address(), "{machine} listens on another address");
                    doors.extend(kinds.into_iter().map(|kind| Self { machine, address, kind }));
                }
            }
        }
        // A gateway has a socket for each thread, all at one address.
        doors.dedup_by_key(|door| (door.address, door.kind));
        doors
    }

    /// Who gets past the handshake.
    pub fn admits(&self) -> &'static [Role] {
        match self.kind {
            Kind::Node(_) | Kind::ReplicaLinks | Kind::GatewayTunnel => &[Role::Node],
            Kind::Heartbeats => &[Role::Node, Role::Gateway],
            Kind::ReplicaTunnel => &[Role::Gateway],
            Kind::Agent => {
                &[Role::Admin, Role::Viewer, Role::Monitor, Role::Control, Role::Archive, Role::Site]
            }
            Kind::Control => &[
                Role::Admin,
                Role::Viewer,
                Role::Monitor,
                Role::Control,
                Role::Node,
                Role::Gateway,
                Role::Archive,
                Role::Site,
            ],
            Kind::EtcdPeers => &[Role::Etcd],
            Kind::EtcdClients => &[Role::Control, Role::Etcd, Role::Node, Role::Gateway],
            Kind::GatewayHealth | Kind::GatewayRank | Kind::Joining => &Role::ALL,
        }
    }

    pub fn role(&self) -> Role {
        match self.machine {
            Machine::Node(_) => Role::Node,
            Machine::Gateway(_) => Role::Gateway,
            Machine::Control(_) => Role::Control,
            Machine::Archive(_) => Role::Archive,
            Machine::Etcd(_) | Machine::Clients => Role::Etcd,
        }
    }

    /// What the process behind it has counted. Call it from the clients' network.
    pub fn rejections(&self, cluster: &TestCluster) -> u64 {
        let usage = || -> node::Usage { self.ask(cluster, 7401, "/v1/usage") };
        match self.kind {
            Kind::Node(Route::Daemon) | Kind::Heartbeats | Kind::Agent => usage().rejected,
            Kind::Node(Route::Replica(_)) | Kind::ReplicaTunnel | Kind::ReplicaLinks => {
                usage().replicas.iter().map(|(_, counters)| counters.rejected).sum()
            }
            Kind::GatewayTunnel | Kind::GatewayHealth | Kind::GatewayRank => {
                gateway_counters(self.machine).rejected
            }
            Kind::Control | Kind::Joining => self.ask(cluster, 7420, "/v1/rejected"),
            Kind::EtcdClients | Kind::EtcdPeers => {
                let log = fs::read_to_string(cluster.lab.log(self.machine)).unwrap();
                log.matches("rejected connection").count() as u64
            }
        }
    }

    fn ask<T: DeserializeOwned>(&self, cluster: &TestCluster, port: u16, path: &str) -> T {
        let operator = cluster.lab.home().credentials(Role::Admin).unwrap();
        let address = SocketAddr::new(self.address.ip(), port);
        let ask = async {
            Ok(Connection::open(&operator, address, self.role().dns_name()).await?.get(path).await?)
        };
        control::block_on(ask).unwrap()
    }
}

pub fn gateway_counters(gateway: Machine) -> gateway::Counters {
    let ask = || {
        let (mut stream, mut answer) =
            (TcpStream::connect((gateway.address(), 7411)).unwrap(), String::new());
        stream.write_all(b"GET /health HTTP/1.0\r\n\r\n").unwrap();
        stream.read_to_string(&mut answer).unwrap();
        answer
    };
    // On a busy machine the forwarding thread may answer too late.
    let answer = await_value(ask, |answer| !answer.contains(" 503 "));
    serde_json::from_str(answer.split_once("\r\n\r\n").unwrap().1).unwrap()
}

pub fn credentials_of(cluster: &TestCluster, machine: Machine) -> Credentials {
    Credentials::load(&Home::new(cluster.lab.folder(machine)).unwrap().credentials_folder()).unwrap()
}

fn routes(cluster: &TestCluster, node: Machine) -> impl Iterator<Item = Route> {
    let replicas = fs::read_dir(cluster.lab.disk(node).join("replicas")).unwrap();
    let services = replicas.map(|entry| entry.unwrap().file_name().to_str().unwrap().parse().unwrap());
    services.map(Route::Replica).chain([Route::Daemon])
}

/// The sockets that have no peer.
fn listening(cluster: &TestCluster, machine: Machine, protocol: &str) -> Vec<SocketAddr> {
    let read = || Ok(fs::read_to_string(format!("/proc/thread-self/net/{protocol}")).unwrap_or_default());
    let table = cluster.lab.network(machine).unwrap().within(read).unwrap();
    let address = |row: &str| {
        let [_, local, remote] = row.split_whitespace().take(3).collect::<Vec<_>>().try_into().unwrap();
        let (ip, port) = local.split_once(':').unwrap();
        let ip = Ipv4Addr::from(u32::from_str_radix(&ip[..8], 16).unwrap().swap_bytes());
        remote.ends_with(":0000").then(|| SocketAddr::from((ip, u16::from_str_radix(port, 16).unwrap())))
    };
    table.lines().skip(1).filter_map(address).collect()
}
