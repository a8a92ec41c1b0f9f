//! Tests that are expected to fail, for the known issues, and what keeps those from other programs.

use std::process::Command;

use image::Image;
use libtest_mimic::Trial;
use sandbox::Sandbox;
use state::{Format, StateVersion};

use crate::embedded;
use crate::makers::exit_code;
use crate::programs::{Running, compile, compile_for_i386, folder, sandbox_with};
use crate::restoring::run_until;

pub fn all() -> Vec<Trial> {
    crate::trials![
        a_local_selector_that_is_read_means_the_same_in_another_thread,
        a_mapping_shows_an_append_after_a_restore_in_state_version_2,
        a_page_that_was_given_its_own_bytes_stays_through_a_cut,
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

fn a_page_that_was_given_its_own_bytes_stays_through_a_cut() {
    differs_from_linux("a_page_that_was_given_its_own_bytes_stays_through_a_cut");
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

fn a_mapping_shows_an_append_after_a_restore_in_state_version_2() {
    const APPENDER: &str = r#"
import ctypes, mmap, os
file = os.open("/tmp/file", os.O_RDWR | os.O_CREAT)
os.write(file, b"a")
view = mmap.mmap(file, 1, mmap.MAP_PRIVATE)
os.write(file, b"b")
print("appended", flush=True)
os.read(0, 1)
exit(ctypes.string_at(ctypes.addressof(ctypes.c_char.from_buffer(view)), 2)[1])
"#;
    let [newest, second] = [3, 2].map(|version| {
        let blobs = tempfile::tempdir().unwrap();
        let setup = embedded::setup(&["python3", "-c", APPENDER], &[], blobs.path());
        let started = Sandbox::start_on(
            None,
            Format::to_begin_with(StateVersion(version)),
            setup,
            Image::new().unwrap(),
        );
        let mut sandbox = started.map_err(|failure| failure.error).unwrap();
        run_until(&mut sandbox, |cut| !cut.output.console.is_empty());
        let mut sandbox = sandbox.replace_image(Ok).unwrap();
        sandbox.give_input(b"x");
        exit_code(&mut sandbox)
    });
    assert_eq!(newest, i32::from(b'b'));
    known_bug::shows(
        "mapping-misses-growth",
        (second == newest).then_some(()).ok_or(format!("it read {second}")),
    );
}
