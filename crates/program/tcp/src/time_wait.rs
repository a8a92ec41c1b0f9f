//! What is remembered of connections that have ended.
//!
//! This is TIME-WAIT, but kept by whichever side closed first, because gateways may replay a whole
//! finished connection to a new primary. Entries leave as new ones come, so they need no timer.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use state::{Moment, Table};

use crate::packet::{Control, Route, Segment};

const LIFETIME: Duration = Duration::from_secs(60);
const MAX_ENTRIES: usize = 65_536;
/// A new primary has room for about 25,000 packets whose way it must seek, and live connections need some of that.
const MAX_REPEATED_RESETS: usize = 20_000;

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
    }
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

    /// Our resets of the last minute in which anything happened, latest first.
    pub fn recent_resets(&self, own: Ipv4Addr, last_active: Moment) -> Vec<(Route, Segment<'static>)> {
        let latest = self.by_age.last().map_or(last_active, |(at, _)| last_active.max(*at));
        let reset = |&(_, key): &(Moment, u64)| {
            let ack = self.resets.get(&key)?;
            Some((route(own, key), Segment::bare(Control::Rst, self.entries[key].next_seq, Some(*ack))))
        };
        let recent = self.by_age.iter().rev().take_while(|(at, _)| latest - *at < LIFETIME);
        recent.filter_map(reset).take(MAX_REPEATED_RESETS).collect()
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
