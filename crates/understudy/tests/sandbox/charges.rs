//! A program's CPU time, against the host's own count.

use std::time::Duration;

use libtest_mimic::Trial;
use rustix::process::{Pid, Signal, kill_process};

use crate::programs::{Running, compile, folder, sandbox_with};

pub fn all() -> Vec<Trial> {
    crate::trials![
        a_freeze_is_not_charged,
        a_freeze_costs_no_thread_its_turn,
        a_limit_on_cpu_time_strikes_in_time_with_two_threads,
        rdtsc_counts_at_the_rate_in_cpuinfo,
    ]
}

fn start(case: &str) -> Running {
    Running::start(sandbox_with(&["--cpus", "3"], &compile(&folder("sandbox/charges.c"))).arg(case))
}

pub fn family_of(pid: Pid) -> Vec<Pid> {
    let threads = std::fs::read_dir(format!("/proc/{pid}/task")).unwrap();
    let lists = threads.flat_map(|thread| std::fs::read_to_string(thread.unwrap().path().join("children")));
    let children = String::from_iter(lists);
    let children = children.split_whitespace().flat_map(|child| Pid::from_raw(child.parse().unwrap()));
    children.flat_map(family_of).chain([pid]).collect()
}

/// Rounded up.
fn cpu_seconds_of(pid: Pid) -> f64 {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).unwrap();
    let user_and_system = stat.rsplit(')').next().unwrap().split_whitespace().skip(11).take(2);
    user_and_system.map(|ticks| (ticks.parse::<f64>().unwrap() + 1.0) / 100.0).sum()
}

fn freeze(family: &[Pid], span: Duration) {
    family.iter().for_each(|&pid| kill_process(pid, Signal::STOP).unwrap());
    std::thread::sleep(span);
    family.iter().for_each(|&pid| kill_process(pid, Signal::CONT).unwrap());
}

/// As under a CPU limit. If freezes counted as computing, about one in thirteen would have a thread passed.
fn a_freeze_costs_no_thread_its_turn() {
    let program = compile(&folder("sandbox/charges.c"));
    let mut running = Running::start(sandbox_with(&["--cpus", "1"], &program).arg("count_disorder"));
    running.wait_for("its threads", |it| it.stdout().contains("serving").then_some(()));
    let (family, span) = (family_of(running.pid()), Duration::from_millis(3));
    for _ in 0..300 {
        freeze(&family, span);
        std::thread::sleep(span);
    }
    kill_process(running.pid(), Signal::TERM).unwrap();
    let bad_rounds: u32 = running.wait_for("its report", |it| it.stdout().lines().nth(1)?.parse().ok());
    assert!(bad_rounds < 8, "300 freezes had a thread passed in {bad_rounds} rounds");
}

fn a_freeze_is_not_charged() {
    let mut running = start("report_when_told");
    running.wait_for("its threads", |it| it.stdout().contains("computing").then_some(()));
    let family = family_of(running.pid());
    freeze(&family, Duration::from_secs(1));
    kill_process(running.pid(), Signal::TERM).unwrap();
    let charged: f64 = running.wait_for("its report", |it| it.stdout().lines().nth(1)?.parse().ok());
    let used: f64 = family.into_iter().map(cpu_seconds_of).sum();
    assert!(charged <= used, "it was charged {charged} s, and the host has counted {used}");
}

fn a_limit_on_cpu_time_strikes_in_time_with_two_threads() {
    start("a_limit_strikes_in_time").finish().expect_success();
}

fn rdtsc_counts_at_the_rate_in_cpuinfo() {
    start("the_counter_has_the_stated_rate").finish().expect_success();
}
