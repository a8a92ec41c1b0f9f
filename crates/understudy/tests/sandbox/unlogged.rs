//! A page stays tracked after a write that no fault log shows.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::time::Duration;

use libtest_mimic::Trial;

use crate::counter::{ADDRESS, Counter};
use crate::embedded::run_for;
use crate::hangs::HangGuard;

const SOURCE: &str = "sandbox/lonely_counter.c";

pub fn all() -> Vec<Trial> {
    crate::trials![
        no_answer_is_forgotten_after_the_host_has_stored_for_the_program,
        a_page_that_the_scrub_has_repaired_is_tracked_again,
        a_missed_first_write_outlasts_the_adoption_of_its_granule,
        a_write_that_no_log_shows_yet_outlasts_its_window,
        a_missed_write_to_a_private_copy_outlasts_a_sweep,
        a_missed_write_to_a_live_page_outlasts_a_sweep,
    ]
}

fn no_answer_is_forgotten_after_the_host_has_stored_for_the_program() {
    for command in [&["/counter"][..], &["/counter", "shared"]] {
        for orders in [b".s..", b"..s.", b"...s", b"...u"] {
            let mut counter = Counter::start(SOURCE, command);
            assert_eq!(orders.map(|order| counter.ask(&[order])), ["1", "2", "3", "4"]);
            assert_eq!(counter.fail_over().ask(b"."), "5", "{command:?} after {}", orders.escape_ascii());
        }
    }
}

fn a_page_that_the_scrub_has_repaired_is_tracked_again() {
    // Host processes are children of the thread that made the sandbox.
    let on_its_own_thread = std::thread::spawn(|| {
        let mut counter = Counter::start(SOURCE, &["/counter"]);
        assert_eq!([(); 2].map(|()| counter.ask(b".")), ["1", "2"]);
        counter.let_fall_asleep();
        scribble();
        counter.sandbox.scrub(u64::MAX);
        assert_eq!(counter.commit().differences, 1);
        assert_eq!(counter.ask(b"."), "3");
        assert_eq!(counter.fail_over().ask(b"."), "4");
    });
    on_its_own_thread.join().unwrap();
}

/// The image has no such page, so only the process can give it to the scrub.
fn a_missed_first_write_outlasts_the_adoption_of_its_granule() {
    let on_its_own_thread = std::thread::spawn(|| {
        let mut counter = Counter::start("sandbox/busy_neighbour.c", &["/counter"]);
        assert_eq!([(); 2].map(|()| counter.ask(b".")), ["-", "-"]);
        counter.let_fall_asleep();
        scribble();
        (0..10).for_each(|_| assert_eq!(counter.ask(b"w"), "!"));
        counter.sandbox.scrub(u64::MAX);
        counter.commit();
        assert_eq!(counter.fail_over().ask(b"."), "!");
    });
    on_its_own_thread.join().unwrap();
}

/// Our own write stands for that of a thread which has found the page writable, by a fault that is yet to be logged.
fn a_write_that_no_log_shows_yet_outlasts_its_window() {
    let on_its_own_thread = std::thread::spawn(|| {
        let mut counter = Counter::start("sandbox/guarded_page.c", &["/counter"]);
        let threads =
            || host_processes().iter().flat_map(|it| fs::read_dir(it.join("task"))).flatten().count();
        assert_eq!(counter.ask(b"."), "a");
        let (at_first, mut guard) = (threads(), HangGuard::new());
        assert_eq!([(); 2].map(|()| counter.ask(b"t")), ["a", "a"]);
        while threads() == at_first {
            guard.check().unwrap();
            counter.ask(b".");
        }
        // A new carrier's own faults are in no log, so the next cuts scan everything.
        (0..20).for_each(|_| assert_eq!(counter.ask(b"."), "a"));
        scribble();
        assert_eq!(counter.ask(b"p"), "!");
        assert_eq!(counter.fail_over().ask(b"."), "!");
    });
    on_its_own_thread.join().unwrap();
}

fn a_missed_write_to_a_private_copy_outlasts_a_sweep() {
    sweep_after_a_missed_write(1);
}

/// So many writes move the granule to live pages.
fn a_missed_write_to_a_live_page_outlasts_a_sweep() {
    sweep_after_a_missed_write(40);
}

fn sweep_after_a_missed_write(writes: usize) {
    let on_its_own_thread = std::thread::spawn(move || {
        let mut counter = Counter::start("sandbox/busy_neighbour.c", &["/counter"]);
        (0..writes).for_each(|_| assert_eq!(counter.ask(b"w"), "-"));
        // The pages cool, and the next cut has no reason to scan.
        (0..20).for_each(|_| assert_eq!(counter.ask(b"."), "-"));
        counter.let_fall_asleep();
        scribble();
        counter.sandbox.set_short_of_memory(true);
        let mut guard = HangGuard::new();
        while is_mapped(ADDRESS) {
            guard.check().unwrap();
            run_for(&mut counter.sandbox, Duration::from_millis(50)).unwrap();
        }
        assert_eq!(counter.commit().differences, 1);
        assert_eq!(counter.ask(b"w"), "!");
        assert_eq!(counter.fail_over().ask(b"."), "!");
    });
    on_its_own_thread.join().unwrap();
}

fn is_mapped(address: u64) -> bool {
    let maps = host_processes().into_iter().flat_map(|process| fs::read_to_string(process.join("maps")));
    maps.into_iter().any(|it| it.lines().any(|line| line.starts_with(&format!("{address:x}-"))))
}

fn host_processes() -> Vec<PathBuf> {
    let children = fs::read_to_string("/proc/thread-self/children").unwrap();
    children.split_whitespace().map(|child| format!("/proc/{child}").into()).collect()
}

fn scribble() {
    let write =
        |process: PathBuf| fs::File::options().write(true).open(process.join("mem"))?.write_at(b"!", ADDRESS);
    assert_eq!(host_processes().into_iter().flat_map(write).count(), 1);
}
