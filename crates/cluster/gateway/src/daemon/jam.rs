//! Whether the gateway's own way to the nodes has a lasting queue.
//!
//! It then acts as when the queue is in its own socket: it sends no copies. If no lease gets through, primaries
//! are told to send it nothing either. Otherwise what the delay draws from both ends would keep that queue full.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use wire::traffic::LONGEST_LEASE;

use super::survey::LATE;

/// Nodes that have stood still answer late too, but all at once.
const LATE_ROUNDS: u8 = 5;

pub(super) struct Jam {
    late_from: Duration,
    /// For so many rounds it outlasts the late answers.
    aftermath: u8,
    /// Whether each node's last answer in this round was late.
    answers: BTreeMap<SocketAddr, bool>,
    /// In a row, of those that had any answer.
    late_rounds: u8,
    rounds_left: u8,
}

impl Jam {
    /// When its queue has gone, the clients' backlog is still to be carried.
    pub fn slowing() -> Self {
        Self { late_from: LATE, aftermath: 100, answers: BTreeMap::new(), late_rounds: 0, rounds_left: 0 }
    }

    /// One that no lease gets through. Its queue must drain further before there is room for the output that waits.
    pub fn choking() -> Self {
        Self { late_from: LONGEST_LEASE, aftermath: 25, ..Self::slowing() }
    }

    pub fn note_answer(&mut self, node: SocketAddr, took: Duration) {
        self.answers.insert(node, took >= self.late_from);
    }

    /// Returns whether there is one.
    pub fn next_round(&mut self) -> bool {
        let answers = std::mem::take(&mut self.answers);
        self.rounds_left = self.rounds_left.saturating_sub(1);
        if !answers.is_empty() {
            let is_late = 2 * answers.values().filter(|it| **it).count() > answers.len();
            self.late_rounds = if is_late { self.late_rounds.saturating_add(1) } else { 0 };
            if self.late_rounds >= LATE_ROUNDS {
                self.rounds_left = self.aftermath;
            }
        }
        self.rounds_left > 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// In how many of so many rounds there is a jam, if that many of three nodes answer late.
    fn jammed(jam: &mut Jam, rounds: usize, late_nodes: u16) -> usize {
        let mut round = || {
            (0..3)
                .for_each(|it| jam.note_answer(([192, 0, 2, 1], it).into(), LATE * (it < late_nodes).into()));
            jam.next_round()
        };
        (0..rounds).filter(|_| round()).count()
    }

    #[test]
    fn only_lasting_lateness_of_most_nodes_is_a_jam() {
        let mut jam = Jam::slowing();
        let counts = [(50, 1), (2, 3), (1, 0), (50, 3), (500, 0)].map(|it| jammed(&mut jam, it.0, it.1));
        assert_eq!(counts, [0, 0, 0, 46, 99]);
    }
}
