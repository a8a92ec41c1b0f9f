//! How a node or gateway comes to take part in the cluster, and when it must not: if its release doesn't
//! suit the control daemons', or its certificate has been revoked.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Result, anyhow};
use axum::http::Method;
use tokio::time::{sleep, timeout};
use wire::{Credentials, Identity, Revocation, Role};

use crate::home::ClusterConfig;
use crate::https::{self, Connection, Failure};
use crate::store::{Change, Session, Store, keys};
use crate::time::POLL;
use crate::versions::Versions;

const POLLS_FOR_A_WARNING: u32 = 200;
const SHOW_TIMEOUT: Duration = Duration::from_secs(3);
const SHOW_AGAIN_AFTER: Duration = Duration::from_millis(200);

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
            outcome = follow_revocations(&session, cluster, credentials) => outcome.map(|()| https::revoked(name).into()),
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

/// Keeps this daemon's list of revoked holders up to date, and gives back those that etcd has lost.
/// Succeeds only if it finds itself there.
pub async fn follow_revocations(
    session: &Session,
    cluster: &ClusterConfig,
    credentials: &Credentials,
) -> Result<()> {
    let mut changes = session.watch(keys::REVOKED.0).await?;
    let mut news = revoked_in(&changes.next().await?);
    let lost = lost_revocations(credentials, &news);
    let follow = async {
        while news.iter().all(|(holder, _)| *holder != credentials.identity()) {
            remember_revoked(credentials, news)?;
            news = revoked_in(&changes.next().await?);
        }
        Ok(())
    };
    tokio::select! {
        outcome = follow => outcome,
        never = give_back(lost, cluster, credentials) => match never {},
    }
}

pub(crate) type Revocations = Vec<(Identity, Option<Revocation>)>;

/// Release 0.2 signed none.
pub(crate) fn revoked_in(changes: &[Change]) -> Revocations {
    let entry = |change: &Change| {
        let holder = Identity::from_dns_name(change.key().strip_prefix(keys::REVOKED.0)?)?;
        Some((holder, change.value().ok().flatten()))
    };
    changes.iter().filter_map(entry).collect()
}

pub(crate) fn lost_revocations(credentials: &Credentials, listed: &Revocations) -> Revocations {
    let mut own = credentials.revoked().entries();
    own.retain(|(holder, _)| listed.iter().all(|(it, _)| it != holder));
    own
}

pub(crate) fn remember_revoked(credentials: &Credentials, news: Revocations) -> Result<()> {
    credentials.revoked().extend(news);
    let warn = |error| tracing::warn!("a revocation holds only in memory until it can be saved: {error}");
    Ok(credentials.revoked().save_in_time(warn)?)
}

/// Shows each signature to the control daemons in turn, until one has judged it.
async fn give_back(lost: Revocations, cluster: &ClusterConfig, credentials: &Credentials) -> Infallible {
    for signed in lost.into_iter().filter_map(|(holder, proof)| Some((holder.dns_name(), proof?))) {
        for &address in cluster.control.iter().cycle() {
            let show = async {
                let mut control = Connection::open(credentials, address, Role::Control.dns_name()).await?;
                control.call::<()>(Method::POST, "/v1/lost-revocations", &signed).await
            };
            if let Ok(Ok(()) | Err(Failure::Refused(_))) = timeout(SHOW_TIMEOUT, show).await {
                break;
            }
            sleep(SHOW_AGAIN_AFTER).await;
        }
    }
    std::future::pending().await
}
