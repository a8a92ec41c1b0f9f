//! Whether this gateway can exchange packets of full size with the majority of any service at all.
//!
//! A client sends again after 0.2 s, and next after 0.6, so a gateway that has lost the nodes, or all but its own rack's,
//! must be out of the route within the first. The [survey](super::survey) can't be that quick: it would take a few
//! nodes' hiccup for their loss. But that no majority answers, whichever are asked, is seldom the nodes' doing.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use rand::seq::IndexedRandom;
use routing::Reach;

use super::survey::is_enough;

pub(super) const ROUND: Duration = Duration::from_millis(20);
/// After so many rounds with no answer, it is not sure of its reach. Any other gateway that has lost the same nodes
/// gets there before this one is deaf, and so is not taken for better.
const DOUBTFUL: u8 = 2;
const DEAF: u8 = 4;
/// For so many rounds after that, others may not have noticed the nodes' return.
const PROBATION: u8 = 3;
const SERVICES_IN_SILENCE: usize = 2;
/// Distant nodes answer several rounds later.
const SERVICES_AWAITED: usize = 16 * SERVICES_IN_SILENCE;

/// Rounds are counted, and not time, so a gateway that was paused doesn't wake up deaf.
#[derive(Default)]
pub(super) struct Hearing {
    /// The majority that answered last. Until one has, there is nothing to lose.
    heard: BTreeSet<SocketAddr>,
    /// The nodes of the services that were asked last, the latest first.
    awaited: VecDeque<Vec<SocketAddr>>,
    /// Who has answered since that majority, and how many rounds ago.
    answers: BTreeMap<SocketAddr, u8>,
    /// With the one that is under way.
    rounds_unanswered: u8,
    probation: u8,
}

impl Hearing {
    pub fn note_answer(&mut self, node: SocketAddr) {
        self.answers.insert(node, 0);
        let has_answered = |node: &&SocketAddr| self.answers.contains_key(node);
        let majority = self.awaited.iter().find_map(|group| {
            let heard = group.iter().filter(has_answered);
            is_enough(heard.clone().count(), group).then(|| heard.copied().collect())
        });
        if let Some(majority) = majority {
            (self.heard, self.rounds_unanswered) = (majority, 0);
            self.answers.clear();
        }
    }

    /// Those to probe in this round. Each of the `groups` has one service's nodes.
    pub fn next_round(&mut self, groups: &[Vec<SocketAddr>]) -> BTreeSet<SocketAddr> {
        if groups.is_empty() {
            *self = Self::default();
        }
        self.answers.values_mut().for_each(|age| *age += 1);
        self.answers.retain(|_, age| *age <= DEAF);
        self.rounds_unanswered = self.rounds_unanswered.saturating_add((!self.heard.is_empty()).into());
        self.probation =
            if self.rounds_unanswered > DEAF { PROBATION } else { self.probation.saturating_sub(1) };
        if self.rounds_unanswered == 1 {
            return self.heard.clone();
        }
        let asked = Vec::from_iter(groups.choose_multiple(&mut rand::rng(), SERVICES_IN_SILENCE));
        asked.iter().for_each(|group| self.awaited.push_front(group.to_vec()));
        self.awaited.truncate(SERVICES_AWAITED);
        asked.into_iter().flatten().copied().collect()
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
        let probed = hearing
            .next_round(&[0..3, 3..6].map(|ports| ports.map(|port| ([192, 0, 2, 1], port).into()).collect()));
        let reach = hearing.reach();
        probed.into_iter().filter(|it| answers(it.port())).for_each(|it| hearing.note_answer(it));
        reach
    }

    fn in_touch() -> Hearing {
        let mut hearing = Hearing::default();
        round(&mut hearing, |port| port < 3);
        hearing
    }

    #[test]
    fn one_majority_is_enough_and_being_left_with_one_rack_shows_within_a_tenth_of_a_second() {
        let mut hearing = in_touch();
        assert!((0..20).all(|_| round(&mut hearing, |port| port > 3) == [Reach::All; 2]));
        let rounds = (1..).find(|_| round(&mut hearing, |port| port % 3 == 0)[0] == Reach::Few).unwrap();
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
