//! How well heartbeats travel between this node and another, both ways. Each end tells the other what it sees.

use serde::{Deserialize, Serialize};

use super::lateness::{Lateness, Passage};
use super::reception::Reception;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Grade {
    #[default]
    Good,
    /// Too little is wrong to blame anyone, and too much for it to be a standard for others.
    Uneven,
    Bad,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Quality {
    pub loss: Grade,
    pub delay: Grade,
}

impl Quality {
    pub fn is_good(self) -> bool {
        self == Self::default()
    }
}

/// What a beat shows of the link that it came by.
#[derive(Clone, Copy)]
pub(super) struct Sounding {
    pub serial: u8,
    /// `None` if the time of its arrival is not known.
    pub passage: Option<Passage>,
    /// How this node's own beats reach the sender.
    pub outward: Quality,
}

#[derive(Default)]
pub(super) struct Link {
    reception: Reception,
    lateness: Lateness,
    outward: Quality,
}

impl Link {
    pub fn note(&mut self, sounding: Sounding) {
        self.reception.note(sounding.serial);
        sounding.passage.into_iter().for_each(|passage| self.lateness.note(passage));
        self.outward = sounding.outward;
    }

    pub fn forgive(&mut self) {
        (self.reception, self.outward) = Default::default();
        self.lateness.forgive();
    }

    pub fn inward(&self) -> Quality {
        Quality { loss: self.reception.grade(), delay: self.lateness.grade() }
    }

    /// The worse of the two ways.
    pub fn quality(&self) -> Quality {
        let (inward, outward) = (self.inward(), self.outward);
        Quality { loss: inward.loss.max(outward.loss), delay: inward.delay.max(outward.delay) }
    }
}
