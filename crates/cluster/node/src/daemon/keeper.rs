//! The thread that keeps one replica's process running, and listens to it.
//!
//! A process that dies, is stopped or gets stuck is a machine fault for its service alone: heartbeats
//! report it as failed, so its peers take over, and a new process joins them as a backup.

use std::collections::HashMap;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::process::Child;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use hosting::blob_requests;
use hosting::channel::{Channel, Copying, Life, Notice, Order};
use image::BlobWriter;
use jail::Jail;
use rustix::process::{Pid, PidfdFlags, WaitId, WaitIdOptions};

use super::Daemon;
use super::hosted::{Condition, Hosted, Line, Process};
use super::jailer::Cell;
use crate::{Counters, ReplicaRole, Report};

/// Only a primary's failure holds up clients, so only busy primaries are asked often.
const PING_PRIMARY: Duration = Duration::from_millis(250);
const PING_OTHERS: Duration = Duration::from_secs(1);
/// A primary with fewer epochs a second than this is quiet, on a node with more replicas than that. Watching
/// it closely would cost more than its requests do.
const QUIET_EPOCHS: f64 = 5.0;
const FEW_REPLICAS: usize = 12;
/// Lateness is counted in these steps, and not by the clock, so a pause of the whole machine is one step.
const STEP: Duration = Duration::from_millis(100);
const STEPS_UNTIL_SLOW: u32 = 3;
const STEPS_UNTIL_STUCK: u32 = 15;
/// A process may hold the only other current copy in its memory, so it gets long to come back.
const STEPS_UNTIL_KILLED: u32 = 300;
/// On an overloaded machine a process is most likely waiting for a core, and restarting it would add to the load.
/// So it gets this many times as long. Backups on other machines can still depose it sooner.
const OVERLOAD_FACTOR: u32 = 4;

const MOST_ERRANDS: usize = 1024;

const FIRST_BACKOFF: Duration = Duration::from_millis(100);
const LONGEST_BACKOFF: Duration = Duration::from_secs(10);

struct Keeper {
    daemon: Arc<Daemon>,
    hosted: Arc<Hosted>,
    /// Each thread that works for the replica holds a clone.
    errands: Arc<()>,
}

pub(super) fn start(daemon: Arc<Daemon>, hosted: Arc<Hosted>, found_group: bool) -> io::Result<()> {
    let keeper = Keeper { daemon, hosted, errands: Arc::default() };
    thread::Builder::new().name("keeper".into()).spawn(move || keeper.keep(found_group)).map(drop)
}

impl Keeper {
    fn keep(&self, mut found_group: bool) {
        let (name, mut backoff) = (self.hosted.original.name, FIRST_BACKOFF);
        loop {
            let started = Instant::now();
            let Some(outcome) =
                self.hosted.unless_ended(|| self.run_process(std::mem::take(&mut found_group)))
            else {
                return;
            };
            let Err(cause) = outcome else { return };
            tracing::warn!(service = %name, "restarting the replica: {cause:#}");
            let holding = Some(format!("the replica on {} is restarting: {cause:#}", self.daemon.name));
            self.publish(Report { service: self.hosted.service, holding, ..Report::default() });
            self.aside(|daemon, hosted| {
                let _changing = daemon.changing.lock();
                hosted.mend_assignment(&daemon.folder)
            });
            let crashing = started.elapsed() < LONGEST_BACKOFF;
            backoff = if crashing { (backoff * 2).min(LONGEST_BACKOFF) } else { FIRST_BACKOFF };
            self.hosted.changed.wait_while_for(&mut self.hosted.status(), |status| !status.ended, backoff);
        }
    }

    /// Runs one process to its end, which is a failure unless the replica was ended on purpose.
    fn run_process(&self, found_group: bool) -> Result<()> {
        let (daemon, assignment) = (&self.daemon, self.hosted.assignment());
        let mut cell =
            daemon.jailer.cell(&daemon.config, &assignment, &daemon.blobs.grant_spec(&self.hosted)?)?;
        let (channel, theirs) = Channel::pair()?;
        let mut child = daemon.jailer.spawn(assignment.name.as_str(), theirs)?;
        let outcome = self.attend(&child, channel, &mut cell, found_group);
        let _ = child.kill();
        // Freeing a large image takes a while, and the peers need not wait for that.
        self.set_condition(Condition::Stuck);
        self.daemon.pacemaker.beat_now();
        let exit = child.wait();
        let ran_out_of_memory = cell.cgroup.ran_out_of_memory();
        drop(cell);
        self.daemon.rebuilds.update(&self.hosted, Copying::default());

        let mut status = self.hosted.status();
        status.last_life = status.process.take().map(|process| process.life);
        status.counters = Counters::default();
        if status.ended {
            return Ok(());
        }
        ensure!(!ran_out_of_memory, "it ran out of memory, its control group's or the machine's");
        outcome?;
        bail!("its process ended ({})", exit?)
    }

    /// Returns when the process has closed its channel.
    fn attend(&self, child: &Child, channel: Channel, cell: &mut Cell, found_group: bool) -> Result<()> {
        let pidfd = rustix::process::pidfd_open(Pid::from_child(child), PidfdFlags::empty())?;
        let line = Arc::new(Line { channel, pidfd });
        if !self.introduce(&line, &cell.jail, found_group)? {
            return Ok(());
        }
        let channel = &line.channel;
        // Loading a large image from disk takes as long as it takes, so pings start after the first report.
        while self.hosted.status().process.as_ref().is_some_and(|it| it.condition == Condition::Starting) {
            channel.wait(Duration::MAX);
            let Ok(Some((notice, file))) = channel.try_receive() else { return Ok(()) };
            self.handle(notice, file)?;
        }
        let (mut due, mut late_steps) = (Instant::now(), None);
        loop {
            while channel.wait(due.saturating_duration_since(Instant::now())) {
                let Ok(Some((notice, file))) = channel.try_receive() else { return Ok(()) };
                if matches!(notice, Notice::Pong(_)) {
                    late_steps = None;
                }
                self.handle(notice, file)?;
                if late_steps.is_none() {
                    let status = self.hosted.status();
                    let is_busy = status.report.role == ReplicaRole::Primary && !status.is_quiet;
                    due = next_multiple(if is_busy { PING_PRIMARY } else { PING_OTHERS });
                }
            }
            let spec = self.hosted.status().wanted.1.clone();
            self.daemon.jailer.follow_spec(cell, &spec)?;
            match late_steps {
                None => {
                    self.hosted.tell(&Order::Ping { overloaded: self.daemon.overload.holds(Instant::now()) })
                }
                Some(steps) => self.judge_lateness(&line, steps)?,
            }
            (due, late_steps) = (Instant::now() + STEP, Some(late_steps.unwrap_or(0) + 1));
        }
    }

    /// Tells a new process all that the daemon knows. Returns `false` if it is no longer wanted.
    fn introduce(&self, line: &Arc<Line>, jail: &Jail, found_group: bool) -> Result<bool> {
        let (life, credentials) =
            (Life(rand::random()), self.daemon.credentials.delegate(self.hosted.service)?);
        let marker = self.daemon.markers.lend(self.hosted.service).context("can't open its marker")?;
        let (gateways, mut status) = (self.daemon.gateways.lock(), self.hosted.status());
        if status.ended {
            return Ok(false);
        }
        let config = self.daemon.config.clone();
        let start =
            Order::Start { config, service: self.hosted.service, life, jail: jail.clone(), credentials };
        line.channel.try_send(&start, Some(self.daemon.slate.as_fd()))?;
        line.channel.try_send(&Order::Marker, Some(marker.as_fd()))?;
        line.tell(&Order::Gateways(gateways.clone()));
        self.daemon.tickets.enrol(&self.hosted.original, line);
        line.tell(&Order::Place(status.placement.clone()));
        status.peers.iter().for_each(|(&node, &verdict)| line.tell(&Order::Peer { node, verdict }));
        if found_group {
            line.tell(&Order::Found);
        }
        let (line, questions) = (line.clone(), HashMap::new());
        status.process = Some(Process { life, line, condition: Condition::Starting, questions });
        Ok(true)
    }

    fn judge_lateness(&self, line: &Line, steps: u32) -> Result<()> {
        let options = WaitIdOptions::STOPPED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        let stopped =
            matches!(rustix::process::waitid(WaitId::PidFd(line.pidfd.as_fd()), options), Ok(Some(_)));
        let (overload, now) = (&self.daemon.overload, Instant::now());
        if steps >= STEPS_UNTIL_SLOW && !stopped {
            overload.note_slow(self.hosted.service, now);
        }
        let factor = if overload.holds(now) { OVERLOAD_FACTOR } else { 1 };
        if steps >= STEPS_UNTIL_KILLED * factor {
            bail!("its process has not answered for {:?}", STEP * steps);
        }
        if stopped || steps >= STEPS_UNTIL_STUCK * factor {
            self.set_condition(Condition::Stuck);
        }
        Ok(())
    }

    fn set_condition(&self, condition: Condition) {
        if let Some(process) = &mut self.hosted.status().process {
            process.condition = condition;
        }
    }

    fn handle(&self, notice: Notice, file: Option<OwnedFd>) -> Result<()> {
        ensure!(
            Arc::strong_count(&self.errands) <= MOST_ERRANDS,
            "its process floods the daemon with requests"
        );
        // Any of its threads may ask for a blob, even while it starts.
        if !matches!(notice, Notice::BlobRequest) {
            self.set_condition(Condition::Answering);
        }
        match notice {
            Notice::Stale(master) => self.daemon.tickets.note_stale(master),
            Notice::Report(report) => self.publish(Report { service: self.hosted.service, ..report }),
            Notice::BlobRequest => self.aside(move |daemon, hosted| {
                let socket = file.context("a request came without its socket")?;
                Ok(blob_requests::serve(socket, &daemon.blobs.portion(hosted.service)?)?)
            }),
            Notice::JailWorks { .. } => bail!("its process answered another order"),
            Notice::Pong(counters) => self.note_counters(counters),
            Notice::Copying(copying) => self.daemon.rebuilds.update(&self.hosted, copying),
            Notice::Learned(placement) => self.aside(move |daemon, hosted| {
                let _changing = daemon.changing.lock();
                let ended = hosted.status().ended;
                if ended { Ok(()) } else { hosted.place(&daemon.folder, placement) }
            }),
            Notice::NeedBlobs { from, blobs } => self.aside(move |daemon, hosted| {
                let fetched = daemon.blobs.fetch(&daemon.credentials, hosted, from, &blobs);
                hosted.tell(&Order::BlobsFetched { from: from.node });
                fetched
            }),
            Notice::Stock { from, blob } => self.aside(move |daemon, hosted| {
                let fetched = daemon.blobs.fetch(&daemon.credentials, hosted, from, &[blob]);
                let stocked =
                    fetched.and_then(|()| Ok(daemon.blobs.portion(hosted.service)?.make_durable(blob)?));
                hosted.tell(&Order::Stocked { from: from.node, blob });
                stocked
            }),
            Notice::Answer { id, answer } => {
                let asker = self.hosted.status().process.as_mut().and_then(|it| it.questions.remove(&id));
                // The asker may have given up.
                let _ = asker.map(|asker| asker.send(answer));
            }
            Notice::Failed(cause) => bail!(cause),
        }
        Ok(())
    }

    fn note_counters(&self, counters: Counters) {
        let is_crowded = self.daemon.replicas.lock().len() > FEW_REPLICAS;
        let mut status = self.hosted.status();
        let epochs = counters.epochs.saturating_sub(status.counters.epochs) as f64;
        let seconds = counters.age.saturating_sub(status.counters.age).as_secs_f64();
        status.is_quiet =
            is_crowded && status.report.role == ReplicaRole::Primary && epochs < QUIET_EPOCHS * seconds;
        status.counters = counters;
    }

    /// Does slow work on another thread, so that the process stays watched.
    fn aside(&self, work: impl FnOnce(&Daemon, &Hosted) -> Result<()> + Send + 'static) {
        let (daemon, hosted) = (self.daemon.clone(), self.hosted.clone());
        let errand = self.errands.clone();
        thread::spawn(move || {
            let _errand = errand;
            if let Err(error) = work(&daemon, &hosted) {
                tracing::warn!(service = %hosted.original.name, "{error:#}");
            }
        });
    }

    fn publish(&self, report: Report) {
        self.hosted.status().report = report.clone();
        self.daemon.pacemaker.beat_now();
        (self.daemon.on_report.lock())(&report);
    }
}

/// The next time at which the clock is a multiple of `period`. Unlike "a period from now", it can't be put off.
fn next_multiple(period: Duration) -> Instant {
    static ORIGIN: std::sync::LazyLock<Instant> = std::sync::LazyLock::new(Instant::now);
    *ORIGIN + period * (ORIGIN.elapsed().div_duration_f64(period) as u32 + 1)
}
