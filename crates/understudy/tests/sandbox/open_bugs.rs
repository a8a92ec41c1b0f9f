//! Tests that are expected to fail, for the README's known issues.

use std::process::Command;

use libtest_mimic::Trial;

use crate::programs::{Running, compile_for_i386, folder, sandbox_with};

pub fn all() -> Vec<Trial> {
    crate::trials![a_local_selector_that_is_read_means_the_same_in_another_thread]
}

fn a_local_selector_that_is_read_means_the_same_in_another_thread() {
    let program = compile_for_i386(&folder("sandbox/passed_selector.c"));
    let [native, sandboxed] = [Command::new(&program), sandbox_with(&[], &program)]
        .map(|mut command| Running::start(&mut command).finish().expect_success());
    assert_eq!(native, "the reader's\n");
    known_bug::shows("reloaded-selector", (sandboxed == native).then_some(()).ok_or(sandboxed));
}
