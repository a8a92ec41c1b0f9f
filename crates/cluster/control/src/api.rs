//! What operators ask of a control daemon, and the rules that both ends apply to it.

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use wire::{NodeId, ServiceId, ServiceName, ServiceSpec};

use crate::agent::Founding;
use crate::fleet::{CommandId, Fleet, Probation, Service, SpecDigest, Verdict};
use crate::time::Time;

/// Services have two copies meanwhile. A node that is away for longer is drained instead.
pub const LONGEST_ABSENCE: Duration = Duration::from_secs(24 * 3600);

/// Nodes that are to go into maintenance. If one of them is refused, none does.
#[derive(Debug, Serialize, Deserialize)]
pub struct Absence {
    pub nodes: BTreeSet<NodeId>,
    pub length: Duration,
}

/// New services. If one of them is refused, none is admitted.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Admission {
    pub specs: BTreeMap<SpecDigest, ServiceSpec>,
    pub services: Vec<Wanted>,
    /// While it runs, a service that is stuck starts over. Once it has ended, such a one is discarded.
    pub command: CommandId,
    #[serde(default)]
    pub is_import: bool,
    /// Where the caller's machine has seen services. It may be the only one in touch that knows of some.
    #[serde(default)]
    pub seen: Vec<(ServiceId, Ipv4Addr)>,
    /// Whether that machine made the cluster, and has never seen a service in it. An empty etcd is then new.
    #[serde(default)]
    pub is_first: bool,
    /// For the imports that come from backups.
    #[serde(default)]
    pub restorations: BTreeMap<ServiceName, Restoration>,
    /// Where the originals of these copies may answer, in other clusters.
    #[serde(default)]
    pub originals: Vec<Ipv4Addr>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Restoration {
    pub backup: Time,
    /// The service that has the name now, and that it is to succeed.
    pub over: Option<ServiceId>,
    /// The processor features that its spec names, and those that its program has been shown.
    pub asked_cpu: Option<Vec<String>>,
    pub seen_cpu: Option<Vec<String>>,
    pub is_stopped: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub takeover: Option<crate::sites::Takeover>,
    /// The sites that could take its service over, then or later, unless the operator has given those up.
    #[serde(default)]
    pub standbys: BTreeSet<model::SiteName>,
    /// It was saved in this cluster, and the operator says that no client reaches both it and another site.
    #[serde(default)]
    pub is_native: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LastBackup {
    pub time: Time,
    /// How often they are made, if that is known.
    pub every: Option<Duration>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Wanted {
    /// Chosen by the caller, so that a repeated call is known for what it is.
    pub id: ServiceId,
    pub name: ServiceName,
    pub spec: SpecDigest,
    pub reserve: u64,
    /// Without one, it gets the next that is free.
    #[serde(default)]
    pub address: Option<Ipv4Addr>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Reclaimed {
    pub id: ServiceId,
    /// What its nodes hold, if they are ahead of etcd.
    pub held: Option<Founding>,
    /// Whether it is to win against every other record of its name or address, and those services are to be deleted.
    pub keep: bool,
}

/// One that services' addresses may lie in.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Network {
    pub network: ipnet::Ipv4Net,
    pub services: usize,
    /// Whether it is the one from which addresses are given out.
    pub is_default: bool,
}

/// What a rollout has found of a service, at this revision of its intent.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Judgement {
    pub service: ServiceId,
    pub revision: u64,
    pub verdict: Verdict,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Revision {
    /// Chosen at random by the caller.
    pub token: u64,
    /// The revision that the caller saw. If there has been another since, this one is refused.
    pub after: u64,
    pub change: Change,
    pub grace: Duration,
    /// Only a control daemon of release 0.4 reads this, and it refuses some updates without it.
    #[serde(default)]
    pub knows_all_options: bool,
    /// The caller's newest. A command of release 0.4 doesn't say, and drops the newer options from a spec that it changes.
    #[serde(default)]
    pub protocol: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Change {
    Start,
    Stop,
    Restart,
    Remove,
    /// Gives back the address of a service that is stopped. A [`Change::Start`] takes it.
    Stage,
    Update {
        spec: Box<ServiceSpec>,
        reserve: u64,
        /// If a rollout is to watch it.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        probation: Option<Probation>,
        #[serde(default)]
        course: Course,
    },
}

/// It decides where `update --undo` goes afterwards.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub enum Course {
    #[default]
    Forward,
    Undo,
    /// It takes back an update that was recorded and then refused, and puts back what was there to undo before that.
    Retraction(Option<Box<Previous>>),
}

/// See [`crate::fleet::History::previous_spec`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Previous {
    pub spec: ServiceSpec,
    pub reserve: Option<u64>,
    pub is_undone: bool,
}

impl Change {
    /// One that no rollout watches.
    pub fn update(spec: ServiceSpec, reserve: u64, course: Course) -> Self {
        Self::Update { spec: Box::new(spec), reserve, probation: None, course }
    }
}

/// Refuses to change an option that is built into a service's replicas or its saved state.
pub fn check_fixed_options(
    fleet: &Fleet,
    service: &Service,
    old: &ServiceSpec,
    new: &ServiceSpec,
) -> Result<(), String> {
    check_known_options(fleet, service, new)?;
    fleet.require_site(service.name, new.standby.filter(|_| new.standby != old.standby))?;
    if old.program.is_staged != new.program.is_staged {
        return Err(format!(
            "{} has just been staged or started by another command: try again",
            service.name
        ));
    }
    // A record that was reclaimed has only the features that were granted.
    let asked = new.program.cpu_features.as_deref();
    let keeps_cpu = asked.is_none()
        || asked == old.program.cpu_features.as_deref()
        || fleet.cpu_for(asked).looks_like(&service.cpu);
    let differences = [
        (old.durability != new.durability, "its --durability"),
        (old.epoch != new.epoch, "its --epoch"),
        (!keeps_cpu, "its --cpu-features"),
        (old.program.whole_base != new.program.whole_base, "between an image and the machine's folders"),
    ];
    let Some((_, what)) = differences.into_iter().find(|(differs, _)| *differs) else { return Ok(()) };
    Err(format!(
        "{} can't change {what}: copy its files out with `understudy cp`, and run it anew",
        service.name
    ))
}

/// Refuses an option that a node, or the service's saved state, is too old for.
pub fn check_known_options(fleet: &Fleet, service: &Service, new: &ServiceSpec) -> Result<(), String> {
    fleet.require_known_options(service.name, new)?;
    if new.needs_state_4() && service.placement.state_version < state::StateVersion(4) {
        return Err(format!(
            "{} still saves its state as release 0.3 does, and can't have that yet: try again once it is protected",
            service.name
        ));
    }
    Ok(())
}
