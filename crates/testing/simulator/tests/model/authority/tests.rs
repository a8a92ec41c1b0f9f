//! What the rules withstand, that each is needed, and what nothing withstands.

use super::Event::{self, *};
use super::{Authority, Flaw};
use crate::{assert_safe, assert_unsafe};

fn taken(events: &[Event]) -> Authority {
    Authority { events: events.to_vec(), is_taken: true, judges_gateways_apart: false, flaw: None }
}

fn vacant(events: &[Event]) -> Authority {
    Authority { is_taken: false, ..taken(events) }
}

fn apart(model: Authority) -> Authority {
    Authority { judges_gateways_apart: true, ..model }
}

/// The same events are safe with the rule, and not without it.
fn assert_needed(flaw: Flaw, model: Authority) {
    println!("{flaw:?}");
    assert_unsafe(Authority { flaw: Some(flaw), events: model.events.clone(), ..model });
    assert_safe(model);
}

#[test]
fn one_history_answers_through_recoveries_whatever_befalls_one_machine() {
    for fault in [AddGateway, WipeGateway, WipeNode, RollBackNode] {
        assert_safe(taken(&[Move, Recover, Abort, Recover, fault]));
    }
}

#[test]
fn one_history_answers_through_recoveries_though_etcd_is_restored_or_wiped() {
    for fault in [RestoreEtcd, WipeEtcd] {
        for other in [Move, Abort, Recover] {
            assert_safe(taken(&[Recover, other, fault]));
        }
    }
}

#[test]
fn a_restored_etcd_finishes_no_recovery_whose_old_service_has_gone_on_and_ended() {
    assert_safe(taken(&[Recover, Abort, Remove, RestoreEtcd]));
}

#[test]
fn one_service_answers_at_an_address_that_is_given_out_or_used_again() {
    for fault in [AddGateway, WipeGateway, WipeNode, RollBackNode, WipeEtcd] {
        assert_safe(vacant(&[Run, Abort, Run, Remove, fault]));
        assert_safe(taken(&[Remove, Run, Abort, Run, fault]));
    }
}

#[test]
fn no_gateway_announces_an_address_that_another_machine_has_whatever_befalls_one_machine() {
    for fault in [AddGateway, WipeGateway, WipeNode, RollBackNode, WipeEtcd] {
        assert_safe(vacant(&[RunStaged, Start, Stage, fault]));
        assert_safe(taken(&[Stage, Recover, Start, fault]));
        assert_safe(taken(&[Remove, RunStaged, Start, fault]));
    }
    assert_safe(taken(&[Move, Stage, Start, Stage]));
    assert_safe(taken(&[Stage, RestoreEtcd]));
}

#[test]
fn each_rule_of_staging_is_needed() {
    assert_needed(Flaw::GivesBackAtOnce, taken(&[Stage]));
    assert_needed(Flaw::StagesInTheSameGeneration, taken(&[Stage]));
    assert_needed(Flaw::SuccessorIsNotStaged, taken(&[Stage, Recover]));
}

#[test]
fn each_rule_of_recovery_is_needed() {
    assert_needed(Flaw::CopiesBeforeTheFence, taken(&[Recover]));
    assert_needed(Flaw::ReplacesEveryGeneration, taken(&[Recover, Abort, RestoreEtcd]));
    assert_needed(Flaw::AcknowledgesWithoutSaving, taken(&[Recover, Move, RestoreEtcd]));
    assert_needed(Flaw::GoesLiveAtCommit, taken(&[Recover, RestoreEtcd]));
    assert_needed(Flaw::SourceIsNotAwaited, taken(&[Recover, RestoreEtcd]));
    assert_needed(Flaw::RoutesBeforeRegistering, taken(&[Recover, AddGateway]));
    assert_needed(Flaw::WipeForgetsGateways, taken(&[Recover, WipeEtcd]));
    assert_needed(Flaw::IgnoresGatewaysRecords, taken(&[Recover, WipeEtcd]));
    assert_needed(Flaw::OneLiveHolderServes, taken(&[Recover, RollBackNode]));
}

#[test]
fn each_rule_of_founding_is_needed() {
    assert_needed(Flaw::PendingIsRouted, vacant(&[Run]));
    assert_needed(Flaw::DiscardsEveryGeneration, apart(vacant(&[Run, Abort, Run, RestoreEtcd])));
    assert_needed(Flaw::ReusesAddressAtOnce, taken(&[Remove, Run]));
    assert_needed(Flaw::DropsTombstoneWhilePending, taken(&[Remove, Run, AddGateway]));
    assert_needed(Flaw::EmptyEtcdIsNew, taken(&[WipeEtcd, Remove, Run]));
}

/// `docs/reference/fault-model.md` says why no machine that takes part can tell these from health.
#[test]
fn the_stated_limits_are_real() {
    let limits: [&[Event]; 12] = [
        &[Stage, RollBackGateway],
        &[Stage, ForgetLivingGateway],
        &[Stage, RestoreEtcd, WipeGateway],
        &[Recover, RollBackGateway],
        &[Recover, ForgetLivingGateway],
        &[Recover, RollBackNode, RollBackNode],
        &[Recover, RestoreEtcd, WipeGateway],
        &[Recover, RestoreEtcd, AddGateway],
        &[Recover, RestoreEtcd, RollBackNode],
        &[Remove, Run, RestoreEtcd, Move],
        &[Remove, Run, WipeEtcd, ReclaimTooSoon, Run],
        &[Recover, RemoveSuccessor, RestoreEtcd, Abort],
    ];
    for events in limits {
        println!("{events:?}");
        assert_unsafe(taken(events));
    }
    assert_unsafe(vacant(&[Run, RestoreEtcd]));
}

#[test]
#[ignore = "takes minutes"]
fn one_history_answers_through_all_of_that_at_once() {
    for fault in [RestoreEtcd, WipeEtcd] {
        assert_safe(taken(&[Move, Recover, Abort, Recover, fault]));
    }
}
