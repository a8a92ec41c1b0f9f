//! The segments of `modify_ldt`, where the host or the state version has a say. `tests/syscalls/i386` has the rest.

use std::path::Path;
use std::process::Command;
use std::time::Duration;

use image::Image;
use libtest_mimic::Trial;
use sandbox::{Purpose, Sandbox, Setup};
use state::{Format, Kind, RecordSource, StateVersion};

use crate::embedded::{self, on_a_host_that_refuses, run_for};
use crate::hangs::HangGuard;
use crate::makers::{exit_code, restore};
use crate::programs::{Running, compile_for_i386, folder, sandbox_with};
use crate::restoring::run_until;

const SETTING: &str = "--sysctl=kernel.modify_ldt=1";

pub fn all() -> Vec<Trial> {
    crate::trials![
        a_local_selector_that_is_read_means_the_same_in_another_thread,
        local_segments_are_refused_unless_asked_for,
        a_program_with_local_segments_does_not_run_where_the_host_has_none,
        a_program_that_was_granted_modify_ldt_is_not_refused_it_where_the_host_has_none,
        local_selectors_are_stored_as_release_0_3_reads_them_until_the_upgrade,
    ]
}

fn a_local_selector_that_is_read_means_the_same_in_another_thread() {
    let program = compile_for_i386(&folder("sandbox/passed_selector.c"));
    for other_segments in [0, 2, 40] {
        for mut command in [Command::new(&program), sandbox_with(&[SETTING], &program)] {
            let output =
                Running::start(command.args(vec!["other"; other_segments])).finish().expect_success();
            assert_eq!(output, "the reader's\n");
        }
    }
}

fn local_segments_are_refused_unless_asked_for() {
    let program = compile_for_i386(&folder("sandbox/passed_selector.c"));
    let run = Running::start(&mut sandbox_with(&[], &program)).finish();
    assert_eq!((run.status.code(), run.stdout.as_str()), (Some(1), ""));
    for words in ["no segment: Function not implemented", "--sysctl kernel.modify_ldt=1"] {
        assert!(run.stderr.contains(words), "{}", run.stderr);
    }
}

fn segmented(blobs: &Path) -> Setup {
    let program = compile_for_i386(&folder("programs/segmented.c"));
    let mut setup = embedded::setup(&["/segmented"], &[(&program, "/segmented")], blobs);
    setup.program.identity.sysctls.insert("kernel.modify_ldt".into(), "1".into());
    setup
}

fn exchange(sandbox: &mut Sandbox) {
    sandbox.give_input(b"x");
    run_until(sandbox, |cut| !cut.output.console.is_empty());
}

fn a_program_with_local_segments_does_not_run_where_the_host_has_none() {
    let blobs = tempfile::tempdir().unwrap();
    let setup = segmented(blobs.path());
    let mut sandbox = embedded::start(setup.clone());
    exchange(&mut sandbox);
    let image = sandbox.into_image();
    assert!(Sandbox::obstacle_to(&image).is_none());
    on_a_host_that_refuses(libc::SYS_modify_ldt, || {
        assert!(Sandbox::obstacle_to(&image).unwrap().to_string().contains("--allow-modify-ldt"));
        expect_failure_for_want_of_the_call(setup, image);
    });
}

fn a_program_that_was_granted_modify_ldt_is_not_refused_it_where_the_host_has_none() {
    let blobs = tempfile::tempdir().unwrap();
    let mut setup = segmented(blobs.path());
    setup.program.command = ["sh", "-c", "head -c1; exec /segmented"].map(String::from).into();
    let mut sandbox = embedded::start(setup.clone());
    run_until(&mut sandbox, |_| true);
    let image = sandbox.into_image();
    on_a_host_that_refuses(libc::SYS_modify_ldt, || {
        assert!(Sandbox::obstacle_to(&image).is_none());
        expect_failure_for_want_of_the_call(setup, image);
    });
}

fn expect_failure_for_want_of_the_call(setup: Setup, image: Image) {
    let (mut sandbox, mut guard) = (restore(Purpose::GoOn, setup, image).unwrap(), HangGuard::new());
    sandbox.give_input(b"x");
    let mut run = || guard.check().map(|()| run_for(&mut sandbox, Duration::from_millis(10))).unwrap();
    let error = std::iter::repeat_with(&mut run).find_map(Result::err).unwrap().to_string();
    assert!(error.contains("--allow-modify-ldt"), "{error}");
}

fn local_selectors_are_stored_as_release_0_3_reads_them_until_the_upgrade() {
    const REGISTERS: Kind = Kind(10);
    let blobs = tempfile::tempdir().unwrap();
    let setup = segmented(blobs.path());
    let started =
        Sandbox::start_on(None, Format::to_begin_with(StateVersion(3)), setup, Image::new().unwrap());
    let mut sandbox = started.map_err(|failure| failure.error).unwrap();
    for version in [3, 3, 4, 4] {
        sandbox.upgrade_state(StateVersion(version));
        exchange(&mut sandbox);
        // The segments end the record. Each of its numbers has seven bits in a byte, and its last byte is below 128.
        let bits = |record: &[u8]| 7 * (1 + record.iter().rev().skip(1).take_while(|&&it| it >= 128).count());
        let widest = sandbox.image().records(REGISTERS).map(|(_, record)| bits(record)).max().unwrap();
        assert_eq!(widest > 64, version == 4, "{widest} bits in version {version}");
        sandbox = sandbox.replace_image(Ok).unwrap();
    }
    sandbox.give_input(b"");
    assert_eq!(exit_code(&mut sandbox), 0);
}
