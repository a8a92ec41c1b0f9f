//! The fleet as plain data: what should run where, what the nodes say does, and what follows from the two.

pub mod ahead;
pub mod archives;
mod cpu;
mod node;
pub mod parts;
mod probation;
mod service;
pub mod sites;
mod titles;

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use cpu::is_avx512;
pub use cpu::{CpuFeatures, HOST_FEATURES, PROTECTION_KEYS, ZMM_LAYOUT};
pub use node::{MOST_KEPT, Maintenance, Node, NodeState};
pub use probation::{Probation, Verdict};
use records::{Acknowledgements, Dispute};
use serde::{Deserialize, Serialize};
pub use service::{CommandId, History, Placement, Service, SpecDigest, StandIn};
use state::StateVersion;
use wire::{GatewayId, NodeId, ServiceId, ServiceName};

use crate::health::{Health, Report};
pub use crate::members::{FEWEST_COPIES, Members};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Fleet {
    pub nodes: BTreeMap<NodeId, Node>,
    /// The nodes that are to hold nothing.
    pub draining: BTreeSet<NodeId>,
    /// Those that keep their replicas, and take no more.
    #[serde(default)]
    pub cordoned: BTreeSet<NodeId>,
    #[serde(default)]
    pub maintained: BTreeMap<NodeId, Maintenance>,
    pub gateways: BTreeMap<GatewayId, SocketAddr>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub archives: BTreeMap<String, archives::Archive>,
    /// The names that each standby site has taken over, as it has last said.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub taken: BTreeMap<model::SiteName, BTreeSet<ServiceName>>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub sites: BTreeMap<model::SiteName, sites::Site>,
    pub services: BTreeMap<ServiceId, Service>,
    /// Of the nodes that are alive. A node's reports vanish with its lease.
    pub reports: BTreeMap<NodeId, Reports>,
    /// The name of the control daemon that is elected.
    pub controller: Option<String>,
    /// Not from etcd: whichever control daemon is asked fills this in.
    #[serde(default)]
    pub parts: parts::Parts,
    /// Nor is this, which follows from the reports.
    #[serde(default)]
    pub ahead: BTreeMap<ServiceId, ahead::Ahead>,
    /// Nor is this: the addresses at which machines remember a service that etcd lacks, each with what to do about it.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub lost: BTreeMap<std::net::Ipv4Addr, String>,
    /// Nor is this: what each recovery waits for, in words.
    #[serde(default)]
    pub recoveries: BTreeMap<ServiceId, String>,
    /// Nor is this: the gateways that have yet to give up a staged service's address.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub announcers: BTreeMap<ServiceId, Vec<String>>,
    /// The pending successors, which operators' commands don't find among `services`.
    #[serde(default)]
    pub successors: BTreeMap<ServiceId, Service>,
    /// Nor is this: what the records that machines hold say against etcd's, or against each other.
    #[serde(default)]
    pub disputes: BTreeMap<ServiceId, Dispute>,
    /// The nodes among these that no command may speak to any more.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub revoked: BTreeSet<NodeId>,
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
    pub contested: BTreeMap<ServiceName, Bearers>,
    /// In a survey: whether no control daemon has answered, so that nothing is known of archives and sites.
    #[serde(skip)]
    pub is_from_nodes: bool,
}

/// The services that have one name, each with its members.
pub type Bearers = BTreeMap<ServiceId, Members>;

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

    pub fn is_to_lead_nothing(&self, node: NodeId) -> bool {
        self.draining.contains(&node) || self.maintained.contains_key(&node)
    }

    /// Whether its replicas are not to be replaced, though it be down.
    pub fn keeps_seats(&self, node: NodeId) -> bool {
        self.maintained.get(&node).is_some_and(|it| !it.is_cut_short)
    }

    /// Whether a service has a majority of current copies on other nodes: as its group is, and as it is to be.
    pub fn can_do_without(&self, service: &Service, away: &BTreeSet<NodeId>) -> bool {
        let (health, members) = (self.health(service), service.placement.members);
        let stays =
            |node: &&NodeId| !away.contains(*node) && self.nodes.get(*node).is_none_or(|it| !it.is_stopping);
        health.copies().iter().filter(stays).count() > health.voters().max(members.len()) / 2
            && members.is_majority(members.iter().filter(stays).count())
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
    pub fn is_disowned(&self, service: ServiceId, members: &Members) -> bool {
        members.are_most(|node| self.lacks_copy(node, service))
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
        let narrow_site = |(&name, site): (&model::SiteName, &sites::Site)| {
            let copies = services.keys().filter_map(|id| Some((*id, *site.copies.get(id)?)));
            (name, sites::Site { archive: site.archive.clone(), copies: copies.collect(), claims: [].into() })
        };
        let disputes = self.disputes.iter().filter(|(id, _)| is_kept(id));
        Self {
            revoked: self.revoked.clone(),
            disputes: disputes.map(|(id, dispute)| (*id, dispute.clone())).collect(),
            acknowledgements: Acknowledgements::default(),
            nodes: self.nodes.clone(),
            draining: self.draining.clone(),
            cordoned: self.cordoned.clone(),
            maintained: self.maintained.clone(),
            gateways: self.gateways.clone(),
            archives: self.archives.clone(),
            sites: self.sites.iter().map(narrow_site).collect(),
            taken: self.taken.clone(),
            reports: self.reports.iter().map(narrow).collect(),
            services,
            ahead,
            controller: self.controller.clone(),
            parts: self.parts.clone(),
            successors: self.successors.clone(),
            lost: self.lost.clone(),
            recoveries: self.recoveries.clone(),
            announcers: self.announcers.clone(),
            lacking_etcd: self.lacking_etcd.clone(),
            expired: self.expired.clone(),
            unconfirmed: self.unconfirmed.clone(),
            partly_heard: self.partly_heard.clone(),
            contested: self.contested.clone(),
            is_from_nodes: self.is_from_nodes,
        }
    }

    /// The features for a new service: those asked for that some node has, or else those that let it run
    /// on the most nodes. Where every node can hide features, these are the ones that all have.
    ///
    /// Makers save the AVX-512 registers in different layouts, which a program learns once and can't be shielded from.
    /// So those instructions come with one layout, which counts as a feature.
    ///
    /// To ask for nothing but [`HOST_FEATURES`] is to ask for the default of the nodes that have them.
    pub fn cpu_for(&self, mut asked: Option<&[String]>) -> CpuFeatures {
        let is_of_hosts = |name: &String| HOST_FEATURES.contains(&name.as_str());
        let needed =
            asked.take_if(|names| !names.is_empty() && names.iter().all(is_of_hosts)).unwrap_or_default();
        let needed =
            Vec::from_iter(needed.iter().filter(|name| self.nodes.values().any(|node| node.has(name))));
        let kinds = |hiding: bool| -> BTreeSet<_> {
            let able = self.nodes.values().filter(|node| needed.iter().all(|name| node.has(name)));
            able.filter(|node| node.hides_cpu == hiding).map(|node| &node.cpu).collect()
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
            let all_have = |name: &&str| hiding.iter().chain(&plain).all(|kind| kind.has(name));
            let asked = asked.iter().map(String::as_str).chain(HOST_FEATURES.into_iter().filter(all_have));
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

    /// A service may come to any node, and one that dropped an option would act without it.
    pub fn require_known_options(&self, name: ServiceName, spec: &model::ServiceSpec) -> Result<(), String> {
        let Some(option) = spec.option_of_protocol_8() else { return Ok(()) };
        match self.nodes.iter().find(|(_, it)| !it.versions.knows_all_options()) {
            None => Ok(()),
            Some((node, _)) => Err(format!(
                "{name} can't have {option} yet, since the release of {node} doesn't know it: upgrade that node first, \
                 or `understudy forget` it if it is gone"
            )),
        }
    }

    pub fn racks_among(&self, nodes: impl IntoIterator<Item = NodeId>) -> usize {
        let racks = nodes.into_iter().filter_map(|node| Some(&self.nodes.get(&node)?.rack));
        racks.collect::<BTreeSet<_>>().len()
    }

    /// How many pairs of `nodes` lie in different racks. It is greatest when they are dealt out evenly over all.
    pub fn spread_of(&self, nodes: impl IntoIterator<Item = NodeId>) -> usize {
        let racks = Vec::from_iter(nodes.into_iter().filter_map(|node| Some(&self.nodes.get(&node)?.rack)));
        racks.iter().map(|one| racks.iter().filter(|other| one != *other).count()).sum::<usize>() / 2
    }

    /// The rack that has most of `members`, if one does.
    pub fn rack_with_most_of(&self, members: Members) -> Option<&str> {
        let rack_of = |node| Some(self.nodes.get(&node)?.rack.as_str());
        members.into_iter().filter_map(rack_of).find(|rack| members.are_most(|it| rack_of(it) == Some(rack)))
    }

    pub fn health(&self, service: &Service) -> Health<'_> {
        let report = |node| Some((node, self.reports.get(&node)?.get(&service.id)?));
        Health::new(service.placement.members.len(), service.holders().filter_map(report))
    }

    /// How far the slowest of a service's living members has come towards being a current copy.
    pub fn copied_percent(&self, service: &Service) -> u8 {
        let health = self.health(service);
        let percent = |node: &NodeId| match health.member(*node) {
            Some(member) if member.current => 100,
            member => member.and_then(|member| member.copied_percent).unwrap_or(0),
        };
        let may_copy = |node: &&NodeId| {
            self.is_alive(**node) && !(service.is_pending() && health.is_out_of_order(**node))
        };
        service.placement.members.iter().filter(may_copy).map(percent).min().unwrap_or(0)
    }

    /// What nodes have read and written so far to found a pending service.
    pub fn moved_mib(&self, service: &Service) -> u64 {
        let old = service.predecessor().and_then(|old| self.services.get(&old));
        self.health(service).moved_mib().saturating_add(old.map_or(0, |old| self.health(old).moved_mib()))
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

    /// The sizes of the copies that a node has given up and keeps. One that is down, or whose disk hangs, can't tell.
    pub fn kept_on(&self, node: NodeId) -> impl Iterator<Item = u64> {
        let record = self.nodes.get(&node).filter(|it| self.is_alive(node) && !it.disk_hangs);
        record.into_iter().flat_map(|it| it.kept.values().copied())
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
