//! Leaving a starved machine beside nodes of release 0.3, whose heartbeats have no postscript.
//!
//! Their primaries don't hand over, and their backups welcome none. Each backup deposes a primary whose node tells of a
//! shortage, if the other backup's machine is three times as fast. They find that out by timing some work. We say what
//! that would have found.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::moves::Room;
use crate::settings::moves::LEAST_ROOM;

const FASTER: u16 = 3;
/// For how long that must have been so.
pub(crate) const LASTING: Duration = Duration::from_millis(400);

/// How badly a replica and its program lack cores.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Shortage {
    #[default]
    None,
    Partial,
    /// Its process has had none for [long](crate::settings::process::STARVED).
    Total,
}

/// How many tenths of its own time some work takes, at best and at worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Slowdown {
    best: u8,
    worst: u8,
}

impl Slowdown {
    /// Of a machine that denies this share of what is wanted.
    pub fn by(denied: f32) -> Self {
        let tenths = (10.0 / (1.0 - denied.min(1.0))) as u8;
        Self { best: tenths, worst: tenths }
    }

    pub fn of(room: Room) -> Self {
        let if_full = room.share.map_or(1.0, |share| 1.0 - share);
        Self::by(if room.usually_spare >= LEAST_ROOM { room.withheld[1] } else { if_full })
    }
}

pub(crate) fn is_much_slower(shortage: Shortage, own: Option<Slowdown>, other: Slowdown) -> bool {
    let own = match shortage {
        Shortage::None => 0,
        Shortage::Partial => own.map_or(0, |it| it.best),
        Shortage::Total => u8::MAX,
    };
    u16::from(own) >= FASTER * u16::from(other.worst.max(10))
}
