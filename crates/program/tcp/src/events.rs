//! News of sockets, until the kernel takes it.

use std::collections::BTreeMap;

use crate::{Ready, SocketId};

#[derive(Default)]
pub(crate) struct Events {
    /// That of the oldest socket. Most calls and packets make news of only one.
    first: Option<(SocketId, Ready)>,
    others: BTreeMap<SocketId, Ready>,
}

impl Events {
    pub fn add(&mut self, id: SocketId, news: Ready) {
        let first = self.first.get_or_insert((id, news));
        if first.0 == id {
            return first.1 |= news;
        }
        let (id, news) = if id < first.0 { std::mem::replace(first, (id, news)) } else { (id, news) };
        *self.others.entry(id).or_default() |= news;
    }

    #[inline]
    pub fn take(&mut self) -> Option<(SocketId, Ready)> {
        let next = if self.others.is_empty() { None } else { self.others.pop_first() };
        std::mem::replace(&mut self.first, next)
    }
}
