//! `understudy revoke`

use anyhow::{Result, ensure};
use control::client::Cluster;
use control::fleet::Scope;
use control::home::Home;
use wire::{Identity, Role};

use crate::operator::with_cluster;

/// Shut out every certificate of one holder, for good
#[derive(clap::Args)]
#[command(after_help = "\
The name can't be used again. A daemon that runs under it stops, and its open connections end.
Each daemon that does not confirm the revocation is named.

Examples:
  understudy revoke admin alice
  understudy drain n7 && understudy revoke node n7")]
pub struct Arguments {
    /// node, gateway, archive, admin, viewer or monitor
    role: Role,
    name: String,
    /// Revoke a node although it holds replicas. They are lost, as if its machine had died
    // Shuts a node out with no wait for a drain; the time saved was not measured. Off because its services
    // lose a copy until that is rebuilt. Turn it on if its key is stolen. See journal/decisions/defaults.md.
    #[arg(long)]
    force: bool,
}

pub fn main(home: &Home, Arguments { role, name, force }: Arguments) -> Result<()> {
    let holder = Identity::new(role, &name)?;
    ensure!(role != Role::Site, "a standby is revoked with `understudy site rm {name}`");
    with_cluster(home, async |cluster| {
        if let Some(node) = holder.node().filter(|_| !force) {
            let count = cluster.fleet(Scope::All).await?.replicas_on(node);
            ensure!(
                count == 0,
                "{count} services count on {node}: run `understudy drain {node}` first, or add --force"
            );
        }
        revoke(cluster, holder).await
    })
}

pub async fn revoke(cluster: &Cluster, holder: Identity) -> Result<()> {
    cluster.revoke(holder).await?;
    say!("{holder} is revoked");
    let unasked = |error| vec![format!("can't ask the daemons to confirm it: {error:#}")];
    cluster.unconfirmed(holder).await.unwrap_or_else(unasked).iter().for_each(|it| tell!("warning: {it}"));
    Ok(())
}
