//! A page stays tracked after a write that no fault log shows.

use std::fs;
use std::os::unix::fs::FileExt;

use libtest_mimic::Trial;

use crate::counter::{ADDRESS, Counter};

const SOURCE: &str = "sandbox/lonely_counter.c";

pub fn all() -> Vec<Trial> {
    crate::trials![
        no_answer_is_forgotten_after_the_host_has_stored_for_the_program,
        a_page_that_the_scrub_has_repaired_is_tracked_again,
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
        let children = fs::read_to_string("/proc/thread-self/children").unwrap();
        let scribble = |child| {
            fs::File::options().write(true).open(format!("/proc/{child}/mem"))?.write_at(b"!", ADDRESS)
        };
        assert_eq!(children.split_whitespace().filter_map(|child| scribble(child).ok()).count(), 1);
        counter.sandbox.scrub(u64::MAX);
        assert_eq!(counter.commit().differences, 1);
        assert_eq!(counter.ask(b"."), "3");
        assert_eq!(counter.fail_over().ask(b"."), "4");
    });
    on_its_own_thread.join().unwrap();
}
