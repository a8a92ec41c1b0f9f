//! What `status` and `nodes` show. Scripts depend on these fields: add to them, and change none.

use std::collections::BTreeMap;
use std::fmt;
use std::net::{Ipv4Addr, SocketAddr};

use model::{Condition, ProgramState};
use serde::{Deserialize, Serialize};
use state::StateVersion;
use wire::{NodeId, ServiceName, Term};

use crate::fleet::{FEWEST_COPIES, Fleet, Maintenance, Members, NodeState, Service};
use crate::health::{Health, State};
use crate::order::natural_order;
use crate::time::Time;
use crate::versions::Versions;

pub(crate) const UNCONFIRMED: &str =
    "without etcd's record or two of its members, nothing shows that it hasn't moved on to other nodes";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ServiceStatus {
    pub name: ServiceName,
    pub address: Ipv4Addr,
    pub state: State,
    /// Whether it has no route, and runs no program, until it is started.
    #[serde(default)]
    pub staged: bool,
    /// Whether its standby site has it now, so that it is suspended here.
    #[serde(default)]
    pub taken_over: bool,
    /// Whether it holds until its standby site says that it is not taken over.
    #[serde(default)]
    pub awaits_standby: bool,
    #[serde(default)]
    pub health: ProgramHealth,
    /// Why it is not healthy, in words that follow its name.
    #[serde(default)]
    pub health_reason: Option<String>,
    pub primary: Option<NodeId>,
    /// The current copies other than the primary.
    pub backups: Vec<NodeId>,
    pub term: Term,
    /// Where its replicas should be.
    pub members: Members,
    /// Where it still has replicas that are on their way out.
    pub leaving: Vec<NodeId>,
    /// How many racks `members` are in.
    pub racks: usize,
    /// In bytes.
    pub memory: u64,
    /// What its files take of `--disk`, and how often that has passed four fifths.
    #[serde(default)]
    pub disk: u64,
    #[serde(default)]
    pub disk_warnings: u32,
    pub restarts: u32,
    pub exit_status: Option<i32>,
    /// Whether the program's last stop, restart or update ended in `SIGKILL`.
    #[serde(default)]
    pub last_stop_killed: bool,
    /// What became of its `--stop-cmd` then, if that failed.
    #[serde(default)]
    pub stop_command_failure: Option<String>,
    /// False while it is known that no gateway is up.
    #[serde(default = "yes")]
    pub reachable: bool,
    /// Whatever is amiss, in words.
    pub reason: Option<String>,
    /// Why the program is being slowed down.
    pub throttled: Option<String>,
    /// The slow machine that the primary has come from, if that is why it came.
    #[serde(default)]
    pub left: Option<model::Flight>,
    /// The system calls that the program has tried, and that failed because the sandbox lacks them.
    pub unsupported_calls: Vec<String>,
    #[serde(default)]
    pub unmet: model::Unmet,
    /// The last few system files that the program took from other machines than its first, where they may differ.
    #[serde(default)]
    pub foreign_files: Vec<String>,
    /// How many differences between its copies each node has found, and had repaired.
    #[serde(default)]
    pub differences: BTreeMap<NodeId, u64>,
    /// The version that its state may be saved in.
    pub state_version: StateVersion,
    #[serde(default)]
    pub labels: model::Labels,
    /// Its `--archive`.
    #[serde(default)]
    pub archive_seconds: Option<u64>,
    /// Why it gets no points just now.
    #[serde(default)]
    pub archive_trouble: Option<String>,
    /// Its `--standby`.
    #[serde(default)]
    pub standby: Option<model::SiteName>,
    /// The most that a takeover would lose, if that site is known to have a copy.
    #[serde(default)]
    pub standby_age_seconds: Option<u64>,
    /// Why that copy gets no newer just now.
    #[serde(default)]
    pub standby_trouble: Option<String>,
}

/// Whether a program does its work. A service's [`State`] is about its copies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ProgramHealth {
    Healthy,
    Unhealthy,
    #[default]
    Unknown,
}

impl ProgramHealth {
    /// With the reason.
    fn of(health: &Health, service: &Service) -> (Self, Option<String>) {
        match (health.program(), health.condition()) {
            _ if service.is_idle() => (Self::Unknown, None),
            (ProgramState::Exited(exit), _) if exit.status != 0 => {
                (Self::Unhealthy, Some(exit.reason.clone()))
            }
            (ProgramState::Exited(_) | ProgramState::Starting, _) | (_, Condition::Unknown) => {
                (Self::Unknown, None)
            }
            (_, Condition::Unproven(why)) => (Self::Unknown, Some(why.clone())),
            (_, Condition::Healthy | Condition::Doubtful) => (Self::Healthy, None),
            (_, Condition::Unhealthy(why)) => (Self::Unhealthy, Some(why.clone())),
        }
    }
}

impl fmt::Display for ProgramHealth {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        self.serialize(out)
    }
}

fn yes() -> bool {
    true
}

/// What `status NAME` shows. Most of what it adds is missing if no replica answers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ServiceDescription {
    #[serde(flatten)]
    pub status: ServiceStatus,
    pub created: Option<Time>,
    /// When its program last was.
    pub started: Option<Time>,
    pub ports: Option<Vec<u16>>,
    /// A viewer gets neither this nor the image.
    pub command: Option<Vec<String>>,
    pub user: Option<model::User>,
    /// The image's id.
    pub image: Option<String>,
    pub limits: Option<Limits>,
    /// The operator's, or else the image's.
    #[serde(default)]
    pub health_check: Option<String>,
    #[serde(default)]
    pub on_unhealthy: Option<model::OnUnhealthy>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Limits {
    pub memory: u64,
    pub disk: u64,
    pub cpus: Option<f64>,
    pub reserve: u64,
    pub durability: model::Durability,
    pub restart: model::RestartPolicy,
}

impl ServiceDescription {
    pub fn of(fleet: &Fleet, service: &Service, known: Option<(model::ServiceSpec, model::Details)>) -> Self {
        let (spec, details) = known.unzip();
        let limits = |spec: &model::ServiceSpec| Limits {
            memory: spec.program.memory,
            disk: spec.program.disk_limit(),
            cpus: spec.millicores.map(|millicores| f64::from(millicores) / 1000.0),
            reserve: service.reserve,
            durability: spec.durability,
            restart: spec.restart,
        };
        Self {
            status: ServiceStatus::of(fleet, service),
            created: Some(service.history.created).filter(|time| *time != Time(0)),
            started: details.as_ref().and_then(|it| Some(Time(it.started?.checked_mul(1000)?))),
            ports: details.map(|it| it.ports),
            user: spec.as_ref().map(|it| it.program.user),
            image: spec.as_ref().and_then(|it| Some(it.program.image.as_ref()?.id.clone())),
            health_check: spec.as_ref().and_then(|it| Some(it.health_in_force().check?.to_string())),
            on_unhealthy: spec.as_ref().map(|it| it.on_unhealthy),
            limits: spec.as_ref().map(limits),
            command: spec.map(|it| it.program.command).filter(|words| !words.is_empty()),
        }
    }
}

impl ServiceStatus {
    pub fn of(fleet: &Fleet, service: &Service) -> Self {
        let (health, members) = (fleet.health(service), service.placement.members);
        let state = if service.is_pending() { State::Starting } else { health.state(service.started) };
        let (primary, racks) = (health.primary(), fleet.racks_among(members));
        let mut backups = health.copies();
        backups.retain(|node| Some(*node) != primary);
        backups.sort_by_key(|node| natural_order(node.as_str()));

        let mut reasons = health.troubles(&members);
        if service.started && health.are_most_empty(&members) {
            reasons.push("no replica that answers has a usable copy: see `understudy recover`".to_owned());
        }
        if fleet.awaits_upload(service) {
            reasons = vec![format!("{} waits for the command to upload its files", members[0])];
        } else if !service.is_pending() && service.placement.generation == 1 && primary.is_none() {
            // Only a release without pending records has left one so.
            reasons.push(format!(
                "its start was cut short: unless it goes on by itself, `understudy rm {}` and give the command again",
                service.name
            ));
        }
        reasons.splice(..0, fleet.recoveries.get(&service.id).cloned());
        let expired = members.iter().filter(|node| fleet.expired.contains(node));
        reasons.extend(
            expired.map(|node| format!("the certificate of {node} has expired: see `understudy renew`")),
        );
        let away = members.iter().filter(|node| fleet.keeps_seats(**node) && !health.is_vouched_for(**node));
        reasons.extend(
            away.map(|node| format!("{node} is in maintenance until {}", fleet.maintained[node].until)),
        );
        reasons.extend(health.stopped_process().map(|process| {
            format!("process {process} is stopped, since it makes the sandbox fail, and its clients wait: see its log")
        }));
        reasons.extend(health.system_files_percent().map(|it| format!("copying system files ({it}%)")));
        reasons.extend(service.no_room.iter().map(|why| format!("no room for another replica ({why})")));
        if racks < FEWEST_COPIES {
            reasons.push(format!("in only {racks} of {FEWEST_COPIES} racks"));
        } else if let Some(rack) = fleet.rack_with_most_of(members) {
            reasons.push(format!("most of its replicas are in rack {rack}"));
        }
        let (mut restarts, mut exit_status) = (0, None);
        match health.program() {
            ProgramState::Starting => {}
            ProgramState::Running { restarts: count } => restarts = *count,
            ProgramState::Exited(exit) => {
                exit_status = Some(exit.status);
                reasons.insert(0, exit.reason.clone());
            }
        }
        if let Some(dispute) = fleet.explain_dispute(service) {
            reasons.push(dispute);
        } else if fleet.is_behind_on(service.id) {
            reasons.push(crate::fleet::ahead::ADVICE.to_owned());
        } else if service.history.remove_by.is_some() {
            let wait = if health.awaits_gateway() { ", once a gateway can tell its clients" } else { "" };
            reasons.push(format!("being removed{wait}"));
        } else if health.is_serving() && health.revision() < service.intent.revision {
            reasons.push(
                if service.intent.stopped { "stopping" } else { "being updated or restarted" }.to_owned(),
            );
        }
        reasons.extend(health.refused_files().map(str::to_owned));
        reasons.splice(..0, fleet.title_trouble(service));
        if service.is_staged() && !service.is_withdrawn {
            reasons.push(match fleet.announcers.get(&service.id) {
                Some(gateways) => format!("staged, though {} may still announce it", gateways.join(" and ")),
                None => "staged".to_owned(),
            });
        }
        if fleet.unconfirmed.contains(&service.id) {
            reasons.insert(0, UNCONFIRMED.to_owned());
        }
        let reachable = !fleet.parts.has_no_gateway();
        if !reachable {
            let trouble = match fleet.parts.0.iter().any(|part| part.is_unready) {
                true => "the gateways that run are out of touch with the nodes or the clients",
                false => "no gateway is up, so no client can reach it",
            };
            reasons.insert(0, trouble.to_owned());
        }
        let (program_health, health_reason) = ProgramHealth::of(&health, service);
        Self {
            staged: service.is_staged() && !service.is_withdrawn,
            taken_over: fleet.is_heard_to_be_taken(service),
            awaits_standby: fleet.awaits_standby(service),
            health: program_health,
            health_reason,
            reachable,
            labels: service.labels.clone(),
            archive_seconds: service.archive.map(|it| it.as_secs()),
            archive_trouble: fleet.archive_trouble(service, Time::now()),
            standby: service.standby,
            standby_age_seconds: fleet
                .standby_age(service, Time::now())
                .map(|it| it.as_millis().div_ceil(1000) as u64),
            standby_trouble: fleet.standby_trouble(service, Time::now()),
            name: service.name,
            address: service.address,
            state,
            primary,
            backups,
            term: health.term(),
            members,
            leaving: service.placement.leaving.iter().copied().collect(),
            racks,
            memory: health.memory(),
            disk: health.disk(),
            disk_warnings: health.disk_warnings(),
            restarts,
            exit_status,
            last_stop_killed: health.killed_by().is_some(),
            stop_command_failure: health.failed_stop().map(|it| it.what.clone()),
            reason: (!reasons.is_empty()).then(|| reasons.join("; ")),
            state_version: service.placement.state_version,
            throttled: health.throttled().map(str::to_owned),
            left: health.flight(),
            differences: health.differences(),
            unsupported_calls: health.unsupported_calls().to_vec(),
            unmet: health.unmet(),
            foreign_files: health.foreign_files().to_vec(),
        }
    }

    pub fn all(fleet: &Fleet) -> Vec<Self> {
        let mut all: Vec<_> = fleet.services.values().map(|service| Self::of(fleet, service)).collect();
        all.sort_by_cached_key(|service| natural_order(service.name.as_str()));
        all
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeStatus {
    pub name: NodeId,
    pub rack: String,
    pub state: NodeState,
    pub address: SocketAddr,
    /// Whether it takes no new replicas, for whatever reason, even if it is down.
    pub cordoned: bool,
    /// Whether it is to hold nothing.
    #[serde(default)]
    pub draining: bool,
    #[serde(default)]
    pub maintenance: Option<Maintenance>,
    /// It answers, and its replicas count. But it is out of touch with etcd, and so is taken for down.
    #[serde(default)]
    pub lacks_etcd: bool,
    pub primaries: usize,
    /// Those that it holds or should hold, primaries included.
    pub replicas: usize,
    /// The copies that it has given up and keeps for a while, and the bytes that they take on its disk.
    #[serde(default)]
    pub kept: usize,
    #[serde(default)]
    pub kept_bytes: u64,
    /// In bytes, as measured.
    pub memory_used: u64,
    pub memory_offered: u64,
    pub versions: Versions,
}

impl NodeStatus {
    pub fn all(fleet: &Fleet) -> Vec<Self> {
        let mut held = BTreeMap::<NodeId, Vec<&Service>>::new();
        for service in fleet.services.values() {
            service.holders().for_each(|node| held.entry(node).or_default().push(service));
        }
        let status = |(&name, node): (&NodeId, &crate::fleet::Node)| {
            let (held, reports) = (held.remove(&name).unwrap_or_default(), fleet.reports.get(&name));
            let replicas = held.len().max(fleet.reported_on(name));
            let (draining, maintenance) =
                (fleet.draining.contains(&name), fleet.maintained.get(&name).copied());
            let cordoned = fleet.is_to_lead_nothing(name) || fleet.cordoned.contains(&name);
            let (lacks_etcd, kept) = (fleet.lacking_etcd.contains(&name), fleet.kept_on(name).count());
            let state = match (reports.filter(|_| !lacks_etcd), draining, replicas + kept) {
                (None, ..) => NodeState::Down,
                (_, false, _) if maintenance.is_some() => NodeState::Maintenance,
                (_, false, _) if cordoned => NodeState::Cordoned,
                (_, false, _) => NodeState::Up,
                (_, true, 0) => NodeState::Drained,
                (_, true, _) => NodeState::Draining,
            };
            Self {
                name,
                rack: node.rack.clone(),
                state,
                address: node.address,
                cordoned,
                draining,
                maintenance,
                lacks_etcd,
                primaries: held
                    .iter()
                    .filter(|service| fleet.health(service).primary() == Some(name))
                    .count(),
                replicas,
                kept,
                kept_bytes: fleet.kept_on(name).fold(0, u64::saturating_add),
                memory_used: reports.into_iter().flatten().map(|(_, report)| report.memory).sum(),
                memory_offered: node.memory,
                versions: node.versions.clone(),
            }
        };
        let mut all: Vec<_> = fleet.nodes.iter().map(status).collect();
        all.sort_by_cached_key(|node| natural_order(node.name.as_str()));
        all
    }
}
