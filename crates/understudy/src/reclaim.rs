//! `understudy reclaim`

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail};
use control::fleet::{Fleet, Scope, Service};
use control::home::Home;
use wire::{NodeId, ServiceId};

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
    // back. See journal/bugs/impostor-node.md.
    #[arg(long, value_name = "NODE")]
    trust: Vec<NodeId>,
    /// Settle a conflict: keep the service with this id, and delete all others with its name or address; repeatable
    #[arg(long, value_name = "ID")]
    keep: Vec<ServiceId>,
}

pub fn main(home: &Home, Arguments { trust, keep }: Arguments) -> Result<()> {
    with_cluster(home, async |cluster| {
        cluster.repeat_revocations().await?;
        let (mut fleet, mut failures) = (cluster.fleet(Scope::All).await?, Vec::new());
        let known_as = |fleet: &Fleet, id| {
            let held = fleet.ahead.get(&id).and_then(|ahead| ahead.values().next());
            let listed = fleet.services.get(&id).map(Service::known_as);
            listed
                .or(held.map(|it| (it.name, it.address)))
                .with_context(|| format!("no service in reach has the id {id}"))
        };
        let kept =
            keep.iter().map(|id| Ok((*id, known_as(&fleet, *id)?))).collect::<Result<BTreeMap<_, _>>>()?;
        for (id, (name, address)) in &kept {
            if let Some((other, _)) =
                kept.iter().find(|(other, it)| *other != id && (it.0 == *name || it.1 == *address))
            {
                bail!("{id} and {other} have one name or one address, so only one of them can be kept");
            }
        }
        for (id, (name, _)) in &kept {
            cluster.reclaim(&fleet, *id, &trust, true).await.with_context(|| name.to_string())?;
            say!("{name} is kept");
            fleet = cluster.fleet(Scope::All).await?;
        }
        for &id in fleet.ahead.keys().filter(|id| !fleet.was_removed(**id)) {
            let (name, _) = known_as(&fleet, id)?;
            match cluster.reclaim(&fleet, id, &trust, false).await {
                Ok(()) => say!("{name} is reclaimed"),
                Err(error) => failures.push(format!("{name}: {error:#}")),
            }
        }
        cluster.finish_reclaiming().await?;
        let after = cluster.fleet(Scope::All).await?;
        let without_specs = cluster.services_without_specs().await?;
        for service @ Service { name, .. } in without_specs.iter().filter_map(|id| after.services.get(id)) {
            match cluster.reclaim_spec(&after, service).await {
                Ok(()) => say!("the spec of {name} is reclaimed"),
                Err(error) => failures.push(format!("{name}: {error:#}")),
            }
        }
        let has_tombstone =
            |id| matches!(fleet.disputes.get(&id), Some(records::Dispute::Removed(by)) if by.id == id);
        for (id, nodes) in fleet.ahead.iter().filter(|(id, _)| !after.ahead.contains_key(id)) {
            if has_tombstone(*id) {
                let nodes = Vec::from_iter(nodes.keys().map(ToString::to_string)).join(", ");
                let (name, folder) = (known_as(&fleet, *id)?.0, model::kept_folder(*id));
                say!("{name} was removed: its files stay in {folder} on {nodes} until you delete them");
            }
        }
        for &id in after.ahead.keys().filter(|id| fleet.was_removed(**id)) {
            let (name, address) = known_as(&after, id)?;
            let others =
                after.ahead.keys().chain(after.services.keys()).filter(|it| !after.was_removed(**it));
            // To keep this one would delete a later one that is in touch.
            if others.flat_map(|it| known_as(&after, *it)).any(|it| it.0 == name || it.1 == address) {
                continue;
            } else if has_tombstone(id) {
                failures.push(format!(
                    "{name}: some machines say that it was removed, but not every gateway bears that out, so it is left \
                     running. Bring back any gateway that is away, or take it back with `understudy reclaim --keep {id}`, \
                     and then `understudy rm {name}` if it was removed"
                ));
            } else {
                failures.push(format!(
                    "{name}: {id} and a later service have one name or address, and one of them was removed. Bring back \
                     the later one's nodes, or if it is gone for good: `understudy reclaim --keep {id}`"
                ));
            }
        }
        if fleet.ahead.is_empty() && kept.is_empty() && without_specs.is_empty() {
            say!("none of the {} nodes that have reported is ahead of etcd", fleet.reports.len());
        }
        if failures.is_empty() { Ok(()) } else { bail!(failures.join("\n")) }
    })
}
