//! A cut is a whole state, and a restored program is no nearer to any limit than it was before.

use std::time::Duration;

use image::Image;
use libtest_mimic::Trial;
use operations::{Command, Event, MAX_PIECE, Operation, OperationId, Outcome, Request, SessionCall, Ticket};
use sandbox::{ExitStatus, Purpose, Sandbox, Signal};
use state::{Kind, RecordSink, RecordSource};

use crate::embedded::{self, run_for};
use crate::hangs::HangGuard;
use crate::makers::{commit, exit_code, restore};

/// Parent and child share 40 MB at different addresses, which a copy of the image holds twice.
const SHARE_AND_GROW: &str = r#"
import mmap, os
heap = mmap.mmap(-1, 40 << 20, mmap.MAP_PRIVATE)
heap[::4096] = bytes([1]) * (10 << 10)
if os.fork():
    exit(os.wait()[1])
heap.resize(1 << 30)
print("moved", flush=True)
os.read(0, 1)
more = bytes([2]) * (4 << 20)
"#;

/// A herd of readers, whom the next byte of input kills. It can't come before the full pipe has been emptied.
const DIE_OF_INPUT: &str = r#"
import fcntl, os
silent, ready = os.pipe(), os.pipe()
for _ in range(24):
    if not os.fork():
        os.write(ready[1], b".")
        os.read(silent[0], 1)
    os.read(ready[0], 1)
fcntl.fcntl(0, fcntl.F_SETOWN, -os.getpgrp())
fcntl.fcntl(0, fcntl.F_SETFL, os.O_ASYNC)
os.read(0, 1 << 20)
os.read(silent[0], 1)
"#;

/// Each of the threads needs its stack again once there is input.
const MANY_THREADS: &str = r#"
import os, threading
gate, passed = os.pipe(), []
threading.stack_size(256 << 10)
threads = [threading.Thread(target=lambda: passed.append(os.read(gate[0], 1))) for _ in range(300)]
for thread in threads:
    thread.start()
print("started", flush=True)
os.read(0, 1)
os.write(gate[1], bytes(300))
for thread in threads:
    thread.join()
print("joined", flush=True)
exit(len(passed) != 300)
"#;

/// Two private mappings end in their file's last page. It stores to one, appends, and exits with a bit for each
/// that later shows what Linux would.
const STORE_AND_APPEND: &str = r#"
import ctypes, mmap, os
file = os.open("/tmp/file", os.O_RDWR | os.O_CREAT)
os.write(file, b"a")
views = [mmap.mmap(file, 1, mmap.MAP_PRIVATE) for _ in range(2)]
views[0][0:1] = b"w"
os.write(file, b"b")
print("appended", flush=True)
os.read(0, 1)
stored, unwritten = (ctypes.string_at(ctypes.addressof(ctypes.c_char.from_buffer(it)), 2) for it in views)
exit((stored == b"w\0") + 2 * (unwritten == b"ab"))
"#;

pub fn all() -> Vec<Trial> {
    crate::trials![
        a_program_of_the_first_release_sees_no_device_change_until_it_starts_again,
        a_private_mapping_keeps_its_stores_through_a_restore_and_since_state_version_3_shows_appends,
        a_new_start_after_a_restore_is_not_given_the_old_exit,
        pages_that_only_a_copy_has_twice_do_not_count,
        restored_threads_do_not_each_wait_for_their_stacks,
        threads_that_a_save_wakes_do_not_tear_its_cut
    ]
}

fn restored_threads_do_not_each_wait_for_their_stacks() {
    let blobs = tempfile::tempdir().unwrap();
    let mut sandbox = embedded::start(embedded::setup(&["python3", "-c", MANY_THREADS], &[], blobs.path()));
    run_until(&mut sandbox, |cut| !cut.output.console.is_empty());

    let mut sandbox = sandbox.replace_image(Ok).unwrap();
    sandbox.give_input(b"x");
    // A cut may adopt a granule of stacks, which then fault for that reason.
    let mut guard = HangGuard::new();
    while !sandbox.has_output() {
        guard.check().unwrap();
        run_for(&mut sandbox, Duration::from_millis(10)).unwrap();
    }
    assert!(sandbox.page_ins() < 100, "{} waits", sandbox.page_ins());
    assert_eq!(exit_code(&mut sandbox), 0);
}

/// An operator's input that has had to wait for room is put in its pipe by a save.
fn threads_that_a_save_wakes_do_not_tear_its_cut() {
    const PIPE: u64 = 64 << 10;
    let request = |operation| Request { ticket: Ticket(0), id: OperationId(1), operation };
    let write = |offset, length| {
        request(Operation::Session(SessionCall::Write { offset, bytes: vec![0; length], is_last: false }))
    };
    let blobs = tempfile::tempdir().unwrap();
    let mut sandbox = embedded::start(embedded::setup(&["sleep", "1000"], &[], blobs.path()));
    let arguments = ["/usr/bin/python3", "-c", DIE_OF_INPUT].map(String::from).into();
    sandbox.operate(request(Operation::Exec(Command {
        groups: Vec::new(),
        arguments,
        workdir: "/".into(),
        ..Command::default()
    })));
    (0..PIPE).step_by(MAX_PIECE).for_each(|offset| sandbox.operate(write(offset, MAX_PIECE)));
    let ask_until = |sandbox: &mut Sandbox, request: Request, is_wanted: &dyn Fn(&Outcome) -> bool| {
        let mut guard = HangGuard::new();
        loop {
            guard.check().unwrap();
            sandbox.operate(request.clone());
            let events = run_and_cut(sandbox).output.events;
            if events.iter().any(|event| matches!(event, Event::Answer(_, outcome) if is_wanted(outcome))) {
                return;
            }
        }
    };
    ask_until(&mut sandbox, write(PIPE, 1), &|outcome| *outcome == Outcome::Taken(Some(PIPE + 1)));

    let mut sandbox = sandbox.replace_image(Ok).unwrap();
    let killed = Some(ExitStatus::Killed(Signal::SIGIO).code());
    let read = request(Operation::Session(SessionCall::Read { received: [0; 2] }));
    ask_until(
        &mut sandbox,
        read,
        &|outcome| matches!(outcome, Outcome::Output { exit, .. } if *exit == killed),
    );
    let mut guard = HangGuard::new();
    while !sandbox.is_asleep() {
        guard.check().unwrap();
        run_and_cut(&mut sandbox);
    }
}

fn pages_that_only_a_copy_has_twice_do_not_count() {
    const LIMIT: u64 = 64 << 20;
    let blobs = tempfile::tempdir().unwrap();
    let mut setup = embedded::setup(&["python3", "-c", SHARE_AND_GROW], &[], blobs.path());
    setup.program.memory = LIMIT;
    // Later versions send each page once.
    let format = state::Format::to_begin_with(state::StateVersion(2));
    let started = Sandbox::start_on(None, format, setup.clone(), Image::new().unwrap());
    let mut sandbox = started.map_err(|failure| failure.error).unwrap();
    run_until(&mut sandbox, |cut| !cut.output.console.is_empty());

    let mut copy = Image::new().unwrap();
    sandbox.image().export(0).for_each(|chunk| _ = copy.import(&chunk).unwrap());
    assert!(copy.touched_bytes() > LIMIT, "the copy shares these pages, so the test needs another way");
    let mut sandbox = Sandbox::restore(setup, copy).map_err(|failure| failure.error).unwrap();
    sandbox.give_input(b"x");
    run_until(&mut sandbox, |cut| cut.output.exit.is_some());
    assert_eq!(sandbox.exit_status(), Some(ExitStatus::Exited(0)));
}

fn a_private_mapping_keeps_its_stores_through_a_restore_and_since_state_version_3_shows_appends() {
    let verdicts = [2, 3, 4].map(|version| {
        let blobs = tempfile::tempdir().unwrap();
        let setup = embedded::setup(&["python3", "-c", STORE_AND_APPEND], &[], blobs.path());
        let format = state::Format::to_begin_with(state::StateVersion(version));
        let started = Sandbox::start_on(None, format, setup, Image::new().unwrap());
        let mut sandbox = started.map_err(|failure| failure.error).unwrap();
        run_until(&mut sandbox, |cut| !cut.output.console.is_empty());
        let mut sandbox = sandbox.replace_image(Ok).unwrap();
        sandbox.give_input(b"x");
        exit_code(&mut sandbox)
    });
    assert_eq!(verdicts, [1, 3, 3]);
}

fn a_new_start_after_a_restore_is_not_given_the_old_exit() {
    let blobs = tempfile::tempdir().unwrap();
    let script = "[ -e /tmp/ran ] || { : > /tmp/ran; exit 7; }; echo again; read line";
    let mut sandbox = embedded::start(embedded::setup(&["sh", "-c", script], &[], blobs.path()));
    run_until(&mut sandbox, |cut| cut.output.exit.is_some());

    // The restored kernel tells of that exit again, and no cut comes between that and the start.
    let (mut sandbox, mut guard) = (sandbox.replace_image(Ok).unwrap(), HangGuard::new());
    while sandbox.exit_status().is_none() {
        guard.check().unwrap();
        sandbox.prepare_cut();
        run_for(&mut sandbox, Duration::from_millis(20)).unwrap();
    }
    sandbox.restart().unwrap();
    run_until(&mut sandbox, |cut| {
        assert_eq!(cut.output.exit, None);
        !cut.output.console.is_empty()
    });
}

pub fn run_until(sandbox: &mut Sandbox, is_done: impl Fn(&sandbox::Cut) -> bool) {
    let mut guard = HangGuard::new();
    loop {
        guard.check().unwrap();
        if is_done(&run_and_cut(sandbox)) {
            return;
        }
    }
}

fn run_and_cut(sandbox: &mut Sandbox) -> sandbox::Cut {
    run_for(sandbox, Duration::from_millis(20)).unwrap();
    let index = sandbox.image().index() + 1;
    let cut = sandbox.cut(index).unwrap();
    sandbox.image_mut().settle(index);
    cut
}

fn a_program_of_the_first_release_sees_no_device_change_until_it_starts_again() {
    const MARKS_OF_LATER_RELEASES: [Kind; 2] = [Kind(53), Kind(124)];
    let blobs = tempfile::tempdir().unwrap();
    let script = "import os, time; time.sleep(1)
exit(sum(os.stat(it).st_dev != os.stat('/tmp').st_dev for it in ['/dev/shm', os.memfd_create('')]))";
    let setup = embedded::setup(&["/usr/bin/python3", "-c", script], &[], blobs.path());
    let mut sandbox = embedded::start(setup.clone());
    assert!(commit(&mut sandbox).is_none());
    let mut image = sandbox.into_image();
    let marks = MARKS_OF_LATER_RELEASES.map(|kind| image.records(kind).next().map(|(key, _)| key));
    marks.into_iter().flatten().for_each(|key| image.delete(key));

    let mut sandbox = restore(Purpose::GoOn, setup, image).unwrap();
    assert_eq!(exit_code(&mut sandbox), 0);
    sandbox.restart().unwrap();
    assert_eq!(exit_code(&mut sandbox), 2);
}
