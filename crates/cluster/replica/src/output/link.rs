//! The primary's dealings with one gateway: its lease, the way to it, and whether it is still there.

use std::collections::VecDeque;
use std::time::Duration;

use state::Moment;
use wire::traffic::{Admitted, OutboundBody, Stamp};
use wire::{GatewayId, NodeId};

use super::held::Released;

/// Stamps that wait for a majority. When there are more, the newest stand in for the others.
const MAX_STAMPS: usize = 16;
const MAX_UNCONFIRMED: usize = 4096;
/// A gateway with output this old and unconfirmed is behind.
const BEHIND: Duration = Duration::from_millis(100);
/// The steps after output that a gateway hasn't confirmed, and when each is taken.
const ESCALATION: [(Step, Duration); 3] = [
    (Step::Probe, Duration::from_millis(100)),
    (Step::ProbeThroughBackups, Duration::from_millis(250)),
    (Step::GiveUp, Duration::from_millis(500)),
];

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Step {
    Probe,
    ProbeThroughBackups,
    GiveUp,
}

/// Straight to the gateway, or through the backup on a node.
pub(super) type Way = Option<NodeId>;

struct Sent {
    serial: u64,
    at: Moment,
    way: Way,
    packet: Released,
    /// The gateway has admitted later packets, and not this one.
    skipped: bool,
}

pub(super) struct Link {
    pub gateway: GatewayId,
    pub way: Way,
    /// Each with the round that must be confirmed before it becomes the grant.
    stamps: VecDeque<(u64, Stamp)>,
    pub grant: Option<Stamp>,
    asks: Vec<(u64, Way)>,
    /// No grant of this term lasts beyond this.
    pub leased_until: Moment,

    serial: u64,
    unconfirmed: VecDeque<Sent>,
    steps_taken: usize,
    /// When the gateway last confirmed the oldest packet. One that is working through a backlog has lost nothing.
    last_progress: Moment,
    /// The last serial before the first probe. A later packet may be behind that in the gateway's queue.
    probed_after: u64,
}

impl Link {
    pub fn new(gateway: GatewayId) -> Self {
        Self {
            gateway,
            way: None,
            stamps: VecDeque::new(),
            grant: None,
            asks: Vec::new(),
            leased_until: Moment::default(),
            serial: 0,
            unconfirmed: VecDeque::new(),
            steps_taken: 0,
            last_progress: Moment::default(),
            probed_after: 0,
        }
    }

    /// The stamp was made before `now`, so its lease ends before `now` plus its length.
    pub fn note_stamp(&mut self, now: Moment, round: u64, stamp: Stamp) {
        if self.stamps.len() == MAX_STAMPS {
            self.stamps.pop_back();
        }
        self.stamps.push_back((round, stamp));
        self.leased_until = self.leased_until.max(now + stamp.lease());
    }

    pub fn note_ask(&mut self, round: u64, way: Way) {
        // An ask that waited long for a majority is answered with the freshest stamp all the same.
        if self.asks.iter().all(|(_, waiting)| *waiting != way) {
            self.asks.push((round, way));
        }
    }

    /// Grants what a majority has confirmed, and returns the ways by which an answer is due.
    pub fn confirm_round(&mut self, confirmed: u64) -> Vec<Way> {
        while let Some((_, stamp)) = self.stamps.pop_front_if(|(round, _)| *round <= confirmed) {
            self.grant = Some(stamp);
        }
        self.asks.extract_if(.., |(round, _)| *round <= confirmed).map(|(_, way)| way).collect()
    }

    /// Whether the gateway is behind, and has this segment in its queue already. TCP takes that queue for loss, and
    /// its copies would lengthen it. If the first is lost after all, it is followed up from here.
    pub fn has_queued(&self, now: Moment, packet: &Released) -> bool {
        let is_behind = self.unconfirmed.front().is_some_and(|oldest| now >= oldest.at + BEHIND);
        let mut travelling = self.unconfirmed.iter().filter(|sent| !sent.skipped && sent.way == self.way);
        is_behind && travelling.any(|sent| repeats(packet, &sent.packet))
    }

    pub fn number(&mut self, now: Moment, packet: Released) -> OutboundBody {
        self.serial += 1;
        let body = OutboundBody::Packet { serial: self.serial, packet: packet.bytes().clone() };
        // A bare ACK too: it may be a probe, and the only packet that could show that this gateway is gone.
        if self.unconfirmed.len() < MAX_UNCONFIRMED {
            self.unconfirmed.push_back(Sent {
                serial: self.serial,
                at: now,
                way: self.way,
                packet,
                skipped: false,
            });
        }
        body
    }

    pub fn note_admitted(&mut self, now: Moment, admitted: Admitted) {
        // A packet that is too old to tell of has arrived, presumably, if it took the same way as the latest.
        let latest = self.unconfirmed.binary_search_by_key(&admitted.latest, |sent| sent.serial);
        let good_way = latest.ok().map(|place| self.unconfirmed[place].way);
        let mut place = 0;
        while let Some(sent) = self.unconfirmed.get_mut(place).filter(|sent| sent.serial <= admitted.latest) {
            let is_doubtful = sent.skipped || good_way.is_some_and(|way| way != sent.way);
            sent.skipped = admitted.contains(sent.serial).map_or(is_doubtful, |contained| !contained);
            if sent.skipped {
                place += 1;
            } else {
                self.unconfirmed.remove(place);
                if place == 0 {
                    (self.steps_taken, self.last_progress) = (0, now);
                }
            }
        }
    }

    /// The gateway has answered. Returns what it should have had by the time of the probe, if there was one.
    pub fn take_lost(&mut self) -> Vec<Released> {
        if std::mem::take(&mut self.steps_taken) == 0 {
            return Vec::new();
        }
        let is_lost = |sent: &Sent| sent.serial <= self.probed_after || sent.skipped || sent.way != self.way;
        let (lost, travelling): (VecDeque<_>, _) = self.unconfirmed.drain(..).partition(is_lost);
        self.unconfirmed = travelling;
        lost.into_iter().map(|sent| sent.packet).collect()
    }

    pub fn take_unconfirmed(&mut self) -> Vec<Released> {
        self.steps_taken = 0;
        self.unconfirmed.drain(..).map(|sent| sent.packet).collect()
    }

    pub fn next_step_at(&self) -> Option<Moment> {
        Some(self.unconfirmed.front()?.at.max(self.last_progress) + ESCALATION.get(self.steps_taken)?.1)
    }

    pub fn take_step(&mut self, now: Moment) -> Option<Step> {
        self.next_step_at().filter(|due| now >= *due)?;
        if self.steps_taken == 0 {
            self.probed_after = self.serial;
        }
        self.steps_taken += 1;
        Some(ESCALATION[self.steps_taken - 1].0)
    }
}

/// Whether a segment has the same bytes as an earlier one, or has none and acknowledges no more.
/// One that opens the window is news in any case, since the client would be slow to ask for it.
fn repeats(new: &Released, old: &Released) -> bool {
    let Some((segment, earlier)) = new.headers().tcp.zip(old.headers().tcp) else { return false };
    let is_same = if segment.start == segment.end {
        segment.ack == earlier.ack
    } else {
        (segment.start, segment.end) == (earlier.start, earlier.end)
    };
    is_same
        && !(segment.syn || segment.reset || earlier.syn)
        && new.headers().outbound_flow() == old.headers().outbound_flow()
        && window(new) <= window(old)
}

fn window(segment: &Released) -> Option<[u8; 2]> {
    let ip_header = usize::from(segment.bytes().first()? & 0xf) * 4;
    segment.bytes().get(ip_header + 14..)?.first_chunk().copied()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn segment(sequence: u8, window: u8, data: &[u8]) -> Released {
        let ip = [0x45, 0, 0, 40 + data.len() as u8, 0, 0, 0, 0, 64, 6, 0, 0, 10, 200, 0, 1, 10, 0, 0, 1];
        let tcp = [0, 80, 0, 80, 0, 0, 0, sequence, 0, 0, 0, 1, 0x50, 0x10, 0, window, 0, 0, 0, 0];
        Released::unchecked([&ip, &tcp, data].concat().into())
    }

    fn at(millis: u64) -> Moment {
        Moment::default() + Duration::from_millis(millis)
    }

    fn link_that_sent(count: u8) -> Link {
        let mut link = Link::new("g1".parse().unwrap());
        (0..count).for_each(|sequence| drop(link.number(at(0), segment(sequence, 1, b"a"))));
        link
    }

    #[test]
    fn a_gateway_that_is_behind_is_sent_only_what_is_news() {
        let link = link_that_sent(1);
        assert!(!link.has_queued(at(10), &segment(0, 1, b"a")));
        assert!(link.has_queued(at(200), &segment(0, 1, b"a")));
        assert!(link.has_queued(at(200), &segment(1, 1, b"")));
        assert!(!link.has_queued(at(200), &segment(1, 1, b"b")));
        assert!(!link.has_queued(at(200), &segment(1, 2, b"")));
    }

    #[test]
    fn a_gateway_that_works_through_a_backlog_is_probed_only_once_it_stops() {
        let (mut link, mut admitted) = (link_that_sent(20), Admitted::default());
        for serial in 1..20 {
            admitted.insert(serial);
            link.note_admitted(at(serial * 50), admitted);
            assert!(link.take_step(at(serial * 50 + 49)).is_none());
        }
        assert!(link.take_step(at(1050)) == Some(Step::Probe));
    }

    #[test]
    fn the_answer_to_a_probe_says_nothing_of_what_was_sent_after_it() {
        let mut link = link_that_sent(1);
        link.take_step(at(100));
        link.number(at(101), segment(1, 1, b"b"));
        assert_eq!(link.take_lost().len(), 1);
        assert_eq!(link.take_unconfirmed().len(), 1);
    }
}
