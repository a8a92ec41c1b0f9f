//! Tells the node while it is to lead nothing, so that no primary flees to it only to be sent on.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use control::store::{Session, keys};
use control::versions::Versions;
use tokio::time::sleep;

use super::Agent;

const RETRY_AFTER: Duration = Duration::from_secs(10);

/// Without etcd, what was last heard holds. A failure ends nothing else: a control daemon of release 0.3 refuses this.
pub async fn follow(agent: &Agent, session: &Session) -> Result<Infallible> {
    loop {
        if let Err(error) = follow_if_allowed(agent, session).await {
            tracing::debug!("can't follow this node's drain and maintenance: {error:#}");
        }
        sleep(RETRY_AFTER).await;
    }
}

async fn follow_if_allowed(agent: &Agent, session: &Session) -> Result<()> {
    if !session.get::<Versions>(keys::VERSIONS).await?.is_some_and(|it| it.tells_of_leave()) {
        return Ok(());
    }
    let [drain, maintenance] = keys::leave_of(agent.name);
    let (mut drain, mut maintenance) =
        (session.watch_key(&drain).await?, session.watch_key(&maintenance).await?);
    let (mut changes, mut present) = (drain.next().await?, BTreeSet::new());
    changes.extend(maintenance.next().await?);
    loop {
        for change in changes {
            match change.bytes() {
                Some(_) => present.insert(change.key().to_owned()),
                None => present.remove(change.key()),
            };
        }
        agent.node.set_on_leave(!present.is_empty());
        changes = tokio::select! {
            changes = drain.next() => changes?,
            changes = maintenance.next() => changes?,
        };
    }
}
