//! Heartbeats between nodes that share a service: one datagram says how all their shared replicas are.
//!
//! They have their own thread, socket and priority, so that epochs and rebuilds can't delay them. The
//! thread wakes once a tick, however many peers there are.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;
use std::{io, thread};

use wire::{Role, ServiceId, tunnel};

use super::Daemon;
use super::detector::{Detector, Peer, Pulse, TICK, TICKS_PER_SLOW_BEAT};
use super::hosted::Status;
use crate::ReplicaRole;

type Beat = Vec<(ServiceId, Pulse)>;

/// A service id and a pulse take at most 16 bytes.
const PULSES_PER_BEAT: usize = tunnel::MAX_MESSAGE / 16 - 1;

struct Heart {
    daemon: Arc<Daemon>,
    socket: tunnel::Socket,
    detector: Detector,
}

pub(super) fn start(daemon: Arc<Daemon>) -> io::Result<()> {
    let socket = tunnel::Socket::bind(daemon.config.listen, daemon.credentials.clone(), &[Role::Node])?;
    let heart = Heart { daemon, socket, detector: Detector::default() };
    thread::Builder::new().name("heartbeat".into()).spawn(|| heart.run()).map(drop)
}

impl Heart {
    fn run(mut self) {
        if let Err(error) = rustix::process::setpriority_process(Some(rustix::thread::gettid()), -20) {
            tracing::warn!("heartbeats run at ordinary priority: {error}");
        }
        for tick in 0.. {
            let peers = self.beat(tick % TICKS_PER_SLOW_BEAT == 0);
            self.listen();
            for ((service, node), life) in self.detector.tick(peers.into_iter()) {
                if let Ok(hosted) = self.daemon.hosted(service) {
                    tracing::debug!(service = %hosted.original.name, %node, alive = life.is_some(), "peer");
                    hosted.judge_peer(node, life);
                }
            }
            thread::sleep(TICK);
        }
    }

    /// Sends this tick's beats, and returns all the peers that there are.
    fn beat(&mut self, slow_beats_too: bool) -> Vec<Peer> {
        let (mut beats, mut peers) = (BTreeMap::<SocketAddr, Beat>::new(), Vec::new());
        for hosted in self.daemon.all_hosted() {
            let mut status = hosted.status();
            let pulse = pulse(&status);
            // A demoted primary's peers expect fast beats until they hear that it is one no more.
            let changed = status.last_pulse.replace(pulse) != Some(pulse);
            for peer in status.placement.nodes().filter(|peer| peer.node != self.daemon.name) {
                peers.push((hosted.service, peer.node));
                if slow_beats_too || changed || !matches!(pulse, Pulse::Other(_)) {
                    beats.entry(peer.address).or_default().push((hosted.service, pulse));
                }
            }
        }
        let now = Instant::now();
        for (address, beat) in beats {
            for part in beat.chunks(PULSES_PER_BEAT) {
                self.socket.send(now, address, &postcard::to_stdvec(part).expect("plain data serializes"));
            }
        }
        self.socket.flush();
        peers
    }

    fn listen(&mut self) {
        let (now, rejected) = (Instant::now(), self.socket.rejected());
        let mut hear = |sender: &tunnel::Sender, message: &[u8]| {
            match (sender.identity.node(), postcard::from_bytes::<Beat>(message)) {
                (Some(node), Ok(beat)) => {
                    beat.into_iter().for_each(|(service, pulse)| self.detector.hear((service, node), pulse));
                }
                _ => self.daemon.count_rejections(1),
            }
        };
        // A flood of datagrams must not keep this node from sending its own.
        while self.socket.receive(now, &mut hear) && now.elapsed() < TICK {}
        self.socket.flush();
        self.daemon.count_rejections(self.socket.rejected() - rejected);
    }
}

fn pulse(status: &Status) -> Pulse {
    match &status.process {
        Some(process) if process.responsive && status.report.role == ReplicaRole::Primary => {
            Pulse::Primary(process.life)
        }
        Some(process) if process.responsive => Pulse::Other(process.life),
        _ => Pulse::Failed,
    }
}
