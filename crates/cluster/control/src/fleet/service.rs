//! A service's record in etcd: what it runs, and where it should be.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddr};

use model::{NodeAddress, RecordState, Signature, Standing};
use records::Record;
use serde::{Deserialize, Serialize};
use state::StateVersion;
use wire::{NodeId, ServiceId, ServiceName, ServiceSpec};

use super::cpu::CpuFeatures;
use crate::members::Members;
use crate::time::Time;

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
    /// As in its spec, so that services can be picked out without those.
    #[serde(default, skip_serializing_if = "model::Labels::is_empty")]
    pub labels: model::Labels,
    /// As in its spec, which archives may not read.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub archive: Option<std::time::Duration>,
    /// The same.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub standby: Option<model::SiteName>,
    /// See [`model::Assignment::former_standby`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub former_standby: Option<model::SiteName>,
    /// Whether its record is staged, though its spec is not, since its standby has taken it over.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_withdrawn: bool,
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
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stand_in: Option<StandIn>,
    pub placement: Placement,
    #[serde(default)]
    pub intent: model::Intent,
    #[serde(default)]
    pub history: History,
}

/// A member that has the seat of a silent one, and gives it back if that returns in time.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct StandIn {
    pub node: NodeId,
    /// It is among those that are leaving.
    pub absent: NodeId,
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
    /// Whether that spec is one that has been undone, and so is no place to go back to.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_undone: bool,
    /// Of the last update that a rollout has watched.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub probation: Option<super::Probation>,
    /// Chosen by whoever made the latest revision, so that a repeated call is known for what it is.
    pub last_change: u64,
    /// It is to be removed once its program has stopped. Only a controller of release 0.2 goes by this time.
    pub remove_by: Option<Time>,
    /// The highest `--memory` and `--disk` that it has had, if they are on record.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub highest_limits: Option<(u64, u64)>,
    /// The time of the backup that it has gone on from.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub restored_from: Option<Time>,
    /// The latest revisions that a recovery has given up, since its copy had missed them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub given_up: Option<std::ops::RangeInclusive<u64>>,
    /// Whether it had its address before `stop --staged` withdrew that.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_served: bool,
    /// If it has gone on from another site's copy.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub takeover: Option<crate::sites::Takeover>,
    /// While it is suspended for a restore: what its successor is to be, but for the id.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub restore: Option<Box<Service>>,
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

    pub fn is_staged(&self) -> bool {
        self.placement.standing.is_staged
    }

    /// Whether its operator wants no program to run.
    pub fn is_idle(&self) -> bool {
        self.intent.stopped || self.is_staged()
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

    /// `reclaim` loses the previous spec, but nodes keep the intent, in which each update leaves an earlier limit.
    pub fn has_been_updated(&self) -> bool {
        self.history.previous_spec.is_some() || self.intent.earlier_memory > 0
    }

    /// Whether its last update may have failed a rollout, of which no record is left.
    pub fn has_lost_its_verdict(&self) -> bool {
        self.has_been_updated() && self.history.previous_spec.is_none() && self.probation().is_none()
    }

    pub fn specs(&self) -> impl Iterator<Item = &SpecDigest> {
        let previous = self.history.previous_spec.as_ref();
        let restored = self.history.restore.as_ref().map(|it| &it.spec).filter(|it| Some(*it) != previous);
        previous.into_iter().chain(restored).filter(|it| **it != self.spec).chain([&self.spec])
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
    pub members: Members,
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

impl Service {
    /// A password could be guessed against a digest. Afterwards they tell only which of this service's are the same.
    pub fn mask_specs(&mut self) {
        let (key, History { previous_spec, probation, restore, .. }) = (rand::random(), &mut self.history);
        let tried = probation.as_mut().map(|it| &mut it.spec);
        for SpecDigest(digest) in [&mut self.spec].into_iter().chain(previous_spec).chain(tried) {
            *digest = blake3::keyed_hash(&key, digest.as_bytes()).to_string();
        }
        restore.iter_mut().for_each(|successor| successor.mask_specs());
    }
}

impl SpecDigest {
    pub fn of(spec: &ServiceSpec) -> Self {
        Self(blake3::hash(&serde_json::to_vec(spec).expect("a spec is plain data")).to_string())
    }

    /// The spec with this digest, from the one that a node holds, unless that node is behind or lies. It has the CPU
    /// features that were granted, and not those that were asked for.
    pub fn matching(&self, mut held: ServiceSpec, asked_cpu: &Option<Vec<String>>) -> Option<ServiceSpec> {
        // An update may have left them out.
        let is_named = [asked_cpu.clone(), None].into_iter().any(|features| {
            held.program.cpu_features = features;
            Self::of(&held) == *self
        });
        is_named.then_some(held)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_is_believed_only_if_its_spec_has_the_digest() {
        for features in [None, Some(["sse2", "on_no_node", "avx"].map(String::from).to_vec())] {
            let mut asked = ServiceSpec::default();
            asked.program.cpu_features.clone_from(&features);
            let (digest, mut held) = (SpecDigest::of(&asked), asked.clone());
            held.program.cpu_features = Some(vec!["avx".into(), "sse2".into()]);
            assert_eq!(digest.matching(held.clone(), &features), Some(asked));
            held.program.env.push("LD_PRELOAD=/evil".into());
            assert_eq!(digest.matching(held, &features), None);
        }
    }
}
