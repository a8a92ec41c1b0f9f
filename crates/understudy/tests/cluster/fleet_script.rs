//! `scripts/fleet`, with namespaces in the place of separate machines.

use std::path::Path;
use std::process::Command;

use crate::harness::{Turn, UNDERSTUDY, assert_went_well};

const STEPS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/programs/fleet-in-namespaces");

#[test]
fn the_fleet_script_starts_services_loads_them_through_a_lost_rack_and_reports() {
    let turn = Turn::wait();
    let folder = turn.folder();
    let mut steps = Command::new("unshare");
    steps.args(["--net", "--pid", "--fork", "--kill-child", "--mount-proc", STEPS]);
    steps.arg(Path::new(UNDERSTUDY).parent().unwrap()).arg(folder.path()).arg(lab::dev::shared_store());
    let printed = assert_went_well(steps.output().unwrap());
    for expected in ["4 services: ", " 0 wrong_answers, 0 resets, 0 unanswered", " s: n4\n"] {
        assert!(printed.contains(expected), "{printed}");
    }
    assert!(!printed.contains("unreachable"), "{printed}");
}
