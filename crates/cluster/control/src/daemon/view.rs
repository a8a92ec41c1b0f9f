//! Keeping the mirror up to date, and the one way in which a control daemon changes the real fleet.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use etcd_client::Compare;
use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, sleep_until, timeout, timeout_at};
use wire::{Credentials, ServiceSpec};

use super::changes::Changes;
use super::key_sharing::SharedKeys;
use super::mirror::Mirror;
use crate::fleet::SpecDigest;
use crate::https::Failure;
use crate::keyring::UnknownKey;
use crate::reporting::{self};
use crate::store::{self, Change, Revision, Session, keys};

const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(2);
const SLOW_DECISION: Duration = Duration::from_millis(200);
/// How long an operator's call waits for machines that are probably about to speak, before it goes by what is known.
pub const PATIENCE: Duration = Duration::from_secs(5);

pub struct View {
    pub session: Session,
    pub mirror: watch::Receiver<Mirror>,
    pub credentials: Credentials,
    pub keys: Arc<SharedKeys>,
    /// Saves this daemon's own decisions from losing to each other.
    deciding: Mutex<()>,
    loaded: Instant,
}

impl View {
    /// The view is up to date for as long as the future beside it runs. `earlier` is this daemon's last one.
    pub async fn load(
        session: Session,
        credentials: Credentials,
        keys: Arc<SharedKeys>,
        earlier: Option<watch::Receiver<Mirror>>,
    ) -> Result<(Arc<Self>, impl Future<Output = Result<Infallible>>)> {
        let mut changes = session.watch(keys::FLEET).await?;
        // The watch shows whatever is removed after this.
        let (tombstones, mut mirror) =
            (session.watch(keys::REMOVED.0).await?.next().await?, Mirror::default());
        tombstones.iter().try_for_each(|change| reporting::apply(change, &mut mirror.registry.listing))?;
        // A new watch can be a tenth of a second behind, in which a whole cluster may have come up.
        let echo = session.transact(Vec::new(), vec![store::put(keys::ECHO, &())]).await?.unwrap_or_default();
        mirror.roll_call = echo;
        let mut seen = 0;
        while seen < echo {
            let batch = changes.next().await?;
            mirror.take_in(&batch, &credentials)?;
            seen = batch.iter().map(Change::revision).fold(seen, Revision::max);
        }
        keys.resume(&session, &mirror.fleet).await?;
        let is_in_doubt = match earlier {
            Some(earlier) => mirror.succeed(&earlier.borrow()),
            None => !mirror.fleet.services.is_empty(),
        };
        let loaded = Instant::now();
        mirror.patient_until = is_in_doubt.then_some(loaded + PATIENCE);
        let judge = credentials.clone();
        let (feeder, mirror) = watch::channel(mirror);
        let feed = async move {
            loop {
                let deadline = feeder.borrow().lingering.values().min().copied();
                let batch = match deadline {
                    Some(deadline) => timeout_at(deadline, changes.next()).await.unwrap_or(Ok(Vec::new()))?,
                    None => changes.next().await?,
                };
                let mut outcome = Ok(());
                feeder.send_modify(|mirror| outcome = mirror.take_in(&batch, &judge));
                outcome?;
            }
        };
        Ok((Arc::new(Self { session, mirror, credentials, keys, deciding: Mutex::new(()), loaded }), feed))
    }

    pub async fn spec(&self, digest: &SpecDigest) -> Result<Option<ServiceSpec>, Failure> {
        // A daemon that has been silent may yet bring the key.
        let has_all_keys = self.keys.has_all();
        self.session.spec(digest, &self.keys.ring()).await.map_err(|error| match error.is::<UnknownKey>() {
            true if has_all_keys => Failure::refused(error),
            _ => error.into(),
        })
    }

    /// Waits until the reports would show it if etcd were behind the fleet.
    pub async fn await_reports(&self) {
        let is_in_doubt = |mirror: &Mirror| mirror.patient_until.is_some() || !mirror.fleet.ahead.is_empty();
        if is_in_doubt(&self.mirror.borrow()) {
            sleep_until(self.loaded + PATIENCE).await;
        }
    }

    /// Waits until the view holds every decision made so far, by any daemon.
    pub async fn catch_up(&self) -> Result<()> {
        let latest = timeout(CATCH_UP_TIMEOUT, self.session.revision_of(keys::PLAN)).await;
        self.reach(latest.context("etcd is not answering")??).await
    }

    /// The same, for as long as the view keeps moving. If it doesn't, or etcd doesn't answer, the contact is lost.
    pub async fn keep_up(&self) -> Result<()> {
        let (latest, mut mirror) = (self.session.revision_of(keys::PLAN).await?, self.mirror.clone());
        while mirror.borrow_and_update().plan_revision < latest {
            timeout(store::CALL_TIMEOUT, mirror.changed()).await.context("etcd's watch stands still")??;
        }
        Ok(())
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
            self.await_roll_call().await;
        }
        self.await_reports().await;
        let _turn = self.deciding.lock().await;
        loop {
            let began = Instant::now();
            let (changes, seen, outcome) = tokio::task::block_in_place(|| {
                let mirror = self.mirror.borrow();
                let mut changes = self.no_changes(&mirror);
                decide(&mirror, &mut changes).map(|outcome| (changes, mirror.plan_revision, outcome))
            })?;
            if began.elapsed() > SLOW_DECISION {
                tracing::info!("a decision took {} ms", began.elapsed().as_millis());
            }
            if self.commit(changes, seen, guard.clone()).await? {
                return Ok(outcome);
            }
            self.catch_up().await?;
        }
    }

    /// As [`change`](Self::change), but nothing is written. It may take long: `decide` gets a copy, since the daemon
    /// neither follows etcd nor renews its lease while the mirror is borrowed.
    pub async fn rehearse<T>(&self, decide: impl FnOnce(&Mirror, &mut Changes) -> T) -> T {
        self.await_roll_call().await;
        self.await_reports().await;
        tokio::task::block_in_place(|| {
            let mirror = self.mirror.borrow().clone();
            decide(&mirror, &mut self.no_changes(&mirror))
        })
    }

    async fn await_roll_call(&self) {
        let mut mirror = self.mirror.clone();
        let answered = mirror.wait_for(|mirror| mirror.unanswered.is_empty());
        let _ = timeout_at(self.loaded + PATIENCE, answered).await;
    }

    fn no_changes(&self, mirror: &Mirror) -> Changes {
        Changes::new(mirror.plan, self.credentials.clone(), self.keys.sealing_key(&mirror.fleet))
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
