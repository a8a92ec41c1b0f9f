//! Starting services: have them placed, send each first primary its files, tell it once to start the
//! program, and wait for three copies.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, anyhow};
use axum::http::Method;
use futures::{StreamExt, stream};
use image::BlobStore;
use model::{Exit, ProgramState};
use tokio::time::{Instant, sleep};
use wire::{NodeId, ServiceId, ServiceName, ServiceSpec};

use super::false_starts::{FalseStarts, Unconfirmed};
use super::{CALL_TIMEOUT, Cluster, POLL, within};
use crate::agent::Founding;
use crate::daemon::Wanted;
use crate::fleet::{Fleet, Scope, Service, SpecDigest};
use crate::health::State;
use crate::https::{Connection, Failure};
use crate::status::ServiceStatus;

const NODES_AT_ONCE: usize = 16;
/// A node that has just died is still given services, until its lease runs out.
pub(super) const ATTEMPTS: usize = 6;
/// How long a program must have run before it counts as started. One with a bad flag is gone by then.
pub const PROBATION: Duration = Duration::from_millis(500);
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
        mut done: impl FnMut(Launched),
    ) -> Result<()> {
        let mut admission = self.new_admission();
        for Launch { name, spec, reserve, address } in launches {
            let digest = SpecDigest::of(spec);
            admission.specs.entry(digest.clone()).or_insert_with(|| (*spec).clone());
            admission.services.push(Wanted {
                id: ServiceId(0),
                name: *name,
                spec: digest,
                reserve: *reserve,
                address: *address,
            });
        }
        let (all, mut founded) = (admission.services.clone(), Vec::new());
        for attempt in 1..=ATTEMPTS {
            // A service whose founding may have failed is never founded again: it starts over under a new id.
            admission.services.iter_mut().for_each(|wanted| wanted.id = ServiceId(rand::random()));
            admission.false_starts.extend(admission.services.iter().map(|wanted| wanted.id));
            let admitted = self.decide(Method::POST, "/v1/services", &admission).await?;
            for (service, outcome) in self.found_all(admitted, &admission.specs, blobs).await? {
                let durability = admission.specs[&service.spec].durability;
                let outcome = match outcome {
                    Err(order) if self.withdraw(&service, &order, durability).await? => Err(order.failure),
                    _ => Ok(()),
                };
                let name = service.name;
                match outcome {
                    Ok(()) => founded.push(service),
                    Err(Failure::Unavailable(_)) if attempt < ATTEMPTS => continue,
                    Err(failure) => done((name, Err(anyhow!("{name} could not be started: {failure}")))),
                }
                admission.services.retain(|wanted| wanted.name != name);
            }
            if admission.services.is_empty() {
                for Service { name, .. } in
                    self.await_protection(std::mem::take(&mut founded), &admission.specs, &mut done).await?
                {
                    if attempt == ATTEMPTS {
                        done((name, Err(false_start(name))));
                    }
                    admission.services.extend(all.iter().find(|wanted| wanted.name == name).cloned());
                }
            }
            if admission.services.is_empty() {
                break;
            }
            sleep(Duration::from_secs(1)).await;
        }
        Ok(())
    }

    async fn found_all(
        &self,
        services: Vec<Service>,
        specs: &BTreeMap<SpecDigest, ServiceSpec>,
        blobs: &BlobStore,
    ) -> Result<Vec<(Service, Result<(), Unconfirmed>)>> {
        let fleet = &self.fleet(Scope::All).await?;
        let mut by_founder = BTreeMap::<NodeId, Vec<Service>>::new();
        for service in services {
            by_founder.entry(service.placement.members[0]).or_default().push(service);
        }
        // A founder is a backup of other services too, and would fetch from their primaries what it is about to
        // be sent. What fails here is tried again below.
        let supply = async |(node, services): (&NodeId, &Vec<Service>)| {
            let mut agent = self.agent(fleet, *node).await?;
            for digest in BTreeSet::from_iter(services.iter().map(|service| &service.spec)) {
                upload_files(&mut agent, &specs[digest], blobs).await?;
            }
            Ok::<_, Failure>(())
        };
        if by_founder.len() > 1 {
            stream::iter(&by_founder).map(supply).buffer_unordered(NODES_AT_ONCE).count().await;
        }
        let found_on = |(node, services): (NodeId, Vec<Service>)| async move {
            let mut outcomes = Vec::new();
            let mut agent = self.agent(fleet, node).await.map_err(|failure| failure.to_string());
            for service in services {
                let outcome = match &mut agent {
                    Ok(agent) => found(agent, &service, &specs[&service.spec], blobs).await,
                    Err(cause) => Err(Unconfirmed::before_sending(anyhow!("{cause}").into())),
                };
                if let Err(Unconfirmed { failure: Failure::Unavailable(cause), .. }) = &outcome {
                    agent = Err(format!("{cause:#}"));
                }
                outcomes.push((service, outcome));
            }
            outcomes
        };
        Ok(stream::iter(by_founder).map(found_on).buffer_unordered(NODES_AT_ONCE).concat().await)
    }

    /// Returns those that were removed after a false start, and for which `done` has not been called.
    async fn await_protection(
        &self,
        mut waiting: Vec<Service>,
        specs: &BTreeMap<SpecDigest, ServiceSpec>,
        mut done: impl FnMut(Launched),
    ) -> Result<Vec<Service>> {
        let (mut false_starts, mut withdrawn) = (FalseStarts::default(), Vec::new());
        let mut running_since = BTreeMap::new();
        let mut last_progress = Instant::now();
        while let Some(first) = waiting.first() {
            let scope = if waiting.len() == 1 { Scope::Service(first.name) } else { Scope::All };
            let fleet = self.survey(scope).await?.fleet;
            let stuck = last_progress.elapsed() > self.patience;
            for asked in std::mem::take(&mut waiting) {
                let Some(service) = fleet.services.get(&asked.id) else {
                    done((asked.name, Err(anyhow!("{} was removed while it was starting", asked.name))));
                    continue;
                };
                if !running_since.contains_key(&asked.id)
                    && false_starts.withdraw(self, &fleet, &asked, specs[&asked.spec].durability).await?
                {
                    withdrawn.push(asked);
                    continue;
                }
                let (status, program) = (ServiceStatus::of(&fleet, service), fleet.health(service).program());
                let probation =
                    if fleet.health(service).is_warming_up() { LONGEST_WARM_UP } else { PROBATION };
                let has_run = *program != ProgramState::Starting
                    && running_since.entry(service.id).or_insert_with(Instant::now).elapsed() >= probation;
                let outcome = match program {
                    ProgramState::Exited(Exit { status: 0, .. }) => Ok(status),
                    ProgramState::Exited(exit) => Err(self.give_up(&fleet, service, &exit.reason).await),
                    _ if has_run && status.state == State::Protected => Ok(status),
                    _ if stuck => Err(unprotected(&status, self.patience)),
                    _ => {
                        waiting.push(asked);
                        continue;
                    }
                };
                last_progress = Instant::now();
                done((asked.name, outcome));
            }
            if !waiting.is_empty() {
                sleep(POLL).await;
            }
        }
        Ok(withdrawn)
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

pub(super) fn false_start(name: ServiceName) -> anyhow::Error {
    anyhow!(
        "{name} could not be started: its first node failed each time before another had joined it. See \
         `understudy nodes`, and the nodes' logs"
    )
}

/// For a new service that is waited for no longer. It may be serving with two copies, so it stays.
pub(super) fn unprotected(
    ServiceStatus { name, state, reason, .. }: &ServiceStatus,
    waited: Duration,
) -> anyhow::Error {
    anyhow!(
        "{name} is {state}, and not protected after {waited:?} ({}). It is kept, and gets its copies when it can: \
         see `understudy status {name}`, or remove it with `understudy rm {name}`",
        reason.as_deref().unwrap_or_default()
    )
}

async fn found(
    agent: &mut Connection,
    service: &Service,
    spec: &ServiceSpec,
    blobs: &BlobStore,
) -> Result<(), Unconfirmed> {
    upload_files(agent, spec, blobs).await.map_err(Unconfirmed::before_sending)?;
    let founding = Founding { service: service.clone(), spec: spec.clone() };
    within(CALL_TIMEOUT, agent.call(Method::POST, "/v1/replicas", &founding))
        .await
        .map_err(Unconfirmed::after_sending)
}

async fn upload_files(agent: &mut Connection, spec: &ServiceSpec, blobs: &BlobStore) -> Result<(), Failure> {
    let program = image::listing::unstow(&spec.program, blobs).map_err(Failure::refused)?;
    super::blobs::upload_missing(agent, &program.blobs().collect(), blobs).await.map(drop)
}
