//! Segments that look right, and yet are not a connection's own: from another time, or from another machine.
//!
//! Sequence numbers come round after 4 GiB. A network never keeps a segment for that long, but a gateway may, and
//! we send no timestamps. So a connection remembers when it passed its last few GiB, and takes nothing older.
//!
//! Machines of different realms may use the same address. One that is shown a segment of the other's
//! answers with a reset that has just the right number. So a connection remembers its realm.

use serde::{Deserialize, Serialize};
use state::{Journey, Map, Moment, Realm};

use crate::SocketId;
use crate::packet::Segment;

const MILE: u64 = 1 << 30;
/// The first of them lies less than 3 GiB back, which leaves room for any window.
const MILESTONES: usize = 3;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Milestones {
    passed: u64,
    /// When the last of them were passed, in order.
    at: [Option<Moment>; MILESTONES],
}

state::saved! {
    /// Most connections need no row in either table.
    #[derive(Default)]
    pub(crate) struct Provenance {
        milestones: Map<SocketId, Milestones, 107>,
        private_realms: Map<SocketId, Realm, 108>,
    }
}

impl Provenance {
    pub fn is_too_old(&self, id: SocketId, now: Moment, journey: Journey) -> bool {
        let first = self.milestones.get(&id).and_then(|milestones| milestones.at[0]);
        first.is_some_and(|first| journey.age > now - first)
    }

    /// Whether it is only another machine's way to say that it has no such connection.
    pub fn is_foreign_reset(&self, id: SocketId, segment: &Segment, journey: Journey) -> bool {
        segment.is_reset()
            && segment.ack.is_none()
            && !journey.is_from_peer
            && journey.realm != self.realm(id)
            && !self.was_presumed_shared(id, journey)
    }

    fn was_presumed_shared(&self, id: SocketId, journey: Journey) -> bool {
        journey.may_be_shared && self.realm(id) == Realm::Shared
    }

    fn realm(&self, id: SocketId) -> Realm {
        self.private_realms.get(&id).copied().unwrap_or_default()
    }

    /// A segment from `realm` has opened the connection, or moved it on.
    pub fn note_realm(&mut self, id: SocketId, realm: Realm) {
        match realm {
            _ if realm == self.realm(id) => {}
            Realm::Shared => drop(self.private_realms.remove(&id)),
            _ => drop(self.private_realms.insert(id, realm)),
        }
    }

    /// `progress` counts the bytes of both directions. Milestones that nobody noted count as passed just now.
    pub fn note_progress(&mut self, id: SocketId, now: Moment, progress: u64) {
        let (old, passed) = (self.milestones.get(&id).copied().unwrap_or_default(), progress / MILE);
        if passed > old.passed {
            let new = (passed - old.passed).min(MILESTONES as u64) as usize;
            let at = std::array::from_fn(|place| old.at.get(place + new).copied().unwrap_or(Some(now)));
            self.milestones.insert(id, Milestones { passed, at });
        }
    }

    /// The clock may have jumped further than time has passed, which would make an old segment look recent.
    /// So no time counts as having passed since `latest`, the last that the old primary is known to have seen.
    pub fn resume(&mut self, id: SocketId, now: Moment, latest: Moment) {
        if let Some(Milestones { at, .. }) = self.milestones.get_mut(&id) {
            let jump = now - at[MILESTONES - 1].unwrap_or(now).max(latest);
            *at = at.map(|at| at.map(|at| at + jump));
        }
    }

    pub fn remove(&mut self, id: SocketId) {
        self.milestones.remove(&id);
        self.private_realms.remove(&id);
    }
}
