//! Whose word counts when nodes are asked what they hold, in place of etcd. Any node can claim any service,
//! and would then be sent the operator's commands and files for it.

use std::collections::BTreeMap;

use wire::{Credentials, NodeId, ServiceId};

use crate::fleet::Service;

/// A node, and its record of a service.
pub(super) type Claim<'a> = (NodeId, &'a Service);

/// Those of the claims to one service that come from its own nodes, by its latest placement. One node's
/// unsigned placement outranks none that is signed, or that two nodes agree on. `known` is etcd's record.
pub(super) fn of_own_nodes<'a>(
    credentials: &Credentials,
    known: Option<&Service>,
    claims: &[Claim<'a>],
) -> Vec<Claim<'a>> {
    // A node that repeats itself has still one voice.
    let claims = BTreeMap::from_iter(claims.iter().copied());
    let is_borne_out = |record: &Service| is_borne_out(credentials, claims.values().copied(), record);
    let records = known.into_iter().chain(claims.values().copied());
    let Some(latest) = records.max_by_key(|it| (is_borne_out(it), it.placement.generation)) else {
        return Vec::new();
    };
    let counts = |(node, claim): &Claim| {
        let is_earlier = claim.placement.generation < latest.placement.generation;
        latest.is_held_by(*node) && (is_earlier || claim.placement.is_like(&latest.placement))
    };
    claims.into_iter().filter(counts).collect()
}

/// Whether a record rests on more than one node's word. `claims` has one from each node.
pub(super) fn is_borne_out<'a>(
    credentials: &Credentials,
    claims: impl Iterator<Item = &'a Service>,
    record: &Service,
) -> bool {
    claims.filter(|it| it.is_placed_like(record)).count() > 1 || is_signed(credentials, record)
}

/// The services that the nodes hold between them. Some may be [namesakes](super::namesakes).
pub(super) fn piece_together<'a>(
    credentials: &Credentials,
    claims: impl Iterator<Item = Claim<'a>>,
) -> BTreeMap<ServiceId, Service> {
    let mut by_id = BTreeMap::<_, Vec<_>>::new();
    claims.for_each(|(node, claim)| by_id.entry(claim.id).or_default().push((node, claim)));
    let best = by_id.into_values().filter_map(|claims| {
        let claims = of_own_nodes(credentials, None, &claims);
        let votes = |claim: &Service| claims.iter().filter(|(_, it)| it.name == claim.name).count();
        let records = || claims.iter().map(|(_, claim)| *claim);
        let counted =
            records().filter(|it| is_borne_out(credentials, records(), it)).map(|it| (votes(it), it));
        counted.max_by_key(|(votes, claim)| (*votes, claim.placement.generation))
    });
    best.map(|(_, claim)| (claim.id, claim.clone())).collect()
}

/// Two nodes may speak for their own service, whose signer may have expired, but not against another.
pub(super) fn drop_unsigned_replaces(credentials: &Credentials, record: &mut Service) {
    if !record.placement.standing.replaces.is_empty() && !is_signed(credentials, record) {
        record.placement.standing.replaces.clear();
    }
}

fn is_signed(credentials: &Credentials, record: &Service) -> bool {
    credentials.can_trace_as(record.id, record.known_as(), &record.placement.located())
}

#[cfg(test)]
mod tests {
    use wire::{Authority, Identity, Role};

    use super::*;

    fn node(number: u8) -> NodeId {
        format!("n{number}").parse().unwrap()
    }

    fn control() -> Credentials {
        Authority::generate().unwrap().issue(Identity::new(Role::Control, "c1").unwrap(), &[]).unwrap()
    }

    fn record(
        signer: Option<&Credentials>,
        id: u64,
        name: &str,
        generation: u64,
        members: [u8; 3],
    ) -> Service {
        let members = members.map(node);
        let addresses = BTreeMap::from(members.map(|node| (node, "127.0.0.1:1")));
        let record = serde_json::json!({
            "id": ServiceId(id), "name": name, "address": "10.200.0.1", "spec": "", "reserve": 0, "cpu": "", "started": true,
            "placement": { "generation": generation, "members": members, "leaving": [], "state_version": 1, "addresses": addresses },
        });
        let mut record: Service = serde_json::from_value(record).unwrap();
        record.placement.signature = signer
            .map(|it| it.sign_placement(record.id, record.known_as(), &record.placement.located()).unwrap());
        record
    }

    #[test]
    fn only_a_services_own_nodes_speak_for_it() {
        let control = control();
        let heard = |known, claims: &[(u8, &Service)]| {
            let claims = Vec::from_iter(claims.iter().map(|(from, claim)| (node(*from), *claim)));
            Vec::from_iter(of_own_nodes(&control, known, &claims).into_iter().map(|(node, _)| node))
        };
        let (old, new) =
            (record(Some(&control), 1, "kv", 2, [1, 2, 4]), record(Some(&control), 1, "kv", 3, [1, 2, 3]));
        let unsigned = record(None, 1, "kv", 9, [4, 5, 6]);
        assert_eq!(heard(Some(&new), &[(4, &new)]), []);
        assert_eq!(heard(None, &[(1, &new), (2, &old), (4, &old)]), [node(1), node(2)]);
        assert_eq!(heard(None, &[(1, &new), (4, &unsigned), (4, &unsigned)]), [node(1)]);
        // As a release before signatures left them.
        assert_eq!(heard(None, &[(4, &unsigned)]), [node(4)]);
        assert_eq!(heard(Some(&old), &[(4, &unsigned), (5, &unsigned)]), [node(4), node(5)]);
    }

    #[test]
    fn a_node_can_not_pose_as_a_service_whose_nodes_are_silent() {
        let control = control();
        let found = |claim: &Service| piece_together(&control, [(node(4), claim)].into_iter()).len();
        let own = record(Some(&control), 2, "mole", 2, [4, 5, 6]);
        assert_eq!(found(&own), 1);
        assert_eq!(found(&Service { name: "kv".parse().unwrap(), ..own }), 0);
        assert_eq!(found(&record(None, 1, "kv", 9, [4, 5, 6])), 0);
    }

    #[test]
    fn a_node_can_not_give_its_own_service_anothers_name() {
        let control = control();
        let signed = |id, name, members| record(Some(&control), id, name, 2, members);
        let (kv, mole, renamed) =
            (signed(1, "kv", [1, 2, 3]), signed(2, "mole", [4, 5, 6]), signed(2, "kv", [4, 5, 6]));
        let made_up = record(None, 3, "kv", 9, [4, 5, 6]);
        let claims = [(1, &kv), (4, &renamed), (4, &made_up), (5, &mole), (6, &mole)];
        let services = piece_together(&control, claims.into_iter().map(|(from, claim)| (node(from), claim)));
        assert_eq!(Vec::from_iter(services.values()), [&kv, &mole]);
    }
}
