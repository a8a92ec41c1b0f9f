//! Naming nodes, one by one or by their racks.

use std::collections::BTreeSet;

use anyhow::{Result, bail};
use control::client::Cluster;
use control::fleet::Scope;
use wire::NodeId;

#[derive(clap::Args)]
pub struct Machines {
    #[arg(required = true, value_name = "NODE|RACK")]
    pub names: Vec<String>,
}

impl Machines {
    /// In the order given. A name that a node and a rack both have is the node's.
    pub async fn nodes(&self, cluster: &Cluster) -> Result<Vec<NodeId>> {
        let (fleet, mut nodes) = (cluster.fleet(Scope::All).await?, Vec::new());
        for name in &self.names {
            let in_rack = fleet.nodes.iter().filter(|(_, node)| node.rack == *name).map(|(id, _)| *id);
            match (fleet.nodes.keys().find(|node| node.as_str() == name), Vec::from_iter(in_rack)) {
                (Some(node), _) => nodes.push(*node),
                (None, in_rack) if !in_rack.is_empty() => nodes.extend(in_rack),
                _ => bail!("there is no node named {name}, and no such rack: `understudy nodes` lists them"),
            }
        }
        let mut seen = BTreeSet::new();
        nodes.retain(|node| seen.insert(*node));
        Ok(nodes)
    }
}
