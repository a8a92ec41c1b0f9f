//! One link, and its turns on the machine's network.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use budget::settings::link::{
    CONTENDED_FOR, FAR, FARTHEST, LEVEL_WITHIN, LONGEST_REPAIR, TELLING_WAIT, WORTH_PACKING,
};
use budget::settings::window::COMMIT_TIME;
use bytes::Bytes;
use hosting::channel::Incarnation;
use hosting::uplink::{Standing, Turns, Uplink};
use wire::quic::{self, Datagrams, Lane};

use super::packing::Packer;
use super::sockets::{Side, Sockets};

/// Far above what a primary sends unacknowledged. Only repeats to a stopped peer add up to it.
const MAX_BACKLOG: usize = 256 << 20;
/// A link that has been silent for this long, and two round trips, is replaced if a dial gets through first.
const SILENCE: Duration = Duration::from_millis(500);

pub(super) struct Link {
    quic: quic::Link,
    pub side: Side,
    pub incarnation: Incarnation,
    pub made_at: Instant,
    turns: Turns,
    /// Set while its backlog waits for a turn on the machine's link.
    turn_at: Option<Instant>,
    /// Set for as long as a commit should take, after it had to wait long for one. A burst of its own also waits,
    /// and if that counted for longer, the link would be blamed for a slow disk and the program starved.
    waited_until: Option<Instant>,
    /// Set for much longer, if its turns came so slowly that compressing would have been quicker.
    contended_until: Option<Instant>,
    packer: Packer,
    /// What was last said about checkpoints, by this end and by the peer.
    pub told_checkpointing: bool,
    pub peer_is_checkpointing: bool,
    pub told_flush: Duration,
    pub peers_flush: Duration,
    pub has_asked_time: bool,
}

impl Link {
    pub fn new(now: Instant, quic: quic::Link, side: Side, incarnation: Incarnation, uplink: Uplink) -> Self {
        Self {
            quic,
            side,
            incarnation,
            made_at: now,
            turns: Turns::new(uplink),
            turn_at: None,
            waited_until: None,
            contended_until: None,
            packer: Packer::default(),
            told_checkpointing: false,
            peer_is_checkpointing: false,
            told_flush: Duration::ZERO,
            peers_flush: Duration::ZERO,
            has_asked_time: false,
        }
    }

    pub fn address(&self) -> SocketAddr {
        self.quic.address()
    }

    pub fn is_established(&self) -> bool {
        self.quic.is_established()
    }

    pub fn backlog(&self) -> usize {
        self.quic.backlog()
    }

    pub fn is_contended(&self) -> bool {
        self.turn_at.or(self.waited_until).is_some()
    }

    pub fn silent_since(&self) -> Option<Instant> {
        if self.is_established() { self.quic.silent_since() } else { Some(self.made_at) }
    }

    pub fn overdue_at(&self) -> Option<Instant> {
        Some(self.silent_since()? + SILENCE + 2 * self.round_trip()?)
    }

    /// On a short path, all but the shortest is the machines' doing and not the network's.
    pub fn round_trip(&self) -> Option<Duration> {
        self.quic
            .round_trips()
            .map(|(usual, shortest)| if usual < FAR { shortest } else { usual.min(FARTHEST) })
    }

    /// How much longer than a round trip an epoch takes, for the packets that it loses.
    pub fn repair(&self) -> Option<Duration> {
        let round_trip = self.round_trip()?;
        Some(if self.quic.is_lossy() { LONGEST_REPAIR.min(2 * round_trip) } else { Duration::ZERO })
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.turn_at.into_iter().chain(self.quic.deadline()).min()
    }

    pub fn hurry(&mut self) {
        self.quic.hurry();
    }

    /// Compresses a message, if that pays.
    pub fn pack(&mut self, parts: &[Bytes]) -> Option<Bytes> {
        self.contended_until.and_then(|_| self.packer.pack(parts))
    }

    pub fn send(&mut self, lane: Lane, parts: &[Bytes]) {
        if self.backlog() < MAX_BACKLOG {
            self.quic.send(lane, parts);
        }
    }

    /// Lets up to `most` of the backlog go, as far as its turns allow. `least` is the smallest backlog of any link.
    pub fn take_turns(
        &mut self,
        now: Instant,
        most: usize,
        least: usize,
        heavy: bool,
    ) -> Result<usize, quic::Error> {
        let backlog = self.backlog();
        let standing = Standing { heavy, behind: backlog > 2 * least + LEVEL_WITHIN };
        self.turn_at =
            self.turns.take(now, backlog.min(most), standing, |limit| self.quic.hand_over(now, limit))?;
        self.waited_until.take_if(|until| now >= *until);
        self.contended_until.take_if(|until| now >= *until);
        if self.turn_at.is_some_and(|at| at >= now + TELLING_WAIT) {
            self.waited_until = Some(now + COMMIT_TIME);
            if self.turns.is_slower_than(now, WORTH_PACKING) {
                self.contended_until = Some(now + CONTENDED_FOR);
            }
        }
        Ok(backlog - self.backlog())
    }

    pub fn transmit(&mut self, now: Instant, sockets: &Sockets, only_frames: bool) {
        self.quic.transmit(now, sockets.get(self.side), only_frames);
    }

    pub fn handle(&mut self, now: Instant, datagrams: Datagrams) {
        self.quic.handle(now, datagrams);
    }

    pub fn receive(&mut self) -> Result<Vec<Bytes>, quic::Error> {
        let mut frames = Vec::new();
        self.quic.receive(|frame| frames.push(frame)).map(|()| frames)
    }

    pub fn close(self, now: Instant, sockets: &mut Sockets) {
        self.quic.close(now, sockets.get(self.side));
    }
}
