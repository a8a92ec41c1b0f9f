//! `understudy cordon` and `understudy uncordon`

use anyhow::Result;
use control::fleet::Scope;
use control::home::Home;
use wire::NodeId;

use crate::operator::with_cluster;

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(required = true, value_name = "NODE")]
    nodes: Vec<NodeId>,
}

pub fn main(home: &Home, Arguments { nodes }: Arguments) -> Result<()> {
    with_cluster(home, async |cluster| cluster.set_cordoned(&nodes, true).await)?;
    nodes.iter().for_each(|node| println!("{node} takes no new replicas"));
    Ok(())
}

pub fn undo(home: &Home, Arguments { nodes }: Arguments) -> Result<()> {
    let fleet = with_cluster(home, async |cluster| {
        cluster.set_cordoned(&nodes, false).await?;
        cluster.fleet(Scope::Node(nodes[0])).await
    })?;
    for node in &nodes {
        if fleet.draining.contains(node) {
            println!("{node} is not cordoned, but is still drained: see `understudy undrain`");
        } else if fleet.maintained.contains_key(node) {
            println!("{node} is not cordoned, but is still in maintenance: see `understudy maintain --done`");
        } else {
            println!("{node} takes new replicas again");
        }
    }
    Ok(())
}
