//! `understudy cordon` and `understudy uncordon`

use anyhow::Result;
use control::fleet::Scope;
use control::home::Home;

use crate::machines::Machines;
use crate::operator::with_cluster;

pub fn main(home: &Home, machines: Machines) -> Result<()> {
    with_cluster(home, async |cluster| {
        let nodes = machines.nodes(cluster).await?;
        cluster.set_cordoned(&nodes, true).await?;
        nodes.iter().for_each(|node| say!("{node} takes no new replicas"));
        Ok(())
    })
}

pub fn undo(home: &Home, machines: Machines) -> Result<()> {
    let (fleet, nodes) = with_cluster(home, async |cluster| {
        let nodes = machines.nodes(cluster).await?;
        cluster.set_cordoned(&nodes, false).await?;
        Ok((cluster.fleet(Scope::Node(nodes[0])).await?, nodes))
    })?;
    for node in &nodes {
        if fleet.draining.contains(node) {
            say!("{node} is not cordoned, but is still drained: see `understudy undrain`");
        } else if fleet.maintained.contains_key(node) {
            say!("{node} is not cordoned, but is still in maintenance: see `understudy maintain --done`");
        } else {
            say!("{node} takes new replicas again");
        }
    }
    Ok(())
}
