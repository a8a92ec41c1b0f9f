//! How a node or gateway comes to take part in the cluster, and when it must not: if its release doesn't
//! suit the control daemons', or its certificate has been revoked.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use axum::http::Method;
use rand::seq::IndexedRandom;
use tokio::time::{sleep, timeout};
use wire::{Credentials, Identity, Role};

use crate::client::{CONNECT_TIMEOUT, POLL};
use crate::home::ClusterConfig;
use crate::https::{self, Connection, Failure};
use crate::store::{self, Session, Store, keys};
use crate::versions::Versions;

const FAILURES_FOR_A_WARNING: u32 = 50;
/// etcd takes in one member at a time, and a whole fleet may be asking.
const ENROLMENT_TIMEOUT: Duration = Duration::from_secs(30);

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
        let standard = match join(&session, cluster, credentials).await {
            Ok(standard) => standard,
            Err(Failure::Refused(reason)) => return Ok(anyhow!(reason)),
            Err(Failure::Unavailable(error)) => return Err(error),
        };
        let own = Versions::of_this_build();
        if !own.works_with(&standard) {
            let clash =
                format!("it runs {own} and the control plane {standard}: upgrade one release at a time");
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
    Store::new(&cluster.etcd, credentials).while_connected(attend).await
}

/// Waits until etcd knows this member, and a control daemon has said which release it runs.
async fn join(
    session: &Session,
    cluster: &ClusterConfig,
    credentials: &Credentials,
) -> Result<Versions, Failure> {
    let mut failures = 0u32;
    loop {
        match session.get(keys::VERSIONS).await {
            Ok(Some(versions)) => return Ok(versions),
            Ok(None) => {}
            Err(error) if store::is_denial(&error) => match enrol(cluster, credentials).await {
                Err(Failure::Unavailable(cause)) => {
                    failures += 1;
                    if failures.is_multiple_of(FAILURES_FOR_A_WARNING) {
                        tracing::warn!("a first start needs a control daemon, and none answers: {cause:#}");
                    }
                }
                outcome => outcome?,
            },
            Err(error) => return Err(error.into()),
        }
        sleep(POLL).await;
    }
}

async fn enrol(cluster: &ClusterConfig, credentials: &Credentials) -> Result<(), Failure> {
    let address = *cluster.control.choose(&mut rand::rng()).context("there is no control daemon")?;
    let silent = || format!("{address} is silent");
    let open = timeout(CONNECT_TIMEOUT, Connection::open(credentials, address, Role::Control.dns_name()));
    let mut control = open.await.with_context(silent)?.with_context(silent)?;
    timeout(ENROLMENT_TIMEOUT, control.call(Method::POST, "/v1/enrolment", &())).await.with_context(silent)?
}

/// Keeps this daemon's list of revoked holders up to date. Succeeds only if it finds itself there.
pub async fn follow_revocations(session: &Session, credentials: &Credentials) -> Result<()> {
    let mut changes = session.watch(keys::REVOKED.0).await?;
    loop {
        let holder =
            |change: &store::Change| Identity::from_dns_name(change.key().strip_prefix(keys::REVOKED.0)?);
        let holders = Vec::from_iter(changes.next().await?.iter().filter_map(holder));
        if holders.contains(&credentials.identity()) {
            return Ok(());
        }
        let revoked = credentials.revoked().clone();
        if let Err(error) = tokio::task::spawn_blocking(move || revoked.extend(&holders)).await? {
            tracing::error!("revoked certificates still count here: {error}");
        }
    }
}
