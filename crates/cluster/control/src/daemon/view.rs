//! A control daemon's copy of the fleet, and the one way in which it changes the real one.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use etcd_client::Compare;
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, sleep_until, timeout, timeout_at};
use wire::{Credentials, GatewayId, NodeId, ServiceId};

use super::changes::Changes;
use crate::fleet::Fleet;
use crate::https::Failure;
use crate::store::{self, Change, Revision, Session, keys};

const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a node's reports outlive its lease. An etcd leader that wakes from a pause revokes every lease
/// that it thinks is overdue, and the living take this long to notice and write their reports again.
pub const LINGER: Duration = Duration::from_secs(2);
/// How long the nodes take to report to an etcd that has come back. Until then it may be behind unnoticed.
const FRESH_REPORTS: Duration = Duration::from_secs(5);

/// The value at [`keys::PLAN`].
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Plan {
    /// The service address that was given out last.
    pub last_address: Option<Ipv4Addr>,
}

#[derive(Default)]
pub struct Mirror {
    pub fleet: Fleet,
    pub plan: Plan,
    plan_revision: Revision,
    pub controllers_lease: Option<i64>,
    /// When each node that has lost its lease is to be taken for down.
    lingering: BTreeMap<NodeId, Instant>,
    removed: BTreeSet<ServiceId>,
    /// Set if etcd has gone back, or has services and this daemon can't tell.
    trusted_from: Option<Instant>,
    /// Of the services that this daemon knew before etcd went back. Their nodes may be out of touch.
    earlier_addresses: BTreeSet<Ipv4Addr>,
    unlisted: BTreeMap<GatewayId, BTreeSet<Ipv4Addr>>,
}

impl Mirror {
    fn apply(&mut self, change: &Change) -> Result<()> {
        let fleet = &mut self.fleet;
        change.apply_claim(keys::NODES.0, &mut fleet.nodes);
        change.apply_claim(keys::GATEWAYS.0, &mut fleet.gateways);
        if let Some(gateway) = change.name(keys::UNLISTED.0) {
            self.unlisted.insert(gateway, change.value().ok().flatten().unwrap_or_default());
        }
        change.apply(keys::SERVICES.0, &mut fleet.services)?;
        if let Some(id) = change.name(keys::SERVICES.0) {
            self.removed.extend(Some(id).filter(|id| !fleet.services.contains_key(id)));
            fleet.compare_record(id);
        } else if let Some(node) = change.name(keys::REPORTS.0) {
            match change.claim() {
                Some(reports) => {
                    fleet.reports.insert(node, reports);
                    fleet.compare_reports(node, &self.removed);
                    self.lingering.remove(&node);
                }
                None => drop(self.lingering.insert(node, Instant::now() + LINGER)),
            }
        } else if let Some(node) = change.name(keys::DRAINS.0) {
            match change.value()? {
                Some(()) => fleet.draining.insert(node),
                None => fleet.draining.remove(&node),
            };
        } else if change.key() == keys::PLAN {
            (self.plan, self.plan_revision) = (change.value()?.unwrap_or_default(), change.revision());
        } else if change.key() == keys::CONTROLLER {
            (fleet.controller, self.controllers_lease) = (change.value()?, change.lease());
        }
        Ok(())
    }

    /// Takes over what the last view knew, and says whether etcd may have gone back since one that was trusted.
    fn succeed(&mut self, earlier: &Self) -> bool {
        self.earlier_addresses.clone_from(&earlier.earlier_addresses);
        let has_gone_back = self.plan_revision < earlier.plan_revision;
        if has_gone_back {
            self.earlier_addresses.extend(earlier.fleet.services.values().map(|service| service.address));
        }
        has_gone_back || earlier.trusted_from.is_some_and(|from| Instant::now() < from)
    }

    /// Whether a service that etcd has lost may be at this address, though none of its nodes says so.
    pub fn may_be_in_use(&self, address: &Ipv4Addr) -> bool {
        self.earlier_addresses.contains(address) || self.unlisted.values().any(|it| it.contains(address))
    }

    fn take_in(&mut self, changes: &[Change]) -> Result<()> {
        changes.iter().try_for_each(|change| self.apply(change))?;
        let now = Instant::now();
        for (node, _) in self.lingering.extract_if(.., |_, until| *until <= now) {
            self.fleet.reports.remove(&node);
            self.fleet.compare_reports(node, &self.removed);
        }
        Ok(())
    }
}

pub struct View {
    pub session: Session,
    pub mirror: watch::Receiver<Mirror>,
    credentials: Credentials,
    /// Saves this daemon's own decisions from losing to each other.
    deciding: Mutex<()>,
    loaded: Instant,
}

impl View {
    /// The view is up to date for as long as the future beside it runs. `earlier` is this daemon's last one.
    pub async fn load(
        session: Session,
        credentials: Credentials,
        earlier: Option<watch::Receiver<Mirror>>,
    ) -> Result<(Arc<Self>, impl Future<Output = Result<Infallible>>)> {
        let mut changes = session.watch(keys::FLEET).await?;
        // The watch shows whatever is removed after this.
        let removed = session.watch(keys::REMOVED.0).await?.next().await?;
        let removed = removed.iter().filter_map(|change| change.name(keys::REMOVED.0)).collect();
        let mut mirror = Mirror { removed, ..Mirror::default() };
        // A new watch can be a tenth of a second behind, in which a whole cluster may have come up.
        let echo = session.transact(Vec::new(), vec![store::put(keys::ECHO, &())]).await?.unwrap_or_default();
        let mut seen = 0;
        while seen < echo {
            for change in changes.next().await? {
                mirror.apply(&change)?;
                seen = seen.max(change.revision());
            }
        }
        let is_in_doubt = match earlier {
            Some(earlier) => mirror.succeed(&earlier.borrow()),
            None => !mirror.fleet.services.is_empty(),
        };
        let loaded = Instant::now();
        mirror.trusted_from = is_in_doubt.then_some(loaded + FRESH_REPORTS);
        let (feeder, mirror) = watch::channel(mirror);
        let feed = async move {
            loop {
                let deadline = feeder.borrow().lingering.values().min().copied();
                let batch = match deadline {
                    Some(deadline) => timeout_at(deadline, changes.next()).await.unwrap_or(Ok(Vec::new()))?,
                    None => changes.next().await?,
                };
                let mut outcome = Ok(());
                feeder.send_modify(|mirror| outcome = mirror.take_in(&batch));
                outcome?;
            }
        };
        Ok((Arc::new(Self { session, mirror, credentials, deciding: Mutex::new(()), loaded }), feed))
    }

    /// Waits until the reports would show it if etcd were behind the fleet.
    async fn await_reports(&self) {
        let is_in_doubt = |mirror: &Mirror| mirror.trusted_from.is_some() || !mirror.fleet.ahead.is_empty();
        if is_in_doubt(&self.mirror.borrow()) {
            sleep_until(self.loaded + FRESH_REPORTS).await;
        }
    }

    /// Waits until the view holds every decision made so far, by any daemon.
    pub async fn catch_up(&self) -> Result<()> {
        let latest = timeout(CATCH_UP_TIMEOUT, self.session.revision_of(keys::PLAN)).await;
        self.reach(latest.context("etcd is not answering")??).await
    }

    /// Carries out what `decide` asks for, provided that `guard` holds and the plan is still the one that
    /// it saw. If another daemon got in first, `decide` is asked again.
    pub async fn change<T>(
        &self,
        guard: Option<Compare>,
        mut decide: impl FnMut(&Mirror, &mut Changes) -> Result<T, Failure>,
    ) -> Result<T, Failure> {
        self.await_reports().await;
        let _turn = self.deciding.lock().await;
        loop {
            let (changes, seen, outcome) = tokio::task::block_in_place(|| {
                let mirror = self.mirror.borrow();
                let mut changes = Changes::new(mirror.plan, self.credentials.clone());
                decide(&mirror, &mut changes).map(|outcome| (changes, mirror.plan_revision, outcome))
            })?;
            if self.commit(changes, seen, guard.clone()).await? {
                return Ok(outcome);
            }
            self.catch_up().await?;
        }
    }

    async fn commit(&self, changes: Changes, mut revision: Revision, guard: Option<Compare>) -> Result<bool> {
        for writes in changes.into_transactions() {
            let guards = guard.iter().cloned().chain([store::unchanged(keys::PLAN, revision)]).collect();
            match self.session.transact(guards, writes).await? {
                Some(written) => revision = written,
                None => return Ok(false),
            }
        }
        self.reach(revision).await.map(|()| true)
    }

    async fn reach(&self, revision: Revision) -> Result<()> {
        let mut mirror = self.mirror.clone();
        let reached =
            timeout(CATCH_UP_TIMEOUT, mirror.wait_for(|mirror| mirror.plan_revision >= revision)).await;
        reached.ok().and_then(Result::ok).map(drop).context("this control daemon has fallen behind etcd")
    }
}
