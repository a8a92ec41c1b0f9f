//! The primary's stream of entries to one other replica.
//!
//! While all is well, each epoch takes one append and one acknowledgement. Timers run only while the
//! replica owes something.

use std::time::Duration;

use budget::Lag;
use budget::settings::copies::LONGEST_SPACING;
use budget::settings::lag::{STRAINED_AFTER, STRAINED_BY};
use detector::settings::replica::{OVERDUE, SKEW};
use state::Moment;
use wire::NodeId;

use super::catch_up::CatchUp;
use super::keeping_up::KeepingUp;
use crate::gone::Gone;
use crate::local::Local;
use crate::membership::Member;
use crate::message::{Ack, Body, ImageState, LeaderState};
use crate::{MemberStatus, Position, ReplicaId};

/// A replica that owes something and makes no progress is checked on, at these intervals and between.
const FIRST_CHECK: Duration = Duration::from_millis(100);
const LAST_CHECK: Duration = Duration::from_millis(400);
/// One that lacks only the news that epochs are committed usually gets it with the next. No client waits for that.
const COMMIT_NOTICE: Duration = Duration::from_millis(1200);
/// One that takes longer than this to store an entry is far away, or has a slow link or disk.
const PROMPT: Duration = Duration::from_millis(100);
/// A replica that has finished this many copies and is still not current loses ground as fast as it gains it.
/// It is no longer reported as copying, which would keep control from replacing it.
const COPIES_IN_VAIN: u32 = 4;
const BATCH_BYTES: u64 = 1 << 20;

pub(super) struct Feed {
    pub node: NodeId,
    /// `None` until the node has said who runs there.
    pub id: Option<ReplicaId>,

    next: u64,
    /// Where this attempt began. The window counts from here, or from what was received since.
    start: u64,
    attempt: u32,
    /// New entries wait for a batch, since commits don't need this replica.
    pub spared: bool,
    /// Whether the next append is to say how far the disks have come.
    pub evidence_due: bool,

    // What the replica has reported.
    pub received: u64,
    pub stored: u64,
    pub committed: u64,
    pub round: u64,
    /// The last round that it repeated while it was not suspended.
    pub lease_round: u64,
    pub suspended: Option<bool>,
    pub backs_off: bool,
    pub cannot_save: bool,
    image: ImageState,
    copies_in_vain: u32,

    heard: Option<Moment>,
    /// When the first message was sent that no acknowledgement has followed.
    owed_since: Option<Moment>,
    gone: Gone,
    probe_due: bool,
    check_due: bool,
    next_check: Option<Moment>,
    check_interval: Duration,

    keeping_up: KeepingUp,
    /// It is current and at work, but would not stay so at this pace.
    pub is_strained: bool,
    pub is_prompt: bool,
    /// When it was last seen not to be.
    pub slow_at: Option<Moment>,
    /// Whether it is likely to want the entries that it lacks. On a crawling link it is silent for a second or
    /// two at a time, and a copy would crawl too.
    pub is_expected: bool,
    pub reachable: bool,
    pub current_since: Option<Moment>,
    lag: Lag,
    catch_up: CatchUp,
}

impl Feed {
    pub fn new(node: NodeId, id: Option<ReplicaId>, next: u64) -> Self {
        Self {
            node,
            id,
            next,
            start: next - 1,
            attempt: 0,
            spared: false,
            evidence_due: false,
            received: 0,
            stored: 0,
            committed: 0,
            round: 0,
            lease_round: 0,
            suspended: None,
            backs_off: false,
            cannot_save: false,
            image: ImageState::Whole,
            copies_in_vain: 0,
            heard: None,
            owed_since: None,
            gone: Gone::default(),
            probe_due: false,
            check_due: true,
            next_check: None,
            check_interval: FIRST_CHECK,
            keeping_up: KeepingUp::new(false),
            is_strained: false,
            is_prompt: true,
            slow_at: None,
            is_expected: true,
            reachable: true,
            current_since: None,
            lag: Lag::default(),
            catch_up: CatchUp::default(),
        }
    }

    pub fn member(&self) -> Option<Member> {
        self.id.map(|id| Member { node: self.node, id })
    }

    /// Whether the node has a vote or should have one. Others are fed only until the group is complete.
    pub fn belongs(&self, local: &Local) -> bool {
        local.membership().has_node(self.node) || local.wants(self.node)
    }

    pub fn is_voter(&self, local: &Local) -> bool {
        self.id.is_some_and(|id| local.membership().has(id))
    }

    /// The last entry that is on its way.
    pub fn sent(&self) -> u64 {
        self.next - 1
    }

    pub fn is_current(&self) -> bool {
        self.current_since.is_some()
    }

    /// With durability `memory` a replica stays current without its disk.
    pub fn saves(&self) -> bool {
        self.is_current() && !self.cannot_save
    }

    pub fn status(&self, local: &Local) -> MemberStatus {
        let copying = self.image == ImageState::Copying && self.copies_in_vain < COPIES_IN_VAIN;
        MemberStatus { node: self.node, voter: self.is_voter(local), current: self.is_current(), copying }
    }

    pub fn probe_soon(&mut self) {
        self.probe_due = true;
    }

    pub fn check_soon(&mut self) {
        self.check_due = true;
    }

    pub fn note_gone(&mut self, now: Moment) {
        self.gone.report(now);
        self.check_due = true;
    }

    pub fn wait_afresh(&mut self, now: Moment) {
        self.owed_since = self.owed_since.map(|_| now);
    }

    pub fn on_greeting(&mut self, now: Moment) {
        self.gone.note_heard(now);
        (self.heard, self.probe_due) = (Some(now), true);
    }

    pub fn on_ack(&mut self, now: Moment, ack: Ack) {
        self.gone.note_heard(now);
        (self.heard, self.owed_since) = (Some(now), None);
        if ack.received > self.received || ack.stored > self.stored {
            (self.next_check, self.check_interval) = (None, FIRST_CHECK);
        }
        self.copies_in_vain += u32::from(self.image == ImageState::Copying && ack.received > self.received);
        self.received = self.received.max(ack.received);
        self.stored = self.stored.max(ack.stored.min(ack.received));
        self.committed = self.committed.max(ack.committed.min(ack.received));
        self.round = self.round.max(ack.round);
        self.lease_round = self.lease_round.max(if ack.suspended { 0 } else { ack.round });
        self.suspended = Some(ack.suspended);

        let has_gap = ack.gap == Some(self.attempt);
        if has_gap {
            // A replica that has restarted has only what it had stored.
            self.received = ack.received;
            self.committed = self.committed.min(ack.received);
        }
        let goes_back = has_gap && self.next > self.received + 1;
        if has_gap || (ack.image == ImageState::Whole && self.image != ImageState::Whole) {
            (self.next, self.start) = (self.received + 1, self.received);
            self.attempt = self.attempt.wrapping_add(1);
        }
        // After a failed copy, the next order waits for the timer.
        self.check_due |= goes_back || (ack.image == ImageState::Spoiled && self.image == ImageState::Whole);
        (self.image, self.backs_off, self.cannot_save) = (ack.image, ack.backs_off, ack.cannot_save);
        self.next = self.next.max(self.received + 1);
    }

    pub fn judge(&mut self, now: Moment, local: &Local) {
        let last = local.log().last().index;
        if let Some((goal, set)) = self.keeping_up.goal {
            self.is_prompt = now < set + PROMPT && (self.is_prompt || self.stored >= goal);
            self.slow_at = if self.is_prompt { self.slow_at } else { Some(now) };
        }
        self.keeping_up.review(now, self.stored, last);
        let is_alive = !self.gone.is_believed()
            && (!local.suspects(self.node) || self.heard.is_some_and(|at| now < at + SKEW));
        let answers_within =
            |span| self.owed_since.is_none_or(|since| now < since + span) || local.busy.contains(&self.node);
        self.reachable = is_alive && answers_within(OVERDUE);
        self.is_expected = is_alive && answers_within(3 * OVERDUE);
        // A copy may end within a second of the log's end, and yet before its base.
        let can_be_fed = self.image == ImageState::Whole && self.sent() >= local.log().base().index;
        let current = self.reachable && self.keeping_up.is_so && can_be_fed;
        self.current_since = current.then(|| self.current_since.unwrap_or(now));
        let is_late = |(_, set)| now >= set + STRAINED_AFTER && self.heard > Some(set);
        let lacking = || local.log().bytes_between(self.stored.max(local.log().base().index), last);
        self.is_strained = current && self.keeping_up.goal.is_some_and(is_late) && lacking() >= STRAINED_BY;
        self.copies_in_vain = if current { 0 } else { self.copies_in_vain };
        self.lag.review(now, last, self.stored);
        match current {
            true => self.catch_up = CatchUp::default(),
            false => self.catch_up.review(local, self.image == ImageState::Copying, self.received),
        }
    }

    /// The least time between two epochs that this replica needs. Usually none.
    pub fn epoch_spacing(&self, local: &Local) -> Duration {
        let for_copy = self.catch_up.rate(local).filter(|_| self.is_expected).map(|rate| {
            let last = local.log().last().index;
            LONGEST_SPACING
                .min(Duration::from_secs_f64(local.log().bytes_between(last - 1, last) as f64 / rate))
        });
        self.lag.interval().max(for_copy.unwrap_or_default())
    }

    /// Sends whatever is due. `source` is where a copy should come from.
    pub fn send(&mut self, now: Moment, local: &mut Local, leader_state: &LeaderState, source: NodeId) {
        let check = std::mem::take(&mut self.check_due) || self.next_check.is_some_and(|at| now >= at);
        let probe = std::mem::take(&mut self.probe_due);
        match self.member() {
            Some(to) => self.send_to(now, local, to, leader_state, source, Reasons { check, probe }),
            None if check => local.greet(self.node, true),
            None => {}
        }
        if check {
            self.next_check = None;
            self.check_interval = (self.check_interval * 3 / 2).min(LAST_CHECK);
        }
        let is_settled = self.stored == local.log().last().index
            && self.committed >= leader_state.committed.min(local.log().membership_index())
            && self.owed_since.is_none()
            && !local.suspects(self.node)
            && !self.gone.is_believed()
            && !self.backs_off
            && !self.cannot_save
            && (local.suspended || self.suspended != Some(true))
            && !leader_state.isolated;
        if is_settled && self.committed == leader_state.committed {
            (self.next_check, self.check_interval) = (None, FIRST_CHECK);
        } else {
            let latest = now + if is_settled { COMMIT_NOTICE } else { self.check_interval };
            local.wake_at(*self.next_check.insert(self.next_check.unwrap_or(latest).min(latest)));
        }
    }

    fn send_to(
        &mut self,
        now: Moment,
        local: &mut Local,
        to: Member,
        leader_state: &LeaderState,
        source: NodeId,
        reasons: Reasons,
    ) {
        let base = local.log().base();
        let mut sent = false;
        let mut send = |local: &mut Local, body| {
            local.send(to, body);
            sent = true;
        };
        if self.image == ImageState::Whole && self.next > base.index {
            // A probe overtakes entries that are still on their way, and an append can't.
            let in_transit = self.next - 1 > self.received.max(self.start);
            if reasons.probe || (reasons.check && in_transit) {
                send(local, Body::Probe(leader_state.clone()));
            }
            let mut must_append = reasons.check;
            while let Some(append) = self.next_append(local, leader_state, std::mem::take(&mut must_append)) {
                send(local, append);
            }
        } else if reasons.check && self.image != ImageState::Copying && self.belongs(local) {
            send(local, Body::Copy { leader_state: leader_state.clone(), base, source });
        } else if reasons.check || reasons.probe {
            send(local, Body::Probe(leader_state.clone()));
        }
        if sent {
            self.owed_since.get_or_insert(now);
        }
    }

    fn next_append(
        &mut self,
        local: &Local,
        leader_state: &LeaderState,
        even_if_empty: bool,
    ) -> Option<Body> {
        if self.spared && !even_if_empty {
            return None;
        }
        let log = local.log();
        // A replica that learned of its removal could no longer campaign, yet might have the longest log.
        let withhold_membership = log.membership_index() > leader_state.committed && !self.is_voter(local);
        let end = if withhold_membership { log.membership_index() - 1 } else { log.last().index };
        let previous = Position { term: log.term(self.next - 1)?, index: self.next - 1 };
        let (mut entries, window_start) = (Vec::new(), self.received.max(self.start));
        // Entries that have left the log can't be counted, and must not make room in the window.
        while self.next <= end
            && window_start >= log.base().index
            && log.bytes_between(window_start, self.next - 1) < local.config.limits.window
            && log.bytes_between(previous.index, self.next - 1) < BATCH_BYTES
        {
            entries.extend(log.get(self.next).cloned());
            self.next += 1;
        }
        (even_if_empty || !entries.is_empty()).then(|| Body::Append {
            leader_state: leader_state.clone(),
            attempt: self.attempt,
            previous,
            // One that has restarted must know what its disk once had, before it is fed anything.
            evidence: (std::mem::take(&mut self.evidence_due) || !self.is_voter(local))
                .then(|| local.evidence.clone().into()),
            entries,
        })
    }
}

/// Reasons to send something even though there are no new entries.
#[derive(Clone, Copy)]
struct Reasons {
    /// Find out what was lost.
    check: bool,
    /// Have the primary's state heard and answered at once.
    probe: bool,
}
