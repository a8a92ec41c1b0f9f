//! The fence: a service's packets get out only in the latest term, and only under a running lease.

use std::cmp::Ordering;
use std::time::Duration;

use sabotage::Bug;
use state::Moment;
use wire::Term;
use wire::traffic::{LONGEST_LEASE, SHORTEST_LEASE, Stamp};

/// A lease is cut short by this fraction, since this clock may run slower than the replicas'.
const DRIFT: u32 = 50;

pub(crate) struct Fence {
    session: u64,
    term: Term,
    open_until: Moment,
    /// The end of the last lease of any term, or a later sign of life.
    was_open_until: Option<Moment>,
    /// The lease to ask for. It must outlast the time that a grant takes to come.
    lease: Duration,
}

impl Fence {
    pub fn new(session: u64) -> Self {
        Self {
            session,
            term: Term::default(),
            open_until: Moment::default(),
            was_open_until: None,
            lease: SHORTEST_LEASE,
        }
    }

    pub fn term(&self) -> Term {
        self.term
    }

    pub fn is_open(&self, now: Moment) -> bool {
        now < self.open_until()
    }

    pub fn open_until(&self) -> Moment {
        if sabotage::is(Bug::GatewayIgnoresTerms) { Moment(u64::MAX) } else { self.open_until }
    }

    /// Whether the last lease ran until lately, so that nothing shows the service to have lost its majority.
    pub fn was_open(&self, now: Moment) -> bool {
        self.was_open_until.is_some_and(|end| now < end + LONGEST_LEASE)
    }

    /// A replica says that its primary has a majority. That opens nothing.
    pub fn note_sign_of_life(&mut self, now: Moment) {
        self.was_open_until = self.was_open_until.max(Some(now));
    }

    pub fn stamp(&self, now: Moment) -> Stamp {
        Stamp { session: self.session, nanos: now.0, lease_millis: self.lease.as_millis() as u16 }
    }

    /// Whether it is one of this gateway's stamps, and no older than a grant that is slow to come.
    pub fn is_recent(&self, now: Moment, stamp: Option<Stamp>) -> bool {
        stamp.is_some_and(|it| it.session == self.session && now - Moment(it.nanos) < LONGEST_LEASE * 2)
    }

    /// Compares a message's term with the latest. A later one ends the lease.
    pub fn observe(&mut self, term: Term) -> Ordering {
        let order = term.cmp(&self.term);
        if order == Ordering::Greater {
            (self.term, self.open_until) = (term, Moment::default());
        }
        if sabotage::is(Bug::GatewayIgnoresTerms) { order.max(Ordering::Equal) } else { order }
    }

    /// When a stamp was made, if it is one of this gateway's.
    pub fn time_of(&self, now: Moment, stamp: Stamp) -> Option<Moment> {
        Some(Moment(stamp.nanos)).filter(|made| stamp.session == self.session && *made <= now)
    }

    /// Takes a grant of the latest term. If it still runs, returns when its stamp was made.
    pub fn grant(&mut self, now: Moment, stamp: Stamp, was_asked_for: bool) -> Option<Moment> {
        let made = self.time_of(now, stamp)?;
        let age = now - made;
        if was_asked_for && age > self.lease / 2 {
            self.lease = (age * 3).min(LONGEST_LEASE);
        } else if age < self.lease / 8 {
            self.lease = (self.lease / 2).max(SHORTEST_LEASE);
        }
        let end = made + (stamp.lease() - stamp.lease() / DRIFT);
        self.open_until = self.open_until.max(end);
        self.was_open_until = self.was_open_until.max(Some(end));
        (now < end).then_some(made)
    }
}
