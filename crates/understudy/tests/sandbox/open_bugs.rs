//! Tests that are expected to fail, for the known issues, and what keeps those from other programs.

use std::process::Command;

use libtest_mimic::Trial;

use crate::programs::{Running, compile, folder, sandbox_with};

pub fn all() -> Vec<Trial> {
    crate::trials![a_pipe_takes_the_pages_before_a_bad_one,]
}

fn a_pipe_takes_the_pages_before_a_bad_one() {
    differs_from_linux("a_pipe_takes_the_pages_before_a_bad_one");
}

fn differs_from_linux(case: &str) {
    let program = compile(&folder("sandbox/corners.c"));
    Running::start(Command::new(&program).arg(case)).finish().expect_success();
    let run = Running::start(sandbox_with(&[], &program).arg(case)).finish();
    assert!(run.status.success() || run.stderr.contains("corners.c:"), "{}", run.stderr);
    known_bug::shows("corners-of-memory", run.status.success().then_some(()).ok_or(run.stderr));
}
