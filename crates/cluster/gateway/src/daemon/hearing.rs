//! Whether this gateway can exchange packets of full size with any node at all.
//!
//! A client sends again after 0.2 s, and next after 0.6, so a gateway that has lost the nodes must be out of the route
//! within the first. The [survey](super::survey) can't be that quick: it would take a few nodes' hiccup for their loss.
//! But that none of them answers, whichever are asked, is seldom the nodes' doing.

use std::net::SocketAddr;
use std::time::Duration;

use rand::seq::IteratorRandom;
use routing::Reach;

pub(super) const ROUND: Duration = Duration::from_millis(20);
/// After so many rounds with no answer, it is not sure of its reach. Any other gateway that has lost the same nodes
/// gets there before this one is deaf, and so is not taken for better.
const DOUBTFUL: u8 = 2;
const DEAF: u8 = 4;
/// For so many rounds after that, others may not have noticed the nodes' return.
const PROBATION: u8 = 3;
const PROBES_IN_SILENCE: usize = 4;

/// Rounds are counted, and not time, so a gateway that was paused doesn't wake up deaf.
#[derive(Default)]
pub(super) struct Hearing {
    /// The node that answered last. Until one has, there is nothing to lose.
    heard: Option<SocketAddr>,
    /// With the one that is under way.
    rounds_unanswered: u8,
    probation: u8,
}

impl Hearing {
    pub fn note_answer(&mut self, node: SocketAddr) {
        (self.heard, self.rounds_unanswered) = (Some(node), 0);
    }

    /// Those of `nodes` to probe in this round.
    pub fn next_round(&mut self, nodes: impl ExactSizeIterator<Item = SocketAddr>) -> Vec<SocketAddr> {
        let Some(heard) = self.heard.filter(|_| nodes.len() > 0) else {
            *self = Self::default();
            return Vec::new();
        };
        self.rounds_unanswered = self.rounds_unanswered.saturating_add(1);
        self.probation =
            if self.rounds_unanswered > DEAF { PROBATION } else { self.probation.saturating_sub(1) };
        match self.rounds_unanswered {
            1 => vec![heard],
            _ => nodes.choose_multiple(&mut rand::rng(), PROBES_IN_SILENCE),
        }
    }

    /// As the survey gives it.
    pub fn reach(&self) -> [Reach; 2] {
        [self.rounds_unanswered > DEAF, self.rounds_unanswered > DOUBTFUL || self.probation > 0]
            .map(|is_lost| if is_lost { Reach::Few } else { Reach::All })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn round(hearing: &mut Hearing, answers: impl Fn(u16) -> bool) -> [Reach; 2] {
        let probed = hearing.next_round((0..4).map(|port| ([192, 0, 2, 1], port).into()));
        let reach = hearing.reach();
        probed.into_iter().filter(|it| answers(it.port())).for_each(|it| hearing.note_answer(it));
        reach
    }

    fn in_touch() -> Hearing {
        Hearing { heard: Some(([192, 0, 2, 1], 0).into()), ..Hearing::default() }
    }

    #[test]
    fn one_node_that_answers_is_enough_and_the_loss_of_all_shows_within_a_tenth_of_a_second() {
        let mut hearing = in_touch();
        assert!((0..20).all(|_| round(&mut hearing, |port| port == 3) == [Reach::All; 2]));
        let rounds = (1..).find(|_| round(&mut hearing, |_| false)[0] == Reach::Few).unwrap();
        assert!(ROUND * rounds <= Duration::from_millis(100));
    }

    #[test]
    fn a_gateway_that_is_a_round_behind_or_ahead_is_not_surely_better() {
        let mut gateways = [(in_touch(), 5..20), (in_touch(), 6..21)];
        for step in 0..30 {
            let [one, other] = gateways.each_mut().map(|(it, away)| round(it, |_| !away.contains(&step)));
            assert!(one[0] <= other[1] && other[0] <= one[1], "{step}");
            assert!(step < 29 || [one, other] == [[Reach::All; 2]; 2]);
        }
    }
}
