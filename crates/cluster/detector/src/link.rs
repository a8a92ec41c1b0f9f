//! How well heartbeats travel between this node and another, both ways. Each end tells the other what it sees.

use serde::{Deserialize, Serialize};

use crate::compat::protocol6::Slowdown;
use crate::delay::{Delay, Transit};
use crate::echo::Echoes;
use crate::loss::Loss;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Grade {
    #[default]
    Good,
    /// Too little is wrong to blame anyone, and too much for it to be a standard for others.
    Uneven,
    Bad,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Quality {
    pub loss: Grade,
    pub delay: Grade,
}

impl Quality {
    pub fn is_good(self) -> bool {
        self == Self::default()
    }
}

/// What a heartbeat shows of the link that it came by.
#[derive(Clone, Copy)]
pub(crate) struct Arrival {
    pub serial: u8,
    /// `None` if it times no round trip.
    pub transit: Option<Transit>,
    /// How this node's own heartbeats reach the sender.
    pub outward: Quality,
}

#[derive(Default)]
pub(crate) struct Link {
    loss: Loss,
    delay: Delay,
    outward: Quality,
    pub echoes: Echoes,
    /// Of the machine at the other end.
    pub cores: Option<Slowdown>,
    /// Whether that one's primaries leave it by themselves, as all do since release 0.4.
    pub hands_over: bool,
}

impl Link {
    pub fn note(&mut self, arrival: Arrival) {
        self.loss.note(arrival.serial);
        arrival.transit.into_iter().for_each(|transit| self.delay.note(transit));
        self.outward = arrival.outward;
    }

    pub fn forgive(&mut self) {
        (self.loss, self.outward) = Default::default();
        self.delay.forgive();
    }

    pub fn excuse_delay(&mut self) {
        self.delay.excuse();
    }

    pub fn is_late_now(&self) -> bool {
        self.delay.is_late_now()
    }

    pub fn inward(&self) -> Quality {
        Quality { loss: self.loss.grade(), delay: self.delay.grade() }
    }

    /// The worse of the two ways.
    pub fn quality(&self) -> Quality {
        let (inward, outward) = (self.inward(), self.outward);
        Quality { loss: inward.loss.max(outward.loss), delay: inward.delay.max(outward.delay) }
    }
}
