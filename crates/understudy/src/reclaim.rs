//! `understudy reclaim`

use anyhow::{Result, bail};
use control::fleet::Scope;
use control::home::Home;
use wire::NodeId;

use crate::operator::with_cluster;

/// Bring an etcd that was wiped or restored up to date, from what the nodes remember
#[derive(clap::Args)]
#[command(after_help = "\
No program is restarted. Each record needs the word of two nodes.

Example:
  understudy reclaim")]
pub struct Arguments {
    /// Take this node's word alone; repeatable
    // Reclaims a service whose latest record only one node has; there is nothing to measure. Off because one
    // node may lie, or keep a service that was removed. Name a node that you trust, if no second one can come
    // back. See journal/bug-impostor-node.md.
    #[arg(long, value_name = "NODE")]
    trust: Vec<NodeId>,
}

pub fn main(home: &Home, Arguments { trust }: Arguments) -> Result<()> {
    with_cluster(home, async |cluster| {
        let (fleet, mut failures) = (cluster.fleet(Scope::All).await?, Vec::new());
        for (id, ahead) in &fleet.ahead {
            let Some(name) = ahead.values().next().map(|held| held.name) else { continue };
            match cluster.reclaim(&fleet, *id, &trust).await {
                Ok(()) => println!("{name} is reclaimed"),
                Err(error) => failures.push(format!("{name}: {error:#}")),
            }
        }
        if fleet.ahead.is_empty() {
            println!("none of the {} nodes that have reported is ahead of etcd", fleet.reports.len());
        }
        if failures.is_empty() { Ok(()) } else { bail!(failures.join("\n")) }
    })
}
