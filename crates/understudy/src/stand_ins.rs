//! Backups that are restored in the place of another site's damaged copies. Each is admitted as a takeover.

use std::collections::BTreeMap;

use anyhow::Result;
use control::client::{Cluster, Import, Origin};
use control::fleet::Scope;
use control::sites::{Ledger, StandbyCopy, Takeover};
use image::BlobStore;
use wire::ServiceName;

use crate::rewind;

/// Makes a takeover of each restore that stands in for another site's copy which can't be read. Gives their sites.
pub async fn choose(
    cluster: &Cluster,
    imports: &mut [Import],
    blobs: &BlobStore,
) -> Result<BTreeMap<ServiceName, Origin>> {
    let (followed, _) = cluster.followed(&cluster.fleet(Scope::All).await?).await;
    let mut origins = BTreeMap::new();
    for (origin @ Origin { site, .. }, followed) in
        followed.into_iter().filter(|(_, it)| it.cluster.is_some())
    {
        let (ledgers, copies) = (cluster.ledgers().await?, cluster.standby_copies(origin).await?);
        for Import { name, address, header, restoration, .. } in &mut *imports {
            let (name, restoration) = (*name, restoration.as_mut().expect("it is a restore"));
            let is_its =
                |it: &&StandbyCopy| (it.name, it.address) == (name, *address) && it.state.may_be_taken();
            let Some(copy) = copies.iter().find(is_its).filter(|_| restoration.over.is_none()) else {
                continue;
            };
            let points = rewind::choose(cluster, Some(origin), &[name], None).await?;
            let Err(error) = rewind::fetch(cluster, name, &points[&name], blobs).await else { continue };
            tell!("note: {name} takes the place of its copy from {site}, which can't be read: {error:#}");
            let undos = ledgers.get(&Ledger::key(site, name)).map_or(0, |it| it.undos);
            let (size, is_repeat) =
                (points[&name][0].particulars.size.unwrap_or_default(), followed.taken.contains(&name));
            restoration.takeover = Some(Takeover { site, latest: copy.time, undos, size, is_repeat });
            // Those were the other cluster's names for this one.
            restoration.standbys.clear();
            header.spec.standby = None;
            origins.insert(name, origin);
        }
    }
    Ok(origins)
}

/// Marks those that were [chosen](choose) as taken, and waits for their sites to stop, if those can hear.
pub async fn mark(
    cluster: &Cluster,
    imports: &mut [Import],
    origins: &BTreeMap<ServiceName, Origin>,
) -> Result<()> {
    for Import { name, restoration, .. } in imports {
        if let Some(takeover) = restoration.as_mut().and_then(|it| it.takeover.as_mut()) {
            takeover.latest = cluster.mark_taken(origins[name], *name, takeover.latest).await?;
            cluster.await_fence(origins[name], *name).await?;
        }
    }
    Ok(())
}
