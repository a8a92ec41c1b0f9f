//! The node's UDP port. Nodes that share a service send each other heartbeats here: one datagram says how
//! all their shared replicas are, and a single byte is a pulse.
//! Gateways write here until they have learned a replica's own port.
//!
//! It has its own thread, which runs in real time, so that a machine that is only busy never falls silent.
//! That thread waits for no lock and writes no log: whoever it waited for might itself be waiting for a core.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::os::fd::OwnedFd;
use std::sync::atomic::Ordering;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{io, thread};

use detector::settings::heartbeats::INTERVAL;
use detector::settings::moves::ROBBED;
use detector::settings::pulses::{IN_AN_INTERVAL, PULSE};
use detector::{Cause, Detector, Health, Heartbeat, Peer, Verdict};
use hosting::channel::Order;
use hosting::shared_times::SharedTimes;
use model::{Flight, Lack};
use rustix::event::{EventfdFlags, PollFd, PollFlags, Timespec};
use rustix::time::{
    ClockId, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, clock_gettime, timerfd_create,
    timerfd_settime,
};
use state::Moment;
use wire::traffic::Inbound;
use wire::{NodeId, Role, tunnel};

use super::Daemon;
use super::favoured::Favoured;
use super::hosted::{Hosted, Status};
use super::readings::Readings;
use crate::ReplicaRole;

/// An empty one would be the tunnel's own probe.
const PULSE_MESSAGE: &[u8] = &[0];

/// Lets other threads have news sent before the next tick.
pub(super) struct EarlyTick {
    news: OwnedFd,
    /// A timeout would not run while the machine is frozen, so one that is slow would also seem silent.
    timer: OwnedFd,
}

impl EarlyTick {
    pub fn new() -> io::Result<Self> {
        let news = rustix::event::eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        Ok(Self { news, timer: timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)? })
    }

    pub fn beat_now(&self) {
        // If this fails, the news goes with the next tick.
        let _ = rustix::io::write(&self.news, &1u64.to_ne_bytes());
    }

    /// Whether there was news before the deadline.
    fn wait(&self, deadline: Instant) -> bool {
        // Zero would stop the timer.
        let left = deadline.saturating_duration_since(Instant::now()).max(Duration::from_nanos(1));
        let once =
            Itimerspec { it_interval: Timespec::default(), it_value: left.try_into().unwrap_or_default() };
        timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once)
            .expect("it is a timer, and that is a time");
        let mut files = [&self.news, &self.timer].map(|it| PollFd::new(it, PollFlags::IN));
        rustix::event::poll(&mut files, None).is_ok()
            && !files[0].revents().is_empty()
            && rustix::io::read(&self.news, &mut [0; 8]).is_ok()
    }
}

struct HeartbeatLoop {
    daemon: Arc<Daemon>,
    socket: tunnel::Socket,
    detector: Detector,
    readings: Readings,
    /// Of the nodes that have shared a service with this one. Where services differ, each has its way, so that an
    /// old placement of one can't cut off the heartbeats of another.
    addresses: BTreeMap<NodeId, BTreeSet<SocketAddr>>,
    /// When the socket was last read. A beat that seems to have come earlier was timed by a clock that jumped.
    listened: Moment,
    /// As last passed on.
    absent: Vec<Peer>,
    findings: mpsc::Sender<Finding>,
}

/// What another thread passes on, since that takes locks.
enum Finding {
    /// With its cause, and the grace of that node's pulses.
    Verdict(Peer, Verdict, Option<Cause>, Duration),
    Absent(Vec<Peer>),
    /// A primary here should hand over to that node.
    Handover(Peer),
    /// That primary is about to hand over to this node.
    Flight(Peer),
    /// How late the thread woke for a tick, and how long the tick then took.
    LateTick(Duration, Duration),
}

pub(super) fn start(daemon: Arc<Daemon>, shared: SharedTimes) -> io::Result<()> {
    let socket =
        tunnel::Socket::bind(daemon.config.listen, daemon.credentials.clone(), &[Role::Node, Role::Gateway])?
            .with_mtu(daemon.config.mtu);
    socket.time_arrivals()?;
    let (findings, found) = mpsc::channel();
    let heart = HeartbeatLoop {
        findings,
        daemon: daemon.clone(),
        socket,
        detector: Detector::new(tunnel::MAX_MESSAGE),
        readings: Readings::start(daemon.usual.clone(), shared)?,
        addresses: BTreeMap::new(),
        listened: uptime(),
        absent: Vec::new(),
    };
    thread::Builder::new().name("verdicts".into()).spawn(move || pass_on(&daemon, shared, found))?;
    thread::Builder::new().name("heartbeat".into()).spawn(|| heart.run()).map(drop)
}

pub(super) fn come_first() {
    let be_least_nice = |_| rustix::process::setpriority_process(Some(rustix::thread::gettid()), -20);
    if let Err(error) = platform::run_in_real_time().or_else(be_least_nice) {
        tracing::warn!("heartbeats run at ordinary priority: {error}");
    }
}

fn pass_on(daemon: &Daemon, shared: SharedTimes, findings: mpsc::Receiver<Finding>) {
    come_first();
    let mut favoured = Favoured::default();
    while let Some(finding) = favoured.next_of(&findings) {
        match finding {
            Finding::Verdict((service, node), verdict, cause, grace) => {
                let Ok(hosted) = daemon.hosted(service) else { continue };
                cause
                    .and_then(Cause::lack)
                    .into_iter()
                    .for_each(|lack| hosted.note_flight(Flight { from: node, lack }));
                // An election may follow.
                let is_robbed = shared.stolen_share() >= ROBBED.into();
                hosted.set_reluctant(
                    is_robbed || daemon.is_slow.load(Ordering::Relaxed) || daemon.is_to_lead_nothing(),
                );
                hosted.judge_peer(node, verdict, grace);
                if let Some(cause) = cause {
                    tracing::warn!(service = %hosted.original.name, "suspecting the replica on {node}: {cause}");
                }
            }
            Finding::Handover((service, heir)) => {
                let Ok(hosted) = daemon.hosted(service) else { continue };
                hosted.line().into_iter().for_each(|line| favoured.add(line));
                hosted.tell(&Order::HandOver(heir));
                let (told, waiting) = hosted.status().waiting.clone().unwrap_or((uptime(), <_>::default()));
                tracing::warn!(
                    service = %hosted.original.name,
                    "handing over to {heir}, which would do better: {:.0?} ago, clients waited {:.0?} and it got {:.2} cores",
                    uptime() - told,
                    waiting.wait,
                    waiting.used
                );
            }
            Finding::Flight((service, from)) => daemon
                .hosted(service)
                .iter()
                .for_each(|it| it.note_flight(Flight { from, lack: Lack::Cores })),
            Finding::Absent(peers) => daemon.note_absent(peers),
            Finding::LateTick(woke, took) => {
                tracing::warn!(
                    "heartbeats were held up: their thread woke {woke:.0?} late, and took {took:.0?}"
                )
            }
        }
    }
}

impl HeartbeatLoop {
    fn run(mut self) {
        come_first();
        self.beat(Detector::tick);
        loop {
            let pulses = if self.detector.has_pulses() { IN_AN_INTERVAL - 1 } else { 0 };
            (0..pulses).for_each(|_| self.after(PULSE, Self::pulse));
            self.after(INTERVAL - PULSE * pulses, Self::tick);
        }
    }

    fn after(&mut self, span: Duration, send: fn(&mut Self)) {
        let due = Instant::now() + span;
        let next_look = |it: &Self| it.detector.next_look().map(|at| Instant::now() + (at - uptime()));
        while let Some(look) = next_look(self).filter(|at| *at < due) {
            self.at(look, |it| it.detector.look_for_pulses(uptime()));
        }
        self.at(due, send);
    }

    fn at(&mut self, due: Instant, act: fn(&mut Self)) {
        // Datagrams gather until then: waking for one costs far more than reading it.
        while Instant::now() < due {
            if self.daemon.early_tick.wait(due) {
                self.beat(Detector::news);
            }
        }
        let woken = Instant::now();
        self.detector.note_own_pause(uptime(), woken - due);
        self.listen();
        self.pass_moves();
        act(self);
        self.pass_verdicts();
        if due.elapsed() > INTERVAL {
            let _ = self.findings.send(Finding::LateTick(woken - due, woken.elapsed()));
        }
    }

    fn tick(&mut self) {
        self.beat(Detector::tick);
        self.daemon.is_slow.store(self.detector.is_slow(), Ordering::Relaxed);
        let absent = self.detector.absent();
        if absent != self.absent {
            self.absent.clone_from(&absent);
            let _ = self.findings.send(Finding::Absent(absent));
        }
    }

    fn pulse(&mut self) {
        if self.detector.wants_readings() {
            self.beat(Detector::news);
        }
        let now = Instant::now();
        for node in self.detector.pulse(uptime()) {
            self.addresses[&node].iter().for_each(|address| self.socket.send(now, *address, PULSE_MESSAGE));
        }
        self.socket.flush();
    }

    /// For what is locked, the next beat is soon enough.
    fn look_at_replicas(&mut self) {
        let Some(all_hosted) = self.daemon.replicas.try_lock() else { return };
        self.detector.host_only(|service| all_hosted.contains_key(&service));
        let now = uptime();
        self.detector.set_time(now);
        self.detector.set_to_lead_nothing(self.daemon.is_to_lead_nothing());
        if self.daemon.rebuilds.are_under_way() {
            self.detector.note_pressure(now);
        }
        let (mut named, mut saw_all) = (BTreeMap::<_, BTreeSet<_>>::new(), true);
        for (service, hosted) in all_hosted.iter() {
            let Some(mut status) = hosted.status_if_free() else {
                saw_all = false;
                continue;
            };
            status.read_board(now);
            if status.report.presses_machine {
                self.detector.note_pressure(now);
            }
            let peers = Vec::from_iter(status.placement.nodes().filter(|peer| peer.node != self.daemon.name));
            for peer in &peers {
                named.entry(peer.node).or_default().insert(peer.address);
            }
            self.detector.host(*service, health(now, &status), peers.iter().map(|peer| peer.node));
            self.detector.note_waiting(*service, status.waiting.as_ref());
        }
        for (node, named) in named {
            let known = self.addresses.entry(node).or_default();
            if saw_all { *known = named } else { known.extend(named) }
        }
    }

    fn beat(&mut self, make: impl FnOnce(&mut Detector, Moment, bool) -> Vec<(NodeId, Heartbeat)>) {
        self.look_at_replicas();
        self.readings.take().for_each(|reading| self.detector.note_reading(reading));
        let now = Instant::now();
        for (node, heartbeat) in make(&mut self.detector, uptime(), self.daemon.uplink.is_full(now)) {
            let message = heartbeat.encode();
            self.addresses[&node].iter().for_each(|address| self.socket.send(now, *address, &message));
        }
        self.socket.flush();
        self.readings.want(self.detector.wants_readings(), self.detector.wants_trial());
    }

    fn listen(&mut self) {
        let (now, rejected) = (Instant::now(), self.socket.rejected());
        let last_listened = std::mem::replace(&mut self.listened, uptime());
        let mut handle = |sender: &tunnel::Sender, message: &[u8], waited: Option<Duration>| {
            // After a long gap between readings, a jump of the wall clock could pass for a wait.
            let waited = waited.filter(|waited| *waited <= 2 * INTERVAL);
            let arrived = waited
                .map(|waited| Moment(uptime().0.saturating_sub(waited.as_nanos() as u64)))
                .filter(|at| *at >= last_listened);
            if dispatch(&self.daemon, &mut self.detector, arrived, sender, message).is_none() {
                self.daemon.count_rejections(1);
            }
        };
        // A flood of datagrams must not keep this node from sending its own.
        while self.socket.receive_timed(now, &mut handle) && now.elapsed() < INTERVAL {}
        self.daemon.tickets.tend(now, &mut self.socket, &self.daemon.gateways);
        self.socket.flush();
        self.daemon.count_rejections(self.socket.rejected() - rejected);
    }

    /// Before a welcome leaves, so that the primary's arrival is known for what it is.
    fn pass_moves(&mut self) {
        let flights = self.detector.flights().into_iter().map(Finding::Flight);
        for finding in self.detector.handovers().into_iter().map(Finding::Handover).chain(flights) {
            let _ = self.findings.send(finding);
        }
    }

    fn pass_verdicts(&mut self) {
        for (peer, verdict) in self.detector.changes() {
            let cause = self.detector.cause(peer).filter(|_| verdict.is_suspicion());
            let _ = self.findings.send(Finding::Verdict(peer, verdict, cause, self.detector.grace(peer.1)));
        }
    }
}

/// The machine's, and not the daemon's: a quick restart must not look like a delay.
pub(super) fn uptime() -> Moment {
    Moment(0) + Duration::try_from(clock_gettime(ClockId::Monotonic)).unwrap_or_default()
}

/// `None` if the message makes no sense.
fn dispatch(
    daemon: &Daemon,
    detector: &mut Detector,
    arrived: Option<Moment>,
    sender: &tunnel::Sender,
    message: &[u8],
) -> Option<()> {
    if let Some(node) = sender.identity.node() {
        match message {
            PULSE_MESSAGE => detector.hear_pulse(node, arrived),
            _ => detector.hear(node, arrived, Heartbeat::decode(message)?),
        }
    } else {
        let (gateway, service) = (sender.identity.gateway()?, Inbound::decode(message)?.service);
        // If a lock is taken, this is a lost datagram, which the gateway sends again.
        let Some(all) = daemon.replicas.try_lock() else { return Some(()) };
        let replaces = |it: &&Arc<Hosted>| it.original.placement.standing.replaces.contains_key(&service);
        let (own, successor) = (all.get(&service).cloned(), all.values().find(replaces).cloned());
        drop(all);
        own.inspect(|hosted| hosted.forward(gateway, message));
        // The gateway may have missed a recovery, and have the old majority within its reach.
        if let Some(successor) = successor {
            let mut request = Vec::new();
            Inbound::stranger(successor.service).encode(&mut request);
            successor.forward(gateway, &request);
        }
    }
    Some(())
}

fn health(now: Moment, status: &Status) -> Option<Health> {
    let (verdict, primary) = (status.watchdog.verdict(now)?, status.report.role == ReplicaRole::Primary);
    Some(Health { verdict, primary, activity: status.activity, shortage: status.watchdog.shortage() })
}
