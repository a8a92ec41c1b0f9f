//! How long a primary may be silent before it is suspected.
//!
//! A silence that ends by itself shows a machine or a network that is struggling, where a failover would only
//! add work. So patience grows with the lapses that were lately seen: towards one node for its own, and
//! towards all of them when two have had some. Its limit leaves time to fail over within the promised stall.

use std::collections::BTreeMap;

use wire::NodeId;

/// All in ticks.
const LEAST: u32 = 5;
const MOST: u32 = 25;
const SHORTEST_LAPSE: u32 = 3;
/// A longer silence was a failure, and says nothing about the next.
const LONGEST_LAPSE: u32 = 2 * MOST;
const REMEMBERED_FOR: u32 = 250;

/// How many times its longest lapse a node is given.
const MARGIN: u32 = 3;

#[derive(Clone, Copy)]
struct Lapse {
    length: u32,
    age: u32,
}

#[derive(Default)]
pub(super) struct Patience {
    longest: BTreeMap<NodeId, Lapse>,
}

impl Patience {
    /// A primary has spoken, this many ticks after it last did.
    pub fn note_silence(&mut self, node: NodeId, ticks: u32) {
        if (SHORTEST_LAPSE..=LONGEST_LAPSE).contains(&ticks) && ticks >= self.longest_of(node) {
            self.longest.insert(node, Lapse { length: ticks, age: 0 });
        }
    }

    pub fn tick(&mut self) {
        self.longest.values_mut().for_each(|lapse| lapse.age += 1);
        self.longest.retain(|_, lapse| lapse.age < REMEMBERED_FOR);
    }

    pub fn ticks_for(&self, node: NodeId) -> u32 {
        let (_, shared) = self.longest.values().fold((0, 0), |(worst, second), Lapse { length, .. }| {
            (worst.max(*length), second.max(worst.min(*length)))
        });
        (MARGIN * self.longest_of(node).max(shared)).clamp(LEAST, MOST)
    }

    fn longest_of(&self, node: NodeId) -> u32 {
        self.longest.get(&node).map_or(0, |lapse| lapse.length)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn nodes() -> [NodeId; 3] {
        ["n1", "n2", "n3"].map(|name| name.parse().unwrap())
    }

    fn after(silences: [u32; 3]) -> Patience {
        let mut patience = Patience::default();
        nodes().into_iter().zip(silences).for_each(|(node, ticks)| patience.note_silence(node, ticks));
        patience
    }

    fn ticks(patience: &Patience) -> [u32; 3] {
        nodes().map(|node| patience.ticks_for(node))
    }

    #[test]
    fn one_nodes_lapse_excuses_only_that_node_and_two_excuse_all() {
        assert_eq!(ticks(&after([4, 2, 1])), [12, LEAST, LEAST]);
        assert_eq!(ticks(&after([4, 20, 1])), [12, MOST, 12]);
    }

    #[test]
    fn an_outage_is_no_lapse_and_lapses_are_forgotten() {
        assert_eq!(ticks(&after([250, 250, 1])), [LEAST; 3]);
        let mut patience = after([9; 3]);
        (0..REMEMBERED_FOR).for_each(|_| patience.tick());
        assert_eq!(ticks(&patience), [LEAST; 3]);
    }
}
