//! When backups depose a primary whose link is bad. It could not hand over in time, since that takes the same link.
//!
//! Each backup judges by another backup's link, and an election takes a majority of them. So a fault on the
//! observer's side, or one that all machines share, moves nothing.

use std::collections::BTreeMap;

use model::{NodeId, ServiceId};
use state::Moment;

use crate::compat::protocol6::{self, Shortage, Slowdown};
use crate::link::{Grade, Quality};
use crate::settings::link::SETTLING_IN;
use crate::{Cause, Peer};

/// What a machine does to a replica's clients, or would do.
#[derive(Clone, Copy)]
pub(crate) struct Machine {
    pub link: Quality,
    /// Whether its link has just turned slow, and its clients feel that.
    pub is_choked: bool,
    /// Whether the word on its link is as new.
    pub is_just_heard: bool,
    pub cores: Option<Slowdown>,
    pub shortage: Shortage,
}

impl Machine {
    pub fn is_worse_than(self, other: Self) -> Option<Cause> {
        if self.link.loss == Grade::Bad {
            (other.link.loss == Grade::Good).then_some(Cause::Lossy)
        } else if !other.link.is_good() {
            None
        } else if self.link.delay == Grade::Bad || self.is_choked && other.is_just_heard {
            Some(Cause::Slow)
        } else {
            protocol6::is_much_slower(self.shortage, self.cores, other.cores?).then_some(Cause::Starved)
        }
    }
}

/// The services that are leaving a slow machine, or have just left one.
#[derive(Default)]
pub(crate) struct Evacuations(BTreeMap<ServiceId, Evacuation>);

struct Evacuation {
    from: NodeId,
    /// Since when the cause has been seen without a break, and when it last was.
    since: Option<Moment>,
    seen: Moment,
}

impl Evacuations {
    /// Gives the cause back if the primary should leave for it. A service that fills its machine's link or cores will
    /// fill the next one's too, and must not be chased around. So one that has brought its slowness along stays.
    pub fn review(&mut self, now: Moment, (service, node): Peer, cause: Option<Cause>) -> Option<Cause> {
        if matches!(cause, None | Some(Cause::Lossy)) {
            self.0.entry(service).and_modify(|it| it.since = None);
            return cause;
        }
        let evacuation = self.0.entry(service).or_insert(Evacuation { from: node, since: None, seen: now });
        evacuation.seen = now;
        let has_lasted = now >= *evacuation.since.get_or_insert(now) + protocol6::LASTING;
        cause.filter(|cause| evacuation.from == node && (has_lasted || *cause == Cause::Slow))
    }

    pub fn forget_old(&mut self, now: Moment) {
        self.0.retain(|_, evacuation| now < evacuation.seen + SETTLING_IN);
    }
}
