//! Finding out how things are now.
//!
//! The control plane's picture can be seconds behind a death, until a lease runs out or the survivors
//! report. So when few nodes are concerned they are asked too, and one that doesn't answer counts for
//! nothing. With the control plane down, all of them are.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use axum::http::Method;
use files::Mirrored;
use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout_at};
use wire::{NodeId, ServiceId, ServiceName};

use super::claims::{drop_unsigned_replaces, is_borne_out, of_own_nodes, piece_together};
use super::last_seen::LastSeen;
use super::{Cluster, POLL, namesakes, persist, within};
use crate::agent::Holdings;
use crate::api::Admission;
use crate::fleet::{CommandId, Fleet, Scope, Service};
use crate::health::State;
use crate::https::{Failure, cut_to_size};
use crate::kept_file::JsonFile;
use crate::status::UNCONFIRMED;

pub(super) const FAILOVER: Duration = Duration::from_secs(3);
const MAX_TO_ASK: usize = 32;
const MAX_SECOND_LOOKS: usize = MAX_TO_ASK / 4;
/// A live node on a busy machine can take most of a second, and must not be shown as down for that.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(1500);
/// For a node whose lease has run out, and which has most likely died.
const BRIEF_TIMEOUT: Duration = Duration::from_millis(100);
/// More than a handover takes, with its reports.
const HANDOVER: Duration = Duration::from_millis(400);

pub struct Survey {
    pub fleet: Fleet,
    /// Why the control plane had no part in this, if it had none.
    pub control_plane_trouble: Option<String>,
}

impl Survey {
    fn doubtful(&self) -> impl Iterator<Item = &Service> {
        self.fleet.services.values().filter(|service| {
            matches!(self.fleet.health(service).state(service.started), State::Degraded | State::Holding)
                && service.holders().all(|node| self.fleet.is_alive(node))
        })
    }

    /// The services whose primary has given no answer, though enough backups for a majority still follow it.
    fn led_unseen(&self) -> Vec<(ServiceId, NodeId)> {
        let unseen = |service: &Service| {
            let followers = Vec::from_iter(self.fleet.health(service).followers());
            let &(_, primary) = followers.first()?;
            let is_led = service.placement.members.is_majority(followers.len() + 1);
            (is_led && !self.fleet.reports.contains_key(&primary)).then_some((service.id, primary))
        };
        self.fleet.services.values().filter_map(unseen).collect()
    }

    /// Takes over what a survey of one service has found.
    fn amend(&mut self, Fleet { services, reports, unconfirmed, .. }: Fleet) {
        self.fleet.unconfirmed.retain(|id| !services.contains_key(id));
        self.fleet.unconfirmed.extend(unconfirmed);
        for (id, service) in services {
            for (node, known) in &mut self.fleet.reports {
                match reports.get(node).and_then(|newer| newer.get(&id)) {
                    Some(report) => known.insert(id, report.clone()),
                    None => known.remove(&id),
                };
            }
            self.fleet.services.insert(id, service);
        }
    }

    /// To read from, or to send to.
    pub fn service(&self, name: ServiceName) -> Result<&Service> {
        let service = self.service_to_show(name)?;
        if let Some(why) = self.fleet.explain_dispute(service).filter(|_| self.fleet.was_removed(service.id))
        {
            bail!("can't tell which service {name} is, since only an earlier one answers: {why}");
        } else if self.fleet.unconfirmed.contains(&service.id) {
            let survivor = service.holders().find(|node| self.fleet.has_replica(*node, service.id));
            let salvage = survivor.map(|node| {
                format!(". If {node} has its last copy, `cp`, `export`, `logs` and `reclaim` take `--trust {node}`")
            });
            let members = service.placement.members.map(|node| node.to_string()).join(", ");
            let most = if service.placement.members.is_majority(2) { "two" } else { "three" };
            bail!(
                "can't tell where {name} is: {UNCONFIRMED}. Bring back the control plane, or {most} of {members}{}",
                salvage.unwrap_or_default()
            );
        }
        Ok(service)
    }

    /// For a command that waits. The name may have gone to another meanwhile. A recovery keeps all that was ordered.
    pub(super) fn same_service(&self, earlier: &Service) -> Result<&Service> {
        let service = self.service(earlier.name)?;
        let is_restored = service.id != earlier.id
            && service.placement.standing.is_import
            && service.history.restored_from.is_some();
        ensure!(
            !is_restored,
            "{} was restored from a backup meanwhile, and has that one's options",
            service.name
        );
        // Only etcd's record says when a service was created. The nodes' may be a successor's or a namesake's.
        let may_be_successor = self.control_plane_trouble.is_some()
            && service.placement.standing.replaces.contains_key(&earlier.id)
            && service.intent.revision > earlier.intent.revision;
        ensure!(
            service.is_same_to_users(earlier) || may_be_successor,
            "{} was removed meanwhile, and another service has its name",
            service.name
        );
        Ok(service)
    }

    /// It may be [unconfirmed](Fleet::unconfirmed).
    pub fn service_to_show(&self, name: ServiceName) -> Result<&Service> {
        if let Some(bearers) = self.fleet.contested.get(&name) {
            bail!(namesakes::explain(name, bearers));
        }
        self.fleet.service_named(name).with_context(|| match &self.control_plane_trouble {
            None => format!("there is no service named {name}: `understudy status` lists them"),
            Some(trouble) => format!(
                "no node that answers holds {name}, and the control plane is down ({trouble}): bring it back"
            ),
        })
    }
}

impl Cluster {
    /// In the milliseconds of a handover, replicas' reports don't add up to a primary and two backups.
    /// So a service that looks short of copies although all its nodes are there gets a second look.
    pub async fn survey(&self, scope: Scope) -> Result<Survey> {
        let look = |scope| persist(move || self.survey_once(scope, BRIEF_TIMEOUT));
        let mut survey = look(scope).await?;
        let deadline = Instant::now() + HANDOVER;
        while survey.doubtful().next().is_some() && Instant::now() < deadline {
            sleep(HANDOVER / 20).await;
            if survey.fleet.nodes.len() <= MAX_TO_ASK || scope != Scope::All {
                survey = look(scope).await?;
                continue;
            }
            // While a large fleet is drained, each look at all of it would take long, and find another handover.
            let some = survey.doubtful().take(MAX_SECOND_LOOKS).map(|it| look(Scope::Service(it.name)));
            let Ok(looks) = timeout_at(deadline, join_all(some)).await else { break };
            looks.into_iter().flatten().for_each(|newer| survey.amend(newer.fleet));
        }
        Ok(survey)
    }

    /// For telling an operator whether services serve. Backups soon give a dead primary up. One that they go on following
    /// is only out of this command's reach, so its word in etcd counts.
    pub async fn survey_to_judge(&self, scope: Scope) -> Result<Survey> {
        let began = Instant::now();
        loop {
            let mut survey = self.survey(scope).await?;
            let unseen = survey.led_unseen();
            if unseen.is_empty() || survey.control_plane_trouble.is_some() {
                return Ok(survey);
            } else if began.elapsed() < ANSWER_TIMEOUT {
                sleep(POLL).await;
                continue;
            }
            let mut told = self.fleet(scope).await.map(|it| it.reports).unwrap_or_default();
            for (service, primary) in unseen {
                if let Some(report) = told.get_mut(&primary).and_then(|it| it.remove(&service)) {
                    survey.fleet.reports.entry(primary).or_default().insert(service, report);
                }
            }
            return Ok(survey);
        }
    }

    /// For reading or changing a service's state. Two members that a recovery has left behind get no gateway to witness
    /// a commit. So without the control plane, two count only if they make one.
    pub async fn survey_to_read(&self, name: ServiceName) -> Result<Survey> {
        let began = Instant::now();
        loop {
            let (is_last, survey) = (began.elapsed() > FAILOVER, self.survey(Scope::Service(name)).await?);
            let (fleet, service) = (&survey.fleet, survey.service(name)?);
            let primary = fleet.health(service).primary().filter(|_| fleet.health(service).is_serving());
            let commits = async || match primary {
                Some(primary) => self.commit(fleet, service, primary).await.is_ok(),
                None => false,
            };
            if !fleet.partly_heard.contains(&service.id) || commits().await {
                return Ok(survey);
            } else if is_last {
                let (heard, silent): (Vec<_>, Vec<_>) = service
                    .placement
                    .members
                    .into_iter()
                    .partition(|node| fleet.has_replica(*node, service.id));
                bail!(
                    "can't tell where {name} is: no gateway confirms that it serves, so it may have been recovered from \
                     {}. Bring back that node or the control plane. If it was not, `cp`, `export` and `logs` take \
                     `--trust {}`",
                    silent[0],
                    heard[0]
                );
            }
            sleep(POLL).await;
        }
    }

    /// For a change to a service's spec, of which only the control plane's record tells.
    pub async fn survey_with_record(&self, name: ServiceName) -> Result<Survey> {
        loop {
            let survey = self.survey(Scope::Service(name)).await?;
            if survey.control_plane_trouble.is_none() {
                return Ok(survey);
            }
            self.fleet(Scope::Service(name)).await?;
        }
    }

    /// For a decision about a service that seems not to serve. Its nodes may only have lost etcd, so each has
    /// the whole time to answer.
    pub async fn survey_patiently(&self, name: ServiceName) -> Result<Fleet> {
        Ok(persist(|| self.survey_once(Scope::Service(name), ANSWER_TIMEOUT)).await?.fleet)
    }

    async fn survey_once(&self, scope: Scope, without_lease: Duration) -> Result<Survey, Failure> {
        match self.call::<Fleet>(Method::POST, "/v1/fleet", &scope).await {
            Ok(mut fleet) => {
                self.remember(&fleet);
                let overlaid = self.overlay_later_records(&mut fleet).await;
                let mut concerned: BTreeSet<_> = match scope {
                    Scope::All => fleet.nodes.keys().copied().collect(),
                    _ => fleet
                        .services
                        .values()
                        .chain(fleet.successors.values())
                        .flat_map(Service::holders)
                        .collect(),
                };
                if let Scope::Node(node) = scope {
                    concerned.insert(node);
                }
                let last_seen = self.last_seen();
                let namesakes = last_seen.namesakes(&fleet);
                concerned.extend(namesakes.values().flat_map(BTreeMap::values).flatten());
                if concerned.len() <= MAX_TO_ASK {
                    let timeout = |node| if fleet.is_alive(node) { ANSWER_TIMEOUT } else { without_lease };
                    let (mut answers, expired) = self.ask_and_see(&fleet, concerned, timeout).await;
                    // Only what the nodes publish has their use of CPU.
                    for (node, holdings) in &mut answers {
                        for (service, report) in &mut holdings.reports {
                            report.millicores =
                                fleet.reports.get(node).and_then(|it| it.get(service)?.millicores);
                        }
                    }
                    fleet.lacking_etcd =
                        answers.keys().copied().filter(|node| !fleet.is_alive(*node)).collect();
                    // Such a node runs, and its old connections last.
                    fleet.reports.retain(|node, _| expired.contains(node));
                    fleet
                        .reports
                        .extend(answers.into_iter().map(|(node, holdings)| (node, holdings.reports)));
                    fleet.expired = expired;
                }
                self.check_nodes_word(&mut fleet, &last_seen, overlaid);
                Ok(Survey { fleet, control_plane_trouble: None })
            }
            Err(trouble) => match self.survey_nodes().await {
                Some(fleet) => Ok(Survey {
                    fleet: fleet.narrowed_to(scope),
                    control_plane_trouble: Some(trouble.to_string()),
                }),
                None => Err(trouble),
            },
        }
    }

    /// Puts what the nodes remember in the place of the records that etcd is [behind](crate::fleet::ahead) on, so
    /// that those services can be seen and reached. Returns those whose placement is so taken.
    async fn overlay_later_records(&self, fleet: &mut Fleet) -> Vec<ServiceId> {
        let ahead = fleet.ahead.values().flat_map(|ahead| ahead.keys().copied()).collect();
        let answers = self.ask(fleet, ahead, |_| ANSWER_TIMEOUT).await;
        let mut claims = BTreeMap::<_, Vec<_>>::new();
        for (node, holdings) in &answers {
            let later = holdings
                .services
                .iter()
                .filter(|it| fleet.ahead.get(&it.id).is_some_and(|it| it.contains_key(node)));
            later.for_each(|service| claims.entry(service.id).or_default().push((*node, service)));
        }
        let mut overlaid = Vec::new();
        for (id, claims) in claims {
            let claims = of_own_nodes(&self.credentials, fleet.services.get(&id), &claims);
            // One node's word must not turn commands away from a service that it has no part in.
            let is_credible = |(node, claim): &&(NodeId, &Service)| {
                let agrees = |(other, it): &(NodeId, &Service)| other != node && it.is_placed_like(claim);
                claims.iter().any(agrees)
                    || match fleet.services.get(&id) {
                        Some(known) => known.is_held_by(*node),
                        None => {
                            fleet.service_named(claim.name).is_none()
                                && is_borne_out(&self.credentials, claims.iter().map(|it| it.1), claim)
                        }
                    }
            };
            let best = claims.iter().filter(is_credible).max_by_key(|(_, it)| it.placement.generation);
            let Some(&(_, later)) = best else { continue };
            if fleet.services.get(&id).is_none_or(|known| !known.is_placed_like(later)) {
                overlaid.push(id);
            }
            let service = fleet.services.entry(id).or_insert_with(|| later.clone());
            (service.placement, service.intent) = (later.placement.clone(), later.intent);
            service.started |= later.started;
        }
        fleet.reports.extend(answers.into_iter().map(|(node, holdings)| (node, holdings.reports)));
        overlaid
    }

    fn check_nodes_word(&self, fleet: &mut Fleet, last_seen: &LastSeen, services: Vec<ServiceId>) {
        services.iter().for_each(|id| last_seen.check(fleet, *id, &self.trusted));
        namesakes::note_replaced(fleet, last_seen.claims());
        let is_trusted = |id| self.trusted.iter().any(|node| fleet.has_replica(*node, id));
        let undisputed = Vec::from_iter(
            fleet.disputes.keys().copied().filter(|id| is_trusted(*id) || last_seen.has_moved_on(fleet, *id)),
        );
        undisputed.iter().for_each(|id| drop(fleet.disputes.remove(id)));
        let remembered = last_seen.namesakes(fleet);
        namesakes::settle(fleet, remembered, &self.trusted);
    }

    pub(super) fn last_seen(&self) -> LastSeen {
        LastSeen::load(&self.placements_file())
    }

    /// Whether any of a service's nodes answers that it has a replica, or nothing if none answers.
    pub async fn is_hosted(&self, fleet: &Fleet, service: &Service) -> Option<bool> {
        let alive = service.holders().filter(|node| fleet.is_alive(*node)).collect();
        let answers = self.ask(fleet, alive, |_| ANSWER_TIMEOUT).await;
        answers.values().map(|holdings| holdings.reports.contains_key(&service.id)).max()
    }

    /// Pieces the fleet together from the nodes that an earlier command heard of, if any of them answers.
    async fn survey_nodes(&self) -> Option<Fleet> {
        let mut fleet = Fleet { is_from_nodes: true, ..self.roster_file().load().ok()?? };
        let answers = self.ask(&fleet, fleet.nodes.keys().copied().collect(), |_| ANSWER_TIMEOUT).await;
        let claims = answers.iter().flat_map(|(node, it)| it.services.iter().map(|service| (*node, service)));
        fleet.services = piece_together(&self.credentials, claims);
        fleet.reports.extend(answers.into_iter().map(|(node, holdings)| (node, holdings.reports)));
        let services = fleet.services.keys().copied().collect();
        self.check_nodes_word(&mut fleet, &self.last_seen(), services);
        let is_outlived = |it: &&Service| {
            !fleet.contested.contains_key(&it.name)
                && fleet.service_named(it.name).is_some_and(|own| own.id != it.id)
        };
        let outlived = BTreeSet::from_iter(fleet.services.values().filter(is_outlived).map(|it| it.id));
        fleet.services.retain(|id, _| !outlived.contains(id));
        (!fleet.reports.is_empty()).then_some(fleet)
    }

    async fn ask(
        &self,
        fleet: &Fleet,
        nodes: BTreeSet<NodeId>,
        timeout: impl Fn(NodeId) -> Duration,
    ) -> BTreeMap<NodeId, Holdings> {
        self.ask_and_see(fleet, nodes, timeout).await.0
    }

    /// Also gives the nodes that could not be asked because their certificates have expired.
    async fn ask_and_see(
        &self,
        fleet: &Fleet,
        nodes: BTreeSet<NodeId>,
        timeout: impl Fn(NodeId) -> Duration,
    ) -> (BTreeMap<NodeId, Holdings>, BTreeSet<NodeId>) {
        let ask_one = async |&node: &NodeId| {
            let holdings = async { self.agent(fleet, node).await?.get("/v1/holdings").await };
            match within(timeout(node), holdings).await {
                Ok(holdings) => {
                    let mut holdings: Holdings = cut_to_size(node, holdings);
                    holdings.services.iter_mut().for_each(|it| drop_unsigned_replaces(&self.credentials, it));
                    Ok((node, holdings))
                }
                Err(failure) => Err(failure.is_expired_peer().then_some(node)),
            }
        };
        let first = join_all(nodes.iter().map(ask_one)).await;
        let expired = first.iter().filter_map(|it| *it.as_ref().err()?).collect();
        let mut answers: BTreeMap<_, _> = first.into_iter().flatten().collect();
        if answers.len() < nodes.len() {
            // These answers have aged while the silent were waited for, by about as long as a failover takes.
            let newer = join_all(answers.keys().map(ask_one)).await;
            answers.extend(newer.into_iter().flatten());
        }
        (answers, expired)
    }

    pub(super) fn remember(&self, fleet: &Fleet) {
        if !fleet.services.is_empty() || !fleet.ahead.is_empty() {
            let _ = std::fs::remove_file(self.home.new_cluster_token());
        }
        self.credentials.revoked().extend(fleet.revoked.iter().map(|node| ((*node).into(), None)));
        // A home that is read-only learns of them again.
        let _ = self.credentials.revoked().save();
        LastSeen::update(&self.placements_file(), fleet);
        let roster =
            Fleet { nodes: fleet.nodes.clone(), draining: fleet.draining.clone(), ..Fleet::default() };
        let roster = serde_json::to_string(&roster).expect("a fleet is plain data");
        if !matches!(self.roster_file().load_with(|saved| Ok(saved == roster)), Ok(Some(true))) {
            // A home that is read-only loses nothing but the fallback.
            let _ = self.roster_file().save_text(&roster);
        }
    }

    pub(super) fn new_admission(&self) -> Admission {
        Admission {
            command: CommandId(rand::random()),
            seen: LastSeen::load(&self.placements_file()).addresses(),
            is_first: self.home.new_cluster_token().exists(),
            ..Admission::default()
        }
    }

    fn placements_file(&self) -> Mirrored {
        Mirrored::at(self.home.cache_folder().join("placements.json")).once_bare_json()
    }

    fn roster_file(&self) -> Mirrored {
        Mirrored::at(self.home.cache_folder().join("nodes.json")).once_bare_json()
    }
}
