//! The primary's dealings with one gateway: the way to it, and whether it is still there.

use std::collections::VecDeque;
use std::time::Duration;

use state::{Moment, Realm};
use wire::packet::Flow;
use wire::traffic::{Admitted, Scope};
use wire::{GatewayId, NodeId};

use crate::Packet;
use crate::routes::Via;

const MAX_UNCONFIRMED: usize = 1024;
/// The steps after output that a gateway hasn't confirmed, and when each is taken.
const ESCALATION: [(Step, Duration); 3] = [
    (Step::Probe, Duration::from_millis(100)),
    (Step::ProbeThroughBackups, Duration::from_millis(250)),
    (Step::GiveUp, Duration::from_millis(500)),
];
/// One that keeps claiming its clients, and lets out nothing in so many rounds of copies, lies behind a queue.
const ROUNDS_IF_JAMMED: u32 = 6;
/// From the last such round. It lets output through before that queue is gone, and then has its clients' backlog to carry.
const JAMMED_FOR: Duration = Duration::from_secs(5);
/// Enough for the answer to a first probe.
const IN_GOOD_TIME: Duration = ESCALATION[1].1;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Step {
    Probe,
    ProbeThroughBackups,
    GiveUp,
}

/// A gateway's place among the primary's links.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LinkId(pub usize);

/// Straight to the gateway, or through the backup on a node.
pub type Way = Option<NodeId>;

struct Sent<P> {
    serial: u64,
    at: Moment,
    way: Way,
    packet: P,
    /// The gateway has admitted later packets, and not this one.
    skipped: bool,
    is_taken_back: bool,
}

pub(crate) struct Link<P> {
    pub gateway: GatewayId,
    pub way: Way,
    /// As of the last search.
    pub is_forgotten: bool,
    /// Whether it has brought or claimed any client in this term.
    pub has_clients: bool,
    /// Of the clients on its own machine.
    pub private: Realm,

    /// When the last packet was sent that it has confirmed. What it says now, it has said after that.
    pub confirmed_until: Moment,

    serial: u64,
    unconfirmed: VecDeque<Sent<P>>,
    steps_taken: usize,
    /// The highest serial that it has let out, and when that last rose.
    progress: (u64, Moment),
    /// How often its unconfirmed packets have been taken since then.
    vain_rounds: u32,
    jammed_until: Moment,
    /// From such a round until it has let a packet out in good time.
    pub is_stuck: bool,
    /// Whether its last packet or claim has come through a backup.
    pub goes_round: bool,
}

impl<P: Packet> Link<P> {
    pub fn new(gateway: GatewayId) -> Self {
        Self {
            gateway,
            way: None,
            is_forgotten: false,
            has_clients: false,
            private: Realm::Private(name_hash(gateway)),
            confirmed_until: Moment::default(),
            serial: 0,
            unconfirmed: VecDeque::new(),
            steps_taken: 0,
            progress: Default::default(),
            vain_rounds: 0,
            is_stuck: false,
            goes_round: false,
            jammed_until: Moment::default(),
        }
    }

    /// This gateway, which is `link`, as the way to the clients of `scope`.
    pub fn via(&self, link: LinkId, scope: Scope) -> Via {
        let realm = match scope {
            Scope::SHARED => Realm::Shared,
            Scope::Private | Scope::Undeclared => self.private,
            Scope::Named(hash) => Realm::Named(hash),
        };
        Via { link, realm }
    }

    pub fn number(&mut self, now: Moment, packet: P) -> u64 {
        self.serial += 1;
        // A bare ACK too: it may be a probe, and the only packet that could show that this gateway is gone.
        if self.unconfirmed.len() < MAX_UNCONFIRMED {
            self.unconfirmed.push_back(Sent {
                serial: self.serial,
                at: now,
                way: self.way,
                packet,
                skipped: false,
                is_taken_back: false,
            });
        }
        self.serial
    }

    pub fn is_progress(&self, admitted: Admitted) -> bool {
        admitted.latest > self.progress.0
    }

    /// Returns when the latest of them was sent, if that is still known.
    pub fn note_admitted(&mut self, now: Moment, admitted: Admitted) -> Option<Moment> {
        if self.is_progress(admitted) {
            (self.progress, self.vain_rounds) = ((admitted.latest, now), 0);
        }
        // A packet that is too old to tell of has arrived, presumably, if it took the same way as the latest.
        let latest = self.unconfirmed.binary_search_by_key(&admitted.latest, |sent| sent.serial);
        let good_way = latest.ok().map(|place| self.unconfirmed[place].way);
        let sent_at = latest.ok().map(|place| self.unconfirmed[place].at);
        self.confirmed_until = self.confirmed_until.max(sent_at.unwrap_or_default());
        self.is_stuck &= sent_at.is_none_or(|at| now >= at + IN_GOOD_TIME);
        let mut place = 0;
        while let Some(sent) = self.unconfirmed.get_mut(place).filter(|sent| sent.serial <= admitted.latest) {
            let is_doubtful = sent.skipped || good_way.is_some_and(|way| way != sent.way);
            sent.skipped = admitted.contains(sent.serial).map_or(is_doubtful, |contained| !contained);
            if sent.skipped {
                place += 1;
            } else {
                self.unconfirmed.remove(place);
                if place == 0 {
                    self.steps_taken = 0;
                }
            }
        }
        sent_at
    }

    pub fn doubt(&mut self, serial: u64) {
        if let Ok(place) = self.unconfirmed.binary_search_by_key(&serial, |sent| sent.serial) {
            self.unconfirmed[place].skipped = true;
        }
    }

    pub fn may_lack_segments(&self) -> bool {
        self.unconfirmed.iter().any(|sent| sent.packet.headers().tcp.is_some())
    }

    pub fn may_lack(&self, flow: Flow) -> bool {
        self.unconfirmed.iter().any(|sent| sent.packet.headers().outbound_flow() == flow)
    }

    pub fn may_lack_reset(&self, flow: Flow) -> bool {
        let mut sent = self.unconfirmed.iter().map(|sent| sent.packet.headers());
        sent.any(|it| it.outbound_flow() == flow && it.tcp.is_some_and(|segment| segment.reset))
    }

    /// What it has been given of the flow is not sent again. It may still show that the gateway is gone.
    pub fn take_back(&mut self, flow: Flow) {
        for sent in &mut self.unconfirmed {
            sent.is_taken_back |= sent.packet.headers().outbound_flow() == flow;
        }
    }

    pub fn is_probed(&self) -> bool {
        self.steps_taken > 0
    }

    pub fn is_jammed(&self, now: Moment) -> bool {
        now < self.jammed_until
    }

    pub fn take_unconfirmed(&mut self, now: Moment) -> Vec<P> {
        (self.steps_taken, self.vain_rounds) = (0, self.vain_rounds.saturating_add(1));
        self.is_stuck = true;
        if self.vain_rounds >= ROUNDS_IF_JAMMED {
            self.jammed_until = now + JAMMED_FOR;
        }
        self.unconfirmed.drain(..).filter(|sent| !sent.is_taken_back).map(|sent| sent.packet).collect()
    }

    pub fn next_step_at(&self) -> Option<Moment> {
        // A gateway that is working through its queue has lost nothing, and copies would only lengthen that.
        let oldest = self.unconfirmed.front()?;
        let since = if oldest.skipped { oldest.at } else { oldest.at.max(self.progress.1) };
        Some(since + ESCALATION.get(self.steps_taken)?.1)
    }

    pub fn take_step(&mut self, now: Moment) -> Option<Step> {
        self.next_step_at().filter(|due| now >= *due)?;
        self.steps_taken += 1;
        Some(ESCALATION[self.steps_taken - 1].0)
    }
}

/// It is saved with connections, so it must be the same in every release.
fn name_hash(gateway: GatewayId) -> u64 {
    let [a, b, c, d, e, f, g, h, ..] = *blake3::hash(gateway.to_string().as_bytes()).as_bytes();
    u64::from_le_bytes([a, b, c, d, e, f, g, h])
}
