//! Compares the ways to one service's nodes with packets of full size, when its own packets seem to get lost.
//!
//! Grants are small, and one in many is enough, so they show neither a way that loses large packets nor one that loses
//! a share of all. Only one trial runs at a time, so a gateway whose own link is jammed adds little to that.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use rand::seq::IteratorRandom;

/// Answers count only after so many rounds, so that a distant node doesn't seem lossy.
const LEAD: u8 = 10;
const COUNTED: u8 = 15;
/// Enough rounds for the survey to give a node up.
const WISH_LASTS: u8 = 75;

/// Rounds are counted, and not time, so a pause of the gateway blames no node.
#[derive(Default)]
pub(super) struct Trial {
    /// Each with the rounds that it has left.
    wanted: BTreeMap<Vec<SocketAddr>, u8>,
    answers: BTreeMap<SocketAddr, u8>,
    rounds: u8,
}

impl Trial {
    pub fn want(&mut self, nodes: Vec<SocketAddr>) {
        if !nodes.iter().all(|node| self.answers.contains_key(node)) {
            self.wanted.insert(nodes, WISH_LASTS);
        }
    }

    pub fn is_busy(&self) -> bool {
        !self.answers.is_empty() || !self.wanted.is_empty()
    }

    pub fn note_answer(&mut self, node: SocketAddr) {
        if self.rounds > LEAD {
            self.answers.entry(node).and_modify(|count| *count = COUNTED.min(*count + 1));
        }
    }

    /// At a trial's end, says of each way that it can judge whether that is lossy.
    pub fn next_round(&mut self) -> Vec<(SocketAddr, bool)> {
        self.wanted.values_mut().for_each(|rounds| *rounds -= 1);
        self.wanted.retain(|_, rounds| *rounds > 0);
        if self.answers.is_empty() {
            let chosen = self.wanted.keys().choose(&mut rand::rng()).cloned();
            chosen.iter().for_each(|nodes| _ = self.wanted.remove(nodes));
            (self.answers, self.rounds) = (chosen.into_iter().flatten().map(|node| (node, 0)).collect(), 0);
        }
        self.rounds += 1;
        if self.rounds <= LEAD + COUNTED {
            return Vec::new();
        }
        let answers = std::mem::take(&mut self.answers);
        let is_sound = |count: u8| count + 1 >= COUNTED;
        // With no sound way, the fault may be this gateway's, and no detour would help.
        let has_better = answers.values().copied().any(is_sound);
        let is_clear = |count| is_sound(count) || (has_better && count <= COUNTED / 3 * 2);
        answers
            .into_iter()
            .filter(|it| is_clear(it.1))
            .map(|(node, count)| (node, !is_sound(count)))
            .collect()
    }

    /// Verdicts for the wishes that needn't wait their turn, since the survey gets no answer from some of their nodes.
    pub fn settle(&mut self, is_lost: impl Fn(&SocketAddr) -> bool) -> Vec<(SocketAddr, bool)> {
        let plain =
            self.wanted.extract_if(.., |nodes, _| nodes.iter().any(&is_lost) && !nodes.iter().all(&is_lost));
        plain.flat_map(|(nodes, _)| nodes).filter(&is_lost).map(|node| (node, true)).collect()
    }

    /// Each is probed once in each round.
    pub fn nodes(&self) -> impl Iterator<Item = SocketAddr> {
        self.answers.keys().copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn verdicts(answers: impl Fn(u16, u8) -> bool) -> Vec<(u16, bool)> {
        let mut trial = Trial::default();
        trial.want((0..3).map(|number| ([192, 0, 2, 1], number).into()).collect());
        let mut verdicts = Vec::new();
        for round in 0..=LEAD + COUNTED {
            verdicts.extend(trial.next_round());
            for node in Vec::from_iter(trial.nodes().filter(|node| answers(node.port(), round))) {
                trial.note_answer(node);
            }
        }
        assert!(!trial.is_busy());
        verdicts.into_iter().map(|(node, is_lossy)| (node.port(), is_lossy)).collect()
    }

    #[test]
    fn a_whole_racks_services_need_no_trial_each() {
        let (mut trial, node) = (Trial::default(), |number| SocketAddr::from(([192, 0, 2, 1], number)));
        (0..100).for_each(|it| trial.want((3 * it..3 * it + 3).map(node).collect()));
        (0..LEAD).for_each(|_| _ = trial.next_round());
        assert_eq!(trial.settle(|_| true), []);
        assert_eq!(trial.settle(|it| it.port() % 3 == 0).len(), 99);
    }

    #[test]
    fn a_way_is_lossy_only_beside_a_sound_one_and_not_for_its_length() {
        let one_is_lossy = [(0, true), (1, false), (2, false)];
        assert_eq!(verdicts(|node, _| node != 0), one_is_lossy);
        assert_eq!(verdicts(|node, round| node != 0 || round % 2 == 0), one_is_lossy);
        assert_eq!(verdicts(|_, round| round % 2 == 0), []);
        assert_eq!(verdicts(|node, round| node != 0 || round >= LEAD), [(0, false), (1, false), (2, false)]);
    }
}
