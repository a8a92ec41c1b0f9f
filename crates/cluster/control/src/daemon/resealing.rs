//! Sealing the specs that etcd has in the clear or under an earlier key, and dropping their old revisions.
//!
//! An upgrade leaves such specs, and so does an etcd that is restored from before one. The controller does the work.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result};
use etcd_client::{CompactionOptions, TxnOp};
use tokio::time::{sleep, timeout};

use super::view::View;
use crate::keyring::Key;
use crate::store::{self, Change, Store, keys};

const TICK: Duration = Duration::from_secs(1);

pub async fn run(view: &View, store: &Store, members: &[SocketAddr]) -> Infallible {
    loop {
        if let Some(key) = key_in_charge(view)
            && let Err(error) = follow(view, key, store, members).await
        {
            tracing::warn!("can't seal the specs in etcd yet: {error:#}");
        }
        sleep(TICK).await;
    }
}

fn key_in_charge(view: &View) -> Option<Key> {
    let mirror = view.mirror.borrow();
    let is_elected = mirror.controllers_lease == Some(view.session.lease());
    is_elected.then(|| view.keys.sealing_key(&mirror.fleet))?
}

/// It goes on watching, since another daemon may learn a moment later that it is to seal.
async fn follow(view: &View, key: Key, store: &Store, members: &[SocketAddr]) -> Result<()> {
    let (session, mut unpurged) = (&view.session, Vec::new());
    if session.revision_of(keys::PURGE_DUE).await? > 0 {
        unpurged = members.to_vec();
    }
    let mut specs = session.watch(keys::SPECS).await?;
    while key_in_charge(view) == Some(key) {
        for change in timeout(TICK, specs.next()).await.unwrap_or(Ok(Vec::new()))? {
            if reseal(view, &key, &change).await? {
                unpurged = members.to_vec();
            }
        }
        let Some(&member) = unpurged.first() else { continue };
        match purge(store, member).await {
            Ok(()) => _ = unpurged.remove(0),
            Err(error) => {
                tracing::debug!(%member, "can't drop the specs' old revisions yet: {error:#}");
                unpurged.rotate_left(1);
            }
        }
        if unpurged.is_empty() {
            session
                .transact(vec![session.holds(keys::CONTROLLER)], vec![store::delete(keys::PURGE_DUE)])
                .await?;
            tracing::info!("the specs in etcd are sealed, and their old revisions are dropped");
        }
    }
    Ok(())
}

/// Says whether that was needed.
async fn reseal(view: &View, key: &Key, change: &Change) -> Result<bool> {
    let (name, ring) = (change.key(), view.keys.ring());
    let outdated = change.bytes().filter(|value| ring.is_outdated(value, key));
    let Some(plain) = outdated.and_then(|value| ring.open(name, value).ok()) else { return Ok(false) };
    let writes = vec![TxnOp::put(name, key.seal(name, plain), None), store::put(keys::PURGE_DUE, &())];
    view.session.transact(vec![store::unchanged(name, change.revision())], writes).await?;
    Ok(true)
}

/// Compaction only frees the pages of old revisions, so the member must then write its database anew.
async fn purge(store: &Store, member: SocketAddr) -> Result<()> {
    let mut client = store.client(member).await?;
    // Only the member that is asked waits for its compaction, and no revision can be compacted twice.
    let written = client.put(keys::PURGE_DUE, "null", None).await?;
    let revision = written.header().context("etcd sent no revision")?.revision();
    client.compact(revision, Some(CompactionOptions::new().with_physical())).await?;
    client.defragment().await?;
    Ok(())
}
