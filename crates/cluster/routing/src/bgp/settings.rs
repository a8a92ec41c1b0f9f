//! What an operator says about the routers, and the settings for BIRD that follow.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, SocketAddrV4, UdpSocket};
use std::num::NonZeroU32;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use ipnet::Ipv4Net;

use crate::{Rank, blocks, tools};

const USUAL_PREFERENCE: u32 = 100;

#[derive(Clone, Copy, Debug)]
pub struct Peer {
    pub address: Ipv4Addr,
    pub system: NonZeroU32,
}

impl FromStr for Peer {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = |(address, system): (&str, &str)| {
            Some(Self { address: address.parse().ok()?, system: system.parse().ok()? })
        };
        text.split_once(',')
            .and_then(parse)
            .ok_or("give the router's address and its AS, as in 192.0.2.254,65000")
    }
}

pub struct Settings {
    /// Where it answers checks.
    pub gateway: SocketAddrV4,
    pub system: NonZeroU32,
    pub peers: Vec<Peer>,
    /// Between BFD's packets. Three that are missed end a session.
    pub interval: Duration,
    /// For TCP's MD5 signatures.
    pub password: Option<String>,
}

impl Settings {
    pub(super) fn check(&self) -> Result<()> {
        let own = *self.gateway.ip();
        UdpSocket::bind((own, 0))
            .with_context(|| format!("{own} is not this machine's address: run this beside the gateway"))?;
        for (place, Peer { address, .. }) in self.peers.iter().enumerate() {
            ensure!(!self.peers[..place].iter().any(|it| it.address == *address), "{address} is named twice");
            ensure!(UdpSocket::bind((*address, 0)).is_err(), "{address} is this machine: name its router");
            let way = tools::command("ip").args(["route", "get", &address.to_string()]).output();
            let way = way.map_err(crate::tools::not_run("ip", "iproute2"))?;
            ensure!(
                way.status.success() && !String::from_utf8_lossy(&way.stdout).contains(" via "),
                "{address} is on none of this machine's links: name the router by its address on one"
            );
        }
        let is_plain = |letter: char| letter.is_ascii_graphic() && !['"', '\\'].contains(&letter);
        ensure!(
            self.password.iter().all(|it| (1..=80).contains(&it.len()) && it.chars().all(is_plain)),
            "a password has 1 to 80 ASCII characters, with no space, quotation mark or backslash"
        );
        Ok(())
    }

    /// With no rank, the sessions are kept up and nothing is announced. BIRD takes no routes, and changes none here.
    /// A router that is not among those `with_bfd` is told of a rank that is one step worse.
    pub fn for_bird(
        &self,
        networks: &[Ipv4Net],
        rank: Option<Rank>,
        with_bfd: &BTreeSet<Ipv4Addr>,
    ) -> String {
        let Self { gateway, system, .. } = self;
        let (own, interval) = (gateway.ip(), self.interval.as_millis());
        let route = |it: &Ipv4Net| {
            format!("    route {} blackhole {{ igp_metric = {}; }};\n", it.trunc(), blocks::place(*it, *own))
        };
        let routes = String::from_iter(networks.iter().map(route));
        let password = self.password.as_ref().map_or(String::new(), |it| format!("    password \"{it}\";\n"));
        let mut text = format!(
            "router id {own};\n\
             log stderr {{ remote, warning, error, auth, fatal, bug }};\n\
             protocol device {{ scan time 1; }}\n\
             protocol bfd {{ interface \"*\" {{ interval {interval} ms; idle tx interval 300 ms; multiplier 3; }}; }}\n\
             protocol static services {{\n    ipv4;\n{routes}}}\n"
        );
        for Peer { address, system: theirs } in &self.peers {
            // Whichever way of saying "prefer the others" such a peer heeds first, and passes on.
            let lowering = |steps: u32| match theirs == system {
                true => format!("bgp_local_pref = {}; ", USUAL_PREFERENCE - steps),
                false => format!("bgp_path.prepend({system}); ").repeat(steps as usize),
            };
            let steps = |rank: Rank| rank.number() + u32::from(!with_bfd.contains(address));
            let filter =
                |rank: Rank| format!("filter {{ {}bgp_med = igp_metric; accept; }}", lowering(steps(rank)));
            let export = rank.map_or("none".to_owned(), filter);
            let name = address.to_string().replace('.', "_");
            text += &format!(
                "protocol bgp peer_{name} {{\n    \
                     local as {system};\n    neighbor {address} as {theirs};\n    direct;\n{password}    \
                     bfd on;\n    hold time 9;\n    graceful restart off;\n    \
                     connect delay time 1;\n    connect retry time 2;\n    error wait time 1, 3;\n    \
                     ipv4 {{ import none; export {export}; next hop self; }};\n\
                 }}\n"
            );
        }
        text
    }
}
