//! A page stays tracked after a write that no fault log shows.

use std::fs;
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use image::Image;
use libtest_mimic::Trial;
use sandbox::{Cut, Sandbox};

use crate::embedded::{self, run_for};
use crate::programs::{PATIENCE, compile, folder};

/// Where the program counts.
const PAGE: u64 = 0x2_0000_0000;

pub fn all() -> Vec<Trial> {
    crate::trials![
        no_answer_is_forgotten_after_the_host_has_stored_for_the_program,
        a_page_that_the_scrub_has_repaired_is_tracked_again,
    ]
}

struct Counter {
    sandbox: Sandbox,
    backup: Image,
    _blobs: tempfile::TempDir,
}

impl Counter {
    fn start(command: &[&str]) -> Self {
        let (blobs, program) = (tempfile::tempdir().unwrap(), compile(&folder("sandbox/lonely_counter.c")));
        let sandbox = embedded::start(embedded::setup(command, &[(&program, "/counter")], blobs.path()));
        Self { sandbox, backup: Image::new().unwrap(), _blobs: blobs }
    }

    fn commit(&mut self) -> Cut {
        let index = self.sandbox.image().index() + 1;
        let cut = self.sandbox.cut(index).unwrap();
        self.sandbox.image_mut().settle(index);
        self.backup.apply(index, &cut.epoch).unwrap();
        cut
    }

    fn ask(&mut self, order: &[u8]) -> String {
        let start = Instant::now();
        self.sandbox.give_input(order);
        while !self.sandbox.has_output() {
            assert!(start.elapsed() < PATIENCE);
            run_for(&mut self.sandbox, Duration::from_millis(1)).unwrap();
        }
        String::from_utf8(self.commit().output.console.into_iter().flat_map(|(_, bytes)| bytes).collect())
            .unwrap()
    }

    /// The next cut then has no reason to scan.
    fn let_fall_asleep(&mut self) {
        let start = Instant::now();
        while !self.sandbox.is_asleep() {
            assert!(start.elapsed() < PATIENCE);
            run_for(&mut self.sandbox, Duration::from_millis(1)).unwrap();
        }
        self.commit();
    }

    fn ask_after_failover(mut self) -> String {
        let exchange = |demoted| Ok(std::mem::replace(&mut self.backup, demoted));
        Self { sandbox: self.sandbox.replace_image(exchange).unwrap(), ..self }.ask(b".")
    }
}

fn no_answer_is_forgotten_after_the_host_has_stored_for_the_program() {
    for command in [&["/counter"][..], &["/counter", "shared"]] {
        for orders in [b".s..", b"..s.", b"...s", b"...u"] {
            let mut counter = Counter::start(command);
            assert_eq!(orders.map(|order| counter.ask(&[order])), ["1", "2", "3", "4"]);
            assert_eq!(counter.ask_after_failover(), "5", "{command:?} after {}", orders.escape_ascii());
        }
    }
}

fn a_page_that_the_scrub_has_repaired_is_tracked_again() {
    // Host processes are children of the thread that made the sandbox.
    let on_its_own_thread = std::thread::spawn(|| {
        let mut counter = Counter::start(&["/counter"]);
        assert_eq!([(); 2].map(|()| counter.ask(b".")), ["1", "2"]);
        counter.let_fall_asleep();
        let children = fs::read_to_string("/proc/thread-self/children").unwrap();
        let scribble =
            |child| fs::File::options().write(true).open(format!("/proc/{child}/mem"))?.write_at(b"!", PAGE);
        assert_eq!(children.split_whitespace().filter_map(|child| scribble(child).ok()).count(), 1);
        counter.sandbox.scrub(u64::MAX);
        assert_eq!(counter.commit().differences, 1);
        assert_eq!(counter.ask(b"."), "3");
        assert_eq!(counter.ask_after_failover(), "4");
    });
    on_its_own_thread.join().unwrap();
}
