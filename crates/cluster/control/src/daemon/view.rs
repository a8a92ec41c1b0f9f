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
use wire::{Credentials, NodeId, ServiceId};

use super::addresses::Addresses;
use super::changes::Changes;
use super::vacated::Vacated;
use crate::ahead::{Tombstone, Tombstones};
use crate::fleet::{Fleet, Service};
use crate::https::Failure;
use crate::provisional::ProvisionalRoutes;
use crate::store::{self, Change, Revision, Session, keys};

const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a node's reports outlive its lease. An etcd leader that wakes from a pause revokes every lease
/// that it thinks is overdue, and the living take this long to notice and write their reports again.
pub const LINGER: Duration = Duration::from_secs(2);
/// How long the nodes take to report to an etcd that has come back. Until then it may be behind unnoticed.
const FRESH_REPORTS: Duration = Duration::from_secs(5);
/// A restored etcd has the leases of its backup, and gives each its whole time again once it has a leader.
const RESTORED_LEASES: Duration = Duration::from_secs(store::LEASE_SECONDS as u64 + 3);
/// Each new leader of etcd renews those leases. But a node that keeps its lease and never answers must not pin its services.
const LONGEST_ROLL_CALL: Duration = Duration::from_secs(60);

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
    pub removed: Tombstones,
    /// When any reports out of a backup are gone. Set if etcd has gone back, or has services and this daemon can't tell.
    trusted_from: Option<Instant>,
    /// A report from before this may have come out of a backup, though nothing shows that etcd has gone back: this
    /// daemon may have been out of touch ever since.
    roll_call: Revision,
    /// The nodes with such reports.
    unanswered: BTreeSet<NodeId>,
    answers_due: Option<Instant>,
    pub addresses: Addresses,
    pub vacated: Vacated,
    pub provisional: ProvisionalRoutes,
}

impl Mirror {
    fn apply(&mut self, change: &Change) -> Result<()> {
        let fleet = &mut self.fleet;
        change.apply_claim(keys::NODES.0, &mut fleet.nodes);
        change.apply_claim(keys::GATEWAYS.0, &mut fleet.gateways);
        self.addresses.apply(change);
        self.vacated.apply(change);
        change.apply(keys::PROVISIONAL.0, &mut self.provisional)?;
        if let Some(id) = change.name(keys::SERVICES.0) {
            if let Some(service) = change.value()? {
                fleet.services.insert(id, service);
                self.removed.remove(&id);
            } else if let Some(service) = fleet.services.remove(&id) {
                self.removed.insert(id, Tombstone::of(&service));
            }
            fleet.compare_record(id, &self.removed);
        } else if let Some(node) = change.name(keys::REPORTS.0) {
            match change.claim() {
                Some(reports) => {
                    fleet.reports.insert(node, reports);
                    fleet.compare_reports(node, &self.removed);
                    self.lingering.remove(&node);
                    match change.revision() < self.roll_call {
                        true => self.unanswered.insert(node),
                        false => self.unanswered.remove(&node),
                    };
                }
                None => drop(self.lingering.insert(node, Instant::now() + LINGER)),
            }
        } else if let Some(id) = change.name(keys::ROSTER.0) {
            if change.value::<Ipv4Addr>()?.is_none() {
                self.removed.entry(id).or_insert(Tombstone::OF_ADDRESS);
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
        let has_gone_back = self.plan_revision < earlier.plan_revision;
        self.addresses.succeed(&earlier.addresses, has_gone_back.then_some(&earlier.fleet));
        has_gone_back || earlier.may_show_a_backup()
    }

    /// Whether some reports may be those of silent nodes that have moved on since.
    pub fn may_show_a_backup(&self) -> bool {
        is_to_come(self.trusted_from)
    }

    /// The same of one service's reports, however long a restored etcd keeps them.
    pub fn awaits_answers_on(&self, id: ServiceId) -> bool {
        let mut holders = self.fleet.services.get(&id).into_iter().flat_map(Service::holders);
        holders.any(|node| self.unanswered.contains(&node)) && is_to_come(self.answers_due)
    }

    fn take_in(&mut self, changes: &[Change]) -> Result<()> {
        changes.iter().try_for_each(|change| self.apply(change))?;
        let now = Instant::now();
        for (node, _) in self.lingering.extract_if(.., |_, until| *until <= now) {
            self.fleet.reports.remove(&node);
            self.unanswered.remove(&node);
            self.fleet.compare_reports(node, &self.removed);
        }
        Ok(())
    }
}

fn is_to_come(time: Option<Instant>) -> bool {
    time.is_some_and(|time| Instant::now() < time)
}

pub struct View {
    pub session: Session,
    pub mirror: watch::Receiver<Mirror>,
    pub credentials: Credentials,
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
        let (tombstones, mut removed) =
            (session.watch(keys::REMOVED.0).await?.next().await?, Tombstones::new());
        tombstones.iter().try_for_each(|change| change.apply(keys::REMOVED.0, &mut removed))?;
        // A new watch can be a tenth of a second behind, in which a whole cluster may have come up.
        let echo = session.transact(Vec::new(), vec![store::put(keys::ECHO, &())]).await?.unwrap_or_default();
        let mut mirror =
            Mirror { removed, roll_call: echo, addresses: Addresses::new(echo), ..Mirror::default() };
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
        mirror.trusted_from = is_in_doubt.then_some(loaded + RESTORED_LEASES + LINGER);
        mirror.answers_due = Some(loaded + LONGEST_ROLL_CALL);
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
    pub async fn await_reports(&self) {
        let is_in_doubt = |mirror: &Mirror| mirror.trusted_from.is_some() || !mirror.fleet.ahead.is_empty();
        if is_in_doubt(&self.mirror.borrow()) {
            sleep_until(self.loaded + FRESH_REPORTS).await;
        }
    }

    /// Whether every report that may have come out of a backup has been replaced, or has lapsed.
    pub fn has_only_fresh_reports(&self) -> bool {
        self.loaded.elapsed() >= RESTORED_LEASES + LINGER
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
        // The controller must go on counting its timers, and itself asks whether it may act.
        if guard.is_none() {
            let mut mirror = self.mirror.clone();
            let answered = mirror.wait_for(|mirror| mirror.unanswered.is_empty());
            let _ = timeout_at(self.loaded + FRESH_REPORTS, answered).await;
        }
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
