//! Contexts of asynchronous I/O, which belong to an address space, and the results that wait in them.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use state::Table;

use super::SpaceId;

/// A space, and the address that names a context in it.
type Name = (SpaceId, u64);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Context {
    pub id: u64,
    pub capacity: u32,
    pub completed: u32,
}

abi::user_struct! {
    /// `struct io_event`.
    #[derive(Serialize, Deserialize)]
    pub(crate) struct Completion {
        pub data: u64,
        pub request: u64,
        pub result: u64,
        pub unused: u64,
    }
}

state::saved! {
    #[derive(Default)]
    pub(crate) struct Contexts {
        pub contexts: Table<Name, Context, 46>,
        /// By their context's id and a serial number.
        completions: Table<(u64, u64), Completion, 47>,
    }
}

impl Contexts {
    /// What counts against `fs.aio-max-nr`.
    pub fn total_capacity(&self) -> u64 {
        self.contexts.values().map(|context| u64::from(context.capacity)).sum()
    }

    pub fn complete(&mut self, name: Name, serial: u64, completion: Completion) {
        self.contexts[name].completed += 1;
        self.completions.insert((self.contexts[name].id, serial), completion);
    }

    /// The oldest first.
    pub fn take(&mut self, name: Name, most: usize) -> Vec<Completion> {
        let id = self.contexts[name].id;
        let keys: Vec<_> =
            self.completions.range((id, 0)..=(id, u64::MAX)).take(most).map(|(key, _)| *key).collect();
        self.contexts[name].completed -= keys.len() as u32;
        keys.iter().filter_map(|key| self.completions.remove(key)).collect()
    }

    pub fn destroy(&mut self, space: SpaceId, names: RangeInclusive<u64>) {
        for (_, Context { id, .. }) in
            self.contexts.remove_range((space, *names.start())..=(space, *names.end()))
        {
            self.completions.remove_range((id, 0)..=(id, u64::MAX));
        }
    }
}
