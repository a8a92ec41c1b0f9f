//! Who is revoked, as a front knows it: from its member, and from its own disk, since etcd may be wiped.

use std::collections::HashSet;
use std::convert::Infallible;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use wire::{Credentials, Identity};

use crate::membership;
use crate::store::{self, Session, Store, keys};

/// No node is served meanwhile, so a question that was lost in an election is not waited for.
const LISTING_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_AFTER: Duration = Duration::from_millis(50);

pub struct Revocations(watch::Sender<Known>);

struct Known {
    revoked: HashSet<Identity>,
    /// While `revoked` is being kept up to date.
    member: Option<Session>,
}

impl Revocations {
    pub fn new(credentials: &Credentials) -> Self {
        let revoked = HashSet::from_iter(credentials.revoked().holders());
        Self(watch::Sender::new(Known { revoked, member: None }))
    }

    pub async fn follow(&self, own: SocketAddr, credentials: &Credentials) -> Infallible {
        let store = Store::new(&[own], credentials);
        loop {
            let Err(error) = self.follow_once(&store, own, credentials).await;
            if self.0.send_if_modified(|known| known.member.take().is_some()) {
                tracing::warn!("nodes and gateways must use another member for now: {error:#}");
            }
            sleep(RETRY_AFTER).await;
        }
    }

    async fn follow_once(
        &self,
        store: &Store,
        own: SocketAddr,
        credentials: &Credentials,
    ) -> Result<Infallible> {
        let member = store.without_lease(own).await?;
        let mut changes = timeout(LISTING_TIMEOUT, member.watch(keys::REVOKED.0)).await??;
        let mut news = membership::revoked_in(&changes.next().await?);
        for (holder, proof) in membership::lost_revocations(credentials, &news) {
            let write = store::put(&keys::REVOKED.key(holder.dns_name()), &proof);
            // An etcd that is full must still serve, and the control daemons give these back too.
            let _ = timeout(LISTING_TIMEOUT, member.transact(Vec::new(), vec![write])).await;
        }
        loop {
            self.0.send_modify(|known| {
                known.revoked.extend(news.iter().map(|(holder, _)| holder));
                known.member = Some(member.clone());
            });
            membership::remember_revoked(credentials, news)?;
            news = membership::revoked_in(&changes.next().await?);
        }
    }

    /// It asks etcd as well, so that no call succeeds that was made after a revocation.
    pub async fn contain(&self, holder: Identity) -> Result<bool> {
        let mut known = self.0.subscribe();
        let member = {
            let known = known.wait_for(|it| it.member.is_some() || it.revoked.contains(&holder)).await?;
            if known.revoked.contains(&holder) {
                return Ok(true);
            }
            known.member.clone().context("etcd is not answering")?
        };
        Ok(member.revision_of(&keys::REVOKED.key(holder.dns_name())).await? != 0)
    }

    /// Ends when `holder` is revoked, or that would no longer be noticed.
    pub fn doubt(&self, holder: Identity) -> impl Future<Output = ()> + use<> {
        let mut known = self.0.subscribe();
        async move { drop(known.wait_for(|it| it.member.is_none() || it.revoked.contains(&holder)).await) }
    }
}
