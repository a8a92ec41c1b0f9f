//! Taking part while the image is still on the disk.
//!
//! A vote, a pledge and an acknowledgement speak only of the log, so they don't wait for the image. To lead, to be
//! copied from or copied to, and to apply epochs do. A load that fails is then a disk that fails a moment later.

use std::cmp::Reverse;
use std::time::Duration;

use state::Moment;

use crate::Replica;
use crate::local::Local;
use crate::message::LeaderState;

/// The host gets a turn in that time.
const BETWEEN_SLICES: Duration = Duration::from_micros(5);

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Load {
    /// The image is on the disk, and the log ended there when the replica started.
    Reading {
        began_at: u64,
        /// Whether it needs a copy, and its primary can't do without it.
        is_missed: bool,
    },
    /// The image is there, and has yet to take all that was committed meanwhile.
    Applying,
    #[default]
    Done,
}

/// Who waits for a replica's image.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Precedence {
    /// Clients may.
    Awaited,
    /// Only the service's protection.
    Spare,
    /// Nobody yet. Another replica is loading in order to lead.
    Behind,
}

impl Local {
    pub fn lacks_image(&self) -> bool {
        matches!(self.load, Load::Reading { .. })
    }

    /// The bytes of the entries that have come while the image is read.
    fn awaiting_load(&self) -> u64 {
        let Load::Reading { began_at, .. } = self.load else { return 0 };
        let last = self.log().last().index;
        self.log().bytes_between(began_at.min(last), last)
    }

    /// Whether the log holds all that it may of those. No checkpoint can free their room on the disk either.
    pub fn has_outrun_load(&self) -> bool {
        self.awaiting_load() >= self.config.limits.log_for_catch_up.min(self.disk.room_for_entries())
    }

    /// The primary repeats its order, which is carried out once the image is there.
    pub fn put_off_copy(&mut self, leader: &LeaderState) {
        if let Load::Reading { is_missed, .. } = &mut self.load {
            *is_missed = leader.isolated || leader.committed < leader.opening || !self.suspected.is_empty();
        }
    }
}

impl Replica {
    /// Until this ends it is no copy that could take over.
    pub fn is_loading(&self) -> bool {
        self.local.load != Load::Done
    }

    pub fn precedence(&self, now: Moment) -> Precedence {
        let local = &self.local;
        // All that it takes meanwhile stays in memory, beside the image.
        let is_pressed =
            local.has_outrun_load() || local.awaiting_load() >= local.config.limits.log_for_catch_up / 4;
        if is_pressed || matches!(local.load, Load::Reading { is_missed: true, .. }) {
            return Precedence::Awaited;
        } else if self.has_primary(now) {
            return Precedence::Spare;
        }
        // Only the best log can lead. Ids are random, so equal logs share the leaders among the machines.
        let nodes = local.other_nodes().into_iter().chain([local.config.node]);
        let heard = nodes.filter_map(|node| self.state_of(now, node));
        match heard.max_by_key(|(id, its)| (its.last, its.whole, Reverse(*id))) {
            Some((id, its)) if id != local.config.id && its.whole => Precedence::Spare,
            Some((id, _)) if id != local.config.id => Precedence::Behind,
            _ => Precedence::Awaited,
        }
    }

    pub(crate) fn note_loading(&mut self, now: Moment, is_loading: bool) {
        self.local.load = match is_loading {
            true => Load::Reading { began_at: self.last().index, is_missed: false },
            false => Load::Applying,
        };
        // The others may be waiting to hear who can lead.
        self.peers().into_iter().for_each(|node| self.repeat_hello(now, node));
    }

    /// Ends a turn. A backup that has just loaded has much to apply, and commits may need it meanwhile.
    pub(crate) fn go_on_applying(&mut self, now: Moment) {
        let has_more = self.local.has_unsettled() && !self.local.backlogged;
        match self.local.load {
            Load::Applying if !has_more => self.local.load = Load::Done,
            Load::Applying if self.trusted(now).is_some() => self.local.wake_at(now + BETWEEN_SLICES),
            _ => self.stirred |= has_more,
        }
    }
}
