//! The load generator. It checks every answer, and reconnects only if it is told to be impatient.
//!
//! Each key is used on one connection only, and a write returns the value that it replaces. So there
//! is exactly one right answer to every request, and a lost or repeated write shows in the next
//! answer for its key, at the latest in the final read-back. `dispatch`'s answers must also form one
//! unbroken chain. A service must therefore have no other client while a load runs on it.

mod arrivals;
mod chain;
mod checker;
mod codec;
mod command;
mod connection;
mod dump;
mod history;
mod outages;
mod plan;
mod prepare;
mod report;
mod service;
mod worker;

use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

pub use self::codec::Request;
pub use self::command::{Arguments, command};
pub use self::dump::write_redis_dump;
pub use self::history::{Entry, Link, check_saved, read_history};
use self::outages::Outages;
pub use self::plan::{Impatience, Plan, Protocol, Target};
pub use self::prepare::{dirtied_bytes, preload};
pub use self::report::{
    Figures, Latency, Report, Second, ServiceReport, Stall, Violation, ViolationKind, Wait,
};
use self::service::Service;
use self::worker::Worker;

/// How often a caller that waits looks at the workers' progress.
const GLANCE: Duration = Duration::from_millis(5);

/// What the workers and their caller share.
#[derive(Default)]
struct Progress {
    stop: AtomicBool,
    /// Services whose connections have all been opened, or have failed.
    started: AtomicUsize,
    /// Overrides every service's rate, unless it is zero.
    rate: AtomicU32,
    outages: Arc<Outages>,
}

/// Of one service's main connections.
#[derive(Default)]
struct Counts {
    /// Those that were sent on schedule.
    requests: AtomicU64,
    answers: AtomicU64,
}

/// A load that is running. Its threads are in the network namespace of the thread that started it.
pub struct Load {
    progress: Arc<Progress>,
    counts: Vec<Arc<Counts>>,
    patience: Duration,
    workers: Vec<Worker>,
    recorder: Option<JoinHandle<Result<()>>>,
    witness: fn(&Report),
}

impl Load {
    /// Returns once every target is preloaded, and requests flow on all long-lived connections.
    pub fn start(targets: &[Target], plan: &Plan) -> Result<Self> {
        ensure!(!targets.is_empty(), "name at least one target, such as redis://10.200.0.1:6379");
        plan.check(targets)?;
        let most_files = getrlimit(Resource::Nofile).maximum;
        setrlimit(Resource::Nofile, Rlimit { current: most_files, maximum: most_files })?;
        let prepared = prepare::prepare_all(targets, plan)?;

        let (entries, recorded) = mpsc::channel();
        let recorder = plan.history.as_deref().map(|path| history::record(path, recorded)).transpose()?;
        let (progress, plan) = (Arc::new(Progress::default()), Arc::new(plan.clone()));
        let threads = plan
            .threads
            .unwrap_or_else(|| thread::available_parallelism().map_or(1, usize::from).div_ceil(4));
        let mut shares: Vec<Vec<Service>> =
            (0..threads.clamp(1, targets.len())).map(|_| Vec::new()).collect();
        let mut counts = Vec::new();
        for (index, (target, prepared)) in targets.iter().zip(prepared).enumerate() {
            let history = recorder.as_ref().map(|_| entries.clone());
            let service = Service::new(index, *target, prepared, plan.clone(), progress.clone(), history)?;
            counts.push(service.counts());
            let share = index % shares.len();
            shares[share].push(service);
        }
        let workers = shares
            .into_iter()
            .map(|share| Worker::start(share, progress.clone(), plan.closed_loop.is_none()))
            .collect::<Result<_>>()?;
        let load = Self { progress, counts, patience: plan.patience, workers, recorder, witness: |_| {} };
        while load.progress.started.load(Ordering::Relaxed) < targets.len() && !load.has_ended() {
            thread::sleep(GLANCE);
        }
        Ok(load)
    }

    /// Has [`Load::finish`] show its report to `witness` too.
    pub fn witnessed_by(mut self, witness: fn(&Report)) -> Self {
        self.witness = witness;
        self
    }

    /// Whether nothing is left to do, because every connection has failed.
    pub fn has_ended(&self) -> bool {
        self.workers.iter().all(Worker::has_ended)
    }

    /// The answers so far from each target, on its main connections.
    pub fn answers(&self) -> Vec<u64> {
        self.counts.iter().map(|counts| counts.answers.load(Ordering::Relaxed)).collect()
    }

    /// The requests that have so far been due at each target.
    pub fn requests(&self) -> Vec<u64> {
        self.counts.iter().map(|counts| counts.requests.load(Ordering::Relaxed)).collect()
    }

    /// From now on every target gets this many requests a second, or with zero its own rate again.
    pub fn set_rate(&self, rate: u32) {
        self.progress.rate.store(rate, Ordering::Relaxed);
    }

    /// From now on the targets need not answer, because more has failed than they are meant to survive.
    pub fn outage_begins(&self) {
        self.progress.outages.begin(Instant::now());
    }

    /// From now on they can serve again, and the plan's `max_stall` counts for whatever still waits.
    pub fn outage_ends(&self) {
        self.progress.outages.end(Instant::now());
    }

    /// Waits until every target has given this many more answers. Fails if none comes for the plan's
    /// patience; [`Load::finish`] then says why.
    pub fn wait_for_answers(&self, count: u64) -> Result<()> {
        let goals: Vec<_> = self.answers().iter().map(|answers| answers + count).collect();
        let missing =
            || goals.iter().zip(self.answers()).map(|(goal, got)| goal.saturating_sub(got)).sum::<u64>();
        let (mut left, mut since) = (missing(), Instant::now());
        while left > 0 {
            ensure!(since.elapsed() < self.patience && !self.has_ended(), "{left} answers did not come");
            thread::sleep(GLANCE);
            if std::mem::replace(&mut left, missing()) != left {
                since = Instant::now();
            }
        }
        Ok(())
    }

    /// Stops asking, waits for what is unanswered, and reads back every key that was written.
    pub fn finish(mut self) -> Result<Report> {
        self.stop();
        let mut outcomes = Vec::new();
        for worker in std::mem::take(&mut self.workers) {
            outcomes.extend(worker.join()?);
        }
        if let Some(recorder) = self.recorder.take() {
            recorder.join().ok().context("the history's writer failed")??;
        }
        Ok(Report::of(outcomes)).inspect(self.witness)
    }

    fn stop(&self) {
        self.progress.stop.store(true, Ordering::Relaxed);
        self.workers.iter().for_each(Worker::wake);
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        self.stop();
    }
}
