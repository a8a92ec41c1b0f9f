//! The daemon's record of one replica, which outlives that replica's processes.

use std::collections::{BTreeMap, HashMap};
use std::net::TcpStream;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use detector::settings::moves::GIVEN_UP_AFTER;
use detector::{Activity, Waiting, Watchdog};
use hosting::board::Board;
use hosting::channel::{Answer, Channel, Incarnation, Order, Question, Verdict};
use hosting::folder::{self, Folder};
use model::{Clearance, Flight, SiteName};
use parking_lot::{Condvar, Mutex, MutexGuard};
use rustix::process::Signal;
use state::Moment;
use wire::{GatewayId, NodeId, ServiceId};

use super::heartbeat::uptime;
use crate::{Assignment, Counters, Placement, ReplicaRole, Report};

use super::appraisal::Appraisal;
use super::blobs::Blobs;

pub(super) struct Hosted {
    pub service: ServiceId,
    /// As it first came. The latest placement, intent and spec are in the status.
    pub original: Assignment,
    /// Verdicts wait for this lock, so nothing slow happens under it.
    status: Mutex<Status>,
    /// Signalled when the replica is ended, and when its process is gone.
    pub changed: Condvar,
    pub progress: super::progress::Progress,
    /// Whether the disk has an older assignment.
    is_unsaved: AtomicBool,
    pub appraisal: Appraisal,
    /// Held while the clearance changes.
    pub clearing: Mutex<()>,
}

pub(super) struct Status {
    pub placement: Placement,
    pub wanted: (model::Intent, Arc<model::ServiceSpec>),
    former_standby: Option<SiteName>,
    pub clearance: Clearance,
    pub process: Option<Process>,
    pub report: Report,
    pub counters: Counters,
    pub activity: Activity,
    /// What a primary has last said of its clients' waits, and when.
    pub waiting: Option<(Moment, Waiting)>,
    /// The cores that all of its processes use meanwhile.
    pub used_by_all: Option<f32>,
    /// When its primary was last about to leave a slow machine.
    flight: Option<(Instant, Flight)>,
    /// The latest verdict on each peer, for a process that starts later.
    pub peers: BTreeMap<NodeId, Verdict>,
    pub watchdog: Watchdog,
    /// Whether the latest process has yet to report, which it does once it has loaded.
    pub is_unloaded: bool,
    pub ended: bool,
    /// Whether its node has done what it can to have the machine's tree ready.
    pub has_system_files: bool,
    /// When the replica of a new service came here, until it asks for the machine's tree.
    pub unlaunched_since: Option<Instant>,
    /// From before a process's jail is prepared until it has been cleared away.
    in_use: bool,
}

impl Status {
    pub fn read_board(&mut self, now: Moment) {
        if let Some(post) = self.process.as_mut().and_then(|it| it.board.take()) {
            self.waiting = post.map(|it| (now, Waiting { used_by_all: self.used_by_all, ..it }));
        }
    }

    /// The flight that has made this replica the primary of a new report, if one has.
    pub fn flight_for(&self, report: &Report) -> Option<Flight> {
        let leads = |it: &Report| (it.role == ReplicaRole::Primary).then_some(it.term);
        match leads(report) {
            None => None,
            term if term == leads(&self.report) => self.report.flight,
            _ => self.flight.filter(|(at, _)| at.elapsed() < 2 * GIVEN_UP_AFTER).map(|(_, it)| it),
        }
    }
}

pub(super) struct Process {
    pub incarnation: Incarnation,
    pub line: Arc<Line>,
    pub board: Board,
    /// As it was last told.
    pub is_reluctant: bool,
    /// Whether its jail allows that call.
    pub may_modify_ldt: bool,
    /// Whether it has had a spec under which output doesn't wait for the disks.
    pub has_run_in_memory: bool,
    pub questions: HashMap<u64, mpsc::Sender<Result<Answer, String>>>,
}

impl Process {
    /// A jail can't be widened. All of a service's replicas restart for a wider one, so their disks must have everything.
    fn needs_new_jail_for(&mut self, spec: &model::ServiceSpec) -> bool {
        self.has_run_in_memory |= spec.durability == model::Durability::Memory;
        spec.program.identity.asks_for_modify_ldt() && !self.may_modify_ldt && !self.has_run_in_memory
    }
}

/// The daemon's hold on a process.
pub(super) struct Line {
    pub channel: Channel,
    pub pidfd: OwnedFd,
    cpu_time: Mutex<Duration>,
}

impl Line {
    pub fn new(channel: Channel, pidfd: OwnedFd) -> Self {
        Self { channel, pidfd, cpu_time: Mutex::default() }
    }

    /// With its program's. It never falls, though a reading misses a process that is reaped meanwhile.
    pub fn cpu_time(&self) -> Duration {
        let reading = hosting::family::cpu_time(self.pidfd.as_fd());
        let mut highest = self.cpu_time.lock();
        *highest = reading.max(*highest);
        *highest
    }

    /// A process that can't be told things would act on stale knowledge, so it is replaced.
    pub fn tell(&self, order: &Order) {
        if self.channel.try_send(order, None).is_err() {
            self.kill();
        }
    }

    pub fn kill(&self) {
        // It may have ended already.
        let _ = rustix::process::pidfd_send_signal(&self.pidfd, Signal::KILL);
    }

    /// For what strangers and users can cause any amount of: it must leave room for orders that matter.
    pub fn offer(&self, order: &Order, file: Option<BorrowedFd>) -> bool {
        self.channel.has_room() && self.channel.try_send(order, file).is_ok()
    }
}

impl Hosted {
    pub fn new(assignment: Assignment, clearance: Clearance) -> Self {
        let status = Status {
            placement: assignment.placement.clone(),
            wanted: (assignment.intent, Arc::new(assignment.spec.clone())),
            former_standby: assignment.former_standby,
            clearance,
            process: None,
            report: Report { service: assignment.service, ..Report::default() },
            counters: Counters::default(),
            activity: Activity::default(),
            waiting: None,
            used_by_all: None,
            flight: None,
            peers: BTreeMap::new(),
            watchdog: Watchdog::default(),
            is_unloaded: false,
            ended: false,
            has_system_files: false,
            unlaunched_since: None,
            in_use: false,
        };
        Self {
            service: assignment.service,
            original: assignment,
            status: status.into(),
            changed: Condvar::new(),
            progress: Default::default(),
            is_unsaved: AtomicBool::new(false),
            appraisal: Appraisal::default(),
            clearing: Mutex::default(),
        }
    }

    pub fn status(&self) -> MutexGuard<'_, Status> {
        self.status.lock()
    }

    pub fn status_if_free(&self) -> Option<MutexGuard<'_, Status>> {
        self.status.try_lock()
    }

    pub fn generation(&self) -> u64 {
        self.status().placement.generation
    }

    pub fn nodes(&self) -> Vec<crate::NodeAddress> {
        self.status().placement.nodes().copied().collect()
    }

    pub fn assignment(&self) -> Assignment {
        let status = self.status();
        let (placement, (intent, spec)) = (status.placement.clone(), status.wanted.clone());
        let taken = if let Clearance::Taken(generation) = status.clearance { Some(generation) } else { None };
        let former_standby = status.former_standby;
        drop(status);
        let Assignment { service, name, address, .. } = self.original;
        let spec = Arc::unwrap_or_clone(spec);
        Assignment { service, name, address, spec, placement, intent, former_standby, taken }
    }

    /// See [`Assignment::bond`].
    pub fn bond(&self) -> Option<SiteName> {
        let status = self.status();
        status.wanted.1.standby.or(status.former_standby)
    }

    /// Remembers an assignment's intent and spec, unless later ones are known, and passes them on.
    pub fn revise(&self, folder: &Folder, new: &Assignment, blobs: &Blobs) {
        let (own, &Assignment { intent, former_standby, .. }) = (self.assignment(), new);
        let is_unbound = intent.revision == own.intent.revision && former_standby != own.former_standby;
        if intent.revision > own.intent.revision || is_unbound {
            let (intent, spec) = if is_unbound { (own.intent, &own.spec) } else { (intent, &new.spec) };
            let revised = Assignment { intent, spec: spec.clone(), former_standby, ..own };
            self.try_to_save(folder, &revised);
            let mut status = self.status();
            (status.wanted, status.former_standby) = ((intent, Arc::new(revised.spec)), former_standby);
            drop(status);
            // An update waits for the files that this could not give it.
            let _ = blobs.grant_spec(self);
            self.reload();
        }
    }

    /// Remembers a placement, unless a later one is known, and passes it on.
    pub fn place(&self, folder: &Folder, placement: Placement) {
        let known = self.status().placement.clone();
        if placement.generation >= known.generation && placement != known {
            let assignment = Assignment { placement: placement.clone(), ..self.assignment() };
            self.try_to_save(folder, &assignment);
            self.status().placement = assignment.placement;
            self.tell(&Order::Place(placement));
        }
    }

    /// A failure stops nothing: the assignment may be what takes the replica off a full disk.
    fn try_to_save(&self, folder: &Folder, assignment: &Assignment) {
        let saved = folder::save(&folder.assignment(self.service), assignment);
        if let (false, Err(error)) = (self.is_unsaved.swap(saved.is_err(), Ordering::Relaxed), saved) {
            tracing::warn!("{error:#}: going on from memory, and trying again");
        }
    }

    pub fn is_unsaved(&self) -> bool {
        self.is_unsaved.load(Ordering::Relaxed)
    }

    pub fn save_again(&self, folder: &Folder) {
        if !self.status().ended {
            self.try_to_save(folder, &self.assignment());
        }
    }

    /// Tells the process the latest intent and spec, which the disk may not have taken.
    pub fn reload(&self) {
        let Some(line) = self.line() else { return };
        let assignment = self.assignment();
        if self.status().process.as_mut().is_some_and(|it| it.needs_new_jail_for(&assignment.spec)) {
            tracing::info!(service = %assignment.name, "the replica needs a jail that allows modify_ldt");
            return line.kill();
        }
        let file = folder::in_memory(&assignment);
        if file.and_then(|file| line.channel.try_send(&Order::Reload, Some(file.as_fd()))).is_err() {
            line.kill();
        }
    }

    /// Writes the assignment again if it has been damaged, since no process could start from it.
    pub fn mend_assignment(&self, folder: &Folder) -> Result<()> {
        let (path, ended) = (folder.assignment(self.service), self.status().ended);
        if ended || folder::load::<Assignment>(&path).is_ok() {
            return Ok(());
        }
        folder::save(&path, &self.assignment())
    }

    pub fn tell(&self, order: &Order) {
        if let Some(line) = self.line() {
            line.tell(order);
        }
    }

    /// For use without the lock: a message wakes the process, which may take the sender's core for a long time.
    pub fn line(&self) -> Option<Arc<Line>> {
        self.status().process.as_ref().map(|process| process.line.clone())
    }

    pub fn note_flight(&self, flight: Flight) {
        self.status().flight = Some((Instant::now(), flight));
    }

    pub fn set_reluctant(&self, is_so: bool) {
        let was_so = self.status().process.as_mut().map(|it| std::mem::replace(&mut it.is_reluctant, is_so));
        if was_so == Some(!is_so) {
            self.tell(&Order::Reluctant(is_so));
        }
    }

    pub fn judge_peer(&self, node: NodeId, verdict: Verdict, grace: Duration) {
        self.status().peers.insert(node, verdict);
        self.tell(&Order::Peer { node, verdict, grace });
    }

    /// The socket just closes if there is no process to take it.
    pub fn hand_over(&self, socket: TcpStream) {
        if let Some(line) = self.line() {
            line.offer(&Order::Accept, Some(socket.as_fd()));
        }
    }

    pub fn forward(&self, from: GatewayId, message: &[u8]) {
        if let Some(line) = self.status_if_free().and_then(|it| Some(it.process.as_ref()?.line.clone())) {
            line.offer(&Order::FromGateway(from, message.to_vec()), None);
        }
    }

    pub fn ask(&self, question: Question, file: Option<BorrowedFd>) -> Result<Answer> {
        let patience = Duration::from_secs(if file.is_some() { 600 } else { 10 });
        let (id, (sender, receiver)) = (rand::random(), mpsc::channel());
        let unavailable = || format!("this replica of {} is not answering: try again", self.original.name);
        let mut status = self.status();
        let is_alive = status.watchdog.verdict(uptime()).and_then(Verdict::incarnation).is_some();
        match &mut status.process {
            Some(process) if is_alive && process.line.offer(&Order::Ask { id, question }, file) => {
                process.questions.insert(id, sender)
            }
            _ => return Err(anyhow!(unavailable())),
        };
        drop(status);
        let answer = receiver.recv_timeout(patience);
        self.status().process.iter_mut().for_each(|process| drop(process.questions.remove(&id)));
        answer.with_context(unavailable)?.map_err(anyhow::Error::msg)
    }

    /// Does what [`end`](Self::end) must wait for, so that no successor finds the replica's folder in use.
    pub fn unless_ended<T>(&self, run_process: impl FnOnce() -> T) -> Option<T> {
        Some(self.status()).filter(|status| !status.ended)?.in_use = true;
        let outcome = run_process();
        self.status().in_use = false;
        self.changed.notify_all();
        Some(outcome)
    }

    /// Returns once the process is gone for good.
    pub fn end(&self) {
        let mut status = self.status();
        status.ended = true;
        self.changed.notify_all();
        while status.in_use {
            status.process.iter().for_each(|process| process.line.kill());
            self.changed.wait(&mut status);
        }
    }
}
