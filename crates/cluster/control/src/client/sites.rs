//! What operators ask about other sites: of the control plane for standbys, and of an archive for the sites it follows.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use axum::http::Method;
use model::SiteName;
use sabotage::stops::{self, Point};
use serde::Serialize;
use serde::de::DeserializeOwned;
use wire::{Identity, Role, ServiceName};

use super::{Cluster, within};
use crate::fleet::Fleet;
use crate::sites::{Followed, Invited, Ledger, StandbyCopy, Undo};
use crate::time::Time;
use crate::tokens::Token;

/// The archive may wait for the other site, for half as long.
const TIMEOUT: Duration = Duration::from_secs(60);

/// Another site, and the archive of this cluster that has its copies.
#[derive(Clone, Copy)]
pub struct Origin {
    pub site: SiteName,
    pub archive: (Identity, SocketAddr),
}

impl Origin {
    pub fn at(fleet: &Fleet, site: SiteName, archive: &str) -> Result<Self> {
        let record = fleet.archives.get(archive).with_context(|| format!("there is no archive {archive}"))?;
        Ok(Self { site, archive: (Identity::new(Role::Archive, archive)?, record.address) })
    }
}

impl Cluster {
    /// Lets services name it as their standby.
    pub async fn add_standby(&self, site: SiteName) -> Result<()> {
        ensure!(
            !self.reference_keys().await?.is_empty(),
            "a control daemon of release 0.3 knows no sites: upgrade and start every control daemon first"
        );
        self.decide(Method::POST, "/v1/sites", &site).await
    }

    /// Fails while a standby has, or could take over, a service that this cluster has no more.
    pub async fn require_released_by(&self, site: SiteName) -> Result<()> {
        self.decide(Method::POST, "/v1/trials/sites", &site).await
    }

    /// The sites that the archives follow, and why some archives have not answered.
    pub async fn followed(&self, fleet: &Fleet) -> (Vec<(Origin, Followed)>, Vec<anyhow::Error>) {
        let (answers, failures) =
            self.ask_each_archive::<BTreeMap<SiteName, Followed>>(fleet, None, "/v1/followed", &()).await;
        let sites = answers.into_iter().flat_map(|(archive, sites)| {
            sites.into_iter().map(move |(site, followed)| (Origin { site, archive }, followed))
        });
        (sites.collect(), failures)
    }

    pub async fn origin(&self, fleet: &Fleet, site: SiteName) -> Result<(Origin, Followed)> {
        let (all, mut failures) = self.followed(fleet).await;
        match (all.into_iter().find(|(it, _)| it.site == site), failures.pop()) {
            (Some(found), _) => Ok(found),
            (None, Some(failure)) => {
                Err(failure.context(format!("no archive that answers has copies of {site}")))
            }
            (None, None) => bail!("this cluster keeps no copies of a site {site}: see `understudy site ls`"),
        }
    }

    /// The archive uses the token up itself, so its key is nowhere else.
    pub async fn follow(&self, origin: Origin, token: &Token) -> Result<()> {
        self.ask_about(origin, "access", &Invited { token: token.to_string() }).await
    }

    /// Deletes its copies, its marks and the archive's key for it.
    pub async fn stop_following(&self, origin: Origin) -> Result<()> {
        self.ask_about(origin, "removal", &()).await
    }

    pub async fn standby_copies(&self, origin: Origin) -> Result<Vec<StandbyCopy>> {
        self.ask_about(origin, "copies", &()).await
    }

    /// Marks a name as taken, for the sake of its point of this time. Gives the time of its last, which stays the last.
    pub async fn mark_taken(&self, origin: Origin, name: ServiceName, point: Time) -> Result<Time> {
        self.ask_about(origin, &format!("histories/{name}/takeover"), &point).await
    }

    /// Waits until the other site's nodes have stopped serving it, or are silent. Says how many have confirmed that.
    pub async fn await_fence(&self, origin: Origin, name: ServiceName) -> Result<usize> {
        stops::pass(Point::TakeoverMarked);
        self.ask_about(origin, &format!("histories/{name}/fence"), &()).await
    }

    /// The services are live here, so their copies may expire.
    pub async fn finish_takeovers(
        &self,
        origin: Origin,
        names: impl Iterator<Item = ServiceName>,
    ) -> Result<()> {
        stops::pass(Point::TakeoverLive);
        for name in names {
            self.ask_about::<()>(origin, &format!("histories/{name}/end"), &()).await?;
        }
        Ok(())
    }

    /// By their [keys](Ledger::key).
    pub async fn ledgers(&self) -> Result<BTreeMap<String, Ledger>> {
        self.decide(Method::GET, "/v1/takeovers", &()).await
    }

    /// Takes marks back, unless this cluster has one of those names or their addresses, or they are later than was `seen`.
    pub async fn give_back(&self, origin: Origin, names: &[ServiceName], seen: &Followed) -> Result<()> {
        let is_first = self.home.new_cluster_token().exists();
        let undo = |is_undoing| Undo {
            site: origin.site,
            names: names.to_vec(),
            titles: seen.titles.clone(),
            is_undoing,
            is_first,
        };
        self.decide::<()>(Method::DELETE, "/v1/takeovers", &undo(true)).await?;
        stops::pass(Point::UndoBegun);
        for name in names {
            self.ask_about::<()>(origin, &format!("histories/{name}/return"), &seen.generation).await?;
        }
        self.decide(Method::DELETE, "/v1/takeovers", &undo(false)).await
    }

    async fn ask_about<T: DeserializeOwned>(
        &self,
        Origin { site, archive }: Origin,
        question: &str,
        request: &impl Serialize,
    ) -> Result<T> {
        let route = format!("/v1/sites/{site}/{question}");
        Ok(within(TIMEOUT, self.archive(archive).await?.call(Method::POST, &route, request)).await?)
    }
}
