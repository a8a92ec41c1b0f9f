//! What is remembered of connections that have ended.
//!
//! This is TIME-WAIT, but kept by whichever side closed first, because gateways may replay a whole
//! finished connection to a new primary. Entries leave as new ones come, so they need no timer.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use state::{Moment, Table};

use crate::Mark;
use crate::packet::{Control, Route, Segment};

const LIFETIME: Duration = Duration::from_secs(60);
const MAX_ENTRIES: usize = 65_536;
/// Nothing repeats a reset that is lost, so a new primary sends no more at once than a gateway can queue and confirm.
const RESETS_AT_ONCE: usize = 1000;
/// From the release of those until the next.
const BETWEEN_RESETS: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Ended {
    pub at: Moment,
    pub peer_isn: u32,
    pub next_seq: u32,
    /// The ACK for the peer's FIN, unless either side reset the connection.
    pub last_ack: Option<u32>,
}

impl Ended {
    fn is_recent(&self, now: Moment, resumed: Moment) -> bool {
        now - self.at.max(resumed) < LIFETIME
    }
}

state::saved! {
    #[derive(Default)]
    pub(crate) struct TimeWait {
        entries: Table<u64, Ended, 103>,
        /// For the entries that we reset: what that reset acknowledged.
        resets: Table<u64, u32, 109>,
    }
    derived {
        by_age: BTreeSet<(Moment, u64)>,
        repeats: Repeats,
    }
}

/// The resets that a new primary has yet to send again.
#[derive(Default)]
struct Repeats {
    /// The latest is last.
    keys: Vec<u64>,
    /// The cut that had the ones before, until it is released.
    held: Option<Mark>,
    due: Option<Moment>,
}

/// Only routes to the outside are remembered, and they all have the same local address.
fn key(route: Route) -> Option<u64> {
    let peer = (!route.is_internal()).then(|| route.ipv4().1.to_bits())?;
    Some(u64::from(peer) << 32 | u64::from(route.peer.port()) << 16 | u64::from(route.local.port()))
}

fn route(own: Ipv4Addr, key: u64) -> Route {
    let peer = Ipv4Addr::from_bits((key >> 32) as u32);
    Route { local: (own, key as u16).into(), peer: (peer, (key >> 16) as u16).into() }
}

impl TimeWait {
    pub fn latest_end(&self) -> Moment {
        self.by_age.last().map_or(Moment(0), |(at, _)| *at)
    }

    pub fn rebuild(&mut self) {
        self.by_age = self.entries.iter().map(|(key, ended)| (ended.at, *key)).collect();
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// A takeover renews every entry, since the replay that follows may reach back before a long outage.
    pub fn get(&self, route: Route, now: Moment, resumed: Moment) -> Option<Ended> {
        self.entries.get(&key(route)?).copied().filter(|ended| ended.is_recent(now, resumed))
    }

    pub fn insert(&mut self, route: Route, ended: Ended, resumed: Moment) {
        let Some(key) = key(route) else { return };
        self.remove(route);
        // Two for one, so that a burst is cleared away without one epoch paying for it all.
        for _ in 0..2 {
            let Some(&(_, oldest)) = self.by_age.first() else { break };
            if self.entries.len() >= MAX_ENTRIES || !self.entries[oldest].is_recent(ended.at, resumed) {
                self.by_age.pop_first();
                self.entries.remove(&oldest);
                self.resets.remove(&oldest);
            }
        }
        self.entries.insert(key, ended);
        self.by_age.insert((ended.at, key));
    }

    pub fn insert_reset(&mut self, route: Route, ended: Ended, ack: u32, resumed: Moment) {
        self.insert(route, ended, resumed);
        if let Some(key) = key(route) {
            self.resets.insert(key, ack);
        }
    }

    /// Whether it was we who reset the connection.
    pub fn was_reset(&self, route: Route) -> bool {
        key(route).is_some_and(|key| self.resets.contains_key(&key))
    }

    /// Makes our resets due again: those of the last minute in which anything happened.
    pub fn repeat_resets(&mut self, now: Moment, last_active: Moment) {
        let latest = self.by_age.last().map_or(last_active, |(at, _)| last_active.max(*at));
        let recent =
            self.by_age.iter().filter(|(at, key)| latest - *at < LIFETIME && self.resets.contains_key(key));
        let keys = Vec::from_iter(recent.map(|(_, key)| *key));
        self.repeats = Repeats { keys, held: None, due: Some(now) };
    }

    pub fn has_recent_resets(&self, now: Moment, resumed: Moment) -> bool {
        self.resets.keys().filter_map(|key| self.entries.get(key)).any(|it| it.is_recent(now, resumed))
    }

    pub fn repeats_due(&self) -> Option<Moment> {
        self.repeats.due.filter(|_| !self.repeats.keys.is_empty())
    }

    /// The next of those, latest first, which must go with the cut of `mark`.
    pub fn take_repeats(&mut self, now: Moment, own: Ipv4Addr, mark: Mark) -> Vec<(Route, Segment<'static>)> {
        if self.repeats_due().is_none_or(|due| now < due) {
            return Vec::new();
        }
        // A new connection between its ports takes an entry away.
        let reset = |key| {
            let ack = self.resets.get(&key)?;
            Some((route(own, key), Segment::bare(Control::Rst, self.entries[key].next_seq, Some(*ack))))
        };
        let keys = std::iter::from_fn(|| self.repeats.keys.pop());
        let resets = keys.filter_map(reset).take(RESETS_AT_ONCE).collect();
        (self.repeats.held, self.repeats.due) = (Some(mark), None);
        resets
    }

    pub fn released(&mut self, mark: Mark, now: Moment) {
        if self.repeats.held.take_if(|held| *held <= mark).is_some() {
            self.repeats.due = Some(now + BETWEEN_RESETS);
        }
    }

    pub fn remove(&mut self, route: Route) {
        if let Some(key) = key(route)
            && let Some(ended) = self.entries.remove(&key)
        {
            self.by_age.remove(&(ended.at, key));
            self.resets.remove(&key);
        }
    }

    pub fn clear(&mut self) {
        self.entries.remove_range(..);
        self.resets.remove_range(..);
        self.by_age.clear();
    }
}
