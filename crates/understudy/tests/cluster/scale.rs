//! The scale benchmark at a small size.

use std::process::Command;

use crate::harness::{Turn, UNDERSTUDY};

/// The benchmark itself fails on a reset, a wrong answer, a stall of 3 s, or a service that stays unprotected.
#[test]
fn a_small_fleet_outlives_a_killed_rack_a_paused_rack_and_drains() {
    let (_turn, folder) = (Turn::wait(), tempfile::tempdir().unwrap());
    let plot = folder.path().join("plot.svg");
    let output = Command::new(UNDERSTUDY)
        .args("bench scale --nodes 8 --racks 4 --services 24 --busiest 40 --drained 2".split(' '))
        .args("--events kill,pause,drain --calm 1s --impatient --json --plot".split(' '))
        .arg(&plot)
        .output()
        .unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));

    let summary: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    let kill = &summary["phases"][1];
    assert_eq!(kill["name"], "kill");
    for figure in ["most_unprotected", "new_primaries", "moves", "copied_bytes"] {
        assert!(kill[figure].as_u64() > Some(0), "{figure} in {kill}");
    }
    assert!(std::fs::read_to_string(plot).unwrap().contains("rebuild traffic"));
}
