//! Where those are that wrote datagrams to earlier primaries. One that only listens never says so again.
//!
//! Each has the realm that its gateway declared, or else that gateway's private one.

use std::collections::HashMap;
use std::net::SocketAddrV4;
use std::time::Duration;

use state::{Moment, Realm};

/// The time until a missing gateway is sought again, which doubles. Each search delays some datagrams.
const FIRST_REST: Duration = Duration::from_secs(1);
const LAST_REST: Duration = Duration::from_secs(64);

#[derive(Default)]
pub(crate) struct Homes {
    realms: HashMap<SocketAddrV4, Realm>,
    /// Those that were sought in vain: when, and for how long they are left alone.
    missing: HashMap<Realm, (Moment, Duration)>,
}

impl Homes {
    pub fn new(writers: Vec<(SocketAddrV4, Realm)>) -> Self {
        Self { realms: writers.into_iter().collect(), missing: HashMap::default() }
    }

    pub fn of(&self, now: Moment, writer: SocketAddrV4) -> Option<Realm> {
        let is_sought = |realm: &Realm| self.missing.get(realm).is_none_or(|(at, rest)| now >= *at + *rest);
        self.realms.get(&writer).copied().filter(is_sought)
    }

    pub fn note_missing(&mut self, now: Moment, realm: Realm) {
        let rest = self.missing.get(&realm).map_or(FIRST_REST, |(_, rest)| LAST_REST.min(*rest * 2));
        self.missing.insert(realm, (now, rest));
    }
}
