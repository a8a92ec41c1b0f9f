//! What a crowd of workers shares costs the host once, and not once for each.

use libtest_mimic::Trial;
use sandbox::Sandbox;

use crate::charges::family_of;
use crate::embedded;
use crate::programs::{Running, compile, folder, sandbox_with};
use crate::restoring::run_until;

const WORKERS: u64 = 24;

pub fn all() -> Vec<Trial> {
    crate::trials![
        workers_share_a_table_that_their_parent_has_rewritten,
        reading_a_shared_heap_takes_no_page_table_for_all_of_it,
        what_they_write_after_reading_outlasts_a_failover,
    ]
}

fn workers_share_a_table_that_their_parent_has_rewritten() {
    let (used, rewritten) = (kilobytes_after_reading("inherited", "RssAnon:"), 8 << 10);
    assert!(used < WORKERS * rewritten / 2, "{used} kB");
}

fn reading_a_shared_heap_takes_no_page_table_for_all_of_it() {
    let (used, for_all_of_it) = (kilobytes_after_reading("shared", "VmPTE:"), 512);
    let is_bounded = used < WORKERS * for_all_of_it;
    assert!(is_bounded || !sandbox::can_track_without_traps().unwrap(), "{used} kB");
}

fn kilobytes_after_reading(table: &str, line: &str) -> u64 {
    kilobytes_after_a_step("sandbox/workers.c", &[table, "stay"], line)
}

/// Sums a line of the host's `status` over the sandbox's processes, once the program has printed a dot.
pub fn kilobytes_after_a_step(source: &str, arguments: &[&str], line: &str) -> u64 {
    let program = compile(&folder(source));
    let mut running = Running::start(sandbox_with(&[], &program).args(arguments));
    running.wait_for("the reading", |it| it.stdout().contains('.').then_some(()));
    let figure = |pid| {
        let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
        status.split_once(line)?.1.split_whitespace().next()?.parse::<u64>().ok()
    };
    family_of(running.pid()).into_iter().filter(|pid| *pid != running.pid()).filter_map(figure).sum()
}

fn what_they_write_after_reading_outlasts_a_failover() {
    let (blobs, program) = (tempfile::tempdir().unwrap(), compile(&folder("sandbox/workers.c")));
    for table in ["inherited", "shared"] {
        let setup = embedded::setup(&["/workers", table], &[(&program, "/workers")], blobs.path());
        let mut sandbox = embedded::start(setup.clone());
        await_step(&mut sandbox);
        sandbox.give_input(b"w");
        await_step(&mut sandbox);

        let mut copy = image::Image::new().unwrap();
        sandbox.image().export(0).for_each(|chunk| _ = copy.import(&chunk).unwrap());
        drop(sandbox);
        let mut sandbox = Sandbox::restore(setup, copy).map_err(|failure| failure.error).unwrap();
        sandbox.give_input(b"c");
        await_step(&mut sandbox);
    }
}

fn await_step(sandbox: &mut Sandbox) {
    run_until(sandbox, |cut| {
        cut.output.console.iter().inspect(|(_, said)| assert_eq!(String::from_utf8_lossy(said), ".")).count()
            > 0
    });
}
