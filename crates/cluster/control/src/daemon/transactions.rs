//! Packs a decision's steps into transactions that etcd takes, by their number of writes and by their size.

use etcd_client::TxnOp;
use serde::Serialize;

use crate::store;

/// etcd takes 128 operations in a transaction, and one is the plan's.
const MOST_WRITES: usize = 127;
/// A transaction is larger only if a single step is. That has up to [`store::LARGEST_VALUE`].
const FULL: usize = 1 << 20;

#[derive(Clone)]
pub struct Write {
    operation: TxnOp,
    bytes: usize,
}

impl Write {
    pub fn of_bytes(key: &str, value: Vec<u8>) -> Self {
        Self { bytes: key.len() + value.len(), operation: TxnOp::put(key, value, None) }
    }
}

pub fn put(key: &str, value: &impl Serialize) -> Write {
    Write::of_bytes(key, store::encode(value))
}

pub fn put_each(keys: impl Iterator<Item = String>, value: &impl Serialize) -> Vec<Write> {
    let value = store::encode(value);
    keys.map(|key| Write::of_bytes(&key, value.clone())).collect()
}

pub fn delete(key: &str) -> Write {
    Write { operation: store::delete(key), bytes: key.len() }
}

#[derive(Default)]
pub struct Transactions(Vec<Vec<Write>>);

impl Transactions {
    /// A step is never split.
    pub fn add(&mut self, step: Vec<Write>) {
        let has_room = |last: &[Write]| {
            last.len() + step.len() <= MOST_WRITES
                && last.iter().chain(&step).map(|it| it.bytes).sum::<usize>() <= FULL
        };
        match self.0.last_mut() {
            Some(last) if has_room(last) => last.extend(step),
            _ => self.begin_with(step),
        }
    }

    pub fn begin_with(&mut self, step: Vec<Write>) {
        self.0.push(step);
    }

    pub fn into_operations(self) -> impl Iterator<Item = Vec<TxnOp>> {
        self.0.into_iter().map(|writes| writes.into_iter().map(|it| it.operation).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each step is given by its number of writes, and the size of each.
    fn lengths(steps: &[(usize, usize)]) -> Vec<usize> {
        let mut all = Transactions::default();
        steps.iter().for_each(|&(writes, size)| all.add(vec![Write::of_bytes("key", vec![0; size]); writes]));
        all.into_operations().map(|it| it.len()).collect()
    }

    #[test]
    fn a_transaction_ends_at_its_count_or_its_size_and_no_step_is_split() {
        assert_eq!(lengths(&[(4, 100); 40]), [124, 36]);
        assert_eq!(lengths(&[(4, 100_000); 5]), [8, 8, 4]);
        assert_eq!(lengths(&[(1, 100), (1, 9 << 20), (1, 100), (6, 600_000)]), [1, 1, 1, 6]);
    }
}
