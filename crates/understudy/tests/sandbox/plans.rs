//! Any legal plan for a fault is right. The programs that check their own memory run with plans and tiny thresholds
//! that are drawn from a seed, and the sandbox checks its invariants at each cut.

use libtest_mimic::Trial;
use sandbox::Warmer;

use crate::racing::{
    self, CROWD, FAMILY, FIRST_FURTHER_SEED, RACING, SHARED_HEAP, SIBLINGS, race, race_with,
};
use crate::{embedded, increments};

/// A name, and a test that takes a seed.
type Case = (&'static str, fn(u64));

const CASES: [Case; 8] = [
    ("racing_threads_lose_no_write", |seed| race((RACING.0, "2000"), seed)),
    ("each_process_of_a_family_sees_only_its_own_writes", |seed| race((FAMILY.0, "60"), seed)),
    ("a_child_sees_nothing_of_its_siblings", |seed| race((SIBLINGS.0, "300"), seed)),
    ("a_crowd_of_children_keeps_its_memory", |seed| race((CROWD.0, "200"), seed)),
    ("a_shared_heap_loses_no_write", |seed| race((SHARED_HEAP.0, "15"), seed)),
    ("nothing_stale_survives_in_a_warm_sandbox", |seed| {
        race_with(Some(Warmer::default()), (FAMILY.0, "100000000"), seed)
    }),
    ("increments_match_what_the_program_sees", increments::compare),
    ("no_write_is_lost_where_writes_trap", |seed| {
        embedded::on_a_host_that_refuses(libc::SYS_perf_event_open, move || {
            sandbox::draw_memory_plans(seed);
            race((RACING.0, "1000"), seed);
            race((FAMILY.0, "30"), seed);
            race((SHARED_HEAP.0, "5"), seed);
        })
    }),
];

pub fn all() -> Vec<Trial> {
    // An even seed from this one on also has whole scrubs.
    let seeds = [FIRST_FURTHER_SEED].into_iter().chain(racing::further_seeds().map(|seed| seed + 1));
    let trials = seeds.flat_map(|seed| {
        CASES.map(|(name, case)| {
            crate::trial(module_path!(), &format!("with_drawn_plans_{name}::seed_{seed}"), move || {
                // The choice stays with its thread.
                let drawing = std::thread::spawn(move || {
                    sandbox::draw_memory_plans(seed);
                    case(seed);
                });
                drawing.join().unwrap();
            })
        })
    });
    trials.collect()
}
