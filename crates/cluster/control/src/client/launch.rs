//! Starting services. The controller founds them: a command has them placed, uploads their files, and watches.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, anyhow};
use axum::http::Method;
use futures::{StreamExt, stream};
use image::BlobStore;
use model::{Exit, ProgramState};
use tokio::time::{Instant, sleep};
use wire::{NodeId, ServiceId, ServiceName, ServiceSpec};

use super::blobs::upload_missing;
use super::{CALL_TIMEOUT, Cluster, POLL, RETRY_FOR, Survey, persist_for, within};
use crate::api::{Admission, Wanted};
use crate::fleet::ahead::ADVICE;
use crate::fleet::{Fleet, Scope, Service, SpecDigest};
use crate::health::State;
use crate::https::{Connection, Failure};
use crate::status::ServiceStatus;

const NODES_AT_ONCE: usize = 16;
/// For each service. Thousands take a busy etcd longer than one call may, and each try goes on from the last.
const TIME_TO_ADMIT: Duration = Duration::from_millis(50);
/// For each service too. One call must see that all fit, before any is placed.
const TIME_TO_VET: Duration = Duration::from_millis(3);
/// How long a program must have run before it counts as started. One with a bad flag is gone by then.
pub(super) const PROBATION: Duration = Duration::from_millis(500);
/// Or this long, if it has not waited for anything yet: a server listens before it first waits.
pub(super) const LONGEST_WARM_UP: Duration = Duration::from_secs(3);
pub(super) const STUCK_AFTER: Duration = Duration::from_secs(120);

pub struct Launch<'a> {
    pub name: ServiceName,
    pub spec: &'a ServiceSpec,
    pub reserve: u64,
    pub address: Option<std::net::Ipv4Addr>,
}

/// What became of one service. One that failed has been removed again, unless it may have served anyone.
pub type Launched = (ServiceName, Result<ServiceStatus>);

impl Cluster {
    /// Starts services whose copied files are in `blobs`, and calls `done` for each. An error means that
    /// the cluster refused them all, or could not be reached.
    pub async fn launch(
        &self,
        launches: &[Launch<'_>],
        blobs: &BlobStore,
        done: impl FnMut(Launched),
    ) -> Result<()> {
        let (admission, mut files) = (self.admission_for(launches).await?, BTreeMap::new());
        for (digest, spec) in &admission.specs {
            let program = image::listing::unstow(&spec.program, blobs)?;
            files.insert(digest.clone(), BTreeSet::from_iter(program.blobs()));
        }
        // Many services on one node have the same files.
        let supplied = RefCell::new(BTreeSet::new());
        let key = |service: &Service| (service.placement.members[0], service.spec.clone());
        let supply = async |agent: &mut Connection, service: &Service| {
            if let Some(needed) =
                files.get(&service.spec).filter(|_| !supplied.borrow().contains(&key(service)))
            {
                upload_missing(agent, needed, blobs).await?;
                supplied.borrow_mut().insert(key(service));
            }
            Ok(())
        };
        let upload = async |agent: &mut Connection, service: &Service| {
            supply(agent, service).await?;
            let path = format!("/v1/replicas/{}/uploaded", service.id);
            let told = within(CALL_TIMEOUT, agent.call(Method::POST, &path, &())).await;
            // It may have lost its disk since.
            told.inspect_err(|_| _ = supplied.borrow_mut().remove(&key(service)))
        };
        let watch = async |admitted: Vec<Service>| {
            // A founder is a backup of other services too, and would fetch from their primaries what it is about to be
            // sent. What fails here is tried again.
            if admitted.len() > 1 {
                self.upload_all(&self.fleet(Scope::All).await?, admitted.iter(), &supply).await;
            }
            self.await_protection(admitted, upload, done).await
        };
        self.admit(&admission, watch).await
    }

    /// Fails if the cluster would refuse them. It changes nothing.
    pub async fn try_launch(&self, launches: &[&Launch<'_>]) -> Result<()> {
        let admission = self.admission_for(launches.iter().copied()).await?;
        self.submit("/v1/trials", &admission).await
    }

    async fn admission_for<'a>(
        &self,
        launches: impl IntoIterator<Item = &'a Launch<'a>>,
    ) -> Result<Admission> {
        let (mut admission, mut newer) = (self.new_admission(), None);
        for &Launch { name, spec, reserve, address } in launches {
            let (id, digest) = (ServiceId(rand::random()), SpecDigest::of(spec));
            admission.specs.entry(digest.clone()).or_insert_with(|| spec.clone());
            admission.services.push(Wanted { id, name, spec: digest, reserve, address });
            newer = newer.or(spec.option_of_protocol_8().map(|_| (name, spec)));
        }
        if let Some((name, spec)) = newer {
            self.require_saved_options(name, spec).await?;
        }
        Ok(admission)
    }

    pub(super) async fn submit<T: serde::de::DeserializeOwned>(
        &self,
        path: &str,
        admission: &Admission,
    ) -> Result<T> {
        let time = RETRY_FOR + TIME_TO_ADMIT * admission.services.len() as u32;
        let limit = CALL_TIMEOUT + TIME_TO_VET * admission.services.len() as u32;
        let call = async || self.control().await?.call(Method::POST, path, admission).await;
        persist_for(time, || within(limit, call())).await
    }

    /// `upload` gives a service's first node what it starts from. It is called whenever that node asks.
    pub(super) async fn start(
        &self,
        admission: &Admission,
        upload: impl AsyncFn(&mut Connection, &Service) -> Result<(), Failure>,
        done: impl FnMut(Launched),
    ) -> Result<()> {
        self.admit(admission, async |admitted| self.await_protection(admitted, upload, done).await).await
    }

    async fn admit(
        &self,
        admission: &Admission,
        watch: impl AsyncFnOnce(Vec<Service>) -> Result<()>,
    ) -> Result<()> {
        let work = async { watch(self.submit("/v1/services", admission).await?).await };
        self.attend(admission.command, work).await
    }

    /// Waits for what becomes of a pending service that another command has asked for.
    pub async fn is_discarded(&self, pending: &Service) -> Result<bool> {
        let began = Instant::now();
        loop {
            match find(&self.fleet(Scope::Service(pending.name)).await?, pending) {
                Some(service) if service.is_pending() && began.elapsed() < self.patience => sleep(POLL).await,
                found => return Ok(found.is_none()),
            }
        }
    }

    /// Returns the outcomes that are final. A node that is out of reach is tried again, until the controller replaces it.
    async fn upload_all(
        &self,
        fleet: &Fleet,
        services: impl Iterator<Item = &Service>,
        upload: &impl AsyncFn(&mut Connection, &Service) -> Result<(), Failure>,
    ) -> Vec<(ServiceId, Result<(), String>)> {
        let mut by_founder = BTreeMap::<NodeId, Vec<&Service>>::new();
        for service in services {
            by_founder.entry(service.placement.members[0]).or_default().push(service);
        }
        let upload_to = async |(node, services): (NodeId, Vec<&Service>)| {
            let mut outcomes = Vec::new();
            let Ok(mut agent) = self.agent(fleet, node).await else { return outcomes };
            for service in services {
                let outcome = tokio::select! {
                    outcome = upload(&mut agent, service) => outcome,
                    () = self.await_end_of(service) => break,
                };
                match outcome {
                    Ok(()) => outcomes.push((service.id, Ok(()))),
                    Err(Failure::Refused(cause)) => outcomes.push((service.id, Err(cause))),
                    Err(Failure::Unavailable(_)) => break,
                }
            }
            outcomes
        };
        stream::iter(by_founder).map(upload_to).buffer_unordered(NODES_AT_ONCE).concat().await
    }

    /// A machine that has lost its power ends no connection.
    async fn await_end_of(&self, service: &Service) {
        loop {
            sleep(10 * POLL).await;
            if self.fleet(Scope::Service(service.name)).await.is_ok_and(|it| {
                !it.services.contains_key(&service.id) && !it.successors.contains_key(&service.id)
            }) {
                return;
            }
        }
    }

    async fn await_protection(
        &self,
        mut waiting: Vec<Service>,
        upload: impl AsyncFn(&mut Connection, &Service) -> Result<(), Failure>,
        mut done: impl FnMut(Launched),
    ) -> Result<()> {
        let (mut refusals, mut running_since, mut copied) =
            (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
        let (mut last_progress, mut held_since) = (Instant::now(), BTreeMap::new());
        while let Some(first) = waiting.first() {
            let scope = if waiting.len() == 1 { Scope::Service(first.name) } else { Scope::All };
            let Survey { fleet, control_plane_trouble } = self.survey(scope).await?;
            let services = waiting.iter().filter_map(|asked| find(&fleet, asked));
            let percent = services.filter_map(|service| fleet.health(service).system_files_percent()).min();
            (self.show_system_files)(percent);
            if percent.is_some() {
                last_progress = Instant::now();
            }
            let stuck = last_progress.elapsed() > self.patience;
            for asked in std::mem::take(&mut waiting) {
                let name = asked.name;
                let Some(service) = find(&fleet, &asked) else {
                    match &control_plane_trouble {
                        Some(_) if !stuck => waiting.push(asked),
                        Some(trouble) => done((name, Err(anyhow!("{name} may not have started: {trouble}")))),
                        None if fleet
                            .service_named(name)
                            .is_some_and(|it| asked.placement.standing.replaces.contains_key(&it.id)) =>
                        {
                            let cause =
                                "this command stood still or was out of touch, or `understudy rm` has come";
                            done((
                                name,
                                Err(anyhow!(
                                    "{name} is not restored, and goes on as it was: {cause}. \
                                    But if etcd has been put back meanwhile, it waits for `understudy reclaim`"
                                )),
                            ))
                        }
                        None => done((
                            name,
                            Err(anyhow!(
                                "{name} was removed while it was starting: by `understudy rm`, or because this command stood still or was out of touch"
                            )),
                        )),
                    }
                    continue;
                };
                let (status, health) = (ServiceStatus::of(&fleet, service), fleet.health(service));
                let since = fleet
                    .awaits_standby(service)
                    .then(|| held_since.entry(name).or_insert(Some(Instant::now())));
                if since.and_then(|it| it.take_if(|since| since.elapsed() > LONGEST_WARM_UP)).is_some() {
                    (self.show_note)(name, &fleet.title_trouble(service).unwrap_or_default());
                }
                let (percent, moved) = (fleet.copied_percent(service), fleet.moved_mib(service));
                let most = copied
                    .get(&name)
                    .map_or((percent, moved), |most: &(u8, u64)| (most.0.max(percent), most.1.max(moved)));
                if copied.insert(name, most) != Some(most) {
                    last_progress = Instant::now();
                }
                let probation = if health.is_warming_up() { LONGEST_WARM_UP } else { PROBATION };
                let has_run = *health.program() != ProgramState::Starting
                    && running_since.entry(service.id).or_insert_with(Instant::now).elapsed() >= probation;
                // An import's program has been tried already, and may have ended long ago.
                let is_import = asked.placement.standing.is_import;
                let is_done = |node: &NodeId| {
                    health.copies().contains(node) || health.is_out_of_order(*node) || !fleet.is_alive(*node)
                };
                let outcome = match (health.program(), refusals.get(&service.id)) {
                    _ if service.is_pending() && fleet.is_behind_on(service.id) => {
                        Err(anyhow!("{name}: {ADVICE}"))
                    }
                    (_, Some(cause)) if service.is_pending() => {
                        Err(self.abandon(service, String::as_str(cause)).await)
                    }
                    _ if stuck && service.is_pending() => {
                        let of_old = fleet.service_named(name).and_then(|old| fleet.recoveries.get(&old.id));
                        let reason = of_old.cloned().or(status.reason).unwrap_or_default();
                        Err(self
                            .abandon(
                                service,
                                &format!(
                                    "it has no {} copies after {:?} ({reason})",
                                    service.placement.members.replicas().in_words(),
                                    self.patience
                                ),
                            )
                            .await)
                    }
                    _ if is_import
                        && health.is_serving()
                        && service.placement.members.iter().all(is_done) =>
                    {
                        Ok(status)
                    }
                    (ProgramState::Exited(Exit { status: 0, .. }), _) if !is_import => Ok(status),
                    (ProgramState::Exited(exit), _) if !is_import => {
                        Err(self.give_up(&fleet, service, &exit.reason).await)
                    }
                    _ if has_run && status.state == State::Protected => Ok(status),
                    _ if stuck => Err(unprotected(&status, self.patience)),
                    _ => {
                        waiting.push(asked);
                        continue;
                    }
                };
                last_progress = Instant::now();
                done((name, outcome));
            }
            let current = waiting.iter().filter_map(|asked| find(&fleet, asked));
            for (id, outcome) in
                self.upload_all(&fleet, current.filter(|it| fleet.awaits_upload(it)), &upload).await
            {
                // A service that keeps starting over is getting nowhere.
                if waiting.iter().any(|asked| asked.id == id) {
                    last_progress = Instant::now();
                }
                refusals.extend(outcome.err().map(|cause| (id, cause)));
            }
            if !waiting.is_empty() {
                sleep(POLL).await;
            }
        }
        Ok(())
    }

    /// Discards a service if it is still pending when the call arrives, so that its name is free at once.
    async fn abandon(&self, Service { id, name, .. }: &Service, cause: &str) -> anyhow::Error {
        match self.decide(Method::DELETE, &format!("/v1/services/{id}?pending"), &()).await {
            Ok(()) => anyhow!("{name} could not be started: {cause}"),
            Err(_) => anyhow!("{name} may not have started: {cause}. See `understudy status {name}`"),
        }
    }

    /// Explains why a service did not start, with the program's own words. It is removed only if it is known
    /// to have sent nothing, and so to have promised nothing.
    async fn give_up(&self, fleet: &Fleet, service: &Service, reason: &str) -> anyhow::Error {
        let name = service.name;
        let output = self.logs(fleet, service, 0).await.map(|logs| logs.bytes).unwrap_or_default();
        // Any other replica may be behind, or empty.
        let was_silent = match fleet.health(service).primary() {
            Some(node) => self.details_from(fleet, service, node).await.is_ok_and(|(_, it)| !it.has_spoken),
            None => false,
        };
        let advice = match was_silent && self.remove_unless_changed(service).await.is_ok() {
            true => "Mend that, and run it again.".to_owned(),
            false => format!(
                "It is kept, with its files: mend it with `understudy update {name}`, or remove it with \
                 `understudy rm {name}`."
            ),
        };
        // The node ends the log with a line of its own, which only repeats the reason.
        let output = String::from_utf8_lossy(&output);
        let lines = output.trim().lines().filter(|line| !line.ends_with(reason));
        match lines.map(|line| format!("\n  {line}")).collect::<String>().as_str() {
            "" => anyhow!("{name} {reason}. {advice}"),
            output => anyhow!("{name} {reason}. {advice} Its output was:{output}"),
        }
    }
}

/// The service that was admitted as `asked`, under its latest id. A restore's successor is only planned at first.
fn find<'a>(fleet: &'a Fleet, asked: &Service) -> Option<&'a Service> {
    let planned = fleet.services.values().filter_map(|it| it.history.restore.as_deref());
    let mut all = fleet.services.values().chain(fleet.successors.values()).chain(planned);
    fleet.services.get(&asked.id).or_else(|| all.find(|it| it.is_same_to_users(asked)))
}

/// For a new service that is waited for no longer. It may be serving with two copies, so it stays.
fn unprotected(ServiceStatus { name, state, reason, .. }: &ServiceStatus, waited: Duration) -> anyhow::Error {
    anyhow!(
        "{name} is {state}, and not protected after {waited:?} ({}). It is kept, and gets its copies when it can: \
         see `understudy status {name}`, or remove it with `understudy rm {name}`",
        reason.as_deref().unwrap_or_default()
    )
}
