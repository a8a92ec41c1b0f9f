//! Which address a new service may have: none that a machine holds a record for, and none that a silent one might.

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;

use ipnet::Ipv4Net;
use rand::seq::IteratorRandom;
use records::Machine;
use wire::{GatewayId, NodeId, ServiceName};

use super::api::Api;
use super::elsewhere::Elsewhere;
use super::mirror::Mirror;
use super::networks;
use crate::api::Admission;
use crate::fleet::FEWEST_COPIES;
use crate::fleet::ahead::ADVICE;

/// Another cluster gives out its addresses in a row too, so those that follow its services' are left to it.
const LEFT_TO_OTHERS: u32 = 256;

/// Those who say that one address belongs to a service which etcd lacks.
#[derive(Default)]
pub struct Claimants {
    all: BTreeSet<Machine>,
    is_proven: bool,
    /// A node that had a replica when it was last in touch. Striking the service off the rosters leaves its claim.
    last_holder: Option<NodeId>,
    replica: Option<(NodeId, ServiceName)>,
}

impl Claimants {
    fn are_believed(&self) -> bool {
        self.all.len() > 1 || self.is_proven
    }

    pub fn are_only_rosters(&self) -> bool {
        self.replica.is_none()
            && self.last_holder.is_none()
            && self.all.iter().all(|it| matches!(it, Machine::Node(_)))
    }

    pub fn explain(&self, address: Ipv4Addr) -> String {
        match (self.replica, self.last_holder) {
            (Some((node, name)), _) => format!("{name} has it, as {node} says, and {ADVICE}"),
            (_, Some(node)) => format!(
                "{node} has a replica of a service there which etcd has lost. Bring that node back, or if it is gone \
                 for good: `understudy forget node {node}`"
            ),
            _ if self.are_only_rosters() => format!(
                "nodes remember it as that of a service which etcd has lost. Bring back that service's nodes, or if it \
                 is gone for good: `understudy forget address {address}`"
            ),
            _ => format!("a gateway routes it to another service, for which {ADVICE}"),
        }
    }
}

pub fn claimed(mirror: &Mirror) -> BTreeMap<Ipv4Addr, Claimants> {
    let mut all = BTreeMap::<_, Claimants>::new();
    for (node, held) in mirror.fleet.unrecorded().flatten() {
        let claimants = all.entry(held.address).or_default();
        claimants.all.insert(Machine::Node(*node));
        claimants.replica = Some((*node, held.name));
    }
    for (claim, support) in mirror.registry.lost().filter(|(claim, _)| mirror.may_be_running(claim)) {
        let claimants = all.entry(claim.address).or_default();
        claimants.all.extend(support.machines());
        claimants.is_proven |= support.proof.is_some();
        claimants.last_holder = claimants.last_holder.or(support.offering.iter().find_map(|it| it.node()));
    }
    all
}

/// See [`crate::fleet::Fleet::lost`].
pub fn lost(mirror: &Mirror) -> BTreeMap<Ipv4Addr, String> {
    let believed = claimed(mirror).into_iter().filter(|(_, claimants)| claimants.are_believed());
    believed.map(|(address, claimants)| (address, claimants.explain(address))).collect()
}

/// Why nothing can be decided until another machine is heard. It may be about to speak.
pub fn awaited(mirror: &Mirror, admission: &Admission, network: Ipv4Net) -> Option<String> {
    let routed = mirror.still_routed();
    let mut chosen = admission.services.iter().filter_map(|wanted| wanted.address);
    let picks = chosen.clone().count() < admission.services.len();
    let new = admission.services.iter().filter(|it| !mirror.fleet.services.contains_key(&it.id)).count();
    let is_full = mirror.fleet.services.len() + routed.len() + new > network.hosts().count();
    let needed = chosen.find_map(|it| routed.get_key_value(&it));
    if let Some((address, gateway)) = needed.or(routed.first_key_value().filter(|_| picks && is_full)) {
        return Some(format!(
            "{gateway} has not heard that the last service at {address} was removed, or can't save that, and may still \
             send clients to it. Bring it back in touch, mend its disk, or stop it for good and run `understudy forget {gateway}`"
        ));
    } else if !picks {
        return None;
    } else if let Some(gateway) = silent_gateway(mirror) {
        return Some(format!(
            "no address is given out until gateway {gateway} is in touch, since it may route to a service that etcd \
             has lost. Bring it back, or choose an --address that you know to be free. If it is gone for good: \
             `understudy forget gateway {gateway} --unlisted`"
        ));
    }
    let is_remembered = mirror.registry.believed().next().is_some();
    (!mirror.plan.is_whole && !admission.is_first && !is_remembered).then(|| {
        "etcd is empty, and no machine in touch remembers which addresses are in use. Bring back all nodes that have \
         services and run `understudy reclaim`, even if there are none, or choose an --address that you know to be free"
            .to_owned()
    })
}

/// Why a service that etcd doesn't list may still answer here, now or when its machines return.
pub fn doubt_of_absence(mirror: &Mirror, is_first: bool) -> Option<String> {
    if !mirror.plan.is_whole && !is_first {
        return Some(
            "etcd may have lost services: bring all nodes back, and run `understudy reclaim`".to_owned(),
        );
    }
    let gateway =
        mirror.still_routed().into_values().next().or(silent_gateway(mirror).map(Machine::Gateway))?;
    Some(format!(
        "{gateway} may route to a service that was removed, or that etcd has lost: bring it back in touch, or stop it for \
         good and see `understudy forget --help`"
    ))
}

/// A gateway that may route to a service which nobody in touch knows of.
fn silent_gateway(mirror @ Mirror { fleet, heard_gateways, .. }: &Mirror) -> Option<GatewayId> {
    // etcd has lost it, and so perhaps nodes too. It takes two nodes' word, as all such news does.
    fleet.unlisted_gateways().nth(1).or_else(|| {
        let silent_nodes = fleet.nodes.keys().filter(|node| !mirror.has_answered(**node)).count();
        // Otherwise one dead gateway would stop `run` after each start of a control daemon.
        let others_would_know = silent_nodes < FEWEST_COPIES
            && fleet.ahead.is_empty()
            && fleet.gateways.keys().any(|it| heard_gateways.contains(it));
        fleet.gateways.keys().find(|it| !heard_gateways.contains(it) && !others_would_know).copied()
    })
}

/// The addresses for one admission.
pub struct Addresses {
    network: Ipv4Net,
    further: Vec<Ipv4Net>,
    machines: BTreeMap<Ipv4Addr, String>,
    taken: BTreeMap<Ipv4Addr, ServiceName>,
    claimed: BTreeMap<Ipv4Addr, Claimants>,
    free: std::vec::IntoIter<Ipv4Addr>,
}

impl Addresses {
    pub fn new(mirror: &Mirror, admission: &Admission, api: &Api, elsewhere: &Elsewhere) -> Self {
        let (network, further) = (api.service_network, mirror.networks.keys().copied().collect());
        let machines = networks::machines(api, &mirror.fleet);
        let taken = BTreeMap::from_iter(mirror.fleet.services.values().map(|it| (it.address, it.name)));
        let (claimed, routed) = (claimed(mirror), mirror.still_routed());
        let chosen = BTreeSet::from_iter(admission.services.iter().filter_map(|wanted| wanted.address));
        let unheard_of =
            admission.seen.iter().filter(|(id, _)| !mirror.registry.listing.removed.contains_key(id));
        let seen = BTreeSet::from_iter(unheard_of.map(|(_, address)| *address));
        // It goes round the network, so that a removed service's address rests for as long as it can. The first
        // addresses are the likeliest to be those of services that a lost etcd has never heard of.
        let foreign = BTreeSet::from_iter(elsewhere.addresses().chain(admission.originals.iter().copied()));
        let is_shared = elsewhere.has_origins || !admission.originals.is_empty();
        let is_near_foreign = |address: &Ipv4Addr| {
            let distance = |other: &Ipv4Addr| other.to_bits().abs_diff(address.to_bits());
            let neighbours =
                foreign.range(..address).next_back().into_iter().chain(foreign.range(address..).next());
            is_shared && neighbours.map(distance).any(|it| it < LEFT_TO_OTHERS)
        };
        let last = mirror.plan.last_address.filter(|it| !is_near_foreign(it)).or_else(|| {
            let is_lost = !mirror.plan.is_whole && !admission.is_first;
            (is_lost || is_shared).then(|| any_address(network))?
        });
        let mut free = Vec::from_iter(network.hosts().filter(|it| {
            !(taken.contains_key(it)
                || chosen.contains(it)
                || foreign.contains(it)
                || routed.contains_key(it)
                || claimed.get(it).is_some_and(Claimants::are_believed))
        }));
        // A claim that is not believed may yet be true, so its address goes last.
        free.sort_by_cached_key(|it| {
            (claimed.contains_key(it) || seen.contains(it), is_near_foreign(it), Some(*it) <= last)
        });
        Self { network, further, machines, taken, claimed, free: free.into_iter() }
    }

    pub fn take(&mut self, name: ServiceName, choice: Option<Ipv4Addr>) -> Result<Ipv4Addr, String> {
        let network = self.network;
        let address = choice.or_else(|| self.free.next()).ok_or_else(|| {
            let claimed = match self.claimed.len() {
                0 => String::new(),
                count => format!(". {count} belong to services which etcd lacks: `understudy reclaim` those"),
            };
            format!(
                "every address in {network} is taken: remove a service, or widen service_network{claimed}"
            )
        })?;
        let refuse = |why: String| Err(format!("{name} can't have {address}: {why}"));
        if let Some(holder) = self.taken.insert(address, name) {
            refuse(format!("{holder} has it. Choose another address, or remove {holder}"))
        } else if let Some(claimants) = self.claimed.get(&address).filter(|it| it.are_believed()) {
            refuse(claimants.explain(address))
        } else if let Some(machine) = self.machines.get(&address) {
            refuse(format!("{machine} has it. Choose another address"))
        } else if !self.further.iter().chain([&network]).any(|it| is_host_of(*it, address)) {
            refuse(format!(
                "choose one of the hosts of {network}, or of a network that you add with `understudy network add`"
            ))
        } else {
            Ok(address)
        }
    }
}

fn is_host_of(network: Ipv4Net, address: Ipv4Addr) -> bool {
    let is_an_end = network.prefix_len() < 31 && [network.network(), network.broadcast()].contains(&address);
    network.contains(&address) && !is_an_end
}

/// But for the last, after which the first would come.
pub fn any_address(network: Ipv4Net) -> Option<Ipv4Addr> {
    network.hosts().rev().skip(1).choose(&mut rand::rng())
}
