//! What a run prints. Often only its end is kept, so what matters most comes last.

use std::cmp::Reverse;

use crate::host::{self, Times};
use crate::running::Outcome;

/// Tests that come this near to the promised 3 s are the next to fail.
const LONG_WAIT_MS: u64 = 2000;
/// The letters that all failures' messages share, and the least that one gets.
const ALL_MESSAGES: usize = 4000;
const SHORTEST_MESSAGE: usize = 250;

pub fn print_progress(outcome: &Outcome, done: usize, all: usize) {
    let Outcome { job, verdicts, seconds, cores, times, .. } = outcome;
    let word = match (verdicts.failures.len(), verdicts.passed) {
        (0, 0) => "skipped",
        (0, _) => "ok",
        _ => "FAILED",
    };
    let busy = times.busy / seconds;
    println!("{done:3}/{all} {word:7} {seconds:5.1} s, {busy:4.1} of {cores:2} cores  {}", job.name);
    verdicts.marks.iter().for_each(|mark| println!("        {mark}"));
}

/// Returns whether all went well.
pub fn print_end(outcomes: &[Outcome], cores: usize, seconds: f64, times: Times) -> bool {
    let mut near = Vec::from_iter(outcomes.iter().filter(|it| it.verdicts.longest_wait_ms > LONG_WAIT_MS));
    near.sort_by_key(|it| Reverse(it.verdicts.longest_wait_ms));
    println!("\nTests in which a client waited over {LONG_WAIT_MS} ms: {}", near.len());
    for Outcome { job, verdicts, .. } in near {
        let mark = if verdicts.marks.is_empty() { "" } else { " (a known bug)" };
        println!("{:6} ms  {}{mark}", verdicts.longest_wait_ms, job.name);
    }

    let sum = |count: fn(&Outcome) -> usize| outcomes.iter().map(count).sum::<usize>();
    let failed = sum(|it| it.verdicts.failures.len());
    for Outcome { verdicts, log, seconds, cores, times, .. } in outcomes {
        for failure in &verdicts.failures {
            let message = failure.message.replace('\n', " | ");
            let end = message.floor_char_boundary((ALL_MESSAGES / failed).max(SHORTEST_MESSAGE));
            println!("\nFAILED {} {}\n  {}", failure.test, failure.seeds.join(" "), &message[..end]);
        }
        if !verdicts.failures.is_empty() {
            println!("  {seconds:.0} s on {cores} cores, {:.1} s stolen; {}", times.stolen, log.display());
        }
    }

    let Times { busy, stolen } = times;
    println!("\n{}", host::describe());
    println!("{seconds:.0} s on {cores} cores, which were busy for {busy:.0} s and had {stolen:.1} s stolen");
    let (passed, skipped) = (sum(|it| it.verdicts.passed), sum(|it| it.verdicts.skipped));
    println!("{passed} passed, {failed} failed, {skipped} skipped");
    failed == 0
}
