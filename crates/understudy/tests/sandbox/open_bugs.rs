//! Bugs that are still open. Each is among the README's known issues.

use std::time::{Duration, Instant};

use libtest_mimic::Trial;
use state::{Kind, RecordSink, RecordSource};

use crate::embedded::{self, run_for};
use crate::programs::{PATIENCE, Running, compile, folder, sandbox_with};

pub fn all() -> Vec<Trial> {
    crate::trials![
        restores_give_no_more_memory_to_a_program_that_forges_its_limit,
        signal_frames_agree_with_cpuid_after_a_move,
        a_thread_can_set_both_bases_that_another_has_read,
        a_fifo_does_not_end_while_its_writer_is_stopped,
        sendfile_to_a_pipe_gives_what_fits
    ]
}

fn restores_give_no_more_memory_to_a_program_that_forges_its_limit() {
    let program = compile(&folder("sandbox/forged_limit.c"));
    let exit_code = |more: &[&str]| {
        let options = [&["--memory", "32M", "--env", "MEGABYTES=96"], more].concat();
        Running::start(sandbox_with(&options, &program).arg("touch_memory")).finish().status.code()
    };
    assert_eq!(exit_code(&[]), Some(137));
    let code = exit_code(&["--restore-every", "50ms"]);
    assert!(matches!(code, Some(0 | 137)), "{code:?}");
    let verdict = if code == Some(0) { Err("it touched three times its limit".into()) } else { Ok(()) };
    known_bug::may_show("forged-limit-grows", verdict);
}

/// With no record of its frames' layout, a program has Intel's. So this shows only on AMD's processors.
fn signal_frames_agree_with_cpuid_after_a_move() {
    const LAYOUT: Kind = Kind(130);
    let (blobs, program) = (tempfile::tempdir().unwrap(), compile(&folder("syscalls/processor.c")));
    let command = ["/processor", "a_handler_finds_the_vector_registers_where_cpuid_says"];
    let mut sandbox = embedded::start(embedded::setup(&command, &[(&program, command[0])], blobs.path()));
    let commit = |sandbox: &mut sandbox::Sandbox| {
        let index = sandbox.image().index() + 1;
        let exit = sandbox.cut(index).unwrap().output.exit;
        sandbox.image_mut().settle(index);
        exit
    };
    assert!(commit(&mut sandbox).is_none());
    let forget_layout = |mut image: image::Image| {
        let (key, _) = image.records(LAYOUT).next().unwrap();
        image.delete(key);
        Ok(image)
    };
    let (mut sandbox, start) = (sandbox.replace_image(forget_layout).unwrap(), Instant::now());
    let exit = loop {
        assert!(start.elapsed() < PATIENCE);
        run_for(&mut sandbox, Duration::from_millis(10)).unwrap();
        if let Some(exit) = commit(&mut sandbox) {
            break exit.code();
        }
    };
    assert!(exit <= 1, "it ended with {exit}");
    let verdict = if exit == 1 { Err("a handler missed zmm16".into()) } else { Ok(()) };
    known_bug::may_show("frames-after-a-move", verdict);
}

fn a_thread_can_set_both_bases_that_another_has_read() {
    let verdict = verdict_of("a_thread_can_set_both_bases_that_another_has_read", 1, "seen is");
    known_bug::may_show("both-bases-borrowed", verdict);
}

fn a_fifo_does_not_end_while_its_writer_is_stopped() {
    let verdict = verdict_of("a_fifo_does_not_end_while_its_writer_is_stopped", 1, "is 0, not 4");
    known_bug::may_show("fifo-ends-early", verdict);
}

fn sendfile_to_a_pipe_gives_what_fits() {
    let verdict = verdict_of("sendfile_to_a_pipe_gives_what_fits", 128 + libc::SIGALRM, "");
    known_bug::shows("sendfile-overfills-a-pipe", verdict);
}

/// Of a case that may fail only with this exit code and complaint.
fn verdict_of(case: &str, code: i32, complaint: &str) -> Result<(), String> {
    let program = compile(&folder("sandbox/open_bugs.c"));
    let finished = Running::start(sandbox_with(&[], &program).arg(case)).finish();
    if finished.status.code() == Some(code) && finished.stderr.contains(complaint) {
        return Err(format!("it ended with {code}. {}", finished.stderr.trim()));
    }
    finished.expect_success();
    Ok(())
}
