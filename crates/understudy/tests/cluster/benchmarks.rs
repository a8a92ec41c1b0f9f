//! The benchmarks run, and count what they say they count. Their figures are not judged here.

use std::process::Command;

use serde_json::Value;

use crate::harness::{Turn, UNDERSTUDY, assert_went_well};

/// The last figures that it prints.
fn bench(arguments: &str) -> Value {
    let (turn, briefly) =
        (Turn::wait(), "--json --heap 4M --rate 200 --connections 8 --warm-up 0s --duration 3s");
    let words = ["bench", arguments, briefly].join(" ");
    let output =
        Command::new(UNDERSTUDY).env("TMPDIR", turn.folder().path()).args(words.split(' ')).output().unwrap();
    serde_json::from_str(assert_went_well(output).lines().last().unwrap()).unwrap()
}

#[test]
fn a_machines_flushes_are_slowed_and_counted_and_its_work_is_told_apart() {
    let run = bench("machine --services 2 --flush-time 10ms");
    assert!(run["all"]["p50_ms"].as_f64().unwrap() > 10.0, "{run}");
    assert!(run["usage"]["flushes_per_second"].as_f64().unwrap() > 0.0, "{run}");
    let figure = |name: &str| run["writes"][name].as_f64().unwrap();
    assert!(figure("log_bytes_per_second") > 0.0 && figure("files_over_image") > 0.0, "{run}");
    assert!(figure("written_bytes_per_second") > figure("log_bytes_per_second"), "{run}");
    for kind in ["programs", "primaries", "backups", "daemons", "gateways", "etcd"] {
        assert!(
            run["usage"]["switches_per_second"][kind].as_f64().is_some_and(|it| it > 0.0),
            "{kind}: {run}"
        );
    }
}

#[test]
fn the_server_that_forks_answers_rightly_with_and_without_the_sandbox() {
    for setup in ["native", "sandbox"] {
        assert!(bench(&format!("alone --program forks --setup {setup}"))["checked"].as_u64().unwrap() > 100);
    }
}
