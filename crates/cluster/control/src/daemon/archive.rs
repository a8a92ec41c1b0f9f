//! Keeps the latest events in etcd, for daemons that start later.
//!
//! The controller stores what it has seen, in batches. Every daemon takes from those what happened before it began to look.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use model::bounds::printable;
use tokio::time::{MissedTickBehavior, interval};

use super::history::History;
use super::view::View;
use crate::events::Event;
use crate::store::{self, Change, Session, Watch, keys};
use crate::time::Time;

const STORE_EVERY: Duration = Duration::from_secs(1);
/// About as many events as a daemon remembers.
const BYTES_KEPT: usize = 3 << 20;
const FULL_BATCH: usize = 256 << 10;
/// Nodes have a say in an event's words.
const LONGEST_DETAIL: usize = 500;
/// etcd takes 128 operations at once.
const MOST_DELETED: usize = 100;
/// Two daemons see the same event within this many milliseconds of each other, by their clocks.
const LARGEST_SKEW: u64 = 2000;

pub struct Archive<'a> {
    history: &'a History,
    watch: Watch,
    /// The size of each batch, by the time of its last event.
    batches: BTreeMap<u64, usize>,
    /// The last events in them, which this daemon may have seen a little later.
    latest: Vec<Event>,
}

impl<'a> Archive<'a> {
    pub async fn open(session: &Session, history: &'a History) -> Result<Self> {
        let mut watch = session.watch(keys::EVENTS.0).await?;
        let stored = watch.next().await?;
        let mut archive = Self { history, watch, batches: BTreeMap::new(), latest: Vec::new() };
        stored.iter().for_each(|change| archive.note(change));
        Ok(archive)
    }

    pub async fn keep(mut self, view: &View) -> Result<Infallible> {
        let mut ticks = interval(STORE_EVERY);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        // Since this daemon was elected.
        let mut stored_until = None;
        loop {
            tokio::select! {
                changes = self.watch.next() => changes?.iter().for_each(|change| self.note(change)),
                _ = ticks.tick() => {
                    if view.mirror.borrow().controllers_lease != Some(view.session.lease()) {
                        stored_until = None;
                    } else if let Err(error) = self.store(&view.session, &mut stored_until).await {
                        tracing::debug!("can't store events yet: {error:#}");
                    }
                }
            }
        }
    }

    fn note(&mut self, change: &Change) {
        let Some(time) = change.name(keys::EVENTS.0) else { return };
        // A newer version may have kinds that this one can't read.
        let Some(events) = change.value::<Vec<Event>>().unwrap_or(Some(Vec::new())) else {
            self.batches.remove(&time);
            return;
        };
        self.batches.insert(time, events.iter().map(size).sum());
        self.history.recall(&events);
        self.latest.extend(events);
        self.latest.retain(|event| event.time.0.abs_diff(time) <= LARGEST_SKEW);
    }

    async fn store(&self, session: &Session, until: &mut Option<Time>) -> Result<()> {
        let (after, of_predecessor) = match *until {
            Some(time) => (time, &[][..]),
            None => (Time(self.batches.keys().next_back().copied().unwrap_or(0)), &self.latest[..]),
        };
        let batch = next_batch(self.history.events(after, usize::MAX), of_predecessor);
        let Some(last) = batch.last().map(|event| event.time) else { return Ok(()) };
        let writes = surplus(&self.batches).map(|time| store::delete(&key(time)));
        let writes = writes.chain([store::put(&key(last.0), &batch)]).collect();
        if session.transact(vec![session.holds(keys::CONTROLLER)], writes).await?.is_some() {
            *until = Some(last);
        }
        Ok(())
    }
}

/// etcd lists them in order.
fn key(time: u64) -> String {
    keys::EVENTS.key(format_args!("{time:020}"))
}

fn size(event: &Event) -> usize {
    event.subject.len() + event.detail.len() + 70
}

/// Leaves out what `stored` has under other times. Readers go on from a time, so events that share one stay together.
fn next_batch(mut events: Vec<Event>, stored: &[Event]) -> Vec<Event> {
    events.iter_mut().for_each(|event| event.detail = printable(&event.detail, LONGEST_DETAIL));
    events.retain(|event| {
        !stored.iter().any(|it| {
            (it.kind, &it.subject, &it.detail) == (event.kind, &event.subject, &event.detail)
                && it.time.0.abs_diff(event.time.0) <= LARGEST_SKEW
        })
    });
    let mut bytes = 0;
    let has_room = |moment: &&[Event]| {
        let before = bytes;
        bytes += moment.iter().map(size).sum::<usize>();
        before < FULL_BATCH
    };
    events.chunk_by(|one, next| one.time == next.time).take_while(has_room).flatten().cloned().collect()
}

/// The oldest batches, for which there is no more room.
fn surplus(batches: &BTreeMap<u64, usize>) -> impl Iterator<Item = u64> {
    let mut later: usize = batches.values().sum();
    let is_spare = move |(_, bytes): &(&u64, &usize)| {
        later -= **bytes;
        later >= BYTES_KEPT
    };
    batches.iter().take_while(is_spare).take(MOST_DELETED).map(|(time, _)| *time)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::events::Kind;

    fn event(time: u64, subject: &str) -> Event {
        Event { time: Time(time), kind: Kind::Failover, subject: subject.into(), detail: String::new() }
    }

    #[test]
    fn a_new_controller_leaves_out_what_the_last_one_saw_a_moment_sooner() {
        let own = vec![event(1100, "a"), event(1100, "b"), event(9000, "a")];
        assert_eq!(next_batch(own.clone(), &[event(1000, "a")]), own[1..]);
    }

    #[test]
    fn a_batch_is_bounded_and_splits_no_moment() {
        let wordy = |number: u64| Event { detail: "x".repeat(20_000), ..event(number / 300, "a") };
        let batch = next_batch((0..900).map(wordy).collect(), &[]);
        assert!(batch.len() == 600 && batch.iter().map(size).sum::<usize>() < 2 * FULL_BATCH);
    }

    #[test]
    fn only_the_oldest_batches_are_dropped() {
        let batches = |count| BTreeMap::from_iter((0..count).map(|time| (time, BYTES_KEPT / 4)));
        assert_eq!(surplus(&batches(4)).count(), 0);
        assert_eq!(Vec::from_iter(surplus(&batches(6))), [0, 1]);
    }

    #[test]
    fn a_daemon_recalls_only_what_it_has_not_seen_and_that_once() {
        let (history, future) = (History::default(), Time::now().0 + 3_600_000);
        history.recall(&[event(1, "a")]);
        history.observe(&Default::default());
        history.tell("own", Kind::Reachable, String::new());
        history.recall(&[event(1, "a"), event(2, "b"), event(future, "own")]);
        let subjects = history.events(Time(0), usize::MAX).into_iter().map(|event| event.subject);
        assert_eq!(Vec::from_iter(subjects), ["a", "b", "own"]);
    }
}
