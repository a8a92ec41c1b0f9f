//! No write is lost while threads race on the same pages, or a family of processes shares them, across cuts and
//! failovers, however writes are tracked.

use std::time::{Duration, Instant};

use image::Image;
use libtest_mimic::Trial;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use sandbox::{Cut, ExitStatus, Purpose, Sandbox, Stream, Warmer};

use crate::embedded::{self, run_for};
use crate::hangs::HangGuard;
use crate::programs::{compile, folder};

/// A program, and how many steps it takes.
pub const RACING: (&str, &str) = ("sandbox/racing_memory.c", "6000");
pub const FAMILY: (&str, &str) = ("sandbox/family_memory.c", "150");
pub const SIBLINGS: (&str, &str) = ("sandbox/siblings.c", "1500");
pub const CROWD: (&str, &str) = ("sandbox/crowd.c", "600");
pub const SHARED_HEAP: (&str, &str) = ("sandbox/shared_heap.c", "60");

pub const FIRST_FURTHER_SEED: u64 = 100;

// `UNDERSTUDY_MEMORY_SEEDS=N` adds N seeds of each memory test, half of them with whole scrubs. Off because each
// takes about 25 s of a core. Set it after any change to write tracking. See journal/bugs/moved-page.md.
pub fn further_seeds() -> impl Iterator<Item = u64> {
    let count =
        std::env::var("UNDERSTUDY_MEMORY_SEEDS").map_or(0, |it| it.parse().expect("a number of seeds"));
    (FIRST_FURTHER_SEED..).take(count)
}

pub fn all() -> Vec<Trial> {
    let mut trials = crate::trials![
        no_logged_write_is_lost,
        nothing_stale_survives_in_a_warm_sandbox,
        each_process_of_a_family_sees_only_its_own_writes,
        a_child_sees_nothing_of_the_one_whose_host_process_it_gets,
        children_that_pass_host_processes_on_keep_their_memory,
        no_write_is_lost_in_a_large_heap_that_children_share,
        no_write_is_lost_on_a_host_that_refuses_fault_logs,
    ];
    trials.extend(further_seeds().flat_map(|seed| {
        [RACING, FAMILY, SIBLINGS, CROWD, SHARED_HEAP].map(|program| {
            crate::trial(module_path!(), &format!("{}::seed_{seed}", program.0), move || race(program, seed))
        })
    }));
    trials
}

fn no_logged_write_is_lost() {
    [1, 2, 4].into_iter().for_each(|seed| race(RACING, seed));
}

fn each_process_of_a_family_sees_only_its_own_writes() {
    race(FAMILY, 1);
}

fn a_child_sees_nothing_of_the_one_whose_host_process_it_gets() {
    race(SIBLINGS, 1);
}

fn children_that_pass_host_processes_on_keep_their_memory() {
    race(CROWD, 1);
}

fn no_write_is_lost_in_a_large_heap_that_children_share() {
    race(SHARED_HEAP, 1);
}

fn no_write_is_lost_on_a_host_that_refuses_fault_logs() {
    embedded::on_a_host_that_refuses(libc::SYS_perf_event_open, || {
        assert!(!sandbox::can_track_without_traps().unwrap());
        race(RACING, 3);
        race(FAMILY, 2);
        race((SHARED_HEAP.0, "10"), 2);
    });
}

fn nothing_stale_survives_in_a_warm_sandbox() {
    race_with(Some(Warmer::default()), (FAMILY.0, "100000000"), 1);
}

pub fn race(program: (&str, &str), seed: u64) {
    race_with(None, program, seed);
}

/// With a warmer it ends after some failovers. Each finds the sandbox made as far as it happens to be, from
/// footprints that grow ever older.
pub fn race_with(mut warmer: Option<Warmer>, (source, steps): (&str, &str), seed: u64) {
    const WARM_FAILOVERS: u32 = 12;
    let blobs = tempfile::tempdir().unwrap();
    let program = compile(&folder(source));
    let setup = embedded::setup(&["/race", &seed.to_string(), steps], &[(&program, "/race")], blobs.path());
    let (mut sandbox, mut backup) = (embedded::start(setup.clone()), Image::new().unwrap());
    let mut warmers_time = Instant::now();
    let (mut random, mut guard, mut failovers) = (StdRng::seed_from_u64(seed), HangGuard::new(), 0);
    loop {
        guard.check().unwrap();
        // Now and then an epoch is long enough to overrun a fault log.
        let longest = if random.random_ratio(1, 40) { 30_000 } else { 1_000 };
        run_for(&mut sandbox, Duration::from_micros(random.random_range(0..longest))).unwrap();
        let index = sandbox.image().index() + 1;
        if seed >= FIRST_FURTHER_SEED
            && seed.is_multiple_of(2)
            && index.is_multiple_of(16)
            && source != SHARED_HEAP.0
        {
            sandbox.scrub(u64::MAX);
        }
        let cut = sandbox.cut(index).unwrap();
        assert_sound(&cut);
        // A fast machine may be done before chance has brought one.
        let is_due =
            index > 1 && random.random_ratio(1, 60) || index >= 20 && failovers == 0 && warmer.is_none();
        let warm = warmer.as_mut().filter(|_| is_due).and_then(Warmer::take);
        if is_due && warm.is_some() == warmer.is_some() {
            // That epoch is lost, the backup becomes the primary, and the primary its backup.
            let mut exchange = |mut demoted: Image| {
                demoted.roll_back();
                Ok(std::mem::replace(&mut backup, demoted))
            };
            sandbox = if warm.is_some() {
                let image = exchange(sandbox.into_image()).unwrap();
                Sandbox::restore_in(warm, Purpose::GoOn, setup.clone(), image).map_err(|it| it.error).unwrap()
            } else {
                sandbox.replace_image(exchange).unwrap()
            };
            failovers += 1;
            continue;
        }
        sandbox.image_mut().settle(index);
        backup.apply(index, &cut.epoch).unwrap();
        if !cut.output.console.is_empty() {
            guard.note_step();
        }
        warmers_time += Duration::from_millis(100);
        warmer.iter_mut().for_each(|warmer| warmer.tend(warmers_time, Some(&backup), &setup.blobs));
        if cut.output.exit.is_some() || warmer.is_some() && failovers == WARM_FAILOVERS {
            break;
        }
    }
    assert!(failovers > 0);
}

/// An epoch that is then lost counts too: the program saw that memory.
fn assert_sound(cut: &Cut) {
    for (stream, said) in &cut.output.console {
        let is_progress = *stream == Stream::Output && said.iter().all(|byte| *byte == b'.');
        assert!(is_progress, "{}", String::from_utf8_lossy(said));
    }
    assert!(matches!(cut.output.exit, None | Some(ExitStatus::Exited(0))), "{:?}", cut.output.exit);
    assert_eq!(cut.differences, 0);
}
