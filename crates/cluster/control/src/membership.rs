//! How a node or gateway comes to take part in the cluster, and when it must not: if its release doesn't
//! suit the control daemons', or its certificate has been revoked.

use std::convert::Infallible;

use anyhow::{Result, anyhow};
use tokio::time::sleep;
use wire::{Credentials, Identity};

use crate::home::ClusterConfig;
use crate::https;
use crate::store::{Change, Session, Store, keys};
use crate::time::POLL;
use crate::versions::Versions;

const POLLS_FOR_A_WARNING: u32 = 200;

/// Runs `work` as [`Store::while_connected`] does, until this member is turned away, and then says why.
///
/// One that `is_in_use` is not turned away for its release, or one wrong control daemon would stop every service.
pub async fn take_part<F: Future<Output = Result<Infallible>>>(
    cluster: &ClusterConfig,
    credentials: &Credentials,
    is_in_use: impl Fn() -> bool,
    work: impl Fn(Session) -> F,
) -> anyhow::Error {
    let (name, is_in_use, work) = (credentials.identity(), &is_in_use, &work);
    let attend = |session: Session| async move {
        let standard = await_standard(&session).await?;
        let own = Versions::of_this_build();
        if !own.works_with(&standard) {
            let clash = format!("it runs {own} and the control plane {standard}: {}", own.way_to(&standard));
            if !is_in_use() {
                return Ok(anyhow!("{name} is turned away, because {clash}"));
            }
            tracing::error!("{name} stays only for the services that it has, because {clash}");
        }
        tokio::select! {
            Err(error) = work(session.clone()) => Err(error),
            outcome = follow_revocations(&session, credentials) => outcome.map(|()| https::revoked(name).into()),
        }
    };
    Store::new(&cluster.etcd, credentials).while_connected(attend).await.unwrap_or_else(|revoked| revoked)
}

/// Waits until a control daemon has said which release it runs.
async fn await_standard(session: &Session) -> Result<Versions> {
    let mut polls = 0u32;
    loop {
        if let Some(versions) = session.get(keys::VERSIONS).await? {
            return Ok(versions);
        }
        polls = polls.wrapping_add(1);
        if polls.is_multiple_of(POLLS_FOR_A_WARNING) {
            tracing::warn!("a new etcd needs a control daemon, and none has come");
        }
        sleep(POLL).await;
    }
}

/// Keeps this daemon's list of revoked holders up to date. Succeeds only if it finds itself there.
pub async fn follow_revocations(session: &Session, credentials: &Credentials) -> Result<()> {
    let mut changes = session.watch(keys::REVOKED.0).await?;
    loop {
        let holders = revoked_in(&changes.next().await?);
        if holders.contains(&credentials.identity()) {
            return Ok(());
        }
        remember_revoked(credentials, holders).await?;
    }
}

pub(crate) fn revoked_in(changes: &[Change]) -> Vec<Identity> {
    let holder = |change: &Change| Identity::from_dns_name(change.key().strip_prefix(keys::REVOKED.0)?);
    changes.iter().filter_map(holder).collect()
}

pub(crate) async fn remember_revoked(credentials: &Credentials, holders: Vec<Identity>) -> Result<()> {
    let revoked = credentials.revoked().clone();
    if let Err(error) = tokio::task::spawn_blocking(move || revoked.extend(&holders)).await? {
        tracing::error!("revoked certificates still count here: {error}");
    }
    Ok(())
}
