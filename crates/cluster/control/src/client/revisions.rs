//! Stopping, starting, updating and removing services: record the change, and wait for the primary to make it.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use axum::http::Method;
use futures::{StreamExt, TryStreamExt, stream};
use image::BlobStore;
use model::{Condition, Exit, Intent, ProgramState, ServiceSpec};
use tokio::time::{Instant, sleep};

use super::launch::{LONGEST_WARM_UP, PROBATION};
use super::rehearsal::files_to_send;
use super::{CALL_TIMEOUT, Cluster, POLL, Stock, StopTroubles, persist, within};
use crate::api::{Change, Course, Previous, Revision};
use crate::fleet::ahead::ADVICE;
use crate::fleet::{Fleet, Scope, Service, SpecDigest};
use crate::health::State;

/// How long a primary may take, beyond the program's grace.
const UPDATE_TIMEOUT: Duration = Duration::from_secs(60);
/// How long a removal waits for a primary, where there are enough copies to elect one.
const ELECTION_TIMEOUT: Duration = Duration::from_secs(15);
/// And for a gateway, which may only be restarting.
const GATEWAY_TIMEOUT: Duration = Duration::from_secs(3);
const PAST_ANY_LOG: u64 = 1 << 56;
const LINES_SHOWN: usize = 15;
const SPECS_ON_A_CONNECTION: usize = 64;
const CONNECTIONS_AT_ONCE: usize = 8;
const TRIED_AT_ONCE: usize = 100;
const ENDED_OVER_ITS_FILES: &str = "ended as soon as it had its new files, and is started again";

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

    /// Returns once the change is made, and a program that it has started or reloaded has not failed at once. From
    /// when it is recorded, it goes on whatever becomes of the caller. An update's new files are in `blobs`.
    pub async fn change(
        &self,
        fleet: &Fleet,
        service: &Service,
        change: Change,
        asked_grace: Option<Duration>,
        blobs: &BlobStore,
    ) -> Result<StopTroubles> {
        let mut troubles = StopTroubles::default();
        let outcome = self.make_change((fleet, service), change, asked_grace, blobs, &mut troubles).await;
        match (outcome, troubles.0.is_empty()) {
            (Ok(()), _) => Ok(troubles),
            (Err(error), true) => Err(error),
            (Err(error), false) => Err(error.context(troubles.0.join("\n") + "\nand then")),
        }
    }

    async fn make_change(
        &self,
        (fleet, service): (&Fleet, &Service),
        change: Change,
        asked_grace: Option<Duration>,
        blobs: &BlobStore,
        troubles: &mut StopTroubles,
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
            if old.option_of_protocol_8().is_none() {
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
        let log_end = self.log_page(fleet, service, PAST_ANY_LOG).await.map_or(0, |logs| logs.end);
        if replacement.is_some() || matches!(change, Change::Stop | Change::Restart) {
            self.mark_present(fleet, service).await;
        }
        let next = replacement.as_ref().map(|(_, new)| &***new);
        let grace = self.grace_for((fleet, service), finished, asked_grace, next).await;
        let (mut retraction, mut restarts_before, mut was_steady) = (None, None, false);
        if let Some((old, new)) = &replacement {
            let course = Course::Retraction(self.previous(service).await);
            retraction = Some(Change::update(old.clone(), service.reserve, course));
            if old.same_program(new)
                && !matches!(change, Change::Update { course: Course::Retraction(_), .. })
            {
                let now = self.survey(Scope::Service(name)).await?.fleet;
                if now.may_be_running(service) {
                    restarts_before = Some(self.restarts_so_far(&now, service).await);
                    was_steady = !self.has_just_ended(&now, service).await;
                }
            }
        }
        let revised = self.record(service, change.clone(), grace).await?;
        let intent = revised.with_context(|| format!("{name} has been removed"))?.intent;
        let has_started = intent.run > service.intent.run && !intent.stopped;
        // Only a program that has been started or reloaded is on probation.
        let forgiven_restarts = has_started.then_some(0).or(restarts_before);

        let (began, mut running_since, mut id) = (Instant::now(), None, service.id);
        loop {
            let survey = self.survey(Scope::Service(name)).await?;
            let (fleet, service) = (&survey.fleet, survey.same_service(service)?);
            if std::mem::replace(&mut id, service.id) != service.id {
                stock.nodes.clear();
            }
            ensure!(
                !(matches!(change, Change::Update { .. } | Change::Restart)
                    && service.history.given_up.as_ref().is_some_and(|it| it.contains(&intent.revision))),
                "{name} was recovered from a copy that had missed this change, which is given up: give it again"
            );
            let health = fleet.health(service);
            troubles.note(name, &health, finished, intent.grace);
            let stretch = if health.is_serving() { Intent::MOST_STRETCH } else { 1 };
            // Only a primary with a majority knows that a program needs no start.
            let was_to_start = matches!(change, Change::Start) && !has_started;
            if health.revision() >= intent.revision && (!was_to_start || health.is_serving()) {
                let is_ours = matches!(change, Change::Update { .. }) && service.intent == intent;
                if let Some(reason) = health.refused_files().filter(|_| is_ours) {
                    let refusal = format!("{name} runs on as it was, since it {reason}");
                    if let Some(retraction) = retraction {
                        self.go_back(fleet, service, retraction, blobs).await.context(refusal.clone())?;
                    }
                    bail!(refusal);
                }
                let probation = if health.is_warming_up() { LONGEST_WARM_UP } else { PROBATION };
                let reason = match health.program() {
                    // The control plane can't know that in time, so it leaves the start to this.
                    ProgramState::Exited(_) if was_to_start && service.intent == intent => {
                        let restart =
                            self.make_change((fleet, service), Change::Restart, asked_grace, blobs, troubles);
                        return Box::pin(restart).await;
                    }
                    ProgramState::Exited(exit)
                        if matches!(change, Change::Update { .. }) && exit.is_not_updated() =>
                    {
                        if let Some(((_, new), retraction)) = replacement.take().zip(retraction.take())
                            && service.intent == intent
                            && let Ok(Some(objections)) = self.objections(fleet, service, new).await
                        {
                            let refusal = format!("{name} wrote as it stopped, so its update is refused");
                            self.go_back(fleet, service, retraction, blobs).await.context(refusal.clone())?;
                            bail!("{refusal}, and it has its old options again:{objections}");
                        }
                        Some(exit.reason.as_str())
                    }
                    _ if forgiven_restarts.is_none() || service.intent.revision > intent.revision => {
                        return Ok(());
                    }
                    ProgramState::Exited(Exit { status: 0, .. }) => return Ok(()),
                    ProgramState::Exited(exit) => Some(exit.reason.as_str()),
                    ProgramState::Running { restarts } if Some(*restarts) > forgiven_restarts => {
                        match has_started {
                            true => Some("ended as soon as it had started"),
                            false => Some(ENDED_OVER_ITS_FILES),
                        }
                    }
                    _ if running_since.get_or_insert_with(Instant::now).elapsed() >= probation => {
                        // A restart is counted only after its delay.
                        if !(was_steady && self.has_just_ended(fleet, service).await) {
                            return Ok(());
                        }
                        Some(ENDED_OVER_ITS_FILES)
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

    /// Those that are not to be held against an update which comes now. A program that keeps ending is due one more.
    pub async fn restarts_so_far(&self, fleet: &Fleet, service: &Service) -> u32 {
        let health = fleet.health(service);
        let &ProgramState::Running { restarts } = health.program() else { return 0 };
        let is_due = *health.condition() != Condition::Healthy && self.has_just_ended(fleet, service).await;
        restarts + u32::from(is_due)
    }

    async fn has_just_ended(&self, fleet: &Fleet, service: &Service) -> bool {
        self.primarys_details(fleet, service).await.is_some_and(|it| it.has_just_ended)
    }

    /// What `update --undo` would go back to. The next update has etcd forget it.
    async fn previous(&self, Service { history, .. }: &Service) -> Option<Box<Previous>> {
        let spec = self.spec(history.previous_spec.as_ref()?).await.ok()?;
        Some(Box::new(Previous { spec, reserve: history.previous_reserve, is_undone: history.is_undone }))
    }

    async fn go_back(
        &self,
        fleet: &Fleet,
        service: &Service,
        change: Change,
        blobs: &BlobStore,
    ) -> Result<()> {
        if let Change::Update { spec, .. } = &change
            && let Some(listing) = spec.program.listing
        {
            self.fetch_blob(fleet, service, listing, blobs).await?;
        }
        Box::pin(self.change(fleet, service, change, None, blobs)).await?.require_none()
    }

    /// Gives the place of the first of these updates that the control plane would refuse, and why. It changes nothing.
    pub async fn try_updates(&self, updates: &[(&Service, Change)]) -> Result<Option<(usize, String)>> {
        for (number, part) in updates.chunks(TRIED_AT_ONCE).enumerate() {
            let revisions =
                part.iter().map(|(it, change)| (it.id, revision(it, change.clone(), Duration::ZERO)));
            let refusal: Option<(usize, String)> =
                self.ask_if_offered(Method::POST, "/v1/trials/updates", &Vec::from_iter(revisions)).await?;
            if let Some((place, why)) = refusal.filter(|(place, _)| *place < part.len()) {
                return Ok(Some((number * TRIED_AT_ONCE + place, why)));
            }
        }
        Ok(None)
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
    ) -> Result<(Vec<wire::ServiceId>, StopTroubles)> {
        let mut troubles = StopTroubles::default();
        let (mut stopping, mut finished) = (Vec::new(), BTreeMap::new());
        let is_forced = grace == Some(Duration::ZERO);
        let patience = Instant::now() + if is_forced { Duration::ZERO } else { ELECTION_TIMEOUT };
        for service in services {
            let is_up = |fleet: &Fleet| fleet.health(service).is_serving();
            let is_settled = is_up(fleet) || fleet.is_heard_to_be_taken(service);
            let fleet = if is_settled { fleet } else { &self.await_election(service, patience).await? };
            self.require_generation(service, fleet.health(service).latest_generation()).await?;
            finished.insert(service.id, fleet.health(service).revision());
            let grace = self.grace_for((fleet, service), finished[&service.id], grace, None).await;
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
                troubles.note(
                    service.name,
                    &fleet.health(&service),
                    finished[&service.id],
                    service.intent.grace,
                );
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
        for it in &stopping {
            troubles.note(
                it.name,
                &self.fleet(Scope::Service(it.name)).await?.health(it),
                finished[&it.id],
                it.intent.grace,
            );
        }
        Ok((stopping.iter().map(|it| it.id).collect(), troubles))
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
        self.decide(Method::PATCH, &format!("/v1/services/{}", service.id), &revision(service, change, grace))
            .await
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
            Change::Update { course: Course::Undo | Course::Retraction(_), .. } => {
                "Its own files are as it left them. To have what was undone after all, give that update again.".to_owned()
            }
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

    /// A sentence with the end of what the program has written since an operator last started or reloaded it, if there is any.
    pub async fn last_words(&self, fleet: &Fleet, service: &Service, log_from: u64) -> String {
        let output = self.logs(fleet, service, log_from).await.map(|logs| logs.bytes).unwrap_or_default();
        let output = String::from_utf8_lossy(&output);
        // What comes before the node's own line about the start is the old program's farewell.
        let after = |remark| Some(output.rsplit_once(&format!("understudy: the program {remark}\n"))?.1);
        let output =
            ["starts again", "has new files"].into_iter().filter_map(after).min_by_key(|it| it.len());
        let output = output.unwrap_or_default();
        let lines = Vec::from_iter(output.lines().filter(|line| !line.contains("understudy: ")));
        match &lines[lines.len().saturating_sub(LINES_SHOWN)..] {
            [] => String::new(),
            last => format!(" Its output was:\n  {}", last.join("\n  ")),
        }
    }
}

fn revision(service: &Service, change: Change, grace: Duration) -> Revision {
    let (token, after, protocol) =
        (rand::random(), service.intent.revision, wire::Protocol::newest().version);
    Revision { token, after, change, grace, knows_all_options: true, protocol }
}
