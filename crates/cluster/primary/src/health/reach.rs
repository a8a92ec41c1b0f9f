//! Whether a program that seems to fail can be reached. One that waits for input sends nothing, so only asking shows that.

use std::fmt;

use operations::health::Absence;
use replica::Turnout;

/// The ticks of trouble at which the gateways and peers are first asked, and at which all have had time to answer.
/// Most trouble is over before the first.
const FIRST_QUESTION: u32 = 2;
const ALL_ANSWERS: u32 = 5;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Outage {
    OfGateways,
    OfAPeer,
}

impl fmt::Display for Outage {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(match self {
            Self::OfGateways => "a gateway that it may need is out of reach",
            Self::OfAPeer => "it waits for a peer that is out of reach",
        })
    }
}

#[derive(Default)]
pub(super) struct Reach {
    troubled_for: u32,
    absence: Option<Absence>,
    /// The peers are asked only if a restart or a silent gateway makes that worth a packet to each.
    pub asks_peers: bool,
    pub outage: Option<Outage>,
}

impl Reach {
    /// `gateways` have answered since the last tick. `has_sought` says that some output had no known way in that time.
    pub fn note_trouble(&mut self, gateways: Turnout, has_sought: bool, may_restart: bool) {
        let Turnout { answered, silent } = if self.asks_gateways() { gateways } else { Turnout::default() };
        let Absence { of_any_peer, of_an_awaited_peer } = self.absence.unwrap_or_default();
        self.outage = match () {
            () if silent > 0 && (answered == 0 || of_any_peer || has_sought) => Some(Outage::OfGateways),
            () => of_an_awaited_peer.then_some(Outage::OfAPeer),
        };
        self.troubled_for = self.troubled_for.saturating_add(1);
        self.asks_peers = self.asks_gateways() && (may_restart || silent > 0);
        self.absence.take_if(|_| !self.asks_peers);
    }

    pub fn asks_gateways(&self) -> bool {
        self.troubled_for >= FIRST_QUESTION
    }

    pub fn hear(&mut self, absence: Absence) {
        self.absence = self.asks_peers.then_some(absence);
    }

    /// Whether all that the program may need have answered since its trouble began.
    pub fn is_proven(&self) -> bool {
        self.troubled_for >= ALL_ANSWERS && self.outage.is_none() && self.absence.is_some() == self.asks_peers
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOBODY: Absence = Absence { of_any_peer: false, of_an_awaited_peer: false };
    const UNAWAITED: Absence = Absence { of_any_peer: true, ..NOBODY };
    const AWAITED: Absence = Absence { of_an_awaited_peer: true, ..UNAWAITED };

    /// The first tick of trouble at which the program is known to be in reach.
    fn proof([answered, silent]: [usize; 2], has_sought: bool, absence: Option<Absence>) -> Option<u32> {
        let mut reach = Reach::default();
        (1..100).find(|_| {
            absence.into_iter().for_each(|it| reach.hear(it));
            reach.note_trouble(Turnout { answered, silent }, has_sought, true);
            reach.is_proven()
        })
    }

    #[test]
    fn only_answers_show_that_a_program_is_in_reach() {
        assert_eq!(proof([2, 0], true, Some(UNAWAITED)), Some(5));
        assert_eq!(proof([1, 1], false, Some(NOBODY)), Some(5));

        assert_eq!(proof([0, 2], false, Some(NOBODY)), None);
        assert_eq!(proof([1, 1], true, Some(NOBODY)), None);
        assert_eq!(proof([1, 1], false, Some(UNAWAITED)), None);
        assert_eq!(proof([2, 0], false, Some(AWAITED)), None);
        assert_eq!(proof([2, 0], false, None), None);
    }
}
