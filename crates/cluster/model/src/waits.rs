//! How long a service's clients wait, in which stage of a request's way, and whose doing that is.

use std::net::SocketAddr;
use std::time::Duration;

use enum_map::{Enum, EnumMap};
use serde::{Deserialize, Serialize};

use crate::Timings;
use crate::bounds::{Bounded, Cuts, MOST_FIGURE};

/// In the order in which a request passes them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Enum, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// Kept by a gateway that had no primary to give it to, or that stood still.
    Gateway,
    /// On its way to the primary, for longer than the quickest packets take.
    Arriving,
    /// At the primary, until its round.
    Gathering,
    /// In the program's socket.
    Unread,
    /// From the program's read to its write.
    Program,
    /// Until the answer's epoch is cut.
    Cut,
    /// Until a majority has that epoch.
    Commit,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Enum, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// It computes, sleeps or waits for others.
    Program,
    /// The service's `--cpus`.
    OwnLimit,
    /// The primary's machine has had no core for it.
    Cores,
    /// The flushes that a commit needs.
    Disk,
    /// From a gateway to the primary, or from there to the backups.
    Link,
    /// The rest of a commit: they are slow to answer, or there is no majority.
    Backups,
    /// Gathering input and cutting epochs.
    Rounds,
    /// No primary took the request.
    Outage,
}

impl Stage {
    /// As in JSON.
    pub fn name(self) -> &'static str {
        match self {
            Self::Gateway => "gateway",
            Self::Arriving => "arriving",
            Self::Gathering => "gathering",
            Self::Unread => "unread",
            Self::Program => "program",
            Self::Cut => "cut",
            Self::Commit => "commit",
        }
    }
}

impl Cause {
    /// As in JSON.
    pub fn name(self) -> &'static str {
        match self {
            Self::Program => "program",
            Self::OwnLimit => "own_limit",
            Self::Cores => "cores",
            Self::Disk => "disk",
            Self::Link => "link",
            Self::Backups => "backups",
            Self::Rounds => "rounds",
            Self::Outage => "outage",
        }
    }
}

pub type ByStage<T> = EnumMap<Stage, T>;
pub type ByCause<T> = EnumMap<Cause, T>;

/// What a request waits for while the program has it, or has yet to read it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Awaited {
    /// Its thread runs, or is ready to.
    Computation,
    /// The answer of a server that the program has called.
    Server(SocketAddr),
    /// A client, to send more or to take its answer.
    Client,
    Sleep,
    /// A mutex or a condition, or a lock on a file.
    Lock,
    /// A child, a pipe or a unix socket.
    Process,
    /// Its thread has gone back to its event loop.
    Event,
}

/// What a primary has timed. Each timed request counts for all that it stands for.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Waits {
    /// These three count from the start of the replica's process.
    pub whole: Timings,
    pub stages: ByStage<Timings>,
    pub causes: ByCause<Duration>,
    /// `None` until this primary has answered a request.
    pub recent: Option<Recent>,
    pub waiting: Option<Waiting>,
    /// The shares of the looks at waiting requests that have found each, greatest first.
    pub awaited: Vec<(Awaited, f32)>,
}

/// The last requests that have ended, over about ten seconds.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Recent {
    pub span: Duration,
    /// Since the last of them.
    pub age: Duration,
    pub requests: u64,
    pub timed: u64,
    /// Those whose connection failed before the program could answer.
    pub abandoned: u64,
    pub p50: Duration,
    pub p99: Duration,
    pub longest: Duration,
    /// The means of the requests around the median, and of the slowest hundredth.
    pub typical: Breakdown,
    pub slowest: Breakdown,
}

/// The requests that are under way.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Waiting {
    pub requests: u64,
    /// Where the oldest is, and its time so far.
    pub stage: Stage,
    pub oldest: Breakdown,
}

/// One wait, divided in two ways.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Breakdown {
    pub stages: ByStage<Duration>,
    pub causes: ByCause<Duration>,
}

impl Breakdown {
    pub fn whole(&self) -> Duration {
        self.stages.values().sum()
    }

    pub fn main_cause(&self) -> Cause {
        self.causes.iter().max_by_key(|(_, time)| **time).map_or(Cause::Program, |(cause, _)| cause)
    }
}

impl Waits {
    pub const MOST_AWAITED: usize = 4;

    /// Unless they are too old to say anything about the present.
    pub fn current(&self) -> Option<&Recent> {
        self.recent.as_ref().filter(|it| it.age < Duration::from_secs(5))
    }
}

impl Bounded for Breakdown {
    fn bound(&mut self, cuts: &mut Cuts) {
        let times = self.stages.values_mut().chain(self.causes.values_mut());
        times.for_each(|time| cuts.at_most(time, Duration::from_secs(MOST_FIGURE)));
    }
}

impl Bounded for Waits {
    fn bound(&mut self, cuts: &mut Cuts) {
        let Self { whole, stages, recent, waiting, awaited, causes: _ } = self;
        stages.values_mut().chain([whole]).for_each(|timings| timings.bound(cuts));
        let of_recent = recent.iter_mut().flat_map(|it| [&mut it.typical, &mut it.slowest]);
        of_recent.chain(waiting.iter_mut().map(|it| &mut it.oldest)).for_each(|it| it.bound(cuts));
        cuts.list(awaited, Self::MOST_AWAITED);
        // JSON has no other numbers.
        awaited.retain(|(_, share)| (0.0..=1.0).contains(share));
    }
}
