//! `understudy forget`

use std::net::Ipv4Addr;

use anyhow::{Result, ensure};
use control::fleet::Scope;
use control::home::Home;
use wire::{GatewayId, NodeId};

use crate::operator::{cell, with_cluster};

/// Take a machine that is gone for good off the cluster's lists
#[derive(clap::Args)]
#[command(after_help = "\
If it is started again it joins again, unless you also `understudy revoke` it.

Example:
  understudy drain n7      # then stop it
  understudy forget node n7")]
pub struct Arguments {
    #[command(subcommand)]
    machine: Machine,
}

#[derive(clap::Subcommand)]
enum Machine {
    /// A node that is down, and that no service counts on
    Node { name: NodeId },
    /// A gateway that is down
    Gateway {
        name: GatewayId,
        /// One that only the nodes remember, since etcd was lost
        // Ends the wait of `run` and of rallies for a gateway that etcd has lost; there is nothing to
        // measure. Off because a mistyped name should be refused, and a gateway that lives is a witness. Turn
        // it on if that one is gone for good. See journal/bugs/old-list-of-gateways.md.
        #[arg(long)]
        unlisted: bool,
    },
    /// The address of a service that was lost with etcd, which only the nodes remember
    Address { address: Ipv4Addr },
}

pub fn main(home: &Home, Arguments { machine }: Arguments) -> Result<()> {
    with_cluster(home, async |cluster| {
        let fleet = cluster.fleet(Scope::All).await?;
        match machine {
            Machine::Node { name } => {
                ensure!(
                    fleet.nodes.contains_key(&name),
                    "there is no node named {name}: `understudy nodes` lists them"
                );
                cluster.forget_node(name).await.map(|()| say!("{name} is forgotten"))
            }
            Machine::Address { address } => {
                cluster.forget_address(address).await.map(|()| say!("{address} is free"))
            }
            Machine::Gateway { name, unlisted } => {
                let known = cell(fleet.gateways.keys());
                ensure!(
                    unlisted || fleet.gateways.contains_key(&name),
                    "there is no gateway named {name}: choose from {known}"
                );
                cluster.forget_gateway(name).await.map(|()| say!("{name} is forgotten"))
            }
        }
    })
}
