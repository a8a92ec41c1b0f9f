//! Asking gdb about a core of `tests/programs/doomed.c`.

use std::path::Path;
use std::process::Command;

/// Checks that each thread's stack is there, and gives all that gdb said.
#[track_caller]
pub fn assert_core_shows_doomed(program: &Path, core: &Path) -> String {
    let questions = [
        "thread apply all backtrace",
        r#"printf "marks %d %d %d %d\n", in_data, *in_heap, *in_shared, *never_written"#,
        r#"printf "address %d\n", $_siginfo._sifields._sigfault.si_addr"#,
    ];
    let mut gdb = Command::new("gdb");
    gdb.env_remove("DEBUGINFOD_URLS").args(["--batch", "--nx"]).args([program, core]);
    let output = gdb.args(questions.iter().flat_map(|question| ["-ex", question])).output().unwrap();
    let shown = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    for function in ["pause", "in sleep_for_ever", "compute_for_ever", "in begin_computing", "in main"] {
        assert!(shown.contains(function), "no {function} in\n{shown}");
    }
    shown
}
