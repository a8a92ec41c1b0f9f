//! Stopping, starting, updating and removing services: record the change, and wait for the primary to make it.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use axum::http::Method;
use futures::{StreamExt, TryStreamExt, stream};
use image::BlobStore;
use model::{Exit, Intent, ProgramState, ServiceSpec};
use tokio::time::{Instant, sleep};

use super::launch::{LONGEST_WARM_UP, PROBATION};
use super::rehearsal::files_to_send;
use super::{CALL_TIMEOUT, Cluster, POLL, Stock, persist, within};
use crate::api::{Change, Revision};
use crate::fleet::ahead::ADVICE;
use crate::fleet::{Fleet, Scope, Service, SpecDigest};
use crate::health::{Health, State};

/// How long a primary may take, beyond the program's grace.
const UPDATE_TIMEOUT: Duration = Duration::from_secs(60);
const USUAL_GRACE: Duration = Duration::from_secs(10);
/// How long a removal waits for a primary, where there are enough copies to elect one.
const ELECTION_TIMEOUT: Duration = Duration::from_secs(15);
/// And for a gateway, which may only be restarting.
const GATEWAY_TIMEOUT: Duration = Duration::from_secs(3);
const PAST_ANY_LOG: u64 = 1 << 56;
const LINES_SHOWN: usize = 15;
const SPECS_ON_A_CONNECTION: usize = 64;
const CONNECTIONS_AT_ONCE: usize = 8;

/// The error of a change that was made, and whose program then failed at once.
#[derive(Debug)]
pub struct FailedStart {
    pub reason: String,
    message: String,
}

impl fmt::Display for FailedStart {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(&self.message)
    }
}

impl Cluster {
    pub async fn spec(&self, digest: &SpecDigest) -> Result<ServiceSpec> {
        self.decide(Method::POST, "/v1/specs", digest).await
    }

    pub async fn specs(
        &self,
        services: impl IntoIterator<Item = &Service>,
    ) -> Result<BTreeMap<SpecDigest, ServiceSpec>> {
        let digests = Vec::from_iter(BTreeSet::from_iter(services.into_iter().map(|service| &service.spec)));
        let fetch = async |digests: &[&SpecDigest]| {
            let (mut control, mut specs) = (self.control().await?, BTreeMap::new());
            for &digest in digests {
                specs.insert(
                    digest.clone(),
                    within(CALL_TIMEOUT, control.call(Method::POST, "/v1/specs", digest)).await?,
                );
            }
            Ok(specs)
        };
        let fetches =
            stream::iter(digests.chunks(SPECS_ON_A_CONNECTION)).map(|digests| persist(|| fetch(digests)));
        fetches.buffer_unordered(CONNECTIONS_AT_ONCE).try_concat().await
    }

    /// Returns once the change is made, and a program that it has started has not failed at once. From when
    /// it is recorded, it goes on whatever becomes of the caller. An update's new files are in `blobs`.
    pub async fn change(
        &self,
        fleet: &Fleet,
        service: &Service,
        change: Change,
        asked_grace: Option<Duration>,
        blobs: &BlobStore,
    ) -> Result<()> {
        fleet.require_latest(service)?;
        let (made, finished) = match fleet.health(service) {
            health if health.is_serving() => {
                (health.latest_revision().unwrap_or(health.revision()), health.revision())
            }
            _ => self.await_latest_revision(service).await?,
        };
        // Nodes that are out of touch with an etcd that has gone back would take this change for one of those.
        ensure!(
            made <= service.intent.revision,
            "{} has made a change that etcd did not show: try again, and if this stays, see `understudy nodes`",
            service.name
        );
        let (name, mut needed) = (service.name, BTreeSet::new());
        let (mut are_new, mut replacement) = (false, None);
        if let Change::Update { spec, .. } = &change {
            let old = self.spec(&service.spec).await?;
            if old.option_of_protocol_7().is_none() {
                self.require_saved_options(name, spec).await?;
            }
            are_new = old.program.files() != spec.program.files();
            self.spread_tree(fleet, service, &old, spec).await?;
            // An earlier update may be waiting for the same files.
            if are_new || fleet.health(service).revision() < service.intent.revision {
                needed.extend(files_to_send(fleet, service, (&old, spec), blobs)?);
            }
            replacement = (are_new || !old.same_program(spec)).then_some((old, spec));
        }
        let mut stock = match are_new && !needed.is_empty() {
            true => self.stock(fleet, service, &needed, blobs).await?,
            false => Stock { needed: &needed, blobs, nodes: BTreeSet::new() },
        };
        if let Some((_, new)) = &replacement
            && let Some(objections) = self.objections(fleet, service, new).await?
        {
            bail!("{name} is left as it is, since its update is refused:{objections}");
        }
        let (log_end, reserve) =
            (self.log_page(fleet, service, PAST_ANY_LOG).await.map_or(0, |logs| logs.end), service.reserve);
        if replacement.is_some() || matches!(change, Change::Stop | Change::Restart) {
            self.mark_present(fleet, service).await;
        }
        let grace = grace_for(service, finished, asked_grace);
        let revised = self.record(service, change.clone(), grace).await?;
        let intent = revised.with_context(|| format!("{name} has been removed"))?.intent;
        let has_started = intent.run > service.intent.run && !intent.stopped;

        let (began, mut running_since) = (Instant::now(), None);
        let (mut told_until, mut id) = (finished, service.id);
        loop {
            let survey = self.survey(Scope::Service(name)).await?;
            let (fleet, service) = (&survey.fleet, survey.same_service(service)?);
            if std::mem::replace(&mut id, service.id) != service.id {
                stock.nodes.clear();
            }
            let health = fleet.health(service);
            told_until = self.show_stop(name, &health, told_until);
            let stretch = if health.is_serving() { Intent::MOST_STRETCH } else { 1 };
            // Only a primary with a majority knows that a program needs no start.
            let was_to_start = matches!(change, Change::Start) && !has_started;
            if health.revision() >= intent.revision && (!was_to_start || health.is_serving()) {
                let is_ours = matches!(change, Change::Update { .. }) && service.intent == intent;
                if let Some(reason) = health.refused_files().filter(|_| is_ours) {
                    let refusal = format!("{name} runs on as it was, since it {reason}");
                    if let Some((old, _)) = replacement {
                        self.go_back(fleet, service, old, reserve, blobs).await.context(refusal.clone())?;
                    }
                    bail!(refusal);
                }
                let probation = if health.is_warming_up() { LONGEST_WARM_UP } else { PROBATION };
                let reason = match health.program() {
                    // The control plane can't know that in time, so it leaves the start to this.
                    ProgramState::Exited(_) if was_to_start && service.intent == intent => {
                        return Box::pin(self.change(fleet, service, Change::Restart, asked_grace, blobs))
                            .await;
                    }
                    ProgramState::Exited(exit)
                        if matches!(change, Change::Update { .. }) && exit.is_not_updated() =>
                    {
                        if let Some((old, new)) = replacement.take()
                            && service.intent == intent
                            && let Ok(Some(objections)) = self.objections(fleet, service, new).await
                        {
                            let refusal = format!("{name} wrote as it stopped, so its update is refused");
                            self.go_back(fleet, service, old, reserve, blobs)
                                .await
                                .context(refusal.clone())?;
                            bail!("{refusal}, and it has its old options again:{objections}");
                        }
                        Some(exit.reason.as_str())
                    }
                    _ if !has_started || service.intent.revision > intent.revision => return Ok(()),
                    ProgramState::Exited(Exit { status: 0, .. }) => return Ok(()),
                    ProgramState::Exited(exit) => Some(exit.reason.as_str()),
                    ProgramState::Running { restarts: 1.. } => Some("ended as soon as it had started"),
                    _ if running_since.get_or_insert_with(Instant::now).elapsed() >= probation => {
                        return Ok(());
                    }
                    _ => None,
                };
                if let Some(reason) = reason {
                    return Err(self.explain_failure(fleet, service, &change, reason, log_end).await);
                }
            } else if began.elapsed() > grace.saturating_mul(stretch).saturating_add(UPDATE_TIMEOUT) {
                bail!(
                    "the change is recorded, and {name} will make it when it can: see `understudy status {name}`"
                );
            } else if !needed.is_empty() {
                self.restock(fleet, service, &mut stock).await;
            }
            sleep(POLL / 2).await;
        }
    }

    /// Tells what went wrong with a stop that a revision after `told_until` has begun. Gives the last that is told of.
    fn show_stop(&self, name: wire::ServiceName, health: &Health, told_until: u64) -> u64 {
        let failure = health.failed_stop().filter(|it| it.revision > told_until);
        let failed = failure.inspect(|it| (self.show_failed_stop)(name, &it.what)).map(|it| it.revision);
        let killed = health.killed_by().filter(|it| *it > told_until).inspect(|_| (self.show_kill)(name));
        killed.max(failed).unwrap_or(told_until)
    }

    async fn go_back(
        &self,
        fleet: &Fleet,
        service: &Service,
        spec: ServiceSpec,
        reserve: u64,
        blobs: &BlobStore,
    ) -> Result<()> {
        if let Some(listing) = spec.program.listing {
            self.fetch_blob(fleet, service, listing, blobs).await?;
        }
        Box::pin(self.change(fleet, service, Change::update(spec, reserve), None, blobs)).await
    }

    /// Only its nodes know whether etcd has a service's latest record. A change to an older one would get a
    /// revision that has been used, and be skipped; or a later one, and undo all that came between.
    /// Gives the latest that they know of, and the latest that is finished.
    async fn await_latest_revision(&self, service: &Service) -> Result<(u64, u64)> {
        let (name, began, mut first_answer) = (service.name, Instant::now(), None);
        loop {
            let fleet = self.survey_patiently(name).await?;
            fleet.require_latest(service)?;
            let now = fleet.services.get(&service.id).with_context(|| format!("{name} has been removed"))?;
            let finished = fleet.health(now).revision();
            match fleet.health(now).latest_revision() {
                // Replicas that have restarted apply the ends of their logs only once they have a primary.
                Some(revision)
                    if finished < revision
                        && fleet.health(now).primary().is_none()
                        && first_answer.get_or_insert_with(Instant::now).elapsed() < CALL_TIMEOUT => {}
                Some(revision) => return Ok((revision, finished)),
                None if !now.started => return Ok((finished, finished)),
                None => ensure!(
                    began.elapsed() < UPDATE_TIMEOUT,
                    "nothing is changed, since too few copies of {name} answer: see `understudy status {name}`"
                ),
            }
            sleep(POLL).await;
        }
    }

    /// Ends programs as `stop` does, so that their clients learn of it, and then removes their services.
    /// Returns those that are left to the controller, since no gateway can tell their clients yet.
    pub async fn retire(
        &self,
        fleet: &Fleet,
        services: &[&Service],
        grace: Option<Duration>,
    ) -> Result<Vec<wire::ServiceId>> {
        let (mut stopping, mut finished) = (Vec::new(), BTreeMap::new());
        let is_forced = grace == Some(Duration::ZERO);
        let patience = Instant::now() + if is_forced { Duration::ZERO } else { ELECTION_TIMEOUT };
        for service in services {
            let is_up = |fleet: &Fleet| fleet.health(service).is_serving();
            let is_settled = is_up(fleet) || fleet.is_heard_to_be_taken(service);
            let fleet = if is_settled { fleet } else { &self.await_election(service, patience).await? };
            self.require_generation(service, fleet.health(service).latest_generation()).await?;
            finished.insert(service.id, fleet.health(service).revision());
            let grace = grace_for(service, finished[&service.id], grace);
            match fleet.health(service).state(service.started) {
                State::Protected | State::Degraded => {
                    stopping.extend(self.record(service, Change::Remove, grace).await?)
                }
                // It may owe clients their resets, or have been started since its last report.
                State::Exited if is_up(fleet) => {
                    stopping.extend(self.record(service, Change::Remove, grace).await?)
                }
                State::Holding if !is_forced && !fleet.is_heard_to_be_taken(service) => {
                    (self.show_note)(
                        service.name,
                        "has no majority, so its program and its clients are told nothing",
                    );
                    self.remove(service.id).await?
                }
                State::Starting | State::Holding | State::Exited => self.remove(service.id).await?,
            }
        }
        let (mut last_served, mut last_way_out) = (Instant::now(), Instant::now());
        while let Some(first) = stopping.first() {
            let fleet =
                self.fleet(if stopping.len() == 1 { Scope::Service(first.name) } else { Scope::All }).await?;
            for Service { name, history, .. } in stopping.iter().filter_map(|it| fleet.services.get(&it.id)) {
                ensure!(
                    history.remove_by.is_some(),
                    "etcd has lost the removal of {name}, or it was called off: run `understudy reclaim`, and try again"
                );
            }
            // If the program's end is never reported, the controller decides when it has had its time.
            let has_ended = |it: &mut Service| {
                fleet
                    .services
                    .get(&it.id)
                    .is_none_or(|now| fleet.health(now).revision() >= it.intent.revision)
            };
            for service in stopping.extract_if(.., has_ended) {
                if !service.intent.grace.is_zero() {
                    self.show_stop(service.name, &fleet.health(&service), finished[&service.id]);
                }
                self.remove(service.id).await?;
            }
            if is_forced || !stopping.iter().all(|it| fleet.health(it).awaits_gateway()) {
                last_way_out = Instant::now();
            } else if last_way_out.elapsed() >= GATEWAY_TIMEOUT {
                break;
            }
            if stopping.iter().any(|it| fleet.health(it).is_serving()) {
                last_served = Instant::now();
            } else if let Some(Service { name, .. }) = stopping.first() {
                ensure!(
                    last_served.elapsed() < UPDATE_TIMEOUT,
                    "{name} holds, and will be removed once its program has had its grace. To do without that: \
                     `understudy rm --force {name}`"
                );
            }
            sleep(POLL / 4).await;
        }
        Ok(stopping.iter().map(|it| it.id).collect())
    }

    /// For a service that seems not to serve. Its primary may have lost only etcd, or a failover be under way.
    async fn await_election(&self, service: &Service, until: Instant) -> Result<Fleet> {
        let mut note = Some("has no primary, and gets a moment to elect one");
        loop {
            let fleet = self.survey_patiently(service.name).await?;
            let health = fleet.health(service);
            if health.is_serving() || health.latest_revision().is_none() || Instant::now() >= until {
                return Ok(fleet);
            }
            note.take().into_iter().for_each(|it| (self.show_note)(service.name, it));
            sleep(POLL).await;
        }
    }

    /// Nodes would keep a service that has moved on from its record, though that is removed.
    async fn require_generation(&self, service: &Service, given: u64) -> Result<()> {
        if given > service.placement.generation {
            let fleet = self.fleet(Scope::Service(service.name)).await?;
            let is_recorded =
                fleet.services.get(&service.id).is_none_or(|it| it.placement.generation >= given);
            ensure!(is_recorded, "{}: {ADVICE}, once they are in touch with it", service.name);
        }
        Ok(())
    }

    async fn record(&self, service: &Service, change: Change, grace: Duration) -> Result<Option<Service>> {
        let (token, after) = (rand::random(), service.intent.revision);
        let revision = Revision { token, after, change, grace, knows_all_options: true };
        self.decide(Method::PATCH, &format!("/v1/services/{}", service.id), &revision).await
    }

    async fn explain_failure(
        &self,
        fleet: &Fleet,
        service: &Service,
        change: &Change,
        reason: &str,
        log_from: u64,
    ) -> anyhow::Error {
        let name = service.name;
        let advice = match change {
            Change::Update { spec, .. } => {
                let but = if spec.overrides.overwrite.is_empty() {
                    ""
                } else {
                    ", but for those that --overwrite named"
                };
                format!(
                    "Its own files are as it left them{but}. To go back: `understudy update {name} --undo --allow-restart`."
                )
            }
            _ => format!(
                "Mend that with `understudy update` or `understudy cp`, and then `understudy start {name}`."
            ),
        };
        let message = format!("{name} {reason}. {advice}{}", self.last_words(fleet, service, log_from).await);
        anyhow!(FailedStart { reason: reason.to_owned(), message })
    }

    /// A sentence with the end of what the program has written since an operator last started it, if there is any.
    pub async fn last_words(&self, fleet: &Fleet, service: &Service, log_from: u64) -> String {
        let output = self.logs(fleet, service, log_from).await.map(|logs| logs.bytes).unwrap_or_default();
        let output = String::from_utf8_lossy(&output);
        // What comes before the node's own line about the start is the old program's farewell.
        let (_, output) = output.rsplit_once("understudy: the program starts again\n").unwrap_or_default();
        let lines = Vec::from_iter(output.lines().filter(|line| !line.contains("understudy: ")));
        match &lines[lines.len().saturating_sub(LINES_SHOWN)..] {
            [] => String::new(),
            last => format!(" Its output was:\n  {}", last.join("\n  ")),
        }
    }
}

/// The sooner of two deadlines counts, so only a grace that was asked for may be less than that of a change
/// which is still under way.
fn grace_for(service: &Service, finished: u64, asked: Option<Duration>) -> Duration {
    let is_under_way = finished < service.intent.revision;
    asked.unwrap_or(if is_under_way { service.intent.grace.max(USUAL_GRACE) } else { USUAL_GRACE })
}
