//! What a file's name says: enough to list a history, choose a point and know what has expired.

use std::time::Duration;

use control::archiving::Occasion;
use control::time::Time;
use model::ServiceId;

/// A point stands for the times up to this many milliseconds after the last answer that it is sure to have.
pub const REACH: u64 = 10_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    /// What has changed since the point before it.
    Step,
    /// The whole state. One that was folded has the time of its last step.
    Base,
    /// The steps from this one on didn't add up to the replica's digest.
    Differs,
    /// An end has the time at which it was learned of, and any other mark that of the point before it.
    Mark(Occasion),
}

const ENDINGS: [(Kind, &str); 7] = [
    (Kind::Step, "step"),
    (Kind::Base, "base"),
    (Kind::Differs, "differs"),
    (Kind::Mark(Occasion::Crash), "crash"),
    (Kind::Mark(Occasion::Stop), "stop"),
    (Kind::Mark(Occasion::Update), "update"),
    (Kind::Mark(Occasion::End), "end"),
];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Entry {
    /// A point has nothing that happened later.
    pub time: Time,
    pub kind: Kind,
    pub service: ServiceId,
    /// It has all that clients were told this many milliseconds before its time.
    /// For the mark of an end, it is for how many seconds the archive has run since.
    pub lag: u32,
}

impl Entry {
    pub fn is_point(&self) -> bool {
        matches!(self.kind, Kind::Step | Kind::Base)
    }

    pub fn of_kind(self, kind: Kind) -> Self {
        Self { kind, ..self }
    }

    /// The last time that a point stands for.
    pub fn until(&self) -> Time {
        Time(self.time.0 + REACH.saturating_sub(self.lag.into()))
    }

    /// A point has all that clients were told until so long ago. One that is undated is taken to have had no lag.
    pub fn age(&self, now: Time) -> Duration {
        now.since(self.time) + Duration::from_millis(if self.lag == u32::MAX { 0 } else { self.lag.into() })
    }

    pub fn file_name(&self) -> String {
        let (_, ending) = ENDINGS.iter().find(|(kind, _)| *kind == self.kind).expect("each kind has one");
        format!("{}.{}.{}.{ending}", vault::format_time(self.time.into()), self.lag, self.service)
    }

    pub fn named(name: &str) -> Option<Self> {
        let [ending, service, lag, time] = Vec::from_iter(name.rsplitn(4, '.')).try_into().ok()?;
        let (kind, _) = *ENDINGS.iter().find(|(_, it)| *it == ending)?;
        let entry = Self {
            time: vault::parse_time(time)?.into(),
            kind,
            service: service.parse().ok()?,
            lag: lag.parse().ok()?,
        };
        Some(entry).filter(|it| it.file_name() == name)
    }
}
