//! Some hundreds of seeds, and proof that the checks can fail.

use std::collections::BTreeSet;

use sabotage::Bug;
use simulator::{Mix, Options, Replicas, Summary, run, run_all};

fn passing(seeds: std::ops::Range<u64>, options: Options) -> Vec<Summary> {
    let expect = |(seed, outcome): (u64, Result<_, _>)| {
        outcome
            .unwrap_or_else(|failure| panic!("{failure:?}: see `cargo run -p simulator -- --replay {seed}`"))
    };
    run_all(seeds, options).into_iter().map(expect).collect()
}

#[test]
fn every_promise_holds_under_faults() {
    let runs = passing(0..1000, Options::default());
    let total = |count: fn(&Summary) -> u64| runs.iter().map(count).sum::<u64>();
    assert!(total(|run| run.promotions) > 2 * runs.len() as u64, "too few failovers to prove anything");
    assert!(
        total(|run| run.copies) > 0 && total(|run| run.recoveries) > 0 && total(|run| run.resumptions) > 0
    );
    assert!(total(|run| run.kept_copies_used) > 0);
}

#[test]
fn no_answer_is_forgotten_however_many_disks_are_ruined() {
    for mix in [Mix::OneDisk, Mix::OldAndEmpty, Mix::OldDisks] {
        let runs = passing(0..200, Options { mix, ..Options::default() });
        assert!(runs.iter().any(|run| run.partial_rallies > 0), "{mix:?}");
    }
}

#[test]
fn every_promise_holds_while_primaries_leave_slow_machines() {
    let summaries = passing(0..200, Options { slows_cores: true, ..Options::default() });
    assert!(summaries.iter().map(|it| it.flights).sum::<u64>() > 50);
}

#[test]
fn every_promise_holds_while_images_lag_behind_logs_and_base_files_are_lost() {
    for mix in [Mix::Usual, Mix::OneDisk] {
        passing(0..300, Options { troubles_files: true, mix, ..Options::default() });
    }
}

#[test]
fn every_promise_holds_while_replicas_vote_before_they_have_loaded_their_images() {
    for mix in [Mix::Usual, Mix::OneDisk] {
        let runs = passing(0..150, Options { loads_late: true, mix, ..Options::default() });
        assert!(runs.iter().filter(|run| run.early_votes > 0).count() > 30, "{mix:?}");
    }
}

#[test]
fn one_history_answers_through_recoveries_though_gateways_or_etcd_forget() {
    for mix in [Mix::Recoveries, Mix::LostEtcd] {
        let runs = passing(0..200, Options { mix, ..Options::default() });
        assert!(runs.iter().map(|run| run.recoveries).sum::<u64>() > 100, "{mix:?}");
    }
}

#[test]
fn every_promise_holds_while_the_controller_replaces_lost_machines_and_drains_others() {
    let runs = passing(0..60, Options { mix: Mix::Repairs, ..Options::default() });
    assert!(runs.iter().map(|run| run.moves).sum::<u64>() > runs.len() as u64);
}

#[test]
fn no_aborted_request_follows_a_newer_one_and_no_fault_of_a_node_loses_a_last_request() {
    let runs = passing(0..150, Options { mix: Mix::OldBytes, ..Options::default() });
    assert!(runs.iter().map(|run| run.last_requests).sum::<u64>() > runs.len() as u64);
    assert!(runs.iter().any(|run| run.frozen_last_requests > 0));
}

#[test]
fn each_step_of_a_stop_an_update_and_a_removal_is_taken_once_wherever_a_failover_comes() {
    let runs = passing(0..100, Options { mix: Mix::Lives, ..Options::default() });
    let stages = BTreeSet::from_iter(runs.into_iter().flat_map(|run| run.failed_stages));
    assert_eq!(
        stages,
        ["running", "awaiting restart", "exited", "stopping", "stopped", "rebasing", "closing"].into()
    );
}

#[test]
fn every_promise_holds_for_a_group_of_five_and_while_its_size_changes() {
    for replicas in [Replicas::Five, Replicas::Changing] {
        for mix in [Mix::Usual, Mix::OldDisks, Mix::Recoveries] {
            passing(0..40, Options { mix, replicas, ..Options::default() });
        }
    }
}

/// One as the store opens, one for the votes, one for the term's first entry, and one for the epoch.
#[test]
fn a_restart_costs_four_syncs_in_a_row_and_less_than_three_seconds_on_slow_disks() {
    let runs = passing(0..200, Options { mix: Mix::SlowSyncs, ..Options::default() });
    for (fault, count) in runs.into_iter().flat_map(|run| run.syncs_in_a_row) {
        // With three voters a candidate saves its own vote first, and the vote may be split.
        assert!(count <= if fault == "all killed" { 6 } else { 4 }, "{fault}: {count}");
    }
}

#[test]
fn a_seed_replays_its_run() {
    for seed in 0..10 {
        assert_eq!(run(seed, Options::default()), run(seed, Options::default()));
    }
}

#[test]
fn garbled_messages_cause_no_panic() {
    passing(0..300, Options { garble: true, ..Options::default() });
}

/// The bug must make some seed fail with this complaint.
fn assert_caught(bug: Bug, complaint: &str) {
    assert_caught_in(Mix::Usual, bug, complaint);
}

fn assert_caught_in(mix: Mix, bug: Bug, complaint: &str) {
    assert_caught_with(Options { mix, ..Options::default() }, bug, complaint);
}

fn assert_caught_with(options: Options, bug: Bug, complaint: &str) {
    sabotage::choose(bug);
    let is_caught = |seed| run(seed, options).is_err_and(|it| it.0.contains(complaint));
    assert!((0..1000).any(is_caught), "nothing noticed {bug:?}");
}

#[test]
fn a_confirmed_write_that_two_frozen_gateways_undo_is_caught() {
    assert_caught_in(Mix::OldBytes, Bug::FrozenInputCountsAsEarly, "was put behind");
}

#[test]
fn an_old_write_that_an_overtaken_answer_to_a_probe_releases_is_caught() {
    let options = Options { mix: Mix::OldBytes, tries_probes: true, ..Options::default() };
    passing(0..12, options);
    assert_caught_with(options, Bug::BelieveOvertakenAnswer, "was put behind");
}

#[test]
fn steps_that_breed_steps_are_caught() {
    let options = Options { mix: Mix::OldBytes, tries_crowds: true, ..Options::default() };
    passing(0..12, options);
    sabotage::choose(Bug::StepsBreedSteps);
    let is_caught = |seed| run(seed, options).is_err_and(|it| it.0.contains("went on timing out"));
    assert!((0..1000).any(is_caught), "nothing noticed it");
}

#[test]
fn release_before_commit_is_caught() {
    assert_caught(Bug::ReleaseBeforeCommit, "released before a majority had it");
}

#[test]
fn a_gateway_that_ignores_terms_is_caught() {
    assert_caught(Bug::GatewayIgnoresTerms, "zombie output");
}

#[test]
fn a_primary_that_ignores_old_leases_is_caught() {
    assert_caught(Bug::IgnoreOldLeases, "zombie output");
}

#[test]
fn promotion_of_a_stale_replica_is_caught() {
    assert_caught(Bug::PromoteStale, "a stale replica was promoted");
}

#[test]
fn a_half_copied_replica_that_counts_as_whole_is_caught() {
    assert_caught(Bug::PromoteHalfCopied, "a half-copied replica");
}

#[test]
fn a_bare_ack_let_through_is_caught() {
    assert_caught(Bug::EarlyAck, "released before a majority had it");
}

#[test]
fn a_replica_that_keeps_its_vote_on_a_rolled_back_disk_is_caught() {
    let options = Options { tries_markers: true, ..Options::default() };
    passing(0..100, options);
    sabotage::choose(Bug::KeepVoteOnOldDisk);
    let is_caught = |seed| run(seed, options).is_err_and(|it| it.0.contains("a stale replica was promoted"));
    assert!((0..1000).any(is_caught), "nothing noticed it");
}
