//! Things that come in the order of their keys, and mostly leave in it too. They lie in one flat buffer.

use std::collections::VecDeque;

/// So many gaps are never worth closing.
const FEW_GAPS: usize = 64;

/// One that leaves out of turn leaves a gap. The first and the last place are never gaps.
pub(crate) struct Ring<K, V> {
    places: VecDeque<(K, Option<V>)>,
    gaps: usize,
}

impl<K, V> Default for Ring<K, V> {
    fn default() -> Self {
        Self { places: VecDeque::new(), gaps: 0 }
    }
}

impl<K: Copy + Ord, V> Ring<K, V> {
    pub fn insert(&mut self, key: K, value: V) {
        match self.places.back() {
            Some((last, _)) if *last > key => self.places.insert(self.place(key), (key, Some(value))),
            _ => self.places.push_back((key, Some(value))),
        }
    }

    fn place(&self, key: K) -> usize {
        match self.places.front() {
            Some((first, _)) if *first >= key => 0,
            _ => self.places.partition_point(|(it, _)| *it < key),
        }
    }

    pub fn get(&self, key: K) -> Option<&V> {
        self.places.get(self.place(key)).filter(|(it, _)| *it == key)?.1.as_ref()
    }

    pub fn first(&self) -> Option<K> {
        self.places.front().map(|(key, _)| *key)
    }

    pub fn last(&self) -> Option<K> {
        self.places.back().map(|(key, _)| *key)
    }

    pub fn first_from(&self, key: K) -> Option<K> {
        self.places.range(self.place(key)..).find(|(_, value)| value.is_some()).map(|(key, _)| *key)
    }

    pub fn remove(&mut self, key: K) -> Option<V> {
        let place = self.place(key);
        let value = self.places.get_mut(place).filter(|(it, _)| *it == key)?.1.take()?;
        self.gaps += 1;
        let is_gap = |(_, value): &mut (K, Option<V>)| value.is_none();
        while self.places.pop_front_if(is_gap).or_else(|| self.places.pop_back_if(is_gap)).is_some() {
            self.gaps -= 1;
        }
        // Or one that stays for minutes would keep a place for everything that has come since.
        if self.gaps > FEW_GAPS.max(self.places.len() / 2) {
            self.places.retain(|(_, value)| value.is_some());
            self.gaps = 0;
        }
        if self.places.capacity() > 8 * self.places.len().max(FEW_GAPS) {
            self.places.shrink_to(self.places.capacity() / 4);
        }
        Some(value)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::prelude::*;

    use super::*;

    #[test]
    fn a_ring_answers_as_a_tree_does_and_keeps_few_gaps() {
        let (mut random, mut ring, mut tree) = (StdRng::seed_from_u64(1), Ring::default(), BTreeMap::new());
        for step in 1000..100_000u32 {
            // Some come out of order, and some stay.
            let new = (step - random.random_range(0..3), step);
            ring.insert(new, step);
            tree.insert(new, step);
            let from = (step - random.random_range(0..400), 0);
            assert_eq!(ring.first_from(from), tree.range(from..).next().map(|(key, _)| *key));
            for key in [ring.first_from(from).filter(|_| step % 500 > 20), Some(from)].into_iter().flatten() {
                assert_eq!(ring.get(key), tree.get(&key));
                assert_eq!(ring.remove(key), tree.remove(&key));
                assert_eq!(ring.get(key), None);
            }
            assert_eq!(ring.first(), tree.keys().next().copied());
            assert_eq!(ring.last(), tree.keys().next_back().copied());
            assert!(ring.places.len() <= 2 * tree.len() + FEW_GAPS);
        }
    }
}
