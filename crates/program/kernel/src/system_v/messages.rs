//! Message queues. Each message is a record of its own.

use serde::{Deserialize, Serialize};
use state::{Table, Weighed, Weight};

use super::IpcId;
use crate::Pid;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Queue {
    /// The most bytes, and the most messages.
    pub capacity: u64,
    pub bytes: u64,
    pub count: u64,
    /// When, in seconds since 1970, and by whom.
    pub last_send: (u64, Pid),
    pub last_receive: (u64, Pid),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Message {
    pub kind: i64,
    #[serde(with = "serde_bytes")]
    pub text: Vec<u8>,
}

impl Weight for Message {
    fn weight(&self) -> usize {
        self.text.len()
    }
}

state::saved! {
    #[derive(Default)]
    pub(crate) struct Messages {
        pub queues: Table<IpcId, Queue, 28>,
        /// In the order in which they were sent.
        pub waiting: Weighed<(IpcId, u64), Message, 29>,
    }
}

/// Flags of `msgrcv`.
pub(crate) const EXCEPT: u32 = 0o20000;
pub(crate) const COPY: u32 = 0o40000;

impl Queue {
    pub fn has_room_for(&self, len: u64) -> bool {
        self.bytes.saturating_add(len).max(self.count + 1) <= self.capacity
    }
}

impl Messages {
    /// The one that `msgrcv` would give.
    pub fn find(&self, id: IpcId, wanted: i64, flags: u32) -> Option<(&(IpcId, u64), &Message)> {
        let mut waiting = self.waiting.range((id, 0)..=(id, u64::MAX));
        match wanted {
            _ if flags & COPY != 0 => waiting.nth(wanted as usize),
            0 => waiting.next(),
            1.. => waiting.find(|(_, message)| (message.kind == wanted) == (flags & EXCEPT == 0)),
            _ => waiting
                .filter(|(_, message)| message.kind <= wanted.saturating_neg())
                .min_by_key(|(_, message)| message.kind),
        }
    }

    /// Whether the `msgrcv` in these registers would end.
    pub fn can_receive(&self, registers: &abi::Registers) -> bool {
        let [id, _, _, wanted, flags, _] = registers.call_arguments();
        let id = IpcId(id as i32);
        !self.queues.contains_key(&id) || self.find(id, wanted as i64, flags as u32).is_some()
    }

    /// The same for `msgsnd`.
    pub fn can_send(&self, registers: &abi::Registers) -> bool {
        let [id, _, len, ..] = registers.call_arguments();
        self.queues.get(&IpcId(id as i32)).is_none_or(|queue| queue.has_room_for(len))
    }
}
