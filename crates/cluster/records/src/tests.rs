use model::RecordState::{Live, Pending, Removed, Suspended};
use model::{Placement, ServiceId};

use crate::*;

fn record(id: u64, generation: u64, state: RecordState, replaces: &[(u64, u64)]) -> Record {
    let replaces = replaces.iter().map(|&(id, up_to)| (ServiceId(id), up_to)).collect();
    let standing = Standing { state, replaces, ..Standing::default() };
    let placement = Placement { generation, standing, ..Placement::default() };
    Record { id: ServiceId(id), name: "kv".parse().unwrap(), address: [10, 200, 0, 9].into(), placement }
}

fn verdict(held: &Record, new: &Record) -> Verdict {
    merge(&held.claim(), &new.claim())
}

fn in_force(table: &Table<Record>) -> Vec<(u64, u64)> {
    table.claims().filter(|it| it.is_in_force()).map(|it| (it.id.0, it.generation)).collect()
}

#[test]
fn a_tombstone_or_a_successor_beats_its_generation_and_nothing_later() {
    for winner in [record(1, 2, Removed, &[]), record(2, 1, Live, &[(1, 2)])] {
        assert_eq!(verdict(&record(1, 2, Live, &[]), &winner), Verdict::Take);
        assert_eq!(verdict(&winner, &record(1, 2, Live, &[])), Verdict::Keep);
        assert_ne!(verdict(&record(1, 3, Live, &[]), &winner), Verdict::Take);
    }
}

#[test]
fn a_pending_service_displaces_nothing_even_when_it_is_thrown_away() {
    let (old, pending) = (record(1, 2, Suspended, &[]), record(2, 1, Pending, &[(1, 2)]));
    assert_eq!(in_force(&Table::from_iter([old, pending.clone(), pending.tombstone()])), [(1, 2)]);
}

#[test]
fn a_conflict_changes_nothing() {
    let mut table = Table::from_iter([record(1, 3, Live, &[])]);
    let before = table.clone();
    for rival in [record(1, 3, Suspended, &[]), record(2, 9, Live, &[]), record(2, 1, Live, &[(1, 2)])] {
        assert_eq!(table.merge(rival), Outcome::Conflict(ServiceId(1)));
    }
    assert_eq!(table, before);
}

#[test]
fn the_records_of_one_history_come_to_the_same_in_any_order() {
    let history = [
        record(1, 2, Live, &[]),
        record(1, 2, Removed, &[]),
        record(2, 1, Pending, &[(1, 2)]),
        record(2, 2, Live, &[(1, 2)]),
        record(2, 3, Suspended, &[(1, 2)]),
        record(3, 2, Suspended, &[(1, 2), (2, 3)]),
        record(3, 3, Live, &[(1, 2), (2, 3)]),
    ];
    for mut order in 0..(1..=history.len()).product() {
        let (mut left, mut table) = (history.to_vec(), Table::default());
        for count in (1..=history.len()).rev() {
            table.merge(left.remove(order % count));
            order /= count;
        }
        assert_eq!(in_force(&table), [(3, 3)]);
        assert_eq!(table, table.iter().cloned().collect());
    }
}

#[test]
fn a_namesake_elsewhere_leaves_a_tombstone_at_the_old_address() {
    let old = record(1, 2, Live, &[]);
    let new = Record { address: [10, 200, 0, 8].into(), ..record(2, 2, Live, &[(1, 2)]) };
    let table = Table::from_iter([old.clone(), new]);
    assert!(table.at(old.address).map(|it| it.state).eq([Removed]));
}

#[test]
fn only_the_very_record_is_acknowledged_and_the_source_is_always_awaited() {
    let (gateway, source) = ("g1".parse().unwrap(), "n1".parse().unwrap());
    let recovery =
        Recovery { of: ServiceId(1), source: Some(source), fence: Fence::Gateways, copy: Default::default() };
    let (asked, machines) =
        (record(1, 3, Suspended, &[]), [Machine::Gateway(gateway), Machine::Node(source)]);
    let awaited = |held: &Record| {
        let saved = machines.map(|it| (it, [held.digest()].into())).into();
        Acknowledgements { gateways: [gateway].into(), saved }.awaited_in(&recovery, asked.digest()).len()
    };
    assert_eq!([&asked, &record(1, 3, Live, &[]), &asked.next(Suspended)].map(awaited), [0, 2, 2]);
}

#[test]
fn a_restore_waits_for_the_fence_and_neither_for_a_copy_nor_for_the_majority_to_end() {
    use founding::Command;
    use recovery::{Case, Step, next_for_restore};

    let (old, gateway) = (record(1, 3, Suspended, &[]), "g1".parse().unwrap());
    let holder = model::NodeAddress { node: "n1".parse().unwrap(), address: ([10, 0, 0, 1], 1).into() };
    let old = Record { placement: Placement { members: vec![holder], ..old.placement }, ..old };
    let step = |command, has_saved: bool| {
        let saved =
            has_saved.then(|| (Machine::Gateway(gateway), [old.digest()].into())).into_iter().collect();
        let acknowledgements = &Acknowledgements { gateways: [gateway].into(), saved };
        let (copies, in_touch) = Default::default();
        next_for_restore(&Case {
            old: &old,
            successor: None,
            command,
            could_serve: true,
            acknowledgements,
            copies,
            in_touch,
            failing: Default::default(),
        })
    };
    assert!(matches!(step(Command::Running, false), Step::Wait(_)));
    assert!(matches!(
        step(Command::Running, true),
        Step::Found(Recovery { source: None, fence: Fence::Gateways, .. })
    ));
    assert!(matches!(step(Command::Ended, true), Step::Resume(_)));
}

#[test]
fn of_two_rivals_that_are_heard_together_neither_is_taken() {
    let (mut table, mut waiting) = (Table::default(), Vec::new());
    assert!(!table.merge_all([record(1, 2, Live, &[]), record(2, 2, Live, &[])], &mut waiting));
    waiting.push(record(2, 3, Live, &[(1, 2)]));
    table.merge_all(waiting, &mut Vec::new());
    assert_eq!(in_force(&table), [(2, 3)]);
}

fn node(number: u8) -> Machine {
    format!("node n{number}").parse().unwrap()
}

#[test]
fn a_record_that_etcd_lacks_counts_by_its_signature_or_on_the_word_of_two() {
    let (listed, later) = (record(1, 2, Live, &[]), record(2, 2, Live, &[(1, 2)]));
    let is_disputed = |voices: &[u8], is_signed: bool| {
        let mut registry = Registry::default();
        registry.listing.claims.insert(listed.id, listed.claim());
        voices.iter().for_each(|it| registry.hear_claims(node(*it), [later.claim()]));
        registry.hear_records(node(1), vec![later.clone()], |_| is_signed);
        registry.review();
        registry.disputes().get(&listed.id) == Some(&Dispute::Removed(later.claim()))
    };
    assert!(is_disputed(&[], true) && is_disputed(&[1, 2], false) && !is_disputed(&[1, 1], false));
}

#[test]
fn a_name_that_is_used_again_and_again_always_replaces_its_last_bearer() {
    let mut registry = Registry::default();
    for id in 1..100 {
        let mut new = record(id, 2, Live, &[]);
        let replaces = registry.replaced_by_new(None, new.name, new.address);
        assert!(replaces.len() <= 32 && (id == 1 || replaces[&ServiceId(id - 1)] == 2));
        new.placement.standing.replaces = replaces;
        registry.listing.claims.insert(new.id, new.tombstone().claim());
    }
}

#[test]
fn a_staged_record_reads_back_whole_and_never_as_a_state_that_the_last_release_knows() {
    for state in [RecordState::Pending, RecordState::Live, RecordState::Suspended] {
        for is_staged in [false, true] {
            let standing = Standing { state, is_staged, ..Standing::default() };
            let bytes = postcard::to_stdvec(&standing).unwrap();
            assert_eq!(postcard::from_bytes::<Standing>(&bytes).unwrap(), standing);
            assert_eq!(postcard::from_bytes::<RecordState>(&bytes).ok(), (!is_staged).then_some(state));
        }
    }
}
