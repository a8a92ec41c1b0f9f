//! `understudy network`

use std::net::Ipv4Addr;

use anyhow::{Result, ensure};
use control::home::Home;
use ipnet::Ipv4Net;

use crate::operator::{print_json, print_table, with_view};

/// Add, remove or list the networks that a service's --address may lie in
#[derive(clap::Args)]
#[command(after_help = "\
Example:
  understudy network add 172.20.5.0/24
  understudy run depot --address 172.20.5.17 -- ./server")]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Let services have addresses in it. Only those addresses are routed to the gateways
    Add {
        #[arg(value_name = "CIDR", value_parser = parse_network)]
        network: Ipv4Net,
    },
    /// Take back one that no service is in
    Rm {
        #[arg(value_name = "CIDR", value_parser = parse_network)]
        network: Ipv4Net,
    },
    /// List them, with how many services each has
    Ls {
        /// Print an array of objects
        #[arg(long)]
        json: bool,
    },
}

pub fn main(home: &Home, Arguments { command }: Arguments) -> Result<()> {
    with_view(home, async |cluster| match command {
        Command::Add { network } => {
            cluster.add_network(network).await.map(|()| say!("services may have addresses in {network}"))
        }
        Command::Rm { network } => {
            let is_known = cluster.networks().await?.iter().any(|it| it.network == network);
            ensure!(is_known, "there is no network {network}: `understudy network ls` lists them");
            cluster.remove_network(network).await.map(|()| say!("{network} is removed"))
        }
        Command::Ls { json: true } => print_json(&cluster.networks().await?),
        Command::Ls { json: false } => {
            let rows = cluster.networks().await?.into_iter().map(|it| {
                let addresses = if it.is_default { "given out" } else { "by --address" };
                [it.network.to_string(), it.services.to_string(), addresses.to_owned()]
            });
            print_table(["NETWORK", "SERVICES", "ADDRESSES"], rows)
        }
    })
}

fn parse_network(text: &str) -> Result<Ipv4Net, &'static str> {
    let one = || text.parse::<Ipv4Addr>().map(Ipv4Net::from);
    text.parse().or_else(|_| one()).map_err(|_| "give an IPv4 network, as in 172.20.5.0/24, or one address")
}
