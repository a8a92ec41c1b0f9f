//! The node's UDP port. Nodes that share a service send each other heartbeats here: one datagram says how
//! all their shared replicas are. Gateways write here until they have learned a replica's own port.
//!
//! It has its own thread, which runs in real time, so that a machine that is only busy never falls silent.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, thread};

use hosting::channel::Verdict;
use rustix::event::{EventfdFlags, PollFd, PollFlags, Timespec};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use wire::traffic::Inbound;
use wire::{NodeId, Role, ServiceId, tunnel};

use super::Daemon;
use super::detector::{Detector, Pulse, TICK, TICKS_PER_SLOW_BEAT};
use super::hosted::{Condition, Status};
use super::lateness::Passage;
use super::link::{Quality, Sounding};
use crate::{NodeAddress, ReplicaRole};

type Pulses = Vec<(ServiceId, Pulse)>;

#[derive(Debug, Serialize, Deserialize)]
pub struct Beat {
    /// Counts the beats to one node, so that it can tell how many are lost.
    serial: u8,
    /// By the sender's [`uptime`], so that the receiver can tell when beats begin to take longer.
    sent_ms: u64,
    /// How the receiver's own beats get to the sender.
    reception: Quality,
    link_is_full: bool,
    pulses: Pulses,
}

/// A service id and a pulse take at most 18 bytes.
const PULSES_PER_BEAT: usize = tunnel::MAX_MESSAGE / 18 - 2;

/// Lets other threads have news sent before the next tick.
pub(super) struct Pacemaker(OwnedFd);

impl Pacemaker {
    pub fn new() -> io::Result<Self> {
        Ok(Self(rustix::event::eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?))
    }

    pub fn beat_now(&self) {
        // If this fails, the news goes with the next tick.
        let _ = rustix::io::write(&self.0, &1u64.to_ne_bytes());
    }

    /// Whether there was news before the deadline.
    fn wait(&self, deadline: Instant) -> bool {
        let timeout = Timespec::try_from(deadline.saturating_duration_since(Instant::now())).ok();
        rustix::event::poll(&mut [PollFd::new(&self.0, PollFlags::IN)], timeout.as_ref()) == Ok(1)
            && rustix::io::read(&self.0, &mut [0; 8]).is_ok()
    }
}

/// Which pulses a beat carries. Each includes those before it.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Scope {
    Changed,
    /// Those of primaries that are not quiet, and all that go over a link in doubt.
    Urgent,
    All,
}

/// What the heart last saw of one of this node's replicas.
#[derive(Default)]
struct Known {
    pulse: Option<Pulse>,
    /// Whether its peers have yet to be told of that pulse.
    is_news: bool,
    peers: Vec<NodeAddress>,
}

struct Heart {
    daemon: Arc<Daemon>,
    socket: tunnel::Socket,
    detector: Detector,
    replicas: BTreeMap<ServiceId, Known>,
    serials: BTreeMap<SocketAddr, u8>,
    /// When the socket was last read. A beat that seems to have come earlier was timed by a clock that jumped.
    listened: Duration,
}

pub(super) fn start(daemon: Arc<Daemon>) -> io::Result<()> {
    let socket =
        tunnel::Socket::bind(daemon.config.listen, daemon.credentials.clone(), &[Role::Node, Role::Gateway])?;
    socket.time_arrivals()?;
    let heart = Heart {
        daemon,
        socket,
        detector: Detector::default(),
        replicas: BTreeMap::new(),
        serials: BTreeMap::new(),
        listened: uptime(),
    };
    thread::Builder::new().name("heartbeat".into()).spawn(|| heart.run()).map(drop)
}

impl Heart {
    fn run(mut self) {
        let be_least_nice = |_| rustix::process::setpriority_process(Some(rustix::thread::gettid()), -20);
        if let Err(error) = platform::run_in_real_time().or_else(be_least_nice) {
            tracing::warn!("heartbeats run at ordinary priority: {error}");
        }
        for tick in 0.. {
            self.beat(if tick % TICKS_PER_SLOW_BEAT == 0 { Scope::All } else { Scope::Urgent });
            let next_tick = Instant::now() + TICK;
            // Datagrams gather until then: waking for one costs far more than reading it.
            while Instant::now() < next_tick {
                if self.daemon.pacemaker.wait(next_tick) {
                    self.beat(Scope::Changed);
                }
            }
            self.listen();
            self.detector.tick();
            self.pass_verdicts();
        }
    }

    /// It waits for no lock, whose holder may itself be waiting for a core. The next beat is soon enough.
    fn look_at_replicas(&mut self) {
        let Some(all_hosted) = self.daemon.replicas.try_lock() else { return };
        let count = self.replicas.len();
        self.replicas.retain(|service, _| all_hosted.contains_key(service));
        let mut peers_changed = self.replicas.len() != count;
        for (service, hosted) in all_hosted.iter() {
            let Some(status) = hosted.status_if_free() else { continue };
            let (known, pulse) = (self.replicas.entry(*service).or_default(), pulse(&status));
            known.is_news |= std::mem::replace(&mut known.pulse, pulse) != pulse;
            let peers = || status.placement.nodes().filter(|peer| peer.node != self.daemon.name);
            if !peers().eq(&known.peers) {
                (known.peers, peers_changed) = (peers().copied().collect(), true);
            }
        }
        if peers_changed {
            let peers = self
                .replicas
                .iter()
                .flat_map(|(service, known)| known.peers.iter().map(|peer| (*service, peer.node)));
            self.detector.watch_only(peers);
        }
    }

    fn beat(&mut self, scope: Scope) {
        self.look_at_replicas();
        let mut beats = BTreeMap::<SocketAddr, (NodeId, Pulses)>::new();
        for (service, known) in &mut self.replicas {
            let is_news = std::mem::take(&mut known.is_news);
            for peer in &known.peers {
                let due = known.pulse.filter(|pulse| {
                    let is_urgent = pulse.beats_fast() || self.detector.has_doubts_about(peer.node);
                    is_news || scope >= if is_urgent { Scope::Urgent } else { Scope::All }
                });
                let (_, pulses) = beats.entry(peer.address).or_insert((peer.node, Vec::new()));
                pulses.extend(due.map(|pulse| (*service, pulse)));
            }
        }
        let now = Instant::now();
        let link_is_full = self.daemon.uplink.is_full(now);
        if link_is_full {
            self.detector.note_full_link();
        }
        let sent_ms = uptime().as_millis() as u64;
        self.serials.retain(|address, _| beats.contains_key(address));
        for (address, (node, pulses)) in beats {
            let reception = self.detector.reception_of(node);
            let serial = self.serials.entry(address).or_default();
            for part in pulses.chunks(PULSES_PER_BEAT) {
                *serial = serial.wrapping_add(1);
                let beat = Beat { serial: *serial, sent_ms, reception, link_is_full, pulses: part.to_vec() };
                self.socket.send(now, address, &postcard::to_stdvec(&beat).expect("plain data serializes"));
            }
        }
        self.socket.flush();
    }

    fn listen(&mut self) {
        let (now, rejected) = (Instant::now(), self.socket.rejected());
        let last_listened = std::mem::replace(&mut self.listened, uptime());
        let mut handle = |sender: &tunnel::Sender, message: &[u8], waited: Option<Duration>| {
            let arrived =
                waited.and_then(|waited| uptime().checked_sub(waited)).filter(|at| *at >= last_listened);
            if dispatch(&self.daemon, &mut self.detector, arrived, sender, message).is_none() {
                self.daemon.count_rejections(1);
            }
        };
        // A flood of datagrams must not keep this node from sending its own.
        while self.socket.receive_timed(now, &mut handle) && now.elapsed() < TICK {}
        self.daemon.tickets.tend(now, &mut self.socket, &self.daemon.gateways);
        self.socket.flush();
        self.daemon.count_rejections(self.socket.rejected() - rejected);
        self.pass_verdicts();
    }

    fn pass_verdicts(&mut self) {
        for ((service, node), verdict) in self.detector.changes.drain(..) {
            if let Ok(hosted) = self.daemon.hosted(service) {
                hosted.judge_peer(node, verdict);
            }
        }
    }
}

/// The machine's, and not the daemon's: a quick restart must not look like a delay.
fn uptime() -> Duration {
    Duration::try_from(clock_gettime(ClockId::Monotonic)).unwrap_or_default()
}

/// `None` if the message makes no sense.
fn dispatch(
    daemon: &Daemon,
    detector: &mut Detector,
    arrived: Option<Duration>,
    sender: &tunnel::Sender,
    message: &[u8],
) -> Option<()> {
    if let Some(node) = sender.identity.node() {
        let beat: Beat = postcard::from_bytes(message).ok()?;
        if beat.link_is_full {
            detector.note_full_link();
        }
        let passage = arrived.map(|arrived| Passage { sent: Duration::from_millis(beat.sent_ms), arrived });
        detector.sound(node, Sounding { serial: beat.serial, passage, outward: beat.reception });
        for (service, pulse) in beat.pulses {
            detector.hear((service, node), pulse);
        }
    } else if let Ok(hosted) = daemon.hosted(Inbound::decode(message)?.service) {
        hosted.forward(sender.identity.gateway()?, message);
    }
    Some(())
}

/// `None` while the first process is starting.
fn pulse(status: &Status) -> Option<Pulse> {
    let verdict = match status.process.as_ref().map(|process| (process.condition, process.life)) {
        Some((Condition::Answering, life)) => Verdict::Alive(life),
        Some((Condition::Stuck, _)) => Verdict::Suspected,
        Some((Condition::Starting, _)) | None => Verdict::Gone(status.last_life?),
    };
    Some(Pulse { verdict, primary: status.report.role == ReplicaRole::Primary, quiet: status.is_quiet })
}
