//! Whether a move would help one primary's clients, and where to.

use std::time::Duration;

use model::NodeId;
use serde::{Deserialize, Serialize};

use super::room::Room;
use crate::settings::moves::{
    AFTER_A_STOP, BEYOND_CHANCE, CHRONIC, CROWDED_OUT, FULLER_BY, HEADROOM, HEADROOM_IF_CHRONIC, LEAST_ROOM,
    LEAST_SHARE, LINGER, LOST, MORE_IF_ALONE, MORE_IF_EMPTIER, MORE_IF_FASTER, NOTICEABLE, SLOWER_BY,
    SLOWER_IF_HARMED, SPARE_IF_FASTER, URGENT,
};

/// What a primary tells its daemon, for each window in which its clients [wait](NOTICEABLE), or are many.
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
    /// With many clients: the next word follows in this time. They wait for as long as that is overdue.
    pub next_within: Option<Duration>,
    /// Whether this is the daemon's own conclusion from such a silence.
    #[serde(skip)]
    pub is_silent: bool,
}

impl Waiting {
    /// What it means when it is that old, if clients wait. A process that hardly runs can't tell of them.
    pub(super) fn after(&self, age: Duration) -> Option<Self> {
        match self.next_within.map(|within| age.saturating_sub(within)).filter(|it| *it >= NOTICEABLE) {
            Some(overdue) => {
                let wait = self.wait.saturating_add(overdue + NOTICEABLE);
                Some(Self { wait, is_silent: true, is_for_network: false, ..self.clone() })
            }
            None => (self.wait >= NOTICEABLE && age < LINGER).then(|| self.clone()),
        }
    }
}

/// A primary whose clients are falling behind.
pub(super) struct Case<'a> {
    pub waiting: &'a Waiting,
    pub here: Room,
    /// What a thread gets here, once there have been several trials.
    pub usual_share: Option<f32>,
    /// Whether it has led for so long that its backlog is not that of its own arrival.
    pub has_settled: bool,
    /// Whether it has long had next to no core. Idle cores here are then not for it, whatever a trial gets.
    pub is_shut_out: bool,
    /// Whether it has just [shown](Self::shows_crowding) that it is crowded out. One that hardly runs has little to go by in most windows.
    pub has_shown_crowding: bool,
    /// For how long its clients have waited long, without a break.
    pub behind_for: Duration,
}

/// What a machine must have, to take a primary.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Need {
    /// So many cores that are usually idle.
    Spare(f32),
    /// That share of a core for a further thread.
    Share(f32),
}

impl Need {
    pub fn is_met_by(self, room: Room) -> bool {
        match self {
            Self::Spare(cores) => room.usually_spare >= cores,
            Self::Share(least) => room.share.is_some_and(|share| share >= least),
        }
    }
}

impl Case<'_> {
    /// Of the time that it has wanted a core, the share in which it had none.
    fn denied(&self) -> f32 {
        self.waiting.starved.max(self.here.surely_withheld())
    }

    fn is_slower_than(&self, there: Room) -> bool {
        let is_harmed = self.behind_for >= AFTER_A_STOP && self.waiting.wait >= SLOWER_IF_HARMED.0;
        self.here.is_slower_than(there)
            || is_harmed && self.here.withheld[1] >= there.usually_withheld + SLOWER_IF_HARMED.1
    }

    /// Whether no burst or stop explains that.
    fn is_chronic(&self) -> bool {
        self.behind_for >= CHRONIC && self.waiting.wait >= URGENT
    }

    /// Whether that machine has lately had no stops that this one has been spared. If it has, this one may just have
    /// had one of them, and be full of its backlog.
    fn is_as_steady(&self, there: Room) -> bool {
        there.withheld[0] < self.here.withheld[0].min(self.here.withheld[1]) + SLOWER_BY
    }

    /// In cores. A silent one's last word is from before its trouble.
    fn gets(&self) -> f32 {
        self.waiting.used * if self.waiting.is_silent { 1.0 - self.here.surely_withheld() } else { 1.0 }
    }

    /// Whether it has wanted cores and not had them. A program that sleeps, or is only slow, has lost none.
    fn shows_loss(&self) -> bool {
        let (denied, used) = (self.denied(), self.waiting.used);
        self.waiting.is_silent || denied >= 1.0 || used * denied / (1.0 - denied) >= LOST
    }

    pub fn shows_crowding(&self) -> bool {
        self.shows_loss() && (self.waiting.is_silent || self.waiting.starved >= CROWDED_OUT)
    }

    fn has_lost_cores(&self) -> bool {
        self.shows_loss() || self.has_shown_crowding
    }

    /// Whether a machine with no idle time might still do better.
    pub fn is_worth_trials(&self) -> bool {
        self.has_lost_cores() && (self.here.is_slower_than(Room::FULL) || self.is_crowded_out())
    }

    fn is_crowded_out(&self) -> bool {
        (self.shows_crowding() || self.has_shown_crowding) && !self.waiting.is_bulky && self.has_settled
    }

    /// How many cores that machine must have to spare, if it would do better then.
    fn spare_needed(&self, there: Room) -> Option<f32> {
        let (Self { here, .. }, Waiting { wait, used, used_by_all, is_bulky, .. }) = (self, self.waiting);
        if self.is_slower_than(there) {
            return Some(self.gets() * SPARE_IF_FASTER);
        }
        // It may be what fills this machine. If it is silent, that may be for some long work.
        let used = used.max(used_by_all.filter(|_| !self.waiting.is_silent)?);
        let is_usually_fuller = here.usually_spare * FULLER_BY <= there.usually_spare;
        let is_usually_as_fast = there.usually_withheld < here.usually_withheld + SLOWER_BY;
        if self.is_chronic() && is_usually_fuller && is_usually_as_fast && !is_bulky {
            return Some(LEAST_ROOM.max(used * HEADROOM_IF_CHRONIC));
        }
        let is_fuller = here.spare * FULLER_BY <= there.spare || self.is_shut_out;
        // Among like machines, one is always the fuller for the length of a burst, or for that of a stop's backlog.
        let is_no_burst = there.usually_spare >= here.usually_spare + LEAST_ROOM.max(used) || *wait >= URGENT;
        let needs = LEAST_ROOM.max(used * HEADROOM);
        let would_help = is_fuller && there.spare >= needs && self.is_as_steady(there) && !is_bulky;
        (would_help && is_no_burst && self.has_settled).then_some(needs)
    }

    /// The same for the share of a core that a thread must get there.
    fn share_needed(&self, there: Room) -> Option<f32> {
        let (here, Waiting { wait, used, used_by_all, is_silent, .. }) = (self.here.share?, self.waiting);
        let [used, used_by_all] =
            [*used, used_by_all.unwrap_or(0.0)].map(|it| if *is_silent { 0.0 } else { it });
        if self.is_slower_than(there) {
            return Some((here * MORE_IF_FASTER).max(used).max(LEAST_SHARE));
        }
        // Its own threads may be the crowd.
        let used = used.max(used_by_all);
        // Beside idle cores its threads may only be waiting for each other, as they would anywhere.
        let is_full = self.here.spare < LEAST_ROOM.max(used);
        let may_be_stop = self.behind_for < AFTER_A_STOP && !self.is_as_steady(there);
        let likely = match self.usual_share.filter(|_| !may_be_stop) {
            Some(usual) if there.keeps_up && there.arrivals == 0 => {
                let times = if is_full { MORE_IF_ALONE } else { MORE_IF_EMPTIER };
                (usual * times).max(used * HEADROOM_IF_CHRONIC)
            }
            Some(usual) => usual.max(used) * MORE_IF_EMPTIER,
            None if is_full && there.keeps_up && !may_be_stop => here.max(used) * MORE_IF_EMPTIER,
            None => f32::INFINITY,
        };
        let needs = likely.min(here.max(used) * BEYOND_CHANCE);
        (self.is_crowded_out() && *wait >= URGENT).then_some(needs.max(LEAST_SHARE))
    }

    /// With what it needs there. One with idle cores comes first, since no other service then loses by the move.
    pub fn best_of(&self, rooms: impl Iterator<Item = (NodeId, Room)>) -> Option<(NodeId, Need)> {
        let fitting = rooms.filter(|_| self.has_lost_cores()).filter_map(|(node, room)| {
            let needs = [self.spare_needed(room).map(Need::Spare), self.share_needed(room).map(Need::Share)];
            let need = needs.into_iter().flatten().find(|need| need.is_met_by(room))?;
            let worth = match need {
                Need::Spare(_) => 1.0 + room.usually_spare / (1.0 + f32::from(room.arrivals)),
                Need::Share(_) => room.share?,
            };
            Some((worth, (node, need)))
        });
        fitting.max_by(|one, other| one.0.total_cmp(&other.0)).map(|(_, heir)| heir)
    }
}
