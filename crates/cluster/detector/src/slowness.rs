//! The rule for leaving a machine that is slow: its primary's clients wait because of it, and a backup's would do better.
//!
//! Each backup judges by another backup's machine, and an election takes a majority of them. So a fault on the
//! observer's side, or one that all machines share, moves nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use model::{NodeId, ServiceId};
use serde::{Deserialize, Serialize};
use state::Moment;

use crate::link::{Grade, Quality};
use crate::settings::cores::{BETTER, HOPELESS, SHEDDING_DOUBLES};
use crate::settings::heartbeats::INTERVAL;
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

/// Which of a node's own primaries it lets go for want of cores, by telling their backups of that.
///
/// Each that goes leaves more for the rest, and all at once would overload their heirs' machines. So there is one at
/// first, and ever more for as long as the shortage lasts.
#[derive(Default)]
pub(crate) struct Shedding {
    /// Whether or not they have gone.
    released: BTreeSet<ServiceId>,
    lasted: Duration,
    last_seen: Moment,
}

impl Shedding {
    /// `short` are the primaries with a partial shortage.
    pub fn tick(&mut self, now: Moment, cores: Option<Slowdown>, short: Vec<ServiceId>) {
        let times = cores.map_or(0, |it| u16::from(it.best / 10));
        if short.is_empty() || times < BETTER.0 {
            if now >= self.last_seen + SETTLING_IN {
                *self = Self::default();
            }
            return;
        }
        (self.lasted, self.last_seen) = (self.lasted + INTERVAL, now);
        let doublings = self.lasted.div_duration_f64(SHEDDING_DOUBLES) as u32;
        let most = if times >= HOPELESS { usize::MAX } else { 2usize.saturating_pow(doublings) };
        for service in short {
            if self.released.len() < most {
                self.released.insert(service);
            }
        }
    }

    pub fn told(&self, service: ServiceId, shortage: Shortage) -> Shortage {
        if shortage == Shortage::Partial && !self.released.contains(&service) {
            Shortage::None
        } else {
            shortage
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
