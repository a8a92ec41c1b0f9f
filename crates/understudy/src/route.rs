//! `understudy route` and `understudy announce`

use std::net::{SocketAddr, SocketAddrV4};
use std::num::NonZeroU32;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use anyhow::{Result, bail};
use control::home::second_port;
use ipnet::Ipv4Net;
use routing::{bgp, kernel};
use signal_hook::consts::{SIGINT, SIGTERM};
use wire::Role;

use crate::daemon::start_logging;
use crate::issue::Address;
use crate::text_file::read_lines;

/// Keep this machine's route to the services on the gateways that can serve
#[derive(clap::Args)]
#[command(after_help = "Example:\n  understudy route 10.200.0.0/16 --via 192.0.2.4,192.0.2.5")]
pub struct RouteArguments {
    /// The services' networks
    #[arg(required = true, value_name = "NETWORK")]
    networks: Vec<Ipv4Net>,
    /// The gateways, which must be on this machine's own links
    #[arg(long, required = true, value_name = "IP[:PORT],...", value_delimiter = ',')]
    via: Vec<Address>,
    /// Also route every network that the gateways name
    // Spares a restart after each `network add`; there is nothing to measure. Off because a gateway could then draw
    // any of this machine's traffic. Turn it on if you trust them as you would a router. See
    // journal/decisions/routing.md.
    #[arg(long)]
    follow: bool,
    /// Between checks. A gateway that misses five is left out [default: 25ms]
    #[arg(long, value_name = "DURATION", value_parser = parse_interval)]
    interval: Option<Duration>,
}

/// Announce this machine's gateway to routers, by BGP with BFD, for as long as it forwards
#[derive(clap::Args)]
#[command(after_help = "Example:\n  understudy announce 192.0.2.4 --as 65001 --peer 192.0.2.254,65000")]
pub struct AnnounceArguments {
    /// Where the gateway listens
    #[arg(value_name = "IP[:PORT]")]
    gateway: Address,
    /// The gateways' autonomous system, which is the same for all of them
    #[arg(long = "as", value_name = "AS")]
    system: NonZeroU32,
    /// A router on one of this machine's links, and its autonomous system (repeatable)
    #[arg(long = "peer", required = true, value_name = "IP,AS")]
    peers: Vec<bgp::Peer>,
    /// Between BFD's packets. A router gives this machine up when it has missed three
    #[arg(long, value_name = "DURATION", default_value = "50ms", value_parser = parse_interval)]
    bfd_interval: Duration,
    /// A file with the sessions' password, for TCP MD5 signatures
    // Keeps others on the link from forging a session. Off because the routers need the same password. Turn
    // it on if they have one. See journal/decisions/defaults.md.
    #[arg(long, value_name = "FILE")]
    password_file: Option<PathBuf>,
}

pub fn route(RouteArguments { networks, via, follow, interval }: RouteArguments) -> Result<()> {
    start_logging();
    let Err(error) = kernel::keep_routes(&kernel::Settings {
        networks: networks.iter().map(Ipv4Net::trunc).collect(),
        follows: follow,
        gateways: via.into_iter().map(check_of).collect::<Result<_>>()?,
        interval: interval.unwrap_or(kernel::USUAL_INTERVAL),
    });
    Err(error)
}

pub fn announce(arguments: AnnounceArguments) -> Result<()> {
    let AnnounceArguments { gateway, system, peers, bfd_interval: interval, password_file } = arguments;
    let lines = password_file.as_deref().map(read_lines).transpose()?;
    let password = lines.map(|lines| lines.join("\n").trim().to_owned());
    start_logging();
    let must_stop = Arc::new(AtomicBool::new(false));
    for signal in [SIGTERM, SIGINT] {
        signal_hook::flag::register(signal, must_stop.clone())?;
    }
    bgp::announce(
        &bgp::Settings { gateway: check_of(gateway)?, system, peers, interval, password },
        &must_stop,
    )
}

fn check_of(gateway: Address) -> Result<SocketAddrV4> {
    match second_port(gateway.of(Role::Gateway)) {
        SocketAddr::V4(address) => Ok(address),
        address => {
            bail!("{} can't be the next hop to IPv4 networks: give the gateway's IPv4 address", address.ip())
        }
    }
}

fn parse_interval(text: &str) -> Result<Duration, &'static str> {
    let allowed = Duration::from_millis(10)..=Duration::from_secs(1);
    humantime::parse_duration(text)
        .ok()
        .filter(|it| allowed.contains(it))
        .ok_or("give a time from 10ms to 1s")
}
