//! One name's files in order, and all that follows from their names. It does no I/O, and reads no clock.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use control::archiving::{Listing, Mark, Occasion, Span};
use control::time::Time;
use model::ServiceId;

use crate::entry::{Entry, Kind, REACH};

/// Loading a step takes about as long as this many more bytes of a base.
const COST_OF_A_STEP: u64 = 256 << 10;
/// So much loads in no time.
const NOT_WORTH_FOLDING: u64 = 64 << 20;

#[derive(Default)]
pub struct Timeline {
    /// With their sizes.
    pub files: BTreeMap<Entry, u64>,
    /// What has been found wrong with some. A later read that succeeds takes that back.
    pub damaged: BTreeMap<Entry, String>,
}

impl Timeline {
    /// Oldest first. Where a base was folded, its last step comes before it.
    pub fn points(&self) -> impl DoubleEndedIterator<Item = Entry> + '_ {
        self.files.keys().copied().filter(Entry::is_point)
    }

    pub fn points_of(&self, service: ServiceId) -> impl DoubleEndedIterator<Item = Entry> + '_ {
        self.points().filter(move |it| it.service == service)
    }

    pub fn is_sound(&self, point: Entry) -> bool {
        !self.damaged.contains_key(&point) && !self.differs(point)
    }

    pub fn differs(&self, point: Entry) -> bool {
        self.files.contains_key(&point.of_kind(Kind::Differs))
    }

    /// One for each time at which nothing is known to be wrong with a base and the steps after it.
    fn usable(&self) -> Vec<Entry> {
        let (mut usable, mut follows_usable) = (Vec::<Entry>::new(), false);
        for point in self.points() {
            let last = usable.last().filter(|_| follows_usable);
            if last.is_none_or(|last| last.time < point.time) {
                let has_footing =
                    point.kind == Kind::Base || last.is_some_and(|it| it.service == point.service);
                follows_usable = has_footing && self.is_sound(point);
                usable.extend(follows_usable.then_some(point));
            }
        }
        usable
    }

    /// The last point at or before `at`, if it reaches that far. With no time, the latest.
    pub fn choose(&self, at: Option<Time>) -> Option<Entry> {
        let point = self.points().rfind(|it| at.is_none_or(|at| it.time <= at))?;
        at.is_none_or(|at| at <= point.until()).then_some(point)
    }

    /// The bases from which steps lead to a point, the latest first.
    pub fn bases_for(&self, point: Entry) -> impl Iterator<Item = Entry> + '_ {
        let earlier =
            self.files.range(..=point.of_kind(Kind::Base)).rev().map(|(it, _)| *it).filter(Entry::is_point);
        let mut is_linked = true;
        earlier
            .take_while(move |it| {
                let has_step = self.files.contains_key(&it.of_kind(Kind::Step));
                it.service == point.service && std::mem::replace(&mut is_linked, has_step)
            })
            .filter(|it| it.kind == Kind::Base)
    }

    pub fn steps(&self, base: Entry, point: Entry) -> impl Iterator<Item = Entry> + '_ {
        let between = self.files.range(base..=point.of_kind(Kind::Base)).map(|(it, _)| *it);
        between.filter(|it| it.kind == Kind::Step)
    }

    /// The base that the latest point stands on, if that is the service's, and a step may be added to it.
    pub fn footing(&self, service: ServiceId) -> Option<Entry> {
        let last = self.points().next_back().filter(|it| it.service == service)?;
        let base = self.bases_for(last).find(|it| self.is_sound(*it))?;
        self.steps(base, last).all(|it| self.is_sound(it)).then_some(base)
    }

    /// Whether the steps after a base take as long to load as it does, or keep it from expiring.
    pub fn is_fold_due(&self, base: Entry, last: Entry, keep: Duration) -> bool {
        let cost: u64 = self.steps(base, last).map(|it| self.files[&it] + COST_OF_A_STEP).sum();
        let points = Vec::from_iter([base].into_iter().chain(self.steps(base, last)));
        cost >= self.files[&base].max(NOT_WORTH_FOLDING)
            || points.windows(2).map(|it| covered(it[0].time, it[1].time)).sum::<Duration>() >= keep
    }

    /// The services with points that no end follows.
    pub fn open(&self) -> BTreeSet<ServiceId> {
        let services = BTreeSet::from_iter(self.points().map(|it| it.service));
        services.into_iter().filter(|it| self.ended(*it).is_none()).collect()
    }

    /// The mark of its end, unless a point follows that.
    pub fn ended(&self, service: ServiceId) -> Option<Entry> {
        let is_end = |it: &Entry| it.kind == Kind::Mark(Occasion::End);
        let last = self.files.keys().rfind(|it| it.service == service && (it.is_point() || is_end(it)))?;
        is_end(last).then_some(*last)
    }

    /// The latest base that is followed by `keep` of usable history. All of the service's that precedes it has expired.
    ///
    /// That is counted in points, and not by a clock, so neither an outage nor a clock that jumps makes anything expire.
    pub fn first_to_keep(&self, service: ServiceId, keep: Duration) -> Option<Entry> {
        let mut usable = self.usable();
        usable.retain(|it| it.service == service);
        let mut so_far = Duration::ZERO;
        let old_enough = usable.windows(2).rev().filter_map(|pair| {
            so_far += covered(pair[0].time, pair[1].time);
            (so_far >= keep).then(|| pair[0].of_kind(Kind::Base))
        });
        old_enough.into_iter().find(|base| self.files.contains_key(base) && self.is_sound(*base))
    }

    pub fn listing(&self) -> Listing {
        let usable = self.usable();
        let runs = usable.chunk_by(|one, next| {
            let is_next = || {
                self.files
                    .range(one..next)
                    .all(|(it, _)| !it.is_point() || it.time == one.time || it.time == next.time)
            };
            one.service == next.service && next.time <= one.until() && is_next()
        });
        let mark = |entry: &Entry| {
            let Kind::Mark(before) = entry.kind else { return None };
            let mut earlier = self.files.range(..entry).rev().map(|(it, _)| it);
            Some(Mark { time: earlier.find(|it| it.is_point() && it.service == entry.service)?.time, before })
        };
        let differences = self.files.keys().filter(|it| it.kind == Kind::Differs).map(difference);
        Listing {
            spans: runs
                .map(|run| Span { from: run[0].time, to: run[run.len() - 1].time, points: run.len() })
                .collect(),
            marks: self.files.keys().filter_map(mark).collect(),
            damaged: self.damaged.values().cloned().chain(differences).collect(),
            bytes: self.files.values().sum(),
        }
    }
}

pub fn difference(point: &Entry) -> String {
    format!(
        "the points from {} on did not add up to the replica's state, as {} records",
        point.time,
        point.of_kind(Kind::Differs).file_name()
    )
}

/// How much history lies between two points.
pub fn covered(earlier: Time, later: Time) -> Duration {
    later.since(earlier).min(Duration::from_millis(REACH))
}
