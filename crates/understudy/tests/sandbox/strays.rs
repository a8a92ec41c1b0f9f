//! A program's wild write onto bytes that the kernel keeps for it reaches nobody.

use std::time::Duration;

use libtest_mimic::Trial;
use sandbox::{Error, Sandbox};

use crate::embedded::{self, on_a_host_that_refuses, run_for};
use crate::hangs::HangGuard;
use crate::programs::{compile, folder};

pub fn all() -> Vec<Trial> {
    crate::trials![
        a_stray_write_to_a_pipe_ends_the_sandbox,
        a_stray_write_to_a_socket_ends_the_sandbox,
        a_stray_write_to_a_cached_file_is_undone,
        a_stray_write_to_a_record_faults_where_there_are_protection_keys,
        a_stray_write_to_the_kernels_statics_or_mail_faults_where_there_are_protection_keys,
        a_stray_write_to_the_kernels_stacks_faults_where_signals_reach_a_guarded_stack,
        a_host_that_refuses_any_call_for_protection_keys_runs_programs_without_them
    ]
}

fn a_stray_write_to_a_pipe_ends_the_sandbox() {
    let outcome = answer_after(b'p');
    assert!(matches!(&outcome, Err(Error::Kernel(why)) if why.contains("written over")), "{outcome:?}");
}

fn a_stray_write_to_a_socket_ends_the_sandbox() {
    let outcome = answer_after(b't');
    assert!(matches!(&outcome, Err(Error::Kernel(why)) if why.contains("written over")), "{outcome:?}");
}

fn a_stray_write_to_a_cached_file_is_undone() {
    assert_eq!(answer_after(b'c').unwrap(), 'k');
}

fn a_stray_write_to_a_record_faults_where_there_are_protection_keys() {
    if std::fs::read_to_string("/proc/cpuinfo").unwrap().contains(" ospke") {
        assert_eq!(answer_after(b's').unwrap(), 'k');
    }
}

fn a_stray_write_to_the_kernels_statics_or_mail_faults_where_there_are_protection_keys() {
    let has_keys = std::fs::read_to_string("/proc/cpuinfo").unwrap().contains(" ospke");
    let open_pages = last_answer(b"o").unwrap();
    assert_eq!(open_pages == '0', has_keys, "{open_pages}");
}

fn a_stray_write_to_the_kernels_stacks_faults_where_signals_reach_a_guarded_stack() {
    let release = std::fs::read_to_string("/proc/sys/kernel/osrelease").unwrap();
    let version = Vec::from_iter(release.split(['.', '-']).take(2).map(|it| it.parse::<u32>().unwrap()));
    let has_keys = std::fs::read_to_string("/proc/cpuinfo").unwrap().contains(" ospke");
    let open_pages = last_answer(b"k").unwrap();
    // An older Linux may have been given that ability.
    if !has_keys || version >= vec![6, 13] {
        assert_eq!(open_pages == '0', has_keys, "{open_pages}");
    }
}

fn a_host_that_refuses_any_call_for_protection_keys_runs_programs_without_them() {
    for call in [libc::SYS_pkey_alloc, libc::SYS_pkey_mprotect, libc::SYS_pkey_free] {
        on_a_host_that_refuses(call, || assert_eq!(answer_after(b'c').unwrap(), 'k'));
    }
}

/// What `reckless.c` reads back from the place that `letter` names.
fn answer_after(letter: u8) -> Result<char, Error> {
    last_answer(&[letter, b'r'])
}

fn last_answer(letters: &[u8]) -> Result<char, Error> {
    let (blobs, program) = (tempfile::tempdir().unwrap(), compile(&folder("programs/reckless.c")));
    let mut sandbox =
        embedded::start(embedded::setup(&["/reckless"], &[(&program, "/reckless")], blobs.path()));
    letters.iter().try_fold(' ', |_, letter| exchange(&mut sandbox, *letter))
}

fn exchange(sandbox: &mut Sandbox, letter: u8) -> Result<char, Error> {
    sandbox.give_input(&[letter]);
    let mut guard = HangGuard::new();
    loop {
        guard.check().unwrap();
        run_for(sandbox, Duration::from_millis(10))?;
        let output = sandbox.cut(sandbox.image().index() + 1)?.output;
        assert_eq!(output.exit, None);
        if let Some((_, said)) = output.console.first() {
            return Ok(said[0].into());
        }
    }
}
