//! Runs the real replica, gateway, failure detector and control's decisions under a fake network, disk and clock. A seed replays a run.
//!
//! One service lives on five machines, behind two gateways, with three clients. `scenario` says what happens
//! to it and how soon it must serve again, and `oracle` checks the safety promises at every step.

#![forbid(unsafe_code)]

mod clients;
mod control;
mod controller;
mod daemon;
mod disk;
mod edge;
mod endings;
mod etcd;
mod faults;
mod files;
mod groups;
mod host;
mod last_requests;
mod lives;
mod loading;
mod machine;
mod network;
mod old_bytes;
mod operator;
mod oracle;
mod packets;
mod program;
mod requests;
mod ruin;
mod sandbox;
mod scenario;
#[cfg(test)]
mod scripts;
mod sizes;
mod slow_cores;
mod slow_syncs;
mod world;

use std::collections::BTreeSet;
use std::ops::Range;
use std::panic;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

pub use ruin::Mix;
pub use sizes::Replicas;

/// Here, so that the tests have it too.
#[global_allocator]
static HEAP: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Clone, Copy, Debug, Default)]
pub struct Options {
    /// Print what happens.
    pub trace: bool,
    /// Damage messages after they have been authenticated. No promise holds then, but nothing may panic.
    pub garble: bool,
    /// Play only the faults that leave an old disk's marker as the one guard. At random they seldom come together.
    // Shows that the marker is needed; the gain was not measured. Off because no other fault is then played.
    // Only the test of that guard turns it on. See journal/decisions/defaults.md.
    pub tries_markers: bool,
    /// Storms also bring backlogs of files, and losses of base files.
    pub troubles_files: bool,
    /// Storms also bring machines that lose most of their CPU.
    pub slows_cores: bool,
    /// Each episode of `old-bytes` is a busy primary's, beside near gateways and a crowd of impatient clients.
    // Makes a run in which steps could breed steps about 50 times likelier. Off because no other episode is then
    // played. Only the test of that guard turns it on. See journal/bugs/lost-last-requests.md.
    pub tries_crowds: bool,
    /// Each episode of `old-bytes` is a frozen gateway's, beside a far one and a crowd of impatient clients.
    // Makes a run in which a probe's answer is overtaken about 40 times likelier. Off because no other episode is then
    // played. Only the test of that guard turns it on. See journal/bugs/input-round-the-horizon.md.
    pub tries_probes: bool,
    /// Processes take part before they have loaded their images.
    pub loads_late: bool,
    pub mix: Mix,
    pub replicas: Replicas,
}

/// What a run that passed went through.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    pub answers: u64,
    pub promotions: u64,
    pub copies: u64,
    /// Those of them that went on from a copy which the node had given up.
    pub kept_copies_used: u64,
    pub recoveries: u64,
    /// Replicas that `reconcile` has chosen to move.
    pub moves: u64,
    /// Requests that were sent together with a reset during a fault, and carried out. Some had lain in a frozen gateway.
    pub last_requests: u64,
    pub frozen_last_requests: u64,
    /// The stages of the program's life at which a primary was made to fail.
    pub failed_stages: BTreeSet<&'static str>,
    /// Processes that kept the vote of the one before them.
    pub resumptions: u64,
    /// How often a primary was told to leave a slow machine.
    pub flights: u64,
    /// Steps of a load during which the replica was a voter, and followed a primary.
    pub early_votes: u64,
    /// Rallies that went on without some voter's disk.
    pub partial_rallies: u64,
    /// Whether the run ended early, in the loss that nothing can notice.
    pub ended_in_undetectable_loss: bool,
    /// Whether it ended early because every copy was destroyed.
    pub ended_with_no_copy: bool,
    /// The longest stall under each fault that came alone, by the fault's name.
    pub stalls: Vec<(&'static str, Duration)>,
    /// With slow syncs: how many came one after another between each restart and its first answer.
    pub syncs_in_a_row: Vec<(&'static str, u32)>,
}

/// A promise that was broken, or a panic.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Failure(pub String);

pub fn run(seed: u64, options: Options) -> Result<Summary, Failure> {
    panic::catch_unwind(|| scenario::play(seed, options)).unwrap_or_else(|panic| {
        let text =
            panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        Err(Failure(format!("panic: {}", text.unwrap_or("no message"))))
    })
}

/// Runs each seed, on every core. The outcomes are in the order of their seeds.
pub fn run_all(seeds: Range<u64>, options: Options) -> Vec<(u64, Result<Summary, Failure>)> {
    let next = AtomicU64::new(seeds.start);
    let work = || {
        let claimed = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
        claimed
            .take_while(|seed| *seed < seeds.end)
            .map(|seed| (seed, run(seed, options)))
            .collect::<Vec<_>>()
    };
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let mut outcomes: Vec<_> = std::thread::scope(|scope| {
        let workers: Vec<_> = (0..cores).map(|_| scope.spawn(work)).collect();
        workers.into_iter().flat_map(|worker| worker.join().expect("runs catch their panics")).collect()
    });
    outcomes.sort_by_key(|(seed, _)| *seed);
    outcomes
}
