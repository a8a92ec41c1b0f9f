//! The rule for leaving a machine that is slow: its primary's clients wait because of it, and a backup's would do better.
//!
//! Each backup judges by another backup's machine, and an election takes a majority of them. So a fault on the
//! observer's side, or one that all machines share, moves nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use model::{NodeId, ServiceId};
use serde::{Deserialize, Serialize};
use state::Moment;

use crate::link::{Grade, Quality};
use crate::settings::cores::BETTER;
use crate::settings::link::SETTLING_IN;
use crate::{Cause, Peer};

/// How badly a replica and its program lack cores.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Shortage {
    #[default]
    None,
    /// That may be their own doing. A trial of the machine tells.
    Partial,
    Total,
}

/// What a trial has found: how many tenths of its own time some work took, at best and at worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slowdown {
    best: u8,
    worst: u8,
}

impl Slowdown {
    /// Work that takes longer than this many times its own time need not be finished.
    pub const GREATEST: u32 = 12;

    /// From the processor time and the whole time of each piece of work.
    pub fn of(times: impl IntoIterator<Item = (Duration, Duration)>) -> Self {
        let tenths = times.into_iter().map(|(ran, took)| (10.0 * took.div_duration_f64(ran)) as u8);
        tenths.fold(Self { best: u8::MAX, worst: 10 }, |all, it| Self {
            best: all.best.min(it),
            worst: all.worst.max(it),
        })
    }
}

/// What a machine does to a replica's clients, or would do.
#[derive(Clone, Copy)]
pub(crate) struct Machine {
    pub link: Quality,
    pub cores: Option<Slowdown>,
    pub shortage: Shortage,
}

impl Machine {
    fn is_much_slower_than(self, tenths: u8) -> bool {
        let own = match self.shortage {
            Shortage::None => 0,
            Shortage::Partial => self.cores.map_or(0, |it| it.best),
            Shortage::Total => u8::MAX,
        };
        u16::from(own) >= BETTER.0 * u16::from(tenths.max(10))
    }

    /// Whether it is worth trying other machines' cores.
    pub fn lacks_cores(self) -> bool {
        self.is_much_slower_than(10)
    }

    pub fn is_worse_than(self, other: Self) -> Option<Cause> {
        if self.link.loss == Grade::Bad {
            (other.link.loss == Grade::Good).then_some(Cause::Lossy)
        } else if !other.link.is_good() {
            None
        } else if self.link.delay == Grade::Bad {
            Some(Cause::Slow)
        } else {
            self.is_much_slower_than(other.cores?.worst).then_some(Cause::Starved)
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
        let has_lasted = now >= *evacuation.since.get_or_insert(now) + BETTER.1;
        cause.filter(|cause| evacuation.from == node && (has_lasted || *cause == Cause::Slow))
    }

    pub fn forget_old(&mut self, now: Moment) {
        self.0.retain(|_, evacuation| now < evacuation.seen + SETTLING_IN);
    }
}
