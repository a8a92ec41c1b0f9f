//! Segments that look right, and yet are not a connection's own: from another time, or from another machine.
//!
//! Sequence numbers come round after 4 GiB. A network never keeps a segment for that long, but a gateway may, and
//! a peer need not send timestamps. So a connection remembers when it passed its last few GiB, and takes nothing older.
//! An outage leaves our own clock in doubt, so it also remembers that by the clocks of the gateways that carried them.
//!
//! Machines of different realms may use the same address. One that is shown a segment of the other's
//! answers with a reset that has just the right number. So a connection remembers its realm.

use serde::{Deserialize, Serialize};
use state::{Journey, Map, Moment, Postmark, Realm};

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
    /// Most connections need no row in any of these.
    #[derive(Default)]
    pub(crate) struct Provenance {
        milestones: Map<SocketId, Milestones, 107>,
        /// Those of the segments that passed them.
        postmarks: Map<SocketId, [Option<Postmark>; MILESTONES], 241>,
        private_realms: Map<SocketId, Realm, 108>,
    }
}

impl Provenance {
    pub fn is_too_old(&self, id: SocketId, now: Moment, journey: Journey) -> bool {
        let first = self.milestones.get(&id).and_then(|milestones| milestones.at[0]);
        first.is_some_and(|first| journey.age > now - first) && !self.has_followed_milestone(id, journey)
    }

    /// Whether it reached its gateway after that had passed on the segment of a milestone.
    fn has_followed_milestone(&self, id: SocketId, journey: Journey) -> bool {
        let Some((postmarks, own)) = self.postmarks.get(&id).zip(journey.postmark) else { return false };
        let came = own.at.earlier_by(journey.waited);
        postmarks.iter().flatten().any(|it| it.session == own.session && it.at < came)
    }

    /// Whether it is only another machine's way to say that it has no such connection.
    pub fn is_foreign_reset(&self, id: SocketId, segment: &Segment, journey: Journey) -> bool {
        segment.is_reset()
            && segment.ack.is_none()
            && !journey.is_from_peer
            && journey.realm != self.realm(id)
            && journey.gateways_realm != Some(self.realm(id))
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
    pub fn note_progress(&mut self, id: SocketId, now: Moment, progress: u64, postmark: Option<Postmark>) {
        let (old, passed) = (self.milestones.get(&id).copied().unwrap_or_default(), progress / MILE);
        if passed > old.passed {
            let new = (passed - old.passed).min(MILESTONES as u64) as usize;
            self.milestones.insert(id, Milestones { passed, at: shifted(old.at, new, Some(now)) });
            let postmarks = self.postmarks.get(&id).copied().unwrap_or_default();
            self.postmarks.insert(id, shifted(postmarks, new, postmark));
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
        self.postmarks.remove(&id);
        self.private_realms.remove(&id);
    }
}

/// Drops the first `count`, and fills up with `new`.
fn shifted<T: Copy>(old: [T; MILESTONES], count: usize, new: T) -> [T; MILESTONES] {
    std::array::from_fn(|place| old.get(place + count).copied().unwrap_or(new))
}
