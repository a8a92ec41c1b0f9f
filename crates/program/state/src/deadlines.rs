//! The earliest of many deadlines, most of which are moved or cancelled long before they come.
//!
//! They are the leaves of a tournament tree in one array. So a change allocates nothing, searches for nothing, and
//! touches a few neighbouring words.

use crate::Moment;

const NEVER: Moment = Moment(u64::MAX);
/// A tree with more leaves gives them back once none is in use.
const KEPT_LEAVES: usize = 1024;

/// Where an owner's deadline is, while it has one.
#[derive(Debug, Default)]
pub struct Leaf(Option<u32>);

/// An index, which is not saved.
#[derive(Debug)]
pub struct Deadlines<K> {
    /// Node `n` holds the earlier of nodes `2n` and `2n + 1`. The second half are the leaves.
    nodes: Vec<Moment>,
    owners: Vec<K>,
    free: Vec<u32>,
}

impl<K> Default for Deadlines<K> {
    fn default() -> Self {
        Self { nodes: vec![NEVER; 2], owners: Vec::new(), free: Vec::new() }
    }
}

impl<K: Copy> Deadlines<K> {
    /// Sets, moves or cancels the deadline of `owner`, which keeps `leaf` for it.
    pub fn set(&mut self, owner: K, leaf: &mut Leaf, due: Option<Moment>) {
        if let Some(due) = due {
            let leaf = *leaf.0.get_or_insert_with(|| self.take_leaf(owner));
            self.update(leaf, due);
        } else if let Some(leaf) = leaf.0.take() {
            self.update(leaf, NEVER);
            self.free.push(leaf);
            if self.free.len() == self.owners.len() && self.leaves() > KEPT_LEAVES {
                *self = Self::default();
            }
        }
    }

    pub fn earliest(&self) -> Option<Moment> {
        Some(self.nodes[1]).filter(|due| *due != NEVER)
    }

    /// The owner of the earliest, if that has come.
    pub fn first_due(&self, now: Moment) -> Option<K> {
        let (due, mut node) = (self.earliest().filter(|due| *due <= now)?, 1);
        while node < self.leaves() {
            node = 2 * node + usize::from(self.nodes[2 * node] != due);
        }
        Some(self.owners[node - self.leaves()])
    }

    fn leaves(&self) -> usize {
        self.nodes.len() / 2
    }

    fn take_leaf(&mut self, owner: K) -> u32 {
        if let Some(leaf) = self.free.pop() {
            self.owners[leaf as usize] = owner;
            return leaf;
        }
        if self.owners.len() == self.leaves() {
            self.double();
        }
        self.owners.push(owner);
        self.owners.len() as u32 - 1
    }

    /// The old tree becomes the left half of the new.
    #[cold]
    fn double(&mut self) {
        let mut nodes = vec![NEVER; 2 * self.nodes.len()];
        for width in (0..=self.leaves().ilog2()).map(|level| 1 << level) {
            nodes[2 * width..][..width].copy_from_slice(&self.nodes[width..][..width]);
        }
        nodes[1] = nodes[2];
        self.nodes = nodes;
    }

    fn update(&mut self, leaf: u32, mut due: Moment) {
        let mut node = self.leaves() + leaf as usize;
        while node > 0 && std::mem::replace(&mut self.nodes[node], due) != due {
            (due, node) = (due.min(self.nodes[node ^ 1]), node / 2);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn deadlines_that_never_come_hide_no_other() {
        let mut deadlines = Deadlines::default();
        for (owner, due) in [Moment(5)].into_iter().chain([NEVER; 20]).enumerate() {
            deadlines.set(owner, &mut Leaf::default(), Some(due));
            assert_eq!(deadlines.first_due(Moment(5)), Some(0));
        }
    }

    #[test]
    fn deadlines_come_in_order_however_they_were_moved() {
        let (mut random, mut deadlines) = (StdRng::seed_from_u64(1), Deadlines::default());
        for count in [1, 2, 5, 3 * KEPT_LEAVES, 70] {
            let mut owners = Vec::from_iter((0..count).map(|_| (Leaf::default(), None)));
            for _ in 0..4 * count {
                let owner = random.random_range(0..count);
                let (leaf, due) = &mut owners[owner];
                *due = random.random_bool(0.7).then(|| Moment(random.random_range(1..1000)));
                deadlines.set(owner, leaf, *due);
            }
            while let Some(first) = owners.iter().filter_map(|(_, due)| *due).min() {
                assert_eq!(
                    (deadlines.earliest(), deadlines.first_due(Moment(first.0 - 1))),
                    (Some(first), None)
                );
                let owner = deadlines.first_due(first).unwrap();
                assert_eq!(owners[owner].1.take(), Some(first));
                deadlines.set(owner, &mut owners[owner].0, None);
            }
            assert!(deadlines.earliest().is_none() && deadlines.leaves() <= KEPT_LEAVES);
        }
    }
}
