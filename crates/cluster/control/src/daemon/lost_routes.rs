//! Which [provisional](crate::provisional) routes the controller gives to gateways. It also strikes off the
//! [vacated](super::vacated) addresses that they have all dropped.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::net::Ipv4Addr;
use std::time::Duration;

use anyhow::Result;
use etcd_client::TxnOp;
use model::ProgramState;
use tokio::time::sleep;
use wire::{Credentials, NodeId};

use super::addresses::Claimant;
use super::changes::MAX_WRITES;
use super::view::{Mirror, View};
use crate::fleet::{Fleet, Service};
use crate::provisional::Provisional;
use crate::store::{self, keys};
use crate::unlisted::{Proof, Unlisted};

const BETWEEN_PASSES: Duration = Duration::from_millis(250);

/// It changes no record, so it needs no plan, and does not wait until every node has reported.
pub async fn publish(view: &View) -> Result<Infallible> {
    let (session, mut mirror) = (&view.session, view.mirror.clone());
    loop {
        let writes = match &*mirror.borrow_and_update() {
            mirror if mirror.controllers_lease == Some(session.lease()) => {
                let settled =
                    mirror.vacated.settled(&mirror.fleet).map(|id| store::delete(&keys::VACATED.key(id)));
                writes(mirror, &view.credentials).into_iter().chain(settled).take(MAX_WRITES).collect()
            }
            _ => Vec::new(),
        };
        if !writes.is_empty() {
            session.transact(vec![session.holds(keys::CONTROLLER)], writes).await?;
        }
        sleep(BETWEEN_PASSES).await;
        mirror.changed().await?;
    }
}

fn writes(mirror: &Mirror, credentials: &Credentials) -> Vec<TxnOp> {
    let Mirror { fleet, addresses, removed, provisional, .. } = mirror;
    if provisional.is_empty() && fleet.unrecorded().next().is_none() {
        return Vec::new();
    }
    let listed = BTreeMap::from_iter(fleet.services.values().map(|it| (it.address, it)));
    let mut claims = BTreeMap::from_iter(provisional.keys().map(|address| (*address, Vec::new())));
    addresses.lost(fleet, removed).for_each(|claim| claims.entry(claim.1.1).or_default().push(claim));
    let write = |(address, claims): (Ipv4Addr, Vec<_>)| {
        let (key, published) = (keys::PROVISIONAL.key(address), provisional.get(&address));
        match choose(fleet, credentials, listed.get(&address).copied(), &claims, published) {
            wanted if wanted.as_ref() == published => None,
            Some(route) => {
                tracing::warn!(service = %route.id, %address, "routed on its nodes' word: run `understudy reclaim`");
                Some(store::put(&key, &route))
            }
            None => Some(store::delete(&key)),
        }
    };
    claims.into_iter().filter_map(write).take(MAX_WRITES).collect()
}

/// For one address. `listed` is etcd's service there, and `claims` name those that it has lost.
fn choose(
    fleet: &Fleet,
    credentials: &Credentials,
    listed: Option<&Service>,
    claims: &[(Claimant, &Unlisted)],
    published: Option<&Provisional>,
) -> Option<Provisional> {
    // The wrong one of two would reset the other's clients, who otherwise only wait.
    let id = claims.first().map(|(_, it)| it.0).filter(|id| claims.iter().all(|(_, it)| it.0 == *id))?;
    let published = published.filter(|it| it.id == id);
    let remembers = |gateway| claims.iter().any(|(by, _)| *by == Claimant::Gateway(gateway));
    let do_all_remember = fleet.gateways.keys().copied().all(remembers);
    let is_certain = do_all_remember && !fleet.gateways.is_empty()
        || listed.is_some_and(|listed| is_later_than(listed, claims))
        || published.is_some_and(|it| it.is_certain);
    let is_deleted = |it: &Provisional| it.placement.nodes().all(|it| fleet.lacks_copy(it.node, id));
    let is_wanted = match listed {
        // A new gateway would take etcd's, and its clients would reach another service than all others do.
        Some(listed) if !is_deserted(fleet, listed, published) => {
            is_certain && (fleet.ahead.contains_key(&id) || !published.is_none_or(is_deleted))
        }
        _ => published.is_some() || !do_all_remember,
    };
    if !is_wanted {
        return None;
    }
    let instead_of = listed.map(|it| it.id);
    let later = latest(credentials, claims, published.map_or(0, |it| it.placement.generation));
    let (placement, connect_to) = later
        .map(|it| (&it.placement, &it.connect_to))
        .or(published.map(|it| (&it.placement, &it.connect_to)))?;
    Some(Provisional {
        id,
        placement: placement.clone(),
        connect_to: connect_to.clone(),
        instead_of,
        is_certain,
    })
}

/// Whether gateways remember the lost service, and all of them as one that was created after the listed one. An address
/// is given out again only after a removal. So they were not away for the lost one's: etcd has forgotten the listed one's.
fn is_later_than(listed: &Service, claims: &[(Claimant, &Unlisted)]) -> bool {
    let of_gateways = claims.iter().filter(|(by, _)| matches!(by, Claimant::Gateway(_)));
    let earliest = of_gateways.filter_map(|(_, it)| it.3.as_ref()?.created).min();
    earliest.is_some_and(|it| it > listed.history.created)
}

/// Whether no node has a copy of a service, and most of its own have said so: a restored etcd has them make
/// empty replicas. They may have lost etcd since.
fn is_deserted(fleet: &Fleet, service: &Service, published: Option<&Provisional>) -> bool {
    let replicas = || fleet.reports.values().filter_map(|reports| Some(&reports.get(&service.id)?.replica));
    // One whose process is restarting reports no generation, and no program either.
    let are_empty = replicas().all(|it| it.generation > 0)
        && fleet.health(service).are_most_empty(&service.placement.members);
    replicas().all(|it| it.program == ProgramState::Starting)
        && (are_empty || published.is_some_and(|it| it.instead_of == Some(service.id)))
}

/// The latest signed placement after `generation` that has the word of two of its own nodes. No signature
/// covers where the service may connect to, so they must agree on that.
fn latest<'a>(
    credentials: &Credentials,
    claims: &[(Claimant, &'a Unlisted)],
    generation: u64,
) -> Option<&'a Proof> {
    // A node that repeats itself has still one voice, and costs one check.
    let by_node = BTreeMap::from_iter(claims.iter().filter_map(|(by, it)| match by {
        Claimant::Node(node) => Some((*node, (*it, it.3.as_deref()?))),
        Claimant::Gateway(_) => None,
    }));
    let is_seconded = |proof: &Proof| {
        let agrees =
            |node: &NodeId| by_node.get(node).is_some_and(|(_, it)| it.connect_to == proof.connect_to);
        BTreeSet::from_iter(proof.placement.nodes().map(|it| it.node).filter(agrees)).len() > 1
    };
    let mut later = Vec::from_iter(by_node.values().filter(|(it, _)| it.2 > generation));
    later.sort_by_key(|(it, _)| it.2);
    later.into_iter().rfind(|(it, proof)| is_seconded(proof) && it.is_proven(credentials)).map(|it| it.1)
}

#[cfg(test)]
mod tests {
    use model::NodeAddress;
    use wire::{Authority, Identity, Placement, Role, ServiceId};

    use super::*;
    use crate::events::Time;
    use crate::health::Report;
    use crate::health::tests::{node, report};

    const ADDRESS: Ipv4Addr = Ipv4Addr::new(10, 200, 0, 9);

    struct World {
        fleet: Fleet,
        control: Credentials,
    }

    impl World {
        fn new() -> Self {
            let control = Identity::new(Role::Control, "c1").unwrap();
            let gateways = [("g1".parse().unwrap(), (ADDRESS, 1).into())].into();
            let reports = (1..=4).map(|number| (node(number), Default::default())).collect();
            let control = Authority::generate().unwrap().issue(control, &[]).unwrap();
            Self { fleet: Fleet { gateways, reports, ..Fleet::default() }, control }
        }

        /// Of a service on the first three nodes.
        fn claim(&self, id: u64, connect_to: &str) -> Unlisted {
            let (id, known_as) = (ServiceId(id), ("kv".parse().unwrap(), ADDRESS));
            let members = (1..=3).map(|it| NodeAddress { node: node(it), address: (ADDRESS, 1).into() });
            let mut placement =
                Placement { generation: 2, members: members.collect(), ..Placement::default() };
            placement.signature = self.control.sign_placement(id, known_as, &placement).ok();
            Unlisted::placed(id, known_as, placement, vec![connect_to.parse().unwrap()])
        }

        fn choose(
            &self,
            listed: Option<&Service>,
            claims: &[(usize, &Unlisted)],
            published: Option<&Provisional>,
        ) -> Option<Provisional> {
            let claims = Vec::from_iter(claims.iter().map(|(by, it)| (Claimant::Node(node(*by)), *it)));
            choose(&self.fleet, &self.control, listed, &claims, published)
        }
    }

    fn listed() -> Service {
        let listed = serde_json::json!({
            "id": ServiceId(1), "name": "kv", "address": ADDRESS, "spec": "", "reserve": 0, "cpu": "", "started": true,
            "placement": { "generation": 2, "members": ["n1", "n2", "n3"], "leaving": [], "state_version": 1, "addresses": {} },
        });
        serde_json::from_value(listed).unwrap()
    }

    #[test]
    fn some_gateways_displace_a_listed_service_only_by_a_later_one_that_its_nodes_prove() {
        let (mut world, mut listed) = (World::new(), listed());
        listed.history.created = Time(5);
        let gateways = ["g1", "g2", "g3"].map(|it| it.parse().unwrap());
        world.fleet.gateways.extend(gateways.map(|it| (it, (ADDRESS, 1).into())));
        world.fleet.ahead.insert(ServiceId(2), Default::default());
        let is_routed = |nodes: usize, times: &[u64]| {
            let at = |time| world.claim(2, "any").created_at(Time(time));
            let of_nodes = (1..=nodes).map(|it| (Claimant::Node(node(it)), at(9)));
            let of_gateways = times.iter().zip(gateways).map(|(time, it)| (Claimant::Gateway(it), at(*time)));
            let claims = Vec::from_iter(of_nodes.chain(of_gateways));
            let claims = Vec::from_iter(claims.iter().map(|(by, it)| (*by, it)));
            choose(&world.fleet, &world.control, Some(&listed), &claims, None).is_some()
        };
        assert!(is_routed(2, &[6]));
        assert_eq!(
            [is_routed(2, &[4]), is_routed(2, &[6, 4]), is_routed(1, &[6]), is_routed(2, &[])],
            [false; 4]
        );
    }

    #[test]
    fn a_route_needs_a_signature_and_two_of_its_nodes_and_no_rival() {
        let world = World::new();
        let (claim, freed, rival) = (world.claim(2, "none"), world.claim(2, "any"), world.claim(3, "none"));
        let mut forged = claim.clone();
        (forged.2, forged.3.as_mut().unwrap().placement.generation) = (9, 9);
        let route = world.choose(None, &[(1, &claim), (2, &claim)], None);
        assert_eq!(route.as_ref().map(|it| it.id), Some(ServiceId(2)));
        for liar in [&freed, &forged] {
            assert_eq!(world.choose(None, &[(1, &claim), (2, &claim), (3, liar)], None), route);
        }
        let refused: [&[_]; 5] = [
            &[(1, &claim), (1, &claim)],
            &[(1, &claim), (4, &claim)],
            &[(1, &claim), (2, &freed)],
            &[(1, &forged), (2, &forged)],
            &[(1, &claim), (2, &claim), (4, &rival)],
        ];
        assert_eq!(refused.map(|claims| world.choose(None, claims, None).is_some()), [false; 5]);
    }

    #[test]
    fn a_listed_service_gives_way_only_while_no_node_has_a_copy() {
        let mut world = World::new();
        let (listed, claim) = (listed(), world.claim(2, "any"));
        let choose =
            |world: &World, published| world.choose(Some(&listed), &[(1, &claim), (2, &claim)], published);
        assert_eq!(choose(&world, None), None);
        let mut empty = Report::default();
        empty.replica.holding = Some("it waits for a primary".into());
        world.fleet.reports.extend([1, 2].map(|it| (node(it), [(listed.id, empty.clone())].into())));
        assert_eq!(choose(&world, None), None);
        empty.replica.generation = 2;
        world.fleet.reports.extend([1, 2].map(|it| (node(it), [(listed.id, empty.clone())].into())));
        let route = choose(&world, None).unwrap();
        assert!(world.fleet.lacks_copy(node(1), listed.id));
        empty.replica.term = wire::Term(1);
        world.fleet.reports.insert(node(1), [(listed.id, empty)].into());
        assert!(!world.fleet.lacks_copy(node(1), listed.id));
        assert_eq!(route.instead_of, Some(listed.id));

        world.fleet.reports.retain(|it, _| *it >= node(3));
        assert_eq!([choose(&world, None), choose(&world, Some(&route))], [None, Some(route.clone())]);
        world.fleet.reports.insert(node(4), [(listed.id, report(node(4), 1, node(4), &[], &[]))].into());
        let unanimous = Provisional { is_certain: true, ..route.clone() };
        assert_eq!(choose(&world, Some(&unanimous)).as_ref(), Some(&unanimous));
        let mut deleted = World { fleet: world.fleet.clone(), control: world.control.clone() };
        deleted.fleet.reports.extend([1, 2, 3].map(|it| (node(it), Default::default())));
        assert_eq!(choose(&deleted, Some(&unanimous)), None);
        assert_eq!(choose(&world, Some(&route)), None);
    }
}
