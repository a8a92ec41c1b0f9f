//! Everything that etcd holds, as plain data: what should run where, and what the nodes say does.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddr};

use model::bounds::{Bounded, Cuts};
use model::{NodeAddress, RecordState, Signature, Standing};
use records::{Acknowledgements, Dispute, Record};
use serde::{Deserialize, Serialize};
use state::StateVersion;
use wire::{GatewayId, NodeId, ServiceId, ServiceName, ServiceSpec};

use crate::events::Time;
use crate::health::{Health, Report};
use crate::versions::Versions;

/// How many replicas each service has.
pub const COPIES: usize = 3;
const MOST_LETTERS_OF_FEATURES: usize = 4096;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Fleet {
    pub nodes: BTreeMap<NodeId, Node>,
    /// The nodes that are to hold nothing.
    pub draining: BTreeSet<NodeId>,
    pub gateways: BTreeMap<GatewayId, SocketAddr>,
    pub services: BTreeMap<ServiceId, Service>,
    /// Of the nodes that are alive. A node's reports vanish with its lease.
    pub reports: BTreeMap<NodeId, Reports>,
    /// The name of the control daemon that is elected.
    pub controller: Option<String>,
    /// Not from etcd: whichever control daemon is asked fills this in.
    #[serde(default)]
    pub parts: crate::parts::Parts,
    /// Nor is this, which follows from the reports.
    #[serde(default)]
    pub ahead: BTreeMap<ServiceId, crate::ahead::Ahead>,
    /// Nor is this: what each recovery waits for, in words.
    #[serde(default)]
    pub recoveries: BTreeMap<ServiceId, String>,
    /// Nor is this: what the records that machines hold say against etcd's, or against each other.
    #[serde(default)]
    pub disputes: BTreeMap<ServiceId, Dispute>,
    /// Only control daemons have these.
    #[serde(skip)]
    pub acknowledgements: Acknowledgements,
    /// In a survey: the nodes that have answered, and whose reports etcd lacks.
    #[serde(skip)]
    pub lacking_etcd: BTreeSet<NodeId>,
    /// In a survey: the nodes whose certificates have expired.
    #[serde(skip)]
    pub expired: BTreeSet<NodeId>,
    /// In a survey: the services that etcd doesn't place, and that may have left the few of their nodes that answer.
    #[serde(skip)]
    pub unconfirmed: BTreeSet<ServiceId>,
    /// And those of which a member is silent, so that a recovery may have gone on from that one.
    #[serde(skip)]
    pub partly_heard: BTreeSet<ServiceId>,
    /// In a survey: the names that more than one service may rightly have.
    #[serde(skip)]
    pub contested: BTreeMap<ServiceName, crate::client::namesakes::Bearers>,
}

/// What one node says of its replicas.
pub type Reports = BTreeMap<ServiceId, Report>;

/// Which services a question is about.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Scope {
    All,
    Service(ServiceName),
    /// Those with a replica there.
    Node(NodeId),
}

impl Fleet {
    pub fn is_alive(&self, node: NodeId) -> bool {
        self.reports.contains_key(&node)
    }

    /// By that node's own word.
    pub fn has_replica(&self, node: NodeId, service: ServiceId) -> bool {
        self.reports.get(&node).is_some_and(|reports| reports.contains_key(&service))
    }

    /// Whether that node says that it has nothing of a program that has run. A restored etcd has nodes make empty
    /// replicas of removed services. One that has yet to load its store says nothing.
    pub fn lacks_copy(&self, node: NodeId, service: ServiceId) -> bool {
        self.reports
            .get(&node)
            .is_some_and(|reports| reports.get(&service).is_none_or(|it| it.replica.is_empty))
    }

    /// From each node that remembers a gateway which etcd has lost, one of those.
    pub fn unlisted_gateways(&self) -> impl Iterator<Item = GatewayId> {
        self.reports.keys().filter_map(|node| self.nodes.get(node)?.unlisted_gateway)
    }

    /// Whether most of a service's members [lack a copy](Self::lacks_copy).
    pub fn is_disowned(&self, service: ServiceId, members: &[NodeId; COPIES]) -> bool {
        members.iter().filter(|node| self.lacks_copy(**node, service)).count() > COPIES / 2
    }

    pub fn service_named(&self, name: ServiceName) -> Option<&Service> {
        // A restored etcd may list a namesake that has been removed since, and a node may have kept one.
        let rank = |it: &&Service| {
            (
                !self.was_removed(it.id),
                it.predecessor().is_none(),
                !self.is_disowned(it.id, &it.placement.members),
                self.is_behind_on(it.id),
            )
        };
        self.services.values().filter(|it| it.name == name).max_by_key(rank)
    }

    /// The same fleet, without the services that are outside `scope`.
    pub fn narrowed_to(&self, scope: Scope) -> Self {
        let services = self.services.iter().filter(|(_, service)| match scope {
            Scope::All => true,
            Scope::Service(name) => service.name == name,
            Scope::Node(node) => service.is_held_by(node),
        });
        let services: BTreeMap<_, _> = services.map(|(id, service)| (*id, service.clone())).collect();
        let ahead = self.ahead.iter().filter(|(id, ahead)| match scope {
            _ if services.contains_key(id) => true,
            Scope::All => true,
            Scope::Service(name) => ahead
                .values()
                .any(|held| held.name == name || services.values().any(|it| it.address == held.address)),
            Scope::Node(node) => ahead.contains_key(&node),
        });
        let ahead: BTreeMap<_, _> = ahead.map(|(id, ahead)| (*id, ahead.clone())).collect();
        let is_kept = |id: &ServiceId| services.contains_key(id) || ahead.contains_key(id);
        let narrow = |(&node, reports): (&NodeId, &Reports)| {
            let whole = scope == Scope::All || scope == Scope::Node(node);
            let kept = reports.iter().filter(|(id, _)| whole || is_kept(id));
            (node, kept.map(|(id, report)| (*id, report.clone())).collect())
        };
        let disputes = self.disputes.iter().filter(|(id, _)| is_kept(id));
        Self {
            disputes: disputes.map(|(id, dispute)| (*id, dispute.clone())).collect(),
            acknowledgements: Acknowledgements::default(),
            nodes: self.nodes.clone(),
            draining: self.draining.clone(),
            gateways: self.gateways.clone(),
            reports: self.reports.iter().map(narrow).collect(),
            services,
            ahead,
            controller: self.controller.clone(),
            parts: self.parts.clone(),
            recoveries: self.recoveries.clone(),
            lacking_etcd: self.lacking_etcd.clone(),
            expired: self.expired.clone(),
            unconfirmed: self.unconfirmed.clone(),
            partly_heard: self.partly_heard.clone(),
            contested: self.contested.clone(),
        }
    }

    /// The features for a new service: those asked for that some node has, or else those that let it run
    /// on the most nodes. Where every node can hide features, these are the ones that all have.
    ///
    /// Makers save the AVX-512 registers in different layouts, which a program learns once and can't be shielded from.
    /// So those instructions come with one layout, which counts as a feature.
    pub fn cpu_for(&self, asked: Option<&[String]>) -> CpuFeatures {
        let kinds = |hiding: bool| -> BTreeSet<_> {
            self.nodes.values().filter(|node| node.hides_cpu == hiding).map(|node| &node.cpu).collect()
        };
        let (hiding, plain) = (kinds(true), kinds(false));
        let layouts = BTreeSet::from_iter(
            self.nodes
                .values()
                .filter_map(|node| node.zmm_layout.as_deref())
                .filter(|name| name.starts_with(ZMM_LAYOUT) && !name.contains(char::is_whitespace)),
        );
        let reach = |cpu: &CpuFeatures| self.nodes.values().filter(|node| node.can_show(cpu)).count();
        let with_layout = |cpu: CpuFeatures| {
            let needs_one = cpu.lacks_layout();
            let choices = layouts.iter().filter(|_| needs_one).map(|&it| cpu.names().chain([it]).collect());
            choices.max_by_key(reach).unwrap_or(cpu)
        };
        if let Some(asked) = asked {
            let is_offered = |name: &&str| {
                layouts.contains(name) || hiding.iter().chain(&plain).any(|kind| kind.has(name))
            };
            let all_have_keys = hiding.iter().chain(&plain).all(|kind| kind.has(PROTECTION_KEYS));
            let asked = asked.iter().map(String::as_str).chain(all_have_keys.then_some(PROTECTION_KEYS));
            return with_layout(asked.filter(is_offered).collect());
        }
        let names = hiding.iter().flat_map(|kind| kind.names());
        let common: CpuFeatures = names.filter(|name| hiding.iter().all(|kind| kind.has(name))).collect();
        let narrow = common.names().filter(|name| !is_avx512(name)).collect();
        // Of those that reach as far, the last is taken.
        let choices = [narrow].into_iter().chain(plain.into_iter().cloned()).chain([common]);
        choices.map(with_layout).max_by_key(reach).unwrap_or_default()
    }

    /// The newest that every node reads, even those that are down or drained: they may come back as they are.
    pub fn state_version(&self) -> StateVersion {
        self.nodes.values().map(|node| node.versions.newest_state).min().unwrap_or_default()
    }

    pub fn racks_among(&self, nodes: impl IntoIterator<Item = NodeId>) -> usize {
        let racks = nodes.into_iter().filter_map(|node| Some(&self.nodes.get(&node)?.rack));
        racks.collect::<BTreeSet<_>>().len()
    }

    pub fn health(&self, service: &Service) -> Health<'_> {
        service
            .holders()
            .filter_map(|node| Some((node, self.reports.get(&node)?.get(&service.id)?)))
            .collect()
    }

    /// How far the slowest of a service's living members has come towards being a current copy.
    pub fn copied_percent(&self, service: &Service) -> u8 {
        let health = self.health(service);
        let percent = |node: &NodeId| match health.member(*node) {
            Some(member) if member.current => 100,
            member => member.and_then(|member| member.copied_percent).unwrap_or(0),
        };
        service.placement.members.iter().filter(|node| self.is_alive(**node)).map(percent).min().unwrap_or(0)
    }

    /// How many replicas a node should keep, or has yet to delete.
    pub fn replicas_on(&self, node: NodeId) -> usize {
        let assigned = self.services.values().filter(|service| service.is_held_by(node)).count();
        assigned.max(self.reported_on(node))
    }

    /// Like one that is down, a node whose disk hangs is not waited for, unless etcd has lost track of its replica.
    pub fn reported_on(&self, node: NodeId) -> usize {
        let reported = self.reports.get(&node).into_iter().flat_map(Reports::keys);
        let hangs = self.disk_hangs(node);
        reported.filter(|service| !hangs || self.is_behind_on(**service)).count()
    }

    pub fn disk_hangs(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|it| it.disk_hangs)
    }

    /// Whether a pending service's first node waits for the files or the export that a command has.
    pub fn awaits_upload(&self, service: &Service) -> bool {
        service.is_pending()
            && self.health(service).of(service.placement.members[0]).is_some_and(|it| it.awaits_upload)
    }

    /// Where each of `nodes` listens.
    pub fn addresses(&self, nodes: impl Iterator<Item = NodeId>) -> BTreeMap<NodeId, SocketAddr> {
        nodes.filter_map(|node| Some((node, self.nodes.get(&node)?.address))).collect()
    }
}

/// What a node says of itself when it starts.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Node {
    pub rack: String,
    /// Where other nodes and the gateways reach it.
    pub address: SocketAddr,
    /// Where its agent answers the operator's commands.
    pub agent: SocketAddr,
    /// The bytes that replicas may use.
    pub memory: u64,
    /// The same of its disk, if it could tell.
    #[serde(default)]
    pub disk: Option<u64>,
    #[serde(default)]
    pub cores: u32,
    pub cpu: CpuFeatures,
    /// Whether it can show a program fewer features than it has.
    pub hides_cpu: bool,
    /// Where it saves the AVX-512 registers, as the name of a feature. One that doesn't say passes for any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub zmm_layout: Option<String>,
    pub versions: Versions,
    /// One of the gateways that it remembers, and that etcd neither lists nor says are forgotten.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unlisted_gateway: Option<GatewayId>,
    /// Its daemon waits for its disk, so it can neither start a replica nor delete one.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub disk_hangs: bool,
    /// Whatever has filled it, a new replica could not start there.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub disk_is_full: bool,
    /// Its daemon has been told to stop, and stays only for its handovers.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_stopping: bool,
}

impl Node {
    /// Whether a program here would see these features and no more. One that saw more could not move on.
    pub fn can_show(&self, cpu: &CpuFeatures) -> bool {
        self.has_all(cpu) && (self.hides_cpu || self.cpu.looks_like(cpu))
    }

    pub fn has_all(&self, cpu: &CpuFeatures) -> bool {
        let (instructions, layout) = cpu.parts();
        self.cpu.includes(instructions) && layout.is_none_or(|layout| self.has(layout))
    }

    pub fn has(&self, feature: &str) -> bool {
        match feature.starts_with(ZMM_LAYOUT) {
            true => self.zmm_layout.as_deref().is_none_or(|own| own == feature),
            false => self.cpu.has(feature),
        }
    }
}

impl Bounded for Node {
    fn bound(&mut self, cuts: &mut Cuts) {
        let Self {
            rack,
            memory,
            disk,
            cpu,
            zmm_layout,
            versions,
            address: _,
            agent: _,
            cores: _,
            hides_cpu: _,
            unlisted_gateway: _,
            disk_hangs: _,
            disk_is_full: _,
            is_stopping: _,
        } = self;
        [rack, &mut versions.release].into_iter().for_each(|text| text.bound(cuts));
        [memory].into_iter().chain(disk).for_each(|figure| cuts.figure(figure));
        cuts.text(&mut cpu.0, MOST_LETTERS_OF_FEATURES);
        zmm_layout.iter_mut().for_each(|name| name.bound(cuts));
    }
}

/// How the name of a layout begins. It sorts after all other features.
pub const ZMM_LAYOUT: &str = "zmm16_at_";

/// The feature of a node that guards its sandboxes' kernels against stray writes. No program sees it.
pub const PROTECTION_KEYS: &str = "ospke";

fn is_avx512(feature: &str) -> bool {
    feature.starts_with("avx512")
}

/// Names of processor features, sorted and joined by spaces: like machines compare equal in one step.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CpuFeatures(String);

impl CpuFeatures {
    pub fn names(&self) -> impl Iterator<Item = &str> {
        self.0.split_whitespace()
    }

    /// The instructions, and the layout of the AVX-512 registers.
    pub fn parts(&self) -> (&str, Option<&str>) {
        match self.0.rsplit_once(' ') {
            Some((instructions, last)) if last.starts_with(ZMM_LAYOUT) => (instructions, Some(last)),
            _ => (&self.0, None),
        }
    }

    /// Whether a program sees the same instructions in both.
    pub(crate) fn looks_like(&self, other: &Self) -> bool {
        let [own, others] = [self, other].map(|it| it.parts().0);
        let is_seen = |name: &&str| *name != PROTECTION_KEYS;
        own == others || own.split_whitespace().filter(is_seen).eq(others.split_whitespace().filter(is_seen))
    }

    pub(crate) fn lacks_layout(&self) -> bool {
        self.parts().1.is_none() && self.names().any(is_avx512)
    }

    fn includes(&self, needed: &str) -> bool {
        let mut own = self.names();
        self.0 == needed || needed.split_whitespace().all(|name| own.any(|it| it == name))
    }

    pub fn has(&self, name: &str) -> bool {
        self.names().any(|own| own == name)
    }
}

impl<'a> FromIterator<&'a str> for CpuFeatures {
    fn from_iter<I: IntoIterator<Item = &'a str>>(names: I) -> Self {
        Self(Vec::from_iter(BTreeSet::from_iter(names)).join(" "))
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Service {
    pub id: ServiceId,
    pub name: ServiceName,
    pub address: Ipv4Addr,
    pub spec: SpecDigest,
    /// The least memory to set aside for each replica, in bytes.
    pub reserve: u64,
    /// As in its spec, which gateways may not read.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub connect_to: Vec<wire::Destination>,
    /// All that the program is shown, wherever it runs.
    pub cpu: CpuFeatures,
    /// As in its spec. Nodes hold that with `cpu` in their place, and need them to check its digest.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub asked_cpu: Option<Vec<String>>,
    /// Whether it has ever served.
    pub started: bool,
    /// Set while a replica should be replaced, and no node can take it: what rules the nodes out.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub no_room: Option<String>,
    pub placement: Placement,
    #[serde(default)]
    pub intent: model::Intent,
    #[serde(default)]
    pub history: History,
}

/// What operators have done to a service.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct History {
    pub created: Time,
    /// The command that last asked for it to be founded or recovered.
    #[serde(default)]
    pub command: CommandId,
    /// The spec that `update --undo` goes back to.
    pub previous_spec: Option<SpecDigest>,
    /// And the reserve that went with it, if that is on record.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub previous_reserve: Option<u64>,
    /// Chosen by whoever made the latest revision, so that a repeated call is known for what it is.
    pub last_change: u64,
    /// It is to be removed once its program has stopped, or at this time.
    pub remove_by: Option<Time>,
    /// The highest `--memory` and `--disk` that it has had, if they are on record.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub highest_limits: Option<(u64, u64)>,
}

/// Chosen at random by a command that waits for the controller.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CommandId(pub u64);

impl History {
    pub fn note_limits(&mut self, spec: &ServiceSpec) {
        let (memory, disk) = self.highest_limits.unwrap_or_default();
        self.highest_limits = Some((memory.max(spec.program.memory), disk.max(spec.program.disk_limit())));
    }
}

impl Service {
    /// Every node that should keep its replica.
    pub fn holders(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.placement.members.iter().chain(&self.placement.leaving).copied()
    }

    pub fn state(&self) -> RecordState {
        self.placement.standing.state
    }

    pub fn is_pending(&self) -> bool {
        self.state() == RecordState::Pending
    }

    /// The service that it is to replace, while it is the pending successor of a recovery. Users see only that one.
    pub fn predecessor(&self) -> Option<ServiceId> {
        self.placement.standing.recovery.as_ref().filter(|_| self.is_pending()).map(|it| it.of)
    }

    /// Whether users know the two as one service. It gets a new id when it starts over, or is recovered.
    pub fn is_same_to_users(&self, other: &Self) -> bool {
        self.id == other.id
            || self.known_as() == other.known_as() && self.history.created == other.history.created
    }

    pub fn specs(&self) -> impl Iterator<Item = &SpecDigest> {
        self.history.previous_spec.iter().filter(|it| **it != self.spec).chain([&self.spec])
    }

    /// The part that is signed.
    pub fn record(&self) -> Record {
        let mut placement = self.placement.located();
        placement.standing.connect_to.clone_from(&self.connect_to);
        Record { id: self.id, name: self.name, address: self.address, placement }
    }

    /// In the generation and the standing of a later record.
    pub fn with_record(&self, Record { placement: later, .. }: Record) -> Self {
        let mut service = self.clone();
        (service.placement.generation, service.placement.standing) = (later.generation, later.standing);
        service
    }

    pub fn known_as(&self) -> (ServiceName, Ipv4Addr) {
        (self.name, self.address)
    }

    /// Whether two records agree on what and where it is.
    pub fn is_placed_like(&self, other: &Self) -> bool {
        self.known_as() == other.known_as() && self.placement.is_like(&other.placement)
    }

    pub fn is_held_by(&self, node: NodeId) -> bool {
        self.holders().any(|holder| holder == node)
    }
}

/// Where a service should be. Its own primary takes the steps that lead there, in a safe order.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Placement {
    /// Grows with each change.
    pub generation: u64,
    pub members: [NodeId; COPIES],
    /// Former members, which keep their replicas until all of `members` are current.
    pub leaving: BTreeSet<NodeId>,
    /// A member to hand over to. It is forgotten once that is done, so that a primary that fails over
    /// is not handed back to a machine that has only just returned.
    pub hand_to: Option<NodeId>,
    /// The primary may save state in this version, so only nodes that read it can be members. It never falls.
    pub state_version: StateVersion,
    /// Of `members` and `leaving`, so that a node or gateway needs no list of the whole fleet.
    pub addresses: BTreeMap<NodeId, SocketAddr>,
    #[serde(default)]
    pub standing: Standing,
    /// Of what [`Self::located`] gives, by the control daemon that wrote the record.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub signature: Option<Signature>,
}

impl Placement {
    /// From one that a node or gateway holds, if that is complete.
    pub fn of(held: model::Placement) -> Option<Self> {
        let addresses = held.nodes().map(|member| (member.node, member.address)).collect();
        let model::Placement {
            generation,
            members,
            leaving,
            preferred_primary: hand_to,
            state_version,
            standing,
            signature,
        } = held;
        let members = Vec::from_iter(members.iter().map(|member| member.node)).try_into().ok()?;
        let leaving = leaving.iter().map(|member| member.node).collect();
        Some(Self { generation, members, leaving, hand_to, state_version, addresses, standing, signature })
    }

    /// As nodes hold it, and pass it on.
    pub fn located(&self) -> model::Placement {
        let Self { generation, members, leaving, hand_to, state_version, addresses, standing, signature } =
            self;
        let locate = |node: &NodeId| Some(NodeAddress { node: *node, address: *addresses.get(node)? });
        model::Placement {
            generation: *generation,
            members: members.iter().filter_map(locate).collect(),
            leaving: leaving.iter().filter_map(locate).collect(),
            preferred_primary: *hand_to,
            state_version: *state_version,
            standing: standing.clone(),
            signature: signature.clone(),
        }
    }

    /// Each write of a record has a signature of its own.
    pub fn is_like(&self, other: &Self) -> bool {
        let gist = |it: &Self| Self { signature: None, ..it.clone() };
        gist(self) == gist(other)
    }

    /// Whether it is later than the one that a node has, or is the same and brings another signer's signature.
    pub fn supersedes(&self, held: &model::Placement) -> bool {
        let [signer, held_signer] = [&self.signature, &held.signature]
            .map(|it| (wire::signers_certificate(it.as_ref()), wire::covers_whole_record(it.as_ref())));
        let mut same = model::Placement { signature: held.signature.clone(), ..self.located() };
        if !held_signer.1 {
            same.standing.connect_to.clone_from(&held.standing.connect_to);
        }
        self.generation > held.generation || signer.0.is_some() && signer != held_signer && same == *held
    }
}

/// Names a [`ServiceSpec`] by its contents. Specs can be large, so services that run the same one share it.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SpecDigest(pub String);

impl SpecDigest {
    pub fn of(spec: &ServiceSpec) -> Self {
        Self(blake3::hash(&serde_json::to_vec(spec).expect("a spec is plain data")).to_string())
    }
}
