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
use detector::settings::moves::NOTICEABLE;
use detector::settings::pulses::GRACE;
use detector::{Activity, Duty};
use hosting::board::Board;
use hosting::channel::{Channel, Copying, Incarnation, Notice, Order};
use hosting::marker::Lent;
use hosting::{blob_requests, folder};
use image::BlobWriter;
use jail::{Jail, Limits};
use model::bounds::Bounded;
use model::{RecordState, Stopped};
use rustix::process::{Pid, PidfdFlags};
use wire::traffic::LONGEST_LEASE;

use super::Daemon;
use super::cpu_leave::CpuLeave;
use super::cpu_rate::CpuRate;
use super::heartbeat::uptime;
use super::hosted::{Hosted, Line, Process};
use super::jailer::{self, Cell};
use super::main_thread;
use super::notices::{self, COSTLY_NOTICES, Received};
use super::system_files::Supplier;
use crate::{Counters, Placement, ProgramState, ReplicaRole, Report};

const MOST_ERRANDS: usize = 1024;

const FIRST_BACKOFF: Duration = Duration::from_millis(100);
/// The group may be waiting for this replica, so the wait counts towards its clients' stall.
const LONGEST_BACKOFF: Duration = Duration::from_secs(1);
/// A process that lives this long was not crashing.
const STEADY: Duration = Duration::from_secs(10);

struct Keeper {
    daemon: Arc<Daemon>,
    hosted: Arc<Hosted>,
    /// Each thread that works for the replica holds a clone.
    errands: Arc<()>,
}

pub(super) fn start(daemon: Arc<Daemon>, hosted: Arc<Hosted>) -> io::Result<()> {
    let keeper = Keeper { daemon, hosted, errands: Arc::default() };
    thread::Builder::new().name("keeper".into()).spawn(move || keeper.keep()).map(drop)
}

impl Keeper {
    fn keep(&self) {
        let (name, mut backoff) = (self.hosted.original.name, FIRST_BACKOFF);
        self.aside(Daemon::prepare_system_files);
        let (mut leave, mut storeless_since) = (CpuLeave::new(), None);
        loop {
            let started = Instant::now();
            let Some(outcome) = self.hosted.unless_ended(|| self.run_process(&mut leave)) else {
                return;
            };
            let Err(cause) = outcome else { return };
            tracing::warn!(service = %name, "restarting the replica: {cause:#}");
            let holding = Some(format!("the replica on {} is restarting: {cause:#}", self.daemon.name));
            let keeps_ending = backoff > FIRST_BACKOFF && started.elapsed() < STEADY;
            let report = self.stopped_without_store(&mut storeless_since).unwrap_or_default();
            self.publish(Report { service: self.hosted.service, holding, keeps_ending, ..report });
            self.aside(|daemon, hosted| {
                let _changing = daemon.changing.lock();
                hosted.mend_assignment(&daemon.folder)
            });
            let crashing = started.elapsed() < STEADY;
            // Not after a single failure, since this looks at every base file of the node.
            if backoff > FIRST_BACKOFF
                && let Some(Err(error)) = self.hosted.unless_ended(|| self.mend_folders())
            {
                tracing::warn!(service = %name, "can't mend its damaged folders: {error}");
            }
            backoff = if crashing { (backoff * 2).min(LONGEST_BACKOFF) } else { FIRST_BACKOFF };
            self.hosted.changed.wait_while_for(&mut self.hosted.status(), |status| !status.ended, backoff);
        }
    }

    /// A recovery waits to hear what each replica has. One that can't even make its store has nothing, and can't say
    /// so. `since` is when that was first seen: a process before then may have backed a lease.
    fn stopped_without_store(&self, since: &mut Option<Instant>) -> Option<Report> {
        let Placement { generation, standing, .. } = self.hosted.status().placement.clone();
        let replica = self.daemon.folder.replica(self.hosted.service);
        let has_nothing = standing.state == RecordState::Suspended
            && image::damaged_beside(&replica).is_ok_and(|unmoved| unmoved.is_empty())
            && matches!(replica.join(folder::IMPORT).try_exists(), Ok(false))
            && image::store::was_never_opened(&self.daemon.folder.store(self.hosted.service));
        *since = since.or(Some(Instant::now())).filter(|_| has_nothing);
        let report = Report { generation, stopped: Some(Stopped { copy: None }), ..Report::default() };
        since.is_some_and(|it| it.elapsed() >= LONGEST_LEASE).then_some(report)
    }

    fn mend_folders(&self) -> io::Result<()> {
        image::mend_folder(&self.daemon.folder.replica(self.hosted.service))?;
        self.daemon.mend_pool()?;
        self.daemon.blobs.pool.mend_portion(&self.hosted.service.to_string())
    }

    /// Runs one process to its end, which is a failure unless the replica was ended on purpose.
    fn run_process(&self, leave: &mut CpuLeave) -> Result<()> {
        let (daemon, assignment) = (&self.daemon, self.hosted.assignment());
        // It would take a store that has yet to be moved for none.
        image::finish_mending(&daemon.folder.replica(assignment.service)).context("can't mend its folder")?;
        let mut cell =
            daemon.jailer.cell(&daemon.config, &assignment, &daemon.blobs.grant_spec(&self.hosted)?)?;
        let marker = daemon.markers.lend(self.hosted.service).context("can't open its marker")?;
        let (channel, theirs) = Channel::pair()?;
        let mut child = daemon.jailer.spawn(assignment.name.as_str(), theirs)?;
        leave.note_new_process();
        let outcome = self.attend(&child, channel, &mut cell, &marker, leave);
        let _ = child.kill();
        self.hosted.status().watchdog.note_ending();
        self.daemon.early_tick.beat_now();
        let exit = child.wait();
        if exit.is_ok() {
            marker.take_back();
        }
        let ran_out_of_memory = cell.cgroup.ran_out_of_memory();
        drop(cell);
        self.daemon.rebuilds.update(&self.hosted, Copying::default());

        let mut status = self.hosted.status();
        let incarnation = status.process.take().map_or(Incarnation(0), |process| process.incarnation);
        status.watchdog.note_ended(incarnation);
        status.counters = Counters::default();
        status.report.lacks_memory |= ran_out_of_memory;
        if status.ended {
            return Ok(());
        }
        ensure!(!ran_out_of_memory, "it ran out of memory, its control group's or the machine's");
        outcome?;
        bail!("its process ended ({})", exit?)
    }

    /// Returns when the process has closed its channel.
    fn attend(
        &self,
        child: &Child,
        channel: Channel,
        cell: &mut Cell,
        marker: &Lent,
        leave: &mut CpuLeave,
    ) -> Result<()> {
        let pidfd = rustix::process::pidfd_open(Pid::from_child(child), PidfdFlags::empty())?;
        let line = Arc::new(Line::new(channel, pidfd));
        if !self.introduce(&line, &cell.jail, marker)? {
            return Ok(());
        }
        let (channel, mut allowance, mut cuts) = (&line.channel, COSTLY_NOTICES, 0u64);
        let mut knows_limit = false;
        let mut cpu_rate = CpuRate::default();
        // It reads an older one from the disk, if that has refused the latest.
        self.hosted.reload();
        loop {
            let status = self.hosted.status();
            // An update may have changed the limits.
            let (limits, deadline) =
                (jailer::limits(&status.wanted.0, &status.wanted.1), status.watchdog.deadline());
            drop(status);
            let leave_lasts = limits.millicores.and_then(|_| leave.review(Instant::now()));
            let millicores = limits.millicores.filter(|_| leave_lasts.is_none());
            self.daemon.jailer.set_limits(cell, Limits { millicores, ..limits })?;
            if millicores.is_some() && !knows_limit {
                let tell = |file: std::fs::File| channel.try_send(&Order::CpuLimit, Some(file.as_fd()));
                knows_limit = cell.cgroup.cpu_statistics().and_then(tell).is_ok();
            }
            let waits = deadline.map(|deadline| deadline - uptime()).into_iter().chain(leave_lasts);
            if !channel.wait(waits.min().unwrap_or(Duration::MAX)) {
                self.check_on(child, cell)?;
                continue;
            }
            let Ok(Some((notice, file))) = channel.try_receive() else { return Ok(()) };
            let (Received(notice), was_cut) = Received(notice).bounded();
            if was_cut {
                self.daemon.count_rejections(1);
                cuts += 1;
                if cuts.is_power_of_two() {
                    tracing::warn!(service = %self.hosted.original.name, cuts, "a notice was out of bounds");
                }
            }
            while notices::is_costly(&notice)
                && let Err(wait) = allowance.take(Instant::now())
            {
                let mut status = self.hosted.status();
                if !self.hosted.changed.wait_while_for(&mut status, |it| !it.ended, wait).timed_out() {
                    return Ok(());
                }
            }
            // Other threads may speak while the main one is stuck, or still starting.
            if matches!(notice, Notice::Pong(_) | Notice::Report(_)) {
                self.note_answer(&notice);
            }
            leave.note(Instant::now(), &notice);
            self.handle(notice, file, &line, &mut cpu_rate)?;
        }
    }

    fn note_answer(&self, notice: &Notice) {
        let status = &mut *self.hosted.status();
        status.is_unloaded &= !matches!(notice, Notice::Report(_));
        let report = if let Notice::Report(report) = notice { report } else { &status.report };
        let is_primary = report.role == ReplicaRole::Primary;
        let is_urgent = is_primary && status.activity != Activity::Quiet;
        status.watchdog.note_role(uptime(), is_primary);
        if let Some(process) = &status.process {
            status.watchdog.note_answer(uptime(), process.incarnation, is_urgent);
        }
    }

    fn note_waiting(&self, do_wait: bool, line: &Line, cpu_rate: &mut CpuRate) {
        let is_news = self.hosted.status().waiting.as_ref().is_none_or(|(_, it)| it.wait < NOTICEABLE);
        if is_news {
            self.daemon.early_tick.beat_now();
        }
        let used_by_all = cpu_rate.follow(do_wait, || line.cpu_time());
        self.hosted.status().used_by_all = used_by_all;
    }

    fn check_on(&self, child: &Child, cell: &Cell) -> Result<()> {
        let is_late = self.hosted.status().watchdog.owes_answer();
        let sample = is_late.then(|| main_thread::sample(child.id())).flatten();
        let awaits_memory = is_late && cell.cgroup.awaits_memory();
        self.hosted.status().watchdog.awaits_memory = awaits_memory;
        let duty = self.hosted.status().watchdog.advance(uptime(), sample);
        match duty {
            Some(Duty::Ping) => self.hosted.tell(&Order::Ping),
            Some(Duty::Kill(late)) => bail!("its process has not answered for {late:?}"),
            None => {}
        }
        Ok(())
    }

    /// Tells a new process all that the daemon knows. Returns `false` if it is no longer wanted.
    fn introduce(&self, line: &Arc<Line>, jail: &Jail, marker: &Lent) -> Result<bool> {
        let (incarnation, credentials) =
            (Incarnation(rand::random()), self.daemon.credentials.delegate(self.hosted.service)?);
        let board_file = Board::create()?;
        let board = Board::open(board_file.as_fd())?;
        let forgotten = self.daemon.forgotten_gateways.lock();
        let (gateways, mut status) = (self.daemon.gateways.lock(), self.hosted.status());
        if status.ended {
            return Ok(false);
        }
        let config = Box::new(self.daemon.config.clone());
        let start = Order::Start {
            config,
            service: self.hosted.service,
            incarnation,
            jail: jail.clone(),
            credentials,
            loads_first: std::mem::replace(&mut status.is_unloaded, true),
        };
        line.channel.try_send(&start, Some(self.daemon.shared_times.as_fd()))?;
        for file in marker.files() {
            line.channel.try_send(&Order::Marker, Some(file))?;
        }
        line.channel.try_send(&Order::Board, Some(board_file.as_fd()))?;
        line.tell(&self.daemon.revoked());
        self.daemon.served.get(self.hosted.service).inspect(|it| line.tell(&Order::Served(*it)));
        line.tell(&Order::Gateways(gateways.clone()));
        line.tell(&Order::ForgottenGateways(forgotten.clone()));
        self.daemon.tickets.enrol(&self.hosted.original, line);
        line.tell(&Order::Clearance(status.clearance));
        line.tell(&Order::Place(status.placement.clone()));
        status
            .peers
            .iter()
            .for_each(|(&node, &verdict)| line.tell(&Order::Peer { node, verdict, grace: GRACE }));
        if status.has_system_files {
            line.tell(&Order::SystemFilesTaken);
        }
        let (line, questions) = (line.clone(), HashMap::new());
        status.process = Some(Process {
            incarnation,
            line,
            board,
            is_reluctant: false,
            questions,
            may_modify_ldt: jail.allows_modify_ldt,
            has_run_in_memory: false,
        });
        Ok(true)
    }

    fn handle(
        &self,
        notice: Notice,
        file: Option<OwnedFd>,
        line: &Line,
        cpu_rate: &mut CpuRate,
    ) -> Result<()> {
        ensure!(
            Arc::strong_count(&self.errands) <= MOST_ERRANDS,
            "its process floods the daemon with requests"
        );
        match notice {
            Notice::Stale(master) => self.daemon.tickets.note_stale(master),
            Notice::Report(report) => self.publish(Report { service: self.hosted.service, ..report }),
            Notice::BlobRequest => {
                let asker = line.pidfd.try_clone()?;
                self.aside(move |daemon, hosted| {
                    let socket = file.context("a request came without its socket")?;
                    let portion = daemon.blobs.portion(hosted.service)?;
                    Ok(blob_requests::serve(socket, asker.as_fd(), &Supplier { daemon, hosted, portion })?)
                })
            }
            Notice::JailWorks { .. } => bail!("its process answered another order"),
            Notice::Waiting(do_wait) => self.note_waiting(do_wait, line, cpu_rate),
            Notice::Clearance(heard) => self.daemon.hear_clearance(&self.hosted, heard),
            Notice::Pong(counters) => self.note_counters(counters),
            Notice::Served(served) => self.daemon.served.note(self.hosted.service, served),
            Notice::Copying(copying) => self.daemon.rebuilds.update(&self.hosted, copying),
            Notice::Learned(placement) => self.learn(placement)?,
            Notice::NeedBlobs { from, blobs } => self.fetch_aside(move |daemon, hosted| {
                let fetched = daemon.blobs.fetch(daemon, hosted, from, &blobs);
                hosted.tell(&Order::BlobsFetched { from: from.node });
                fetched
            }),
            Notice::LacksFiles => self.fetch_aside(|daemon, hosted| {
                let fetched = daemon.blobs.fetch_named(daemon, hosted);
                // The replica looks again, and may ask again.
                thread::sleep(if fetched.is_ok() { FIRST_BACKOFF } else { 2 * LONGEST_BACKOFF });
                hosted.reload();
                fetched
            }),
            Notice::NeedFirstFiles => self.fetch_aside(|daemon, hosted| {
                let kept = daemon.blobs.keep_named(daemon, hosted);
                if kept.is_err() {
                    // The replica asks again.
                    thread::sleep(LONGEST_BACKOFF);
                }
                hosted.tell(&Order::FirstFiles { are_on_disk: kept.is_ok() });
                kept
            }),
            Notice::Stock { from, blob } => self.fetch_aside(move |daemon, hosted| {
                let fetched = daemon.blobs.fetch(daemon, hosted, from, &[blob]);
                let stocked =
                    fetched.and_then(|()| Ok(daemon.blobs.portion(hosted.service)?.make_durable(&[blob])?));
                hosted.tell(&Order::Stocked { from: from.node, blob, has_it: stocked.is_ok() });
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

    /// The daemon acts on a placement for all of its services, so a replica's word for one is not enough.
    fn learn(&self, placement: Placement) -> Result<()> {
        let is_news = move |hosted: &Hosted, generation| generation > hosted.status().placement.generation;
        if !is_news(&self.hosted, placement.generation) {
            return Ok(());
        }
        if !self.daemon.credentials.can_trace(self.hosted.service, &placement) {
            self.daemon.count_rejections(1);
            bail!("its process passed on a placement that no control daemon has signed");
        }
        self.aside(move |daemon, hosted| {
            let _changing = daemon.changing.lock();
            let ended = hosted.status().ended;
            if !ended && is_news(hosted, placement.generation) {
                // If it must not resume, the agent says why.
                let _ = daemon.place(hosted, placement);
            }
            Ok(())
        });
        Ok(())
    }

    fn note_counters(&self, counters: Counters) {
        let replicas = self.daemon.replicas.lock().len();
        let mut status = self.hosted.status();
        let epochs = counters.epochs.saturating_sub(status.counters.epochs) as f64;
        let packets = counters.packets_in.saturating_sub(status.counters.packets_in) as f64;
        let seconds = counters.age.saturating_sub(status.counters.age).as_secs_f64();
        let is_primary = status.report.role == ReplicaRole::Primary;
        status.activity = if is_primary {
            Activity::of(replicas, epochs / seconds, packets / seconds)
        } else {
            Activity::Usual
        };
        status.counters = counters;
    }

    /// It may fail for damage to the node's own folders.
    fn fetch_aside(&self, fetch: impl FnOnce(&Daemon, &Hosted) -> Result<()> + Send + 'static) {
        self.aside(|daemon, hosted| {
            let fetched = hosted.progress.count(|| fetch(daemon, hosted));
            if fetched.is_err() && daemon.blobs.may_look_for_damage() {
                daemon.mend_pool().context("can't mend the folders of base files")?;
            }
            fetched
        });
    }

    /// Does slow work on another thread, so that the process stays watched.
    fn aside(&self, work: impl FnOnce(&Daemon, &Hosted) -> Result<()> + Send + 'static) {
        let (daemon, hosted) = (self.daemon.clone(), self.hosted.clone());
        let errand = self.errands.clone();
        let started = thread::Builder::new().spawn(move || {
            let _errand = errand;
            if let Err(error) = work(&daemon, &hosted) {
                tracing::warn!(service = %hosted.original.name, "{error:#}");
            }
        });
        if let Err(error) = started {
            tracing::warn!(service = %self.hosted.original.name, "can't start a thread: {error}");
            // It would wait for the answer for ever.
            self.hosted.line().inspect(|line| line.kill());
        }
    }

    fn publish(&self, mut report: Report) {
        let mut status = self.hosted.status();
        report.lacks_memory = status.report.lacks_memory && report.program == ProgramState::Starting;
        report.system_files_percent = status.report.system_files_percent;
        report.flight = status.flight_for(&report);
        status.report = report.clone();
        drop(status);
        self.daemon.early_tick.beat_now();
        (self.daemon.on_report.lock())(&report);
    }
}
