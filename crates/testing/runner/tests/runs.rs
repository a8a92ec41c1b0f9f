//! `run-tests` on this very executable, whose `subject` tests do their deeds only then.

use std::fs;
use std::process::Command;

use runner::{Disk, GRANT, LONGEST_WAIT, Needs};

const IS_SUBJECT: &str = "RUNNER_SUBJECT";

mod subject {
    use super::*;

    fn only_then(deed: fn()) {
        std::env::var_os(IS_SUBJECT).inspect(|_| deed());
    }

    #[test]
    fn waits_long() {
        only_then(|| println!("{LONGEST_WAIT}2500 ms"));
    }

    #[test]
    fn fails() {
        only_then(|| {
            println!("UNDERSTUDY_SEED=42");
            panic!("an answer was lost");
        });
    }

    #[test]
    fn exits_quietly() {
        only_then(|| std::process::exit(0));
    }

    #[test]
    fn needs_more() {
        only_then(|| {
            let (grant, needs) = (GRANT.unwrap(), Needs { cores: 2, memory_gib: 1, disk: Disk::Whole });
            let cores = rustix::thread::sched_getaffinity(None).unwrap().count() as usize;
            assert_eq!(cores, grant.given.cores);
            grant.insist_on(needs);
            assert_eq!(grant.given, needs.within(grant.machine));
        });
    }
}

/// Returns whether the run passed, and its summary. As `cluster`, each test is a process.
fn run_as(executable: &str, filters: &[&str]) -> (bool, String) {
    let scratch = tempfile::tempdir().unwrap();
    let folder = scratch.path().join("understudy");
    let built = serde_json::json!({
        "executable": std::env::current_exe().unwrap(),
        "manifest_path": folder.join("Cargo.toml"),
        "profile": { "test": true },
        "target": { "name": executable, "kind": ["test"] },
    });
    fs::create_dir(&folder).unwrap();
    fs::write(folder.join("built"), built.to_string()).unwrap();
    fs::write(folder.join("timetable"), "1 1 1 memory subject::needs_more").unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_run-tests"));
    command.args(["--built=built", "--timetable=timetable"]).args(filters);
    let output =
        command.current_dir(folder).env(IS_SUBJECT, "1").env("RUST_BACKTRACE", "1").output().unwrap();
    let printed = String::from_utf8(output.stdout).unwrap();
    (output.status.success(), printed.split_once("\n\n").expect(&printed).1.into())
}

#[test]
fn a_run_ends_with_each_failures_message_and_seed_and_then_the_counts() {
    for executable in ["cluster", "other"] {
        let (has_passed, end) = run_as(executable, &["subject::fails", "subject::waits"]);
        assert!(!has_passed && end.ends_with("\n1 passed, 1 failed, 0 skipped\n"), "{end}");
        for evidence in ["FAILED subject::fails UNDERSTUDY_SEED=42", "an answer was lost", "Linux", "stolen"]
        {
            assert!(end.contains(evidence), "{evidence} in {end}");
        }
        assert!(!end.contains("core::panicking"), "a backtrace would crowd out the messages: {end}");
        assert!(executable != "cluster" || end.contains("2500 ms  subject::waits_long"), "{end}");
    }
}

#[test]
fn an_executable_that_ends_with_no_verdict_has_failed() {
    let (has_passed, end) = run_as("other", &["subject::exits"]);
    assert!(!has_passed && end.contains("no verdict") && end.contains(" 1 failed"), "{end}");
}

#[test]
fn a_test_has_only_its_own_cores_and_gets_more_if_it_asks() {
    let (has_passed, end) = run_as("cluster", &["subject::needs"]);
    assert!(has_passed && end.ends_with("\n1 passed, 0 failed, 0 skipped\n"), "{end}");
}
