//! What time it is for the service, so that a new primary needn't believe its own machine's wall clock.
//!
//! A clock that is ahead would end the program's timeouts at once, and with them its connections. So a backup asks the
//! primary for the service's time, and counts on from there by its monotonic clock. Where nobody remembers
//! that time, as after a power cut, the machines' wall clocks vote.
//!
//! It also knows when an outage began, which for a quiet service may be minutes after its last epoch.

use std::collections::BTreeMap;
use std::time::Duration;

use hosting::channel::Served;
use ingress::STANDSTILL;
use replica::Position;
use serde::{Deserialize, Serialize};
use state::Moment;
use wire::{NodeId, Term};

/// The rates of two machines' monotonic clocks differ by at most one part in this many.
const DRIFT: u32 = 1000;
/// An answer that took longer says too little about when it was true.
const LONGEST_ROUND_TRIP: Duration = Duration::from_secs(2);
/// A backup asks again with the first epoch after this long, so an idle service stays silent.
const FRESH_FOR: Duration = Duration::from_secs(10);
/// A primary that still seems to serve after this long had not failed before.
const VOUCHED_AFTER: Duration = Duration::from_secs(4);

/// A replica's best knowledge of the time, in nanoseconds since 1970.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum TimeOfDay {
    /// What the program that it runs would read.
    Running(u64),
    Remembered {
        earliest: u64,
        latest: u64,
    },
    /// It knows only its machine's wall clock.
    Machine(u64),
}

/// Bounds on what some wall clock read at a moment of ours.
#[derive(Clone, Copy)]
struct Bounds {
    at: Moment,
    earliest: Duration,
    latest: Duration,
}

impl Bounds {
    fn carried_to(self, now: Moment) -> Self {
        let (passed, doubt) = (now - self.at, (now - self.at) / DRIFT);
        Self { at: now, earliest: self.earliest + passed - doubt, latest: self.latest + passed + doubt }
    }
}

#[derive(Default)]
pub(crate) struct Timekeeper {
    service: Option<Bounds>,
    machines: BTreeMap<NodeId, Bounds>,
    asks_again_at: Moment,
    run: Option<Run>,
    rest: Option<Rest>,
    /// What an earlier process has left with the daemon.
    pub served: Option<Served>,
}

/// A time without epochs, in which this replica has looked often, and always found the service served.
struct Rest {
    at: Position,
    since: Moment,
    /// The service's wall clock then read no less.
    time_of_day: Duration,
    last_look: Moment,
}

/// The first primary that was seen at work since the image last changed.
struct Run {
    index: u64,
    term: Term,
    ended: Option<Moment>,
}

impl Timekeeper {
    /// `term` is that of the primary which this replica is, or trusts. One that commits no epoch ends no outage.
    pub fn note_primary(&mut self, now: Moment, index: u64, term: Option<Term>) {
        self.run.take_if(|run| run.index != index);
        match &mut self.run {
            Some(run) => run.ended = (term != Some(run.term)).then(|| run.ended.unwrap_or(now)),
            None => self.run = term.map(|term| Run { index, term, ended: None }),
        }
    }

    /// For each of the daemon's pings, with [`replica::Replica::rests_at`]. Returns what should outlast a power cut.
    pub fn note_rest(
        &mut self,
        now: Moment,
        at: Option<Position>,
        running: Option<Duration>,
    ) -> Option<Served> {
        self.rest.take_if(|rest| Some(rest.at) != at || now >= rest.last_look + STANDSTILL);
        let (at, time_of_day) = at.zip(running.or(self.service.map(|it| it.carried_to(now).earliest)))?;
        let vouched = self.rest.take_if(|rest| now >= rest.since + VOUCHED_AFTER);
        self.rest.get_or_insert(Rest { at, since: now, time_of_day, last_look: now }).last_look = now;
        vouched.map(|rest| Served { term: at.term, until: rest.time_of_day.as_nanos() as u64 })
    }

    /// For how long the primary of `term`, which cut the last epoch, has been gone.
    pub fn outage(&self, now: Moment, time_of_day: Duration, term: Term) -> Option<Duration> {
        let seen = self.run.as_ref().filter(|run| run.term == term).map(|run| now - run.ended.unwrap_or(now));
        let noted = self.served.filter(|it| it.term == term).map(|it| Duration::from_nanos(it.until));
        seen.or(noted.map(|until| time_of_day.saturating_sub(until)))
    }

    /// For a backup that has applied an epoch. Says whether to ask the peers now.
    pub fn is_time_to_ask(&mut self, now: Moment) -> bool {
        let is_due = now >= self.asks_again_at;
        if is_due {
            self.asks_again_at = now + LONGEST_ROUND_TRIP;
        }
        is_due
    }

    /// `running` is the program's time, on a primary.
    pub fn answer(&self, now: Moment, running: Option<Duration>, machine: Duration) -> TimeOfDay {
        let nanos = |time: Duration| time.as_nanos() as u64;
        match (running, self.service.map(|bounds| bounds.carried_to(now))) {
            (Some(time), _) => TimeOfDay::Running(nanos(time)),
            (_, Some(it)) => TimeOfDay::Remembered { earliest: nanos(it.earliest), latest: nanos(it.latest) },
            _ => TimeOfDay::Machine(nanos(machine)),
        }
    }

    /// The answer was true at some moment between `asked` and `now`.
    pub fn hear(&mut self, now: Moment, from: NodeId, asked: Moment, answer: TimeOfDay) {
        if asked > now || now - asked > LONGEST_ROUND_TRIP {
            return;
        }
        let bounds = |earliest: u64, latest: u64| Bounds {
            at: now,
            earliest: Duration::from_nanos(earliest),
            latest: Duration::from_nanos(latest.max(earliest)) + (now - asked),
        };
        match answer {
            TimeOfDay::Running(time) => {
                (self.service, self.asks_again_at) = (Some(bounds(time, time)), now + FRESH_FOR)
            }
            TimeOfDay::Remembered { earliest, latest } => {
                _ = self.service.get_or_insert(bounds(earliest, latest))
            }
            TimeOfDay::Machine(time) => _ = self.machines.insert(from, bounds(time, time)),
        }
    }

    /// For a primary that steps down.
    pub fn remember(&mut self, now: Moment, running: Duration) {
        self.service = Some(Bounds { at: now, earliest: running, latest: running });
    }

    /// For a program that has ended, and so has no timeouts to protect. It goes by the machines again.
    pub fn forget_service(&mut self) {
        self.service = None;
    }

    /// The time for a new primary, whose own wall clock reads `machine`.
    pub fn judge(&self, now: Moment, machine: Duration) -> Duration {
        if let Some(Bounds { earliest, latest, .. }) = self.service.map(|bounds| bounds.carried_to(now)) {
            return machine.clamp(earliest, latest);
        }
        let nearest =
            |bounds: &Bounds| machine.clamp(bounds.carried_to(now).earliest, bounds.carried_to(now).latest);
        let mut votes = Vec::from_iter(self.machines.values().map(nearest).chain([machine]));
        votes.sort();
        // Of two, the earlier: a timeout that ends late harms less than one that ends early.
        votes[(votes.len() - 1) / 2]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);
    const HOUR: Duration = Duration::from_secs(3600);
    const NOON: Duration = Duration::from_secs(1_800_000_000);

    fn hear(
        keeper: &mut Timekeeper,
        from: &str,
        took: Duration,
        answer: fn(u64) -> TimeOfDay,
        time: Duration,
    ) {
        keeper.hear(Moment(0) + took, from.parse().unwrap(), Moment(0), answer(time.as_nanos() as u64));
    }

    const RESTING: Option<Position> = Some(Position { term: Term(1), index: 7 });

    /// A backup looks at those seconds after noon. Gives its next process, after a power cut.
    fn after_looks(looks: impl Iterator<Item = (u32, Option<Position>)>) -> Timekeeper {
        let mut keeper = Timekeeper::default();
        hear(&mut keeper, "n1", Duration::ZERO, TimeOfDay::Running, NOON);
        let notes = looks.filter_map(|(second, at)| keeper.note_rest(Moment(0) + second * SECOND, at, None));
        Timekeeper { served: notes.last(), ..Timekeeper::default() }
    }

    /// In whole seconds after noon.
    fn outage_began(keeper: &Timekeeper, term: u64) -> Option<u64> {
        keeper.outage(Moment(0), NOON + HOUR, Term(term)).map(|outage| (HOUR - outage).as_secs())
    }

    #[test]
    fn a_power_cut_counts_from_shortly_before_it_but_only_for_the_term_that_was_seen() {
        let keeper = after_looks((0..=100).map(|second| (second, RESTING)));
        assert_eq!([1, 2].map(|term| outage_began(&keeper, term)), [Some(95), None]);
    }

    #[test]
    fn a_hold_or_a_pause_before_a_power_cut_is_part_of_the_outage() {
        let held = after_looks((0..=900).map(|second| (second, RESTING.filter(|_| second <= 100))));
        let paused = after_looks((0..=100).chain(897..=900).map(|second| (second, RESTING)));
        assert_eq!([held, paused].map(|keeper| outage_began(&keeper, 1)), [Some(95); 2]);
    }

    #[test]
    fn a_busy_service_leaves_no_notes() {
        let at = |second: u32| Some(Position { term: Term(1), index: (second / 3).into() });
        assert_eq!(after_looks((0..=100).map(|second| (second, at(second)))).served, None);
    }

    #[test]
    fn a_primary_that_commits_no_epoch_does_not_end_a_power_cut() {
        let mut keeper = after_looks((0..=100).map(|second| (second, RESTING)));
        keeper.note_primary(Moment(0), 7, Some(Term(2)));
        assert_eq!(outage_began(&keeper, 1), Some(95));
    }

    #[test]
    fn the_time_away_is_counted_and_a_right_clock_is_believed() {
        let (mut keeper, later) = (Timekeeper::default(), Moment(0) + 100 * SECOND);
        hear(&mut keeper, "n1", SECOND / 100, TimeOfDay::Running, NOON);
        let truth = NOON + 100 * SECOND;
        assert_eq!(keeper.judge(later, truth), truth);
        for wrong in [truth + HOUR, truth - HOUR] {
            assert!(keeper.judge(later, wrong).abs_diff(truth) < SECOND / 5);
        }
    }

    #[test]
    fn an_answer_that_was_long_on_its_way_sets_no_clock_back() {
        let mut keeper = Timekeeper::default();
        hear(&mut keeper, "n1", HOUR, TimeOfDay::Running, NOON);
        assert_eq!(keeper.judge(Moment(0) + HOUR, NOON + HOUR), NOON + HOUR);
    }

    #[test]
    fn with_no_word_of_the_service_one_wrong_machine_is_outvoted() {
        for wrong in [NOON + HOUR, NOON - HOUR] {
            for [own, one, other] in [[wrong, NOON, NOON], [NOON, wrong, NOON]] {
                let mut keeper = Timekeeper::default();
                hear(&mut keeper, "n1", Duration::ZERO, TimeOfDay::Machine, one);
                hear(&mut keeper, "n2", Duration::ZERO, TimeOfDay::Machine, other);
                assert_eq!(keeper.judge(Moment(0), own), NOON);
            }
        }
    }
}
