//! The segments that are sent and not yet acknowledged, and which of them are lost.
//!
//! As in RACK (RFC 8985), a segment is lost when one that was sent after it has arrived. Order is
//! counted in transmissions, so the same rule finds a lost retransmission.

use std::collections::VecDeque;
use std::ops::Range;

use state::Moment;

use super::congestion::{Congestion, RoundTrip};
use crate::{Mark, Statistics};

/// A segment overtaken by this many is lost without waiting.
const REORDERING: u64 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fate {
    Travelling,
    Arrived,
    Lost,
}

#[derive(Debug)]
struct Sent {
    range: Range<i64>,
    fate: Fate,
    /// Its latest transmission's place in the order of all, and the cut that made it.
    turn: u64,
    mark: Mark,
}

/// The one segment whose round trip is being measured.
#[derive(Debug)]
struct Timed {
    turn: u64,
    mark: Mark,
    released: Option<Moment>,
}

/// Sums over the segments, kept so that the usual ACK needs no scan.
#[derive(Debug, Default)]
struct Tally {
    travelling_bytes: i64,
    lost: usize,
}

impl Tally {
    fn set(&mut self, sent: &mut Sent, fate: Fate) {
        let length = sent.range.end - sent.range.start;
        for (fate, sign) in [(sent.fate, -1), (fate, 1)] {
            match fate {
                Fate::Travelling => self.travelling_bytes += sign * length,
                Fate::Lost => self.lost = self.lost.wrapping_add_signed(sign as isize),
                Fate::Arrived => {}
            }
        }
        sent.fate = fate;
    }
}

#[derive(Debug)]
pub(super) struct Flight {
    segments: VecDeque<Sent>,
    tally: Tally,
    turns: u64,
    /// The latest transmission known to have arrived.
    latest_arrival: u64,
    /// The first retransmission since the flight was last empty. Before it, order is that of the bytes.
    first_resend: u64,
    /// Whether a segment is overtaken, but not yet by enough to be called lost.
    overtaken: bool,
    released: Mark,
    timed: Option<Timed>,
    duplicate_acks: u64,
    /// Losses before this offset belong to the congestion that was last answered.
    recovering_until: Option<i64>,
    /// Lets one retransmission pass a full congestion window.
    urgent: bool,
    /// The bytes in flight after the latest new segment.
    peak: i64,
    congestion: Congestion,
    pub round_trip: RoundTrip,
}

impl Flight {
    pub fn presuming_lost(unacknowledged: Range<i64>, segment_size: u16) -> Self {
        let end = unacknowledged.end;
        let segments: VecDeque<_> = unacknowledged
            .step_by(segment_size.into())
            .map(|start| start..end.min(start + i64::from(segment_size)))
            .map(|range| Sent { range, fate: Fate::Lost, turn: 0, mark: Mark(0) })
            .collect();
        Self {
            tally: Tally { travelling_bytes: 0, lost: segments.len() },
            segments,
            turns: 0,
            latest_arrival: 0,
            first_resend: u64::MAX,
            overtaken: false,
            released: Mark(0),
            timed: None,
            duplicate_acks: 0,
            recovering_until: None,
            urgent: false,
            peak: 0,
            congestion: Congestion::new(segment_size),
            round_trip: RoundTrip::default(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.segments.is_empty()
    }

    pub fn travelling_bytes(&self) -> i64 {
        self.tally.travelling_bytes
    }

    /// Its own part of them.
    pub fn statistics(&self) -> Statistics {
        let [congestion_window, slow_start_threshold] = self.congestion.in_segments();
        Statistics {
            timeout: self.round_trip.timeout(),
            round_trip_variation: self.round_trip.variation,
            unacknowledged: self.segments.len() as u32,
            lost: self.tally.lost as u32,
            congestion_window,
            slow_start_threshold,
            ..Statistics::default()
        }
    }

    pub fn is_overtaken(&self) -> bool {
        self.overtaken
    }

    /// Whether something has really left, and so could be acknowledged.
    pub fn awaits_ack(&self) -> bool {
        self.segments.iter().any(|sent| sent.fate == Fate::Travelling && sent.mark <= self.released)
    }

    pub fn is_held(&self) -> bool {
        self.segments.iter().rev().any(|sent| sent.mark > self.released)
    }

    pub fn room(&self) -> i64 {
        (self.congestion.window() - self.tally.travelling_bytes).max(0)
    }

    pub fn has_room(&self) -> bool {
        self.room() > 0
    }

    pub fn lift_window(&mut self) {
        self.congestion.lift();
    }

    pub fn can_resend(&self) -> bool {
        self.tally.lost > 0 && (self.urgent || self.has_room())
    }

    pub fn send(&mut self, range: Range<i64>, mark: Mark) {
        self.turns += 1;
        self.tally.travelling_bytes += range.end - range.start;
        self.peak = self.tally.travelling_bytes;
        self.segments.push_back(Sent { range, fate: Fate::Travelling, turn: self.turns, mark });
        self.timed.get_or_insert(Timed { turn: self.turns, mark, released: None });
    }

    /// Sends the first lost segment at or after an offset, if the window allows.
    pub fn resend(&mut self, from: i64, mark: Mark) -> Option<Range<i64>> {
        if !self.can_resend() {
            return None;
        }
        let first = self.segments.partition_point(|sent| sent.range.start < from);
        let sent = self.segments.range_mut(first..).find(|sent| sent.fate == Fate::Lost)?;
        // Karn's rule: an ACK could now be for either copy.
        self.timed.take_if(|timed| timed.turn == sent.turn);
        self.turns += 1;
        self.first_resend = self.first_resend.min(self.turns);
        (sent.turn, sent.mark) = (self.turns, mark);
        self.tally.set(sent, Fate::Travelling);
        self.peak = self.peak.max(self.tally.travelling_bytes);
        self.urgent = false;
        Some(sent.range.clone())
    }

    pub fn release(&mut self, mark: Mark, now: Moment) {
        self.released = mark;
        if let Some(timed) = self.timed.as_mut().filter(|timed| timed.mark <= mark) {
            timed.released.get_or_insert(now);
        }
    }

    /// Takes an ACK with its SACK blocks, and returns whether it told of any new arrival.
    pub fn acknowledge(&mut self, ack: i64, blocks: impl Iterator<Item = Range<i64>>, now: Moment) -> bool {
        let mut delivered = 0;
        while self.segments.front().is_some_and(|sent| sent.range.end <= ack) {
            delivered += self.arrive(0, now);
            self.segments.pop_front();
        }
        let mut selective = false;
        for block in blocks {
            selective = true;
            let first = self.segments.partition_point(|sent| sent.range.start < block.start);
            let end = self.segments.partition_point(|sent| sent.range.end <= block.end);
            delivered += (first..end).map(|index| self.arrive(index, now)).sum::<i64>();
        }
        if let Some(front) = self.segments.front_mut() {
            // A peer that had the first segment would have acknowledged it: it has dropped it again.
            let fate = if front.fate == Fate::Arrived { Fate::Lost } else { front.fate };
            self.tally.set(front, Fate::Arrived);
            front.range.start = front.range.start.max(ack);
            self.tally.set(front, fate);
        } else {
            self.first_resend = u64::MAX;
        }
        self.recovering_until.take_if(|until| *until <= ack);
        if self.recovering_until.is_none() || self.congestion.is_in_slow_start() {
            self.congestion.delivered(delivered, self.peak);
        }
        if delivered > 0 {
            self.overtaken = false;
            if selective || self.latest_arrival >= self.first_resend {
                self.find_losses(REORDERING);
            }
        }
        delivered > 0
    }

    /// Notes an arrival, and returns its length if it is news.
    fn arrive(&mut self, index: usize, now: Moment) -> i64 {
        let sent = &mut self.segments[index];
        if sent.fate == Fate::Arrived {
            return 0;
        }
        self.tally.set(sent, Fate::Arrived);
        // If its latest copy is still held, what arrived was an earlier one.
        if sent.mark <= self.released {
            self.latest_arrival = self.latest_arrival.max(sent.turn);
        }
        if let Some(Timed { released: Some(released), .. }) =
            self.timed.take_if(|timed| timed.turn == sent.turn)
        {
            self.round_trip.measured(now - released);
        }
        sent.range.end - sent.range.start
    }

    /// Calls lost whatever has been overtaken by at least `margin` transmissions.
    pub fn find_losses(&mut self, margin: u64) {
        self.overtaken = false;
        let mut found = false;
        for sent in self.segments.iter_mut().filter(|sent| sent.fate == Fate::Travelling) {
            if sent.turn + margin <= self.latest_arrival {
                self.tally.set(sent, Fate::Lost);
                found = true;
            } else if sent.turn < self.latest_arrival {
                self.overtaken = true;
            }
        }
        if found {
            self.start_recovery();
        }
    }

    /// For a peer without SACK, NewReno's two signs that the first segment is lost (RFC 6582).
    pub fn infer_without_sack(&mut self, progress: bool) {
        let partial_ack = progress && self.recovering_until.is_some();
        let Some(front) = self.segments.front_mut() else { return };
        self.duplicate_acks = if progress { 0 } else { self.duplicate_acks + 1 };
        if (partial_ack || self.duplicate_acks == REORDERING) && front.mark <= self.released {
            self.tally.set(front, Fate::Lost);
            self.start_recovery();
        }
    }

    /// Sends the last segment that has left once more, to draw an ACK that tells what is missing.
    pub fn probe_tail(&mut self) {
        let has_left = |sent: &&mut Sent| sent.fate == Fate::Travelling && sent.mark <= self.released;
        if let Some(sent) = self.segments.iter_mut().rfind(has_left) {
            self.tally.set(sent, Fate::Lost);
            self.urgent = true;
        }
    }

    pub fn time_out(&mut self) {
        for sent in self.segments.iter_mut() {
            if sent.fate == Fate::Travelling && sent.mark <= self.released {
                self.tally.set(sent, Fate::Lost);
            }
        }
        self.overtaken = false;
        self.start_recovery();
        self.congestion.timed_out();
    }

    fn start_recovery(&mut self) {
        if self.recovering_until.is_none() {
            self.recovering_until = self.segments.back().map(|sent| sent.range.end);
            self.congestion.lost();
        }
        self.urgent = true;
    }
}
