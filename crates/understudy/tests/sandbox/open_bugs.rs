//! Tests that are expected to fail, for the known issues, and what keeps those from other programs.

use std::process::Command;

use libtest_mimic::Trial;

use crate::programs::{Running, compile, compile_for_i386, folder, sandbox_with};

pub fn all() -> Vec<Trial> {
    crate::trials![
        a_local_selector_that_is_read_means_the_same_in_another_thread,
        a_pipe_takes_the_pages_before_a_bad_one,
        local_segments_are_refused_unless_asked_for,
        so_it_does_in_a_process_with_many_segments,
    ]
}

fn a_local_selector_that_is_read_means_the_same_in_another_thread() {
    assert_eq!(verdict_on_a_passed_selector(0), Ok(()));
}

fn so_it_does_in_a_process_with_many_segments() {
    known_bug::shows("reloaded-selector", verdict_on_a_passed_selector(2));
}

fn verdict_on_a_passed_selector(other_segments: usize) -> Result<(), String> {
    let program = compile_for_i386(&folder("sandbox/passed_selector.c"));
    let [native, sandboxed] =
        [Command::new(&program), sandbox_with(&["--sysctl=kernel.modify_ldt=1"], &program)].map(
            |mut command| {
                Running::start(command.args(vec!["other"; other_segments])).finish().expect_success()
            },
        );
    assert_eq!(native, "the reader's\n");
    (sandboxed == native).then_some(()).ok_or(sandboxed)
}

fn local_segments_are_refused_unless_asked_for() {
    let program = compile_for_i386(&folder("sandbox/passed_selector.c"));
    let run = Running::start(&mut sandbox_with(&[], &program)).finish();
    assert_eq!((run.status.code(), run.stdout.as_str()), (Some(1), ""));
    for words in ["no segment: Function not implemented", "--sysctl kernel.modify_ldt=1"] {
        assert!(run.stderr.contains(words), "{}", run.stderr);
    }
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
