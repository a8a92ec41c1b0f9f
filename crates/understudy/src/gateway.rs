//! `understudy gateway`

use std::io::ErrorKind;
use std::net::{SocketAddr, TcpListener, UdpSocket};
use std::num::NonZeroU8;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::builder::BoolishValueParser;
use control::home::{Home, MachineConfig, second_port};
use control::routes;
use ipnet::Ipv4Net;
use tokio::signal::unix::{SignalKind, signal};
use wire::Role;
use wire::traffic::Scope;

use crate::daemon::{DaemonOptions, Setup};

const PREDECESSOR_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_THREADS: u8 = 32;

/// Run a gateway, which carries clients' packets to the services and back
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  understudy gateway --home /etc/understudy/gateway --data /var/lib/understudy/gateway"
)]
pub struct Arguments {
    #[command(flatten)]
    daemon: DaemonOptions,
    /// The networks of the clients that route through this gateway [default: all]
    // Output for other networks is then left to other gateways; the gain was not measured. Off because only
    // the operator knows the routes. Set it if this gateway reaches only some clients. See
    // journal/decisions/defaults.md.
    #[arg(long, value_name = "NETWORK", value_delimiter = ',')]
    clients: Option<Vec<Ipv4Net>>,
    /// Serve only the clients on this machine
    // Its clients then need no router or shared gateway, and are told apart from others with the same
    // address; speed was not measured. Off because it serves no other machine. Turn it on for a gateway on a
    // client's own machine. See journal/decisions/one-address.md.
    #[arg(long, conflicts_with = "clients")]
    local: bool,
    /// The realm of its clients, if their addresses mean other machines at some other gateways
    #[arg(long, value_name = "NAME", conflicts_with = "local")]
    realm: Option<model::RealmName>,
    /// No two clients' machines have one address, among all gateways that are told so
    // A gateway for other machines needs this or a realm. Neither is the default, because a gateway can't tell which
    // is true, and either guess harms clients. See journal/decisions/required-realms.md.
    #[arg(long, conflicts_with = "realm")]
    unique_clients: bool,
    /// Whether routers send each block of four addresses through one gateway, with the others standing by [default: on]
    #[arg(long, env = "UNDERSTUDY_BLOCKS", value_name = "on|off", value_parser = BoolishValueParser::new())]
    #[arg(hide_possible_values = true)]
    blocks: Option<bool>,
    /// The name of the TUN device to make
    #[arg(long, default_value = "understudy0")]
    device: String,
    /// How many threads forward. Each has some of the services [default: one with --local, else one for two cores]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u8).range(1..=MAX_THREADS.into()))]
    threads: Option<u8>,
    /// Move every packet by itself, so that a capture shows each just as the service made it
    // Lets the campaign's checker find each captured packet in an epoch. Off because offloads are faster:
    // with them and the changes beside them, one connection went from 70-78 to 132-135 MB/s. This flag alone
    // was not measured. Turn it on only for such a capture. See journal/decisions/trains.md.
    #[arg(long)]
    no_offloads: bool,
    /// Whether to use AF_XDP where it works. `tcpdump` on this machine misses those packets [default: on, but for --no-offloads]
    #[arg(long, env = "UNDERSTUDY_XDP", value_name = "on|off", value_parser = BoolishValueParser::new())]
    #[arg(hide_possible_values = true)]
    xdp: Option<bool>,
}

/// What to choose from, for a gateway that [lacks a realm](MachineConfig::lacks_realm).
pub const REALM_OPTIONS: &str = "--unique-clients if no two clients' machines have one address, as behind common routers, \
    or else --realm NAME, with the same name at each gateway of its clients' network";

impl Arguments {
    /// The networks of the other machines that it serves, and their realm. Options go before the settings.
    fn clients(&self, home: &Home) -> Result<(Vec<Ipv4Net>, Scope)> {
        let (_, credentials, saved) = (home.cluster()?, home.credentials(Role::Gateway)?, home.machine()?);
        let machine = MachineConfig {
            clients: self.local.then(Vec::new).or(self.clients.clone()).or(saved.clients),
            realm: self.realm.or(saved.realm).filter(|_| !self.unique_clients),
            unique_clients: self.unique_clients.then_some(true).or(saved.unique_clients),
            ..saved
        };
        ensure!(
            !machine.lacks_realm(),
            "a gateway that serves other machines must declare their realm: add `unique_clients = true` or \
             `realm = \"NAME\"` to {}/machine.toml. As options, that is {REALM_OPTIONS}. \
             If it serves only this machine, set `clients = []`, or give --local",
            home.path().display()
        );
        let realm = match (machine.realm, machine.unique_clients) {
            (Some(name), _) => Scope::named(&name.to_string()),
            (None, Some(true)) => Scope::SHARED,
            (None, _) => Scope::named(credentials.identity().name()),
        };
        Ok((machine.clients.unwrap_or_else(|| vec![Ipv4Net::default()]), realm))
    }
}

pub fn main(home: &Home, arguments: Arguments) -> Result<()> {
    let (clients, realm) = arguments.clients(home)?;
    let Setup { cluster, machine, data, .. } = arguments.daemon.set_up(home, Role::Gateway)?;
    await_predecessor(machine.listen);
    let cores = thread::available_parallelism().map_or(1, usize::from);
    let usual = if arguments.local { 1 } else { (cores / 2).min(MAX_THREADS.into()) as u8 };
    let (forwarder, handle) = gateway::Daemon::start(gateway::Config {
        credentials: home.credentials_folder(),
        data: data.clone(),
        listen: machine.listen,
        checks: second_port(machine.listen),
        device: arguments.device,
        services: cluster.service_network,
        mtu: cluster.mtu,
        clients,
        realm,
        blocks: arguments.blocks.or(machine.blocks).unwrap_or(true),
        threads: NonZeroU8::new(arguments.threads.unwrap_or(usual)).unwrap_or(NonZeroU8::MIN),
        offloads: !arguments.no_offloads,
        xdp: arguments.xdp.unwrap_or(!arguments.no_offloads),
    })?;
    let credentials = handle.credentials();
    control::block_on(async {
        let (mut told_to_stop, leaver) = (signal(SignalKind::terminate())?, handle.clone());
        let leave = async {
            told_to_stop.recv().await;
            tracing::info!("leaving the routes, and then stopping");
            tokio::task::spawn_blocking(move || leaver.leave()).await
        };
        let forwarding = tokio::task::spawn_blocking(|| forwarder.run());
        let Err(error) = tokio::select! {
            outcome = routes::feed(routes::Config { cluster, credentials, listen: machine.listen, data }, handle) => outcome,
            outcome = forwarding => outcome?.context("forwarding failed"),
            left = leave => return Ok(left?),
        };
        Err(error)
    })
}

/// A gateway that has just been killed keeps its ports for as long as the kernel takes to tidy up.
fn await_predecessor(listen: SocketAddr) {
    let deadline = Instant::now() + PREDECESSOR_TIMEOUT;
    let try_ports = || UdpSocket::bind(listen).and_then(|_| TcpListener::bind(second_port(listen)));
    while try_ports().is_err_and(|error| error.kind() == ErrorKind::AddrInUse) && Instant::now() < deadline {
        thread::sleep(Duration::from_millis(10));
    }
}
