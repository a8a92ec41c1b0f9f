//! A short campaign must pass, and must fail with each deliberate bug. `make campaign` runs a long one.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use sabotage::Bug;

use crate::harness::{Turn, UNDERSTUDY, folder_for_logs};
use crate::sizes::{Size, at_both_sizes};

/// Named, so that a seed goes on drawing the same faults when kinds are added.
const FAULTS: &str = "kill,empty-disk,old-disk,pause,isolate,one-way,partial,loss,delay,duplicate,slow-disk,bad-disk,\
                      clock,supervisor,program,gateway,control-plane,rack,drain,zombie,straggler";

/// Runs one round, and returns whether it passed, and what was printed.
fn campaign(arguments: &str, bug: Option<Bug>) -> (bool, String) {
    let (turn, records) = (Turn::on(4), tempfile::tempdir().unwrap());
    let output = Command::new(UNDERSTUDY)
        .env("TMPDIR", turn.folder().path())
        .args(["campaign", "--out"])
        .arg(records.path())
        .args(arguments.split(' '))
        .envs(bug.map(|bug| (sabotage::VARIABLE, format!("{bug:?}"))))
        .output()
        .unwrap();
    let printed = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    if bug.is_none() && !output.status.success() {
        let is_copied_to = |folder: &PathBuf| {
            let copy = || Command::new("cp").arg("-rT").args([records.path(), folder]).status();
            fs::create_dir_all(folder).and_then(|()| copy()).is_ok_and(|it| it.success())
        };
        let kept = folder_for_logs().filter(is_copied_to).unwrap_or_else(|| records.keep());
        eprintln!("the record is in {}", kept.display());
    }
    (output.status.success(), printed)
}

#[track_caller]
fn assert_passes(size: Size, seed: u64) {
    let services = if size == Size::Full { 4 } else { 2 };
    let (passed, printed) = campaign(
        &format!("--seed {seed} --faults 10 --services {services} --rate 100 --only {FAULTS}"),
        None,
    );
    assert!(passed, "{printed}");
}

/// Not every fault exposes a bug, so rounds go on until one does. One of `promises` must be the one broken.
#[track_caller]
fn assert_caught(bug: Bug, faults: &str, promises: &[&str]) {
    let options = format!("--services 2 --programs dispatch --faults 4 --mending 5s --only {faults}");
    let is_caught = |seed| {
        let (passed, printed) = campaign(&format!("--seed {seed} {options}"), Some(bug));
        println!("{printed}");
        !passed && promises.iter().any(|promise| printed.contains(&format!("\n  {promise}: ")))
    };
    assert!((1..=15).any(is_caught));
}

fn random_faults_break_no_promise(size: Size) {
    assert_passes(size, 1);
}
at_both_sizes!(random_faults_break_no_promise);

#[test]
fn random_faults_break_no_promise_to_impatient_clients() {
    let options = "--seed 2 --faults 2 --services 1 --rate 100 --impatient --only power-cut";
    let (passed, printed) = campaign(options, None);
    assert!(passed && printed.contains("\ngiven up  "), "{printed}");
}

/// Only so short a timeout ends within a failover. On a busy host no answer may fit into it, so the test above judges stalls.
#[test]
fn failovers_and_drains_are_safe_for_clients_that_give_up_within_them() {
    let options =
        "--seed 3 --faults 5 --services 2 --rate 100 --impatient=100ms --only kill,pause,gateway,drain";
    let (passed, printed) = campaign(options, None);
    let broken = printed.lines().find_map(|line| line.strip_prefix("broken promises"));
    assert!(passed || broken.is_some_and(|it| it.split(',').all(|it| it.ends_with(" stall"))), "{printed}");
}

fn random_faults_break_no_promise_with_the_durabilities_swapped(size: Size) {
    assert_passes(size, 2);
}
at_both_sizes!(random_faults_break_no_promise_with_the_durabilities_swapped);

fn hostile_clients_operators_and_damaged_disks_break_no_promise(size: Size) {
    let (programs, faults) = ("threaded,filing", "damaged-disk,hostile-packets,flood,command");
    let rate = if size == Size::Full { 100 } else { 25 };
    let options = format!("--services 2 --rate {rate} --bursty --programs {programs} --only {faults}");
    let (passed, printed) = campaign(&format!("--seed 1 --faults 6 {options}"), None);
    assert!(passed, "{printed}");
}
at_both_sizes!(hostile_clients_operators_and_damaged_disks_break_no_promise);

#[test]
fn a_release_before_commit_is_caught() {
    assert_caught(Bug::ReleaseBeforeCommit, "supervisor", &["output-commit"]);
}

#[test]
fn a_bare_ack_that_is_let_through_is_caught() {
    assert_caught(Bug::EarlyAck, "supervisor", &["output-commit"]);
}

#[test]
fn a_gateway_that_ignores_terms_is_caught() {
    assert_caught(Bug::GatewayIgnoresTerms, "zombie", &["one-releaser"]);
}

#[test]
fn a_skipped_dirty_page_is_caught() {
    assert_caught(Bug::SkipDirtyPage, "program", &["no-forgotten-answer", "no-reset"]);
}

/// No client can see it, since the primary never changes.
#[test]
fn a_difference_between_copies_is_caught_with_no_failover() {
    assert_caught(Bug::SkipDirtyPage, "gateway", &["copies-are-compared"]);
}

#[test]
fn a_kernel_object_left_out_of_an_epoch_is_caught() {
    assert_caught(Bug::SkipRecord, "program", &["no-forgotten-answer", "no-gap", "no-reset", "no-crash"]);
}

#[test]
fn the_promotion_of_a_stale_replica_is_caught() {
    assert_caught(Bug::PromoteStale, "straggler", &["no-forgotten-answer", "no-gap", "no-crash"]);
}

#[test]
fn a_clock_that_goes_back_is_caught() {
    assert_caught(Bug::ClockGoesBack, "program", &["clocks-go-forward"]);
}
