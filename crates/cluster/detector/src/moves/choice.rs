//! Whether a move would help one primary's clients, and where to.

use std::time::Duration;

use model::NodeId;
use serde::{Deserialize, Serialize};

use super::room::Room;
use crate::settings::moves::{FULLER_BY, HEADROOM, LEAST_ROOM, LOST, SPARE_IF_FASTER, URGENT};

/// What a primary tells its daemon, for each window in which its clients [wait](crate::settings::moves::NOTICEABLE).
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Waiting {
    /// Without the time for flushes, which take as long wherever the primary is.
    pub wait: Duration,
    /// The cores that the replica and a few of its program's threads have had.
    pub used: f32,
    /// Those of all of its processes. The daemon adds this, once it knows.
    #[serde(skip)]
    pub used_by_all: Option<f32>,
    /// Of the time that they wanted a core, the share in which they had none.
    pub starved: f32,
    /// Whether most of the wait is for other machines to be reached, and to answer.
    pub is_for_network: bool,
    /// Whether it changes so much that it would fill any machine.
    pub is_bulky: bool,
    /// The backups that could take over at once.
    pub heirs: Vec<NodeId>,
}

/// A primary whose clients are falling behind.
pub(super) struct Case<'a> {
    pub waiting: &'a Waiting,
    pub here: Room,
    /// Whether it has led for so long that its backlog is not that of its own arrival.
    pub has_settled: bool,
    /// Whether it has long been denied most of what it wants. Idle cores here are then not for it, as under a quota.
    pub is_shut_out: bool,
}

impl Case<'_> {
    /// The cores that it has wanted and not had. A program that sleeps, or is only slow, has lost none.
    fn lost(&self) -> f32 {
        let Waiting { used, starved, .. } = *self.waiting;
        let denied = starved.max(self.here.withheld);
        if denied < 1.0 { used * denied / (1.0 - denied) } else { 1.0 }
    }

    /// How many cores that machine must have to spare, if it would do better then.
    fn needs_of(&self, there: Room) -> Option<f32> {
        let (Self { here, .. }, Waiting { wait, used, used_by_all, is_bulky, .. }) = (self, self.waiting);
        if here.is_slower_than(there) {
            return Some(used * SPARE_IF_FASTER);
        }
        // It may be what fills this machine.
        let used = used.max((*used_by_all)?);
        let is_fuller = here.spare * FULLER_BY <= there.spare || self.is_shut_out;
        // Among like machines, one is always the fuller for the length of a burst.
        let is_no_burst = there.usually_spare >= here.usually_spare + used || *wait >= URGENT;
        let needs = LEAST_ROOM.max(used * HEADROOM);
        let would_help = is_fuller && there.spare >= needs && !there.is_slower_than(*here) && !is_bulky;
        (would_help && is_no_burst && self.has_settled).then_some(needs)
    }

    /// With what it needs there.
    pub fn best_of(&self, rooms: impl Iterator<Item = (NodeId, Room)>) -> Option<(NodeId, f32)> {
        let share = |it: &Room| it.usually_spare / (1.0 + f32::from(it.arrivals));
        let fitting = rooms.filter(|_| self.lost() >= LOST).filter_map(|(node, room)| {
            let needs = self.needs_of(room).filter(|needs| room.usually_spare >= *needs)?;
            Some((share(&room), (node, needs)))
        });
        fitting.max_by(|one, other| one.0.total_cmp(&other.0)).map(|(_, heir)| heir)
    }
}
