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
