//! The recent events that this daemon has seen, and those from before its start. Its log has all of its own.

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use anyhow::Result;
use tokio::time::sleep;
use wire::NodeId;

use super::view::View;
use crate::events::{Event, EventTracker, Kind};
use crate::fleet::Fleet;
use crate::time::Time;

/// Enough for the loss of a rack, and its rebuilding, in a fleet of thousands of services.
const EVENTS_KEPT: usize = 20_000;
const BETWEEN_LOOKS: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct History(Mutex<Kept>);

#[derive(Default)]
struct Kept {
    /// It outlives a break with etcd, so what changed meanwhile is told afterwards.
    tracker: Option<EventTracker>,
    events: VecDeque<Event>,
    first_look: Option<Time>,
    /// The time of the last event that was taken from another daemon.
    recalled_until: Time,
}

impl History {
    pub async fn follow(&self, view: &View) -> Result<Infallible> {
        let mut mirror = view.mirror.clone();
        loop {
            let is_settled = self.observe(&mirror.borrow_and_update().fleet);
            let services = mirror.borrow().fleet.services.len();
            sleep(crate::time::stretched(BETWEEN_LOOKS, services)).await;
            if is_settled {
                mirror.changed().await?;
            }
        }
    }

    /// The last `most` of the events after a time, oldest first.
    pub fn events(&self, after: Time, most: usize) -> Vec<Event> {
        let events = &self.kept().events;
        let first = events.partition_point(|event| event.time <= after);
        events.range(first.max(events.len().saturating_sub(most))..).cloned().collect()
    }

    pub fn events_of(&self, subject: &str) -> Vec<Event> {
        self.kept().events.iter().filter(|event| event.subject == subject).cloned().collect()
    }

    pub fn tell(&self, subject: &str, kind: Kind, detail: String) {
        let events = &mut self.kept().events;
        add(events, Event { time: next_time(events), kind, subject: subject.to_owned(), detail });
    }

    /// Takes what is new among another daemon's events, and happened before this one began to look.
    pub fn recall(&self, others: &[Event]) {
        let Kept { events, first_look, recalled_until, .. } = &mut *self.kept();
        let unseen = Time(recalled_until.0 + 1)..first_look.unwrap_or(Time(u64::MAX));
        for event in others.iter().filter(|event| unseen.contains(&event.time)) {
            events.insert(events.partition_point(|known| known.time <= event.time), event.clone());
            *recalled_until = event.time;
        }
        events.drain(..events.len().saturating_sub(EVENTS_KEPT));
    }

    pub fn drains(&self) -> BTreeMap<NodeId, usize> {
        self.kept().tracker.as_ref().map(EventTracker::drains).cloned().unwrap_or_default()
    }

    /// Returns whether there is nothing more to tell until the fleet changes.
    pub(super) fn observe(&self, fleet: &Fleet) -> bool {
        let Kept { tracker, events, first_look, .. } = &mut *self.kept();
        first_look.get_or_insert_with(|| next_time(events));
        let tracker = tracker.get_or_insert_with(|| EventTracker::begin(fleet));
        tracker.observe(fleet, next_time(events)).into_iter().for_each(|event| add(events, event));
        tracker.is_settled()
    }

    fn kept(&self) -> MutexGuard<'_, Kept> {
        self.0.lock().expect("nothing panics while holding it")
    }
}

/// Readers go on from the last time that they saw, so it must grow even if the clock is set back.
fn next_time(events: &VecDeque<Event>) -> Time {
    Time::now().max(Time(events.back().map_or(0, |last| last.time.0 + 1)))
}

fn add(events: &mut VecDeque<Event>, event: Event) {
    tracing::info!(kind = %event.kind, subject = event.subject, detail = event.detail, "event");
    events.push_back(event);
    events.drain(..events.len().saturating_sub(EVENTS_KEPT));
}
