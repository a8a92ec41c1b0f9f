//! Whatever a program makes many of, no record is long, and all that replicas keep for it goes when it does.
//!
//! `UNDERSTUDY_MULTIPLY=N` makes N times as many, up to each thing's limit. A cut that waits a second then fails too.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use image::Image;
use libtest_mimic::Trial;
use state::{Kind, RecordSource};

use crate::counter::Counter;
use crate::embedded::run_for;
use crate::hangs::HangGuard;
use crate::programs::{Running, cases_of, compile, folder, sandbox_with};

/// As `multiplying.c` calls them, with how many it makes, and how many it may.
const THINGS: [(&str, u64, u64); 15] = [
    ("blocks", 1000, 100_000),
    ("live_blocks", 500, 100_000),
    ("sparse_pages", 1000, 100_000),
    ("pages_of_a_memfd", 500, 100_000),
    ("guarded_stacks", 4000, 240_000),
    ("replaced_stacks", 4000, 240_000),
    ("opened_stacks", 4000, 240_000),
    ("workers", 40, 4000),
    ("threads", 200, 30_000),
    ("descriptors", 2000, 500_000),
    ("sockets", 4000, 200_000),
    ("watched_and_locked_files", 2000, 65_000),
    ("timers", 1000, 100_000),
    ("queued_signals", 1000, 100_000),
    ("message_queues", 2000, 4000),
];
const AREAS: Kind = Kind(18);
const LONGEST_RECORD: usize = 256 << 10;
/// For stacks and buffers that a first round has left untouched.
const SLACK: u64 = 256 << 10;

pub fn all() -> Vec<Trial> {
    let factor = std::env::var("UNDERSTUDY_MULTIPLY").ok().map(|it| it.parse::<u64>().unwrap());
    let churns = THINGS.map(|(thing, count, most)| {
        crate::trial(module_path!(), &format!("nothing_is_left_of_many::{thing}"), move || {
            let longest_wait = churn(thing, most.min(count * factor.unwrap_or(1)));
            assert!(factor.is_none() || longest_wait < Duration::from_secs(1), "a cut took {longest_wait:?}");
        })
    });
    let others = crate::trials![
        epochs_are_cut_while_one_call_changes_many_areas,
        epochs_are_cut_while_many_areas_are_inherited_and_dropped,
        forks_end_when_their_tables_reach_the_limit,
        the_page_tables_of_processes_that_share_a_heap_follow_from_the_limit,
    ];
    let program = compile(&folder("sandbox/long_maps.c"));
    let forks = cases_of(&program).into_iter().map(|case| {
        let mut command = sandbox_with(&["--restore-every", "50ms"], &program);
        command.arg(&case);
        crate::trial(module_path!(), &case, move || {
            _ = Running::start(&mut command).finish().expect_success()
        })
    });
    churns.into_iter().chain(others).chain(forks).collect()
}

struct Program {
    counter: Counter,
    longest_wait: Duration,
}

impl Program {
    fn start(thing: &str, count: u64, memory: u64) -> Self {
        let command = ["/counter", thing, &count.to_string()];
        let counter =
            Counter::start_with("sandbox/multiplying.c", &command, |program| program.memory = memory);
        Self { counter, longest_wait: Duration::ZERO }
    }

    /// Cuts epochs until the program says something, and has each seen.
    fn answer_to(&mut self, order: u8, mut look: impl FnMut(&Image)) -> String {
        let mut guard = HangGuard::new();
        self.counter.sandbox.give_input(&[order]);
        loop {
            guard.check().unwrap();
            let began = Instant::now();
            run_for(&mut self.counter.sandbox, Duration::from_millis(1)).unwrap();
            let said = self.counter.commit().output.console;
            self.longest_wait = self.longest_wait.max(began.elapsed());
            look(&self.counter.backup);
            if !said.is_empty() {
                return String::from_utf8(said.into_iter().flat_map(|(_, bytes)| bytes).collect()).unwrap();
            }
        }
    }

    fn carry_out(&mut self, orders: &str) {
        for order in orders.bytes() {
            assert_eq!(self.answer_to(order, |_| {}), ".", "at {}", char::from(order));
        }
    }

    /// Bytes of each kind, on the primary and on its backup. A live granule takes a page of page tables.
    fn kept(&self) -> [u64; 8] {
        let Counter { sandbox, backup, .. } = &self.counter;
        let [[a, b, c], [d, e, f]] =
            [sandbox.image(), backup].map(|it| [it.touched_bytes(), it.table_bytes(), it.metadata_bytes()]);
        [a, b, c, d, e, f, sandbox.memory_bytes(), sandbox.live_granules() as u64 * image::PAGE]
    }
}

fn churn(thing: &str, count: u64) -> Duration {
    let mut program = Program::start(thing, count, 4 << 30);
    program.carry_out("morcef");
    let before = program.kept();

    program.carry_out("m");
    let counted = program.counter.sandbox.memory_bytes();
    program.carry_out("o");
    assert!(program.counter.sandbox.memory_bytes() < counted + SLACK, "the text of /proc counts");
    let image = &program.counter.backup;
    assert!(image.table_bytes() < image.touched_bytes() / 2, "{} bytes of tables", image.table_bytes());
    for (key, value) in (0..=u8::MAX).flat_map(|kind| image.records(Kind(kind))) {
        assert!(value.len() <= LONGEST_RECORD, "{key:?} has {} bytes", value.len());
    }
    program.counter = program.counter.fail_over();
    program.carry_out("rfmfmf");

    // Granules that have been emptied go a few at each cut.
    let has_shrunk =
        |program: &Program| before.iter().zip(program.kept()).all(|(old, new)| new <= old + SLACK);
    let stays = (0..count).all(|_| {
        program.counter.commit();
        !has_shrunk(&program)
    });
    assert!(!stays, "{before:?} has grown to {:?}", program.kept());
    program.longest_wait
}

fn epochs_are_cut_while_one_call_changes_many_areas() {
    for thing in ["guarded_stacks", "replaced_stacks", "opened_stacks"] {
        let (mut program, mut counts) = (Program::start(thing, 10_000, 1 << 30), BTreeSet::new());
        program.carry_out("m");
        assert_eq!(program.answer_to(b'f', |image| _ = counts.insert(image.records(AREAS).count())), ".");
        assert!(counts.range(1000..19_000).next().is_some(), "{thing}: only {counts:?} areas were seen");
    }
}

fn epochs_are_cut_while_many_areas_are_inherited_and_dropped() {
    let mut program = Program::start("guarded_stacks", 20_000, 1 << 30);
    program.carry_out("m");
    let own = program.counter.backup.records(AREAS).count();
    for order in *b"ce" {
        let mut counts = Vec::new();
        assert_eq!(program.answer_to(order, |image| counts.push(image.records(AREAS).count())), ".");
        program.counter = program.counter.fail_over();
        let mut guard = HangGuard::new();
        while counts.last() > Some(&own) {
            guard.check().unwrap();
            run_for(&mut program.counter.sandbox, Duration::from_millis(1)).unwrap();
            program.counter.commit();
            counts.push(program.counter.backup.records(AREAS).count());
        }
        let is_partial = |count: usize| (own + 1000..2 * own - 1000).contains(&count);
        let steps = || counts.windows(2).filter(|pair| is_partial(pair[1]));
        assert!(steps().any(|it| it[0] < it[1]) && steps().any(|it| it[0] > it[1]), "{counts:?}");
    }
}

/// No child has a page of its own in the heap, and each needs to know of all its granules.
fn forks_end_when_their_tables_reach_the_limit() {
    const LIMIT: u64 = 32 << 20;
    for granules in [2000, 6000] {
        let mut program = Program::start("idle_children", granules, LIMIT);
        let said = program.answer_to(b'm', |image| assert!(image.table_bytes() < LIMIT + LIMIT / 4));
        assert!(
            said.contains("Cannot allocate memory") || said.contains("passed the memory limit"),
            "{said}"
        );
    }
}

/// All together would take 480 MB.
fn the_page_tables_of_processes_that_share_a_heap_follow_from_the_limit() {
    let kilobytes_in = |child: &str| {
        let status = std::fs::read_to_string(format!("/proc/{child}/status")).ok()?;
        status.split_once("VmPTE:")?.1.split_whitespace().next()?.parse::<u64>().ok()
    };
    // Host processes are children of the thread that made the sandbox.
    let on_its_own_thread = std::thread::spawn(move || {
        let mut program = Program::start("readers", 60, 64 << 20);
        program.carry_out("m");
        let children = std::fs::read_to_string("/proc/thread-self/children").unwrap();
        children.split_whitespace().filter_map(kilobytes_in).sum::<u64>() >> 10
    });
    let megabytes = on_its_own_thread.join().unwrap();
    assert!(megabytes < 400 || !sandbox::can_track_without_traps().unwrap(), "{megabytes} MB");
}
