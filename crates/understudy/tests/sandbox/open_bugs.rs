//! Tests that are expected to fail, for the README's known issues.

use std::process::Command;

use libtest_mimic::Trial;

use crate::programs::{Running, compile_for_i386, folder, sandbox_with};

pub fn all() -> Vec<Trial> {
    crate::trials![a_selector_that_is_read_and_loaded_again_keeps_its_base]
}

/// It passes if the thread happens to be stopped between the load and the access.
fn a_selector_that_is_read_and_loaded_again_keeps_its_base() {
    let program = compile_for_i386(&folder("sandbox/reloaded_selector.c"));
    let [native, sandboxed] = [Command::new(&program), sandbox_with(&[], &program)]
        .map(|mut command| Running::start(&mut command).finish().expect_success());
    assert_eq!(native, "with its base\n");
    known_bug::may_show("reloaded-selector", (sandboxed == native).then_some(()).ok_or(sandboxed));
}
